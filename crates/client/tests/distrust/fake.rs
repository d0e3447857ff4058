//! Seven validators over one real ledger, each of which misbehaves as it is told to.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use switchyard_api::validator_server::{Validator, ValidatorServer};
use switchyard_api::*;
use switchyard_client::{Addresses, Client, Network, Options};
use switchyard_ledger::{NameReader, Wanted};
use switchyard_types::*;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Status, Streaming};

use crate::ledger::{Chain, SharedChain, TEST, VALIDATORS};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// Takes requests and never answers.
    Frozen,
    /// Sends pulses, and answers no submission.
    Stalled,
    /// Sends the first pulse of a stream, and nothing more.
    FallsSilent,
    /// As `FallsSilent`, but answers the first submission of a stream.
    AnswersOnce,
    CallsItselfSlow,
    /// Is always a hundred blocks behind.
    Trails,
    /// Answers the first submission of a stream only together with the second.
    JoinsLate,
    /// Claims a height that no block has.
    Boasts,
    /// Says that it is about to stop.
    Drains,
    /// Breaks its streams.
    Down,
    Refuses(Cause),
    /// Treats a payment of nothing as a hold that must wait for the clocks.
    AwaitsClocks,
    /// Has the submission ordered, and says that it was refused.
    SettlesAndRefuses(Cause),
    /// Changes an outcome, a balance or a block, and keeps the true proof.
    Alters,
    /// Gives receipts and blocks whose last outcome only a later release knows.
    Innovates,
    /// Answers with the true receipt or state of block 1.
    Replays,
    /// Invents a block, under the signatures of all who can lie.
    Invents,
    /// Leaves block 2 out of the movements, and calls every submission pending.
    Omits,
    /// Answers no submission, and calls every one pending.
    StallsAndOmits,
    /// Sits at this validator's address, and says `expired` in its name under the key of validator 0.
    Impostor,
    /// Sits before the validator, and changes its signed answers to `expired`.
    Tampers,
    /// Serves its chain, and attests nothing.
    Unsure,
    /// Takes a second over each read.
    Slow,
    /// Takes eight seconds over each read.
    Pauses,
    /// Takes three seconds to prove that its chain is canonical, and does all else at once.
    ProvesLate,
    /// Answers every request for a proof of freshness with the first that it has gathered.
    RepeatsProof,
    /// Does all that its peers ask, and is out of the client's reach.
    Distant,
    /// Streams a true block, or its movements, every 0.4 s.
    Drips,
    /// Opens streams of blocks and of movements, and sends nothing on them.
    FeignsIdleness,
    /// Proves every header by the newest certificate, as one does that has caught up by one long commit.
    CaughtUp,
    /// Says `behind` to every read, and that it has no quorum.
    LacksQuorum,
    /// Streams one true block, and the rest as soon as it is given another conduct.
    Lingers,
    /// Has pruned this block, and holds the others.
    Lacks(u64),
    /// Ends each stream of movements at once, as `pruned`.
    LacksMovements,
    /// Testifies in an epoch whose handoff the client is not given, as when a laggard carries the testimony.
    OutrunsItsCarrier,
    /// Answers a submission many times over.
    Floods,
    /// As `Replays`, but sends the certificate only with the first answer of a stream.
    ReplaysOnce,
    /// Fills its streams with messages that answer nothing.
    Murmurs,
    /// As `Murmurs`, as fast as a slow uplink, and never ends an answer to a read.
    Babbles,
    /// Fills its streams as `Babbles` does, and takes half a second over each page of accounts.
    DripsPages,
    /// Sends nothing on a stream of movements, and junk on one of blocks.
    Withholds,
    /// Has a submission ordered, and keeps the receipt for six seconds.
    HoldsBack,
    /// Gives the opening state for the latest, with true attestations.
    ShowsOpening,
    /// Has heard of no recovery, and its chain has other balances.
    MissedRecovery,
    /// Says that the lines under a name were refused.
    CallsNamesRefused,
    /// Says so too, and that their blocks are pruned.
    CallsNamesRefusedAndPruned,
    /// Gives the results of the name `paid` for any name.
    CallsNamesPaid,
    /// Says that any hold or deal has ended so, long ago.
    RecallsEnd(HoldRecord),
    /// Has this record of any hold, and has pruned the block that placed it.
    KeepsOnly(HoldRecord),
    /// It has pruned this block, and proves holds from its state.
    KeepsOnlyState(Height),
    /// Answers one read just before that end, and then recalls it.
    AwaitsEnd(HoldRecord),
}

pub struct Fake {
    id: ValidatorId,
    chain: SharedChain,
    conduct: Mutex<Conduct>,
    distance: Mutex<Option<Duration>>,
    submissions: Mutex<usize>,
    reads: Mutex<usize>,
    closings: Mutex<usize>,
    drips: Mutex<usize>,
    always_attests: Mutex<bool>,
    hides_handoff: Mutex<bool>,
    own_handoff: Mutex<Option<Handoff>>,
    is_cut_off: Mutex<bool>,
    /// It gives joint answers, bare balances and digests of outcomes, which release 0.8.0 does not.
    is_terse: Mutex<bool>,
    /// How many proofs of accounts and of statuses it has given.
    proofs: Mutex<usize>,
    first_nonce: OnceLock<Nonce>,
    all: Arc<OnceLock<Vec<Weak<Fake>>>>,
}

