//! How a node starts the gateway and feeds it.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::pin::Pin;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use switchyard_api::{Testimony, WitnessRequest};
use switchyard_engine::wire::Message;
use switchyard_engine::{DropReason, EngineStatus, Input, ReadVerdict, Room};
use switchyard_replica::{Memory, Reader};
use switchyard_types::{BatchId, Commit, Committee, Genesis, Roster, SecretKey, ValidatorId};
use tokio::sync::{mpsc, watch};

use crate::context::Context;
use crate::events::{Event, Events};
use crate::submit::{Intake, Junk, Retries, Waiting};
use crate::threads::Threads;
use crate::{ApiFigures, Tls, proxy, read, server};

pub struct Config {
    pub me: ValidatorId,
    /// Required unless the listener is on loopback. Each new value takes the place of the last.
    pub tls: Option<watch::Receiver<Tls>>,
    pub buffer_cap_bytes: usize,
    /// The parts of it that clients' submissions and their connections share.
    pub clients_bytes: usize,
    pub connections_bytes: usize,
    /// How many the limit on open files leaves them.
    pub sockets_max: usize,
}

/// The rest of the validator. No callback may block.
pub struct Sources {
    pub genesis: Arc<Genesis>,
    pub seat: Seat,
    pub reader: Reader,
    pub memory: Arc<Memory>,
    /// Gives the engine [`Input::Submit`], [`Input::Read`], [`Input::Decision`] and [`Input::Summoned`], in the order of the calls.
    pub engine: Box<dyn Fn(Input) + Send + Sync>,
    /// None until the engine has first run.
    pub status: Box<dyn Fn() -> Option<NodeStatus> + Send + Sync>,
    pub health: Box<dyn Fn() -> Health + Send + Sync>,
    pub figures: Arc<ApiFigures>,
    /// Told how long each batch spends in each stage.
    pub observe: Box<dyn Fn(Stage, Duration) + Send + Sync>,
}

pub enum Seat {
    Validator {
        /// It signs nothing here but answers to `Witness`.
        key: Box<SecretKey>,
        /// Sends a peer a [`Message::ProxiedRequest`].
        send: Box<dyn Fn(ValidatorId, Message) + Send + Sync>,
    },
    /// It takes no submissions, and its engine is given only [`Input::Read`]. The function has a validator testify.
    Observer(Box<dyn Fn(WitnessRequest) -> PassedOn + Send + Sync>),
}

type PassedOn = Pin<Box<dyn Future<Output = tonic::Result<Testimony>> + Send>>;

pub struct NodeStatus {
    pub engine: EngineStatus,
    /// The terms of the buffer cap that are neither the engine's nor the gateway's.
    pub buffers: Vec<(String, usize)>,
}

