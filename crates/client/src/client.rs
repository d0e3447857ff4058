//! The client itself. Its calls are in the files beside this one, by subject.
//!
//! A client's clones share one stream to each validator, and each block's certificate is checked once.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use switchyard_api::Cause;
use switchyard_types::{
    EpochChain, EpochNumber, Finality, FormatVersion, Generation, Height, Inclusion, NetworkId, Pedigree,
    Receipt, Timestamp, ValidatorId, ValidatorSet,
};
use tokio::time::{Instant, timeout_at};

use crate::absent::Dispensable;
use crate::balances::BalanceReads;
use crate::canonical::CanonicalCheck;
use crate::chain::Chain;
use crate::channel::Channels;
use crate::connection::{Connection, TRANSFER_MAX, TRICKLE_MAX};
use crate::distances::Distances;
use crate::health::Health;
use crate::latest::LatestReads;
use crate::link::Link;
use crate::links::Links;
use crate::look::Looks;
use crate::names::NameReads;
use crate::overtime::{REVIEW_INTERVAL, first_review};
use crate::payment_status::StatusReads;
use crate::race::{Kind, Plan, Verdict};
use crate::setback::Setback;
use crate::streams::{Streams, Use};
use crate::submit::Unsent;
use crate::{Confirmation, Error, Network, channel};

/// What the client takes to be normal until it has timed an answer.
const SUBMIT_WAIT_ASSUMED: Duration = Duration::from_millis(250);
const READ_WAIT_ASSUMED: Duration = Duration::from_millis(125);
/// A longer timeout counts as this, which can safely be added to an instant.
pub(crate) const TIMEOUT_MAX: Duration = Duration::from_secs(100 * 365 * 86_400);

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Ask this validator alone. Others are asked only to confirm a payment's result that it cannot prove.
    pub only: Option<ValidatorId>,
    /// For each request, retries included. An answer that is still arriving gets longer, if it can be an honest one.
    pub timeout: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self { only: None, timeout: Duration::from_secs(30) }
    }
}

/// Clones share their connections, the certificates that they have checked, and what they have learnt
/// about each validator.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) only: Option<ValidatorId>,
    /// See [`Self::starting_at`].
    pub(crate) first: Option<ValidatorId>,
    pub(crate) timeout: Duration,
    /// How long the bytes of the `only` validator can keep a call open.
    pub(crate) overtime_for_one: Duration,
    /// See [`Self::for_bulk`].
    pub(crate) is_bulk: bool,
    /// See [`Self::through_stalls`].
    pub(crate) outwaits_stalls: bool,
    pub(crate) dispensable: Dispensable,
    /// The caller has its own check of what it reads without proofs, so any one source will do.
    pub(crate) takes_any_word: bool,
    /// A payment waits for its reads of names, so they go where payments go, and share no request with other reads.
    pub(crate) is_paying: bool,
}

pub(crate) struct Shared {
    network: Network,
    id: NetworkId,
    pub chain: Arc<Chain>,
    pub links: Links,
    pub bulk_links: Links,
    /// For [payments' reads](Client::is_paying), if all others go through observers.
    pub direct_links: Option<Links>,
    /// Asked first when nothing speaks for another.
    pub home: ValidatorId,
    /// On the connections of the two kinds of links.
    pub streams: Arc<Streams>,
    pub bulk_streams: Arc<Streams>,
    pub canonical: CanonicalCheck,
    pub looks: Arc<Looks>,
    pub latest: LatestReads,
    pub balances: BalanceReads,
    pub statuses: StatusReads,
    pub names: NameReads,
    /// See [`Client::opened`].
    pub opened: Mutex<Option<(Generation, crate::institution::Opened)>>,
    pub names_for_payments: NameReads,
    pub made: tokio::time::Instant,
    pub unsent: Unsent,
    /// A proof is being fetched for [`Client::overtime_until`].
    pub is_reviewing: AtomicBool,
    /// As it was in the options. A clone's may be a mere patience.
    timeout: Duration,
    /// See [`Client::learn_generation`].
    pub asked_generation: std::sync::Once,
    /// Held during [`Client::look_for_recovery`].
    pub recovery_look: Arc<tokio::sync::Mutex<()>>,
    /// By id, and so oldest first. See [`Error::refusal_for_now`].
    pub refused_for_now: Mutex<BTreeMap<[u8; 16], Cause>>,
    reads: Arc<Health>,
    submissions: Arc<Health>,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.streams.close();
        self.bulk_streams.close();
    }
}

/// This machine's clock.
pub fn now() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

impl Client {
    /// Connects to each validator when it is first needed. Must be called within a Tokio runtime.
    pub fn new(network: Network, options: Options) -> Result<Self, Error> {
        Self::proving(Arc::new(Chain::new(&network)), network, options)
    }

