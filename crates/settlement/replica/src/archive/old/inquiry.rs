//! Learns the names of further payers from peers' copies.
//!
//! Nothing shows that a copy is whole, or that a chain has any such name, so no peer's word counts by itself: a liar's list
//! would keep new names from being used. A record is true if more peers than can lie hold it, or if one shows the certified
//! entry that it comes from. Nothing else is stored.
//!
//! Peers take turns, with a page each and the newest first, since those are the likeliest to be shown true. A peer whose
//! page has nothing true is put off, so a liar gets little of the validator's time. A copy may grow, so a peer that has
//! told all is asked again too, at ever longer intervals.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::RwLock;
use switchyard_engine::wire::Request;
use switchyard_ledger::{Ledger, NamePage, NameRecord, Shelf};
use switchyard_store::{History, StoreError};
use switchyard_types::*;

use super::questions::{InquiryAnswer, Question, RECORDS_ASKED_MAX, Record, digest_of, holds};
use crate::archive::Archive;
use crate::download::Requests;

/// It doubles each time that a peer is put off, and is both the time for its answers and its rest.
const PATIENCE_MIN: Duration = Duration::from_millis(500);
const REST_DOUBLINGS_MAX: u32 = 7;
const ANSWER_DOUBLINGS_MAX: u32 = 4;
/// An honest copy's pages may be half empty, and some may be all empty. A liar's may repeat true names without end.
const SPARE_PAGES: u64 = 16;

/// What the validator has itself.
pub(super) struct Own<'a> {
    pub copy: &'a Archive,
    pub history: &'a History,
    pub ledger: &'a RwLock<Ledger>,
}

pub(super) struct Inquiry {
    me: ValidatorId,
    epochs: EpochChain,
    /// The peers that may have more to tell.
    peers: BTreeMap<ValidatorId, Peer>,
    /// Those of them that have said where their copies end.
    visits: VecDeque<Visit>,
    turn: Option<Turn>,
    /// For each page that has no more to tell, the digest of the one before.
    settled: BTreeMap<Digest, Digest>,
}

#[derive(Default)]
struct Peer {
    /// When to ask where its copy ends. None during a visit.
    due: Option<Time>,
    setbacks: u32,
}

struct Visit {
    peer: ValidatorId,
    /// How many pages are left, and the digest of the last.
    rest: (u64, Digest),
    pages_read: u64,
}

/// The work on one page.
struct Turn {
    visit: Visit,
    began: Time,
    /// Who has yet to answer the open question, and until when.
    awaited: ValidatorSet,
    due: Time,
    /// The digest of the page before, once this one has come.
    before: Option<Digest>,
    /// The records that nobody has been asked about, oldest first.
    unknown: Vec<Record>,
    /// Those in question, newest first, with their holders so far.
    asked: Vec<(Record, ValidatorSet)>,
    /// That of the records, while their holders are being counted. Then the peer is asked for proofs.
    counting: Option<Digest>,
    learnt: Vec<Record>,
    is_fruitful: bool,
    has_leftovers: bool,
}

fn request(peer: ValidatorId, question: &Question) -> (ValidatorId, bytes::Bytes) {
    (peer, Request::FurtherPayers(encode(question)).frame())
}

impl Inquiry {
    pub fn new(genesis: &Genesis, me: ValidatorId) -> Self {
        let (peers, visits, turn, settled) = Default::default();
        let mut inquiry = Self { me, epochs: EpochChain::new(genesis), peers, visits, turn, settled };
        inquiry.begin_again();
        inquiry
    }

    pub fn begin_again(&mut self) {
        let peer = |peer| (peer, Peer { due: Some(Time(0)), setbacks: 0 });
        self.peers = self.others().map(peer).collect();
        (self.visits, self.turn, self.settled) = Default::default();
    }

    fn others(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let me = self.me;
        self.epochs.current().committee().validators().filter(move |peer| *peer != me)
    }

    fn witnesses(&self) -> usize {
        self.epochs.current().committee().liars_max() + 1
    }

    pub fn awaited(&self) -> ValidatorSet {
        let asked = self.peers.iter().filter(|(_, its)| its.due.is_some() && its.setbacks > 0);
        asked.map(|(peer, _)| *peer).chain(self.turn.iter().flat_map(|turn| turn.awaited.iter())).collect()
    }

