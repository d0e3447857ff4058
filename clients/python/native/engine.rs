//! The calls of `Client` and `AsyncClient`. Each checks its arguments, and returns a [`Call`] for either to wait for.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use switchyard_client::{Client, Error, HoldAnswer, Holder, Network, Options, Proofs};
use switchyard_types::{Currency, Digest, Lookup, Scope, SubmissionId, ValidatorId, limits};

use crate::arguments::{self, *};
use crate::call::{Answer, Call, answer, plain};
use crate::confirmation::Saved;
use crate::errors::detached;
use crate::feed::{self, Feed, Wanted};
use crate::lines::{self, action};
use crate::network::{self, PyKey};
use crate::paying::{self, Unnamed, job};
use crate::runtime::{OfRuntime, runtime};
use crate::session::Session;
use crate::submission::{self, Draft, PySubmission, named};
use crate::{Object, banking, values};

/// Longer timeouts count as this, so that no deadline overflows.
const TIMEOUT_MAX: Duration = Duration::from_secs(365 * 86_400);
/// The longest that entering `async with` waits for a network that does not answer.
const CONNECT_WAIT_MAX: Duration = Duration::from_secs(2);

#[pyclass(frozen, module = "switchyard._native")]
pub struct Engine {
    network: Network,
    validator: OnceLock<ValidatorId>,
    /// Without it, the client asks that validator alone.
    cross_check: bool,
    timeout: Duration,
    session: Mutex<Option<OfRuntime<Arc<Session>>>>,
}

impl Engine {
    fn session(&self) -> PyResult<Arc<Session>> {
        let runtime = runtime()?;
        let mut session = self.session.lock();
        if let Some(session) = &*session {
            return Ok(Arc::clone(session));
        }
        let _entered = runtime.enter();
        let validator = self.validator.get().copied();
        let unnamed = || invalid("a client without `cross_check` needs a `validator`");
        let only = (!self.cross_check).then(|| validator.ok_or_else(unnamed)).transpose()?;
        let client = Client::new(self.network.clone(), Options { only, timeout: self.timeout });
        let client = client.map(|client| match validator {
            // It may be a newcomer of whom the client has yet to hear.
            Some(validator) => client.starting_at(validator).unwrap_or(client),
            None => client,
        });
        Ok(Arc::clone(session.insert(OfRuntime::new(Session::new(client.map_err(invalid)?, self.timeout)))))
    }

    /// A client that asks one validator, and was not told which, takes that of the first account that it meets.
    fn meet(&self, scope: Scope) {
        let member = match scope {
            _ if self.cross_check => None,
            Scope::Account(account) => self.network.member_of(account),
            Scope::Member(member) => Some(member),
        };
        if let Some(member) = member {
            self.validator.get_or_init(|| member);
        }
    }

    fn set_signed_off(&self, key: &PyKey, account: &Object, is_off: bool) -> PyResult<Call> {
        let (key, account) = (key.key.clone(), arguments::account(account)?);
        self.call(move |session| async move {
            let receipt = session.client.set_signed_off(&key, account, is_off).await?;
            Ok(plain(receipt.map(|receipt| session.confirmation(receipt, false))))
        })
    }

    fn holder(&self, account: Option<&Object>, member: Option<&Object>) -> PyResult<Holder> {
        let (holder, scope) = match (
            account.map(arguments::account).transpose()?,
            member.map(arguments::member).transpose()?,
        ) {
            (Some(account), None) => (Holder::Account(account), Scope::Account(account)),
            (None, Some(member)) if member.index() < limits::VALIDATORS_MAX => {
                (Holder::Member(member), Scope::Member(member))
            }
            (None, Some(member)) => return Err(invalid(format!("there is no member {member}"))),
            _ => return Err(invalid("give either an account or a member")),
        };
        self.meet(scope);
        Ok(holder)
    }

    fn wanted(
        &self,
        holder: Holder,
        from: &Object,
        until: Option<&Object>,
        last_block: Option<&Object>,
    ) -> PyResult<Wanted> {
        let (from, until) = (height(from)?, until.map(height).transpose()?);
        Ok(Wanted {
            holder,
            from,
            until,
            last_block: last_block.map(bookmark).transpose()?,
            only_credits: false,
        })
    }

