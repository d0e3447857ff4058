//! Makes the client's banking calls as a careful user would, and records what each has signed and told.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use switchyard_client::{Answered, Error, Hold, HoldAnswer, Job, Keys, LineResult, Payment, Proofs};
use switchyard_types::{
    AccountId, Action, Content, Currency, Deal, Height, HoldId, HoldState, LineRef, NetworkId, PublicKey,
    Scope, Submission, SubmissionId, Timestamp, Transfer, ValidatorId, limits,
};

use crate::record::{Answer, Call, Event, Failure, FinalLine, Inventory, Route, Told, Write};
use crate::scene::Scene;

const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Signs for one call, and records each submission before it can leave.
struct Pen {
    scene: Arc<Scene>,
    signed: Mutex<Vec<(Scope, SubmissionId)>>,
}

impl Keys for Pen {
    fn key_of(&self, actor: Scope) -> Option<PublicKey> {
        self.scene.test.key_of(actor)
    }

    fn sign_content(&self, network: &NetworkId, content: Content) -> Result<Submission, Error> {
        self.signed.lock().push((content.scope(), content.id));
        let (submission, recorder) = (self.scene.test.sign_content(network, content)?, &self.scene.recorder);
        let (route, span) = (Route::Signed, recorder.since(recorder.now()));
        recorder.note(Event::Write(Write {
            submission: submission.clone(),
            route,
            span,
            answer: Answer::None,
        }));
        Ok(submission)
    }
}

pub struct Teller(pub Arc<Scene>);

impl Teller {
    pub async fn pay(&self, job: &Job) -> Option<Payment> {
        let pay = |pen: Arc<Pen>| async move { self.0.client.pay(&*pen, job).await };
        let tell = |paid: &Payment| final_lines(job.action(), paid.results.iter().copied().map(Some));
        self.call_for(payers(job), pay, tell).await
    }

    pub async fn pay_list(&self, job: &Job) {
        let pay = |pen: Arc<Pen>| self.0.client.pay_list(pen, job);
        self.call_for(payers(job), pay, |paid| {
            final_lines(job.action(), paid.verdicts.iter().map(|line| line.result()))
        })
        .await;
    }

    pub async fn place(&self, label: &str, transfer: &Transfer, until: Timestamp) -> Option<Hold> {
        let place = |pen: Arc<Pen>| async move {
            self.0.client.place_hold(&*pen, label, transfer.clone(), until).await
        };
        let action = Action::Transfers(vec![transfer.clone()]);
        self.call_for(vec![transfer.from], place, |placed| {
            final_lines(&action, [Some(placed.payment.results[0])])
        })
        .await?
        .hold
    }

    /// A payee that `knows_line` answers without reading the hold first.
    pub async fn answer(&self, hold: Hold, answer: HoldAnswer, knows_line: bool) {
        let line = || knows_line.then(|| super::transfer(hold.payer, hold.payee, hold.amount).into());
        let send =
            |pen: Arc<Pen>| async move { self.0.client.answer_hold(&*pen, hold.id, line(), answer).await };
        let end = match answer {
            HoldAnswer::Accept(part) => HoldState::Accepted { amount: part.unwrap_or(hold.amount) },
            HoldAnswer::Reject(reason) => HoldState::Rejected { reason },
        };
        self.call(send, |&Answered { outcome, repeat, .. }| Told::Answered {
            hold: hold.id,
            end,
            outcome,
            repeat,
        })
        .await;
    }

    pub async fn act(&self, deal: &Deal, party: AccountId, joins: bool) {
        let act = |pen: Arc<Pen>| async move {
            match joins {
                true => self.0.client.join_deal(&*pen, deal, party).await,
                false => self.0.client.cancel_deal(&*pen, deal, party).await,
            }
        };
        self.call(act, |&Answered { outcome, repeat, .. }| Told::Acted {
            deal: deal.clone(),
            party,
            outcome,
            repeat,
        })
        .await;
    }

    pub async fn raise_fence(&self, account: AccountId) -> Option<switchyard_client::Fence> {
        let raise = |pen: Arc<Pen>| async move { Ok(self.0.client.raise_fence(&*pen, account).await?.0) };
        self.call(raise, |fence| Told::FenceRaised(fence.number)).await
    }

    pub async fn read_hold(&self, id: HoldId) {
        let read = |_| async move {
            match self.0.client.hold(id).await {
                Err(Error::UnknownHold { .. }) => Ok(None),
                found => Ok(Some(found?.state)),
            }
        };
        self.call(read, |&state| Told::Hold { id, state }).await;
    }

