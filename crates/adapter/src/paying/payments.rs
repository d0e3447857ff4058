//! Paying once under a key.

use std::sync::Arc;
use std::time::Duration;

use switchyard_client::Confirmation;
use switchyard_types::{AccountId, Action, Line, Operation, Outcome, Timestamp, Transfer};

use super::claims::Subject;
use super::keys::KeyNumber;
use super::mark::Mark;
use super::requests::OpenRequest;
use super::sender::Included;
use super::tenure::Tenure;
use super::unpaid::{Age, Failure, Question, Sought};
use crate::books::booked::Booked;
use crate::books::index::Index;
use crate::books::payment::Payment;
use crate::books::recall::KeyLife;
use crate::books::resolver::Found;
use crate::caller::Caller;
use crate::config::HISTORY_DAYS;
use crate::money::Unit;
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;
use crate::tag::Tag;

pub struct Paid {
    pub payment: Payment,
    /// An earlier request has made it.
    pub is_repeat: bool,
    /// That of the payment's submission, if this request has got one.
    pub receipt: Option<Arc<Confirmation>>,
}

/// What the sender of a payment knows beyond its line.
#[derive(Clone, Copy)]
pub struct Conditions<'a> {
    /// The payer and the payee of the payment that it returns, which may be former accounts of the same banks.
    pub original: Option<[AccountId; 2]>,
    pub mark: Option<Mark>,
    /// No block that is dated later may hold the line.
    pub not_after: Option<Timestamp>,
    /// A hold lasts for so long from its signing, but not beyond `not_after`.
    pub hold_life: Option<Duration>,
    /// It is asked during the tenure that signs the line, when the index has all that other adapters have paid.
    pub is_unused: &'a (dyn Fn() -> Result<bool> + Sync),
}

impl Adapter {
    /// Has `line` included, unless the caller has used its key before. The line has been [stamped](Tag::stamp), and `unit` is
    /// that of its payer.
    pub async fn pay(
        self: &Arc<Self>,
        (caller, request): (&Caller, OpenRequest),
        line: &Line,
        unit: Unit,
        hold_life: Option<Duration>,
    ) -> Result<Paid, Failure> {
        let (key, life) = (Tag::key_of(&line.detail).expect("the line has been stamped"), KeyLife::ForGood);
        let conditions =
            Conditions { original: None, mark: None, not_after: None, hold_life, is_unused: &|| Ok(true) };
        let paid = self.pay_if(caller, line, unit, life, conditions).await;
        drop(request);
        let refusal = match paid {
            // A conflict shows the key to be used up on the chain.
            Err(problem) if problem.kind.is_refusal() && problem.kind != Kind::Conflict => problem,
            paid => return Ok(paid?),
        };
        let question = Question {
            caller,
            keys: vec![key],
            payers: &[line.transfer.from],
            age: Age::OfHolds(Some(line)),
        };
        let look = || async { Ok(Sought::or(self.earlier(caller, key, life, line).await?, refusal.clone())) };
        let payment = Box::pin(self.find_or_rule_out(Some(question), look)).await?;
        Ok(Paid { payment, is_repeat: true, receipt: None })
    }

