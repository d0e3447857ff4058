//! The chain itself: its links, its epochs, its certificates, and each validator's copy.

use switchyard_harness::hashes::hash;
use switchyard_types::{
    Action, ApprovedMotion, Block, Claim, Digest, Entry, EpochConfig, EpochNumber, FaultModel, Finality,
    FormatVersion, Genesis, Header, Height, MemberOrder, Outcome, Switch, encode,
};

use super::crypto::{APPROVAL, STATEMENT, Signatures, entries_root, quorum, sealers};
use super::{Case, Findings, Promise, map_in_parallel};
use crate::record::{IncidentKind, Record, Sighting};
use crate::scene::plain_hash;

const BLOCK_TRANSFERS_MAX: usize = 2_000;

pub struct Chain<'a> {
    pub network: Digest,
    /// Block `h` is at `h - 1`.
    pub blocks: &'a [Sighting],
    /// Block `h`'s is at `h`.
    hashes: Vec<Digest>,
    /// With their ids. Epoch `e` is at `e - 1`.
    pub epochs: Vec<(Digest, EpochConfig)>,
    /// The blocks by which the members have accepted a rollback.
    pub rollbacks: Vec<Header>,
}

impl<'a> Chain<'a> {
    pub fn check(record: &'a Record, genesis: &Genesis, findings: &mut Findings) -> Self {
        let mut chain = Self {
            network: hash("genesis", genesis),
            blocks: &record.blocks,
            hashes: Vec::new(),
            epochs: Vec::new(),
            rollbacks: Vec::new(),
        };
        chain.append(&genesis.header());
        let whole = map_in_parallel(&record.blocks, |sighting| is_whole(&sighting.block));
        for (Sighting { block: Block { header, .. }, .. }, whole) in record.blocks.iter().zip(whole) {
            let follows = header.height.0 == chain.hashes.len() as u64
                && Some(&header.parent) == chain.hashes.last()
                && header.epoch.0 == chain.epochs.len() as u64;
            let height = header.height;
            findings.require(Promise::OneChain, follows, || {
                format!("block {height} does not follow the one before")
            });
            findings
                .require(Promise::OneChain, whole, || format!("block {height} does not match its header"));
            findings.require(Promise::OneChain, chain.has_right_generations(header), || {
                format!("block {height} has or begins the wrong generation")
            });
            chain.append(header);
        }
        chain.check_certificates(record, findings);
        chain.check_switches(record, genesis, findings);
        chain
    }

    /// A recovery begins a generation that the chain has never had, and within version 3 nothing else changes it.
    fn has_right_generations(&self, header: &Header) -> bool {
        let mut earlier = self.epochs.iter().map(|(_, config)| config.generation);
        earlier.clone().next_back() == Some(header.generation)
            && header.next_epoch.as_ref().is_none_or(|next| match next.recovery() {
                Some(_) => earlier.all(|generation| generation != next.generation),
                None => header.generation.is_none() || next.generation == header.generation,
            })
    }

    /// Whether a rollback has given up the block with this `header`, if it was ever final.
    pub fn has_given_up(&self, header: &Header) -> bool {
        self.rollbacks.iter().any(|rollback| {
            header.generation == rollback.generation && header.height >= rollback.height && header != rollback
        })
    }

    fn append(&mut self, header: &Header) {
        let digest = hash("header", header);
        self.hashes.push(digest);
        self.rollbacks.extend(
            header.next_epoch.as_ref().and_then(|next| next.recovery()?.rollback).map(|_| header.clone()),
        );
        let scope = |next: &EpochConfig| {
            next.era.map_or_else(|| hash("epoch", &digest), |era| hash("epoch scope", &(era.id, next.number)))
        };
        self.epochs.extend(header.next_epoch.as_deref().map(|next| (scope(next), next.clone())));
    }

