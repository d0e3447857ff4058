//! Catching up from the peers' snapshots, trusting only certificates.
//!
//! A survey proves the epochs and collects offers. A transfer fetches one of them into a file. The driver then
//! reopens the replica, and that start, like one after a crash at any moment, picks the file up.
//!
//! A liar can offer any real tip and then fail to deliver. So only the first attempt takes the newest offer,
//! and later ones draw among the peers that have not failed yet.
//!
//! While the peers still hold the blocks, a snapshot is taken only if it takes fewer bytes than they do, and skips more than a
//! download falls behind by anyway. So one download does not lead to the next.

mod landing;
mod serve;
mod survey;
mod transfer;
mod wire;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub(crate) use landing::Landing;
use parking_lot::RwLock;
pub(crate) use serve::{newest_snapshot, snapshot_piece};
use survey::{Survey, learn};
use switchyard_store::{History, StoreError};
use switchyard_types::{Committee, EpochChain, Genesis, Height, Time, ValidatorId, ValidatorSet};
pub use transfer::ASKS_PER_SOURCE_MAX;
use transfer::Transfer;
pub(crate) use wire::Reply;

use crate::archive::Archive;
use crate::snapshot::{Catalog, Manifest, PACKED_BYTES_USUAL, SnapshotWriter, TipProof};
use crate::{AnyLedger, Settings};

const DRAFT: &str = "download.draft";
/// It doubles with every second failure, in case the link is slow and not the peers.
const PATIENCE_MIN: Duration = Duration::from_secs(2);
const PATIENCE_DOUBLINGS_MAX: u32 = 4;
/// About what a block takes on the uplink, and each submission in it.
const BLOCK_BYTES: u64 = 1 << 10;
const SUBMISSION_BYTES: u64 = 200;

/// Frames for the votes lane, each with its recipient.
pub type Requests = Vec<(ValidatorId, Bytes)>;

/// What the engine outputs for a download, or for mending.
#[derive(Debug)]
pub enum DownloadInput {
    /// These are now the peers.
    Reseated(Box<Committee>),
    /// From `Output::WantSnapshot`, if the snapshot is needed.
    Wanted { peers: Vec<ValidatorId> },
    /// From `Output::WantSnapshot`, if blocks would do too.
    Far { peers: Vec<ValidatorId> },
    /// From `Output::Stored`.
    Reply { peer: ValidatorId, bytes: Vec<u8> },
    /// From `Output::Behind`.
    Behind,
}

impl DownloadInput {
    pub fn want(peers: Vec<ValidatorId>, is_needed: bool) -> Self {
        if is_needed { Self::Wanted { peers } } else { Self::Far { peers } }
    }
}

enum Phase {
    Idle,
    Survey(Survey),
    Transfer(Box<Transfer>),
    Installed,
}

/// The transfers that went on, but too slowly.
#[derive(Default)]
struct CutOffs {
    /// Of the time that a transfer may take.
    doublings: u32,
    /// The offerers of those since the last doubling.
    slow: ValidatorSet,
}

impl CutOffs {
    /// The uplink is to blame only once an honest peer has been slow, or no other offerer is left to try.
    fn note(&mut self, offerers: ValidatorSet, liars_max: usize) {
        let new = offerers.iter().filter(|peer| self.slow.insert(*peer)).count();
        if new == 0 || self.slow.len() > liars_max {
            *self = Self { doublings: self.doublings + 1, slow: ValidatorSet::default() };
        }
    }
}

pub(crate) struct Download {
    genesis: Arc<Genesis>,
    archive: Arc<Archive>,
    catalog: Arc<Catalog>,
    history: History,
    /// In a standstill it falls short of the history.
    ledger: Arc<RwLock<AnyLedger>>,
    epochs: EpochChain,
    settings: Settings,
    pub latest_committee: Committee,
    peers: ValidatorSet,
    /// The peers have pruned the next block.
    is_needed: bool,
    /// The blocks up to here have turned out to take fewer bytes than a snapshot.
    declined: Height,
    reminder_due: Time,
    failures: u32,
    cut_offs: CutOffs,
    /// Those whose offer came to nothing.
    failed: ValidatorSet,
    phase: Phase,
    pub requests: Requests,
    /// Set by each piece that passes its check.
    pub has_gained: bool,
}

impl Download {
    pub fn new(reader: &crate::Reader, epochs: EpochChain, settings: Settings) -> Self {
        Self {
            genesis: reader.genesis.clone(),
            archive: reader.archive.clone(),
            catalog: reader.catalog.clone(),
            history: reader.history.clone(),
            ledger: reader.ledger.clone(),
            latest_committee: epochs.current().committee(),
            epochs,
            settings,
            is_needed: false,
            declined: Height(0),
            reminder_due: Time(0),
            peers: ValidatorSet::default(),
            failures: 0,
            cut_offs: CutOffs::default(),
            failed: ValidatorSet::default(),
            phase: Phase::Idle,
            requests: Vec::new(),
            has_gained: false,
        }
    }

