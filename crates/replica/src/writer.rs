//! Carries out the engine's `Output::Write`s, many to a sync.

use switchyard_store::{Log, StoreError};
use switchyard_types::Record;

pub struct Writer {
    log: Log,
    ticket: Option<u64>,
}

impl Writer {
    pub(crate) fn new(log: Log) -> Self {
        Self { log, ticket: None }
    }

    pub fn append(&mut self, records: &[Record], ticket: Option<u64>) -> Result<(), StoreError> {
        self.ticket = ticket.or(self.ticket);
        self.log.append(records)
    }

    /// Writes all that has been appended. If any of it had a ticket, syncs and returns the newest.
    pub fn finish(&mut self) -> Result<Option<u64>, StoreError> {
        if self.ticket.is_some() { self.log.sync() } else { self.log.flush() }?;
        Ok(self.ticket.take())
    }
}
