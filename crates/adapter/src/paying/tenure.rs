//! The time during which this process alone can pay with its keys.
//!
//! A tenure begins at a block in whose state every key has the fence that this process has just raised, once the index has
//! that block. Its submissions sign those fences and that block's generation. So the tenures of all adapters follow each
//! other on the chain, and none of one's submissions is included after the next has begun.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures_util::{StreamExt, TryFutureExt, stream};
use parking_lot::Mutex;
use switchyard_client::{Error, Proofs};
use switchyard_types::limits::GUARDED_FENCES;
use switchyard_types::{
    Account, AccountId, AccountOrder, Action, CurrencyId, FormatVersion, Generation, Height, Terms,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::contest::{Contest, Fences};
use super::keys::KeyNumber;
use super::one_fence::{Institutions, SharedRaises, raised_fence};
use crate::books::index::Index;
use crate::problem::{Kind, Problem, Result, require};
use crate::service::Adapter;

const RAISES_AT_ONCE: usize = 2_000;
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
/// An adapter of release 0.8.0 looks for a successor every second, and answers as if it had none until then.
const NOTICE_TIME: Duration = Duration::from_secs(5);
/// Two adapters that start together can each get some of the fences. Pauses of different lengths let one get them all.
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
const SUPERSEDED: &str = "another adapter has taken over, or somebody has raised the fence of one of the keys. \
    This adapter pays no more until it is promoted or restarted";

#[derive(Clone)]
pub enum Phase {
    Starting,
    Paying(Arc<Tenure>),
    Refusing(Problem),
}

pub struct Tenure {
    pub generation: Generation,
    fences: Fences,
    pub institutions: Institutions,
    ending: watch::Sender<Option<Ending>>,
    /// A block that has all those fences.
    pub began: Height,
    /// By then any predecessor of release 0.8.0 has noticed this process.
    noticed: Option<Instant>,
    /// The keys whose devices have failed to sign, until they do again.
    pub silent_devices: Mutex<HashMap<KeyNumber, Problem>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    /// This process begins another tenure.
    Interrupted,
    /// It does not, or two adapters would shut out each other's payments by turns.
    Superseded,
}

impl Tenure {
    /// None for a key that no account had when the tenure began.
    pub fn terms(&self, key: KeyNumber) -> Option<Terms> {
        self.fences.get(&key).map(|fence| Terms { fence: Some(*fence), ..Terms::of(self.generation) })
    }

    pub fn require_signers(&self) -> Result<()> {
        self.require_a_fence()?;
        self.silent_devices.lock().values().next().cloned().map_or(Ok(()), Err)
    }

    /// Without one, the adapter cannot tell whether it has a successor.
    pub fn require_a_fence(&self) -> Result<()> {
        require!(
            !self.fences.is_empty(),
            WrongKey,
            "no account that adapter.toml names has its key, so list the present ones there"
        );
        Ok(())
    }

    pub fn end(&self, ending: Ending) {
        self.ending.send_modify(|first| *first = first.or(Some(ending)));
    }

    pub fn has_ended(&self) -> bool {
        self.ending.borrow().is_some()
    }

    pub async fn ended(&self) -> Ending {
        let ending = self.ending.subscribe().wait_for(Option::is_some).await.map(|ending| *ending);
        ending.ok().flatten().expect("the tenure holds the sender")
    }
}

impl Adapter {
    /// Waits while the adapter is starting.
    pub async fn tenure(&self) -> Result<Arc<Tenure>> {
        let mut phase = self.phase.subscribe();
        loop {
            match &*phase.borrow_and_update() {
                Phase::Paying(tenure) if !tenure.has_ended() => return Ok(tenure.clone()),
                Phase::Refusing(problem) => return Err(problem.clone()),
                _ => {}
            }
            phase.changed().await.expect("the adapter holds the sender");
        }
    }

    /// It does not wait.
    pub fn running_tenure(&self) -> Option<Arc<Tenure>> {
        match &*self.phase.borrow() {
            Phase::Paying(tenure) if !tenure.has_ended() => Some(tenure.clone()),
            _ => None,
        }
    }

    /// Whether version 5 is active. It then waits for fences that shut out all adapters of release 0.8.0, which would take
    /// the digests of that version for those of other messages.
    pub async fn has_left_0_8_behind(&self) -> Result<bool> {
        while self.client.has_reached(FormatVersion::V5) {
            let tenure = self.tenure().await?;
            if tenure.fences.values().all(|fence| *fence >= GUARDED_FENCES.start) {
                if let Some(noticed) = tenure.noticed.filter(|its| *its > Instant::now()) {
                    sleep_until(noticed).await;
                }
                return Ok(true);
            }
            tenure.end(Ending::Interrupted);
        }
        Ok(false)
    }

    /// Whether `tenure` has the fence of `key`. If not, and `account` has the key, a new tenure finds the fence by that account.
    pub async fn is_fenced(&self, tenure: &Tenure, key: KeyNumber, account: AccountId) -> Result<bool> {
        if tenure.fences.contains_key(&key) {
            return Ok(true);
        }
        let (key, (_, latest)) =
            (self.keys.get(key), Box::pin(self.client.latest_account(account, Proofs::Checked)).await?);
        if latest.key == key.public {
            *key.account.lock() = account;
            tenure.end(Ending::Interrupted);
        } else {
            self.accounts.forget_key(account);
        }
        Ok(false)
    }

    /// Whether `tenure` lasts now, by a proof of the fence of `key`. Without a `key` it looks at any one, and may miss
    /// a successor that has only some of them.
    pub async fn lasts(&self, tenure: &Tenure, key: Option<KeyNumber>) -> Result<bool> {
        let fenced = key.map_or(tenure.fences.iter().next(), |key| tenure.fences.get_key_value(&key));
        let Some((&number, &own)) = fenced else {
            return Ok(key.is_none() && !tenure.has_ended());
        };
        let key = self.keys.get(number);
        let account = *key.account.lock();
        let mut read =
            Box::pin(self.client.latest_account(account, Proofs::Checked)).await.map(|(_, its)| its);
        // An opening hides the key's own fence, which may show a successor from before it.
        let is_overtaken = |its: &Account| !tenure.institutions.contains_key(&number) && its.fence > own;
        if read.as_ref().is_ok_and(|its| its.institution.is_some() && !is_overtaken(its)) {
            read = Box::pin(self.client.fenced_accounts(&[account])).await.map(|read| read.accounts[0]);
        }
        let is_recovered = self.client.generation() != tenure.generation;
        match read.map(|account| (account.key == key.public).then(|| raised_fence(&account))) {
            Ok(Some(fence)) if fence > own => tenure.end(Ending::Superseded),
            // Its institution's record has been opened.
            Ok(Some(0)) => tenure.end(Ending::Interrupted),
            _ if is_recovered => tenure.end(Ending::Interrupted),
            Ok(None) => {
                *key.account.lock() = self.accounts.other_with(number, account).unwrap_or(account);
                tenure.end(Ending::Interrupted);
            }
            read => drop(read?),
        }
        Ok(!tenure.has_ended())
    }

    pub async fn keep_tenure(&self) -> Infallible {
        self.sender.finish_earlier_run().await;
        loop {
            self.await_promotion().await;
            self.pay_until_superseded().await;
            tracing::warn!("{SUPERSEDED}");
            self.note_tenure(None);
            self.readiness.note_look(Err(Kind::Superseded.because(SUPERSEDED)));
            self.phase.send_replace(Phase::Refusing(Kind::Superseded.because(SUPERSEDED)));
        }
    }

    async fn pay_until_superseded(&self) {
        let (mut reported, mut contest) = (None, Contest::default());
        loop {
            match self.begin_tenure(&mut contest).await {
                Ok(Some(tenure)) => {
                    match self.keys.all.len() - tenure.fences.len() {
                        0 => tracing::info!("ready to pay"),
                        unfenced => tracing::warn!(
                            "ready to pay, but {unfenced} of the keys are not those of the accounts that are named for them. \
                             Each is taken up once an account that has it pays"
                        ),
                    }
                    reported = None;
                    self.note_tenure(Some(&tenure.fences));
                    self.readiness.note_look(Ok(()));
                    self.phase.send_replace(Phase::Paying(tenure.clone()));
                    if self.watch(&tenure).await == Ending::Superseded {
                        break;
                    }
                    self.phase.send_replace(Phase::Starting);
                }
                Ok(None) => {}
                Err(problem) if problem.kind == Kind::Superseded => break,
                Err(problem) => {
                    // A gap has been reported already.
                    if reported.replace(problem.kind) != Some(problem.kind)
                        && problem.kind != Kind::HistoryMissing
                    {
                        tracing::warn!("not paying yet: {problem}");
                    }
                    let may_pass = matches!(problem.kind, Kind::Unavailable | Kind::Unknown)
                        || problem.kind.is_refusal();
                    self.phase.send_replace(if may_pass {
                        Phase::Starting
                    } else {
                        Phase::Refusing(problem)
                    });
                }
            }
            sleep(RETRY_PAUSE_MAX.mul_f64(rand::random())).await;
        }
    }

    async fn watch(&self, tenure: &Tenure) -> Ending {
        tokio::select! {
            ending = tenure.ended() => ending,
            never = self.keep_looking_for_a_successor(tenure) => match never {},
            never = self.keep_trying_devices(tenure) => match never {},
            never = self.keep_checking(tenure) => match never {},
            never = self.clock.keep_checking() => match never {},
        }
    }

    async fn keep_looking_for_a_successor(&self, tenure: &Tenure) -> Infallible {
        loop {
            sleep(WATCH_INTERVAL).await;
            self.lasts(tenure, None).await.ok();
            self.look_for_a_name().await.ok();
        }
    }

    /// A load balancer sends no payments to an adapter that is not ready, so those cannot show that a device is back.
    async fn keep_trying_devices(&self, tenure: &Tenure) -> Infallible {
        loop {
            sleep(WATCH_INTERVAL).await;
            let silent = Vec::from_iter(tenure.silent_devices.lock().keys().copied());
            for number in silent {
                let key = self.keys.get(number);
                // It is never sent, and could change nothing.
                let trial = Action::Account {
                    account: *key.account.lock(),
                    order: AccountOrder::RaiseFence { number: 1 },
                };
                let terms = tenure.terms(number).expect("it has tried to pay with the key");
                let signed = self.client.sign_with(terms, &*key.signer, None, trial).await;
                if !matches!(signed, Err(Error::Device { .. })) {
                    tenure.silent_devices.lock().remove(&number);
                }
            }
        }
    }

    /// None if a recovery or another adapter has come in between.
    async fn begin_tenure(&self, contest: &mut Contest) -> Result<Option<Arc<Tenure>>> {
        // An adapter that is still running goes on paying while this one catches up, and for good if this one cannot.
        self.read_fresh(Index::span).await?;
        let block_time = self.require_five_days().await?.block_time;
        self.read_unit(CurrencyId(0)).await?;
        let generation = self.client.generation();
        let guards = self.iso.has_banks() && self.client.has_reached(FormatVersion::V5);
        let (height, standing, institutions) = self.read_standing().await?;
        let (institutions, shared) =
            (&institutions, &SharedRaises::new(&institutions, &contest.raised, &standing));
        let raise = |number| async move {
            let key = self.keys.get(number);
            let account = *key.account.lock();
            let raised = match institutions.get(&number) {
                Some(institution) => return shared.raise(self, *institution).await,
                None if guards => self.client.guard_fence(&*key.signer, account).await,
                None => self.client.raise_fence(&*key.signer, account).await,
            };
            Ok(raised?.0.number)
        };
        if contest.has_had_tenure && !self.reach(generation, height).await? {
            return Ok(None);
        }
        require!(contest.enter(&standing, |fence| self.raises.has(fence)), Superseded, "{SUPERSEDED}");
        contest.may_follow_0_8 |= !contest.has_had_tenure
            && standing.values().any(|fence| (1..GUARDED_FENCES.start).contains(fence));
        let raised = raise_the_rest(&mut contest.raised, standing, raise).await;
        self.accounts.note_raise(self.client.epochs().current().version);
        raised?;
        let (height, fences, institutions) = self.read_standing().await?;
        // The earlier adapter may have paid from an account that it has just been given.
        self.look_for_records().await?;
        // The raises have just made a block, from which the network's time counts until the first check.
        self.clock.note_fresh_block();
        let has_begun = contest.wins(&fences)
            && self.reach(generation, height).await?
            && self.client.generation() == generation;
        if has_begun && !std::mem::replace(&mut contest.has_had_tenure, true) {
            self.raises.forget_up_to(height);
            contest.noticed = contest.may_follow_0_8.then(|| Instant::now() + NOTICE_TIME);
        }
        let (ending, silent_devices) = Default::default();
        Ok(has_begun.then(|| {
            let fences = std::mem::take(&mut contest.raised);
            let tenure = Tenure {
                generation,
                fences,
                institutions,
                ending,
                began: height,
                noticed: contest.noticed,
                silent_devices,
            };
            self.forget_dead_strays(&tenure, block_time);
            Arc::new(tenure)
        }))
    }

    /// The latest fences, all at one height. A key whose account has another by now is left out.
    pub(super) async fn read_fences(&self) -> Result<(Height, Fences)> {
        self.read_standing().await.map(|(height, fences, _)| (height, fences))
    }

    /// The same, and whose those are that are institutions'.
    async fn read_standing(&self) -> Result<(Height, Fences, Institutions)> {
        let ids = Vec::from_iter(self.keys.all.iter().map(|key| *key.account.lock()));
        let read = self.client.fenced_accounts(&ids).await?;
        let (mut fences, mut institutions) = (Fences::default(), Institutions::default());
        for ((number, key), account) in (0..).zip(&self.keys.all).zip(read.accounts) {
            if account.key == key.public {
                fences.insert(number, raised_fence(&account));
                institutions.extend(account.institution.map(|its| (number, its)));
            }
        }
        Ok((read.height, fences, institutions))
    }
}

/// Raises those of the `standing` fences that are not among the `raised`. One that fails does not stop the others.
async fn raise_the_rest<E, F: Future<Output = Result<u64, E>>>(
    raised: &mut Fences,
    mut standing: Fences,
    raise: impl Fn(KeyNumber) -> F,
) -> Result<(), E> {
    raised.retain(|key, fence| standing.get(key) == Some(fence));
    standing.retain(|key, _| !raised.contains_key(key));
    let raises = stream::iter(standing.into_keys()).map(|key| raise(key).map_ok(move |fence| (key, fence)));
    let results: Vec<_> = raises.buffer_unordered(RAISES_AT_ONCE).collect().await;
    raised.extend(results.iter().flatten().copied());
    results.into_iter().try_for_each(|result| result.map(drop))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn another_try_raises_only_the_fences_that_have_failed_or_have_been_overtaken() {
        let (mut raised, fences) = (Fences::default(), |all: [u64; 3]| Fences::from_iter((0..).zip(all)));
        let failing = async |key| if key == 1 { Err("busy") } else { Ok(10) };
        assert_eq!(raise_the_rest(&mut raised, fences([0, 0, 0]), failing).await, Err("busy"));
        raise_the_rest(&mut raised, fences([10, 0, 15]), async |_| Ok::<_, ()>(20)).await.unwrap();
        assert_eq!(raised, fences([10, 20, 20]));
    }
}
