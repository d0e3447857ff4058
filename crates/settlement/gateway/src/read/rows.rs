//! An institution's rows. A new block is split once for all institutions, and an old one whenever it is asked for.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use prost::Message;
use switchyard_api::*;
use switchyard_types::{
    AccountId, Block, BlockRows, Height, InstitutionId, Registry, RowTree, each_concerned, encode,
};
use tokio::time::timeout;

use super::cache::Shelf;
use super::freshness::{Checker, freshness};
use super::quotas::{Quota, Turn};
use super::turns::Source;
use crate::context::Context;
use crate::limits::CACHED_ROWS_BYTES_MAX;
use crate::private::Asker;
use crate::stored::{at_odds, behind, step_at};
use crate::view::EncodedFinality;

/// A reply takes no further block once its rows have this size. It is the same for every witness and every carrier.
const ROWS_BYTES_AMPLE: usize = 96 << 10;
/// So many of the newest blocks are shared among their readers.
const NEW_BLOCKS: u64 = 256;
const LOADING_LOCKS: usize = 31;
/// Accounts whose institution is looked up under one hold of the ledger's lock.
const LOOKUPS_PER_LOCK_MAX: usize = 512;
/// Splitting an old block counts as this many reads.
const OLD_BLOCK_TURNS: usize = 16;

#[derive(Default)]
pub struct RowsCache {
    blocks: Mutex<Shelf<Split, CACHED_ROWS_BYTES_MAX>>,
    /// All followers miss a new block at once. Its height picks a lock, so that only one of them takes a thread.
    loading: [tokio::sync::Mutex<()>; LOADING_LOCKS],
}

struct Split {
    height: Height,
    header: Bytes,
    tree: RowTree,
    finality: Arc<EncodedFinality>,
}

pub async fn rows(asker: &Asker, checker: Checker, request: RowsRequest) -> Result<RowsReply, Refusal> {
    let Asker { context, caller, .. } = asker;
    let canonical = async {
        if request.nonce.is_empty() {
            return context.require_canonical(caller, checker).await.map(|()| None);
        }
        let request = FreshnessRequest { nonce: request.nonce.clone(), ..FreshnessRequest::default() };
        freshness(context, caller, request).await.map(Some)
    };
    let (freshness, reply) = tokio::try_join!(canonical, page(asker, &request))?;
    Ok(RowsReply { freshness, ..reply })
}

async fn page(asker: &Asker, request: &RowsRequest) -> Result<RowsReply, Refusal> {
    let &Asker { ref context, ref caller, id, opened } = asker;
    let (first, until) = (Height(request.from_height), Height(request.until_height));
    if first == Height(0) || until < first {
        return Err(context.refusal(Cause::Malformed, "give a span of blocks from 1 on"));
    }
    let turn = context.turn(caller, Quota::Rows, 1).await?;
    if request.waits && timeout(ROWS_WAIT, context.view.reached(first)).await.is_err() {
        return Ok(RowsReply::default());
    }
    // Witnesses must agree on where the page ends.
    let until = until.min(Height(first.0.saturating_add(REPLY_ROWS_BLOCKS_MAX - 1)));
    let last = if first <= opened { until.min(opened) } else { until.min(context.view.height()).max(first) };
    context.require(last)?;
    let (mut reply, mut loaded, mut held, mut rows_bytes) =
        (RowsReply::default(), Vec::new(), caller.charge(0), 0);
    let mut covered = Height(0);
    for height in (first.0..=last.0).map(Height) {
        let is_wanted = |its: &&Arc<Split>| its.height == height;
        if !loaded.iter().any(|its| is_wanted(&its)) {
            loaded = turn.split(height, (height <= opened).then_some(id)).await?;
        }
        let Split { header, tree, finality, .. } =
            &**loaded.iter().find(is_wanted).ok_or_else(|| at_odds(height))?;
        let (rows, proof) = tree.rows_of(id);
        let proof = if height > opened { encode(&proof).into() } else { Bytes::new() };
        let block = RowsOfBlock { header: header.clone(), rows: Bytes::copy_from_slice(&rows), proof };
        held.set(held.bytes() + block.encoded_len());
        reply.blocks.push(block);
        (reply.finality, covered, rows_bytes) =
            (finality.bytes.clone(), finality.first, rows_bytes + rows.len());
        if rows_bytes >= ROWS_BYTES_AMPLE {
            break;
        }
    }
    if first > opened {
        reply
            .blocks
            .iter_mut()
            .skip(covered.0.saturating_sub(first.0) as usize)
            .for_each(|its| its.header.clear());
    }
    context.turns.uplink.admit(held.bytes()).await;
    Ok(reply)
}