pub struct Fakes {
    pub chain: SharedChain,
    pub client: Client,
    validators: Vec<Arc<Fake>>,
}

impl Fakes {
    /// The first validators behave as given, and the rest are honest. Account `a` prefers validator `a`.
    pub fn start(conducts: &[Conduct]) -> Self {
        Self::on(Chain::in_version(FormatVersion::V3), conducts)
    }

    pub fn on(chain: Chain, conducts: &[Conduct]) -> Self {
        Self::sharing(Arc::new(Mutex::new(chain)), conducts)
    }

    /// Further servers of the same chain can play observers.
    pub fn sharing(chain: SharedChain, conducts: &[Conduct]) -> Self {
        let (mut validators, mut addresses) = (Vec::new(), Vec::new());
        let all = Arc::new(OnceLock::new());
        for place in 0..VALIDATORS {
            let conduct = Mutex::new(conducts.get(place).copied().unwrap_or(Conduct::Honest));
            let fake = Arc::new(Fake {
                id: ValidatorId(place as u16),
                chain: chain.clone(),
                conduct,
                distance: Mutex::new(None),
                submissions: Mutex::new(0),
                reads: Mutex::new(0),
                closings: Mutex::new(0),
                drips: Mutex::new(0),
                always_attests: Mutex::new(false),
                hides_handoff: Mutex::new(false),
                own_handoff: Mutex::new(None),
                is_cut_off: Mutex::new(false),
                is_terse: Mutex::new(false),
                proofs: Mutex::new(0),
                first_nonce: OnceLock::new(),
                all: all.clone(),
            });
            let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap().with_nodelay(Some(true));
            let api = incoming.local_addr().unwrap().to_string();
            let service = ValidatorServer::new(Service(fake.clone()));
            tokio::spawn(tonic::transport::Server::builder().serve_with_incoming(service, incoming));
            addresses.push(Addresses { peer: String::new(), api, http: String::new() });
            validators.push(fake);
        }
        all.get_or_init(|| validators.iter().map(Arc::downgrade).collect());
        let network = Network::new(chain.lock().genesis.clone(), addresses);
        Self { client: Client::new(network, Options::default()).unwrap(), chain, validators }
    }

    pub fn set(&self, validator: usize, conduct: Conduct) {
        *self.validators[validator].conduct.lock() = conduct;
    }

    /// Delays its handoffs, and each message of submissions.
    pub fn move_away(&self, validator: usize, round_trip: Duration) {
        *self.validators[validator].distance.lock() = Some(round_trip);
    }

    /// From now on each says that the chain is canonical, and otherwise behaves as before.
    pub fn let_all_attest(&self) {
        self.validators.iter().for_each(|fake| *fake.always_attests.lock() = true);
    }

    pub fn let_be_terse(&self, validators: impl IntoIterator<Item = usize>) {
        validators.into_iter().for_each(|one| *self.validators[one].is_terse.lock() = true);
    }

    pub fn proofs(&self) -> usize {
        self.validators.iter().map(|fake| *fake.proofs.lock()).sum()
    }

    /// The client gets no answer from it, but its peers do.
    pub fn cut_off(&self, validator: usize) {
        self.set(validator, Conduct::Distant);
        self.move_away(validator, Duration::from_secs(3600));
        *self.validators[validator].is_cut_off.lock() = true;
    }

    /// From now on it says that the first epoch goes on, but passes on whatever the others attest.
    pub fn let_hide_the_handoff(&self, validator: usize) {
        let Fake { hides_handoff, always_attests, .. } = &*self.validators[validator];
        (*hides_handoff.lock(), *always_attests.lock()) = (true, true);
    }

    /// From now on it says that the first epoch has ended with this `handoff`, whatever the others say.
    pub fn let_show(&self, validator: usize, handoff: &Handoff) {
        *self.validators[validator].own_handoff.lock() = Some(handoff.clone());
    }

    /// How many submissions each validator has received.
    pub fn received(&self) -> Vec<usize> {
        self.validators.iter().map(|fake| *fake.submissions.lock()).collect()
    }

    pub fn reads_of(&self, validator: usize) -> usize {
        *self.validators[validator].reads.lock()
    }

    /// The most movements that the validator has dripped into one stream.
    pub fn drips_of(&self, validator: usize) -> usize {
        *self.validators[validator].drips.lock()
    }

    pub fn asked_to_close(&self) -> usize {
        self.validators.iter().filter(|fake| *fake.closings.lock() > 0).count()
    }

    /// The most reads that one validator has had.
    pub fn reads_max(&self) -> usize {
        self.validators.iter().map(|fake| *fake.reads.lock()).max().unwrap()
    }

    /// For a request that is meant to run out of time.
    pub fn hasty(&self) -> Client {
        self.client.with_timeout(Duration::from_secs(1))
    }

    /// From account 0 to account 1.
    pub fn payment(&self, amount: u64, name: Option<Name>) -> Submission {
        let transfer = Transfer { from: AccountId(0), to: AccountId(1), amount, reference: String::new() };
        self.client.sign_under(
            self.client.terms(),
            &TEST.key(TestKey::Account(AccountId(0))),
            name,
            Action::Transfers(vec![transfer]),
        )
    }
}