    /// As [`Self::pay`], but a refusal speaks only for this call.
    pub async fn pay_if(
        self: &Arc<Self>,
        caller: &Caller,
        line: &Line,
        unit: Unit,
        life: KeyLife,
        conditions: Conditions<'_>,
    ) -> Result<Paid> {
        let key = Tag::key_of(&line.detail).expect("the line has been stamped");
        let mut signings = Vec::new();
        loop {
            let mut claims = vec![self.claims.take(Subject::Key(key)).await?];
            // Only a look-up during the tenure shows that the key is unused.
            let licence = async {
                self.outlast_strays(key).await?;
                let (tenure, signing_key) = self.licence(caller, line.transfer.from, unit).await?;
                Result::<_>::Ok((
                    tenure,
                    signing_key,
                    self.require_history(&[line.transfer.from], Some(line)).await?,
                ))
            };
            let licence = licence.await;
            if licence.is_err() || self.is_used(key, life, |payer| caller.lists(payer)).await? {
                drop(claims);
                if let Some(payment) = Box::pin(self.earlier(caller, key, life, line)).await? {
                    let is_repeat = !signings.contains(&payment.first.id);
                    return Ok(Paid { payment, is_repeat, receipt: None });
                }
                licence?;
                continue;
            }
            let (tenure, signing_key, unread) = licence?;
            if !self.still_reaches(unread) {
                continue;
            }
            caller.require_may_pay(unit.decimal(line.transfer.amount), unit)?;
            require!(
                (conditions.is_unused)()?,
                Unknown,
                "another payment has come in between. Send the request again"
            );
            if let Some(original) = line.detail.tag.filter(|_| line.detail.is_return).map(Tag) {
                claims.push(self.claims.take(Subject::ReturnsOf(original)).await?);
                self.outlast_strays(original).await?;
                self.require_returnable(original, conditions.original, &line.transfer, unit).await?;
            }
            let (now, mut line) = (self.clock.now(), line.clone());
            if let (Operation::Hold { until }, Some(life)) =
                (&mut line.detail.operation, conditions.hold_life)
            {
                *until = conditions.not_after.map_or(now + life, |deadline| deadline.min(now + life));
            }
            let is_in_time = conditions.not_after.is_none_or(|deadline| now <= deadline);
            require!(is_in_time, TooLate, "its time limit has passed");
            // A caller that has given up may have been told since that no payment is on its way.
            require!(
                caller.is_waiting(),
                Unavailable,
                "the request's connection was closed before it was signed"
            );
            if let Some(Included { booked, receipt }) = self
                .send(caller, (tenure, signing_key), (line.clone(), now), &conditions, claims, &mut signings)
                .await?
            {
                if booked.outcome == Outcome::Paused {
                    let cause = Box::pin(self.client.explain_pause(line.as_ref())).await;
                    return Err(Kind::Paused.because(format!("{cause}. Send the same request later")));
                }
                return Ok(Paid {
                    payment: Payment { first: booked, end: None },
                    is_repeat: false,
                    receipt: Some(receipt),
                });
            }
        }
    }

    /// What it takes to pay from an account. The index then has all that any other adapter has paid from it.
    pub(super) async fn licence(
        &self,
        caller: &Caller,
        from: AccountId,
        unit: Unit,
    ) -> Result<(Arc<Tenure>, KeyNumber)> {
        loop {
            let tenure = self.tenure().await?;
            let is_unchanged = self.unit_named(caller, from, unit.code()).await? == unit;
            require!(is_unchanged, Unavailable, "a recovery has changed the currency of account {from}");
            // The fences say nothing of an adapter that had the account under another key after this tenure began.
            let (key, since) = self.key_for(caller, from).await?;
            match since {
                _ if !self.is_fenced(&tenure, key, from).await? => {}
                _ if !self.has_fence_of(&tenure, key, from).await? => {}
                Some(height) if !self.reach_key(tenure.generation, from, key, height).await? => {
                    if self.client.generation() != tenure.generation {
                        tenure.ended().await;
                    }
                }
                _ => return Ok((tenure, key)),
            }
        }
    }

    async fn require_returnable(
        &self,
        original: Tag,
        between: Option<[AccountId; 2]>,
        transfer: &Transfer,
        unit: Unit,
    ) -> Result<()> {
        let &Transfer { from, to, amount, .. } = transfer;
        // If the return's own two accounts have a payment with this tag, the return counts against that.
        let least = |index: &Index, others: &[Booked]| {
            let former = between
                .filter(|its| *its != [to, from])
                .map(|[payer, payee]| index.returnable(original, payer, payee, others));
            Ok(index
                .returnable(original, to, from, others)?
                .into_iter()
                .chain(former.transpose()?.flatten())
                .min())
        };
        let mut left = self.read_fresh(|index| least(index, &[])).await?.ok_or_else(|| {
            Kind::NotFound
                .because(format!("the adapter knows no settled payment {original} from {to} to {from}"))
        })?;
        if amount > left {
            let accounts = [[to, from], between.unwrap_or([to, from])];
            let [others, unknown] = Box::pin(self.returns_of_others(original, accounts)).await?;
            left = least(&self.index, &others)?.unwrap_or(0);
            require!(
                amount <= left || least(&self.index, &[others, unknown].concat())? < Some(amount),
                Unknown,
                "a return has this tag, and the adapter cannot tell of which payment it is. See your statements"
            );
        }
        require!(
            amount <= left,
            ExceedsOriginal,
            "only {} {} is left to return",
            unit.show(left),
            unit.code()
        );
        Ok(())
    }

