//! Proves the keys of a decision's approvers to the validators that are too far behind to know them.
//!
//! The proof can have megabytes. It goes in the background, so that no slow validator holds up the decision at the others.

use std::collections::HashMap;

use switchyard_api::Cause;
use switchyard_client::{Client, Error};
use switchyard_types::*;
use tokio::task::JoinHandle;

pub struct Summonses {
    proof: (Client, Approved<Decision>, Vec<(ValidatorId, Signature)>, EpochChain),
    sending: HashMap<ValidatorId, JoinHandle<Result<(), Error>>>,
}

impl Summonses {
    pub fn new(
        client: &Client,
        approved: &Approved<Decision>,
        later: &[(ValidatorId, Signature)],
        epochs: &EpochChain,
    ) -> Self {
        Self {
            proof: (client.clone(), approved.clone(), later.to_vec(), epochs.clone()),
            sending: HashMap::new(),
        }
    }

    /// Takes each validator's answer to the bare decision. One that is still behind gets the proof again, since it may have
    /// started anew from a snapshot.
    pub fn follow_up(&mut self, answers: &[Result<(), Error>]) {
        for (validator, answer) in (0..).map(ValidatorId).zip(answers) {
            let is_behind = matches!(answer, Err(Error::Refused { cause: Cause::Behind, .. }));
            if is_behind && self.sending.get(&validator).is_none_or(JoinHandle::is_finished) {
                let (client, approved, later, epochs) = self.proof.clone();
                let send =
                    async move { client.recover_with(validator, &approved, &later, epochs.handoffs()).await };
                self.sending.insert(validator, tokio::spawn(send));
            }
        }
    }
}