/// What the probes, the alerts and `switchyard status` all go by.
#[derive(Clone, Debug, Default)]
pub struct Health {
    /// The consensus thread has stopped running, so its status is out of date.
    pub hung: bool,
    /// Why clients should not use this validator. It is ready if there is none.
    pub problems: Vec<String>,
    /// What else its operator should see to.
    pub warnings: Vec<String>,
    /// The size of the largest datagrams on each link that has any.
    pub datagram_bytes: Vec<(ValidatorId, usize)>,
    /// The peers that speak another wire version.
    pub other_wire_version: Vec<ValidatorId>,
    pub transfers_per_second: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// From when a stream has used up its credit until it is sent more.
    Credit,
    /// From the arrival of a batch's first submission until the batch is cut.
    AdmissionQueue,
    /// From then until the engine is given it.
    Intake,
    /// From then until its commit.
    Ordering,
    /// From then until its answers are ready to send.
    Answering,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the client API may listen on {address}, which is not loopback, only with TLS: set [api_tls]")]
    TlsRequired { address: SocketAddr },
    #[error("the file that `api_tls.{setting}` names is unusable: {cause}")]
    Tls { setting: &'static str, cause: switchyard_trust::Unusable },
    #[error("the client API cannot start: {0}")]
    Io(#[from] io::Error),
}

/// A running server, which stops when this is dropped. No method blocks.
pub struct Gateway {
    context: Arc<Context>,
    events: mpsc::UnboundedSender<Event>,
    server: Option<JoinHandle<()>>,
}

impl Gateway {
    /// Starts from the tip of `sources.reader`. It answers `behind` until [`Self::set_intake`] says otherwise.
    pub fn start(listener: TcpListener, config: Config, sources: Sources) -> Result<Self, StartError> {
        let (questions, asked) = read::freshness_channel();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (threads, readers) = Threads::start(runtime.handle().clone())?;
        let context = Arc::new(Context::new(config, sources, questions, threads));
        let serve = server::prepare(listener, &context)?;
        let (events, received) = mpsc::unbounded_channel();
        let retries = Retries::start(&context)?;
        let (junk, answer_junk) = Junk::new(context.clone(), retries.clone());
        let handler = Events::new(context.clone(), retries);
        runtime.spawn(serve);
        runtime.spawn(answer_junk);
        runtime.spawn(Waiting::run(context.clone()));
        runtime.spawn(read::keep_index(context.clone()));
        context.threads.readers.spawn(read::sweep_cache(context.clone()));
        let access = context.access.clone();
        let server = thread::Builder::new().name("gateway".into()).spawn(move || {
            runtime.block_on(handler.run(received, asked));
            readers.stop_with(runtime);
            access.flush();
        })?;
        let gateway = Self { context: context.clone(), events, server: Some(server) };
        Intake::start(context, junk)?;
        Ok(gateway)
    }

    pub fn committed(&self, commit: Arc<Commit>) {
        self.tell(Event::Committed { commit, at: Instant::now() });
    }

    pub fn dropped(&self, batch: BatchId, reason: DropReason, sent: bool) {
        self.tell(Event::Dropped { batch, reason, sent });
    }

    pub fn read_settled(&self, token: u64, verdict: ReadVerdict) {
        self.tell(Event::ReadSettled { token, verdict });
    }

    pub fn take_proxied_request(&self, peer: ValidatorId, bytes: &[u8]) {
        proxy::take(&self.context, peer, bytes);
    }

    /// Until this validator has a block, it gives `take` the unchecked roster of one peer after another.
    pub fn ask_for_directions(&self, take: impl Fn(Roster) + Send + 'static) {
        self.context.threads.readers.spawn(proxy::ask_for_directions(self.context.clone(), take));
    }

    /// Call it whenever the link to a peer comes up or goes down.
    pub fn set_link(&self, peer: ValidatorId, is_up: bool) {
        self.context.proxy.set_link(peer, is_up);
    }

    /// Call it when the members have changed.
    pub fn reseat(&self, members: Committee) {
        self.context.proxy.reseat(members);
    }

    /// Call it with the engine's `is_slow()` after every flush.
    pub fn set_slow(&self, is_slow: bool) {
        self.context.is_slow.store(is_slow, std::sync::atomic::Ordering::Relaxed);
    }

    /// Tells every client that submits that this validator is about to stop.
    pub fn set_draining(&self) {
        self.set_slow(true);
        self.context.is_draining.send_replace(true);
    }

    /// Whether every submission that it has taken has been answered.
    pub fn owes_nothing(&self) -> bool {
        self.context.admission_queue.reserved_bytes() == 0
    }

    /// Call it with the engine's `batch_interval()` after every flush.
    pub fn set_batch_interval(&self, interval: Duration) {
        self.context
            .batch_interval_us
            .store(interval.as_micros() as u64, std::sync::atomic::Ordering::Relaxed);
    }

    /// Call it with the engine's `intake()` after every flush.
    pub fn set_intake(&self, intake: Result<Room, DropReason>) {
        self.context.admission_queue.set_intake(intake);
    }

    /// Takes the engine's `clock_wait()`.
    pub fn set_clock_wait(&self, wait: switchyard_engine::ClockWait) {
        *self.context.clock_wait.lock() = wait;
    }

    /// Call it with the engine's `is_uplink_queueing()` after every flush.
    pub fn set_uplink_queueing(&self, is_queueing: bool) {
        self.context.turns.uplink.is_queueing.store(is_queueing, std::sync::atomic::Ordering::Relaxed);
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.context.admission_queue.is_short_of_memory()
    }

    /// Its terms of the buffer cap.
    pub fn buffered_bytes(&self) -> [(&'static str, usize); 2] {
        self.context.buffered_bytes()
    }

    fn tell(&self, event: Event) {
        assert!(self.events.send(event).is_ok(), "the gateway's thread has died");
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.context.admission_queue.close();
        self.events.send(Event::Stop).ok();
        self.server.take().map(JoinHandle::join);
    }
}
