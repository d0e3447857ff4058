//! Times the check of one batch: `cargo run --release -p switchyard-types --example checks`.

use std::time::{Duration, Instant};

use switchyard_types::{
    AccountId, Action, Batch, Committee, Content, EpochChain, FaultModel, Submission, SubmissionId, Terms,
    TestKey, TestNetwork, Timestamp, Transfer,
};

fn main() {
    let test = TestNetwork::new(1, 1_000, 1);
    let genesis = test.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(1 << 50));
    let (network, terms) = (genesis.id(), Terms::of(EpochChain::new(&genesis).generation()));
    for (count, keys) in [(55, 20), (110, 20), (220, 20), (330, 20), (440, 20), (880, 20), (880, 880)] {
        let sign = |number: u32| {
            let (from, id) = (AccountId(number % keys), SubmissionId(u128::from(number).to_be_bytes()));
            let action =
                Action::Transfers(vec![Transfer { from, to: from, amount: 1, reference: String::new() }]);
            Submission::sign(
                &network,
                &test.key(TestKey::Account(from)),
                Content { id, terms, name: None, action },
            )
        };
        let batch = Batch::of(&Vec::from_iter((0..count).map(sign))).expect("they fit");
        let time = |_| {
            // The thread sleeps between batches, as a validator's does.
            std::thread::sleep(Duration::from_millis(2));
            let start = Instant::now();
            assert!(batch.clone().check(&network).is_some());
            start.elapsed()
        };
        let mut times = Vec::from_iter((0..100).map(time));
        times.sort();
        println!(
            "{count} signatures of {keys} keys: median {:.2?}, 90th percentile {:.2?}",
            times[50], times[90]
        );
    }
}
