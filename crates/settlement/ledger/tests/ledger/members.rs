//! New operator keys, and the end of an epoch by the members' decision.

use std::sync::Arc;
use switchyard_ledger::EPOCH_SPAN_MIN;

use switchyard_types::*;

use crate::chain::*;

fn change(chain: &mut Chain, number: u64, member: u16, key: PublicKey, approvers: u16) -> Submission {
    let approved = chain.approved(OperatorChange { number, member: ValidatorId(member), key }, approvers);
    chain.order(0, MemberOrder::ChangeOperator(approved))
}

#[test]
fn a_quorum_replaces_an_operator_key_without_its_holder() {
    let mut chain = Chain::new(4);
    chain.wait(EPOCH_SPAN_MIN);
    let motion = change(&mut chain, 0, 3, key(9), 3);
    let closing = chain.settle(&[motion]);
    assert_eq!(closing.headers[0].next_epoch.as_ref().unwrap().operators[3], key(9));
    let order = chain.order(3, MemberOrder::FreezeAccount { account: AccountId(3), frozen: true });
    assert_eq!(chain.fate(&order), Fate::Unauthorised);
    assert_eq!(chain.outcome(&Submission { key: key(9), ..order }), Outcome::Settled);
}

#[test]
fn a_replaced_operator_key_approves_nothing() {
    let mut chain = Chain::new(4);
    chain.wait(EPOCH_SPAN_MIN);
    let first = change(&mut chain, 0, 2, key(9), 3);
    assert_eq!(chain.outcome(&first), Outcome::Settled);
    let second = change(&mut chain, 1, 2, key(10), 3);
    assert_eq!(chain.outcome(&second), Outcome::NotApproved);
}

#[test]
fn an_invalid_change_of_operator_is_refused_with_its_cause() {
    let mut chain = Chain::new(4);
    let Member { operator_key, validator_key, .. } = chain.genesis.members[1];
    let batch = [
        change(&mut chain, 0, 3, key(9), 2),
        change(&mut chain, 0, 4, key(9), 3),
        change(&mut chain, 0, 3, WEAK_KEY, 3),
        change(&mut chain, 0, 3, operator_key, 3),
        change(&mut chain, 0, 3, validator_key, 3),
        change(&mut chain, 0, 3, key(9), 3),
        change(&mut chain, 0, 3, key(9), 3),
        change(&mut chain, 1, 2, key(9), 3),
    ];
    use Outcome::*;
    assert_eq!(
        batch.map(|change| chain.outcome(&change)),
        [NotApproved, NotApproved, WeakKey, WeakKey, WeakKey, Settled, Lapsed, WeakKey]
    );
}

#[test]
fn a_switch_may_name_a_protocol_that_this_build_lacks() {
    let mut chain = Chain::new(4);
    let motion = chain.motion(Motion { number: 0, switch: switch("paxos", 9), cancel: false }, 3);
    assert_eq!(chain.outcome(&motion), Outcome::Settled);
}

#[test]
fn the_proposal_of_a_decision_makes_one_block_and_ends_the_epoch() {
    let mut chain = Chain::new(4);
    let payment = chain.pay(0, 1, 5);
    chain.settle(&[payment]);
    let (Tip { header, anchor }, first) = (chain.tip(), chain.genesis.header().next_epoch.unwrap());
    let (sequence, height, block) = (anchor.sequence, header.height, header.hash());
    let base = Frontier { round: Round(0), sequence, proposal: anchor.id, height, block };
    let decision = Decision {
        epoch: header.epoch,
        base,
        follows: Vec::new(),
        validators: Vec::new(),
        undone: Undone::default(),
        starts: Vec::new(),
        accepts_loss: false,
        trusts_answers: false,
    };
    let [closing] = &chain.ledger.execute(&decision.proposal(), &[]).headers[..] else { panic!("one block") };
    let next = closing.next_epoch.as_ref().unwrap();
    assert_eq!((closing.parent, closing.time, next.number), (block, header.time, EpochNumber(2)));
    assert_eq!(next.validators, first.validators);
    assert_ne!(next.era, first.era);
}

#[test]
fn an_accepted_rollback_retires_account_numbers_but_not_one_of_an_older_release() {
    let mut chain = Chain::new(4);
    let Tip { header, anchor } = chain.tip();
    let (sequence, height, block) = (anchor.sequence, header.height, header.hash());
    let base = Frontier { round: Round(0), sequence, proposal: anchor.id, height, block };
    let (validators, starts) = Default::default();
    let (epoch, undone) = (header.epoch, Undone { next_account: 20_000, ..Undone::default() });
    let closing = Decision {
        follows: Vec::new(),
        validators,
        epoch,
        base,
        starts,
        accepts_loss: true,
        trusts_answers: true,
        undone,
    }
    .proposal();
    let older = Proposal::new(ProposalContent { memo: vec![1; 33], ..ProposalContent::clone(&closing) });
    let mut commit = |proposal: &Proposal, is_final| {
        let execution = Arc::new(chain.ledger.execute(proposal, &[]));
        let statement = Statement {
            slot: Slot { kind: SEAL, round: proposal.round, sequence },
            subject: proposal.id(),
            claim: Claim::None,
        };
        let steps =
            vec![Step { proposal: proposal.clone(), batches: Vec::new(), execution: execution.clone() }];
        if is_final {
            chain.ledger.commit(&Commit {
                epoch,
                steps,
                certificate: Quorum { statement, signatures: Vec::new() },
            });
        }
        execution.headers[0].clone()
    };
    let [before, _, undone] = [&older, &closing, &older].map(|proposal| commit(proposal, false));
    assert_eq!(before, undone);
    commit(&closing, true);
    assert_eq!(
        [4, 19_999, 20_000].map(|id| chain.ledger.account(AccountId(id))),
        [Some(Account::RETIRED), Some(Account::RETIRED), None]
    );
}