impl Fake {
    fn answer(&self, number: u64, submission: &[u8]) -> Option<Result<Answers, Status>> {
        *self.submissions.lock() += 1;
        let (conduct, chain) = (*self.conduct.lock(), &mut *self.chain.lock());
        let submission: Submission = borsh::from_slice(submission).unwrap();
        let proof = match conduct {
            Conduct::Frozen
            | Conduct::Stalled
            | Conduct::StallsAndOmits
            | Conduct::FallsSilent
            | Conduct::Murmurs
            | Conduct::Babbles => return None,
            Conduct::AnswersOnce if number > 0 => return None,
            Conduct::JoinsLate if number == 0 => return None,
            Conduct::Down | Conduct::Distant => return Some(Err(Status::unavailable("down"))),
            Conduct::Refuses(cause) => Err(cause),
            Conduct::AwaitsClocks if submission.content.lines().all(|line| line.transfer.amount == 0) => {
                Err(Cause::Busy)
            }
            Conduct::Impostor | Conduct::Tampers => Err(Cause::Expired),
            Conduct::SettlesAndRefuses(cause) => chain.order(submission).and(Err(cause)),
            Conduct::Replays | Conduct::ReplaysOnce => Ok(chain.receipt(Height(1))),
            Conduct::Invents => Ok(chain.invent(submission)),
            _ => chain.order(submission).map(|height| chain.receipt(height)),
        };
        let (finalities, result) = match proof {
            Ok((finality, mut inclusion)) => {
                if conduct == Conduct::Alters {
                    inclusion.entry.outcomes[0] = Outcome::InsufficientFunds;
                }
                (
                    Vec::from_iter(
                        (conduct != Conduct::ReplaysOnce || number == 0).then(|| bytes(&finality)),
                    ),
                    answer::Result::Inclusion(ending_in_outcome(
                        &inclusion,
                        encode(&inclusion.path).len(),
                        conduct,
                    )),
                )
            }
            Err(cause) => {
                let detail = if conduct == Conduct::AwaitsClocks { AWAITS_CLOCKS } else { "so I say" };
                (Vec::new(), answer::Result::Refusal(Refusal::new(cause, 0, detail)))
            }
        };
        if conduct == Conduct::JoinsLate {
            let runs = vec![Neighbours { count: 2, ..Neighbours::default() }];
            let joint_answers =
                vec![JointAnswer { height: chain.blocks.len() as u64, runs, ..Default::default() }];
            return Some(Ok(Answers { finalities, joint_answers, ..Answers::default() }));
        }
        let copies = if conduct == Conduct::Floods { 1000 } else { 1 };
        let answers = vec![Answer { number, result: Some(result) }; copies];
        Some(Ok(Answers {
            finalities,
            answers,
            slow: conduct == Conduct::CallsItselfSlow,
            draining: conduct == Conduct::Drains,
            ..Answers::default()
        }))
    }

    /// The recovery that it knows of.
    fn recovery(&self) -> Option<Handoff> {
        let shows = *self.conduct.lock() != Conduct::MissedRecovery && !*self.hides_handoff.lock();
        let own = self.own_handoff.lock().clone();
        own.or_else(|| self.chain.lock().recovery.clone()).filter(|_| shows)
    }

    fn generation(&self) -> Generation {
        let begun = self.recovery().and_then(|recovery| recovery.generation_begun());
        begun.unwrap_or_else(|| Generation::first(&self.chain.lock().genesis.id()))
    }

    fn attested_generation(&self) -> Generation {
        let newest = self.chain.lock().recovery.as_ref().and_then(Handoff::generation_begun);
        newest.filter(|_| *self.always_attests.lock()).unwrap_or_else(|| self.generation())
    }

    fn attested_epochs(&self) -> EpochChain {
        let (newest, first) = {
            let chain = self.chain.lock();
            (chain.recovery.clone(), EpochChain::new(&chain.genesis))
        };
        let handoff = newest.filter(|_| *self.always_attests.lock()).or_else(|| self.recovery());
        first.branch(handoff.as_slice()).unwrap_or(first)
    }

    fn attest(&self, root: Digest) -> Option<(ValidatorId, Attestation)> {
        let (conduct, generation) = ({ *self.conduct.lock() }, self.attested_generation());
        let must_attest = self.recovery().is_some() || *self.always_attests.lock();
        let chain = self.chain.lock();
        let sealed = match conduct {
            Conduct::Down | Conduct::Frozen | Conduct::Unsure if !must_attest => return None,
            Conduct::Replays => Height(1),
            _ => Height(chain.blocks.len() as u64),
        };
        let key = TEST.key(TestKey::Validator(self.id));
        Some((self.id, Attestation::sign(&chain.genesis.id(), &key, root, generation, Some(sealed))))
    }

