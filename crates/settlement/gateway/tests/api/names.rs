//! Reads of names: every actor's progress and results, and the receipt of any of its lines.

use switchyard_api::*;
use switchyard_types::*;

use crate::chain::*;
use crate::validator::*;

pub fn query(account: u32, start: u32) -> NameQuery {
    NameQuery {
        scope: Some(name_query::Scope::Account(account)),
        name: "rent".into(),
        start,
        ..NameQuery::default()
    }
}

pub async fn states(validator: &mut Validator, queries: Vec<NameQuery>) -> Vec<NameState> {
    let reply = validator.run(validator.api().get_names(NamesRequest { queries })).await.unwrap();
    reply.get_ref().states.iter().map(|state| borsh::from_slice(state).unwrap()).collect()
}

async fn progress(validator: &mut Validator, query: NameQuery) -> JobProgress {
    match states(validator, vec![query]).await.remove(0) {
        NameState::Job(progress) => progress,
        other => panic!("the name is {other:?}"),
    }
}

async fn holder_of(
    validator: &mut Validator,
    account: u32,
    line: u32,
    part: u32,
) -> Result<Submission, Cause> {
    let (scope, lookup) =
        (receipt_request::Scope::Account(account), receipt_request::Lookup::Name("rent".into()));
    let request =
        ReceiptRequest { scope: Some(scope), lookup: Some(lookup), line, part, ..Default::default() };
    match validator.run(validator.api().get_receipt(request)).await {
        Ok(reply) => Ok(validator.check(reply.get_ref()).inclusion.entry.submission),
        refused => Err(cause(refused)),
    }
}

#[tokio::test]
async fn an_overtaken_sender_reads_the_results_finishes_the_job_and_finds_each_lines_receipt() {
    let mut validator = Validator::new();
    let shared = MemberOrder::RekeyAccount { account: AccountId(4), key: account_key(1).public_key() };
    let shared = validator.chain.order(shared);
    let cuts: [(&[u32], &[_]); 3] =
        [(&[1, 4, 4], &[(0, 3), (0, 2)]), (&[1, 1], &[(0, 3)]), (&[1, 1], &[(1, 3)])];
    let [first, overlapping, rest] = cuts.map(|(payers, offsets)| {
        let cut = Cut::Offsets(offsets.iter().map(|&(first, total)| Offset { first, total }).collect());
        let transfers = payers.iter().map(|payer| transfer(*payer, 2, 5)).collect();
        validator.chain.pay_all(Some(Name { cut, ..name("rent").unwrap() }), transfers)
    });
    validator.commit(vec![vec![batch(&[shared, first.clone()])]]).await;
    assert_eq!(cause(validator.submit(&overlapping).await), Cause::Overtaken);
    let JobProgress { job, total, done, .. } = progress(&mut validator, query(1, 0)).await;
    assert_eq!((job, total, done), (job_mark(&[0; 16]), 3, 1));
    let further = progress(&mut validator, query(4, 1)).await.cuts.remove(0);
    assert_eq!((further.id, further.scope), (first.content.id, Scope::Account(AccountId(1))));
    assert!(further.results.iter().eq([(2, Outcome::Settled), (3, Outcome::Settled)]));
    assert_eq!(holder_of(&mut validator, 1, 1, 0).await, Err(Cause::NotFound));

    validator.submit(&rest).await.unwrap();
    for (account, line, holder) in
        [(1, 0, &first), (4, 0, &first), (4, 1, &first), (1, 1, &rest), (1, 2, &rest)]
    {
        assert_eq!(holder_of(&mut validator, account, line, 0).await.as_ref(), Ok(holder));
    }
    // A program that still counts parts must not be told that the second is unpaid.
    assert_eq!(holder_of(&mut validator, 1, 0, 1).await, Err(Cause::Malformed));
}

#[tokio::test]
async fn every_kind_of_action_counts_under_its_actors_name() {
    let mut validator = Validator::new();
    let reject = Operation::Reject { hold: Digest([1; 32]), reason: *b"AC04" };
    let member = NameQuery { scope: Some(name_query::Scope::Member(0)), ..query(0, 0) };
    let freeze = MemberOrder::FreezeAccount { account: AccountId(8), frozen: true };
    for (query, key, action) in [
        (query(2, 0), account_key(2), Action::Lines(vec![Line::new(reject, transfer(1, 2, 5))])),
        (
            query(3, 0),
            account_key(3),
            Action::Account { account: AccountId(3), order: AccountOrder::RaiseFence { number: 1 } },
        ),
        (
            member,
            TEST.key(TestKey::Operator(ValidatorId(0))),
            Action::Member { member: ValidatorId(0), order: freeze },
        ),
    ] {
        let [first, rerun] = [(); 2].map(|()| {
            let content = validator.chain.content(Some(Name::of_job("rent", &action)), action.clone());
            validator.chain.sign(&key, content)
        });
        let receipt = validator.submit(&first).await.unwrap();
        assert_eq!(validator.submit(&rerun).await.unwrap(), receipt);
        assert!(
            progress(&mut validator, query).await.cuts[0]
                .results
                .outcomes()
                .eq(receipt.inclusion.entry.outcomes)
        );
    }
}

#[tokio::test]
async fn results_come_in_pages() {
    let mut validator = Validator::new();
    let cut = |nth: u32| validator.chain.pay_all(name_from("rent", 2 * nth), vec![transfer(1, 2, 1); 2]);
    let cuts: Vec<_> = (0..100).map(cut).collect();
    validator.commit(vec![vec![batch(&cuts)]]).await;
    for (start, expected) in [(0, 0..REPLY_CUTS_MAX), (129, 64..100), (u32::MAX, 0..0)] {
        let page = progress(&mut validator, query(1, start)).await;
        assert_eq!(page.done, 200);
        assert!(page.cuts.iter().map(|cut| cut.id).eq(cuts[expected].iter().map(|cut| cut.content.id)));
    }
}

#[tokio::test]
async fn a_read_of_names_is_bounded_in_its_question_and_in_its_answer() {
    let mut validator = Validator::new();
    let alternating = (0..2_000).map(|line| transfer(1, 2, line % 2)).collect();
    let payment = validator.chain.pay_all(name("rent"), alternating);
    validator.submit(&payment).await.unwrap();
    let states =
        states(&mut validator, (0..READ_NAMES_MAX as u32).map(|place| query(1 + place % 2, 0)).collect())
            .await;
    assert!(matches!(&states[..2], [NameState::Job(JobProgress { done: 2_000, .. }), NameState::Unused]));
    let bytes = states.iter().map(|state| encode(state).len()).sum();
    assert!((REPLY_NAMES_BYTES..REPLY_NAMES_BYTES + encode(&states[0]).len()).contains(&bytes));
    for (count, refusal) in [(READ_NAMES_MAX + 1, Cause::TooLarge), (0, Cause::Malformed)] {
        let request = NamesRequest { queries: vec![query(1, 0); count] };
        assert_eq!(cause(validator.run(validator.api().get_names(request)).await), refusal);
    }
}