    /// A client with connections of its own, which adds what it proves to `chain`.
    pub(crate) fn proving(chain: Arc<Chain>, network: Network, options: Options) -> Result<Self, Error> {
        let (only, timeout) = (options.only, options.timeout.min(TIMEOUT_MAX));
        let (committee, distances) = (chain.seats.get(), Distances::new());
        let submissions = Arc::new(Health::new(chain.seats.clone(), distances.clone(), SUBMIT_WAIT_ASSUMED));
        let reads = Arc::new(Health::new(chain.seats.clone(), distances, READ_WAIT_ASSUMED));
        let (channels, bulk_channels) =
            (Channels::new(&network, chain.clone())?, Channels::new(&network, chain.clone())?);
        let (plain_links, healths) =
            (Links::new(channels.clone(), &network), [submissions.clone(), reads.clone()]);
        let shared = Shared {
            id: network.genesis.id(),
            direct_links: plain_links.past_observers(),
            links: plain_links,
            bulk_links: Links::new(bulk_channels.clone(), &network),
            streams: Streams::new(
                channels,
                only.map_or(Use::Payments, |_| Use::BoundPayments),
                healths.clone(),
            ),
            bulk_streams: Streams::new(bulk_channels, Use::Files, healths),
            chain,
            home: committee.in_turn(rand::random()),
            canonical: CanonicalCheck::default(),
            looks: Arc::default(),
            latest: LatestReads::default(),
            balances: BalanceReads::default(),
            statuses: StatusReads::default(),
            names: NameReads::default(),
            opened: Mutex::default(),
            names_for_payments: NameReads::default(),
            made: tokio::time::Instant::now(),
            unsent: Unsent::default(),
            is_reviewing: AtomicBool::new(false),
            timeout,
            asked_generation: std::sync::Once::new(),
            recovery_look: Arc::default(),
            refused_for_now: Mutex::default(),
            reads,
            submissions,
            network,
        };
        let client = Self {
            shared: Arc::new(shared),
            only,
            first: None,
            timeout,
            overtime_for_one: TRANSFER_MAX,
            is_bulk: false,
            outwaits_stalls: false,
            dispensable: Dispensable::None,
            takes_any_word: false,
            is_paying: false,
        };
        only.map(|validator| client.checked_link(validator)).transpose()?;
        Ok(client)
    }

    /// A new client with the same network and options, which shares no connection with this one.
    pub fn separate(&self) -> Result<Self, Error> {
        let options = Options { only: self.only, timeout: self.shared.timeout };
        Ok(Self::new(self.network().clone(), options)?.with_timeout(self.timeout))
    }

    /// As [`Self::separate`], but the two share what they prove, so each certificate is checked once. It suits a client for
    /// each thread.
    pub fn sibling(&self) -> Result<Self, Error> {
        let options = Options { only: self.only, timeout: self.shared.timeout };
        Ok(Self::proving(self.shared.chain.clone(), self.network().clone(), options)?
            .with_timeout(self.timeout))
    }

    /// A clone that asks `validator` [alone](Options::only). Panics if the network has no such validator.
    #[must_use]
    pub fn only(&self, validator: ValidatorId) -> Self {
        assert!(validator.index() < self.members_ever(), "there is no validator {validator}");
        Self { only: Some(validator), ..self.clone() }
    }

    /// A clone whose requests start at `validator`, whichever member holds the account. It still fails over.
    pub fn starting_at(&self, validator: ValidatorId) -> Result<Self, Error> {
        self.checked_link(validator).map(|_| Self { first: Some(validator), ..self.clone() })
    }

    /// As [`Self::only`], for a validator that the user has not chosen to trust. No honest one can give its answer for
    /// it, so its bytes count only within the timeout of the options.
    #[must_use]
    pub fn surveying(&self, validator: ValidatorId) -> Self {
        let overtime_for_one = if self.only.is_some() { self.overtime_for_one } else { self.shared.timeout };
        Self { overtime_for_one, ..self.only(validator) }
    }