    /// Returns the records that a turn has shown to be true. They must be in the own copy by the next step.
    pub fn step(
        &mut self,
        now: Time,
        answer: Option<(ValidatorId, InquiryAnswer)>,
        own: &Own,
        requests: &mut Requests,
    ) -> Result<Vec<Record>, StoreError> {
        if let Some((peer, answer)) = answer {
            self.take(peer, answer, own)?;
        }
        for (peer, its) in self.peers.iter_mut().filter(|(_, its)| its.due.is_some_and(|due| now >= due)) {
            its.due = Some(now + PATIENCE_MIN * (1 << its.setbacks.min(REST_DOUBLINGS_MAX)));
            its.setbacks = its.setbacks.saturating_add(1);
            requests.push(request(*peer, &Question::End));
        }
        match self.turn.take_if(|turn| turn.awaited.is_empty() || now >= turn.due) {
            Some(turn) => return Ok(self.go_on(now, turn, requests)),
            None if self.turn.is_none() => self.begin_turn(now, own, requests),
            None => {}
        }
        Ok(Vec::new())
    }

    fn patience(&self, peer: ValidatorId) -> Duration {
        PATIENCE_MIN * (1 << self.peers[&peer].setbacks.min(ANSWER_DOUBLINGS_MAX))
    }

    fn begin_turn(&mut self, now: Time, own: &Own, requests: &mut Requests) {
        while let Some(mut visit) = self.visits.pop_front() {
            while let Some(before) = self.settled.get(&visit.rest.1).filter(|_| visit.rest.0 > 0) {
                visit.rest = (visit.rest.0 - 1, *before);
            }
            let (peer, pages_max) = (visit.peer, 2 * own.copy.pages() + SPARE_PAGES);
            if visit.rest.0 == 0 || visit.pages_read >= pages_max {
                self.put_off(now, peer);
            } else {
                // A liar could make up ever new pages of true names.
                if self.settled.len() as u64 > 4 * pages_max {
                    self.settled.clear();
                }
                requests.push(request(peer, &Question::Page(visit.rest.0 - 1)));
                self.turn = Some(Turn::new(visit, now, now + self.patience(peer)));
                return;
            }
        }
    }

    fn put_off(&mut self, now: Time, peer: ValidatorId) {
        let its = self.peers.get_mut(&peer).expect("a peer is listed during its visit");
        its.due = Some(now + PATIENCE_MIN * (1 << its.setbacks.min(REST_DOUBLINGS_MAX)));
    }

    /// Follows the last answer to a question, or the end of the wait for it.
    fn go_on(&mut self, now: Time, mut turn: Turn, requests: &mut Requests) -> Vec<Record> {
        let (peer, patience) = (turn.visit.peer, self.patience(turn.visit.peer));
        if turn.counting.take().is_some() {
            turn.take_witnessed(self.witnesses());
        } else if !turn.awaited.is_empty() {
            turn.give_up_asked();
        }
        turn.due = now + patience;
        let has_time = now - turn.began < 2 * patience;
        if let Some((record, _)) = turn.asked.first().filter(|_| has_time) {
            requests.push(request(peer, &Question::Proof(record.clone())));
            turn.awaited = [peer].into_iter().collect();
        } else if has_time && !turn.unknown.is_empty() && (turn.is_fruitful || !turn.has_leftovers) {
            let records = turn.unknown.drain(turn.unknown.len().saturating_sub(RECORDS_ASKED_MAX)..);
            let records: Vec<_> = records.rev().collect();
            turn.counting = Some(digest_of(&records));
            turn.asked =
                records.iter().map(|record| (record.clone(), [peer].into_iter().collect())).collect();
            turn.awaited = self.others().collect();
            let (_, frame) = request(peer, &Question::Holds(records));
            requests.extend(self.others().map(|witness| (witness, frame.clone())));
        } else {
            return self.end_turn(now, turn);
        }
        self.turn = Some(turn);
        Vec::new()
    }

    fn end_turn(&mut self, now: Time, turn: Turn) -> Vec<Record> {
        let mut visit = turn.visit;
        let Some(before) = turn.before.filter(|_| turn.is_fruitful || !turn.has_leftovers) else {
            self.put_off(now, visit.peer);
            return turn.learnt;
        };
        // If its time is up while it gets on, its next turn goes on with this page.
        let is_finished = turn.unknown.is_empty() && turn.asked.is_empty();
        if is_finished || turn.learnt.is_empty() {
            let is_settled = is_finished && !turn.has_leftovers;
            self.settled.extend(is_settled.then_some((visit.rest.1, before)));
            (visit.rest, visit.pages_read) = ((visit.rest.0 - 1, before), visit.pages_read + 1);
        }
        // A peer that tells much need not wait for slow ones.
        let place = if turn.learnt.len() >= RECORDS_ASKED_MAX { 0 } else { self.visits.len() };
        self.visits.insert(place, visit);
        turn.learnt
    }

