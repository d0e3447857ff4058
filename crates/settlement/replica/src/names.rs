//! Reads of the book of names. They may wait for the disk, but hold no lock on the ledger meanwhile.

use switchyard_ledger::{BookRecord, Ledger, NameKey, Names, ReadError, Unreadable};
use switchyard_types::{Height, Scope};

use crate::Reader;

/// The names as of one certified height, so that all the actors of a submission show it or none does.
pub struct CertifiedNames<'a> {
    reader: &'a Reader,
    height: Height,
}

impl Reader {
    pub fn names(&self) -> Result<CertifiedNames<'_>, ReadError> {
        let height = self.with_ledger(|ledger| ledger.live().map(|ledger| ledger.certified().height))?;
        Ok(CertifiedNames { reader: self, height })
    }
}

impl CertifiedNames<'_> {
    pub fn height(&self) -> Height {
        self.height
    }

    fn with_ledger<T: Send + 'static>(&self, read: impl FnOnce(&Ledger) -> T + Send + 'static) -> T {
        self.reader.with_ledger(|ledger| read(ledger.live().expect("an upgrade is never undone")))
    }
}

impl Names for CertifiedNames<'_> {
    fn records(&self, keys: &[NameKey]) -> Result<Vec<BookRecord>, Unreadable> {
        let keys = keys.to_vec();
        let mut records = self.with_ledger(move |ledger| ledger.recall(&keys)).records()?;
        records.retain(|record| !matches!(record, BookRecord::Cut(later) if later.cut.height > self.height));
        Ok(records)
    }

    fn is_history_unknown(&self, scope: Scope) -> bool {
        self.with_ledger(move |ledger| ledger.is_history_unknown(scope))
    }
}
