//! What the validators will say to a decision, by the [judge](Decision::judge) that they use themselves.

use std::collections::HashMap;

use switchyard_node::survey::View;
use switchyard_types::{
    Approved, Base, Decision, Digest, Electorate, Frontier, Generation, Header, Knowledge, Objection,
    Outcome, Progress, Recovery, Role, Signature, ValidatorId,
};
use switchyard_user_io::Failure;

use super::{Findings, sealed_headers};

impl Findings {
    /// Refuses a decision that the certified chain or the folder's checkpoint speaks against.
    pub(super) fn require_no_objection(&self, decision: &Decision) -> Result<(), Failure> {
        let progress = Some(self.progress(decision, None));
        let knowledge = Knowledge { known: self.checkpoint.iter().collect(), progress, ..self.knowledge() };
        decision.judge(&knowledge).or_else(|objection| {
            self.require_rollback_accepted_for(objection, decision)?;
            Err(refusal(objection))
        })
    }

    /// A draft without a rollback leaves out all that a lost chain has done. The advice to accept the rollback then helps more than the
    /// `objection`.
    pub(super) fn require_rollback_accepted_for(
        &self,
        objection: Objection,
        decision: &Decision,
    ) -> Result<(), Failure> {
        match objection {
            Objection::Behind | Objection::HigherCertificate { .. } | Objection::HigherSeal { .. } => Ok(()),
            _ => self.require_risk_taken(decision),
        }
    }

    /// The validators that would refuse to seal it.
    pub(super) fn objections(&self, decision: &Decision) -> Vec<(ValidatorId, Objection)> {
        let headers = self.views.iter().flat_map(sealed_headers);
        let headers: HashMap<_, _> = headers.map(|header| (header.hash(), header)).collect();
        let beyond = |block: &Digest| headers.get(block).filter(|its| its.height > self.certified.height);
        let path =
            Vec::from_iter(std::iter::successors(beyond(&decision.base.block), |its| beyond(&its.parent)));
        let objection = |view: &View| {
            let known = self.memories.iter().filter(|(its, _)| *its == view.validator);
            let progress = Some(self.progress(decision, Some(self.base_for(view, decision, &path))));
            let knowledge =
                Knowledge { known: known.map(|(_, its)| its).collect(), progress, ..self.knowledge() };
            Some((view.validator, decision.judge(&knowledge).err()?))
        };
        self.views.iter().filter_map(objection).collect()
    }

    /// Who approves a decision, with which keys. Before version 5 validators of release 0.8.0 may run, and they count by
    /// the keys of the kept block.
    pub fn approvers(&self, decision: &Decision) -> Electorate {
        let mut members = self.epochs.electorate();
        if let Some(newest) = self.newest_lost().filter(|_| self.keeps_all(&decision.undone)) {
            for (member, key) in newest.keys_beyond(&self.epochs, Role::Operator) {
                members.keys[member.index()] = key;
            }
        }
        members
    }

    /// Refuses a decision whose approvals too few validators would take.
    pub fn require_approved(
        &self,
        approved: &Approved<Decision>,
        later: &[(ValidatorId, Signature)],
    ) -> Result<(), Failure> {
        let refused = |message| Failure::refused(Outcome::NotApproved.name(), message);
        if !self.keeps_all(&approved.motion.undone) {
            let checked = approved.check(Generation::first(self.epochs.network()), &self.epochs.electorate());
            checked
                .map_err(|error| refused(format!("the members' present keys do not approve it: {error}")))?;
        }
        let newest = self.newest_lost().into_iter().flat_map(|its| self.rivals_of(its).chain([its]));
        let knowledge = Knowledge { known: newest.collect(), ..self.knowledge() };
        approved.verify(&self.epochs, &knowledge, later).map(drop).map_err(|error| {
            refused(format!(
                "the newest operator keys do not approve it: {error}. Members that have replaced theirs must also approve it \
                 with the key that they had on the lost chain"
            ))
        })
    }

    fn knowledge(&self) -> Knowledge<'_> {
        Knowledge {
            held: &self.epochs,
            carried_out: self.carried_out.as_ref(),
            known: Vec::new(),
            progress: None,
        }
    }

    /// A validator that is behind catches up before it judges. Proposals that made no block show only in its seal.
    fn progress(&self, decision: &Decision, base: Option<Base>) -> Progress {
        let certified =
            Frontier { height: self.certified.height, block: self.certified.hash(), ..decision.base };
        Progress { epoch: self.signers.epoch, certified, base }
    }

    /// The `path` leads from the decision's base back towards the certified chain, as far as validators show it.
    fn base_for(&self, view: &View, decision: &Decision, path: &[&Header]) -> Base {
        let base = decision.base;
        let is_whole = path.len() as u64 == base.height.0.saturating_sub(self.certified.height.0);
        let closing = decision.proposal();
        // Decisions without a rollback on one base make one block.
        let is_its_block = |header: Header| {
            header.parent == base.block
                && header.next_epoch.is_some_and(|next| next.recovery() == Some(Recovery::default()))
                && !decision.accepts_loss
        };
        let is_left_out = |seal: &Frontier| {
            seal.height > self.certified.height
                && ![base.proposal, closing.id()].contains(&seal.proposal)
                && !decision.gives_up_seal((view.validator, view.engine.start), seal)
                && is_whole
                && path.iter().all(|its| its.hash() != seal.block)
                && !sealed_headers(view).next().is_some_and(is_its_block)
        };
        Base {
            newest: (base.height, base.block),
            blocks: path.iter().map(|its| (its.height, its.hash())).collect(),
            rollbacks: path.iter().filter_map(|its| its.next_epoch.as_ref()?.recovery()?.rollback).collect(),
            seal_left_out: self.frontier_of(view).filter(is_left_out).map(|seal| seal.height),
        }
    }
}

pub fn refusal(objection: Objection) -> Failure {
    let failure = Failure::refused(code_of(objection), format!("{objection}: propose another decision"));
    match objection {
        Objection::HigherCertificate { height } => failure.with("height", height),
        _ => failure,
    }
}

pub fn code_of(objection: Objection) -> &'static str {
    match objection {
        Objection::HigherCertificate { .. } | Objection::Behind | Objection::LaterRecovery => {
            "higher_certificate"
        }
        Objection::HigherSeal { .. } | Objection::GreaterRollback => "higher_seal",
        _ => "not_borne_out",
    }
}