    /// An encoded proof with all the attestations of its own generation. It passes them on even if they are too few.
    fn gather(&self, nonce: &[u8]) -> Bytes {
        let Ok(mut nonce) = nonce.try_into().map(Nonce) else { return Bytes::new() };
        if *self.conduct.lock() == Conduct::RepeatsProof {
            nonce = *self.first_nonce.get_or_init(|| nonce);
        }
        let epochs = self.attested_epochs();
        let (root, generation) = (epochs.bind_to_era(nonce.leaf()), self.generation());
        let first = EpochChain::new(&self.chain.lock().genesis);
        let shown = if *self.hides_handoff.lock() { &first } else { &epochs };
        let peers = self.all.get().unwrap().iter().filter_map(Weak::upgrade);
        let signed = peers
            .filter(|peer| peer.attested_generation() == generation)
            .filter(|peer| peer.attested_epochs().bind_to_era(nonce.leaf()) == root)
            .filter_map(|peer| peer.attest(root))
            // Each has only its first key, and one that was replaced spoils the whole proof.
            .filter(|(signer, _)| shown.current().key_of(*signer) == first.current().key_of(*signer))
            .collect();
        let path = Vec::from_iter(epochs.era_sibling(epochs.current().epoch));
        bytes(&FreshnessProof { path, attestations: Attestations { root, generation, signed } })
    }

    async fn travel(self: Arc<Self>) {
        if let Some(round_trip) = { *self.distance.lock() } {
            tokio::time::sleep(round_trip).await;
        }
    }

    async fn admit_read(&self) -> Result<Conduct, Status> {
        *self.reads.lock() += 1;
        let conduct = *self.conduct.lock();
        match conduct {
            Conduct::Frozen | Conduct::Babbles => std::future::pending().await,
            Conduct::Down | Conduct::Distant => Err(Status::unavailable("down")),
            Conduct::Refuses(cause) => Err(Refusal::new(cause, 0, "so I say").into()),
            Conduct::LacksQuorum => {
                Err(Refusal::new(Cause::Behind, 0, switchyard_api::NO_QUORUM_FOR_LATEST).into())
            }
            Conduct::Slow => tokio::time::sleep(Duration::from_secs(1)).map(|()| Ok(conduct)).await,
            Conduct::Pauses => tokio::time::sleep(Duration::from_secs(8)).map(|()| Ok(conduct)).await,
            _ => Ok(conduct),
        }
    }

    /// Every block concerns every holder.
    fn movement_heights(&self, request: MovementsRequest, conduct: Conduct) -> impl Iterator<Item = u64> {
        let Span { from_height, until_height, .. } = request.span.unwrap();
        (from_height..=until_height.unwrap()).filter(move |height| conduct != Conduct::Omits || *height != 2)
    }

    fn block(&self, height: u64, conduct: Conduct) -> Option<BlockReply> {
        let (finality, mut block) = self.chain.lock().blocks.get(height as usize - 1)?.clone();
        if conduct == Conduct::Alters {
            block.entries.clear();
        }
        Some(BlockReply { height, block: ending_in_outcome(&block, 0, conduct), finality: bytes(&finality) })
    }
}

/// Each block holds one submission, so its joint path is its own.
fn joint(mut message: Answers) -> Answers {
    for Answer { number, result } in std::mem::take(&mut message.answers) {
        let Some(answer::Result::Inclusion(inclusion)) = &result else {
            message.answers.push(Answer { number, result });
            continue;
        };
        let Ok(Inclusion { height, position, entry, path }) = borsh::from_slice(inclusion) else {
            let height = u64::from_le_bytes(*inclusion.first_chunk().unwrap());
            let runs = vec![Neighbours { count: 1, number, ..Neighbours::default() }];
            message.joint_answers.push(JointAnswer {
                height,
                runs,
                outcomes: vec![u8::MAX].into(),
                ..Default::default()
            });
            continue;
        };
        message.joint_answers.push(JointAnswer {
            height: height.0,
            runs: vec![Neighbours { count: 1, number, position, index: entry.index }],
            outcomes: entry.outcomes.iter().flat_map(encode).collect(),
            joint_path: path.iter().flat_map(encode).collect(),
        });
    }
    message
}

fn bytes(value: &impl borsh::BorshSerialize) -> Bytes {
    encode(value).into()
}

/// The encoding of a `value` in which so many bytes follow the last outcome.
fn ending_in_outcome(value: &impl borsh::BorshSerialize, following: usize, conduct: Conduct) -> Bytes {
    let mut bytes = encode(value);
    if conduct == Conduct::Innovates {
        *bytes.iter_mut().nth_back(following).unwrap() = u8::MAX;
    }
    bytes.into()
}

struct Service(Arc<Fake>);

type Reply<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

fn not_served<T>() -> Reply<T> {
    Err(Status::unimplemented("no test asks for this"))
}

#[tonic::async_trait]
impl Validator for Service {
    type SubmitStreamStream = Replies<Answers>;
    type FollowBlocksStream = Replies<BlockReply>;
    type FollowCommitsStream = Replies<CommitReply>;
    type FollowMovementsStream = Replies<Movements>;

    async fn get_rows(&self, _: Request<RowsRequest>) -> Reply<RowsReply> {
        not_served()
    }

    async fn get_line(&self, _: Request<LineRequest>) -> Reply<LineReply> {
        not_served()
    }