    /// The caller's payment from `payer` under `key`.
    pub async fn payment(&self, caller: &Caller, key: Tag, payer: AccountId) -> Result<Payment, Failure> {
        let find =
            || async { self.find_sent(key, KeyLife::ForGood, |its| its == payer, |_| true).await?.only() };
        if self.is_used(key, KeyLife::ForGood, |its| its == payer).await?
            && let Some(payment) = find().await?
        {
            return Ok(payment);
        }
        let question = Question { caller, keys: vec![key], payers: &[payer], age: Age::OfHolds(None) };
        self.find_or_rule_out(Some(question), || async { Ok(Sought::or(find().await?, never_sent())) }).await
    }

    /// By the index as it is, which may lack the newest blocks.
    async fn is_used(&self, key: Tag, life: KeyLife, payers: impl Fn(AccountId) -> bool) -> Result<bool> {
        let traces = self.index.traces(key, life, payers, |_| true)?;
        Ok(self.follow_traces(traces, |_| true).await?.best().is_some())
    }

    /// The final payment of `payers` under `key` whose first line `fits`.
    pub async fn find_sent(
        &self,
        key: Tag,
        life: KeyLife,
        payers: impl Fn(AccountId) -> bool,
        fits: impl Fn(&Booked) -> bool,
    ) -> Result<Found> {
        let traces = self.read_fresh(|index| index.traces(key, life, &payers, &fits)).await?;
        self.follow_traces(traces, fits).await
    }

    /// The payment that `line` repeats. It fails if the caller has used `key` for another.
    async fn earlier(
        &self,
        caller: &Caller,
        key: Tag,
        life: KeyLife,
        line: &Line,
    ) -> Result<Option<Payment>> {
        let is_its_payer = |payer| payer == line.transfer.from;
        let is_its_line = |booked: &Booked| is_same(&booked.line, line);
        // The same line is looked for last, so that it does not pass for another if it comes between the reads.
        let read = |index: &Index| {
            Ok([
                index.traces(key, life, |payer| caller.lists(payer), |_| true)?,
                index.traces(key, life, is_its_payer, |_| true)?,
                index.traces(key, life, is_its_payer, is_its_line)?,
            ])
        };
        let ([callers, payers, same], gap) = self.read_up_to_gap(read).await?;
        let same = self.follow_traces(same, is_its_line).await?.any();
        // Any other result may have changed in the gap.
        if let Some(gap) = gap {
            return same.filter(|its| its.is_settled()).map(Some).ok_or(gap);
        }
        let is_taken = match &same {
            None => self.follow_traces(callers, |_| true).await?.best().is_some(),
            // A rejection says that nothing was paid, and somebody may have paid by hand since, with other details.
            Some(same) if same.is_rejected() => self
                .follow_traces(payers, |_| true)
                .await?
                .any()
                .is_some_and(|payment| !payment.is_rejected()),
            Some(_) => false,
        };
        require!(!is_taken, Conflict, "another payment has this key or UETR, so this one was not made");
        Ok(same)
    }
}

pub fn never_sent() -> Problem {
    Kind::NotFound.because(format!(
        "no payment of the last {HISTORY_DAYS} days has this key or UETR, and none is on its way"
    ))
}

/// A repeat of a hold has a later deadline, and the first one stands.
pub fn is_same(first: &Line, repeat: &Line) -> bool {
    let action = |line: &Line| Action::Lines(vec![line.clone()]).without_deadlines().into_owned();
    action(first) == action(repeat)
}
