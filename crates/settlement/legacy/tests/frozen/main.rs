//! Seeded runs with rival proposals, recoveries and restarts from snapshots, which must execute as under release 0.6.0.
//!
//! That release's own ledger made the digests, so a difference means that stored chains no longer open. Never pin them anew.

mod workload;

use std::collections::BTreeSet;

use switchyard_application::{Application, Restore};
use switchyard_crypto::HashDomain;
use switchyard_legacy::{Ledger, Restorer};
use switchyard_types::*;

use crate::workload::Workload;

const PROTOCOLS: &[(&str, FaultModel)] = &[("pbft", FaultModel::Byzantine), ("raft", FaultModel::Crash)];
const RECORD: HashDomain = HashDomain::new("frozen rules");
const TURNS: usize = 300;

struct Run {
    workload: Workload,
    ledger: Ledger,
    committed: Anchor,
    uncommitted: Vec<Step>,
    /// Of every execution and every piece of a snapshot so far.
    digest: Digest,
    fates_and_outcomes: BTreeSet<String>,
}

impl Run {
    fn new(version: FormatVersion, seed: u64) -> Self {
        let workload = Workload::new(version, seed);
        let genesis = &workload.genesis;
        Self {
            ledger: Ledger::new(genesis, genesis.accounts.iter().copied(), PROTOCOLS),
            committed: EpochChain::new(genesis).current().origin(),
            workload,
            uncommitted: Vec::new(),
            digest: Digest::ZERO,
            fates_and_outcomes: BTreeSet::new(),
        }
    }

    fn record(&mut self, bytes: &[u8]) {
        self.digest = RECORD.hash(&[&self.digest.0, bytes].concat());
    }

    fn turn(&mut self) {
        if self.workload.one_in(4) {
            self.uncommitted.truncate(self.workload.below(self.uncommitted.len() as u64 + 1) as usize);
        }
        self.execute();
        if self.workload.one_in(2) {
            self.commit();
        }
        if self.workload.one_in(20) {
            self.restart();
        }
    }

    fn execute(&mut self) {
        let parent = self.uncommitted.last().map_or(self.committed.clone(), |step| step.proposal.anchor());
        let (proposal, batches) = self.workload.proposal(&parent);
        let execution = self.ledger.fetch_and_execute(&proposal, &batches).unwrap();
        self.record(&encode(&execution));
        let kind = |fate| format!("{fate:?}").split(' ').next().unwrap().to_owned();
        self.fates_and_outcomes.extend(execution.fates.iter().map(kind));
        self.fates_and_outcomes.extend(execution.outcomes.iter().map(|outcome| outcome.name().to_owned()));
        self.uncommitted.push(Step { proposal, batches, execution: execution.into() });
    }

    fn commit(&mut self) {
        let last = self.workload.below(self.uncommitted.len() as u64) as usize;
        let steps: Vec<_> = self.uncommitted.drain(..=last).collect();
        self.committed = steps[last].proposal.anchor();
        let slot = Slot { kind: SEAL, round: self.committed.round, sequence: self.committed.sequence };
        let statement = Statement { slot, subject: self.committed.id, claim: Claim::None };
        let certificate = Certificate { statement, signatures: Vec::new() };
        let commit = Commit { epoch: self.workload.epoch.number, steps, certificate };
        self.ledger.commit(&commit);
        self.workload.tip = self.ledger.certified().clone();
        if let Some(epoch) = commit.handoff().and_then(|handoff| Epoch::after(&handoff.header)) {
            (self.committed, self.workload.epoch) = (epoch.origin(), epoch.config);
            self.uncommitted.clear();
        }
    }

    /// The ledger has no shelf, so it goes on as it is once a page of names has been closed.
    fn restart(&mut self) {
        let Some(snapshot) = self.ledger.snapshot() else { return };
        let tip = Tip { header: self.ledger.certified().clone(), anchor: self.committed.clone() };
        let mut restorer = Restorer::new(&self.workload.genesis, &tip, PROTOCOLS);
        for piece in Vec::from_iter(snapshot.into_pieces(&self.ledger)) {
            self.record(&piece);
            restorer.push(&piece).unwrap();
        }
        if self.ledger.closed_name_page_count() == 0 {
            self.ledger = restorer.finish().unwrap();
            self.uncommitted.clear();
        }
    }
}

#[test]
fn old_blocks_execute_as_they_did_under_release_0_6_0() {
    let mut seen = BTreeSet::new();
    // Each has its seed, and the turns from which a validator may upgrade and from which release 0.6.0 proposes.
    let runs = [
        (FormatVersion::V1, 1, TURNS, TURNS),
        (FormatVersion::V1, 2, 100, 200),
        (FormatVersion::V1, 3, 200, 100),
        (FormatVersion::V2, 4, 0, TURNS),
        (FormatVersion::V2, 5, 0, 100),
        (FormatVersion::V2, 6, 0, 0),
    ];
    let digests = runs.map(|(version, seed, upgrade, revision)| {
        let mut run = Run::new(version, seed);
        for turn in 0..TURNS {
            run.workload.may_upgrade = turn >= upgrade;
            run.workload.rules = if turn >= revision { Rules::Revised } else { Rules::Original };
            run.turn();
        }
        seen.append(&mut run.fates_and_outcomes);
        u64::from_le_bytes(*run.digest.0.first_chunk().unwrap())
    });
    assert_eq!(
        digests,
        [
            4306802972729960098,
            16322015813877732291,
            2913329444149858828,
            11869865990186991692,
            5227052725215105191,
            3368633457796052027
        ]
    );
    // All 10 old fates, and every old outcome but `ledger_full`.
    assert_eq!(seen.len(), 24, "the workload reaches only {seen:?}");
}
