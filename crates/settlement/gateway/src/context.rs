//! What the gateway's threads share.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use switchyard_api::{Cause, Refusal};
use switchyard_door::AdmissionQueue;
use switchyard_types::NetworkId;

use crate::access::Access;
use crate::limits::SUBMIT_STREAMS_MAX;
use crate::places::Places;
use crate::private::OpenRecords;
use crate::proxy::Proxy;
use crate::read::{BlockCache, Freshness, RowsCache, Turns};
use crate::room::Room;
use crate::submit::{Pending, Ticket, Waiting};
use crate::threads::Threads;
use crate::view::View;
use crate::{Config, Seat, Sources};

pub struct Context {
    pub config: Config,
    pub sources: Sources,
    pub network: NetworkId,
    pub view: View,
    pub room: Arc<Room>,
    pub access: Arc<Access>,
    pub submit_streams: Places,
    pub admission_queue: AdmissionQueue<Ticket>,
    pub batch_interval_us: AtomicU64,
    pub clock_wait: parking_lot::Mutex<switchyard_engine::ClockWait>,
    pub is_slow: AtomicBool,
    pub is_draining: tokio::sync::watch::Sender<bool>,
    pub pending: Pending,
    pub waiting: Waiting,
    pub freshness: Freshness,
    pub turns: Turns,
    pub proxy: Proxy,
    pub threads: Threads,
    pub blocks: BlockCache,
    pub rows: RowsCache,
    pub open_records: OpenRecords,
    pub shown: Mutex<crate::decision::Shown>,
}

impl Context {
    pub fn new(config: Config, sources: Sources, freshness: Freshness, threads: Threads) -> Self {
        let history = sources.reader.history();
        let room = Room::new(config.connections_bytes, config.sockets_max);
        Self {
            network: sources.genesis.id(),
            view: View::new(history.tip().height, history.handoffs()),
            proxy: Proxy::new(&room, history.handoffs().committee(&sources.genesis)),
            room,
            access: Access::start(sources.figures.clone(), &threads),
            submit_streams: Places::new(SUBMIT_STREAMS_MAX),
            admission_queue: AdmissionQueue::new(config.clients_bytes),
            batch_interval_us: AtomicU64::new(0),
            clock_wait: Default::default(),
            is_slow: AtomicBool::new(false),
            is_draining: Default::default(),
            pending: Pending::default(),
            waiting: Waiting::new(),
            turns: Turns::new(),
            blocks: BlockCache::default(),
            rows: RowsCache::default(),
            open_records: OpenRecords::default(),
            threads,
            shown: Mutex::default(),
            config,
            sources,
            freshness,
        }
    }

    pub fn buffered_bytes(&self) -> [(&'static str, usize); 2] {
        [
            ("clients", self.admission_queue.reserved_bytes()),
            ("connections", self.room.allowance.held_bytes()),
        ]
    }

    /// A refusal that carries the height that this validator has reached.
    pub fn refusal(&self, cause: Cause, detail: impl Into<String>) -> Refusal {
        let detail = match self.sources.seat {
            Seat::Validator { .. } => detail.into(),
            Seat::Observer(_) => detail.into().replace("this validator", "this observer"),
        };
        Refusal::new(cause, self.view.height().0, detail)
    }
}