    pub fn is_installed(&self) -> bool {
        matches!(self.phase, Phase::Installed)
    }

    pub fn buffered_bytes(&self) -> usize {
        if let Phase::Transfer(transfer) = &self.phase { transfer.buffered_bytes() } else { 0 }
    }

    pub fn take(&mut self, now: Time, input: DownloadInput) -> Result<(), StoreError> {
        match input {
            DownloadInput::Wanted { .. } => self.is_needed = true,
            DownloadInput::Far { .. } => self.is_needed = false,
            _ => {}
        }
        match (input, &mut self.phase) {
            (DownloadInput::Wanted { peers } | DownloadInput::Far { peers }, Phase::Idle) => {
                self.peers = peers.into_iter().collect();
                let (own, patience) = (self.history.handoffs(), self.patience() / 2);
                if learn(&mut self.epochs, &own).is_err() {
                    self.epochs = EpochChain::new(&self.genesis);
                    learn(&mut self.epochs, &own)?;
                }
                let survey = Survey::begin(now, patience, self.peers, own.epoch(), &mut self.requests);
                self.phase = Phase::Survey(survey);
            }
            (DownloadInput::Reply { peer, bytes }, Phase::Survey(survey)) => {
                let Ok(reply) = borsh::from_slice(&bytes) else { return Ok(()) };
                survey.take(now, peer, reply, &mut self.epochs, &mut self.requests);
            }
            (DownloadInput::Reply { peer, bytes }, Phase::Transfer(transfer)) => {
                let Ok(reply) = borsh::from_slice(&bytes) else { return Ok(()) };
                if let Reply::Handoffs(handoffs) = &reply
                    && transfer.unheard.contains(peer)
                {
                    transfer.unheard.remove(peer);
                    _ = learn(&mut self.epochs, handoffs);
                }
                let before = transfer.pieces_checked();
                transfer.take(now, peer, reply)?;
                self.has_gained |= transfer.pieces_checked() > before;
                if !transfer.is_ready_to_ask() {
                    return Ok(());
                }
            }
            _ => return Ok(()),
        }
        self.step(now)
    }

