//! The epoch's certificates: those that wait to be committed, and recent ones, by which a fork would show.

use std::collections::{BTreeMap, VecDeque};

use switchyard_types::*;

use crate::budget::{RECENT_CERTIFICATES_MAX, WAITING_CERTIFICATES_MAX};

#[derive(Default)]
pub struct Certificates {
    /// Beyond the anchor.
    ahead: BTreeMap<Sequence, Certificate>,
    /// The newest that have been committed, oldest first.
    recent: VecDeque<Certificate>,
}

impl Certificates {
    /// One that certifies another proposal at the seal's sequence, or another block at its height.
    pub fn rival_of(&self, seal: &Statement) -> Option<&Certificate> {
        self.ahead.values().chain(&self.recent).find(|Certificate { statement: known, .. }| {
            let rival_block = matches!((known.claim, seal.claim),
                (Claim::Block { height, hash, .. }, Claim::Block { height: its, hash: other, .. }) if height == its && hash != other);
            rival_block || (known.slot.sequence == seal.slot.sequence && known.subject != seal.subject)
        })
    }

    /// False if so many lower ones are waiting that it is not kept.
    pub fn add(&mut self, certificate: &Certificate) -> bool {
        let sequence = certificate.statement.slot.sequence;
        self.ahead.entry(sequence).or_insert_with(|| certificate.clone());
        self.ahead.len() <= WAITING_CERTIFICATES_MAX
            || self.ahead.pop_last().is_some_and(|(dropped, _)| dropped != sequence)
    }

    pub fn lowest(&self) -> Option<Statement> {
        self.ahead.values().next().map(|lowest| lowest.statement)
    }

    /// Panics if there is none.
    pub fn commit_lowest(&mut self) -> Certificate {
        let (_, lowest) = self.ahead.pop_first().expect("a commit has a certificate");
        if self.recent.len() == RECENT_CERTIFICATES_MAX {
            self.recent.pop_front();
        }
        self.recent.push_back(lowest.clone());
        lowest
    }
}
