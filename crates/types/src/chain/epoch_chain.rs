//! The chain of handoffs by which anyone learns, from the genesis, whose signatures count.
//!
//! A statement of version 2 is signed under its era and its epoch's number. So the handoffs that begin eras are
//! enough to check any certificate, and a forger who leaves one out finds no honest signature for the era before.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::{
    CanonicalBlock, Certificate, Committee, Digest, Electorate, Epoch, EpochConfig, EpochNumber, Era,
    FaultModel, FormatVersion, Frontier, Genesis, Header, Height, NetworkId, ProofError, PublicKey, RETIRED,
    RecoveryId, RollbackProof, Signers, ValidatorId, ValidatorSet,
};

const CHECKPOINT: HashDomain = HashDomain::new("switchyard 1 checkpoint");

/// An epoch's last header with its certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handoff {
    pub header: Header,
    pub certificate: Certificate,
}

impl Handoff {
    pub fn begins_era(&self) -> bool {
        self.header.next_epoch.as_ref().is_some_and(|next| next.begins_era())
    }

    /// Checks that its `next` epoch has the version, the era and the generation that can follow an epoch like `ended`.
    fn check_succession(&self, ended: &EpochConfig, next: &EpochConfig) -> Result<(), ProofError> {
        let is_true_era = match (next.begins_era(), self.recovery()) {
            // Its id may rest on its decision, which no proof holds. A checkpoint's fingerprint covers its keys.
            (true, Some(RecoveryId::Ranked(_))) => true,
            (true, recovery) => {
                next.era == next.era_begun(&self.header.parent)
                    && recovery.is_some() == next.recovery().is_some()
            }
            (false, recovery) => next.era == ended.era && next.has_signers_of(ended) && recovery.is_none(),
        };
        // The exit quorum bounds the liars among the old members, so they must be the new ones too.
        let (old, new) = (ended.committee(), next.committee());
        let has_true_members =
            old.may_become(new) && (next.model <= ended.model || old.validators().eq(new.validators()));
        if !is_true_era || !has_true_members || next.version < ended.version {
            Err(ProofError::BrokenChain)
        } else if next.generation != next.generation_after(ended) {
            Err(ProofError::OtherGeneration { height: self.header.height })
        } else {
            Ok(())
        }
    }
}

/// The handoffs worth keeping, oldest first: those that begin an era, and the newest.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Handoffs(Vec<Handoff>);

impl Deref for Handoffs {
    type Target = [Handoff];

    fn deref(&self) -> &[Handoff] {
        &self.0
    }
}

impl Extend<Handoff> for Handoffs {
    fn extend<T: IntoIterator<Item = Handoff>>(&mut self, newer: T) {
        for handoff in newer {
            self.0.pop_if(|newest| !newest.begins_era());
            self.0.push(handoff);
        }
    }
}

impl Handoffs {
    /// The epoch that the newest begins.
    pub fn epoch(&self) -> EpochNumber {
        self.last().map_or(EpochNumber(1), |newest| newest.header.epoch.next())
    }

    /// The members in that epoch.
    pub fn committee(&self, genesis: &Genesis) -> Committee {
        self.newest_config().map_or_else(|| genesis.committee(), EpochConfig::committee)
    }

    /// The same with their operator keys. Version 1 lists none, and has those of the genesis.
    pub fn electorate(&self, genesis: &Genesis) -> Electorate {
        let listed =
            self.newest_config().map(|epoch| epoch.operators.clone()).filter(|keys| !keys.is_empty());
        Electorate::new(&listed.unwrap_or_else(|| genesis.operators()), self.committee(genesis).retired())
    }

    fn newest_config(&self) -> Option<&EpochConfig> {
        self.last()?.header.next_epoch.as_deref()
    }

    /// Those of recoveries, oldest first.
    pub fn recoveries(&self) -> impl DoubleEndedIterator<Item = &Handoff> {
        self.iter().filter(|handoff| handoff.recovery().is_some())
    }

    pub fn newest_recovery(&self) -> Option<RecoveryId> {
        self.iter().rev().find_map(Handoff::recovery)
    }

    /// Those that are news to whoever knows the epochs up to `known`.
    pub fn after(&self, known: EpochNumber) -> &[Handoff] {
        &self[self.partition_point(|handoff| handoff.header.epoch < known)..]
    }

    /// Those that whoever knows the epochs up to `known` needs to check a certificate of `epoch`.
    pub fn between(&self, known: EpochNumber, epoch: EpochNumber) -> &[Handoff] {
        let news = self.after(known);
        &news[..news.partition_point(|handoff| handoff.header.epoch < epoch && handoff.begins_era())]
    }
}

