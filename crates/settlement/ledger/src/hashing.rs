//! The last stage of an execution: the trees over a block's entries, its institutions' rows and the tables, and then its header.
//!
//! A block that has ended waits here with copies of all that it needs, so hashing takes no lock on the ledger. Whoever
//! wants a block's hashes works through the queue as far as that block. That is usually a thread which does nothing else.
//! The ledger itself needs them only to commit a block, to undo one, and to end an epoch.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use switchyard_types::{Digest, Execution, MerkleTree, Peaks};

use crate::entries::Entries;
use crate::prepare::Prepared;
use crate::state::{StateChanges, Version};

/// A block that lacks only its hashes.
pub struct Draft {
    pub version: Version,
    pub changes: StateChanges,
    pub entries: Entries,
    pub proposal: Arc<Prepared>,
    /// The roots of its entries and of its state, if they are taken on trust.
    pub known: Option<(Digest, Digest)>,
}

/// Where a block's hashes will appear.
#[derive(Default)]
pub struct Pending {
    version: OnceLock<Version>,
    tree: Mutex<Option<MerkleTree>>,
}

/// What the next header needs of the newest one that has been hashed.
struct Parent {
    hash: Digest,
    peaks: Peaks,
}

impl Parent {
    fn new(version: &Version) -> Self {
        Self { hash: version.header.hash(), peaks: version.outline.added.peaks.clone() }
    }
}

pub struct Hasher {
    waiting: Mutex<VecDeque<(Draft, Arc<Pending>)>>,
    /// The thread that hashes holds this lock.
    parent: Mutex<Parent>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

impl Hasher {
    pub fn after(version: &Version) -> Arc<Self> {
        Arc::new(Self { waiting: Mutex::default(), parent: Mutex::new(Parent::new(version)) })
    }

    pub fn push(&self, draft: Draft) -> Arc<Pending> {
        let pending = Arc::<Pending>::default();
        lock(&self.waiting).push_back((draft, pending.clone()));
        pending
    }

    /// Hashes the block and those before it, unless another thread does.
    pub fn finish<'a>(&self, block: &'a Pending) -> &'a Version {
        loop {
            if let Some(version) = block.version.get() {
                return version;
            }
            let mut parent = lock(&self.parent);
            if block.version.get().is_none() {
                let (draft, pending) =
                    lock(&self.waiting).pop_front().expect("a block waits until it is hashed");
                let (version, tree) = draft.hash(&mut parent);
                *lock(&pending.tree) = tree;
                pending.version.get_or_init(|| version);
            }
        }
    }
}

impl Draft {
    fn hash(self, parent: &mut Parent) -> (Version, Option<MerkleTree>) {
        let Self { mut version, changes, entries, proposal, known } = self;
        changes.hash(&version.undo, &mut version.outline);
        version.header.parent = parent.hash;
        parent.peaks.add_parent_of(&mut version.header);
        version.outline.added.peaks = parent.peaks.clone();
        if let Some(mark) =
            entries.rows(&proposal, &version.outline.added.members.registry, version.header.height)
        {
            version.header.set_rows(&mark);
        }
        let (summary, mut tree) = (version.summarise(), None);
        (version.header.entries_root, version.header.state_root) =
            known.unwrap_or_else(|| (tree.insert(entries.tree(&proposal)).root(), summary.root()));
        parent.hash = version.header.hash();
        (version, tree)
    }
}

/// An execution whose outcomes are decided, and whose blocks may not have been hashed yet. It borrows nothing, and stays
/// right even if the ledger undoes it.
#[must_use]
pub struct Decided {
    pub(crate) execution: Execution,
    pub(crate) blocks: Vec<(Arc<Hasher>, Arc<Pending>)>,
}

impl Decided {
    pub fn finish(mut self) -> Execution {
        for (header, (hasher, block)) in self.execution.headers.iter_mut().zip(&self.blocks) {
            header.clone_from(&hasher.finish(block).header);
            self.execution.trees.extend(lock(&block.tree).take());
        }
        self.execution
    }
}

impl From<Execution> for Decided {
    fn from(execution: Execution) -> Self {
        Self { execution, blocks: Vec::new() }
    }
}
