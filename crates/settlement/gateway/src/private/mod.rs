//! What an institution may see: its own accounts, and the lines to which it is a party.
//!
//! [`Private`] is a second implementation of the whole API, so a new call does not compile until it has a rule there. Each rule
//! treats a stranger's account as it treats one that does not exist.

mod replies;
mod service;

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use switchyard_api::{Cause, Refusal};
use switchyard_types::{AccountId, Action, Content, Height, InstitutionId, LineRef, Submission, full_bic};
use tonic::Request;

pub use self::service::Private;
use crate::context::Context;
use crate::read::{Quota, Source};
use crate::room::Caller;
use crate::service::caller;
use crate::stored::behind;

pub const FOREIGN: &str = "an institution can ask about and act for only its own accounts";
/// A stream remembers that so many accounts are its institution's.
const REMEMBERED_ACCOUNTS_MAX: usize = 4096;
/// So many accounts count as one read.
const ACCOUNTS_PER_TURN: usize = 256;

/// A call has this extension if it is made for the institution with this BIC, by a client that may do so.
#[derive(Clone, PartialEq, Eq)]
pub struct AskedFor(pub String);

impl AskedFor {
    pub fn new(bic: &str) -> Self {
        Self(if bic.len() == 8 { full_bic(bic) } else { bic.into() })
    }
}

/// The open records that calls have named, each with the block that has opened it. Neither changes while a chain runs.
#[derive(Default)]
pub struct OpenRecords(Mutex<HashMap<String, (InstitutionId, Height)>>);

/// The institution of one call.
pub struct Asker {
    pub context: Arc<Context>,
    pub caller: Arc<Caller>,
    pub id: InstitutionId,
    pub opened: Height,
}

impl Asker {
    pub async fn of<T>(context: &Arc<Context>, request: &Request<T>) -> Result<Self, Refusal> {
        let AskedFor(bic) = request.extensions().get().expect("no other call is routed here");
        Self::named(context, caller(request), bic).await
    }

    async fn named(context: &Arc<Context>, caller: Arc<Caller>, bic: &str) -> Result<Self, Refusal> {
        let mut known = context.open_records.0.lock().get(bic).copied();
        if known.is_none() {
            let turn = context.turn(&caller, Quota::Other, 1).await?;
            let read = |context: &Context| {
                Ok(context.sources.reader.ledger().read().live().ok().map(|its| its.registry()))
            };
            let registry = turn.read(Source::Ledger, read).await?.unwrap_or_default();
            let record = registry.institutions().find(|(_, its)| its.names.bics.iter().any(|its| its == bic));
            known = record.and_then(|(id, its)| Some((id, its.opened?)));
            context.open_records.0.lock().extend(known.map(|its| (bic.into(), its)));
        }
        let unknown = || context.refusal(Cause::Behind, "this validator knows no open record with that BIC");
        let (id, opened) = known.ok_or_else(unknown)?;
        Ok(Self { context: context.clone(), caller, id, opened })
    }

    /// Those of `accounts` that are the institution's, in a state that has reached `needed`.
    pub async fn own_among(
        &self,
        accounts: impl IntoIterator<Item = AccountId>,
        needed: Height,
    ) -> Result<HashSet<AccountId>, Refusal> {
        let (accounts, id) = (Vec::from_iter(HashSet::from_iter(accounts)), self.id);
        if accounts.is_empty() {
            return Ok(HashSet::default());
        }
        let turn =
            self.context.turn(&self.caller, Quota::Other, 1 + accounts.len() / ACCOUNTS_PER_TURN).await?;
        let read = move |context: &Context| {
            context.each_from_ledger(&accounts, |ledger, account| {
                let certified = ledger.certified().height;
                let ledger =
                    ledger.live().ok().filter(|_| certified >= needed).ok_or_else(|| behind(certified))?;
                Ok(Some(*account).filter(|its| ledger.institution_of(*its) == Some(id)))
            })
        };
        Ok(turn.read(Source::Ledger, read).await?.into_iter().flatten().collect())
    }

    /// The same, but only a fresh state shows that an account is not the institution's.
    async fn own_by_now(&self, accounts: &HashSet<AccountId>) -> Result<HashSet<AccountId>, Refusal> {
        match self.own_among(accounts.iter().copied(), Height(0)).await? {
            own if own.len() == accounts.len() => Ok(own),
            _ => self.own_among(accounts.iter().copied(), self.context.fresh_height().await?).await,
        }
    }

    async fn require_own(&self, accounts: impl IntoIterator<Item = Option<u32>>) -> Result<(), Refusal> {
        let foreign = || self.context.refusal(Cause::Unauthorised, FOREIGN);
        let accounts =
            accounts.into_iter().map(|its| its.map(AccountId)).collect::<Option<_>>().ok_or_else(foreign)?;
        (self.own_by_now(&accounts).await? == accounts).then_some(()).ok_or_else(foreign)
    }

    /// Whether the institution holds every actor of a submission in the block at `height`, and so may see all of it.
    pub async fn has_made(&self, content: &Content, height: Height) -> Result<bool, Refusal> {
        let Some(actors) = actors_of(content) else { return Ok(false) };
        let own = self.own_among(actors.iter().copied(), height).await?;
        Ok(actors.iter().all(|its| own.contains(its)))
    }
}

/// None unless accounts act in it.
fn actors_of(content: &Content) -> Option<Vec<AccountId>> {
    match content.action {
        Action::Transfers(_) | Action::Lines(_) => Some(content.lines().map(LineRef::actor).collect()),
        Action::Account { account, .. } => Some(vec![account]),
        _ => None,
    }
}

/// Keeps an institution from submitting for others. A duplicate is answered before its signer is checked, so it could otherwise
/// test its guess of a stranger's payment.
pub struct Screen {
    asker: Asker,
    own: HashSet<AccountId>,
}

impl Screen {
    /// None unless the `request` is an institution's.
    pub fn of<T>(
        context: &Arc<Context>,
        request: &Request<T>,
    ) -> impl Future<Output = Result<Option<Self>, Refusal>> + use<T> {
        let (context, caller, asked_for) =
            (context.clone(), caller(request), request.extensions().get::<AskedFor>().cloned());
        async move {
            let Some(AskedFor(bic)) = asked_for else { return Ok(None) };
            Ok(Some(Self { asker: Asker::named(&context, caller, &bic).await?, own: HashSet::default() }))
        }
    }

    /// The refusal of each of `submissions`, if it has one.
    pub async fn judge(&mut self, submissions: &[Bytes]) -> Vec<Option<Refusal>> {
        let decode = |bytes: &Bytes| actors_of(&borsh::from_slice::<Submission>(bytes).ok()?.content);
        let actors = Vec::from_iter(submissions.iter().map(decode));
        if self.own.len() > REMEMBERED_ACCOUNTS_MAX {
            self.own = HashSet::default();
        }
        let new = actors.iter().flatten().flatten().filter(|its| !self.own.contains(its)).copied().collect();
        let refusal = match self.asker.own_by_now(&new).await {
            Ok(own) => {
                self.own.extend(own);
                self.asker.context.refusal(Cause::Unauthorised, FOREIGN)
            }
            Err(refusal) => refusal,
        };
        let is_own = |actors: Vec<AccountId>| actors.iter().all(|its| self.own.contains(its));
        actors.into_iter().map(|its| (!its.is_some_and(is_own)).then(|| refusal.clone())).collect()
    }
}
