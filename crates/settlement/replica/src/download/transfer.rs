//! Fetches one snapshot's pieces from all who hold them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use switchyard_ledger::PIECE_BYTES_MAX;
use switchyard_store::StoreError;
use switchyard_types::*;

use super::Requests;
use super::landing::Landing;
use super::wire::Reply;
use crate::snapshot::TipProof;

/// How far beyond the next piece to check others are asked for.
const WINDOW_PIECES: u32 = 64;
/// The size of most pieces, at most.
const PIECE_BYTES_USUAL: usize = 64 << 10;
/// Pieces are checked in order, so those that come early wait.
const WAITING_BYTES_MAX: usize = 4 << 20;
/// A source's open asks rise by one with each prompt piece, and fall to the least with a late one.
const ASKS_PER_SOURCE_MIN: usize = 4;
const ASKS_PER_SOURCE_MAX: usize = 24;
/// A transfer starts with its patience in hand, and earns as much again with so many bytes of true pieces. At first,
/// a line of 2 Mbit/s earns enough.
const BYTES_PER_PATIENCE: u32 = 448 << 10;
/// What it has earned carries it over a bad spell, of at most this long.
const EARNED_MAX: Duration = Duration::from_secs(60);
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
            fails_at: now + patience,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.landing.is_complete()
    }

    pub fn pieces_checked(&self) -> u32 {
        self.landing.next_piece()
    }

    pub fn has_failed(&self, now: Time) -> bool {
        self.sources.is_empty() || now >= self.fails_at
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
        } else if self.window().contains(&number) && self.has_room_for(number) {
            if let Entry::Vacant(place) = self.waiting.entry(number) {
                self.line.record(now, bytes.len());
                place.insert((peer, bytes));
            }
            self.check_waiting(now)?;
        }
        Ok(())
    }

    fn hedge(&self) -> Duration {
        self.patience / HEDGES_PER_PATIENCE
    }

    fn has_room_for(&self, number: u32) -> bool {
        number == self.landing.next_piece() || self.buffered_bytes() + PIECE_BYTES_MAX <= WAITING_BYTES_MAX
    }

    fn settle(&mut self, now: Time, peer: ValidatorId, number: u32) {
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
            let (number, had_snapshot) = (self.landing.next_piece(), self.landing.has_snapshot());
            let length = bytes.len();
            if !self.landing.push(bytes)? {
                tracing::warn!(%peer, number, "a peer sent a wrong piece of a snapshot");
                self.give_up_on(peer);
                continue;
            }
            self.earn(now, length);
            if self.landing.has_snapshot() != had_snapshot {
                // These numbers were past the snapshot's end, and now stand for pages of names.
                self.waiting.clear();
                self.asked.clear();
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
        let (hedge, line) = (self.hedge(), self.line);
        let is_timely = |asked: &Asked| asked.wait(now, &line) < hedge;
        self.line.set_awaited(self.asked.iter().filter(|asked| is_timely(asked)).count() * PIECE_BYTES_USUAL);
        for number in self.window().filter(|number| !self.waiting.contains_key(number)) {
            let Some(ask) = self.landing.ask_for(number) else { break };
            let is_coming = self.asked.iter().any(|asked| asked.number == number && is_timely(asked));
            if is_coming || !self.has_room_for(number) {
                continue;
            }
            if !self.line.has_room() {
                break;
            }
            let rank = |peer| {
                let mut its = self.asked.iter().filter(|asked| asked.peer == peer);
                let (count, allowance) = (its.clone().count(), self.allowances.get(&peer).copied());
                let is_free = count < allowance.unwrap_or(ASKS_PER_SOURCE_MIN) && its.all(is_timely);
                is_free.then_some((allowance.is_none(), count, peer))
            };
            let Some((.., peer)) = self.sources.iter().filter_map(rank).min() else { break };
            let is_last = !self.allowances.is_empty() && !self.allowances.contains_key(&peer);
            let place = Some(self.line.enqueue(now, PIECE_BYTES_USUAL)).filter(|_| !is_last);
            self.asked.push(Asked { peer, number, at: now, place });
            requests.push((peer, ask.frame()));
        }
        Ok(())
    }
}
