//! Equal blocks of bytes that a snapshot can share, and that are copied before they are next written.

// Has no weak count, so it finds out whether it is shared without an atomic write.
use triomphe::Arc;

pub type Page = Box<[u8]>;

/// Enough for the balances of 33 million accounts. Beyond that, spares would cost gigabytes.
const SPARES_MAX: usize = 4096;

pub struct Pages {
    current: Vec<Arc<Page>>,
    /// For each of the first pages, memory for its next copy.
    spares: Vec<Arc<Page>>,
}

impl Pages {
    pub fn new(pages: Vec<Page>) -> Self {
        Self { current: pages.into_iter().map(Arc::new).collect(), spares: Vec::new() }
    }

    /// For pages that will all be written soon after a snapshot. Copying them takes a few milliseconds,
    /// but faulting in fresh memory for them can take fifty.
    #[must_use]
    pub fn with_spares(self) -> Self {
        Self {
            spares: self.current.iter().take(SPARES_MAX).map(|page| Arc::new(Page::clone(page))).collect(),
            ..self
        }
    }

    pub fn share(&self) -> Self {
        Self { current: self.current.clone(), spares: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.current.len()
    }

    pub fn push(&mut self, page: Page) {
        self.current.push(Arc::new(page));
    }

    /// Adds pages up to `len` that share one `page`, and so take no memory until they are written.
    pub fn extend_to(&mut self, len: usize, page: Page) {
        self.current.resize(len.max(self.len()), Arc::new(page));
    }

    /// Whether the page at `position` shares its memory with the one before.
    pub fn repeats(&self, position: usize) -> bool {
        position > 0 && Arc::ptr_eq(&self.current[position - 1], &self.current[position])
    }

    pub fn truncate(&mut self, pages: usize) {
        self.current.truncate(pages);
    }

    /// Empties a shared page, which saves its other holder from copying it.
    pub fn release(&mut self, position: usize) {
        self.current[position] = Arc::default();
    }

    pub fn get(&self, position: usize) -> &[u8] {
        &self.current[position]
    }

    pub fn get_mut(&mut self, position: usize) -> &mut [u8] {
        let page = &mut self.current[position];
        if !page.is_unique()
            && let Some(spare) = self.spares.get_mut(position)
            && let Some(bytes) = Arc::get_mut(spare)
        {
            bytes.copy_from_slice(page);
            std::mem::swap(page, spare);
        }
        &mut Arc::make_mut(page)[..]
    }
}
