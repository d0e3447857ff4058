//! Proves to validators the chains that they need for a decision, and do not know.
//!
//! A proof can have megabytes. It goes in the background, so that no slow validator holds up the decision at the others.

use std::collections::HashMap;

use switchyard_api::Cause;
use switchyard_client::{Client, Error};
use switchyard_types::{Approved, Decision, EpochChain, Handoffs, Signature, ValidatorId};
use tokio::task::JoinHandle;

pub struct Summonses {
    client: Client,
    approved: Approved<Decision>,
    later: Vec<(ValidatorId, Signature)>,
    /// The chain with the newest operator keys, if it is lost.
    lost: Option<Handoffs>,
    sending: HashMap<ValidatorId, JoinHandle<()>>,
}

impl Summonses {
    pub fn new(
        client: &Client,
        approved: &Approved<Decision>,
        later: &[(ValidatorId, Signature)],
        lost: Option<&EpochChain>,
    ) -> Self {
        Self {
            client: client.clone(),
            approved: approved.clone(),
            later: later.to_vec(),
            lost: lost.map(|its| its.handoffs().clone()),
            sending: HashMap::new(),
        }
    }

    /// Takes each validator's answer to the bare decision. One that is still behind gets the proof again, since it may have
    /// started anew from a snapshot. The `kept` chain shows the decision's certificate to those that have `missed` it.
    pub fn follow_up(&mut self, answers: &[Result<(), Error>], kept: &EpochChain, missed: &[ValidatorId]) {
        for (validator, answer) in (0..).map(ValidatorId).zip(answers) {
            let is_refused = |cause| answer.as_ref().is_err_and(|error| error.is_refusal(cause));
            let lacks_keys = is_refused(Cause::Behind) || is_refused(Cause::Unauthorised);
            let lacks_blocks = is_refused(Cause::Behind) || missed.contains(&validator);
            if !(lacks_keys || lacks_blocks)
                || self.sending.get(&validator).is_some_and(|its| !its.is_finished())
            {
                continue;
            }
            let chains =
                [self.lost.clone().filter(|_| lacks_keys), lacks_blocks.then(|| kept.handoffs().clone())];
            let (client, approved, later) = (self.client.clone(), self.approved.clone(), self.later.clone());
            let send = async move {
                for handoffs in chains.iter().flatten() {
                    client.recover_with(validator, &approved, &later, handoffs).await.ok();
                }
            };
            self.sending.insert(validator, tokio::spawn(send));
        }
    }
}
