//! Asks each peer in turn for its editions, and fetches those that may add to what the validator is sure of.
//!
//! One peer's word is enough to refuse a name, since it may be the last that knows. It takes more than can lie
//! to report the name as used.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_engine::wire::Request;
use switchyard_ledger::{NamePage, Shelf};
use switchyard_store::StoreError;
use switchyard_types::*;

use super::edition::{Edition, Imprint, Source, sure_from};
use super::{Shelves, Upgrade};
use crate::download::Requests;

/// With the state's count of the names, this bounds what a liar can make the validator store. There is room for one more
/// that the peer vouches is whole, so that lesser ones cannot keep that out.
pub(super) const EDITIONS_PER_PEER_MAX: usize = 3;
/// It doubles with each round of the peers, and with each attempt at a page.
const PATIENCE_MIN: Duration = Duration::from_millis(500);
const DOUBLINGS_MAX: u32 = 4;
/// A visit may last this long, and more for each name that version 1 included. That allows about two pages a second.
/// It doubles with each round too, so a slow line gets through, and a liar that drips holds up the rest for little.
const VISIT_MIN: Duration = Duration::from_secs(5);
const VISIT_MICROS_PER_NAME: u64 = 600;
/// A silent minority is waited for this long, and for at least two rounds.
const SILENCE_MAX: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Offer {
    pub imprint: Imprint,
    /// The sender is sure of it, and does not just pass it on.
    pub is_vouched_for: bool,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum OldNamesReply {
    Offers(Vec<Offer>),
    Page { digest: Digest, number: u64, page: NamePage },
    NotNow,
}

pub(super) struct Fetcher {
    /// Every peer has answered, or a majority while the rest stayed silent.
    pub has_heard_enough: bool,
    committee: Committee,
    /// Those still to be visited in this round. The first has its turn.
    peers: VecDeque<ValidatorId>,
    /// Those for the next round.
    unheard: Vec<ValidatorId>,
    heard: ValidatorSet,
    rounds: u32,
    began: Option<Time>,
    rests_until: Time,
    visit: Visit,
}

#[derive(Default)]
struct Visit {
    began: Option<Time>,
    /// When the open request is given up.
    due: Option<Time>,
    attempts: u32,
    /// What is left of them. The last is being fetched,
    offers: Vec<Offer>,
    /// into this, which has so many names by now.
    draft: Option<(Edition, u64)>,
}

fn patience(doublings: u32) -> Duration {
    PATIENCE_MIN * (1 << doublings.min(DOUBLINGS_MAX))
}

impl Fetcher {
    pub fn new(me: ValidatorId, committee: Committee) -> Self {
        let others = committee.validators().cycle().skip(me.index() + 1).take(committee.size() - 1);
        Self {
            has_heard_enough: false,
            committee,
            peers: others.collect(),
            unheard: Vec::new(),
            heard: ValidatorSet::default(),
            rounds: 0,
            began: None,
            rests_until: Time(0),
            visit: Visit::default(),
        }
    }

    pub fn awaited(&self) -> Option<ValidatorId> {
        self.visit.due.and(self.peers.front().copied())
    }

    pub fn stop(&mut self) -> Result<(), StoreError> {
        std::mem::take(&mut self.visit).draft.map_or(Ok(()), |(draft, _)| draft.remove())
    }

    fn end_visit(&mut self, is_heard: bool) -> Result<(), StoreError> {
        match self.peers.pop_front() {
            Some(peer) if is_heard => _ = self.heard.insert(peer),
            peer => self.unheard.extend(peer.filter(|peer| !self.heard.contains(*peer))),
        }
        self.stop()
    }

    /// While it `lacks_whole_ones`, it also asks those again that have answered, since they may have mended their history.
    pub fn step(
        &mut self,
        now: Time,
        lacks_whole_ones: bool,
        upgrade: &Upgrade,
        editions: &[Edition],
        requests: &mut Requests,
    ) -> Result<(), StoreError> {
        let began = *self.began.get_or_insert(now);
        let allowed = VISIT_MIN + Duration::from_micros(upgrade.names.saturating_mul(VISIT_MICROS_PER_NAME));
        let is_overlong = |began| now - began > allowed * (1 << self.rounds.min(DOUBLINGS_MAX));
        let is_late = self.visit.due.take_if(|due| now >= *due).is_some();
        self.visit.attempts += u32::from(is_late);
        let is_silent = is_late && (self.visit.draft.is_none() || self.visit.attempts > DOUBLINGS_MAX);
        if is_silent || self.visit.began.is_some_and(is_overlong) {
            self.end_visit(false)?;
        }
        if self.peers.is_empty() {
            // Validators that have all lost their disks cannot speak for one that has not.
            let knows_any = editions.iter().any(|its| {
                its.keeper.archive.pages() > 0 || its.reach(upgrade).is_some_and(|from| from < upgrade.end)
            });
            let is_majority = 2 * self.unheard.len() < self.committee.size();
            let has_waited = self.rounds > 0 && now - began >= SILENCE_MAX;
            self.has_heard_enough |= self.unheard.is_empty() || knows_any && is_majority && has_waited;
            self.peers.extend(self.unheard.drain(..));
            self.peers.extend(self.heard.iter().filter(|_| lacks_whole_ones));
            (self.rests_until, self.rounds) =
                (now + patience(self.rounds) / 2, self.rounds.saturating_add(1));
        }
        if let Some(&peer) =
            self.peers.front().filter(|_| self.visit.due.is_none() && now >= self.rests_until)
        {
            let Visit { began, due, attempts, offers, draft } = &mut self.visit;
            began.get_or_insert(now);
            *due = Some(now + patience(self.rounds + *attempts));
            let page = offers.last().zip(draft.as_ref());
            let page = page.map(|(offer, (draft, _))| (offer.imprint.digest, draft.keeper.archive.pages()));
            requests.push((peer, Request::OldNames { upgrade: upgrade.hash, page }.frame()));
        }
        Ok(())
    }

    pub fn take(
        &mut self,
        reply: OldNamesReply,
        upgrade: &Upgrade,
        shelves: &Shelves,
        editions: &mut Vec<Edition>,
    ) -> Result<(), StoreError> {
        let Some(peer) = self.awaited() else { return Ok(()) };
        match (reply, &mut self.visit.draft, self.visit.offers.last()) {
            (OldNamesReply::NotNow, ..) => return self.end_visit(false),
            (OldNamesReply::Offers(offers), None, _) => {
                self.visit.offers = offers.into_iter().take(EDITIONS_PER_PEER_MAX).rev().collect();
            }
            (
                OldNamesReply::Page { digest, number, page },
                Some((draft, names)),
                Some(Offer { imprint, .. }),
            ) if digest == imprint.digest && number == draft.keeper.archive.pages() => {
                *names += page.keys().count().max(1) as u64;
                let is_last = number + 1 == imprint.pages;
                let follows =
                    page.before == draft.keeper.archive.end().1 && (!is_last || page.digest() == digest);
                // An edition that was mended may hold a name twice, and an empty page counts as one.
                if !follows || !page.is_well_formed() || *names > upgrade.names.saturating_mul(2) {
                    tracing::warn!(%peer, "a peer sent wrong names of version 1");
                    return self.end_visit(true);
                }
                draft.keeper.append(&[page])?;
                if is_last {
                    draft.covered = imprint.from.map_or(Height(0)..Height(0), |from| from..upgrade.end);
                    draft.source = Some(Source {
                        newest: (Height(upgrade.end.0 - 1), upgrade.hash),
                        witnesses: Vec::new(),
                    });
                    draft.save()?;
                    tracing::info!(%peer, pages = imprint.pages, "fetched names of version 1");
                    editions.extend(self.visit.draft.take().map(|(draft, _)| draft));
                }
            }
            _ => return Ok(()),
        }
        (self.visit.due, self.visit.attempts) = (None, 0);
        self.weigh_offers(peer, upgrade, shelves, editions)
    }

    /// Goes through the peer's offers, as far as one that must be fetched.
    fn weigh_offers(
        &mut self,
        peer: ValidatorId,
        upgrade: &Upgrade,
        shelves: &Shelves,
        editions: &mut [Edition],
    ) -> Result<(), StoreError> {
        while self.visit.draft.is_none() {
            let Some(&Offer { imprint, is_vouched_for }) = self.visit.offers.last() else {
                return self.end_visit(true);
            };
            let may_add =
                imprint.pages > 0 && imprint.from.unwrap_or(Height(1)) < sure_from(editions, upgrade);
            let is_whole = is_vouched_for && imprint.from.is_some_and(|from| from <= Height(1));
            let mut names = (0..EDITIONS_PER_PEER_MAX + usize::from(is_whole))
                .map(|number| Edition::fetched_name(peer, number));
            let free = names.find(|name| editions.iter().all(|edition| edition.name() != name));
            match (editions.iter_mut().find(|edition| edition.imprint(upgrade) == imprint), free) {
                (Some(same), _) if is_vouched_for => same.add_witness(peer, shelves)?,
                (None, Some(name)) if may_add => {
                    Edition::open(shelves, &name)?.remove()?;
                    self.visit.draft = Some((Edition::open(shelves, &name)?, 0));
                    break;
                }
                _ => {}
            }
            self.visit.offers.pop();
        }
        Ok(())
    }
}
