//! The gateway's end of a stream's credit.

use switchyard_api::Answers;
use switchyard_door::{Credit, StreamId, Visitor};
use tokio::time::Instant;

use crate::Stage;
use crate::context::Context;

const _: () = assert!(switchyard_api::FIRST_CREDIT_BYTES == switchyard_door::FIRST_CREDIT_BYTES);

pub struct Lender<'a> {
    context: &'a Context,
    visitor: &'a Visitor,
    stream: StreamId,
    pub credit: Credit,
    /// Since when it has had no credit that it knows of.
    spent_since: Option<Instant>,
}

impl<'a> Lender<'a> {
    pub fn new(context: &'a Context, visitor: &'a Visitor, stream: StreamId) -> Self {
        Self { context, visitor, stream, credit: Credit::default(), spent_since: None }
    }

    /// Call it after each of the client's messages. True if the new grant should not wait for the next answer.
    pub fn has_news(&mut self) -> bool {
        self.context.admission_queue.grant(self.visitor, self.stream, &mut self.credit, true);
        if self.credit.is_spent() {
            self.spent_since.get_or_insert_with(Instant::now);
        }
        self.credit.is_worth_telling()
    }

    /// Adds the newest grant to a message, after which the stream `is_owed` further answers or not.
    pub fn stamp(&mut self, message: &mut Answers, is_owed: bool) {
        self.context.admission_queue.grant(self.visitor, self.stream, &mut self.credit, is_owed);
        (message.credit, message.height) = (self.credit.tell(), self.context.view.height().0);
        if let Some(since) = self.spent_since.take_if(|_| !self.credit.is_spent()) {
            (self.context.sources.observe)(Stage::Credit, since.elapsed());
        }
    }
}
