//! Closing a period on an idle chain. Only a later block proves that no more can fall within the period.

use std::time::SystemTime;

use switchyard_engine::Input;
use switchyard_types::{
    AccountId, Action, Batch, Content, SecretKey, Submission, SubmissionId, Terms, Timestamp, Transfer,
};
use tokio::time::Instant;

use crate::context::Context;
use crate::limits::CLOSING_INTERVAL;

/// Has an empty block made, if `end` has passed, or is just past the newest block, whose time may be ahead of the clock.
pub fn ask_for_block(context: &Context, end: Timestamp) {
    let now = Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let has_passed = end <= now || end.0 <= context.sources.reader.history().tip().time.0 + 1;
    let mut asked_at = context.turns.closed_at.lock();
    if !has_passed || asked_at.is_some_and(|asked_at| asked_at.elapsed() < CLOSING_INTERVAL) {
        return;
    }
    *asked_at = Some(Instant::now());
    // The id shows the asker's clock, which may bear out a leap of the validators'.
    let id = SubmissionId::new(end, &[0; 10]);
    // Any batch makes a block. This one's only submission has no payer, so it enters none and changes nothing.
    let (nobody, reference) = (AccountId(u32::MAX), format!("{} {}", context.config.me, now.0));
    let action = Action::Transfers(vec![Transfer { from: nobody, to: nobody, amount: 0, reference }]);
    let terms = Terms::of(context.view.handoffs().generation(&context.network));
    let content = Content { id, terms, name: None, action };
    let void = Submission::sign(&context.network, &SecretKey::from_seed(&[0; 32]), content);
    let batch = Batch::of(&[void]).ok().and_then(|batch| batch.check(&context.network));
    (context.sources.engine)(Input::Submit(batch.expect("the batch is well formed and signed")));
}