/// The first epoch of every era so far, each proved by the era before, and the newest epoch that is known.
#[derive(Clone, Debug)]
pub struct EpochChain {
    network: NetworkId,
    founding_operators: Vec<PublicKey>,
    /// The handoff at index `i` begins the epoch at index `i + 1`.
    epochs: Vec<Epoch>,
    handoffs: Handoffs,
    /// No header of an earlier epoch is accepted, but for those of the handoffs and their proved ancestors.
    trusted_from: EpochNumber,
    /// Headers that only a recovery has made final, each after its child. A lost chain may have certified their rivals.
    sealed: Vec<Header>,
    /// A checkpoint carries these to validators that were not there.
    rollback_proofs: Vec<Arc<RollbackProof>>,
}

impl EpochChain {
    pub fn new(genesis: &Genesis) -> Self {
        let header = genesis.header();
        Self {
            network: header.parent,
            founding_operators: genesis.operators(),
            epochs: vec![Epoch::after(&header).expect("the genesis names the first epoch")],
            handoffs: Handoffs::default(),
            trusted_from: EpochNumber(0),
            sealed: Vec::new(),
            rollback_proofs: Vec::new(),
        }
    }

    /// Starts from handoffs that the checker knows to be the true ones. Keys from before the last change of
    /// signers then prove nothing, whoever has come to hold them. A recovery or an upgrade alone retires no key.
    pub fn from_checkpoint(genesis: &Genesis, handoffs: &[Handoff]) -> Result<Self, ProofError> {
        let mut chain = Self::new(genesis);
        handoffs.iter().try_for_each(|handoff| chain.extend(handoff))?;
        Ok(chain.pinned())
    }

    /// This chain as a checkpoint of itself.
    pub fn pinned(self) -> Self {
        let newest = &self.current().config;
        // A rollback retires the numbers of undone newcomers, which changes nobody's seat or key.
        let is_unchanged = |Epoch { config: old, .. }: &&Epoch| {
            let has_same_keys = |member: ValidatorId| {
                let its = member.index();
                (old.validators[its], self.operators_in(old).get(its))
                    == (newest.validators[its], self.operators().get(its))
            };
            old.model == newest.model
                && old.committee().validators().eq(newest.committee().validators())
                && old.committee().validators().all(has_same_keys)
        };
        let oldest = self.epochs.iter().rev().take_while(is_unchanged).last();
        Self { trusted_from: oldest.map_or(newest.number, |epoch| epoch.config.number), ..self }
    }

    /// Rules out the rivals of `header`, if a recovery's header or one that was pinned before names it as its parent.
    pub fn pin_sealed(&mut self, header: Header) {
        let recoveries = self.handoffs.recoveries().map(|recovery| &recovery.header);
        let hash = header.hash();
        if recoveries.chain(&self.sealed).any(|child| child.parent == hash) && !self.sealed.contains(&header)
        {
            self.sealed.push(header);
        }
    }

    pub fn sealed(&self) -> &[Header] {
        &self.sealed
    }

    /// Has a checkpoint of this chain carry `proof`, unless it has one of that decision.
    pub fn carry(&mut self, proof: Arc<RollbackProof>) {
        if self.rollback_proofs.iter().all(|its| its.decision.motion != proof.decision.motion) {
            self.rollback_proofs.push(proof);
        }
    }

    pub fn rollback_proofs(&self) -> &[Arc<RollbackProof>] {
        &self.rollback_proofs
    }

    /// This chain as one who had no checkpoint would believe it.
    pub fn unpinned(self) -> Self {
        Self { trusted_from: EpochNumber(0), ..self }
    }

    /// This chain as it was at the start of the era that holds `epoch`, with no checkpoint.
    pub fn before(&self, epoch: EpochNumber) -> Self {
        let handoffs = Handoffs(self.handoffs.between(EpochNumber(1), epoch).to_vec());
        Self {
            network: self.network,
            founding_operators: self.founding_operators.clone(),
            epochs: self.epochs[..=handoffs.len()].to_vec(),
            handoffs,
            trusted_from: EpochNumber(0),
            sealed: Vec::new(),
            rollback_proofs: Vec::new(),
        }
    }

    /// The first epoch whose blocks are believed.
    pub fn trusted_from(&self) -> EpochNumber {
        self.trusted_from.max(EpochNumber(1))
    }

    /// Covers every header that a checkpoint of this chain pins. Their seals may differ between copies.
    pub fn fingerprint(&self) -> Digest {
        let pinned = self.handoffs.iter().filter(|handoff| handoff.begins_era());
        CHECKPOINT
            .hash_value(&(self.network, pinned.map(|handoff| handoff.header.hash()).collect::<Vec<_>>()))
    }

