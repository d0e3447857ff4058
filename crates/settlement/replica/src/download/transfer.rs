//! Fetches one snapshot's pieces from all who hold them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use switchyard_engine::wire::Request;
use switchyard_ledger::PIECE_BYTES_MAX;
use switchyard_store::StoreError;
use switchyard_types::*;

use super::Requests;
use super::landing::Landing;
use super::wire::Reply;
use crate::archive::PAGE_SLOT_BYTES;
use crate::snapshot::TipProof;

/// How far beyond the next piece to check others are asked for.
const WINDOW_PIECES: u32 = 64;
/// Loose pieces take no memory while they wait, so their window can be as wide as all sources together can fill.
const LOOSE_WINDOW_PIECES: u32 = 4096;
/// What the next piece is expected to take, at first and at least. Pieces can suddenly grow, where a table ends.
const PIECE_BYTES_FIRST: usize = 64 << 10;
const PIECE_BYTES_MIN: usize = 16 << 10;
/// Other pieces are checked in order, so those that come early wait.
const WAITING_BYTES_MAX: usize = 4 << 20;
/// A source's open asks rise by one with each prompt piece, and fall to the least with a late one.
const ASKS_PER_SOURCE_MIN: usize = 4;
const ASKED_BYTES_PER_SOURCE_MAX: usize = 1536 << 10;
pub const ASKS_PER_SOURCE_MAX: usize = ASKED_BYTES_PER_SOURCE_MAX / PIECE_BYTES_MIN;
/// Choosing what to ask takes time by the open asks, so it waits until one in so many has been answered.
const ASKS_PER_ANSWER: usize = 16;
/// A transfer starts with its patience in hand, and earns as much again with so many unpacked bytes of true pieces. At first,
/// a line of 2 Mbit/s earns enough.
const BYTES_PER_PATIENCE: u32 = 448 << 10;
/// What it has earned carries it over a bad spell, of at most this long.
const EARNED_MAX: Duration = Duration::from_secs(60);
/// By then a transfer has reached the speed of its sources.
const RUN_UP: Duration = Duration::from_secs(20);
/// A piece is asked of another source after this part of the patience.
const HEDGES_PER_PATIENCE: u32 = 4;

pub(super) struct Transfer {
    pub proof: TipProof,
    pub offerers: ValidatorSet,
    /// Those whose offers the survey did not wait for. Each becomes a source when its offer comes.
    pub unheard: ValidatorSet,
    pub landing: Landing,
    /// Those that have neither denied holding the snapshot nor sent a wrong piece.
    sources: ValidatorSet,
    /// How many asks each may have open. One that is not listed has the least, and is asked last.
    allowances: BTreeMap<ValidatorId, usize>,
    asked: Vec<Asked>,
    waiting: BTreeMap<u32, (ValidatorId, Vec<u8>)>,
    patience: Duration,
    line: Throughput,
    /// The mean of the last few.
    piece_bytes: usize,
    /// Since it last asked.
    answers: usize,
    began: Time,
    fails_at: Time,
}

struct Asked {
    peer: ValidatorId,
    number: u32,
    at: Time,
    /// None for a source that is asked last. Its silence must not hold up the others.
    place: Option<QueuePlace>,
}

impl Asked {
    /// How long it has waited, beyond what the line explains.
    fn wait(&self, now: Time, line: &Throughput) -> Duration {
        (now - self.at).saturating_sub(self.place.map_or(Duration::ZERO, |place| line.excuse(place)))
    }
}

