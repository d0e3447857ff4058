//! Before version 5, a validator takes no order that is unsafe there. It still executes one that another has taken.

use switchyard_api::Cause;
use switchyard_replica::Settings;
use switchyard_types::*;

use crate::chain::*;
use crate::validator::*;

fn in_version_4(protocol: &str, model: FaultModel) -> Validator {
    let genesis = Genesis { version: 4, ..TEST.genesis(Committee::new(4), protocol, model, START) };
    Validator::start_on(Chain::founded(genesis, Settings::default()), "127.0.0.1:0", None).unwrap()
}

async fn outcome(validator: &mut Validator, submission: &Submission) -> Outcome {
    validator.submit(submission).await.unwrap().inclusion.entry.outcomes[0]
}

fn retirement(chain: &mut Chain) -> Submission {
    let motion = MembershipMotion {
        number: 0,
        member: ValidatorId(3),
        change: MembershipChange::Retire { successor: None },
    };
    let generation = Generation::first(&chain.genesis.id());
    let approve = |member| (member, motion.approve(generation, &TEST.key(TestKey::Operator(member))));
    let approvals = chain.genesis.committee().validators().map(approve).collect();
    chain.order(MemberOrder::ChangeMembers(Box::new(Approved { motion, approvals })))
}

#[tokio::test]
async fn a_change_of_members_is_refused_only_under_raft_and_only_at_the_intake() {
    let mut validator = in_version_4("pbft", FaultModel::Byzantine);
    let order = retirement(&mut validator.chain);
    assert_eq!(outcome(&mut validator, &order).await, Outcome::Settled);

    let mut validator = in_version_4("raft", FaultModel::Crash);
    let order = retirement(&mut validator.chain);
    assert_eq!(cause(validator.submit(&order).await), Cause::Unauthorised);
    assert_eq!(validator.chain.tip().height, Height(0));
    validator.commit(vec![vec![batch(std::slice::from_ref(&order))]]).await;
    assert_eq!(outcome(&mut validator, &order).await, Outcome::Settled);
}

#[tokio::test]
async fn an_account_can_leave_a_key_whose_fence_was_raised_but_not_move_to_one() {
    let mut validator = in_version_4("raft", FaultModel::Crash);
    let (account, fenced, fresh) = (AccountId(0), account_key(0).public_key(), account_key(999).public_key());
    let raise =
        validator.chain.act(None, Action::Account { account, order: AccountOrder::RaiseFence { number: 1 } });
    let [stay, leave, go_back] =
        [fenced, fresh, fenced].map(|key| validator.chain.order(MemberOrder::RekeyAccount { account, key }));
    for order in [raise, stay, leave] {
        assert_eq!(outcome(&mut validator, &order).await, Outcome::Settled);
    }
    assert_eq!(cause(validator.submit(&go_back).await), Cause::Unauthorised);
}
