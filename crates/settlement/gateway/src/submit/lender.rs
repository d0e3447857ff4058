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
    /// The last grant that the client has been sent.
    told: u64,
    /// Since when it has had no credit that it knows of.
    spent_since: Option<Instant>,
}

impl<'a> Lender<'a> {
    pub fn new(context: &'a Context, visitor: &'a Visitor, stream: StreamId) -> Self {
        let credit = Credit::default();
        Self { context, visitor, stream, told: credit.granted(), credit, spent_since: None }
    }

    /// Call it after each of the client's messages. True if a message of its own would double what the client may send.
    pub fn has_news(&mut self) -> bool {
        self.context.door.grant(self.visitor, self.stream, &mut self.credit, true);
        let (untold_bytes, unused_bytes) =
            ((self.credit.granted() - self.told) as usize, self.credit.unused_bytes());
        if untold_bytes >= unused_bytes {
            self.spent_since.get_or_insert_with(Instant::now);
        }
        unused_bytes > 0 && untold_bytes > unused_bytes / 2
    }

    /// Adds the newest grant to a message, after which the stream `is_owed` further answers or not.
    pub fn stamp(&mut self, message: &mut Answers, is_owed: bool) {
        self.context.door.grant(self.visitor, self.stream, &mut self.credit, is_owed);
        self.told = self.credit.granted();
        (message.credit, message.height) = (self.told, self.context.view.height().0);
        if let Some(since) = self.spent_since.take_if(|_| self.credit.unused_bytes() > 0) {
            (self.context.sources.observe)(Stage::Credit, since.elapsed());
        }
    }
}