    #[must_use]
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(TIMEOUT_MAX), ..self.clone() }
    }

    /// A clone for long messages. They have a second connection to each validator, so single payments do not queue
    /// behind them, and they are not asked for again while bytes arrive on it.
    #[must_use]
    pub fn for_bulk(&self) -> Self {
        Self { is_bulk: true, ..self.clone() }
    }

    /// A clone whose reads wait for their timeout while the validators are behind or lack a quorum, as a submission does. Other
    /// reads fail with [`Error::Behind`]: after about 10 s if a quorum is up but out of touch, and otherwise at once.
    #[must_use]
    pub fn through_stalls(&self) -> Self {
        Self { outwaits_stalls: true, ..self.clone() }
    }

    /// Waits for `answer` to a call on [`Self::api`]: for the timeout, and then while `validator` keeps sending.
    pub async fn await_answer<T>(
        &self,
        validator: ValidatorId,
        answer: impl Future<Output = T>,
    ) -> Option<T> {
        self.await_on(&self.link(validator).connection, self.timeout, self.transfer_max(), answer).await
    }

    /// Waits for `patience`, and then while bytes keep coming and can be honest, up to `longest`.
    pub(crate) async fn await_on<T>(
        &self,
        connection: &Connection,
        patience: Duration,
        longest: Duration,
        answer: impl Future<Output = T>,
    ) -> Option<T> {
        let (began, mut waiting) = (Instant::now(), pin!(connection.wait(patience, longest, answer)));
        let mut look_at = began + first_review(patience.max(self.timeout));
        loop {
            if let Ok(answer) = timeout_at(look_at, &mut waiting).await {
                return answer;
            }
            let (now, least) = (Instant::now(), began + patience.max(self.timeout));
            let end = if connection.excuse(began, longest) > now {
                least.max(self.overtime_until(began))
            } else {
                least
            };
            look_at = Some(end.min(now + REVIEW_INTERVAL)).filter(|_| now < end)?;
        }
    }

    pub(crate) fn transfer_max(&self) -> Duration {
        if self.is_bulk { TRANSFER_MAX } else { TRICKLE_MAX }
    }

    pub fn network(&self) -> &Network {
        &self.shared.network
    }

    /// Whether the client has seen that the network has activated this `version` of the ledger, or a later one.
    pub fn has_reached(&self, version: FormatVersion) -> bool {
        self.shared.chain.has_reached(version, self.generation())
    }

    pub fn network_id(&self) -> &NetworkId {
        &self.shared.id
    }

    /// Those that this client may ask.
    pub fn validators(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        let only = self.only;
        only.into_iter().chain(self.committee().validators().filter(move |_| only.is_none()))
    }

    /// The highest block that this client has seen proved.
    pub fn height_seen(&self) -> Height {
        self.shared.chain.highest()
    }

    /// The epochs proved so far, which include that of every block that this client has returned.
    pub fn epochs(&self) -> EpochChain {
        self.shared.chain.epochs()
    }

    /// The receipt in the form that anyone can check. Once its handoffs would make it long, it starts from this client's
    /// checkpoint, if there is one.
    pub fn export(&self, confirmation: &Confirmation) -> Receipt {
        self.pedigree(confirmation.header().epoch).receipt(
            Finality::clone(&confirmation.sealed.finality),
            Inclusion::clone(&confirmation.inclusion),
        )
    }

    /// What all the receipts of an `epoch` share.
    pub fn pedigree(&self, epoch: EpochNumber) -> Pedigree {
        Pedigree::new(&self.epochs(), self.network().checkpoint.as_ref(), epoch)
    }

    /// The bare gRPC client of one validator or [observer](Self::observers). Nothing that it returns is checked.
    pub fn api(&self, validator: ValidatorId) -> Result<channel::Api, Error> {
        Ok(self
            .source_link(validator)?
            .api
            .clone()
            .max_decoding_message_size(switchyard_api::REPLY_BYTES_MAX))
    }

    pub(crate) fn checked_link(&self, validator: ValidatorId) -> Result<&Arc<Link>, Error> {
        if self.committee().has(validator) || validator.index() < self.members_ever() {
            return Ok(self.link(validator));
        }
        Err(Error::NoSuchValidator { validator, validators: self.members_ever() })
    }

    /// As [`Self::checked_link`], but it may be an observer's.
    pub(crate) fn source_link(&self, source: ValidatorId) -> Result<&Arc<Link>, Error> {
        if self.is_observer(source) { Ok(self.link(source)) } else { self.checked_link(source) }
    }

    pub(crate) fn link(&self, validator: ValidatorId) -> &Arc<Link> {
        if self.is_bulk { &self.shared.bulk_links } else { &self.shared.links }.get(validator)
    }

    pub(crate) fn streams(&self) -> &Arc<Streams> {
        if self.is_bulk { &self.shared.bulk_streams } else { &self.shared.streams }
    }

    pub(crate) fn health(&self, kind: Kind) -> &Arc<Health> {
        match kind {
            Kind::Read => &self.shared.reads,
            Kind::Submit => &self.shared.submissions,
        }
    }

    pub(crate) fn any_validator(&self) -> ValidatorId {
        self.committee().in_turn(rand::random())
    }

    /// A source for a stream, by chance, and not one that has `failed` unless all have. A suspect gets its turn too.
    /// Its failover validator would be whoever opens streams soonest, which may be a liar that then sends nothing.
    pub(crate) fn draw_validator(&self, failed: &ValidatorSet) -> ValidatorId {
        let untried = self.validators().filter(|validator| !failed.contains(*validator));
        let drawn = untried.choose(&mut rand::rng()).unwrap_or_else(|| self.any_validator());
        self.health(Kind::Read).pardon(drawn);
        self.observers()
            .filter(|one| failed.contains(*one))
            .for_each(|one| self.health(Kind::Read).suspect(one));
        drawn
    }

    /// The first good answer to `ask`.
    pub(crate) async fn read<T: Send + 'static, F>(
        &self,
        prefer: Option<ValidatorId>,
        mut ask: impl FnMut(Arc<Link>) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Setback>> + Send + 'static,
    {
        let plan = Plan { kind: Kind::Read, prefer, width: 1 };
        self.race(plan, |validator| ask(self.link(validator).clone()), Verdict::Done).await
    }
}