    pub fn height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }

    pub fn hash_at(&self, height: Height) -> Option<Digest> {
        self.hashes.get(height.0 as usize).copied()
    }

    pub fn block(&self, height: Height) -> Option<&'a Block> {
        Some(&self.blocks.get(height.0.checked_sub(1)? as usize)?.block)
    }

    pub fn epoch(&self, number: EpochNumber) -> Option<&(Digest, EpochConfig)> {
        self.epochs.get(number.0.checked_sub(1)? as usize)
    }

    fn check_certificates(&self, record: &Record, findings: &mut Findings) {
        let mut certified = vec![false; self.hashes.len()];
        let verdicts = map_in_parallel(&record.finalities, |finality| self.check_finality(finality));
        let is_canonical = |header: &Header| header.height <= self.height() && !self.has_given_up(header);
        for (finality, verdict) in record.finalities.iter().zip(verdicts) {
            let sealed = finality.headers.last().map(|header| header.height).unwrap_or_default();
            let describe = || format!("a certificate of block {sealed}: {}", verdict.clone().unwrap_err());
            findings.require(Promise::Certified, verdict.is_ok(), describe);
            for header in finality.headers.iter().filter(|header| verdict.is_ok() && is_canonical(header)) {
                let (height, same) =
                    (header.height, self.hash_at(header.height) == Some(hash("header", header)));
                findings.require(Promise::OneChain, same, || {
                    format!("two blocks are certified at height {height}")
                });
                certified[height.0 as usize] |= same;
            }
        }
        for (height, certified) in certified.into_iter().enumerate().skip(1) {
            findings
                .require(Promise::Certified, certified, || format!("block {height} has no good certificate"));
        }
    }

    fn check_finality(&self, Finality { headers, certificate, .. }: &Finality) -> Result<(), String> {
        let sealed = headers.last().ok_or("it has no header")?;
        if headers
            .windows(2)
            .any(|pair| pair[1].parent != hash("header", &pair[0]) || pair[1].epoch != pair[0].epoch)
        {
            return Err("its headers are no chain".into());
        }
        let (id, config) = self.epoch(sealed.epoch).ok_or("its epoch is not in the chain")?;
        let models = [Some(config.model), sealed.next_epoch.as_ref().map(|next| next.model)];
        let needs = if models.contains(&Some(FaultModel::Byzantine)) {
            FaultModel::Byzantine
        } else {
            FaultModel::Crash
        };
        let claim = Claim::Block { height: sealed.height, hash: hash("header", sealed), needs };
        if certificate.statement.slot.kind != 0 || certificate.statement.claim != claim {
            return Err("it is no seal of that block".into());
        }
        let needed = match config.version {
            FormatVersion::V1 => quorum(config.validators.len(), needs),
            _ => sealers(config.validators.len(), config.model, needs),
        };
        Signatures::new(STATEMENT, id).check_quorum(
            &certificate.statement,
            &certificate.signatures,
            &config.validators,
            needed,
        )
    }

    fn check_switches(&self, record: &Record, genesis: &Genesis, findings: &mut Findings) {
        let operators: Vec<_> = genesis.members.iter().map(|member| member.operator_key).collect();
        let (mut pending, mut running) = (None::<Switch>, (genesis.protocol.clone(), genesis.model));
        for Block { header, entries } in self.blocks.iter().map(|sighting| &sighting.block) {
            let height = header.height;
            for ApprovedMotion { motion, approvals } in entries.iter().filter_map(carried_motion) {
                let needed = quorum(operators.len(), FaultModel::Byzantine);
                let scope = header.generation.map_or(self.network, |generation| generation.0);
                let approved =
                    Signatures::new(APPROVAL, &scope).check_quorum(motion, approvals, &operators, needed);
                findings.require(Promise::Switches, approved.is_ok(), || {
                    format!("the motion in block {height} lacks approval")
                });
                pending = (!motion.cancel).then(|| motion.switch.clone());
            }
            let due = pending.take_if(|switch| switch.height == height.next());
            if due.is_some() || header.next_epoch.is_some() {
                running = due.map_or(running, |switch| (switch.protocol, switch.model));
                let next = header.next_epoch.as_ref().map(|next| (next.protocol.clone(), next.model));
                let describe = || format!("after block {height} comes {next:?}, and not {running:?}");
                findings.require(Promise::Switches, next.as_ref() == Some(&running), describe);
            }
        }
        for incident in &record.incidents {
            let IncidentKind::SwitchOrdered(switch) = &incident.kind else { continue };
            let next =
                self.block(Height(switch.height.0 - 1)).and_then(|block| block.header.next_epoch.as_ref());
            let made = next.is_some_and(|next| next.protocol == switch.protocol);
            findings.require(Promise::Switches, made, || format!("{switch:?} was acknowledged and not made"));
        }
    }
}

pub fn is_recovery(header: &Header) -> bool {
    header.next_epoch.as_ref().is_some_and(|next| next.recovery().is_some())
}

fn carried_motion(entry: &Entry) -> Option<&ApprovedMotion> {
    match &entry.submission.content.action {
        Action::Member { order: MemberOrder::Switch(motion), .. } if entry.outcomes == [Outcome::Settled] => {
            Some(motion)
        }
        _ => None,
    }
}

fn is_whole(Block { header, entries }: &Block) -> bool {
    let mut places = 0;
    let numbered = entries.iter().all(|entry| {
        let weight = entry.submission.content.lines().count().max(1);
        places += weight;
        entry.index as usize + weight == places && entry.outcomes.len() == weight
    });
    numbered
        && places <= BLOCK_TRANSFERS_MAX
        && (header.entries as usize, header.transfers as usize) == (entries.len(), places)
        && header.entries_root == entries_root(entries)
}

/// A validator may lack blocks only if it prunes, or was away and caught up from a snapshot.
pub fn check_histories(case: &Case, findings: &mut Findings) {
    let Some(end) = case.record.end else { return };
    let digests = map_in_parallel(case.chain.blocks, |sighting| plain_hash(&encode(&sighting.block)));
    for &validator in &case.honest {
        let history = case.record.histories.iter().find(|history| history.validator == validator);
        findings.require(Promise::Complete, history.is_some(), || {
            format!("validator {validator} has no history")
        });
        let Some(history) = history else { continue };
        for (height, digest) in &history.blocks {
            let same = height.0.checked_sub(1).and_then(|index| digests.get(index as usize)) == Some(digest);
            findings.require(Promise::OneChain, same, || {
                format!("validator {validator} holds another block {height}")
            });
        }
        let whole = history.from.0 + history.blocks.len() as u64 + history.pruned == end.height.0 + 1;
        let (pruned, failure) = (history.pruned, history.failure.as_deref().unwrap_or("no error"));
        let describe =
            || format!("validator {validator} does not serve all its history: {pruned} pruned; {failure}");
        findings.require(Promise::Durable, whole && (pruned == 0 || case.record.setup.pruning), describe);
        findings.require(Promise::Durable, history.waits == 0 || case.timeline.was_away(validator), || {
            format!("validator {validator} was never away, and yet lacked some of its history")
        });
    }
}
