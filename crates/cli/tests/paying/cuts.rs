//! Several senders of one list, each of which cuts it in its own way.

use std::ops::Range;
use std::sync::Arc;

use futures_util::future::{join_all, try_join_all};
use switchyard_client::{Cause, Client, Confirmation, Error, Job, LineResult, Network, Options, key_file};
use switchyard_types::*;

use crate::files::{action_of, found_firm, write_file};
use crate::fixture::{Net, Ran};
use crate::{OPENING, balance};

/// A network in which accounts 1 and 3 have one key.
pub struct Firm {
    pub net: Net,
    pub client: Client,
    pub key: SecretKey,
}

/// Its lines pay 1, 10, 100 and so on to a payee of its own, so that the payee's gain shows how often each was paid.
struct List {
    job: Job,
    lines: Vec<(u32, u32, u64)>,
}

impl List {
    fn new(payee: u32, payers: &[u32]) -> Self {
        let lines: Vec<_> =
            payers.iter().zip(0..).map(|(payer, nth)| (*payer, payee, 10u64.pow(nth))).collect();
        Self { job: Job::of(format!("to-{payee}"), action_of(lines.clone())), lines }
    }
}

impl Firm {
    pub fn run(test: impl AsyncFnOnce(&Self)) {
        let net = Net::start(OPENING);
        found_firm(&net.folder);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client =
                Client::new(Network::load(&net.folder.path("")).unwrap(), Options::default()).unwrap();
            test(&Self { key: key_file::read(&net.folder.path("firm.key")).unwrap(), net, client }).await;
        });
    }

    pub fn gained(&self, payee: u32) -> u64 {
        balance(&self.net.folder, payee) - OPENING
    }

    fn sign(&self, job: &Job, lines: Range<usize>) -> Submission {
        let (name, action) = job.cut(lines).unwrap();
        self.client.sign(&self.key, Some(name), action)
    }

    fn sign_each_line(&self, job: &Job) -> Vec<Submission> {
        (0..job.action().weight()).map(|line| self.sign(job, line..line + 1)).collect()
    }

    async fn send(&self, list: &List, lines: Range<usize>) -> Result<Confirmation, Error> {
        self.client.submit(&self.sign(&list.job, lines), None).await
    }

    fn submit_file(&self, list: &List) -> Ran {
        write_file(&self.net.folder, list.lines.clone());
        self.net.folder.run(&format!("submit pay.csv --name {} --key firm.key", list.job.label()))
    }

    async fn finish(&self, job: &Job) -> Vec<bool> {
        let results = self.client.pay_list(Arc::new(self.key.clone()), job).await.unwrap();
        assert!(results.is_success(), "{results:?}");
        results.verdicts.iter().map(|verdict| verdict.result().unwrap().repeat).collect()
    }
}

#[track_caller]
fn assert_overtaken<T: std::fmt::Debug>(answer: Result<T, Error>) {
    assert!(answer.as_ref().is_err_and(|error| error.is_refusal(Cause::Overtaken)), "{answer:?}");
}

#[test]
fn any_sender_finishes_a_list_that_another_has_begun() {
    Firm::run(async |firm| {
        let by_command = List::new(20, &[1, 3, 1, 3]);
        firm.send(&by_command, 0..2).await.unwrap();
        assert_eq!(firm.submit_file(&by_command).done()["repeats"], 2);

        let by_one_call = List::new(21, &[1, 3, 1, 3]);
        let first = firm.send(&by_one_call, 0..3).await.unwrap();
        let paid = firm.client.pay(&firm.key, &by_one_call.job).await.unwrap();
        let places: Vec<_> = paid.results.iter().map(|line| (line.id == first.id(), line.position)).collect();
        assert_eq!((places, paid.is_repeat()), (vec![(true, 0), (true, 1), (true, 2), (false, 0)], false));

        let alike = Job::of("alike", action_of([(1, 22, 1); 100]));
        firm.client.submit_in_order(&firm.sign_each_line(&alike)[..70], None, drop).await.unwrap();
        assert_eq!(firm.finish(&alike).await, [&[true; 70][..], &[false; 30]].concat());

        let outlived = List::new(23, &[1; 4]);
        let mut parts = firm.sign_each_line(&outlived.job);
        let id = SubmissionId::new(Timestamp(firm.client.id_time().0 - 120_000_000), &[1; 10]);
        parts[2] =
            Submission::sign(firm.client.network_id(), &firm.key, Content { id, ..parts[2].content.clone() });
        assert!(
            firm.client
                .submit_in_order(&parts[..3], None, drop)
                .await
                .unwrap_err()
                .is_refusal(Cause::Expired)
        );
        assert_eq!(firm.finish(&outlived.job).await, [true, true, false, false]);
        assert_eq!([20, 21, 22, 23].map(|payee| firm.gained(payee)), [1111, 1111, 100, 1111]);
    });
}