    fn take(&mut self, peer: ValidatorId, answer: InquiryAnswer, own: &Own) -> Result<(), StoreError> {
        let witnesses = self.witnesses();
        let turn = self.turn.as_mut().filter(|turn| turn.awaited.contains(peer));
        match (answer, turn) {
            (InquiryAnswer::End(pages, digest), _) => {
                let is_asked = self.peers.get_mut(&peer).is_some_and(|its| its.due.take().is_some());
                if is_asked && pages == 0 {
                    self.peers.remove(&peer);
                } else if is_asked {
                    self.visits.push_back(Visit { peer, rest: (pages, digest), pages_read: 0 });
                }
            }
            (InquiryAnswer::Page(page), Some(turn)) if turn.before.is_none() => turn.take_page(&page, own),
            (InquiryAnswer::Holds(digest, held), Some(turn)) if turn.counting == Some(digest) => {
                turn.take_holder(peer, &held, witnesses);
            }
            (InquiryAnswer::Proof(proof), Some(turn)) if turn.before.is_some() && turn.counting.is_none() => {
                let (handoffs, known) = (own.history.handoffs(), self.epochs.current().config.number);
                handoffs.after(known).iter().try_for_each(|handoff| self.epochs.extend(handoff))?;
                turn.take_proved(
                    proof.and_then(|proof| proved(*proof, &self.epochs, own)).unwrap_or_default(),
                    own,
                );
            }
            _ => {}
        }
        Ok(())
    }
}

/// The records of an entry that is final in this chain, and whether to keep them. Under the revised rules the ledger has
/// each of the names, and took one in that very block.
fn proved(
    (finality, inclusion): (Finality, Inclusion),
    epochs: &EpochChain,
    own: &Own,
) -> Option<(Vec<Record>, bool)> {
    let finality = finality.check(epochs).ok()?;
    inclusion.check(&finality).ok()?;
    let content = &inclusion.entry.submission.content;
    let used_at = |(payer, part)| {
        let label = &content.name.as_ref().expect("it has further parts").label;
        let recall = own.ledger.read().recall(Scope::Account(payer), label, part);
        Some(recall.first_use().ok()??.height)
    };
    let uses: Option<Vec<_>> = content.further_parts().into_iter().map(used_at).collect();
    let is_news = uses.and_then(|uses| uses.into_iter().max()) != Some(inclusion.height);
    Some((NameRecord::of_further_payers(&inclusion.entry, finality.header(inclusion.height)?), is_news))
}

impl Turn {
    fn new(visit: Visit, began: Time, due: Time) -> Self {
        let awaited = [visit.peer].into_iter().collect();
        let (before, unknown, asked, counting, learnt, is_fruitful, has_leftovers) = Default::default();
        Self {
            visit,
            began,
            awaited,
            due,
            before,
            unknown,
            asked,
            counting,
            learnt,
            is_fruitful,
            has_leftovers,
        }
    }

    fn take_page(&mut self, page: &NamePage, own: &Own) {
        if !page.is_well_formed() || page.digest() != self.visit.rest.1 {
            return;
        }
        let tip = own.history.tip().height;
        for record @ (_, NameRecord { first, .. }) in &page.records().collect::<Vec<_>>() {
            if holds(own.copy, record) {
                self.is_fruitful = true;
            } else if first.result.is_none() && first.height <= tip {
                self.unknown.push(record.clone());
            } else {
                self.has_leftovers = true;
            }
        }
        self.unknown.sort_by_key(|(key, record)| (record.first.height, *key));
        self.unknown.dedup();
        (self.before, self.awaited) = (Some(page.before), ValidatorSet::default());
    }

    fn take_holder(&mut self, peer: ValidatorId, held: &[bool], witnesses: usize) {
        self.awaited.remove(peer);
        for ((_, holders), _) in self.asked.iter_mut().zip(held).filter(|(_, is_held)| **is_held) {
            holders.insert(peer);
        }
        if self.asked.iter().all(|(_, holders)| holders.len() >= witnesses) {
            self.awaited = ValidatorSet::default();
        }
    }

    /// Ends the count of holders.
    fn take_witnessed(&mut self, witnesses: usize) {
        let witnessed = self.asked.extract_if(.., |(_, holders)| holders.len() >= witnesses);
        self.learnt.extend(witnessed.map(|(record, _)| record));
        self.is_fruitful |= !self.learnt.is_empty();
    }

    fn take_proved(&mut self, (mut records, is_news): (Vec<Record>, bool), own: &Own) {
        self.awaited = ValidatorSet::default();
        if self.asked.first().is_none_or(|(wanted, _)| !records.contains(wanted)) {
            return self.give_up_asked();
        }
        self.asked.retain(|(record, _)| !records.contains(record));
        self.unknown.retain(|record| !records.contains(record));
        records.retain(|record| is_news && !self.learnt.contains(record) && !holds(own.copy, record));
        self.learnt.extend(records);
        self.is_fruitful |= is_news;
    }

    /// A peer that cannot prove the newest of them has pruned the rest too, or lies.
    fn give_up_asked(&mut self) {
        self.asked.clear();
        self.has_leftovers = true;
    }
}
