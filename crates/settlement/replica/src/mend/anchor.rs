//! Fetches a snapshot from before the blocks that a download has skipped. Old accounts are read forwards from a snapshot,
//! so those blocks alone give no balance.
//!
//! All peers are asked where their own reads would begin. One of them then sends that snapshot, which is checked against
//! its certificate, and the [`Mender`] fills the gap from there.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_application::Restore;
use switchyard_engine::wire::{Offer, Request};
use switchyard_store::{History, Reach, StoreError};
use switchyard_types::{Genesis, Height, Time, Timestamp, ValidatorId, ValidatorSet};

use super::{BYTES_PER_SECOND, BYTES_PER_SECOND_MIN, Mender, Patience, QUIET_START, time_for};
use crate::AnyLedger;
use crate::chores::STEP_INTERVAL;
use crate::download::Requests;
use crate::snapshot::{Catalog, Listed, Manifest, SnapshotWriter, TipProof, unpack};

const DRAFT: &str = "anchor.draft";
/// The pause between two surveys doubles so often.
const PAUSE_DOUBLINGS_MAX: u32 = 5;
/// Blocks that keep coming put a survey off for no longer, since a liar can drip them.
const SURVEY_DELAY_MAX: Duration = Duration::from_secs(100);
/// A request or its answer may be dropped, so a transfer begins with the time for so many.
const ASKS_IN_HAND: u32 = 3;
/// Where holes part the skipped blocks, so many runs of them keep the snapshot that they are read from.
const RUNS_MAX: usize = 8;

/// Where a peer begins to read the accounts of some time: the last place before it, or else the first that it has.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Anchor {
    None,
    Genesis,
    Snapshot(Box<Offer>),
}

impl Anchor {
    pub fn read(catalog: &Catalog, history: &History, since: Timestamp) -> Result<Self, StoreError> {
        let oldest = history.oldest();
        let usable = catalog.followed_by(oldest);
        let height = match (usable.iter().rfind(|listed| listed.time <= since), usable.first()) {
            (None, _) if oldest <= Height(1) => return Ok(Self::Genesis),
            (Some(listed), _) | (None, Some(listed)) => listed.height,
            (None, None) => return Ok(Self::None),
        };
        let manifest = catalog.read(height, |file| file.manifest())?;
        Ok(manifest.map_or(Self::None, |its| Self::Snapshot(Box::new(its.offer()))))
    }
}

/// A proved place from which more could be read than now.
struct Candidate {
    peer: ValidatorId,
    place: Listed,
    /// None for the genesis.
    manifest: Option<Manifest>,
}

struct Survey {
    began: Time,
    awaited: ValidatorSet,
    candidates: Vec<Candidate>,
}

struct Transfer {
    peer: ValidatorId,
    manifest: Manifest,
    checker: Box<dyn Restore>,
    writer: SnapshotWriter,
    began: Time,
    bytes: usize,
    /// When the next piece was first asked for.
    asked: Option<Time>,
    next_ask: Time,
}

enum Phase {
    Idle,
    Survey(Survey),
    Transfer(Box<Transfer>),
}

pub(crate) struct Anchorer {
    me: ValidatorId,
    genesis: Arc<Genesis>,
    catalog: Arc<Catalog>,
    phase: Phase,
    /// Since when it has been idle, and a number that changes while the mender gains blocks. Those come first.
    idle: (Time, u64),
    surveys: u32,
    /// When it was last at work, or the mender at rest.
    waits_since: Time,
    /// How often each peer's anchor has been chosen.
    tries: BTreeMap<ValidatorId, u32>,
    /// Every peer has said that it has nothing better.
    is_in_vain: bool,
}

impl Anchorer {
    pub fn new(me: ValidatorId, genesis: Arc<Genesis>, catalog: Arc<Catalog>) -> Self {
        let (idle, surveys, waits_since, tries, is_in_vain) = Default::default();
        Self { me, genesis, catalog, phase: Phase::Idle, idle, surveys, waits_since, tries, is_in_vain }
    }

    /// The first snapshot that accounts can be read from, if that is younger than history is kept for. If an older one is
    /// held too, a full disk has given up the blocks between them, and they must not come back.
    fn too_young(&self, mender: &Mender) -> Option<Listed> {
        let oldest = Some(mender.history.oldest()).filter(|oldest| *oldest > Height(1))?;
        let first = self.catalog.followed_by(oldest).into_iter().next()?;
        let is_oldest = self.catalog.listed.lock().iter().all(|listed| listed.height >= first.height);
        ((first.downloaded || is_oldest) && first.time > mender.since()).then_some(first)
    }

    /// The blocks that it holds, and can read no account at, as far as any peer may change that.
    pub fn blocks_owed(&self, mender: &Mender) -> u64 {
        let first = self.too_young(mender).filter(|_| !self.is_in_vain);
        first.map_or(0, |first| (first.height.0 + 1).saturating_sub(mender.history.oldest().0).max(1))
    }