    /// How many of the believed epochs before `epoch` trusted every member.
    pub fn crash_epochs_before(&self, epoch: EpochNumber) -> u64 {
        let within = |number: EpochNumber| number.max(self.trusted_from).min(epoch).0;
        let ends = self.epochs.iter().skip(1).map(|next| next.config.number).chain([epoch]);
        let spans = self.epochs.iter().zip(ends).filter(|(kept, _)| kept.model == FaultModel::Crash);
        spans.map(|(kept, end)| within(end) - within(kept.config.number)).sum()
    }

    /// The fewest of the present members that could make a recovery which gives up blocks of this chain. It may go back into
    /// any epoch's fault model, but [needs a quorum of these members](Undone::member_sets) however far it goes.
    pub fn least_quorum(&self) -> usize {
        let weakest = self.epochs.iter().map(|epoch| epoch.model).min();
        self.current().committee().quorum(weakest.expect("there is always a first epoch"))
    }

    /// The sets of members that this chain has had since it parted from `kept`, and that a decision on `base` would undo.
    pub fn member_sets_beyond(&self, kept: &Self, base: &Frontier) -> Vec<ValidatorSet> {
        let members = |epoch: &Epoch| ValidatorSet::from_iter(epoch.committee().validators());
        let (mut staying, mut sets) = (members(kept.current()), Vec::new());
        for (handoff, epoch) in self.handoffs.iter().zip(&self.epochs[1..]) {
            if handoff.header.hash() == base.block {
                staying = members(epoch);
            } else if !kept.has_era(epoch.era()) && !sets.contains(&members(epoch)) {
                sets.push(members(epoch));
            }
        }
        sets.retain(|set| *set != staying && self.is_in_an_era_beyond(kept, base));
        sets
    }

    /// The lowest number that no member has had, as far as this chain's rollbacks knew. One that went back to before version 3
    /// has recorded the numbers of its lost chain, but has not retired them.
    pub fn next_member(&self) -> ValidatorId {
        let recorded =
            self.handoffs.iter().filter_map(Handoff::rollback).map(|rollback| rollback.next_member);
        ValidatorId(recorded.fold(self.current().committee().numbers() as u16, u16::max))
    }

    pub fn network(&self) -> &NetworkId {
        &self.network
    }

    pub(crate) fn known_epochs(&self) -> &[Epoch] {
        &self.epochs
    }

    pub fn current(&self) -> &Epoch {
        self.epochs.last().expect("there is always a first epoch")
    }

    /// The members' operator keys in the current epoch.
    pub fn operators(&self) -> &[PublicKey] {
        self.operators_in(&self.current().config)
    }

    /// Who approves motions in the current epoch.
    pub fn electorate(&self) -> Electorate {
        Electorate::new(self.operators(), self.current().committee().retired())
    }

    pub(crate) fn operators_in<'a>(&'a self, epoch: &'a EpochConfig) -> &'a [PublicKey] {
        match epoch {
            EpochConfig { version: FormatVersion::V1, .. } => &self.founding_operators,
            EpochConfig { operators, .. } => operators,
        }
    }

    /// They prove the current epoch.
    pub fn handoffs(&self) -> &Handoffs {
        &self.handoffs
    }

    /// The index of the last kept epoch that is not after `epoch`.
    fn index_of(&self, epoch: EpochNumber) -> Result<usize, ProofError> {
        let reached = self.epochs.partition_point(|kept| kept.config.number <= epoch);
        reached.checked_sub(1).ok_or(ProofError::UnknownEpoch { epoch })
    }

    /// A [twin](Self::has_twin_in) has the era too, so this shows only that the members and their keys are the same.
    pub fn has_era(&self, era: Era) -> bool {
        self.index_of(era.first).is_ok_and(|index| self.epochs[index].era() == era)
    }

    /// Whether a chain that has come to `epoch` and `height` in `era` has parted from this one. An era that
    /// begins after the current epoch may lie ahead, so it is not ruled out.
    pub fn rules_out(&self, era: Era, epoch: EpochNumber, height: Height) -> bool {
        let Ok(index) = self.index_of(era.first) else { return false };
        let has_passed = |Handoff { header: last, .. }: &Handoff| epoch > last.epoch || height >= last.height;
        match self.has_era(era) {
            true => self.handoffs.get(index).is_some_and(|end| end.begins_era() && has_passed(end)),
            false => era.first <= self.current().config.number,
        }
    }

    pub fn newest_recovery(&self) -> Option<RecoveryId> {
        self.handoffs.newest_recovery()
    }

    /// An epoch that is kept, and is of the same era as `epoch`.
    pub(crate) fn epoch_of_era(&self, epoch: EpochNumber) -> Result<&Epoch, ProofError> {
        Ok(&self.epochs[self.index_of(epoch)?])
    }