    pub async fn read_deal(&self, deal: &Deal) {
        let tell = |status: &switchyard_client::DealStatus| Told::Deal {
            deal: deal.clone(),
            state: status.state,
            joined: status.joined.clone(),
        };
        self.call(|_| self.0.client.deal(deal), tell).await;
    }

    pub async fn read_accounts(&self, ids: &[AccountId]) {
        let tell = |read: &switchyard_client::Accounts| Told::Accounts {
            height: read.height,
            accounts: ids.iter().copied().zip(read.accounts.iter().copied()).collect(),
        };
        self.call(|_| self.0.client.latest_accounts(ids), tell).await;
    }

    /// Reads the currencies, and has the issuers resume those that a rollback has paused.
    pub async fn resume_currencies(&self) {
        let read = self.call(|_| self.0.client.currencies(), |read| Told::Currencies(read.clone())).await;
        for currency in read.unwrap_or_default() {
            let Currency { paused: true, issuer: Some(issuer), .. } = currency else { continue };
            let resume = |pen: Arc<Pen>| async move { self.0.client.resume_currency(&*pen, issuer).await };
            self.call(resume, |_| Told::Lines(Vec::new())).await;
        }
    }

    /// `height` must be recent, and nobody may be issuing, since supplies can be read only as they are now.
    pub async fn take_inventory(&self, validator: ValidatorId, height: Height) {
        let (client, ids) =
            (&self.0.client.only(validator), &Vec::from_iter((0..self.0.test.accounts).map(AccountId)));
        let take = |_| async move {
            let (open, currencies) =
                (client.open_holds(validator, height).await?, client.currencies().await?);
            let accounts = client.accounts(ids, Some(height), Proofs::Skipped).await?.accounts;
            Ok(Inventory { validator, height, accounts, open, currencies })
        };
        self.call(take, |inventory| Told::Inventory(inventory.clone())).await;
    }

    async fn call<T, F>(&self, attempt: impl Fn(Arc<Pen>) -> F, tell: impl Fn(&T) -> Told) -> Option<T>
    where
        F: Future<Output = Result<T, Error>>,
    {
        self.call_for(Vec::new(), attempt, tell).await
    }

    /// Makes the call again until it has an answer, for as long as an id lives. It records every attempt.
    async fn call_for<T, F>(
        &self,
        payers: Vec<AccountId>,
        attempt: impl Fn(Arc<Pen>) -> F,
        tell: impl Fn(&T) -> Told,
    ) -> Option<T>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (recorder, first) = (&self.0.recorder, self.0.recorder.now());
        loop {
            let (began, pen) =
                (recorder.now(), Arc::new(Pen { scene: self.0.clone(), signed: Mutex::default() }));
            let result = Box::pin(attempt(pen.clone())).await;
            let told = result.as_ref().map_or_else(failure, &tell);
            let is_open = matches!(told, Told::Failed { kind: Failure::Unsent | Failure::Unknown, .. });
            let signed = pen.signed.lock().clone();
            recorder.note(Event::Call(Call {
                span: recorder.since(began),
                payers: payers.clone(),
                signed,
                told,
            }));
            if !is_open || recorder.since(first).length() > limits::ID_LATE_MAX {
                return result.ok();
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

fn payers(job: &Job) -> Vec<AccountId> {
    job.action().lines().filter(LineRef::waits_in_a_pause).map(LineRef::actor).collect()
}

fn failure(error: &Error) -> Told {
    let kind = match error {
        Error::Refused { .. } | Error::Rejected { .. } | Error::UnknownHold { .. } => Failure::Refused,
        Error::Unknown { .. } => Failure::Unknown,
        _ => Failure::Unsent,
    };
    Told::Failed { kind, message: error.to_string() }
}

fn final_lines(asked: &Action, results: impl IntoIterator<Item = Option<LineResult>>) -> Told {
    let tell = |(line, result): (LineRef, Option<LineResult>)| {
        let LineResult { outcome, height, index, id, scope, position, repeat, .. } = result?;
        Some(FinalLine {
            transfer: line.transfer.clone(),
            key: (scope, id),
            position,
            height,
            index,
            outcome,
            repeat,
        })
    };
    Told::Lines(asked.lines().zip(results).filter_map(tell).collect())
}
