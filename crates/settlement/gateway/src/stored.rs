//! Proofs, and how they are rebuilt from a commit on disk.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use indexmap::IndexMap;
use switchyard_api::{Cause, ReceiptReply, Refusal};
use switchyard_replica::ReadError;
use switchyard_types::{
    Block, Content, Cut, EpochNumber, Glance, Height, Inclusion, Lookup, MerkleTree, Name, Scope, Step,
    SubmissionId, encode,
};

use crate::context::Context;
use crate::held::{HeldFinalities, charged};
use crate::room::Caller;
use crate::view::{EncodedFinality, View};

pub const NO_ROOM_FOR_RECEIPT: &str = "this connection has no room for the receipt";

/// A receipt without its handoffs.
#[derive(Clone)]
pub struct Proof {
    pub height: Height,
    pub inclusion: Bytes,
    pub finality: Arc<EncodedFinality>,
}

impl Proof {
    /// None if the connection's unsent replies hold too much already.
    pub fn try_hold(self, held: &HeldFinalities) -> Option<Self> {
        Some(Self { finality: held.try_hold(&self.finality)?, ..self })
    }

    /// For a caller that knows the epochs up to `known`. None if its connection has no room for the reply.
    pub async fn receipt(&self, view: &View, caller: &Caller, known: EpochNumber) -> Option<ReceiptReply> {
        const INFALLIBLE: &str = "writing to memory cannot fail";
        let kept = view.handoffs();
        let handoffs = kept.between(known, self.finality.epoch);
        let bytes = borsh::object_length(handoffs).expect(INFALLIBLE)
            + self.finality.bytes.len()
            + self.inclusion.len();
        let held = caller.reserve_reply(bytes).await?;
        let mut receipt = Vec::with_capacity(bytes);
        borsh::to_writer(&mut receipt, handoffs).expect(INFALLIBLE);
        receipt.extend_from_slice(&self.finality.bytes);
        receipt.extend_from_slice(&self.inclusion);
        Some(ReceiptReply { receipt: charged(receipt, held), height: self.height.0 })
    }
}

pub struct StoredBlock {
    pub block: Block,
    pub finality: Arc<EncodedFinality>,
    tree: OnceCell<MerkleTree>,
    positions: OnceCell<Positions>,
}

/// Where each entry stands in a block.
#[derive(Default)]
pub struct Positions {
    /// In the block's order.
    by_id: IndexMap<(Scope, SubmissionId), u32, foldhash::fast::RandomState>,
    /// For each actor, by the offset of its first line, or by the part of an earlier version.
    by_name: BTreeMap<(Scope, String, u32), u32>,
}

impl Positions {
    pub fn with_capacity(entries: usize) -> Self {
        Self {
            by_id: IndexMap::with_capacity_and_hasher(entries, Default::default()),
            by_name: BTreeMap::new(),
        }
    }

    fn of(block: &Block) -> Self {
        let mut all = Self::with_capacity(block.entries.len());
        (0..).zip(&block.entries).for_each(|(position, entry)| all.add(position, &entry.submission.content));
        all
    }

    pub fn add_glance(&mut self, position: u32, glance: &Glance) {
        match glance.is_named {
            true => self.add(position, &glance.decode().content),
            false => _ = self.by_id.insert((glance.scope, glance.id), position),
        }
    }

    pub fn add(&mut self, position: u32, content: &Content) {
        self.by_id.insert((content.scope(), content.id), position);
        let Some(Name { label, cut, .. }) = &content.name else { return };
        for (place, (actor, _)) in content.action.actors().into_iter().enumerate() {
            let starts = match cut {
                Cut::Offsets(offsets) => [offsets.get(place).map(|offset| offset.first), None],
                Cut::Part(part) => [Some(*part), Some(0)],
            };
            for start in starts.into_iter().flatten() {
                self.by_name.entry((actor, label.clone(), start)).or_insert(position);
            }
        }
    }

    /// The only entry that `lookup` can find. For a name, the caller must see whether it [does](Content::is_found_by).
    pub fn candidate(&self, scope: Scope, lookup: &Lookup) -> Option<usize> {
        Some(*match lookup {
            Lookup::Id(id) => self.by_id.get(&(scope, *id))?,
            Lookup::Name { label, part: start } | Lookup::Line { label, line: start } => {
                self.by_name.range(..=(scope, label.clone(), *start)).next_back()?.1
            }
        } as usize)
    }

