//! Decides that nothing was paid. A bank pays again after `RJCT`, `NOOR`, 404 or 422, so each of those is written from an
//! [`Unpaid`], which only [`Inquiry::verdict`] makes.
//!
//! A payment that the index lacks is unpaid if all this holds:
//!
//! 1. No request that came before the end of the proof can still sign under its keys, and nothing that was signed under them is open.
//! 2. The fences are proved after the request came, and that tenure lasts. So no other adapter has one on its way.
//! 3. The index has reached that proof, covers the time in which the payment may have been made, and only then lacks it.
//!
//! A payee signs nothing, so it is told that nothing has come by rule 3 alone. A payment that the ledger or its payee has
//! rejected has used up its key, and one rule is enough:
//!
//! 4. The index has synced the rejection. A rollback may take it off the chain, and then nothing else keeps the key used.
//!
//! This module does no I/O. It says what it [needs](Need) next, and [the adapter](super::unpaid) fetches that.

use switchyard_types::{Generation, Height, Timestamp};

#[cfg(test)]
mod simulation;

/// That nothing was paid, and why.
#[derive(Debug)]
pub struct Unpaid<Reason = ()>(Reason);

impl<Reason> Unpaid<Reason> {
    pub fn because<Other>(self, reason: Other) -> Unpaid<Other> {
        Unpaid(reason)
    }

    pub fn reason(&self) -> &Reason {
        &self.0
    }

    pub fn into_reason(self) -> Reason {
        self.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Matter {
    /// A payment that the caller may have sent.
    Sent,
    /// One that may have come to the caller.
    Received,
    /// One that a block has rejected.
    Rejected,
    /// A transaction that its own message has twice. The first has a status of its own, and the second is never signed.
    Duplicate,
}

/// A block that was the newest after the request came.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Proof {
    pub generation: Generation,
    pub height: Height,
    /// The first block of the tenure whose fences it has shown.
    pub tenure: Option<Height>,
}

/// The index, just before a look-up that has found nothing.
#[derive(Clone, Copy, Debug)]
pub(super) struct Look {
    pub generation: Generation,
    pub tip: Height,
    /// It had every block after this time, and the payment cannot be older.
    pub unread: Timestamp,
}

/// The adapter at the moment of the verdict.
#[derive(Clone, Copy, Debug)]
pub(super) struct Present {
    pub generation: Generation,
    /// The first block of the running tenure.
    pub tenure: Option<Height>,
    /// The time after which the index has every block. None while it lacks any keys.
    pub unread: Option<Timestamp>,
    /// A submission under the keys has outlasted its tenure, and may still be included.
    pub has_stray: bool,
    /// The rejection is on the disk.
    pub is_synced: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Need {
    /// Give up the keys' claims, and get a new [`Proof`].
    Proof,
    /// Outlast the open requests, claim the keys until the verdict, and outlast their strays.
    Quiet,
    /// Look the payment up, once the index has reached the proof.
    Look(Proof),
    Sync,
}

/// What has been learnt for one request. Each step counts only if it has followed the one before.
pub(super) struct Inquiry {
    matter: Matter,
    proof: Option<Proof>,
    is_quiet: bool,
    look: Option<Look>,
}

impl Inquiry {
    pub fn new(matter: Matter) -> Self {
        Self { matter, proof: None, is_quiet: false, look: None }
    }

    pub fn proved(&mut self, proof: Proof) {
        *self = Self { proof: Some(proof), ..Self::new(self.matter) };
    }

    pub fn quieted(&mut self) {
        (self.is_quiet, self.look) = (true, None);
    }

    pub fn looked(&mut self, look: Look) {
        self.look = Some(look);
    }

    pub fn verdict(&self, present: &Present) -> Result<Unpaid, Need> {
        match self.matter {
            Matter::Sent => {
                let proof = self.fenced_proof(present)?;
                self.require_quiet(present)?;
                self.require_look(proof, present)?;
            }
            Matter::Received => self.require_look(self.current_proof(present)?, present)?,
            Matter::Rejected if !present.is_synced => return Err(Need::Sync),
            Matter::Rejected | Matter::Duplicate => {}
        }
        Ok(Unpaid(()))
    }

    /// Rule 1.
    fn require_quiet(&self, present: &Present) -> Result<(), Need> {
        if self.is_quiet && !present.has_stray { Ok(()) } else { Err(Need::Quiet) }
    }

    /// Rule 2.
    fn fenced_proof(&self, present: &Present) -> Result<Proof, Need> {
        let proof = self.current_proof(present)?;
        if proof.tenure.is_some() && proof.tenure == present.tenure { Ok(proof) } else { Err(Need::Proof) }
    }

    fn current_proof(&self, present: &Present) -> Result<Proof, Need> {
        self.proof.filter(|proof| proof.generation == present.generation).ok_or(Need::Proof)
    }

    /// Rule 3.
    fn require_look(&self, proof: Proof, present: &Present) -> Result<(), Need> {
        let counts = |look: Look| {
            look.generation == proof.generation
                && look.tip >= proof.height
                && present.unread.is_some_and(|unread| unread <= look.unread)
        };
        if self.look.is_some_and(counts) { Ok(()) } else { Err(Need::Look(proof)) }
    }
}
