//! Carries out the engine's `Output::Write`s, many to a sync.

use std::sync::Arc;

use switchyard_store::{Disk, Log, StoreError};
use switchyard_types::Record;

pub struct Writer {
    log: Log,
    disk: Arc<dyn Disk>,
    ticket: Option<u64>,
    /// The engine stands still, short of the log's end. It signs nothing, and only its evidence is of any use.
    stands_still: bool,
}

impl Writer {
    pub(crate) fn new(log: Log, disk: Arc<dyn Disk>, stands_still: bool) -> Self {
        Self { log, disk, ticket: None, stands_still }
    }

    pub fn append(&mut self, records: &[Record], ticket: Option<u64>) -> Result<(), StoreError> {
        self.ticket = ticket.or(self.ticket);
        for record in
            records.iter().filter(|record| !self.stands_still || matches!(record, Record::Evidence(_)))
        {
            if let Record::Commit(commit) = record
                && let Some(next) = commit.headers().next_back().and_then(|last| last.next_epoch.as_ref())
            {
                crate::version::note(&*self.disk, next.version)?;
            }
            self.log.append(std::slice::from_ref(record))?;
        }
        Ok(())
    }

    /// Writes all that has been appended. If any of it had a ticket, syncs and returns the newest.
    pub fn finish(&mut self) -> Result<Option<u64>, StoreError> {
        if self.ticket.is_some() { self.log.sync() } else { self.log.flush() }?;
        Ok(self.ticket.take())
    }
}
