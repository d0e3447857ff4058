//! What the validators of a stalled network say and can prove, and what follows for a decision.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::json;
use switchyard_client::Client;
use switchyard_engine::{EngineStatus, Phase};
use switchyard_harness::survey::{View, survey};
use switchyard_types::*;

use crate::failure::Failure;
use crate::report::Report;

/// A validator that takes longer to answer counts as down.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(2);

pub struct Findings {
    /// The highest block whose certificate some validator has shown.
    pub certified: Header,
    /// The slot of that certificate, unless the block ends its epoch.
    slot: Option<Slot>,
    /// Those of the epoch that follows that block.
    signers: Signers,
    /// One that claims a height which it cannot prove is left out.
    views: Vec<View>,
}

/// What the validators say of themselves, the highest first.
pub async fn views(client: &Client, without: &[ValidatorId]) -> Vec<View> {
    let mut views: Vec<_> = survey(client, ANSWER_WAIT_MAX).await.into_iter().flatten().collect();
    views.retain(|view| !without.contains(&view.validator));
    views.sort_by_key(|view| Reverse(view.engine.height));
    views
}

impl Findings {
    pub async fn gather(client: &Client, without: &[ValidatorId]) -> Result<Self, Failure> {
        let mut views = views(client, without).await;
        for View { validator, engine, .. } in &views {
            let holder = client.only(*validator).with_timeout(ANSWER_WAIT_MAX);
            let Ok((certified, finality)) = holder.header(engine.height).await else { continue };
            let finality = finality.filter(|_| certified.next_epoch.is_none());
            let slot = finality.map(|finality| finality.certificate.statement.slot);
            let signers = client
                .epoch(certified.next_epoch.as_ref().map_or(certified.epoch, |next| next.number))
                .await?;
            views.retain(|view| view.engine.height <= certified.height);
            views.sort_by_key(|view| view.validator);
            return Ok(Self { certified, slot, signers, views });
        }
        Err(Failure::not_now("unavailable", "no validator answers with a block that it can prove"))
    }

    fn those(&self, condition: impl Fn(&View) -> bool) -> Vec<ValidatorId> {
        self.views.iter().filter(|view| condition(view)).map(|view| view.validator).collect()
    }

    /// How far the validator has come, unless the highest certificate has overtaken that.
    fn frontier_of(&self, view: &View) -> Option<Frontier> {
        let EngineStatus { height, epoch, frontier, .. } = view.engine;
        let is_sealed_ahead =
            epoch == self.signers.epoch && self.slot.is_some_and(|slot| extends(frontier, slot));
        (height == self.certified.height || is_sealed_ahead).then_some(frontier)
    }

    fn frontiers(&self) -> BTreeSet<Frontier> {
        self.views.iter().filter_map(|view| self.frontier_of(view)).collect()
    }

    /// `accepts_loss` is recorded only if a loss is possible.
    pub fn draft(&self, time: Timestamp, accepts_loss: bool) -> Decision {
        let starts = self.views.iter().map(|view| (view.validator, view.engine.start)).collect();
        let base = self.frontiers().pop_last().expect("one of them proved that height");
        let accepts_loss = accepts_loss && self.may_lose_receipts();
        Decision { epoch: self.signers.epoch, base, time, starts, accepts_loss }
    }

    /// A disk that went back with its mark is a fault that a crash epoch has no room for. So there it counts
    /// only once its peers or its operator have borne it out.
    fn own_disks(&self) -> Vec<ValidatorId> {
        self.those(|view| match view.engine.phase {
            Phase::Voting => true,
            Phase::Recovering { .. } => self.signers.model == FaultModel::Byzantine,
            Phase::Following { .. } => false,
        })
    }

    /// Whether some quorum has no member that answered from its own disk.
    fn may_lose_receipts(&self) -> bool {
        self.own_disks().len() + self.signers.quorum() <= self.signers.committee().size()
    }

    fn silent(&self) -> Vec<ValidatorId> {
        let answered = self.those(|_| true);
        self.signers.committee().validators().filter(|validator| !answered.contains(validator)).collect()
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
            && client.header(base.height.next()).await.is_ok_and(|(header, _)| is_last(header))
    }