    fn answer_hold(
        &self,
        key: &PyKey,
        hold: &Object,
        placed: Option<&Object>,
        answer: HoldAnswer,
    ) -> PyResult<Call> {
        let (key, id, placed) = (key.key.clone(), Digest(array(hold)?), placed.map(lines::line).transpose()?);
        self.call(move |session| async move {
            Ok(banking::answered(&session, session.client.answer_hold(&key, id, placed, answer).await?))
        })
    }

    fn call<F>(&self, work: impl FnOnce(Arc<Session>) -> F + Clone + Send + 'static) -> PyResult<Call>
    where
        F: Future<Output = Result<Answer, Error>> + Send,
    {
        Ok(self.session()?.call(work))
    }
}

fn proofs(proved: bool) -> Proofs {
    if proved { Proofs::Checked } else { Proofs::Skipped }
}

#[pymethods]
impl Engine {
    #[new]
    fn new(
        network: &Object,
        validator: Option<&Object>,
        timeout_seconds: f64,
        cross_check: bool,
    ) -> PyResult<Self> {
        let (network, validator) = (network::network(network)?, validator.map(member).transpose()?);
        let validators = network.newest_addresses().len();
        if let Some(validator) = validator.filter(|validator| validator.index() >= validators) {
            return Err(invalid(Error::NoSuchValidator { validator, validators }));
        }
        let timeout = Duration::try_from_secs_f64(timeout_seconds.clamp(f64::MIN, TIMEOUT_MAX.as_secs_f64()))
            .map_err(|_| invalid(format!("{timeout_seconds} is not a timeout")))?;
        let validator = validator.map(OnceLock::from).unwrap_or_default();
        Ok(Self { network, validator, cross_check, timeout, session: Mutex::default() })
    }

    fn close(&self) {
        if let Some(session) = self.session.lock().take().filter(|_| runtime().is_ok()) {
            session.close();
        }
    }

    /// Learns the generation, so that the first `sign` need not block an event loop for it.
    fn connect(&self) -> PyResult<Call> {
        let wait = CONNECT_WAIT_MAX.min(self.timeout);
        self.call(move |session| async move {
            session.client.with_timeout(wait).learn_generation().await;
            Ok(plain(None::<bool>))
        })
    }

    #[pyo3(signature = (key, transfers, name, terms, cut, /))]
    fn sign(
        &self,
        key: &PyKey,
        transfers: &Object,
        name: Option<&Object>,
        terms: Option<&Object>,
        cut: Option<&Object>,
    ) -> PyResult<PySubmission> {
        let (terms, action) = (submission::terms(terms)?, action(transfers)?);
        let (name, action) = match (name, cut) {
            (Some(label), _) => named(label, action, cut).map(|(name, action)| (Some(name), action))?,
            (None, None) => (None, action),
            (None, Some(_)) => return Err(invalid("only a job with a name can be cut")),
        };
        if action.weight() > 0 {
            self.meet(action.scope());
        }
        let session = self.session()?;
        detached(transfers.py(), || Draft::new(&session.client, terms, key, name, action))
            .map(PySubmission::from)
    }

    /// Sends these very bytes until they have a receipt. They settle at most once, so the call is safe to repeat.
    fn submit(&self, submission: &PySubmission) -> PyResult<Call> {
        let draft = submission.draft().clone();
        self.meet(draft.content().scope());
        self.call(|session| paying::submit(session, draft.into_signed()))
    }

    /// `submit` for each, all at once and far more cheaply. Once all have ended, it returns their confirmations in order, or raises
    /// the first error, which concerns only its own submission. One that breaks a limit is `Refused` as `malformed`.
    /// With `return_exceptions`, each error takes its submission's place instead.
    #[pyo3(signature = (submissions, *, return_exceptions=false))]
    fn submit_all(&self, submissions: &Object, return_exceptions: bool) -> PyResult<Call> {
        let drafts: Arc<[_]> =
            each(submissions, |one| Ok(one.cast::<PySubmission>()?.get().draft().clone()))?.into();
        drafts.first().into_iter().for_each(|first| self.meet(first.content().scope()));
        self.call(
            move |session| async move { Ok(paying::submit_all(session, drafts, return_exceptions).await) },
        )
    }

    /// Pays up to 2,000 lines, or gives an order, exactly once. After any error or crash, make the same call again.
    #[pyo3(signature = (key, lines, name, *, terms=None))]
    fn pay(&self, key: &PyKey, lines: &Object, name: &Object, terms: Option<&Object>) -> PyResult<Call> {
        let (key, job) = (key.key.clone(), job(lines, name, terms)?);
        self.call(|session| async move {
            Ok(paying::payment(&session, &job, session.client.pay(&key, &job).await?))
        })
    }

