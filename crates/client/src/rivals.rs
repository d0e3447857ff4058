//! Two chains that part at a change of keys, where each could be the work of keys that the other has retired.
//!
//! Handoffs cannot show which of them is true, so a client that has followed one and is shown the other gives no answer.
//! That ends when one gives way to the other, or when the address that showed the rival no longer does. A checkpoint from
//! after the change prevents it, since only chains that pass through the checkpoint are compared.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use switchyard_types::{Epoch, EpochChain, EpochNumber, Generation, Handoff};

use crate::Error;
use crate::chain::{Chain, decision_in, handoffs_after};
use crate::error::owner;
use crate::link::{Link, LinkId};
use crate::setback::{Setback, decode};

/// How long the other addresses have to show the decision that has given a rival up.
const DECISION_WAIT_MAX: Duration = Duration::from_millis(500);

type Place = (Generation, EpochNumber);

#[derive(Default)]
pub(crate) struct Rivals {
    shown: Mutex<HashMap<LinkId, EpochChain>>,
    /// Spares every answer the lock.
    are_any: AtomicBool,
    /// Where each address and this client were when that last showed no rival.
    cleared: Mutex<HashMap<LinkId, [Place; 2]>>,
}

impl Rivals {
    /// Fails while a rival stands against the `chain` that this client has followed.
    pub fn require_none(&self, chain: &Chain) -> Result<(), Error> {
        if !self.are_any.load(Ordering::Acquire) {
            return Ok(());
        }
        let (own, mut shown) = (chain.epochs(), self.shown.lock());
        shown.retain(|_, rival| rival.disputes(&own, None));
        self.are_any.store(!shown.is_empty(), Ordering::Release);
        let Some(source) = shown.keys().min().map(|(validator, _)| owner(*validator)) else { return Ok(()) };
        let detail = format!(
            "the address of {source} shows a chain that has retired the keys by which this client has followed \
             another, so one of the two may be forged. Put the members' newest checkpoint in this client's folder, and \
             start it again"
        );
        Err(Error::Unavailable { detail })
    }

    pub fn is_shown_by(&self, source: LinkId) -> bool {
        self.shown.lock().contains_key(&source)
    }

    /// For an address that says it is in this `generation` and `epoch`. The handoff that began its era is fetched once in each.
    pub async fn examine_epoch(
        &self,
        link: &Link,
        (generation, epoch): Place,
        all: &[Arc<Link>],
        is_proving: impl FnOnce(),
    ) -> Result<(), Setback> {
        let places = [(generation, epoch), (link.chain.generation(), link.chain.epoch())];
        if self.cleared.lock().get(&link.id()) == Some(&places) {
            return Ok(());
        }
        let mut handoffs = handoffs_into(epoch, link).await?;
        let era = handoffs.last().and_then(|newest| Epoch::after(&newest.header)).map(|its| its.era());
        if let Some(era) = era.filter(|era| era.first > EpochNumber(1) && era.first < epoch) {
            handoffs = handoffs_into(era.first, link).await?;
        }
        if !self.examine(link, &handoffs, all, is_proving).await? {
            self.cleared.lock().insert(link.id(), places);
        }
        Ok(())
    }

    /// Notes whether an address that has shown these `handoffs` has a rival chain, and returns that. The id of its era
    /// would not do, since old keys can give another handoff the same one.
    pub async fn examine(
        &self,
        link: &Link,
        handoffs: &[Handoff],
        all: &[Arc<Link>],
        is_proving: impl FnOnce(),
    ) -> Result<bool, Setback> {
        // An address that has lost its disk takes nothing back.
        if handoffs.is_empty() {
            return Ok(self.is_shown_by(link.id()));
        }
        let mut rival = None;
        if handoffs.iter().any(|its| its.begins_era() && !link.chain.holds(its)) {
            is_proving();
            let (theirs, own) = (link.chain.branch_of(&link.api).await?, link.chain.epochs());
            if theirs.disputes(&own, None) && !is_given_up(&theirs, &own, all).await {
                rival = Some(theirs);
            }
        }
        let (is_rival, mut shown) = (rival.is_some(), self.shown.lock());
        match rival {
            Some(rival) => shown.insert(link.id(), rival),
            None => shown.remove(&link.id()),
        };
        self.are_any.store(!shown.is_empty(), Ordering::Release);
        Ok(is_rival)
    }

    /// Asks again for the decisions that would end the rivals, whose own addresses may have fallen silent.
    pub async fn drop_given_up(&self, all: &[Arc<Link>]) {
        let Some(chain) = all.first().map(|link| &link.chain) else { return };
        let shown = self.shown.lock().clone();
        let drop_if_given_up = async |(source, rival): (LinkId, EpochChain)| {
            if is_given_up(&rival, &chain.epochs(), all).await {
                self.shown.lock().retain(|its, now| *its != source || now.handoffs() != rival.handoffs());
            }
        };
        join_all(shown.into_iter().map(drop_if_given_up)).await;
    }
}

/// The first page of those that an address has from the one that leads into `epoch` on.
async fn handoffs_into(epoch: EpochNumber, link: &Link) -> Result<Vec<Handoff>, Setback> {
    if epoch <= EpochNumber(1) {
        return Ok(Vec::new());
    }
    let page = handoffs_after(EpochNumber(epoch.0 - 1), &link.api).await?;
    page.handoffs.iter().map(|handoff| decode(handoff)).collect()
}

/// Whether some address shows a decision by which the `rival` gives way to `own`.
async fn is_given_up(rival: &EpochChain, own: &EpochChain, all: &[Arc<Link>]) -> bool {
    let Some(recovery) = rival.missed_recoveries(own).next_back() else { return false };
    let shows_it = async |link: &Arc<Link>| {
        let page = handoffs_after(recovery.header.epoch, &link.api).await;
        page.is_ok_and(|page| !rival.disputes(own, decision_in(&page).as_ref()))
    };
    let asked: FuturesUnordered<_> = all.iter().map(shows_it).collect();
    tokio::time::timeout(DECISION_WAIT_MAX, asked.any(std::future::ready)).await.unwrap_or(false)
}