impl Transfer {
    pub fn new(
        (now, patience): (Time, Duration),
        (proof, offerers): (TipProof, ValidatorSet),
        sources: ValidatorSet,
        landing: Landing,
    ) -> Self {
        Self {
            proof,
            offerers,
            unheard: ValidatorSet::default(),
            landing,
            sources,
            allowances: offerers.iter().map(|peer| (peer, ASKS_PER_SOURCE_MIN)).collect(),
            asked: Vec::new(),
            waiting: BTreeMap::new(),
            patience,
            line: Throughput::default(),
            piece_bytes: PIECE_BYTES_FIRST,
            answers: 0,
            began: now,
            fails_at: now + patience,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.landing.is_complete()
    }

    pub fn pieces_checked(&self) -> u32 {
        self.landing.pieces_taken()
    }

    pub fn has_failed(&self, now: Time) -> bool {
        self.sources.is_empty() || now >= self.fails_at
    }

    /// At the speed so far, once that is known.
    pub fn time_left(&self, now: Time) -> Duration {
        let elapsed = Some(now - self.began).filter(|elapsed| *elapsed > RUN_UP).unwrap_or_default();
        elapsed * self.landing.pieces_left() / self.pieces_checked().max(1)
    }

    /// Each request pins the blocks after the snapshot, so it makes one of every peer that has none open.
    pub fn remind(&self, peers: ValidatorSet, requests: &mut Requests) {
        let request = Request::SnapshotPiece { height: self.proof.header.height, number: u32::MAX }.frame();
        let idle = peers.iter().filter(|peer| self.asked.iter().all(|asked| asked.peer != *peer));
        requests.extend(idle.map(|peer| (peer, request.clone())));
    }

    pub fn is_ready_to_ask(&self) -> bool {
        self.answers * ASKS_PER_ANSWER >= self.asked.len()
    }

    pub fn buffered_bytes(&self) -> usize {
        self.waiting.values().map(|(_, bytes)| bytes.len()).sum()
    }

    fn window(&self) -> std::ops::Range<u32> {
        let (next, loose_end) = (self.landing.next_piece(), 1 + self.landing.size().loose_pieces);
        next..loose_end.clamp(next + WINDOW_PIECES, next + LOOSE_WINDOW_PIECES)
    }

    pub fn take(&mut self, now: Time, peer: ValidatorId, reply: Reply) -> Result<(), StoreError> {
        match reply {
            Reply::Offer(offer) if self.unheard.contains(peer) => {
                self.unheard.remove(peer);
                self.sources.insert(peer);
                if offer.header.height == self.proof.header.height {
                    self.allowances.insert(peer, ASKS_PER_SOURCE_MIN);
                }
            }
            _ if !self.sources.contains(peer) => {}
            Reply::Piece { number: u32::MAX, .. } => {}
            Reply::Missing { height } if height == self.proof.header.height => self.give_up_on(peer),
            Reply::Piece { height, number, bytes }
                if height == self.proof.header.height && !self.landing.has_snapshot() =>
            {
                self.take_piece(now, peer, number, bytes)?;
            }
            Reply::Names { number, bytes } => match (self.landing.piece_of(number), bytes) {
                (Some(piece), Some(bytes)) => self.take_piece(now, peer, piece, bytes)?,
                (Some(_), None) => self.give_up_on(peer),
                (None, _) => {}
            },
            _ => {}
        }
        Ok(())
    }

    fn take_piece(
        &mut self,
        now: Time,
        peer: ValidatorId,
        number: u32,
        bytes: Vec<u8>,
    ) -> Result<(), StoreError> {
        self.settle(now, peer, number);
        if bytes.len() > PIECE_BYTES_MAX {
            self.give_up_on(peer);
            return Ok(());
        }
        if !(self.window().contains(&number) && self.wants(number)) {
            return Ok(());
        }
        self.line.record(now, bytes.len().max(PIECE_BYTES_MIN));
        self.piece_bytes = (7 * self.piece_bytes + bytes.len().max(PIECE_BYTES_MIN)) / 8;
        if self.landing.size().is_loose(number) {
            self.land(now, peer, number, bytes)?;
        } else {
            self.waiting.insert(number, (peer, bytes));
        }
        self.check_waiting(now)
    }

    fn hedge(&self) -> Duration {
        self.patience / HEDGES_PER_PATIENCE
    }

    /// Whether it lacks a piece of the window, and has room for it.
    fn wants(&self, number: u32) -> bool {
        let must_wait = || number != self.landing.next_piece() && !self.landing.size().is_loose(number);
        self.landing.lacks(number)
            && !self.waiting.contains_key(&number)
            && !(must_wait() && self.buffered_bytes() + PIECE_BYTES_MAX > WAITING_BYTES_MAX)
    }

    fn settle(&mut self, now: Time, peer: ValidatorId, number: u32) {
        self.answers += 1;
        let answered = self.asked.extract_if(.., |asked| (asked.peer, asked.number) == (peer, number)).last();
        if answered.is_some_and(|asked| asked.wait(now, &self.line) < self.hedge()) {
            let allowance = self.allowances.entry(peer).or_insert(ASKS_PER_SOURCE_MIN);
            *allowance = (ASKED_BYTES_PER_SOURCE_MAX / self.piece_bytes).min(*allowance + 1);
        } else {
            self.allowances.remove(&peer);
        }
    }

    fn check_waiting(&mut self, now: Time) -> Result<(), StoreError> {
        while !self.is_complete()
            && let Some((peer, bytes)) = self.waiting.remove(&self.landing.next_piece())
        {
            self.land(now, peer, self.landing.next_piece(), bytes)?;
        }
        Ok(())
    }

    fn land(&mut self, now: Time, peer: ValidatorId, number: u32, bytes: Vec<u8>) -> Result<(), StoreError> {
        let had_snapshot = self.landing.has_snapshot();
        match self.landing.push(number, bytes)? {
            Some(length) => self.earn(now, length),
            None => {
                tracing::warn!(%peer, number, "a peer sent a wrong piece of a snapshot");
                self.give_up_on(peer);
            }
        }
        if self.landing.has_snapshot() != had_snapshot {
            // These numbers were past the snapshot's end, and now stand for pages of names.
            self.waiting.clear();
            self.asked.clear();
        }
        Ok(())
    }

    fn earn(&mut self, now: Time, bytes: usize) {
        let earned = self.patience * bytes as u32 / BYTES_PER_PATIENCE;
        self.fails_at = (self.fails_at + earned).min(now + EARNED_MAX);
    }

    fn give_up_on(&mut self, peer: ValidatorId) {
        self.sources.remove(peer);
        self.allowances.remove(&peer);
        self.asked.retain(|asked| asked.peer != peer);
        self.waiting.retain(|_, (sender, _)| *sender != peer);
    }

    /// Asks for each piece of the window that is neither here nor on its way in good time.
    pub fn ask(&mut self, now: Time, requests: &mut Requests) -> Result<(), StoreError> {
        self.answers = 0;
        let stored = self.window().take_while(|_| self.landing.take_stored()).count();
        self.earn(now, stored * PAGE_SLOT_BYTES);
        self.waiting = self.waiting.split_off(&self.landing.next_piece());
        self.check_waiting(now)?;
        if stored == WINDOW_PIECES as usize {
            return Ok(());
        }
        for expired in self.asked.extract_if(.., |asked| asked.wait(now, &self.line) >= self.patience / 2) {
            self.allowances.remove(&expired.peer);
        }
        let (mut coming, mut open, mut late) = (BTreeSet::new(), BTreeMap::new(), ValidatorSet::default());
        for asked in &self.asked {
            if asked.wait(now, &self.line) < self.hedge() {
                coming.insert(asked.number);
                *open.entry(asked.peer).or_insert(0) += 1;
            } else {
                late.insert(asked.peer);
            }
        }
        self.line.set_awaited(open.values().sum::<usize>() * self.piece_bytes);
        for number in self.window() {
            let Some(ask) = self.landing.ask_for(number) else { break };
            if coming.contains(&number) || !self.wants(number) {
                continue;
            }
            if !self.line.has_room() {
                break;
            }
            let rank = |peer| {
                let (count, allowance) =
                    (*open.get(&peer).unwrap_or(&0), self.allowances.get(&peer).copied());
                let is_free = count < allowance.unwrap_or(ASKS_PER_SOURCE_MIN) && !late.contains(peer);
                is_free.then_some((allowance.is_none(), count, peer))
            };
            let Some((.., peer)) = self.sources.iter().filter_map(rank).min() else { break };
            let is_last = !self.allowances.is_empty() && !self.allowances.contains_key(&peer);
            let place = Some(self.line.enqueue(now, self.piece_bytes)).filter(|_| !is_last);
            self.asked.push(Asked { peer, number, at: now, place });
            *open.entry(peer).or_insert(0) += 1;
            requests.push((peer, ask.frame()));
        }
        Ok(())
    }
}