    /// As `pay`, for any number of lines, payers and keys. It raises `Unfinished` unless every line is final.
    #[pyo3(signature = (keys, lines, name, *, terms=None))]
    fn pay_list(
        &self,
        keys: &Object,
        lines: &Object,
        name: &Object,
        terms: Option<&Object>,
    ) -> PyResult<Call> {
        let (keys, job) = (paying::keys(keys)?, job(lines, name, terms)?);
        self.call(|session| async move {
            let keys = paying::signer(&session.client, keys, &job).await?;
            Ok(paying::list_payment(&session, &job, session.client.pay_list(keys, &job).await?))
        })
    }

    /// Tries the refused lines of a final payment once more, and gives each line's newest result. If a release before 0.7.0
    /// ran the payment, it raises `ValueError` until `checked_unpaid` states that no other name has paid those lines. If the
    /// first try is from before version 4 and is pruned, `checked_groups` must state that no line of a linked group is left out.
    #[pyo3(signature = (key, lines, name, *, terms=None, checked_unpaid=false, checked_groups=false))]
    fn retry(
        &self,
        key: &PyKey,
        lines: &Object,
        name: &Object,
        terms: Option<&Object>,
        checked_unpaid: bool,
        checked_groups: bool,
    ) -> PyResult<Call> {
        let (key, job) = (
            key.key.clone(),
            job(lines, name, terms)?.checked_unpaid(checked_unpaid).checked_groups(checked_groups),
        );
        self.call(|session| async move {
            Ok(paying::payment(&session, &job, session.client.retry(&key, &job).await?))
        })
    }

    /// As `retry`, for a job of `pay_list`.
    #[pyo3(signature = (keys, lines, name, *, terms=None, checked_unpaid=false, checked_groups=false))]
    fn retry_list(
        &self,
        keys: &Object,
        lines: &Object,
        name: &Object,
        terms: Option<&Object>,
        checked_unpaid: bool,
        checked_groups: bool,
    ) -> PyResult<Call> {
        let (keys, job) = (
            paying::keys(keys)?,
            job(lines, name, terms)?.checked_unpaid(checked_unpaid).checked_groups(checked_groups),
        );
        self.call(|session| async move {
            let keys = paying::signer(&session.client, keys, &job).await?;
            Ok(paying::list_payment(&session, &job, session.client.retry_list(keys, &job).await?))
        })
    }

    /// The results of a job's first try, or None unless all its lines are final. It sends nothing.
    fn payment(&self, lines: &Object, name: &Object) -> PyResult<Call> {
        let job = job(lines, name, None)?;
        self.call(|session| async move {
            let found = session.client.payment(&job).await?;
            Ok(found.map_or_else(|| plain(None::<bool>), |found| paying::payment(&session, &job, found)))
        })
    }

    /// Pays exactly once without a name. `signings` are all that `keep` has ever stored for this payment.
    #[pyo3(signature = (key, lines, signings, keep, *, terms=None))]
    fn pay_unnamed(
        &self,
        key: &PyKey,
        lines: &Object,
        signings: &Object,
        keep: Py<PyAny>,
        terms: Option<&Object>,
    ) -> PyResult<Call> {
        let signings = each(signings, |one| Ok(one.cast::<PySubmission>()?.get().signed(one.py()).clone()))?;
        let (key, terms, action) = (key.key.clone(), submission::terms(terms)?, action(lines)?);
        Ok(Unnamed { key, terms, action, signings, keep: Arc::new(keep) }.call(self.session()?))
    }

    /// Raises the fence of the key that owns `account`, and returns the new number. Nothing that has signed a lower one can
    /// be included afterwards.
    fn raise_fence(&self, key: &PyKey, account: &Object) -> PyResult<Call> {
        let (key, account) = (key.key.clone(), arguments::account(account)?);
        self.call(move |session| async move {
            Ok(plain(u128::from(session.client.raise_fence(&key, account).await?.0)))
        })
    }