impl Turn<'_> {
    /// The block at `height`, and perhaps others. Until its record is open, an institution's rows are made for it `alone`.
    async fn split(&self, height: Height, alone: Option<InstitutionId>) -> Result<Vec<Arc<Split>>, Refusal> {
        let (cache, split) = (&self.context.rows, move |context: &Context| split(context, height, alone));
        if alone.is_some() || height.0 + NEW_BLOCKS < self.context.view.height().0 {
            drop(self.context.turn(self.caller, Quota::Blocks, OLD_BLOCK_TURNS).await?);
            return self.read(Source::Follower, split).await;
        }
        let cached = || cache.blocks.lock().get(height).map(|its| vec![its]);
        if let Some(block) = cached() {
            return Ok(block);
        }
        let _loading = cache.loading[height.0 as usize % LOADING_LOCKS].lock().await;
        if let Some(block) = cached() {
            return Ok(block);
        }
        let blocks = self.context.read(Source::Lookup, split).await?;
        for block in &blocks {
            let _gone = cache.blocks.lock().insert(
                block.height,
                block.clone(),
                block.tree.bytes() + block.finality.bytes.len(),
            );
        }
        Ok(blocks)
    }
}

impl RowsCache {
    pub fn clear(&self) {
        let _blocks = std::mem::take(&mut *self.blocks.lock());
    }

    pub(super) fn sweep(&self, now: Instant) {
        let _idle = self.blocks.lock().take_idle(now);
    }
}

/// The blocks of one proposal from `first` on. No account joins or leaves an open institution, so today's state serves.
fn split(context: &Context, first: Height, alone: Option<InstitutionId>) -> Result<Vec<Arc<Split>>, Refusal> {
    let (step, finality) = step_at(context, first)?;
    let mut blocks = step.blocks();
    blocks.retain(|its| its.header.height == first || its.header.height > first && alone.is_none());
    let split = |Block { header, entries }: Block| {
        let (height, mut accounts, mut owners) = (header.height, Vec::new(), Vec::new());
        entries
            .iter()
            .for_each(|its| each_concerned(&its.submission.content, &its.outcomes, |its| accounts.push(its)));
        let read = |accounts: Vec<AccountId>| {
            context.sources.reader.with_ledger(move |ledger| {
                let certified = ledger.certified().height;
                let ledger =
                    ledger.live().ok().filter(|_| certified >= height).ok_or_else(|| behind(certified))?;
                Ok::<_, Refusal>((
                    Vec::from_iter(accounts.iter().map(|its| ledger.institution_of(*its))),
                    ledger.registry(),
                ))
            })
        };
        let mut registry = Arc::<Registry>::default();
        for some in accounts.chunks(LOOKUPS_PER_LOCK_MAX) {
            let found;
            (found, registry) = read(some.to_vec())?;
            owners.extend(found);
        }
        let (has_rows, mut owners, mut rows) =
            (registry.with_rows_at(height), owners.into_iter(), BlockRows::default());
        let counts = |id: &InstitutionId| alone.map_or_else(|| has_rows[usize::from(id.0)], |its| its == *id);
        let mut next = |_| owners.next().flatten().filter(counts);
        entries.iter().for_each(|its| rows.push(&its.submission, its.index, &its.outcomes, &mut next));
        let mark = header.rows().filter(|_| alone.is_none());
        let tree = rows.into_tree(
            alone.map(|its| its.0).or(mark.map(|its| its.institutions)).ok_or_else(|| at_odds(height))?,
        );
        match mark.is_none_or(|its| its == tree.mark()) {
            true => Ok(Arc::new(Split {
                height,
                header: encode(&header).into(),
                tree,
                finality: finality.clone(),
            })),
            false => Err(at_odds(height)),
        }
    };
    blocks.into_iter().map(split).collect()
}