    pub fn step(&mut self, now: Time) -> Result<(), StoreError> {
        // Peers prove the eras before they offer a snapshot, whose pieces this release might take for false.
        self.settings.release.require(self.epochs.current().version)?;
        if let Phase::Survey(survey) = &mut self.phase {
            survey.renew_offers(now, self.epochs.current().epoch, &mut self.requests);
        }
        self.phase = match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Survey(survey) if self.is_over(now, &survey) => {
                let unheard = self.peers.iter().filter(|peer| survey.is_silent(*peer)).collect();
                self.begin_transfer(now, survey.into_offers(), unheard)?
            }
            Phase::Transfer(transfer) if !self.is_ahead(&transfer.proof) => self.abandon()?,
            Phase::Transfer(transfer) if transfer.is_complete() => self.install(*transfer)?,
            Phase::Transfer(transfer) if !self.is_needed && self.are_blocks_fewer_bytes(&transfer) => {
                self.declined = transfer.proof.header.height;
                tracing::info!(height = %self.declined, "fetching blocks instead, which take fewer bytes");
                self.abandon()?
            }
            Phase::Transfer(transfer) if transfer.has_failed(now) => {
                tracing::warn!(height = %transfer.proof.header.height, "the peers did not deliver a snapshot");
                self.fail(transfer.offerers)?
            }
            Phase::Transfer(transfer) if transfer.is_too_slow(now, self.peers, self.cut_offs.doublings) => {
                tracing::warn!(height = %transfer.proof.header.height, "a snapshot comes slowly, so trying other peers");
                self.cut_offs.note(transfer.offerers, self.latest_committee.liars_max());
                self.fail(transfer.offerers)?
            }
            phase => phase,
        };
        if let Phase::Transfer(transfer) = &mut self.phase {
            transfer.ask(now, &mut self.requests)?;
            if now >= self.reminder_due {
                self.reminder_due = now + self.settings.pin_lifetime() / 4;
                transfer.remind(self.peers, &mut self.requests);
            }
        }
        Ok(())
    }

    fn is_over(&self, now: Time, survey: &Survey) -> bool {
        let is_promising = |peer, proof: &_| self.is_ahead(proof) && !self.failed.contains(peer);
        survey.is_over(now, self.latest_committee.liars_max(), is_promising)
    }

    fn patience(&self) -> Duration {
        PATIENCE_MIN * (1 << (self.failures / 2).min(PATIENCE_DOUBLINGS_MAX))
    }

    fn is_ahead(&self, proof: &TipProof) -> bool {
        proof.header.height > self.ledger.read().certified().height
    }

    /// An offer is up to a period old when its download begins, so the next one must skip clearly more.
    fn skips_enough(&self, TipProof { header, .. }: &TipProof) -> bool {
        let skipped = header.time - self.ledger.read().certified().time;
        header.height > self.declined && skipped > 2 * self.settings.snapshot_period
    }

    /// The snapshot's first piece proves how many submissions it skips, and how many pieces follow.
    fn are_blocks_fewer_bytes(&self, Transfer { proof, landing, .. }: &Transfer) -> bool {
        let ledger = self.ledger.read();
        let blocks = proof.header.height.0.saturating_sub(ledger.certified().height.0);
        let submissions = landing.size().submissions.saturating_sub(ledger.size().submissions);
        blocks * BLOCK_BYTES + submissions * SUBMISSION_BYTES
            < u64::from(landing.pieces_left()) * PACKED_BYTES_USUAL
    }

    fn begin_transfer(
        &mut self,
        now: Time,
        mut offers: Vec<(ValidatorId, TipProof)>,
        unheard: ValidatorSet,
    ) -> Result<Phase, StoreError> {
        self.failures += u32::from(offers.is_empty());
        offers.retain(|(_, proof)| self.is_ahead(proof) && (self.is_needed || self.skips_enough(proof)));
        let Some(proof) = self.choose(now, &offers).cloned() else { return Ok(Phase::Idle) };
        let height = proof.header.height;
        let offerers =
            offers.iter().filter(|(_, its)| its.header.height == height).map(|(peer, _)| *peer).collect();
        tracing::info!(%height, "downloading a snapshot");
        let checker = AnyLedger::piece_checker(&self.genesis, &proof.tip());
        let writer = SnapshotWriter::new(&self.catalog.disk, DRAFT, &self.catalog.network)?;
        let landing = Landing::new(height, checker, writer, self.archive.clone());
        let heard = self.peers.iter().filter(|peer| !unheard.contains(*peer)).collect();
        let mut transfer = Transfer::new((now, self.patience()), (proof, offerers), heard, landing);
        (transfer.unheard, self.reminder_due) = (unheard, now);
        Ok(Phase::Transfer(Box::new(transfer)))
    }

    fn choose<'a>(&mut self, now: Time, offers: &'a [(ValidatorId, TipProof)]) -> Option<&'a TipProof> {
        if self.failed.is_empty() {
            // Each source gives only its ration, so a newer snapshot is not worth having far fewer.
            let proofs = offers.iter().map(|(_, proof)| proof);
            let sources = |proof: &TipProof| {
                proofs.clone().filter(|its| its.header.height == proof.header.height).count()
            };
            let most = proofs.clone().map(sources).max()?;
            return proofs
                .clone()
                .filter(|proof| 2 * sources(proof) >= most)
                .max_by_key(|proof| proof.header.height);
        }
        if offers.iter().all(|(peer, _)| self.failed.contains(*peer)) {
            self.failed = ValidatorSet::default();
        }
        let draw = |peer| BuildHasherDefault::<DefaultHasher>::new().hash_one((now, peer));
        let untried = offers.iter().filter(|(peer, _)| !self.failed.contains(*peer));
        untried.min_by_key(|(peer, _)| draw(*peer)).map(|(_, proof)| proof)
    }

    fn abandon(&self) -> Result<Phase, StoreError> {
        self.catalog.disk.remove(DRAFT).map(|()| Phase::Idle)
    }

    fn fail(&mut self, offerers: ValidatorSet) -> Result<Phase, StoreError> {
        self.failures += 1;
        self.failed = self.failed.iter().chain(offerers.iter()).collect();
        self.abandon()
    }

    /// A recovery may have become known since the offer was checked.
    fn install(&mut self, Transfer { proof, landing, offerers, .. }: Transfer) -> Result<Phase, StoreError> {
        let height = proof.header.height;
        let transfers = self.catalog.newest_up_to(height).map_or(0, |own| own.transfers);
        let is_canonical = proof.check(&mut self.epochs);
        match is_canonical.and_then(|()| Manifest::of_offer(proof, &self.epochs, &self.genesis, transfers)) {
            Ok(manifest) => {
                crate::version::note(&*self.catalog.disk, self.epochs.current().version)?;
                landing.finish(&manifest)?
            }
            Err(flaw) => {
                tracing::warn!(%height, %flaw, "a snapshot's offer proves nothing");
                return self.fail(offerers);
            }
        }
        tracing::info!(%height, "downloaded and checked a snapshot");
        Ok(Phase::Installed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liars_that_drip_in_turn_earn_no_more_time_but_a_slow_uplink_does() {
        let doublings = |offerers: Vec<u16>| {
            let mut cut_offs = CutOffs::default();
            offerers
                .into_iter()
                .for_each(|peer| cut_offs.note([ValidatorId(peer)].into_iter().collect(), 16));
            cut_offs.doublings
        };
        assert_eq!([(0..16).collect(), (0..17).collect(), vec![3, 3]].map(doublings), [0, 1, 1]);
    }
}