    /// Finds an earlier submission. Under a name, it is the one that holds this `line` of the payer's, counted from 0.
    #[pyo3(signature = (payer, id_or_name, *, line=None))]
    fn receipt(&self, payer: &Object, id_or_name: &Object, line: Option<&Object>) -> PyResult<Call> {
        let line = line.map(|line| whole(line, "the number of a line")).transpose()?;
        let lookup = match (text(id_or_name), uuid(id_or_name)) {
            (Ok(label), _) => Lookup::Line { label, line: line.unwrap_or(0) },
            (_, Ok(id)) if line.is_none() => Lookup::Id(SubmissionId(id)),
            (_, Ok(_)) => return Err(invalid("only a name takes a `line`")),
            _ => return Err(invalid(format!("{id_or_name:?} is neither a UUID nor a name"))),
        };
        let scope = Scope::Account(account(payer)?);
        self.meet(scope);
        self.call(move |session| paying::receipt(session, scope, lookup))
    }

    /// Proves the receipt in the file at `path` again, so that it holds under this client's checkpoint, whatever keys have been
    /// replaced. It replaces the file, unless `to` names another.
    #[pyo3(signature = (path, *, to=None))]
    fn renew_receipt_file(&self, path: PathBuf, to: Option<PathBuf>) -> PyResult<Call> {
        let (saved, to) = (Saved::read(&path)?, to.unwrap_or(path));
        self.call(move |session| saved.clone().renew(session, to.clone()))
    }

    /// What has become of the submission with this `id`, whose first line is `actor`'s. Unless `proved`, a status other than
    /// `expired` is the word of the validator of that account's member.
    #[pyo3(signature = (actor, id, *, proved=true))]
    fn payment_status(&self, actor: &Object, id: &Object, proved: bool) -> PyResult<Call> {
        let (actor, id) = (account(actor)?, SubmissionId(uuid(id)?));
        self.meet(Scope::Account(actor));
        self.call(move |session| async move {
            let status = session.client.payment_status(actor, id, proofs(proved)).await?;
            Ok(answer(move |py| values::payment_status(py, &status)))
        })
    }

    /// `payment_status` for each pair of an actor and an id, in their order.
    #[pyo3(signature = (payments, *, proved=true))]
    fn payment_statuses(&self, payments: &Object, proved: bool) -> PyResult<Call> {
        let query = |pair: &Object| {
            let (actor, id): (Object, Object) =
                pair.extract().map_err(|_| unfit(pair, "an actor and an id"))?;
            Ok((account(&actor)?, SubmissionId(uuid(&id)?)))
        };
        let queries = each(payments, query)?;
        queries.first().into_iter().for_each(|(actor, _)| self.meet(Scope::Account(*actor)));
        self.call(move |session| async move {
            let statuses = session.client.payment_statuses(&queries, proofs(proved)).await;
            let statuses = statuses.into_iter().collect::<Result<Vec<_>, _>>()?;
            Ok(answer(move |py| {
                values::tuple(py, statuses.iter().map(|its| values::payment_status(py, its)))
            }))
        })
    }

    /// What the account can spend. It is as fresh as `account`, and costs far less.
    #[pyo3(signature = (number, *, proved=true))]
    fn balance(&self, number: &Object, proved: bool) -> PyResult<Call> {
        let id = account(number)?;
        self.meet(Scope::Account(id));
        self.call(move |session| async move {
            Ok(plain(session.client.latest_balance(id, proofs(proved)).await?.1))
        })
    }

    /// `balance` for each, in their order. They may be of different heights.
    #[pyo3(signature = (numbers, *, proved=true))]
    fn balances(&self, numbers: &Object, proved: bool) -> PyResult<Call> {
        let ids = each(numbers, account)?;
        ids.first().into_iter().for_each(|first| self.meet(Scope::Account(*first)));
        self.call(move |session| async move {
            let balances = session.client.latest_balances(&ids, proofs(proved)).await;
            let balances = balances.into_iter().map(|its| Ok(its?.1)).collect::<Result<Vec<_>, Error>>()?;
            Ok(answer(move |py| PyTuple::new(py, balances).map(Bound::into_any)))
        })
    }

    /// The account after the block at `height`, or else in a state that covers every receipt that anyone holds.
    /// Unless `proved`, the latest state is the word of the validator of the account's member.
    #[pyo3(signature = (number, height=None, *, proved=true))]
    fn account(&self, number: &Object, height: Option<&Object>, proved: bool) -> PyResult<Call> {
        let (id, height) = (account(number)?, height.map(arguments::height).transpose()?);
        self.meet(Scope::Account(id));
        self.call(move |session| async move {
            let (_, account) = match height {
                Some(_) => session.client.account(id, height).await?,
                None => session.client.latest_account(id, proofs(proved)).await?,
            };
            Ok(answer(move |py| values::account(py, account)))
        })
    }

