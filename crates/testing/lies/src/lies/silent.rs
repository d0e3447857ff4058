//! Keeps its links up and takes its clients' submissions, and neither speaks nor listens.

use switchyard_engine::wire::Message;
use switchyard_types::ValidatorId;

use super::Lie;
use crate::pen::Pen;

pub struct Silent;

impl Lie for Silent {
    fn hear(&mut self, _: &mut Pen, _: ValidatorId, _: Message) -> Option<Message> {
        None
    }

    fn say(&mut self, _: &mut Pen, _: &[ValidatorId], _: Message) {}
}