    /// An epoch beyond the current one is taken to be of the current era. If it is not, nothing is signed so.
    pub fn signers(&self, epoch: EpochNumber) -> Result<Signers, ProofError> {
        let kept = &self.epochs[self.index_of(epoch)?];
        match kept.config.era {
            _ if kept.config.number == epoch => Ok(Signers::clone(kept)),
            Some(era) => Ok(kept.in_epoch(era, epoch)),
            None => Err(ProofError::UnknownEpoch { epoch }),
        }
    }

    /// The protocol that ordered the block of a header that has been checked. For block 0, the first epoch's.
    pub fn protocol_of<'a>(&'a self, header: &'a Header) -> &'a str {
        let of_epoch = || &self.epochs[self.index_of(header.epoch).unwrap_or(0)].config.protocol;
        header.protocol.as_ref().unwrap_or_else(of_epoch)
    }

    /// Checks that `certificate` makes `header` final, and that no known handoff rules it out.
    pub fn check_header(&self, header: &Header, certificate: &Certificate) -> Result<(), ProofError> {
        self.check_header_by(header, certificate, &[])
    }

    /// If the checkpoint has retired the keys of `epoch`, the header that it pins at the end of that epoch's era.
    pub fn pin_for(&self, epoch: EpochNumber) -> Option<&Header> {
        let end = self.handoffs.after(epoch).first().filter(|_| epoch < self.trusted_from);
        end.map(|handoff| &handoff.header)
    }

    /// Whether `other` begins one of this chain's eras with another header. An era's id covers that header's parent alone, so
    /// retired keys could make such a twin and have it commit to false ancestors.
    pub fn has_twin_in(&self, other: &Self) -> bool {
        self.twins_with(other).next().is_some()
    }

    pub(crate) fn twins_with<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (&'a Header, &'a Header)> {
        let (handoffs, epochs) =
            (self.handoffs.iter().zip(&*other.handoffs), self.epochs.iter().zip(&other.epochs));
        handoffs.zip(epochs.skip(1)).filter_map(|((own, theirs), (own_next, their_next))| {
            (own.begins_era() && own_next.era() == their_next.era() && own.header != theirs.header)
                .then_some((&own.header, &theirs.header))
        })
    }

    pub(crate) fn check_header_by(
        &self,
        header: &Header,
        certificate: &Certificate,
        ancestry: &[Digest],
    ) -> Result<(), ProofError> {
        let Header { epoch, height, time, .. } = *header;
        let (signers, index) = (self.signers(epoch)?, self.index_of(epoch)?);
        if self.pin_for(epoch).is_some_and(|pin| pin != header && !pin.descends_from(header, ancestry)) {
            return Err(ProofError::BeforeCheckpoint { epoch });
        }
        let is_up_to = |Handoff { header: last, .. }: &Handoff| {
            let is_rival =
                header.next_epoch.as_ref().is_some_and(|next| next.begins_era() || epoch == last.epoch);
            header == last || last.may_follow(height, header.hash()) && time <= last.time && !is_rival
        };
        let is_displaced = match self.canonical_at(height) {
            CanonicalBlock::Only(hash) => hash != header.hash(),
            CanonicalBlock::ByAncestry if !self.is_ancestor(header, ancestry) => {
                return Err(ProofError::OnlySealed { height });
            }
            CanonicalBlock::ByAncestry | CanonicalBlock::ByCertificate => false,
        };
        if is_displaced
            || height < self.epochs[index].first_height
            || !self.handoffs.get(index).is_none_or(is_up_to)
        {
            return Err(ProofError::OutsideEpoch { height, epoch });
        }
        // The certificate comes first, so that no liar can tell a checker that it is out of date.
        signers.check_certificate(header, certificate)?;
        let next = header.next_epoch.as_ref();
        if !header.extensions.are_understood(&[crate::ledger::registry::HAS_INSTITUTIONS])
            || next.is_some_and(|next| !next.extensions.are_understood(&[RETIRED]))
        {
            return Err(ProofError::NewerFormat { height });
        }
        if header.generation != self.epochs[index].config.generation {
            return Err(ProofError::OtherGeneration { height });
        }
        Ok(())
    }

    /// Checks `handoff`, even if its header is known, and goes on to the epoch that it begins unless a later one is known.
    pub fn extend(&mut self, handoff: &Handoff) -> Result<(), ProofError> {
        let Handoff { header, certificate } = handoff;
        if self.handoffs.after(header.epoch).first().is_some_and(|kept| kept == handoff) {
            return Ok(());
        }
        self.check_header(header, certificate)?;
        let current = &self.current().config;
        let next = Epoch::after(header)
            .filter(|next| next.config.number == header.epoch.next())
            .ok_or(ProofError::NotClosing { height: header.height })?;
        if next.config.number <= current.number {
            return Ok(());
        }
        handoff.check_succession(current, &next.config)?;
        self.handoffs.extend([handoff.clone()]);
        self.epochs.truncate(self.handoffs.len());
        self.epochs.push(next);
        Ok(())
    }
}