    pub fn try_again(&mut self) {
        self.is_in_vain = false;
    }

    pub fn awaited(&self) -> ValidatorSet {
        match &self.phase {
            Phase::Idle => ValidatorSet::default(),
            Phase::Survey(survey) => survey.awaited,
            Phase::Transfer(transfer) => [transfer.peer].into_iter().collect(),
        }
    }

    pub fn step(
        &mut self,
        now: Time,
        mender: &mut Mender,
        requests: &mut Requests,
    ) -> Result<(), StoreError> {
        if self.too_young(mender).is_none() {
            mender.floor = None;
            return self.abandon(now);
        }
        if !matches!(self.phase, Phase::Idle) || now < mender.rests_until {
            self.waits_since = now;
        }
        let patience = mender.patience.span();
        match &mut self.phase {
            Phase::Idle => self.begin_survey(now, mender, requests),
            Phase::Survey(survey) if survey.awaited.is_empty() || now - survey.began > patience => {
                survey.awaited.iter().for_each(|peer| mender.patience.note_silence(peer, mender.committee()));
                self.choose(now, mender)?;
            }
            Phase::Survey(_) => {}
            Phase::Transfer(transfer) if transfer.is_overdue(now, &mender.patience) => self.abandon(now)?,
            Phase::Transfer(transfer) => transfer.ask(now, patience, requests),
        }
        Ok(())
    }

    fn abandon(&mut self, now: Time) -> Result<(), StoreError> {
        self.idle.0 = now;
        match std::mem::replace(&mut self.phase, Phase::Idle) {
            Phase::Transfer(_) => self.catalog.disk.remove(DRAFT),
            _ => Ok(()),
        }
    }

    fn begin_survey(&mut self, now: Time, mender: &Mender, requests: &mut Requests) {
        let progress = mender.blocks_owed()
            + mender.job.as_ref().map_or(0, |job| job.patch.reach().height.0 - job.from.height.0);
        if progress != self.idle.1 || now < mender.rests_until {
            self.idle = (now, progress);
        }
        let pause = QUIET_START * (1 << self.surveys.min(PAUSE_DOUBLINGS_MAX));
        if now - self.idle.0 < pause && now - self.waits_since < SURVEY_DELAY_MAX {
            return;
        }
        self.surveys += 1;
        let awaited: ValidatorSet = mender.committee().validators().filter(|its| *its != self.me).collect();
        let request = Request::Anchor { since: mender.since() }.frame();
        requests.extend(awaited.iter().map(|peer| (peer, request.clone())));
        self.phase = Phase::Survey(Survey { began: now, awaited, candidates: Vec::new() });
    }

    pub fn take_anchor(
        &mut self,
        now: Time,
        peer: ValidatorId,
        anchor: Anchor,
        mender: &mut Mender,
    ) -> Result<(), StoreError> {
        let first = self.too_young(mender).map(|first| first.height).unwrap_or_default();
        let Phase::Survey(survey) = &mut self.phase else { return Ok(()) };
        if !survey.awaited.contains(peer) {
            return Ok(());
        }
        survey.awaited.remove(peer);
        mender.patience.note_answer(peer, now - survey.began, mender.committee());
        mender.learn_epochs()?;
        let manifest = match anchor {
            Anchor::Genesis => None,
            Anchor::Snapshot(offer) if offer.header.height < first => {
                let proof = TipProof::from(*offer);
                let is_canonical =
                    mender.epochs.check_commit(proof.header.epoch, &proof.header, &proof.certificate);
                match is_canonical.and_then(|()| Manifest::of_offer(proof, &mender.epochs, &self.genesis, 0))
                {
                    Ok(manifest) => Some(manifest),
                    Err(_) => return Ok(()),
                }
            }
            _ => return Ok(()),
        };
        let place = manifest.as_ref().map_or(Listed::genesis(&self.genesis), Listed::of);
        survey.candidates.push(Candidate { peer, place, manifest });
        Ok(())
    }

