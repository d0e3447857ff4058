//! Fetches one snapshot's pieces from all who hold them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use switchyard_engine::wire::Request;
use switchyard_ledger::PIECE_BYTES_MAX;
use switchyard_store::StoreError;
use switchyard_types::{QueuePlace, Throughput, Time, ValidatorId, ValidatorSet};

use super::Requests;
use super::landing::Landing;
use super::wire::Reply;
use crate::snapshot::TipProof;

/// How far beyond the next piece to check others are asked for, unless they are loose.
const WINDOW_PIECES: u32 = 64;
/// The size of most pieces, at most.
const PIECE_BYTES_USUAL: usize = 64 << 10;
/// Pieces that are not loose are checked in order, so those that come early wait.
const WAITING_BYTES_MAX: usize = 4 << 20;
/// A source's open asks rise by one with each prompt piece, and fall to the least with a late one.
const ASKS_PER_SOURCE_MIN: usize = 4;
pub const ASKS_PER_SOURCE_MAX: usize = 96;
const ASKED_BYTES_PER_SOURCE_MAX: usize = 24 * PIECE_BYTES_USUAL;
/// Choosing what to ask takes time by the open asks, so it waits until one in so many has been answered.
const ASKS_PER_ANSWER: usize = 16;
/// A transfer starts with its patience in hand, and earns as much again with so many bytes of true pieces. At first,
/// an uplink of 2 Mbit/s earns enough.
const BYTES_PER_PATIENCE: u32 = 448 << 10;
/// What it has earned carries it over a bad spell, of at most this long.
const EARNED_MAX: Duration = Duration::from_secs(60);
/// By then a transfer has reached the speed of its sources.
const RUN_UP: Duration = Duration::from_secs(20);
/// At first a snapshot may take two run-ups and this for each piece, which is 200 s for 300 million accounts.
const TIME_PER_PIECE: Duration = Duration::from_millis(2);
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
    /// Those that have denied it. They become sources again for the names, which all hold.
    lacking: ValidatorSet,
    /// How many asks each may have open. One that is not listed has the least, and is asked last.
    allowances: BTreeMap<ValidatorId, usize>,
    asked: Vec<Asked>,
    waiting: BTreeMap<u32, (ValidatorId, Vec<u8>)>,
    patience: Duration,
    line: Throughput,
    /// The mean size of the last few loose pieces.
    loose_bytes: usize,
    /// Since it last asked.
    answers: usize,
    began: Time,
    fails_at: Time,
}

struct Asked {
    peer: ValidatorId,
    number: u32,
    at: Time,
    expected_bytes: usize,
    /// None for a source that is asked last. Its silence must not hold up the others.
    place: Option<QueuePlace>,
}

impl Asked {
    /// How long it has waited, beyond what the uplink explains.
    fn wait(&self, now: Time, line: &Throughput) -> Duration {
        (now - self.at).saturating_sub(self.place.map_or(Duration::ZERO, |place| line.excuse(place)))
    }
}

/// What a source has yet to send in good time.
#[derive(Default)]
struct Load {
    asks: usize,
    bytes: usize,
    /// It also has an ask that is late.
    is_late: bool,
}

impl Load {
    fn add(&mut self, bytes: usize) {
        (self.asks, self.bytes) = (self.asks + 1, self.bytes + bytes);
    }

    fn is_free(&self, allowance: usize) -> bool {
        self.asks < allowance && self.bytes < ASKED_BYTES_PER_SOURCE_MAX && !self.is_late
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
            lacking: ValidatorSet::default(),
            allowances: offerers.iter().map(|peer| (peer, ASKS_PER_SOURCE_MIN)).collect(),
            asked: Vec::new(),
            waiting: BTreeMap::new(),
            patience,
            line: Throughput::default(),
            loose_bytes: PIECE_BYTES_USUAL,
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

    /// Whether to try those `peers` that are no sources, since the whole snapshot takes too long at the speed so far. The time
    /// that has passed counts too, so a liar gains nothing by beginning well. The limit has so many `doublings`,
    /// in case the uplink is slow.
    pub fn is_too_slow(&self, now: Time, peers: ValidatorSet, doublings: u32) -> bool {
        let (elapsed, pieces) = (now - self.began, self.landing.size().pieces);
        let limit = (2 * RUN_UP + TIME_PER_PIECE * pieces) * 2_u32.saturating_pow(doublings);
        let has_rivals = self.sources != peers && !self.landing.has_snapshot();
        has_rivals && elapsed > RUN_UP && elapsed * pieces / self.pieces_checked().max(1) > limit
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
        self.landing.next_piece()..self.landing.next_piece() + WINDOW_PIECES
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
            Reply::Missing { height }
                if height == self.proof.header.height && !self.landing.has_snapshot() =>
            {
                self.lacking.insert(peer);
                self.give_up_on(peer);
            }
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
        } else if self.landing.lacks_loose(number) {
            self.line.record(now, bytes.len());
            self.loose_bytes = (15 * self.loose_bytes + bytes.len()) / 16;
            self.land(now, peer, number, bytes)?;
        } else if self.wants_in_order(number) {
            self.line.record(now, bytes.len());
            self.waiting.insert(number, (peer, bytes));
        }
        self.check_waiting(now)
    }

