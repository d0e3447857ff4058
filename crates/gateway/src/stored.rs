//! Proofs, and how they are rebuilt from a commit on disk.

use std::cell::OnceCell;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use switchyard_api::{Cause, ReceiptReply, Refusal};
use switchyard_replica::ReadError;
use switchyard_types::*;

use crate::context::Context;
use crate::view::{EncodedFinality, View};

/// A receipt without its handoffs.
#[derive(Clone)]
pub struct Proof {
    pub height: Height,
    pub inclusion: Bytes,
    pub finality: Arc<EncodedFinality>,
}

impl Proof {
    pub fn receipt(&self, view: &View) -> ReceiptReply {
        ReceiptReply { receipt: view.receipt(&self.finality, &self.inclusion), height: self.height.0 }
    }
}

pub struct StoredBlock {
    pub block: Block,
    pub finality: Arc<EncodedFinality>,
    tree: OnceCell<MerkleTree>,
    positions: OnceCell<HashMap<(Scope, Lookup), usize>>,
}

impl StoredBlock {
    /// The block at `height` and the others of its commit. It waits for the disk.
    pub fn read_commit(context: &Context, height: Height) -> Result<Vec<Self>, Refusal> {
        let commit = context.sources.reader.history().commit(height).map_err(refusal)?;
        let finality = EncodedFinality::of(&commit).expect("the commit holds this height");
        let stored = |block| Self {
            block,
            finality: finality.clone(),
            tree: OnceCell::new(),
            positions: OnceCell::new(),
        };
        Ok(commit.steps.iter().flat_map(Step::blocks).map(stored).collect())
    }

    pub fn read(context: &Context, height: Height) -> Result<Self, Refusal> {
        let mut blocks = Self::read_commit(context, height)?.into_iter();
        Ok(blocks.find(|stored| stored.height() == height).expect("the commit holds this height"))
    }

    pub fn height(&self) -> Height {
        self.block.header.height
    }

    /// The place of the entry with this id or name.
    pub fn find(&self, scope: Scope, lookup: Lookup) -> Option<usize> {
        let index = || {
            let mut positions = HashMap::default();
            for (position, entry) in self.block.entries.iter().enumerate() {
                let content = &entry.submission.content;
                positions.insert((content.scope(), Lookup::Id(content.id)), position);
                positions.extend(name_of(content).map(|name| ((content.scope(), name), position)));
            }
            positions
        };
        self.positions.get_or_init(index).get(&(scope, lookup)).copied()
    }

    pub fn prove(&self, position: usize) -> Proof {
        let path = self.tree.get_or_init(|| self.block.tree()).path(position as u32);
        let entry = self.block.entries[position].clone();
        let inclusion = Inclusion { height: self.height(), position: position as u32, entry, path };
        Proof { height: self.height(), inclusion: encode(&inclusion).into(), finality: self.finality.clone() }
    }
}

pub fn name_of(content: &Content) -> Option<Lookup> {
    content.name.as_ref().map(|name| Lookup::Name { label: name.label.clone(), part: name.part })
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

pub fn behind(newest: Height) -> Refusal {
    Refusal::new(Cause::Behind, newest.0, format!("this validator has reached only height {newest}"))
}

pub fn pruned(oldest: Height) -> Refusal {
    Refusal::new(Cause::Pruned, oldest.0, format!("this validator's history starts at height {oldest}"))
}
