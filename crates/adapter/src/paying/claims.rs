//! Lets one request at a time work on a subject. Whoever holds a claim finds all that was done before in the database.

use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::problem::{Result, require};
use crate::tag::Tag;

/// It bounds the memory of payments under way, and how far the index can fall behind them.
const CLAIMS_MAX: usize = 200_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Key(Tag),
    /// It is claimed after the key of the return, so no two requests wait for each other.
    ReturnsOf(Tag),
    Delivery(Tag),
    /// An ISO 20022 message whose copy is kept. It is claimed before any key.
    Message(Tag),
}

/// Dropping a subject's sender wakes those who wait. Most subjects never need one.
#[derive(Clone, Default)]
pub struct Claims(Arc<Mutex<HashMap<Subject, Option<watch::Sender<()>>>>>);

pub struct Claim(Claims, Subject);

impl Claims {
    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    pub async fn take(&self, subject: Subject) -> Result<Claim> {
        loop {
            let mut release = {
                let held = &mut *self.0.lock();
                require!(
                    held.len() < CLAIMS_MAX,
                    Unavailable,
                    "the adapter has {CLAIMS_MAX} payments under way"
                );
                match held.entry(subject) {
                    Entry::Occupied(claim) => claim.into_mut().get_or_insert_default().subscribe(),
                    Entry::Vacant(free) => {
                        free.insert(None);
                        return Ok(Claim(self.clone(), subject));
                    }
                }
            };
            release.changed().await.ok();
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}