    /// As `account`, for any number of accounts at one height.
    #[pyo3(signature = (numbers, height=None))]
    fn accounts(&self, numbers: &Object, height: Option<&Object>) -> PyResult<Call> {
        let (ids, height) = (each(numbers, account)?, height.map(arguments::height).transpose()?);
        self.call(move |session| async move {
            let accounts = session.client.accounts(&ids, height, Proofs::Checked).await?.accounts;
            Ok(answer(|py| {
                values::tuple(py, accounts.into_iter().map(|account| values::account(py, account)))
            }))
        })
    }

    /// The height of the newest final block.
    fn height(&self) -> PyResult<Call> {
        self.call(|session| async move { Ok(plain(session.client.latest_header().await?.height.0)) })
    }

    /// The eight bytes that a `Content` must give to be included now. Every recovery changes them.
    fn generation(&self) -> PyResult<Call> {
        self.call(|session| async move {
            session.client.latest_header().await?;
            Ok(plain(session.client.generation().mark().0))
        })
    }

    /// The hash of a final block, for a feed that is to start there.
    fn block_hash(&self, height: &Object) -> PyResult<Call> {
        let height = Some(arguments::height(height)?).filter(|height| height.0 > 0);
        let height = height.ok_or_else(|| invalid("the first block is block 1"))?;
        self.call(move |session| async move { Ok(plain(session.client.block(height).await?.hash.0)) })
    }

    /// Each gain of `account`, or of any account of `member`, as its block becomes final.
    #[pyo3(signature = (from_height, until_height=None, *, account=None, member=None, last_block=None))]
    fn credits(
        &self,
        from_height: &Object,
        until_height: Option<&Object>,
        account: Option<&Object>,
        member: Option<&Object>,
        last_block: Option<&Object>,
    ) -> PyResult<Feed> {
        let wanted = self.wanted(self.holder(account, member)?, from_height, until_height, last_block)?;
        Ok(Feed::new(self.session()?, Wanted { only_credits: true, ..wanted }))
    }

    /// As `credits`, with debits, holds and refusals too.
    #[pyo3(signature = (from_height, until_height=None, *, account=None, member=None, last_block=None))]
    fn feed(
        &self,
        from_height: &Object,
        until_height: Option<&Object>,
        account: Option<&Object>,
        member: Option<&Object>,
        last_block: Option<&Object>,
    ) -> PyResult<Feed> {
        let wanted = self.wanted(self.holder(account, member)?, from_height, until_height, last_block)?;
        Ok(Feed::new(self.session()?, wanted))
    }

    /// The rows from `since_us` on and before `until_us`, or up to now. They are checked to add up to the balances.
    #[pyo3(signature = (since_us, until_us=None, *, account=None, member=None))]
    fn statement(
        &self,
        since_us: &Object,
        until_us: Option<&Object>,
        account: Option<&Object>,
        member: Option<&Object>,
    ) -> PyResult<Call> {
        let (holder, since, until) =
            (self.holder(account, member)?, time(since_us)?, until_us.map(time).transpose()?);
        self.call(move |session| async move { feed::statement(&session.client, holder, since, until).await })
    }

    /// The latest state of the hold with this id.
    fn hold(&self, hold: &Object) -> PyResult<Call> {
        let id = Digest(array(hold)?);
        self.call(move |session| async move { session.client.hold(id).await.map(banking::hold) })
    }

    /// Takes `amount`, or else all of the hold, with the payee's key. Giving the line that `placed` it saves two reads.
    #[pyo3(signature = (key, hold, amount=None, *, placed=None))]
    fn accept_hold(
        &self,
        key: &PyKey,
        hold: &Object,
        amount: Option<&Object>,
        placed: Option<&Object>,
    ) -> PyResult<Call> {
        self.answer_hold(key, hold, placed, HoldAnswer::Accept(amount.map(arguments::amount).transpose()?))
    }

    /// Frees the hold with the payee's key. The `reason` is four capitals or digits, such as `AC04`.
    #[pyo3(signature = (key, hold, reason, *, placed=None))]
    fn reject_hold(
        &self,
        key: &PyKey,
        hold: &Object,
        reason: &Object,
        placed: Option<&Object>,
    ) -> PyResult<Call> {
        self.answer_hold(key, hold, placed, HoldAnswer::Reject(arguments::reason(reason)?))
    }