#[test]
fn a_cut_that_repeats_a_line_is_overtaken_and_never_a_conflict() {
    Firm::run(async |firm| {
        let as_file = List::new(20, &[1, 1, 1, 3]);
        firm.submit_file(&as_file).done();
        let parts = &firm.sign_each_line(&as_file.job)[..3];
        assert_overtaken(firm.client.submit_in_order(parts, None, drop).await);
        join_all(parts.iter().map(|part| firm.client.submit(part, None)))
            .await
            .into_iter()
            .for_each(assert_overtaken);
        assert_overtaken(firm.send(&as_file, 0..4).await);
        assert!(firm.client.pay(&firm.key, &as_file.job).await.unwrap().is_repeat());
        let changed = Job::of(as_file.job.label(), action_of([(3, 20, 1000)]));
        assert!(firm.client.pay(&firm.key, &changed).await.unwrap_err().is_refusal(Cause::Conflict));

        // Account 3 pays in a submission of its own, after the first sender has signed that line into its second cut.
        let mixed = List::new(21, &[1, 1, 1, 3]);
        let second = firm.sign(&mixed.job, 2..4);
        firm.send(&mixed, 0..2).await.unwrap();
        firm.send(&mixed, 3..4).await.unwrap();
        assert_overtaken(firm.client.submit(&second, None).await);
        assert_eq!(firm.finish(&mixed.job).await, [true, true, false, true]);

        // Account 3 first appears as a further payer of a later cut.
        let late = List::new(22, &[1, 1, 3, 3, 1]);
        for lines in [0..1, 1..3, 3..4] {
            firm.send(&late, lines).await.unwrap();
        }
        assert_overtaken(firm.send(&late, 3..5).await);
        assert_eq!([20, 21, 22].map(|payee| firm.gained(payee)), [1111; 3]);
    });
}

#[test]
fn submissions_that_sign_their_order_keep_it_and_share_blocks() {
    Firm::run(async |firm| {
        let by_offset = |label| firm.sign_each_line(&Job::of(label, action_of([(1, 20, 1); 10])));
        let by_id = || {
            firm.client
                .sign_in_order(&firm.key, [1, 3].repeat(5).iter().map(|payer| action_of([(*payer, 20, 1)])))
        };
        for parts in [by_offset("first"), by_id()] {
            let mut heights = std::collections::BTreeSet::new();
            firm.client
                .submit_in_order(&parts, None, |receipt| heights.extend([receipt.height()]))
                .await
                .unwrap();
            assert!(heights.len() < 10, "each part took a block");
        }
        for parts in [by_offset("second"), by_id()] {
            let receipts =
                try_join_all(parts.iter().rev().map(|part| firm.client.submit(part, None))).await.unwrap();
            assert!(receipts.iter().rev().is_sorted_by_key(|receipt| (receipt.height(), receipt.index())));
        }
        assert_eq!(firm.gained(20), 40);
    });
}

#[test]
fn a_long_list_of_linked_lines_with_tags_is_cut_between_its_groups() {
    Firm::run(async |firm| {
        let line = |nth: u64| {
            let (from, to) = (AccountId([1, 3, 1][nth as usize % 3]), AccountId(20));
            let amount = if nth == 1501 { 2 * OPENING } else { 1 };
            let detail = LineDetail {
                linked: nth % 3 < 2,
                tag: Some([7; 16]),
                digest: Some(Digest::ZERO),
                ..LineDetail::default()
            };
            Line { transfer: Transfer { from, to, amount, reference: "x".repeat(35) }, detail }
        };
        let job = Job::new("fees", (0..4500).map(line));
        let pay = async || firm.client.pay_list(Arc::new(firm.key.clone()), &job).await.unwrap().verdicts;
        let (first, again) = (pay().await, pay().await);
        let statuses: Vec<_> = first[1499..1504].iter().map(|verdict| verdict.status()).collect();
        assert_eq!(statuses, ["settled", "linked_failed", "insufficient_funds", "linked_failed", "settled"]);
        for (first, again) in first.iter().zip(again) {
            assert_eq!(again.result(), first.result().map(|first| LineResult { repeat: true, ..first }));
        }
        assert_eq!(firm.gained(20), 4497);
    });
}