    pub fn id_at(&self, position: usize) -> Option<(Scope, SubmissionId)> {
        self.by_id.get_index(position).filter(|(_, its)| **its as usize == position).map(|(id, _)| *id)
    }

    pub fn bytes(&self) -> usize {
        const NAME_OVERHEAD_BYTES: usize = 96;
        let names: usize = self.by_name.keys().map(|(_, label, _)| label.len() + NAME_OVERHEAD_BYTES).sum();
        self.by_id.capacity() * size_of::<(Scope, SubmissionId, u32, [usize; 3])>() + names
    }
}

impl StoredBlock {
    /// The block at `height` and the others of its commit. It waits for the disk.
    pub fn read_commit(context: &Context, height: Height) -> Result<Vec<Self>, Refusal> {
        let commit = context.sources.reader.history().commit(height).map_err(refusal)?;
        let finality =
            EncodedFinality::of(&commit).filter(|_| commit.headers().any(|its| its.height == height));
        let finality = finality.ok_or_else(|| at_odds(height))?;
        Ok(commit.steps.iter().flat_map(|step| Self::all_of(step, &finality)).collect())
    }

    /// The same for the others of its proposal only.
    pub fn read_step(context: &Context, height: Height) -> Result<Vec<Self>, Refusal> {
        let (step, finality) = step_at(context, height)?;
        Ok(Self::all_of(&step, &finality))
    }

    fn all_of(step: &Step, finality: &Arc<EncodedFinality>) -> Vec<Self> {
        let stored = |(part, block)| Self {
            block,
            finality: finality.clone(),
            tree: step.execution.trees.get::<usize>(part).cloned().map(OnceCell::from).unwrap_or_default(),
            positions: OnceCell::new(),
        };
        step.blocks().into_iter().enumerate().map(stored).collect()
    }

    pub fn read(context: &Context, height: Height) -> Result<Self, Refusal> {
        let mut blocks = Self::read_step(context, height)?.into_iter();
        blocks.find(|stored| stored.height() == height).ok_or_else(|| at_odds(height))
    }

    pub fn height(&self) -> Height {
        self.block.header.height
    }

    /// The place of the entry with this id or name.
    pub fn find(&self, scope: Scope, lookup: &Lookup) -> Option<usize> {
        let position = self.positions.get_or_init(|| Positions::of(&self.block)).candidate(scope, lookup)?;
        self.block.entries[position].submission.content.is_found_by(scope, lookup).then_some(position)
    }

    pub fn prove(&self, position: usize) -> Proof {
        let path = self.tree.get_or_init(|| self.block.tree()).path(position as u32);
        let entry = self.block.entries[position].clone();
        let inclusion = Inclusion { height: self.height(), position: position as u32, entry, path };
        Proof { height: self.height(), inclusion: encode(&inclusion).into(), finality: self.finality.clone() }
    }
}

/// The step that holds the block at `height`. It may wait for the disk.
pub fn step_at(context: &Context, height: Height) -> Result<(Step, Arc<EncodedFinality>), Refusal> {
    let (step, finality) = context.sources.reader.history().step(height).map_err(refusal)?;
    Ok((step, EncodedFinality::new(&finality).ok_or_else(|| at_odds(height))?))
}

pub fn refusal(error: ReadError) -> Refusal {
    match error {
        ReadError::Behind { newest } => behind(newest),
        ReadError::Pruned { oldest } => pruned(oldest),
        ReadError::Store(error) => {
            tracing::error!(%error, "the history cannot be read for a client");
            Refusal::new(Cause::Busy, 0, "this validator cannot read its history: ask another")
        }
    }
}

/// An index names a block that lacks what it should hold, so neither can be trusted for this request.
pub fn at_odds(height: Height) -> Refusal {
    tracing::error!(%height, "an index disagrees with the history");
    Refusal::new(
        Cause::Busy,
        0,
        format!("this validator's index disagrees with its block {height}: ask another"),
    )
}

/// For the many small items of a reply, which is counted by its length. An encoder's own buffer has a kilobyte at least.
pub fn encode_tightly(item: &impl borsh::BorshSerialize) -> Bytes {
    Bytes::copy_from_slice(&encode(item))
}

pub fn behind(newest: Height) -> Refusal {
    Refusal::new(Cause::Behind, newest.0, format!("this validator has reached only height {newest}"))
}

pub fn pruned(oldest: Height) -> Refusal {
    Refusal::new(Cause::Pruned, oldest.0, format!("this validator's history starts at height {oldest}"))
}
