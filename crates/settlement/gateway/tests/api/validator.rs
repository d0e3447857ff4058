//! A gateway on a [`Chain`], with a client.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use parking_lot::Mutex;
use switchyard_api::*;
use switchyard_engine::wire::Message;
use switchyard_engine::{Input, ReadQuestion, ReadVerdict, Room};
use switchyard_gateway::{ApiFigures, Config, Gateway, Health, Seat, Sources, StartError, Tls};
use switchyard_replica::{Disks, Memory, MemoryDisk};
use switchyard_types::*;
use tokio::sync::{mpsc, watch};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::transport::Channel;
use tonic::{Status, Streaming};

use crate::chain::Chain;

/// What the default cap gives to clients' submissions.
pub fn usual_clients_bytes() -> usize {
    use switchyard_engine::budget::{Budget, CAP_BYTES_DEFAULT};
    Budget::new(CAP_BYTES_DEFAULT, Committee::new(49)).unwrap().clients_bytes
}

pub struct Validator {
    pub chain: Chain,
    pub gateway: Arc<Gateway>,
    pub address: SocketAddr,
    pub inputs: mpsc::UnboundedReceiver<Input>,
    pub proxied: mpsc::UnboundedReceiver<(ValidatorId, Message)>,
    pub figures: Arc<ApiFigures>,
    /// Runs whenever a call asks for the engine's status, on that call's thread.
    pub on_status: Arc<Mutex<Box<dyn FnMut() + Send>>>,
    is_unconfirmed: Arc<AtomicBool>,
}

pub const CONNECTIONS_BYTES: usize = 12 << 20;
pub const ROOM: Room = Room { bytes: 64 << 20, window_bytes: 64 << 20, uplink_bytes: usize::MAX };

/// The gateway leaves it to the engine to check signatures.
pub fn unsigned(root: Digest) -> Arc<FreshnessProof> {
    let attestations = Attestations { root, generation: Generation(Digest::ZERO), signed: Vec::new() };
    Arc::new(FreshnessProof { path: Vec::new(), attestations })
}

pub fn fresh_at(height: Height) -> ReadVerdict {
    ReadVerdict::Fresh(height, unsigned(Digest::ZERO))
}

impl Validator {
    pub fn new() -> Self {
        Self::start("127.0.0.1:0", None).unwrap()
    }

    /// Nobody but the test answers its questions on whether its chain is canonical.
    pub fn unconfirmed() -> Self {
        let validator = Self::new();
        validator.is_unconfirmed.store(true, Relaxed);
        validator
    }

    pub fn start(address: &str, tls: Option<watch::Receiver<Tls>>) -> Result<Self, StartError> {
        Self::start_on(Chain::new(), address, tls)
    }

    pub fn start_on(
        chain: Chain,
        address: &str,
        tls: Option<watch::Receiver<Tls>>,
    ) -> Result<Self, StartError> {
        Self::start_with(chain, address, tls, usual_clients_bytes())
    }

    pub fn start_with(
        chain: Chain,
        address: &str,
        tls: Option<watch::Receiver<Tls>>,
        clients_bytes: usize,
    ) -> Result<Self, StartError> {
        let listener = TcpListener::bind(address).unwrap();
        let (address, (engine, inputs)) = (listener.local_addr().unwrap(), mpsc::unbounded_channel());
        let config = Config {
            me: ValidatorId(0),
            tls,
            buffer_cap_bytes: 1 << 28,
            clients_bytes,
            connections_bytes: CONNECTIONS_BYTES,
            sockets_max: usize::MAX,
        };
        let is_unconfirmed = Arc::new(AtomicBool::new(false));
        let (unconfirmed, (canonical, mut questions)) = (is_unconfirmed.clone(), mpsc::unbounded_channel());
        let (links, proxied) = mpsc::unbounded_channel();
        let (figures, on_status) =
            (Arc::<ApiFigures>::default(), Arc::new(Mutex::new(Box::new(|| ()) as Box<dyn FnMut() + Send>)));
        let hook = on_status.clone();
        let sources = Sources {
            genesis: chain.genesis.clone(),
            seat: Seat::Validator {
                key: SecretKey::from_seed(&[7; 32]).into(),
                send: Box::new(move |peer, message| drop(links.send((peer, message)))),
            },
            reader: chain.replica.reader.clone(),
            memory: Memory::open(&Disks::memory(&MemoryDisk::new(), &MemoryDisk::new()), &chain.genesis)
                .unwrap()
                .into(),
            engine: Box::new(move |input| match input {
                Input::Read(question) if !question.wants_latest && !unconfirmed.load(Relaxed) => {
                    _ = canonical.send(question)
                }
                input => drop(engine.send(input)),
            }),
            status: Box::new(move || {
                hook.lock()();
                None
            }),
            health: Box::new(Health::default),
            figures: figures.clone(),
            observe: Box::new(|_, _| {}),
        };
        let gateway = Arc::new(Gateway::start(listener, config, sources)?);
        let running = Arc::downgrade(&gateway);
        std::thread::spawn(move || {
            while let Some((question, gateway)) = questions.blocking_recv().zip(running.upgrade()) {
                gateway.read_settled(question.token, ReadVerdict::Canonical(unsigned(question.root)));
            }
        });
        gateway.set_intake(Ok(ROOM));
        Ok(Self { chain, gateway, address, inputs, proxied, figures, on_status, is_unconfirmed })
    }

    /// The term of the buffer cap for clients' submissions.
    pub fn submission_bytes(&self) -> usize {
        self.gateway.buffered_bytes()[0].1
    }

