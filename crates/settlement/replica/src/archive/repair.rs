//! Reads all pages slowly, and fetches from peers those that any read has found damaged.

use std::sync::Arc;
use std::time::Duration;

use switchyard_engine::wire::Request;
use switchyard_ledger::{NamePage, Shelf};
use switchyard_store::StoreError;
use switchyard_types::*;

use super::Archive;
use crate::bookmark::Bookmark;
use crate::download::Requests;

/// About 2.5 MiB a second.
const PAGES_SCRUBBED_PER_STEP: u64 = 2;
/// From the end of one pass to the next.
const SCRUB_REST: Duration = Duration::from_secs(24 * 3600);
/// After this long, the next peer is asked.
const PATIENCE: Duration = Duration::from_millis(500);

pub(crate) struct Repair {
    archive: Arc<Archive>,
    peers: Vec<ValidatorId>,
    /// The first of `peers` was then asked for a page.
    asked: Option<Time>,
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
            asked: None,
            is_resumed: bookmark.place > 0,
            bookmark,
            scrub_due: Time(0),
            owed,
        }
    }

    pub fn reseat(&mut self, me: ValidatorId, committee: Committee) {
        (self.peers, self.asked) = (committee.validators().filter(|peer| *peer != me).collect(), None);
    }

    pub fn awaited(&self) -> Option<ValidatorId> {
        self.asked.and(self.peers.first().copied())
    }

    pub fn step(&mut self, now: Time, requests: &mut Requests) -> Result<(), StoreError> {
        self.scrub(now)?;
        if self.asked.take_if(|asked| now - *asked >= PATIENCE).is_some() {
            self.peers.rotate_left(1);
        }
        self.ask(now, requests)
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
        if self.asked.is_none()
            && let Some((number, _)) = self.wanted()
            && let Some(&peer) = self.peers.first()
        {
            self.asked = Some(now);
            requests.push((peer, Request::Names { number }.frame()));
        }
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

    /// A peer that sends the right page keeps its turn.
    pub fn take(&mut self, now: Time, page: &[u8], requests: &mut Requests) -> Result<(), StoreError> {
        if let Some((number, digest)) = self.wanted()
            && let Some(page) =
                borsh::from_slice::<NamePage>(page).ok().filter(|page| page.digest() == digest)
        {
            self.archive.store(number, &page)?;
            self.archive.sync()?;
            tracing::info!(number, "mended a page of names");
            self.asked = None;
            self.ask(now, requests)?;
        }
        Ok(())
    }
}