    async fn submit_stream(&self, request: Request<Streaming<Submissions>>) -> Reply<Replies<Answers>> {
        let fake = self.0.clone();
        let pulses = match *fake.conduct.lock() {
            Conduct::Murmurs => usize::MAX,
            _ if !request.metadata().contains_key(PULSES_HEADER) => 0,
            Conduct::Stalled => usize::MAX,
            Conduct::FallsSilent | Conduct::AnswersOnce => 1,
            _ => 0,
        };
        let pulses = stream::iter(0..pulses).then(|number| async move {
            tokio::time::sleep(Duration::from_millis(25) * u32::from(number > 0)).await;
            Ok(Answers { pulse: true, ..Answers::default() })
        });
        if matches!(*fake.conduct.lock(), Conduct::Babbles | Conduct::DripsPages) {
            let murmurs = |()| stream::iter(vec![Ok(Answers::default()); 100]);
            let ticks = stream::repeat(Duration::from_millis(25)).then(tokio::time::sleep);
            return Ok(Response::new(ticks.flat_map(murmurs).boxed()));
        }
        let far = fake.clone();
        let requests = request.into_inner().then(move |request| far.clone().travel().map(|()| request));
        let submissions = requests.flat_map(|request| stream::iter(request.unwrap_or_default().submissions));
        let answer =
            move |(number, submission): (usize, Bytes)| stream::iter(fake.answer(number as u64, &submission));
        let is_terse = *self.0.is_terse.lock();
        let answers = submissions
            .enumerate()
            .flat_map(answer)
            .map(move |its| if is_terse { its.map(joint) } else { its });
        if *self.0.conduct.lock() == Conduct::HoldsBack {
            let late = answers.then(|answer| tokio::time::sleep(Duration::from_secs(6)).map(|()| answer));
            return Ok(Response::new(late.boxed()));
        }
        Ok(Response::new(stream::select(pulses, answers).boxed()))
    }