    fn hedge(&self) -> Duration {
        self.patience / HEDGES_PER_PATIENCE
    }

    /// Whether it lacks a piece that must wait for its turn, and has room for it.
    fn wants_in_order(&self, number: u32) -> bool {
        self.window().contains(&number)
            && !self.landing.size().is_loose(number)
            && !self.waiting.contains_key(&number)
            && (number == self.landing.next_piece()
                || self.buffered_bytes() + PIECE_BYTES_MAX <= WAITING_BYTES_MAX)
    }

    fn settle(&mut self, now: Time, peer: ValidatorId, number: u32) {
        self.answers += 1;
        let answered = self.asked.extract_if(.., |asked| (asked.peer, asked.number) == (peer, number)).last();
        if answered.is_some_and(|asked| asked.wait(now, &self.line) < self.hedge()) {
            let allowance = self.allowances.entry(peer).or_insert(ASKS_PER_SOURCE_MIN);
            *allowance = ASKS_PER_SOURCE_MAX.min(*allowance + 1);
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
        let (had_snapshot, sent) = (self.landing.has_snapshot(), bytes.len());
        match self.landing.push(number, bytes)? {
            // Small pieces are limited by the round trip, so one that packs well counts as a usual one.
            Some(unpacked) => self.earn(now, unpacked.min(PIECE_BYTES_USUAL).max(sent)),
            None => {
                tracing::warn!(%peer, number, "a peer sent a wrong piece of a snapshot");
                self.give_up_on(peer);
            }
        }
        if self.landing.has_snapshot() != had_snapshot {
            // These numbers were past the snapshot's end, and now stand for pages of names.
            self.waiting.clear();
            self.asked.clear();
            for peer in self.lacking.iter() {
                self.sources.insert(peer);
                self.allowances.insert(peer, ASKS_PER_SOURCE_MIN);
            }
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
        self.earn(now, stored * PIECE_BYTES_USUAL);
        self.waiting = self.waiting.split_off(&self.landing.next_piece());
        self.check_waiting(now)?;
        if stored == WINDOW_PIECES as usize {
            return Ok(());
        }
        for expired in self.asked.extract_if(.., |asked| asked.wait(now, &self.line) >= self.patience / 2) {
            self.allowances.remove(&expired.peer);
        }
        self.ask_free_sources(now, requests);
        Ok(())
    }

    fn ask_free_sources(&mut self, now: Time, requests: &mut Requests) {
        let (mut coming, mut loads) =
            (BTreeSet::new(), BTreeMap::from_iter(self.sources.iter().map(|peer| (peer, Load::default()))));
        for asked in &self.asked {
            let load = loads.entry(asked.peer).or_default();
            if asked.wait(now, &self.line) < self.hedge() {
                coming.insert(asked.number);
                load.add(asked.expected_bytes);
            } else {
                load.is_late = true;
            }
        }
        self.line.set_awaited(loads.values().map(|load| load.bytes).sum());
        let in_order = Vec::from_iter(self.window().filter(|number| self.wants_in_order(*number)));
        let in_order = in_order.into_iter().map(|number| (number, PIECE_BYTES_USUAL));
        let wanted = self.landing.lacking_loose().map(|number| (number, self.loose_bytes)).chain(in_order);
        for (number, expected_bytes) in wanted.filter(|(number, _)| !coming.contains(number)) {
            let Some(ask) = self.landing.ask_for(number).filter(|_| self.line.has_room()) else { break };
            let rank = |(&peer, load): (_, &Load)| {
                let allowance = self.allowances.get(&peer).copied();
                load.is_free(allowance.unwrap_or(ASKS_PER_SOURCE_MIN)).then_some((
                    allowance.is_none(),
                    load.asks,
                    peer,
                ))
            };
            let Some((.., peer)) = loads.iter().filter_map(rank).min() else { break };
            let is_last = !self.allowances.is_empty() && !self.allowances.contains_key(&peer);
            let place = Some(self.line.enqueue(now, expected_bytes)).filter(|_| !is_last);
            self.asked.push(Asked { peer, number, at: now, expected_bytes, place });
            loads.entry(peer).or_default().add(expected_bytes);
            requests.push((peer, ask.frame()));
        }
    }
}