    pub fn channel(&self) -> Channel {
        Channel::from_shared(format!("http://{}", self.address)).unwrap().connect_lazy()
    }

    pub fn api(&self) -> ValidatorClient<Channel> {
        ValidatorClient::new(self.channel())
    }

    pub async fn next_batch(&mut self) -> Batch {
        match self.inputs.recv().await {
            Some(Input::Submit(batch)) => batch.into_inner(),
            other => panic!("expected a batch, not {other:?}"),
        }
    }

    pub async fn next_read(&mut self) -> u64 {
        match self.inputs.recv().await {
            Some(Input::Read(ReadQuestion { token, .. })) => token,
            other => panic!("expected a read, not {other:?}"),
        }
    }

    /// Returns once the gateway has taken it in.
    pub async fn commit(&mut self, proposals: Vec<Vec<Batch>>) -> Arc<Commit> {
        let commit = self.chain.commit(proposals);
        self.take_in(commit).await
    }

    /// As [`Chain::recover`].
    pub async fn recover(&mut self, superseded: &[Generation]) {
        let commit = self.chain.recover(superseded);
        self.take_in(commit).await;
    }

    async fn take_in(&mut self, commit: Arc<Commit>) -> Arc<Commit> {
        let mut api = self.api();
        self.gateway.committed(commit.clone());
        let request = HandoffsRequest::default();
        while api.get_handoffs(request).await.unwrap().get_ref().height < self.chain.tip().height.0 {}
        commit
    }

    /// Plays an engine that orders each batch at once and is always fresh, until `call` ends.
    pub async fn run<T>(&mut self, call: impl Future<Output = T>) -> T {
        let mut call = std::pin::pin!(call);
        loop {
            match tokio::select! { result = &mut call => return result, input = self.inputs.recv() => input }
            {
                Some(Input::Submit(batch)) => {
                    self.gateway.committed(self.chain.commit(vec![vec![batch.into_inner()]]));
                    self.gateway.set_intake(Ok(ROOM));
                }
                Some(Input::Read(ReadQuestion { token, .. })) => {
                    self.gateway.read_settled(token, fresh_at(self.chain.tip().height))
                }
                other => panic!("the gateway sent {other:?}"),
            }
        }
    }

    pub async fn submit(&mut self, submission: &Submission) -> Result<Receipt, Status> {
        let request = SubmitRequest { submission: encode(submission).into(), known_epoch: 0 };
        let reply = self.run(self.api().submit(request)).await?;
        Ok(self.check(reply.get_ref()))
    }

    pub fn check(&self, reply: &ReceiptReply) -> Receipt {
        let receipt: Receipt = borsh::from_slice(&reply.receipt).unwrap();
        receipt.check(&self.chain.genesis).unwrap();
        assert_eq!(receipt.inclusion.height.0, reply.height);
        receipt
    }

    pub async fn stream(&self) -> Stream {
        self.stream_with_headers(&[]).await
    }

    pub async fn stream_with_headers(&self, headers: &[&'static str]) -> Stream {
        let (requests, sent) = mpsc::unbounded_channel();
        let mut request = tonic::Request::new(UnboundedReceiverStream::new(sent));
        for header in headers {
            request.metadata_mut().insert(*header, 1.into());
        }
        let replies = self.api().submit_stream(request).await.unwrap().into_inner();
        Stream { requests, replies, finalities: Vec::new() }
    }
}

pub struct Stream {
    requests: mpsc::UnboundedSender<Submissions>,
    pub replies: Streaming<Answers>,
    pub finalities: Vec<Finality>,
}

impl Stream {
    pub fn send(&self, submissions: &[Submission]) {
        self.send_bytes(submissions.iter().map(encode).collect());
    }

    pub fn send_bytes(&self, submissions: Vec<Vec<u8>>) {
        let submissions = submissions.into_iter().map(Bytes::from).collect();
        self.requests.send(Submissions { submissions }).unwrap();
    }

    /// The next `count` answers, by number.
    pub async fn answers(&mut self, count: usize) -> Vec<Result<Inclusion, Cause>> {
        let mut answers = BTreeMap::new();
        while answers.len() < count {
            let message = self.replies.message().await.unwrap().unwrap();
            self.finalities.extend(message.finalities.iter().map(|bytes| borsh::from_slice(bytes).unwrap()));
            for Answer { number, result } in message.answers {
                let result = match result.unwrap() {
                    answer::Result::Inclusion(bytes) => Ok(borsh::from_slice(&bytes).unwrap()),
                    answer::Result::Refusal(refusal) => Err(refusal.cause()),
                    answer::Result::ShortInclusion(_) => {
                        panic!("the stream did not ask for short inclusions")
                    }
                };
                assert!(answers.insert(number, result).is_none(), "submission {number} has two answers");
            }
        }
        answers.into_values().collect()
    }

    pub fn assert_proves(&self, chain: &Chain, answer: &Result<Inclusion, Cause>, submission: &Submission) {
        let inclusion = answer.as_ref().unwrap();
        let finality = self.finalities.iter().find(|finality| finality.header(inclusion.height).is_some());
        inclusion.check(&finality.unwrap().clone().check(&chain.epochs).unwrap()).unwrap();
        assert_eq!(inclusion.entry.submission, *submission);
    }
}

pub fn cause<T: Debug>(result: Result<T, Status>) -> Cause {
    let status = result.unwrap_err();
    Refusal::from_status(&status).unwrap_or_else(|| panic!("no refusal in {status:?}")).cause()
}
