//! Single recorded calls. The direct ones bypass the Rust client, which would hide a wrong answer by asking
//! another validator.

use std::time::Duration;

use switchyard_api::receipt_request::{Lookup, Scope};
use switchyard_api::{AccountsRequest, ReceiptReply, ReceiptRequest, Refusal, SubmitRequest};
use switchyard_client::{Error, Proofs};
use switchyard_types::{
    AccountId, Digest, Entry, Header, Height, Inclusion, Receipt, Submission, SubmissionId, Time,
    ValidatorId, encode, limits,
};
use tonic::{Response, Status};

use crate::record::{Answer, Event, Placement, Question, Read, Route, Write};
use crate::scene::Scene;

/// Longer than a pause, so that a question put to a paused validator is answered the moment it wakes.
const RESUBMIT_PAUSE: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(15);

impl Scene {
    pub fn api(&self, validator: ValidatorId) -> switchyard_client::Api {
        self.client.api(validator).expect("the validator is a member")
    }

    /// Like a payer, it sends the submission again for as long as that may settle.
    pub async fn submit_by_client(&self, submission: Submission, due: Time) {
        self.client.declare_unsent(submission.content.id);
        let result = loop {
            match self.client.submit(&submission, None).await {
                Err(error @ (Error::Unknown { .. } | Error::Unavailable { .. } | Error::Behind { .. }))
                    if self.recorder.since(due).length() < limits::ID_LATE_MAX =>
                {
                    let (submission, span, answer) =
                        (submission.clone(), self.recorder.since(due), client_failure(error));
                    self.recorder.note(Event::Write(Write {
                        submission,
                        route: Route::Abandoned,
                        span,
                        answer,
                    }));
                    tokio::time::sleep(RESUBMIT_PAUSE).await
                }
                result => break result,
            }
        };
        let answer = match result {
            Ok(receipt) => {
                self.note_finality(receipt.block_hash(), || self.client.export(&receipt).finality);
                let (height, index, outcomes) =
                    (receipt.height(), receipt.index(), receipt.outcomes().into());
                Answer::Receipt(Placement { height, block: receipt.block_hash(), index, outcomes })
            }
            Err(error) => client_failure(error),
        };
        let span = self.recorder.since(due);
        self.recorder.note(Event::Write(Write { submission, route: Route::Client, span, answer }));
    }

    pub async fn submit_at(&self, validator: ValidatorId, submission: &Submission) -> Answer {
        let (began, request) =
            (self.recorder.now(), SubmitRequest { submission: encode(submission).into(), known_epoch: 0 });
        let judge = |reply| self.receipt(reply, submission.content.id);
        let answer = answer_to(self.api(validator).submit(request), judge).await;
        let (route, span) = (Route::Direct(validator), self.recorder.since(began));
        let write = Write { submission: submission.clone(), route, span, answer: answer.clone() };
        self.recorder.note(Event::Write(write));
        answer
    }

    pub async fn read_at(&self, validator: ValidatorId, question: Question) -> Answer {
        let (began, mut api) = (self.recorder.now(), self.api(validator));
        let answer = match &question {
            Question::Balances { accounts, height } => {
                let request = AccountsRequest {
                    accounts: accounts.iter().map(|account| account.0).collect(),
                    height: height.map(|height| height.0),
                    without_proofs: accounts.len() > 2 || rand::random(),
                    ..AccountsRequest::default()
                };
                let balances = |reply: switchyard_api::AccountsReply| Answer::Balances {
                    height: Height(reply.height),
                    balances: reply.accounts.iter().map(|account| account.balance).collect(),
                };
                answer_to(api.get_accounts(request), balances).await
            }
            Question::Receipt { payer, id } => {
                let (scope, lookup) = (Some(Scope::Account(payer.0)), Some(Lookup::Id(id.0.to_vec().into())));
                let call =
                    api.get_receipt(ReceiptRequest { scope, lookup, part: 0, line: 0, known_epoch: 0 });
                answer_to(call, |reply| self.receipt(reply, *id)).await
            }
        };
        let (route, span) = (Route::Direct(validator), self.recorder.since(began));
        self.recorder.note(Event::Read(Read { question, route, span, answer: answer.clone() }));
        answer
    }

    pub async fn read_by_client(&self, accounts: Vec<AccountId>, height: Option<Height>) {
        let began = self.recorder.now();
        let read = match height {
            None => self.client.latest_accounts(&accounts).await,
            Some(_) => self.client.accounts(&accounts, height, Proofs::Checked).await,
        };
        let answer = read.map_or_else(client_failure, |read| Answer::Balances {
            height: read.height,
            balances: read.accounts.iter().map(|account| account.balance).collect(),
        });
        let (question, span) = (Question::Balances { accounts, height }, self.recorder.since(began));
        self.recorder.note(Event::Read(Read { question, route: Route::Client, span, answer }));
    }

    fn receipt(&self, reply: ReceiptReply, id: SubmissionId) -> Answer {
        let Ok(Receipt { finality, inclusion, .. }) = borsh::from_slice(&reply.receipt) else {
            return Answer::Garbled("the receipt cannot be decoded".into());
        };
        self.note_finality(crate::scene::plain_hash(&encode(&finality)), || finality.clone());
        let block = finality.header(inclusion.height).map(Header::hash);
        placed(inclusion, block, id)
    }
}

/// `block` is the hash of the header that came with the inclusion.
pub fn placed(inclusion: Inclusion, block: Option<Digest>, id: SubmissionId) -> Answer {
    let Inclusion { height, entry: Entry { submission, index, outcomes }, .. } = inclusion;
    match block {
        None => Answer::Garbled(format!("the receipt came without the header of block {height}")),
        Some(_) if submission.content.id != id => Answer::Garbled("the receipt is for another id".into()),
        Some(block) => Answer::Receipt(Placement { height, block, index, outcomes }),
    }
}

async fn answer_to<T>(
    call: impl Future<Output = Result<Response<T>, Status>>,
    judge: impl FnOnce(T) -> Answer,
) -> Answer {
    match tokio::time::timeout(PATIENCE, call).await {
        Ok(Ok(reply)) => judge(reply.into_inner()),
        Ok(Err(status)) => Refusal::from_status(&status).map_or(Answer::None, |refusal| refused(&refusal)),
        Err(_) => Answer::None,
    }
}

pub fn refused(refusal: &Refusal) -> Answer {
    Answer::Refused(refusal.cause().name())
}

fn client_failure(error: Error) -> Answer {
    match error {
        Error::Refused { cause, .. } => Answer::Refused(cause.name()),
        Error::Pruned { .. } | Error::MaybePruned { .. } => Answer::Refused("pruned".into()),
        Error::Behind { .. } => Answer::Refused("behind".into()),
        Error::Unavailable { .. } => Answer::Refused("unavailable".into()),
        _ => error.refusal_for_now().map_or(Answer::None, |cause| Answer::Refused(cause.name())),
    }
}
