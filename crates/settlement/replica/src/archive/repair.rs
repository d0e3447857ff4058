//! Reads all pages slowly, and fetches from peers those that any read has found damaged. If the peers lack a page that
//! execution waits for, a new start makes it again from a whole log.

use std::sync::Arc;
use std::time::Duration;

use switchyard_engine::wire::Request;
use switchyard_ledger::{NamePage, Shelf};
use switchyard_store::StoreError;
use switchyard_types::{Committee, Digest, Time, ValidatorId, ValidatorSet};

use super::Archive;
use crate::bookmark::Bookmark;
use crate::download::Requests;

/// About 2.5 MiB a second.
const PAGES_SCRUBBED_PER_STEP: u64 = 2;
/// From the end of one pass to the next.
const SCRUB_REST: Duration = Duration::from_secs(24 * 3600);
/// After this long, the next peer is asked too. It doubles with each round, so that repeats do not fill a narrow uplink.
const PATIENCE: Duration = Duration::from_millis(500);
const PATIENCE_DOUBLINGS_MAX: usize = 4;
/// A replay can take long, so the peers that have not answered are given this time after all have been asked.
const LAST_CALL: Duration = Duration::from_secs(10);

/// For one page.
#[derive(Default)]
struct Search {
    /// A page proves itself, so any of these may still send it, however late.
    asked: ValidatorSet,
    lacking: ValidatorSet,
    asks: usize,
    next_ask: Time,
    /// When the last of the peers was first asked.
    widened: Time,
}

pub(crate) struct Repair {
    archive: Arc<Archive>,
    peers: Vec<ValidatorId>,
    liars_max: usize,
    search: Search,
    /// The next page to scrub.
    bookmark: Bookmark<u64>,
    scrub_due: Time,
    /// The pass has taken up where an earlier process left off.
    is_resumed: bool,
    /// A start waits for so many pages, of which the last has this digest.
    owed: Option<(u64, Digest)>,
}

impl Repair {
    pub fn new(
        archive: Arc<Archive>,
        me: ValidatorId,
        committee: Committee,
        bookmark: Bookmark<u64>,
        owed: Option<(u64, Digest)>,
    ) -> Self {
        let peers = committee.validators().filter(|peer| *peer != me).collect();
        Self {
            archive,
            peers,
            liars_max: committee.liars_max(),
            search: Search::default(),
            is_resumed: bookmark.place > 0,
            bookmark,
            scrub_due: Time(0),
            owed,
        }
    }

    pub fn reseat(&mut self, me: ValidatorId, committee: Committee) {
        self.peers = committee.validators().filter(|peer| *peer != me).collect();
        (self.liars_max, self.search) = (committee.liars_max(), Search::default());
    }

    pub fn awaited(&self) -> ValidatorSet {
        self.search.asked
    }

    pub fn step(&mut self, now: Time, is_log_whole: bool, requests: &mut Requests) -> Result<(), StoreError> {
        self.scrub(now)?;
        self.ask(now, requests)?;
        if is_log_whole && self.owed.is_none() && self.archive.waits_for_page() && self.is_in_vain(now) {
            tracing::warn!("no peer has a damaged page of names, so it will be made again from the log");
            self.archive.restart_without_damaged()?;
        }
        Ok(())
    }

    fn is_in_vain(&self, now: Time) -> bool {
        let Search { asked, lacking, widened, .. } = self.search;
        let has_waited = asked.len() == self.peers.len() && now - widened > LAST_CALL;
        lacking.len() == self.peers.len() || has_waited && lacking.len() > self.liars_max
    }

    /// Passes over the owed pages that the file has, newest first, and asks for a new start once it has all.
    fn count_owed(&mut self) -> Result<(), StoreError> {
        while let Some((end, digest)) = self.owed {
            if self.archive.holds(end, digest)? {
                self.owed = None;
                self.archive.restart_when_whole();
            } else if let Some(page) = self.archive.stored(end - 1).filter(|page| page.digest() == digest) {
                self.owed = Some((end - 1, page.before));
            } else {
                break;
            }
        }
        Ok(())
    }

    fn scrub(&mut self, now: Time) -> Result<(), StoreError> {
        if now < self.scrub_due {
            return Ok(());
        }
        let (first, pages) = (self.bookmark.place, self.archive.pages());
        let end = pages.min(first + PAGES_SCRUBBED_PER_STEP);
        (first..end).for_each(|number| _ = self.archive.page(number));
        if end == pages && !std::mem::take(&mut self.is_resumed) {
            self.scrub_due = now + SCRUB_REST;
        }
        self.bookmark.move_to(now, if end < pages { end } else { 0 })
    }

    fn ask(&mut self, now: Time, requests: &mut Requests) -> Result<(), StoreError> {
        self.count_owed()?;
        if now < self.search.next_ask {
            return Ok(());
        }
        let Some((number, _)) = self.wanted().filter(|_| !self.peers.is_empty()) else {
            self.search = Search::default();
            return Ok(());
        };
        let (search, count) = (&mut self.search, self.peers.len());
        let (round, peer) = (search.asks / count, self.peers[search.asks % count]);
        search.asks += 1;
        search.next_ask = now + PATIENCE * (1 << round.min(PATIENCE_DOUBLINGS_MAX));
        if search.asked.insert(peer) {
            search.widened = now;
        }
        requests.push((peer, Request::Names { number }.frame()));
        Ok(())
    }

    /// The newest page that is owed or damaged, and its digest, which the page after it gives.
    fn wanted(&self) -> Option<(u64, Digest)> {
        if let Some((end, digest)) = self.owed {
            return Some((end - 1, digest));
        }
        let number = *self.archive.damaged.lock().last()?;
        let last =
            Some(self.archive.index.read()).filter(|index| number + 1 == index.pages).map(|its| its.digest);
        Some((number, last.or_else(|| Some(self.archive.page(number + 1).ok()?.before))?))
    }

    /// A peer that sends the right page is the first to be asked for the next.
    pub fn take(
        &mut self,
        now: Time,
        (peer, number): (ValidatorId, u64),
        bytes: Option<Vec<u8>>,
        requests: &mut Requests,
    ) -> Result<(), StoreError> {
        let Some((_, digest)) = self.wanted().filter(|(wanted, _)| *wanted == number) else { return Ok(()) };
        let page = bytes.and_then(|bytes| borsh::from_slice::<NamePage>(&bytes).ok());
        if let Some(page) = page.filter(|page| page.digest() == digest) {
            self.archive.store(number, &page)?;
            self.archive.sync()?;
            tracing::info!(number, "mended a page of names");
            self.peers.sort_by_key(|other| *other != peer);
            self.search = Search::default();
        } else if self.search.lacking.insert(peer) {
            self.search.next_ask = now;
        }
        self.ask(now, requests)
    }
}