    /// A new deal, from what each account gains. It sends nothing. Store the deal, since a second call makes another.
    fn make_deal(&self, parties: &Object, until_us: &Object) -> PyResult<Call> {
        let pairs =
            parties.call_method0("items").map_err(|_| unfit(parties, "a mapping of accounts to amounts"))?;
        let (parties, until) = (each(&pairs, lines::party)?, time(until_us)?);
        self.call(move |session| async move {
            let deal = session.client.make_deal(parties, until).await?;
            Ok(answer(move |py| lines::deal_object(py, &deal)))
        })
    }

    /// The deal's latest state.
    fn deal(&self, deal: &Object) -> PyResult<Call> {
        let deal = lines::deal(deal)?;
        self.call(|session| async move { session.client.deal(&deal).await.map(banking::deal) })
    }

    /// Joins as `account`. The outcome is `held` until the last party has joined, and then `settled`.
    fn join_deal(&self, key: &PyKey, deal: &Object, account: &Object) -> PyResult<Call> {
        let (key, deal, party) = (key.key.clone(), lines::deal(deal)?, arguments::account(account)?);
        self.call(move |session| async move {
            Ok(banking::answered(&session, session.client.join_deal(&key, &deal, party).await?))
        })
    }

    /// Ends a deal that has not settled, as any of its parties.
    fn cancel_deal(&self, key: &PyKey, deal: &Object, account: &Object) -> PyResult<Call> {
        let (key, deal, party) = (key.key.clone(), lines::deal(deal)?, arguments::account(account)?);
        self.call(move |session| async move {
            Ok(banking::answered(&session, session.client.cancel_deal(&key, &deal, party).await?))
        })
    }

    /// The latest state of every currency, by its number.
    fn currencies(&self) -> PyResult<Call> {
        self.call(|session| async move { session.client.currencies().await.map(banking::currencies) })
    }

    /// A motion to add a currency, or to give it a new issuer: an account of the member `issuer` under the public `key`. It sends nothing.
    #[pyo3(signature = (code, issuer, key, *, exponent=None, existing_money=false))]
    fn propose_currency(
        &self,
        code: &Object,
        issuer: &Object,
        key: &Object,
        exponent: Option<&Object>,
        existing_money: bool,
    ) -> PyResult<Call> {
        self.holder(None, Some(issuer))?;
        let (code, issuer, key): (_, _, [u8; 32]) = (text(code)?, member(issuer)?, array(key)?);
        let exponent = exponent.map_or(Ok(2), |places| whole(places, "a number of decimal places"))?;
        self.call(move |session| async move {
            let (number, generation) =
                (session.client.latest_header().await?.motions, session.client.generation());
            let currency =
                Currency::number_for(&session.client.currencies().await?, &code, exponent, existing_money);
            Ok(answer(move |py| {
                let fields =
                    (generation.0.0, number, currency.map_err(invalid)?.0, code, exponent, issuer.0, key);
                values::class!(py, CurrencyMotion).call1(fields)
            }))
        })
    }

    /// Lets the issuer's currency move again after an accepted rollback. None if it is not paused.
    fn resume_currency(&self, key: &PyKey, issuer: &Object) -> PyResult<Call> {
        let (key, issuer) = (key.key.clone(), account(issuer)?);
        self.call(move |session| async move {
            let receipt = session.client.resume_currency(&key, issuer).await?;
            Ok(plain(receipt.map(|receipt| session.confirmation(receipt, false))))
        })
    }

    /// The latest record of every institution, by its number.
    fn institutions(&self) -> PyResult<Call> {
        self.call(|session| async move { session.client.registry().await.map(banking::institutions) })
    }

    /// Whether the overseer has stopped the account's debits, and whether its credits. Both are stopped for an institution
    /// whose sponsor has retired without a successor.
    fn restriction(&self, account: &Object) -> PyResult<Call> {
        let account = arguments::account(account)?;
        self.call(move |session| async move {
            session.client.restriction_on(account).await.map(|its| plain((its.debits, its.credits)))
        })
    }

    /// Has other banks reject instant payments to the institution of this settlement account. None if they do already.
    fn sign_off(&self, key: &PyKey, account: &Object) -> PyResult<Call> {
        self.set_signed_off(key, account, true)
    }

    /// Takes instant payments again. None if the institution has not signed off.
    fn sign_on(&self, key: &PyKey, account: &Object) -> PyResult<Call> {
        self.set_signed_off(key, account, false)
    }
}