    async fn get_freshness(&self, request: Request<FreshnessRequest>) -> Reply<FreshnessReply> {
        let (conduct, has_recovered) = ({ *self.0.conduct.lock() }, self.0.recovery().is_some());
        if conduct == Conduct::ProvesLate {
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
        // One that refuses a payment, or has pruned a block, still knows its chain.
        let only_refuses =
            matches!(conduct, Conduct::Refuses(cause) if ![Cause::Busy, Cause::Behind].contains(&cause));
        if *self.0.is_cut_off.lock() || !(only_refuses || has_recovered || *self.0.always_attests.lock()) {
            self.0.admit_read().await?;
        }
        let (proof, epoch) = (self.0.gather(&request.get_ref().nonce), 1 + u64::from(has_recovered));
        Ok(Response::new(FreshnessReply { proof, epoch, height: 0 }))
    }

    /// Gives proofs for the latest state only.
    async fn get_accounts(&self, request: Request<AccountsRequest>) -> Reply<AccountsReply> {
        let (conduct, request) = (self.0.admit_read().await?, request.into_inner());
        if conduct == Conduct::DripsPages {
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        let (freshness, chain) = (self.0.gather(&request.nonce), self.0.chain.lock());
        let latest = match conduct {
            Conduct::ShowsOpening => 0,
            Conduct::Replays => 1,
            _ => chain.blocks.len() as u64,
        };
        let height = request.height.unwrap_or(latest);
        if conduct == Conduct::Boasts && height > latest {
            return Ok(Response::new(AccountsReply { height, ..AccountsReply::default() }));
        }
        let is_missing = |account: &u32| chain.ledger.account(AccountId(*account)).is_none();
        if !request.with_missing && request.accounts.first().is_some_and(is_missing) {
            return Err(Refusal::new(Cause::NotFound, 0, "there is no such account").into());
        }
        let state = |account: &u32| {
            let reading = chain.ledger.read(AccountId(*account), Some(Height(height))).unwrap();
            if reading.account.is_none() {
                return AccountState { missing: true, ..AccountState::default() };
            }
            let Account { member, key, balance, frozen, .. } = reading.account.unwrap();
            let balance = balance + u64::from(matches!(conduct, Conduct::Alters | Conduct::MissedRecovery));
            AccountState {
                member: member.0.into(),
                key: bytes(&key),
                balance,
                frozen,
                ..AccountState::default()
            }
        };
        // A test of many pages asks for one account many times, which is read only once.
        let states = |same: &[u32]| std::iter::repeat_n(state(&same[0]), same.len());
        let finality = if (request.height.is_none() || request.accounts.is_empty()) && height > 0 {
            let later = &chain.blocks[height as usize - 1..];
            let headers = later.iter().map(|(_, block)| block.header.clone()).collect();
            let long = Finality::new(headers, later[later.len() - 1].0.certificate.clone());
            bytes(if conduct == Conduct::CaughtUp { &long } else { &later[0].0 })
        } else {
            Bytes::new()
        };
        let prove = |same: &[u32]| {
            (AccountId(same[0]), chain.ledger.read(AccountId(same[0]), Some(Height(height))).unwrap().proof)
        };
        *self.0.proofs.lock() += if request.without_proofs { 0 } else { request.accounts.len() };
        if request.balances_only && *self.0.is_terse.lock() && !request.accounts.iter().any(is_missing) {
            let (ledger, at) = (&chain.ledger, Height(height));
            let ids = request.accounts.iter().copied().map(AccountId);
            let proofs = ids.map(|id| (id, ledger.prove_balance(id, at).unwrap().unwrap()));
            let proof = || bytes(&AccountsProof::of_balances(ledger.currencies(at).unwrap().summary, proofs));
            let proof = (!request.without_proofs).then(proof).unwrap_or_default();
            let balances = request.accounts.iter().map(|account| state(account).balance).collect();
            let reply = AccountsReply { height, balances, proof, finality, freshness, accounts: Vec::new() };
            return Ok(Response::new(reply));
        }
        let proof = AccountsProof::join(request.accounts.chunk_by(u32::eq).map(prove));
        Ok(Response::new(AccountsReply {
            height,
            proof: proof.filter(|_| !request.without_proofs).map(|proof| bytes(&proof)).unwrap_or_default(),
            accounts: request.accounts.chunk_by(u32::eq).flat_map(states).collect(),
            finality,
            freshness,
            ..AccountsReply::default()
        }))
    }

    async fn get_block(&self, request: Request<BlockRequest>) -> Reply<BlockReply> {
        let (height, conduct) = (request.get_ref().height, self.0.admit_read().await?);
        if conduct == Conduct::Lacks(height)
            || matches!(conduct, Conduct::KeepsOnly(HoldRecord { placed, .. }) | Conduct::KeepsOnlyState(placed) if placed.0 == height)
        {
            return Err(Refusal::new(Cause::Pruned, height + 1, "there is a gap").into());
        }
        let block = self.0.block(height, conduct);
        Ok(Response::new(block.ok_or_else(|| Refusal::new(Cause::Behind, 0, "not yet"))?))
    }

    async fn follow_blocks(&self, request: Request<Span>) -> Reply<Replies<BlockReply>> {
        let conduct = self.0.admit_read().await?;
        if conduct == Conduct::Withholds {
            return Ok(Response::new(stream::once(async { Ok(BlockReply::default()) }).boxed()));
        }
        if conduct == Conduct::FeignsIdleness {
            return Ok(Response::new(stream::pending().boxed()));
        }
        let skipped = u64::from(conduct == Conduct::Replays);
        let heights = request.get_ref().from_height + skipped..;
        let blocks: Vec<_> = heights.map_while(|height| self.0.block(height, conduct)).map(Ok).collect();
        let pause = Duration::from_millis(400) * u32::from(conduct == Conduct::Drips);
        let fake = self.0.clone();
        let blocks = stream::iter(blocks).enumerate().then(move |(sent, block)| {
            let fake = fake.clone();
            async move {
                while sent > 0 && *fake.conduct.lock() == Conduct::Lingers {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                tokio::time::sleep(pause).await;
                block
            }
        });
        Ok(Response::new(blocks.chain(stream::pending()).boxed()))
    }

    async fn get_outcomes(&self, request: Request<OutcomesRequest>) -> Reply<OutcomesReply> {
        let (conduct, request) = (self.0.admit_read().await?, request.into_inner());
        let (chain, mut reply) = (self.0.chain.lock(), OutcomesReply::default());
        *self.0.proofs.lock() += if request.with_proofs { request.accounts.len() } else { 0 };
        if !request.indexes.is_empty() && *self.0.is_terse.lock() {
            let (mut digest, mut height) = (OutcomesDigest::default(), 0);
            for step in &request.height_steps {
                height += step;
                let Entry { submission: Submission { content, .. }, outcomes, .. } =
                    chain.receipt(Height(height)).1.entry;
                let outcome = if conduct == Conduct::Alters { Outcome::Frozen } else { outcomes[0] };
                digest.add(&encode(&(content.scope(), content.id)), 1, &encode(&outcome));
            }
            reply.digest = digest.finish();
        }
        for (account, id) in request.accounts.iter().zip(request.ids.as_chunks().0) {
            let height = match conduct {
                Conduct::Omits | Conduct::StallsAndOmits => None,
                Conduct::Replays => Some(Height(1)),
                _ => chain.ledger.find_id(Scope::Account(AccountId(*account)), &SubmissionId(*id)),
            };
            let Some((finality, mut inclusion)) = height.map(|height| chain.receipt(height)) else {
                reply.findings.push(Finding { pending: true, ..Finding::default() });
                continue;
            };
            if conduct == Conduct::Alters {
                inclusion.entry.outcomes[0] = Outcome::Frozen;
            }
            reply.finalities.extend(request.with_finalities.then(|| bytes(&finality)));
            reply.findings.push(Finding {
                height: inclusion.height.0,
                outcomes: bytes(&inclusion.entry.outcomes[0]),
                inclusion: bytes(&inclusion),
                ..Finding::default()
            });
        }
        Ok(Response::new(reply))
    }

    /// Finds block 1, whatever is asked.
    async fn get_receipt(&self, _: Request<ReceiptRequest>) -> Reply<ReceiptReply> {
        if self.0.admit_read().await? == Conduct::CallsNamesRefusedAndPruned {
            return Err(Refusal::new(Cause::Pruned, 1_000, "the block is pruned").into());
        }
        let (finality, inclusion) = self.0.chain.lock().receipt(Height(1));
        let receipt = bytes(&Receipt { handoffs: Vec::new(), finality, inclusion });
        Ok(Response::new(ReceiptReply { receipt, height: 1 }))
    }

    async fn submit(&self, request: Request<SubmitRequest>) -> Reply<ReceiptReply> {
        let Some(answers) = self.0.answer(0, &request.get_ref().submission) else {
            return std::future::pending().await;
        };
        let Answers { finalities, mut answers, .. } = answers?;
        match answers.remove(0).result.unwrap() {
            answer::Result::Refusal(refusal) => Err(refusal.into()),
            answer::Result::ShortInclusion(_) => unreachable!("it writes inclusions whole"),
            answer::Result::Inclusion(inclusion) => {
                let receipt =
                    [&encode(&Vec::<Handoff>::new())[..], &finalities[0], &inclusion].concat().into();
                Ok(Response::new(ReceiptReply { receipt, height: 0 }))
            }
        }
    }

    async fn witness(&self, request: Request<WitnessRequest>) -> Reply<Testimony> {
        if let Some(other) = request.get_ref().validator.filter(|named| *named != u32::from(self.0.id.0)) {
            self.0.admit_read().await?;
            let other = self.0.all.get().unwrap()[other as usize].upgrade().unwrap();
            return Service(other).witness(request).await;
        }
        let (conduct, network) = (*self.0.conduct.lock(), self.0.chain.lock().genesis.id());
        let key = TEST.key(TestKey::Validator(if conduct == Conduct::Impostor {
            ValidatorId(0)
        } else {
            self.0.id
        }));
        let generation = self.0.generation().0;
        let epoch =
            1 + u64::from(conduct == Conduct::OutrunsItsCarrier || self.0.own_handoff.lock().is_some());
        let witness = Witness { network: &network, validator: self.0.id.0, epoch, generation, key: &key };
        let mut testimony = witness.testify(self, request).await?;
        if conduct == Conduct::Tampers {
            testimony.answer =
                prost::Message::encode_to_vec(&Refusal::new(Cause::Expired, 0, "changed")).into();
        }
        Ok(Response::new(testimony))
    }

    async fn get_holds(&self, request: Request<HoldsRequest>) -> Reply<HoldsReply> {
        let conduct = self.0.admit_read().await?;
        if let Conduct::AwaitsEnd(end) = conduct {
            *self.0.conduct.lock() = Conduct::RecallsEnd(end);
        }
        let end = if let Conduct::RecallsEnd(end) | Conduct::KeepsOnly(end) = conduct {
            bytes(&end)
        } else {
            Bytes::new()
        };
        let (freshness, chain) = (self.0.gather(&request.get_ref().nonce), self.0.chain.lock());
        let (height, finality) = (chain.blocks.len() as u64, bytes(&chain.blocks.last().unwrap().0));
        let prove = |id: &[u8; 32]| {
            let (id, ledger, at) = (Digest(*id), &chain.ledger, chain.ledger.certified().height);
            let record = ledger.hold(&id, at).unwrap().map(|(_, proof)| proof);
            let proof = record.or_else(|| ledger.hold_labels(&labels_id(id), at).unwrap());
            proof
                .filter(|_| matches!(conduct, Conduct::KeepsOnlyState(_)))
                .map(|its| bytes(&its))
                .unwrap_or_default()
        };
        let proofs = request.get_ref().ids.as_chunks().0.iter().map(prove).collect();
        Ok(Response::new(HoldsReply {
            records: Vec::new(),
            labels: Default::default(),
            block: Some(LatestBlock { height, finality, freshness }),
            proofs,
            end,
        }))
    }

    async fn get_open_holds(&self, _: Request<OpenHoldsRequest>) -> Reply<OpenHoldsReply> {
        not_served()
    }

    async fn get_member_accounts(&self, _: Request<MemberAccountsRequest>) -> Reply<MemberAccountsReply> {
        not_served()
    }

    async fn get_ancestry(&self, _: Request<AncestryRequest>) -> Reply<AncestryReply> {
        not_served()
    }

    async fn get_roster(&self, _: Request<RosterRequest>) -> Reply<RosterReply> {
        Err(tonic::Status::unimplemented("its members have no records"))
    }

    async fn get_currencies(&self, request: Request<CurrenciesRequest>) -> Reply<CurrenciesReply> {
        self.0.admit_read().await?;
        let (freshness, chain) = (self.0.gather(&request.get_ref().nonce), self.0.chain.lock());
        let newest = match chain.recovery.clone() {
            Some(Handoff { header, certificate }) => Finality::new(vec![header], certificate),
            None => chain.blocks.last().unwrap().0.clone(),
        };
        let (height, finality) = (newest.headers[0].height.0, bytes(&newest));
        let proof = bytes(&chain.ledger.currencies(Height(height)).unwrap());
        Ok(Response::new(CurrenciesReply { block: Some(LatestBlock { height, finality, freshness }), proof }))
    }

    /// Every name is one of account 0. A request that has the name `endless` gets no answer.
    async fn get_names(&self, request: Request<NamesRequest>) -> Reply<NamesReply> {
        if request.get_ref().queries.iter().any(|query| query.name == "endless") {
            return std::future::pending().await;
        }
        let (conduct, chain) = (self.0.admit_read().await?, self.0.chain.lock());
        let state = |query: &NameQuery| {
            let label = match conduct {
                Conduct::CallsNamesPaid => "paid",
                Conduct::SettlesAndRefuses(_) => "unused",
                _ => &query.name,
            };
            let name = NameReader { names: &chain.ledger, scope: Scope::Account(AccountId(0)), label };
            let mut state = name.state(Wanted { job: None, start: 0, submissions_max: 1 }).unwrap();
            if let (NameState::Job(job), Conduct::CallsNamesRefused | Conduct::CallsNamesRefusedAndPruned) =
                (&mut state, conduct)
            {
                job.cuts[0].results = [(0, Outcome::Frozen)].into_iter().collect();
            }
            bytes(&state)
        };
        Ok(Response::new(NamesReply {
            states: request.get_ref().queries.iter().map(state).collect(),
            oldest_height: 0,
        }))
    }

    async fn get_handoffs(&self, request: Request<HandoffsRequest>) -> Reply<HandoffsReply> {
        self.0.clone().travel().await;
        if let Some(recovery) = &self.0.recovery() {
            let approved = self.0.chain.lock().decision.clone();
            return Ok(Response::new(HandoffsReply {
                decision: approved.as_ref().map(|its| bytes(&its.motion)).unwrap_or_default(),
                approvals: approved.as_ref().map(|its| bytes(&its.approvals)).unwrap_or_default(),
                handoffs: Vec::from_iter((request.get_ref().known_epoch < 2).then(|| bytes(recovery))),
                epoch: 2,
                height: 1,
                ..HandoffsReply::default()
            }));
        }
        self.0.admit_read().await?;
        let (newest, conduct) = ({ self.0.chain.lock().blocks.len() as u64 }, *self.0.conduct.lock());
        let height = match conduct {
            Conduct::Trails => newest - 100,
            Conduct::Boasts => newest + 100,
            _ => newest,
        };
        Ok(Response::new(HandoffsReply { epoch: 1, height, ..HandoffsReply::default() }))
    }

    async fn get_height_at(&self, request: Request<HeightAtRequest>) -> Reply<HeightAtReply> {
        self.0.admit_read().await?;
        *self.0.closings.lock() += usize::from(request.get_ref().close);
        let is_before = |(_, block): &(_, Block)| block.header.time.0 < request.get_ref().time_us;
        let height = self.0.chain.lock().blocks.partition_point(is_before) as u64;
        Ok(Response::new(HeightAtReply { height, closed: true }))
    }

    async fn get_status(&self, _: Request<StatusRequest>) -> Reply<StatusReply> {
        let network = Bytes::copy_from_slice(&self.0.chain.lock().genesis.id().0);
        if *self.0.conduct.lock() == Conduct::Down {
            return Err(Status::unavailable("down"));
        }
        if *self.0.conduct.lock() == Conduct::LacksQuorum {
            let engine_json = r#"{"phase": {"phase": "voting"}, "quorum": 5, "voters": 1, "network_time": 0, "wall_time": 0,
                "peers": [], "evidence": []}"#;
            let (validator, height) = (self.0.id.0.into(), self.0.chain.lock().blocks.len() as u64);
            let reply = StatusReply {
                network,
                validator,
                height,
                engine_json: engine_json.into(),
                ..StatusReply::default()
            };
            return Ok(Response::new(reply));
        }
        Ok(Response::new(StatusReply { network, ..StatusReply::default() }))
    }

    async fn fetch(&self, _: Request<FetchRequest>) -> Reply<FetchReply> {
        not_served()
    }

    async fn recover(&self, _: Request<RecoverRequest>) -> Reply<RecoverReply> {
        not_served()
    }

    async fn follow_commits(&self, _: Request<Span>) -> Reply<Replies<CommitReply>> {
        not_served()
    }

    async fn get_movements_digest(&self, request: Request<MovementsRequest>) -> Reply<MovementsDigest> {
        let mut digest = MovementsDigest::default();
        let conduct = self.0.admit_read().await?;
        for height in self.0.movement_heights(request.into_inner(), conduct) {
            if conduct == Conduct::Lacks(height) {
                return Err(Refusal::new(Cause::Pruned, height + 1, "there is a gap").into());
            }
            digest.add(height, 0);
        }
        Ok(Response::new(digest))
    }

    async fn follow_movements(&self, request: Request<MovementsRequest>) -> Reply<Replies<Movements>> {
        let (request, conduct) = (request.into_inner(), self.0.admit_read().await?);
        if matches!(conduct, Conduct::Withholds | Conduct::FeignsIdleness) {
            return Ok(Response::new(stream::pending().boxed()));
        }
        if conduct == Conduct::LacksMovements {
            let refusal = Refusal::new(Cause::Pruned, 1_000, "the block is pruned");
            return Ok(Response::new(stream::iter([Err(refusal.into())]).boxed()));
        }
        let reply = |height| {
            let (finality, inclusion) = self.0.chain.lock().receipt(Height(height));
            Movements {
                height,
                inclusions: vec![bytes(&inclusion)],
                finality: bytes(&finality),
                ..Movements::default()
            }
        };
        let replies: Vec<_> = self.0.movement_heights(request, conduct).map(reply).map(Ok).collect();
        if conduct == Conduct::Drips {
            let fake = self.0.clone();
            let late = move |(sent, reply)| {
                let mut most = fake.drips.lock();
                *most = most.max(sent + 1);
                tokio::time::sleep(Duration::from_millis(400)).map(|()| reply)
            };
            return Ok(Response::new(stream::iter(replies).enumerate().then(late).boxed()));
        }
        Ok(Response::new(stream::iter(replies).boxed()))
    }
}
