//! Keeps up two chains. Half the honest validators see rival proposals and votes, and one sees both votes.

use switchyard_engine::wire::Message;
use switchyard_types::{Digest, ValidatorId};

use super::Lie;
use super::rivals::Rivals;
use crate::pen::Pen;

#[derive(Default)]
pub struct Equivocate(Rivals);

impl Lie for Equivocate {
    fn say(&mut self, pen: &mut Pen, to: &[ValidatorId], truth: Message) {
        let made_up = |subject: Digest| Digest(subject.0.map(|byte| !byte));
        let lie = self.0.restate(pen, &truth, |rival| rival.time = rival.time.next(), made_up);
        let Some(lie) = lie else { return pen.send(to, &truth) };
        let honest = pen.honest();
        let is_deceived = |peer: &ValidatorId| honest.binary_search(peer).is_ok_and(|place| place % 2 == 1);
        let (mut deceived, others): (Vec<_>, Vec<_>) = to.iter().copied().partition(is_deceived);
        deceived.extend(others.iter().filter(|&peer| *peer == honest[0]));
        pen.send(&others, &truth);
        pen.send(&deceived, &lie);
    }
}
