//! A flood at one validator. Two others are paused meanwhile, so it is an overload on a machine of any speed.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use switchyard_client::{Cause, Client, Confirmation, Error, Network, Options};
use switchyard_types::*;
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};

use crate::fixture::*;

const WAVE: usize = 5_000;
/// A window's head start is 2 MiB, and as much again may wait in the admission queue on credit.
const TAKEN_BYTES_MAX: usize = 4 << 20;
/// It outlasts a head start's growth, and an uncredited wait in the admission queue. On a slow machine it only costs further waves.
const QUIET: Duration = Duration::from_secs(1);

fn is_busy(answer: &Result<Confirmation, Error>) -> bool {
    matches!(answer, Err(Error::Unknown { last: Some(Cause::Busy), .. }))
}

#[test]
fn a_flood_is_refused_unchecked_and_without_effect_while_a_light_client_passes() {
    let net = Net::start(1 << 40);
    let network = Network::load(&net.folder.path("")).unwrap();
    let test = network.genesis.test.unwrap();
    let balance = |account: u64| number(&net.folder.run(&format!("balance {account}")).done()["balance"]);
    let (home, paused) = (ValidatorId(0), [2, 3].map(ValidatorId));
    let taken = Runtime::new().unwrap().block_on(async {
        let flooder = Client::new(network, Options::default()).unwrap().with_timeout(PATIENCE);
        let light = flooder.separate().unwrap();
        let pay = |to| {
            let transfer =
                Transfer { from: AccountId(0), to: AccountId(to), amount: 1, reference: String::new() };
            flooder.sign(&test.key(TestKey::Account(AccountId(0))), None, Action::Transfers(vec![transfer]))
        };
        let (flooder, lone) = (&flooder, pay(2));
        let forged = vec![Submission { signature: lone.signature, ..pay(1) }; WAVE];

        paused.into_iter().for_each(|validator| net.processes.pause(validator));
        // The flood has lasted long enough once the window has been full, and the validator then takes nothing of a wave.
        let (open, began) = (FuturesUnordered::new(), Instant::now());
        loop {
            assert!(began.elapsed() < PATIENCE / 2, "it keeps taking the flood");
            let was_full =
                net.metric_if_any(home, "limited_seconds_total{limit=\"window\"}") >= Some(QUIET.as_secs());
            let offer = |payment| async move { flooder.offer(&payment, home).await };
            let mut wave = FuturesUnordered::from_iter((0..WAVE).map(|_| offer(pay(1))));
            while let Ok(Some(answer)) = timeout(QUIET, wave.next()).await {
                assert!(is_busy(&answer), "{answer:?}");
            }
            if was_full && wave.is_empty() {
                break;
            }
            open.push(wave.collect::<Vec<_>>());
        }
        let probe = async {
            let answers = join_all(forged.iter().map(|payment| flooder.offer(payment, home))).await;
            let checked = Vec::from_iter(answers.iter().filter(|answer| !is_busy(answer)));
            assert!(checked.is_empty(), "{} were checked: {:?}", checked.len(), checked[0]);
            let resume = async {
                // It outlasts the wait in the admission queue, so a receipt shows that the light client passed the flood.
                sleep(QUIET).await;
                paused.into_iter().for_each(|validator| net.processes.resume(validator));
            };
            tokio::join!(light.offer(&lone, home), resume).0.unwrap();
        };
        let (answers, ()): (Vec<_>, _) = tokio::join!(open.concat(), probe);
        assert!(answers.iter().all(|answer| answer.is_ok() || is_busy(answer)));
        let taken = answers.iter().flatten().count();
        assert!(taken * encode(&lone).len() <= TAKEN_BYTES_MAX, "it has taken {taken}");
        taken as u64
    });
    assert!(taken > 0);
    assert_eq!([balance(1), balance(2)], [(1 << 40) + taken, (1 << 40) + 1]);
}
