//! The two ways in which one member can end an epoch. Each restarts whatever the validators keep by epoch.

use std::time::Duration;

use switchyard_types::{Action, MemberOrder, Rejoin, SecretKey, TestKey};

use super::{Lie, Metronome};
use crate::pen::Pen;

const GAP: Duration = Duration::from_millis(700);

/// A member must rest between its rejoins, so the liars take turns.
#[derive(Default)]
pub struct Rejoining(Metronome);

impl Lie for Rejoining {
    fn tick(&mut self, pen: &mut Pen) {
        let accomplices = pen.accomplices();
        let place = accomplices.iter().filter(|&&accomplice| accomplice < pen.cast.me).count();
        let has_turn = pen.epoch.config.number.0 as usize % (accomplices.len() + 1) == place;
        if has_turn && self.0.beats(pen.now, GAP / 4) {
            let rejoin = Rejoin { validator: pen.cast.me, nonce: pen.dice.number().into() };
            let batch = pen.batch(&pen.key.clone(), Action::Rejoin(rejoin));
            pen.offer(&pen.others(), batch);
        }
    }
}

/// Goes back and forth between its own key and a spare one. Under the spare key its engine signs nothing.
#[derive(Default)]
pub struct Rekeying(Metronome);

impl Lie for Rekeying {
    fn tick(&mut self, pen: &mut Pen) {
        if self.0.beats(pen.now, GAP) {
            let member = pen.cast.me;
            let has_own_key = pen.epoch.key_of(member) == Ok(&pen.key.public_key());
            let key = if has_own_key { SecretKey::from_seed(&pen.dice.bytes()) } else { pen.key.clone() };
            let order = MemberOrder::rekey_validator(&pen.network, member, &key);
            let batch =
                pen.batch(&pen.cast.keys.key(TestKey::Operator(member)), Action::Member { member, order });
            pen.offer(&pen.others(), batch);
        }
    }
}
