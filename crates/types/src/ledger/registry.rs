//! What the chain records of the overseer, its restrictions and the institutions, from version 5 on.
//!
//! The registry is cut into pages. A change hashes only its own page, a snapshot has a piece for each, and a client fetches
//! only those that have changed.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use switchyard_crypto::HashDomain;

use crate::{Digest, Header, Institution, InstitutionId, Oversight, ValidatorId, encode, limits};

const REGISTRY: HashDomain = HashDomain::new("switchyard 1 registry");
pub const REGISTRY_PAGE: HashDomain = HashDomain::new("switchyard 1 registry page");
/// The header's extension that holds a [`RegistryMark`], unless the registry is empty.
const MARK: u16 = 12;
/// The header's extension, with no bytes, which says that there are institutions. Its number is odd, since a reader that does
/// not know them would get their accounts' members and fences wrong.
pub(crate) const HAS_INSTITUTIONS: u16 = 13;
const PAGE_INSTITUTIONS: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
struct Page<T> {
    digest: Digest,
    value: Arc<T>,
}

impl<T: BorshSerialize + BorshDeserialize + Clone> Page<T> {
    fn new(value: T) -> Self {
        Self { digest: REGISTRY_PAGE.hash(&encode(&value)), value: value.into() }
    }

    fn read(bytes: &[u8], known: Option<&Self>) -> Option<Self> {
        if bytes.is_empty() { known.cloned() } else { borsh::from_slice(bytes).ok().map(Self::new) }
    }

    fn amend(&mut self, amend: impl FnOnce(&mut T)) {
        amend(Arc::make_mut(&mut self.value));
        self.digest = REGISTRY_PAGE.hash(&encode(&*self.value));
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Registry {
    oversight: Page<Oversight>,
    /// Only the last may be short.
    institutions: Vec<Page<Vec<Institution>>>,
}

impl Default for Registry {
    fn default() -> Self {
        Self { oversight: Page::new(Oversight::default()), institutions: Vec::new() }
    }
}

/// What each header says of the registry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegistryMark {
    /// Zero for an empty registry.
    pub digest: Digest,
    /// The overseer, while every account waits for it after a rollback.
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

    #[inline]
    pub fn has_institutions(&self) -> bool {
        !self.institutions.is_empty()
    }

    pub fn institutions(&self) -> impl Iterator<Item = (InstitutionId, &Institution)> {
        (1..).map(InstitutionId).zip(self.institutions.iter().flat_map(|page| page.value.iter()))
    }

    #[inline]
    pub fn institution(&self, id: InstitutionId) -> Option<&Institution> {
        let place = usize::from(id.0).checked_sub(1)?;
        self.institutions.get(place / PAGE_INSTITUTIONS)?.value.get(place % PAGE_INSTITUTIONS)
    }

    /// Panics unless there is such an institution.
    pub fn replace_institution(&mut self, id: InstitutionId, record: Institution) {
        let place = usize::from(id.0) - 1;
        self.institutions[place / PAGE_INSTITUTIONS].amend(|page| page[place % PAGE_INSTITUTIONS] = record);
    }

    /// Gives the record the next number.
    pub fn enrol(&mut self, record: Institution) {
        match self.institutions.last_mut().filter(|page| page.value.len() < PAGE_INSTITUTIONS) {
            Some(page) => page.amend(|page| page.push(record)),
            None => self.institutions.push(Page::new(vec![record])),
        }
    }

    fn is_empty(&self) -> bool {
        *self.oversight() == Oversight::default() && !self.has_institutions()
    }

    /// An empty registry has no pages.
    pub fn page_digests(&self) -> Vec<Digest> {
        let first = (!self.is_empty()).then_some(self.oversight.digest);
        first.into_iter().chain(self.institutions.iter().map(|page| page.digest)).collect()
    }

    /// Panics unless it has that page.
    pub fn page(&self, number: usize) -> Vec<u8> {
        match number.checked_sub(1) {
            None => encode(self.oversight()),
            Some(place) => encode(&*self.institutions[place].value),
        }
    }

    /// The registry that has these `pages`, where an empty one is the same as in this registry.
    pub fn with_pages(&self, pages: &[impl AsRef<[u8]>]) -> Option<Self> {
        let Some((first, rest)) = pages.split_first() else { return Some(Self::default()) };
        let rest =
            Some(rest).filter(|rest| rest.len() <= limits::INSTITUTIONS_MAX.div_ceil(PAGE_INSTITUTIONS))?;
        let read = |(place, page): (usize, &_)| Page::read(AsRef::as_ref(page), self.institutions.get(place));
        Some(Self {
            oversight: Page::read(first.as_ref(), Some(&self.oversight))?,
            institutions: rest.iter().enumerate().map(read).collect::<Option<_>>()?,
        })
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

    pub fn has_institutions(&self) -> bool {
        self.extensions.get(HAS_INSTITUTIONS).is_some()
    }

    pub fn note_institutions(&mut self, registry: &Registry) {
        if registry.has_institutions() {
            self.extensions.set(HAS_INSTITUTIONS, Vec::new());
        }
    }
}
