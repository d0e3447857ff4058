//! Validators that run the production engine, but rewrite what it sends and sign the result again.

mod attacks;
mod equivocator;
mod mutator;
mod overheard;
mod scrambler;

pub use attacks::{Starved, double_voter, forger, mute, truthful, withholder};
pub use equivocator::equivocator;
pub use mutator::{garble, mutate, mutator};
pub use overheard::Overheard;
pub use scrambler::scrambler;
use switchyard_engine::wire::Message;
use switchyard_types::{
    EpochChain, EpochNumber, SecretKey, Signature, Signers, Statement, ValidatorId, Vote,
};

use crate::Dice;

/// Given a recipient and what the engine would send it, returns what to send instead.
pub type Liar = Box<dyn FnMut(&mut Pen, ValidatorId, Message) -> Vec<Message>>;

/// All that a liar has: its own key, and what anyone could have overheard.
pub struct Pen<'a> {
    pub me: ValidatorId,
    /// In the eyes of its engine.
    pub leader: Option<ValidatorId>,
    pub key: &'a SecretKey,
    pub epochs: &'a EpochChain,
    pub overheard: &'a Overheard,
    pub dice: &'a mut Dice,
}

impl Pen<'_> {
    /// Signs as if the era will last, if `epoch` has not begun.
    pub fn sign(&self, epoch: EpochNumber, statement: Statement) -> Vote {
        let epoch = self.epochs.signers(epoch).unwrap_or_else(|_| Signers::clone(self.epochs.current()));
        epoch.sign(self.me, self.key, statement).into_inner()
    }

    /// Changes each of the liar's own statements in `message`, and signs those that differ.
    pub fn restate(&mut self, message: &mut Message, mut change: impl FnMut(&mut Self, &mut Statement)) {
        let mut restate = |pen: &mut Self, epoch, statement: &mut Statement, signature: &mut Signature| {
            let before = *statement;
            change(pen, statement);
            if *statement != before {
                *signature = pen.sign(epoch, *statement).signature;
            }
        };
        let me = self.me;
        match message {
            Message::Vote { epoch, statement, signature, .. } => restate(self, *epoch, statement, signature),
            Message::Note { epoch, note, .. } => {
                for vote in note.votes.iter_mut().filter(|vote| vote.signer == me) {
                    restate(self, *epoch, &mut vote.statement, &mut vote.signature);
                }
            }
            _ => {}
        }
    }
}
