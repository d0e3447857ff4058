//! What the validators of a stalled network say and can prove, and what follows for a decision.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::json;
use switchyard_client::Client;
use switchyard_engine::Phase;
use switchyard_harness::survey::{View, survey};
use switchyard_types::*;

use crate::failure::Failure;
use crate::report::Report;

/// A validator that takes longer to answer counts as down.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

pub struct Findings {
    /// The highest block whose certificate some validator has shown.
    pub certified: Header,
    /// Those of the epoch that follows that block.
    signers: Signers,
    /// One that claims a height which it cannot prove is left out.
    views: Vec<View>,
}

impl Findings {
    pub async fn gather(client: &Client, without: &[ValidatorId]) -> Result<Self, Failure> {
        let mut views: Vec<_> = survey(client, ANSWER_WAIT_MAX).await.into_iter().flatten().collect();
        views.retain(|view| !without.contains(&view.validator));
        views.sort_by_key(|view| Reverse(view.engine.height));
        for View { validator, engine, .. } in &views {
            let Ok(proved) = client.only(*validator).with_timeout(ANSWER_WAIT_MAX).block(engine.height).await
            else {
                continue;
            };
            let certified = proved.block.header;
            let signers = client
                .epoch(certified.next_epoch.as_ref().map_or(certified.epoch, |next| next.number))
                .await?;
            views.retain(|view| view.engine.height <= certified.height);
            views.sort_by_key(|view| view.validator);
            return Ok(Self { certified, signers, views });
        }
        Err(Failure::not_now("unavailable", "no validator answers with a block that it can prove"))
    }

    fn those(&self, condition: impl Fn(&View) -> bool) -> Vec<ValidatorId> {
        self.views.iter().filter(|view| condition(view)).map(|view| view.validator).collect()
    }

    /// The furthest that any validator with the highest certificate has come.
    fn frontier(&self) -> Frontier {
        let current = self.views.iter().filter(|view| view.engine.height == self.certified.height);
        current.map(|view| view.engine.frontier).max().expect("one of them proved that height")
    }

    pub fn draft(&self, time: Timestamp) -> Decision {
        let starts = self.views.iter().map(|view| (view.validator, view.engine.start)).collect();
        Decision { epoch: self.signers.epoch, base: self.frontier(), time, starts }
    }

    pub fn has_quorum(&self) -> bool {
        let votes =
            |view: &View| view.engine.phase == Phase::Voting && view.engine.epoch == self.signers.epoch;
        self.those(votes).len() >= self.signers.quorum()
    }

    pub fn epoch(&self) -> EpochNumber {
        self.signers.epoch
    }

    /// Whether an empty block has ended an epoch just after the decision's base.
    pub async fn has_carried_out(&self, client: &Client, Decision { base, .. }: &Decision) -> bool {
        let is_last = |header: Header| {
            header.parent == base.block && header.next_epoch.is_some() && header.entries == 0
        };
        self.certified.height > base.height
            && client.block(base.height.next()).await.is_ok_and(|read| is_last(read.block.header))
    }

    /// Refuses a decision that is needless, would drop a block, or could not end the stall.
    pub fn require_sound(&self, decision: &Decision) -> Result<(), Failure> {
        let (height, quorum, base) = (self.certified.height, self.signers.quorum(), decision.base);
        let readmitted =
            self.those(|view| decision.starts.contains(&(view.validator, view.engine.start))).len();
        // Once the decision is under way, its own proposal is the furthest.
        let closing = decision.proposal().id();
        let is_left_out = |its: Frontier| its.proposal != closing && (its > base || its.height > base.height);
        let left_out = self.those(|view| view.engine.height == height && is_left_out(view.engine.frontier));
        if self.has_quorum() {
            Err(Failure::refused(
                "not_stalled",
                "a quorum of validators votes, so there is nothing to recover from",
            ))
        } else if decision.epoch != self.signers.epoch
            || base.height < height
            || base.height == height && base.block != self.certified.hash()
        {
            let message = format!(
                "a validator holds a higher certificate, for block {height}: propose another decision"
            );
            Err(Failure::refused("higher_certificate", message).with("height", height))
        } else if !left_out.is_empty() {
            let message = format!(
                "these validators have sealed more than the decision keeps, and it may have receipts: {}. Propose \
                 another. If they contradict the others, settle by the members' receipts whom to go --without\n{}",
                list(&left_out),
                self.seals()
            );
            Err(Failure::refused("higher_seal", message).with("validators", left_out))
        } else if readmitted < quorum {
            let message = format!(
                "{readmitted} validators would vote, and it takes {quorum}. Start more, on empty disks if need be, and \
                 then propose a decision. One that restarts after that is not readmitted by it"
            );
            Err(Failure::not_now("not_enough_validators", message))
        } else {
            Ok(())
        }
    }

    /// A line for each block beyond the certified one that is some validator's highest seal.
    fn seals(&self) -> String {
        let frontiers: BTreeSet<_> = self.views.iter().map(|view| view.engine.frontier).collect();
        let line = |frontier: &Frontier| {
            let sealers = list(&self.those(|view| view.engine.frontier == *frontier));
            format!(
                "sealed      block {} in round {}, by the word of: {sealers}\n",
                frontier.height, frontier.round
            )
        };
        frontiers.iter().rev().filter(|frontier| frontier.height > self.certified.height).map(line).collect()
    }

    /// What is known, and what cannot be.
    pub fn report(&self) -> Report {
        let (committee, height) = (self.signers.committee(), self.certified.height);
        let sound = self.those(|view| !matches!(view.engine.phase, Phase::Following { .. }));
        let answered = self.those(|_| true);
        let silent: Vec<_> =
            committee.validators().filter(|validator| !answered.contains(validator)).collect();
        let mut text =
            format!("proved      block {height} has the highest certificate that any validator shows\n");
        text += &self.seals();
        text += &format!("own disks   {}\nno answer   {}\n", list(&sound), list(&silent));
        let meets_every_quorum = sound.len() + self.signers.quorum() > committee.size();
        text += if meets_every_quorum {
            "unknown     whether those with their own disks tell the truth. If they do, no receipt is lost: one of them sealed every block"
        } else {
            "unknown     whether a later block was certified by validators that have lost their disks or did not answer. Its \
             payments would be undone, so compare the members' newest receipts with this height"
        };
        let json = json!({"certified_height": height, "own_disks": sound, "no_answer": silent, "may_lose_receipts": !meets_every_quorum});
        Report::new(text, json)
    }
}

fn list(validators: &[ValidatorId]) -> String {
    match validators {
        [] => "none".into(),
        _ => validators.iter().map(ToString::to_string).collect::<Vec<_>>().join(", "),
    }
}
