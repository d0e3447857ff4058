//! What the chain records of the overseer and its restrictions, from version 5 on.
//!
//! The registry is cut into pages. A change hashes only its own page, a snapshot has a piece for each, and a client fetches
//! only those that have changed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::*;

const REGISTRY: HashDomain = HashDomain::new("switchyard 1 registry");
pub const REGISTRY_PAGE: HashDomain = HashDomain::new("switchyard 1 registry page");
/// The header's extension that holds a [`RegistryMark`], unless the registry is empty.
const MARK: u16 = 12;

#[derive(Clone, Debug, PartialEq, Eq)]
struct Page<T> {
    digest: Digest,
    value: Arc<T>,
}

impl<T: BorshSerialize + BorshDeserialize + Clone> Page<T> {
    fn new(value: T) -> Self {
        Self { digest: REGISTRY_PAGE.hash(&encode(&value)), value: value.into() }
    }

    fn read(bytes: &[u8]) -> Option<Self> {
        borsh::from_slice(bytes).ok().map(Self::new)
    }

    fn amend(&mut self, amend: impl FnOnce(&mut T)) {
        amend(Arc::make_mut(&mut self.value));
        self.digest = REGISTRY_PAGE.hash(&encode(&*self.value));
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Registry {
    oversight: Page<Oversight>,
}

impl Default for Registry {
    fn default() -> Self {
        Self { oversight: Page::new(Oversight::default()) }
    }
}

/// What each header says of the registry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryMark {
    /// Zero for an empty registry.
    pub digest: Digest,
    /// The overseer, while every account waits for it after a loss.
    pub awaited: Option<ValidatorId>,
}

impl Registry {
    #[inline]
    pub fn oversight(&self) -> &Oversight {
        &self.oversight.value
    }

    pub fn amend_oversight(&mut self, amend: impl FnOnce(&mut Oversight)) {
        self.oversight.amend(amend);
    }

    fn is_empty(&self) -> bool {
        *self.oversight() == Oversight::default()
    }

    /// An empty registry has no pages.
    pub fn page_digests(&self) -> Vec<Digest> {
        if self.is_empty() { Vec::new() } else { vec![self.oversight.digest] }
    }

    /// Panics unless it has that page.
    pub fn page(&self, _number: usize) -> Vec<u8> {
        encode(self.oversight())
    }

    /// The registry that has these `pages`, where an empty one is the same as in this registry.
    pub fn with_pages(&self, pages: &[impl AsRef<[u8]>]) -> Option<Self> {
        match pages {
            [] => Some(Self::default()),
            [first] if first.as_ref().is_empty() => Some(self.clone()),
            [first] => Some(Self { oversight: Page::read(first.as_ref())? }),
            _ => None,
        }
    }

    pub fn mark(&self) -> RegistryMark {
        let digest = if self.is_empty() { Digest::ZERO } else { REGISTRY.hash_value(&self.page_digests()) };
        RegistryMark { digest, awaited: self.oversight().awaited() }
    }
}

impl Header {
    /// As this block leaves it.
    pub fn registry(&self) -> RegistryMark {
        self.extensions.get(MARK).and_then(|bytes| borsh::from_slice(bytes).ok()).unwrap_or_default()
    }

    pub fn set_registry(&mut self, mark: &RegistryMark) {
        if *mark != RegistryMark::default() {
            self.extensions.set(MARK, encode(mark));
        }
    }
}