    /// The best place is the last that is old enough, or else the oldest. A liar may name one and not deliver, so others get
    /// their turns. But none does that an honest peer betters, or a liar could have the whole chain fetched.
    fn choose(&mut self, now: Time, mender: &mut Mender) -> Result<(), StoreError> {
        let Phase::Survey(Survey { awaited, mut candidates, .. }) =
            std::mem::replace(&mut self.phase, Phase::Idle)
        else {
            return Ok(());
        };
        let (since, liars_max) = (mender.since(), mender.committee().liars_max());
        (self.idle.0, self.is_in_vain) = (now, awaited.is_empty() && candidates.is_empty());
        let merit = |Candidate { place, manifest, .. }: &Candidate| {
            let is_old_enough = manifest.is_none() || place.time <= since;
            (is_old_enough.then_some(place.height), Reverse(place.height))
        };
        candidates.sort_by_key(|candidate| Reverse(merit(candidate)));
        let least = candidates.get(liars_max).map(merit);
        candidates.retain(|candidate| Some(merit(candidate)) >= least);
        let chosen = candidates.into_iter().min_by_key(|candidate| self.tries.get(&candidate.peer).copied());
        let Some(Candidate { peer, place, manifest }) = chosen.filter(|_| awaited.len() <= liars_max) else {
            return Ok(());
        };
        *self.tries.entry(peer).or_default() += 1;
        let own = self.catalog.newest_up_to(place.height).filter(|own| own.height == place.height);
        let Some(manifest) = manifest.filter(|_| own.is_none()) else {
            mender.floor = Some(reach_of(place));
            return Ok(());
        };
        let checker = AnyLedger::piece_checker(&self.genesis, &manifest.proof.tip());
        let writer = SnapshotWriter::new(&self.catalog.disk, DRAFT, &self.catalog.network)?;
        let transfer =
            Transfer { peer, manifest, checker, writer, began: now, bytes: 0, asked: None, next_ask: now };
        self.phase = Phase::Transfer(Box::new(transfer));
        Ok(())
    }

    pub fn take_piece(
        &mut self,
        now: Time,
        (peer, height, number): (ValidatorId, Height, u32),
        bytes: Vec<u8>,
        mender: &mut Mender,
    ) -> Result<(), StoreError> {
        let Phase::Transfer(transfer) = &mut self.phase else { return Ok(()) };
        if (peer, height, number) != (transfer.peer, transfer.height(), transfer.checker.next_piece()) {
            return Ok(());
        }
        let Some(piece) = unpack(&bytes).filter(|piece| transfer.checker.push(piece).is_ok()) else {
            tracing::warn!(%peer, number, "a peer sent a wrong piece of a snapshot");
            return self.abandon(now);
        };
        (transfer.bytes, transfer.asked) = (transfer.bytes + piece.len(), None);
        transfer.next_ask = transfer.began + time_for(transfer.bytes, BYTES_PER_SECOND);
        transfer.writer.put(number, bytes)?;
        if transfer.checker.closed_pages().is_some()
            && let Phase::Transfer(transfer) = std::mem::replace(&mut self.phase, Phase::Idle)
        {
            let place = Listed::of(&transfer.manifest);
            self.remove_superseded(&mender.history)?;
            transfer.writer.finish(&transfer.manifest)?;
            self.catalog.add_older(place);
            (mender.floor, self.idle.0) = (Some(reach_of(place)), now);
            tracing::info!(%height, "fetched an older snapshot");
        }
        Ok(())
    }

    /// A liar can offer any number of true snapshots. Of those fetched for a part that the log lacks, each run of held
    /// blocks needs only the oldest. A liar can add short runs too, so only the longest keep theirs.
    fn remove_superseded(&self, history: &History) -> Result<(), StoreError> {
        let gaps = history.gaps();
        for part in history.unlogged() {
            let mut fetched = self.catalog.listed.lock().clone();
            fetched
                .retain(|its| its.downloaded && part.start.point < its.point && its.point < part.end.point);
            // The next gap ends the run. A snapshot within a gap has none.
            let run_end = |its: &Listed| {
                let later = gaps.iter().filter(|gap| its.point < gap.end.point);
                later.map(|gap| gap.start.height).min().unwrap_or(Height(u64::MAX))
            };
            let mut needed: Vec<_> = fetched.iter().map(|its| (its.height, run_end(its))).collect();
            needed.retain(|(height, end)| height < end);
            needed.dedup_by_key(|(_, end)| *end);
            needed.sort_by_key(|(height, end)| Reverse(end.0 - height.0));
            needed.truncate(RUNS_MAX);
            fetched.retain(|its| needed.iter().all(|(height, _)| *height != its.height));
            fetched.iter().try_for_each(|its| self.catalog.remove(its.height))?;
        }
        Ok(())
    }
}

fn reach_of(Listed { point, height, time, .. }: Listed) -> Reach {
    Reach { point, height, time }
}

impl Transfer {
    fn height(&self) -> Height {
        self.manifest.proof.header.height
    }

    fn is_overdue(&self, now: Time, patience: &Patience) -> bool {
        let (in_hand, earned) = (patience.span() * ASKS_IN_HAND, time_for(self.bytes, BYTES_PER_SECOND_MIN));
        let trips = patience.excess() * 2 * self.checker.next_piece();
        self.asked.is_some_and(|first| now - first > in_hand) || now - self.began > in_hand + earned + trips
    }

    fn ask(&mut self, now: Time, patience: Duration, requests: &mut Requests) {
        if now + STEP_INTERVAL >= self.next_ask {
            self.asked.get_or_insert(now);
            self.next_ask = now + patience;
            let request = Request::SnapshotPiece { height: self.height(), number: self.checker.next_piece() };
            requests.push((self.peer, request.frame()));
        }
    }
}
