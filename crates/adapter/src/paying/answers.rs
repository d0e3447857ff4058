//! Lets a key's answers to holds share a submission. Holds come a block at a time, and so do their answers. Each would
//! otherwise cost a signature here, and its check and a receipt at the validators.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::future::join_all;
use parking_lot::Mutex;
use switchyard_client::{Client, Keys};
use switchyard_types::{Action, Line, Outcome};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::keys::KeyNumber;
use super::sender::SUBMISSION_LINES_MAX;
use crate::service::Adapter;

/// So long an answer waits for others.
const GATHERING: Duration = Duration::from_micros(500);

type Waiting = (Line, oneshot::Sender<Outcome>);

#[derive(Default)]
pub struct Answers(Arc<Mutex<HashMap<KeyNumber, Vec<Waiting>>>>);

impl Adapter {
    /// None if the submission has failed as a whole, which may be the fault of another line.
    pub async fn answer_with_others(&self, key: KeyNumber, line: Line) -> Option<Outcome> {
        let (reply, outcome) = oneshot::channel();
        let begin = || {
            let (all, client, signer) =
                (self.answers.0.clone(), self.client.clone(), self.keys.get(key).signer.clone());
            tokio::spawn(async move {
                sleep(GATHERING).await;
                let mut waiting = all.lock().remove(&key).unwrap_or_default().into_iter();
                let groups =
                    std::iter::repeat_with(|| Vec::from_iter(waiting.by_ref().take(SUBMISSION_LINES_MAX)));
                join_all(
                    groups.take_while(|group| !group.is_empty()).map(|group| send(&client, &*signer, group)),
                )
                .await;
            });
            Vec::new()
        };
        self.answers.0.lock().entry(key).or_insert_with(begin).push((line, reply));
        outcome.await.ok()
    }
}

async fn send(client: &Client, signer: &dyn Keys, group: Vec<Waiting>) {
    let (lines, replies): (Vec<_>, Vec<_>) = group.into_iter().unzip();
    if let Ok(receipt) =
        client.pay_unnamed(signer, client.terms(), &Action::Lines(lines), &[], |_| Ok(())).await
    {
        for (reply, outcome) in replies.into_iter().zip(receipt.outcomes()) {
            reply.send(*outcome).ok();
        }
    }
}