    /// Refuses a decision that is needless, would drop a block, might drop one unasked, or could not end the stall.
    pub fn require_sound(&self, decision: &Decision) -> Result<(), Failure> {
        let (height, quorum, base) = (self.certified.height, self.signers.quorum(), decision.base);
        let readmitted =
            self.those(|view| decision.starts.contains(&(view.validator, view.engine.start))).len();
        // Once the decision is under way, its own proposal is the furthest.
        let closing = decision.proposal().id();
        let is_left_out = |its: Frontier| its.proposal != closing && (its > base || its.height > base.height);
        let left_out = self.those(|view| self.frontier_of(view).is_some_and(is_left_out));
        // A validator that has sealed the decision no longer shows whether its disk is its own.
        let is_under_way = self.frontiers().iter().any(|its| its.proposal == closing);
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
        } else if self.may_lose_receipts() && !decision.accepts_loss && !is_under_way {
            let message = format!(
                "payments that have receipts might be undone. Bring back every validator that may have its own disk, \
                 and try again. If none can come back, propose a decision with --accept-loss\n{}",
                self.describe()
            );
            let failure = Failure::not_now("may_lose_receipts", message);
            Err(failure.with("own_disks", self.own_disks()).with("no_answer", self.silent()))
        } else {
            Ok(())
        }
    }

    /// A line for each block beyond the certified one that is some validator's highest seal.
    fn seals(&self) -> String {
        let frontiers = self.frontiers();
        let line = |frontier: &Frontier| {
            let sealers = list(&self.those(|view| view.engine.frontier == *frontier));
            format!(
                "sealed      block {} in round {}, by the word of: {sealers}\n",
                frontier.height, frontier.round
            )
        };
        frontiers.iter().rev().filter(|frontier| frontier.height > self.certified.height).map(line).collect()
    }

    pub fn report(&self) -> Report {
        let json = json!({
            "certified_height": self.certified.height, "own_disks": self.own_disks(), "no_answer": self.silent(),
            "may_lose_receipts": self.may_lose_receipts(),
        });
        Report::new(self.describe(), json)
    }

    /// What is known, and what cannot be.
    fn describe(&self) -> String {
        let height = self.certified.height;
        let mut text =
            format!("proved      block {height} has the highest certificate that any validator shows\n");
        text += &self.seals();
        text += &format!("own disks   {}\nno answer   {}\n", list(&self.own_disks()), list(&self.silent()));
        text + if !self.may_lose_receipts() {
            "unknown     whether those with their own disks tell the truth. If they do, no receipt is lost: one of them sealed every block"
        } else {
            "unknown     whether a later block was certified by validators that have lost their disks or did not answer. Its \
             payments would be undone, so compare the members' newest receipts with this height"
        }
    }
}

/// Whether a laggard's seal lies beyond a certificate that it lacks. One of an earlier round is on a fork that lost.
fn extends(seal: Frontier, certified: Slot) -> bool {
    seal.round >= certified.round && seal.sequence > certified.sequence
}

fn list(validators: &[ValidatorId]) -> String {
    match validators {
        [] => "none".into(),
        _ => validators.iter().map(ToString::to_string).collect::<Vec<_>>().join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::status::sample_status;

    /// Validator 0 has proved block 9 in round 2. Validator 1 holds only block 8, and has sealed block 10.
    fn base_with_a_laggards_seal_in(round: u64) -> Height {
        let keys = TestNetwork { seed: 1, accounts: 1, opening_balance: 0 };
        let genesis = keys.genesis(Committee::new(4), "pbft", FaultModel::Byzantine, Timestamp(0));
        let view = |validator, certified, round, sealed| {
            let mut engine = EngineStatus { height: Height(certified), ..sample_status() };
            let (round, sequence, height) = (Round(round), Sequence(sealed), Height(sealed));
            engine.frontier = Frontier { round, sequence, height, ..engine.frontier };
            View { validator: ValidatorId(validator), node: Default::default(), engine }
        };
        let findings = Findings {
            certified: Header { height: Height(9), ..genesis.header() },
            slot: Some(Slot { kind: SEAL, round: Round(2), sequence: Sequence(9) }),
            signers: EpochChain::new(&genesis).signers(EpochNumber(1)).unwrap(),
            views: vec![view(0, 9, 0, 9), view(1, 8, round, 10)],
        };
        findings.draft(Timestamp(0), false).base.height
    }

    #[test]
    fn a_decision_keeps_a_higher_seal_behind_an_older_certificate_unless_its_fork_has_lost() {
        assert_eq!([1, 2, 3].map(base_with_a_laggards_seal_in), [9, 10, 10].map(Height));
    }
}
