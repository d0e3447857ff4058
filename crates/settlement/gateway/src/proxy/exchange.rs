//! One question and its answer between two validators. Both travel in pieces, each of which is acknowledged before the next
//! leaves. So however long they are, they never fill a link's queue.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::Mutex;
use switchyard_api::REQUEST_BYTES_MAX;
use switchyard_engine::wire::Message;
use switchyard_types::{ValidatorId, encode};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::timeout;

use super::Ration;
use super::memory::{Held, Share};
use crate::Seat;
use crate::context::Context;
use crate::limits::*;
use crate::room::{Caller, Room};

#[derive(BorshSerialize, BorshDeserialize)]
struct ProxiedRequest {
    /// The asker picks it.
    ticket: u64,
    is_from_asker: bool,
    part: Part,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Part {
    Piece {
        is_first: bool,
        is_last: bool,
        bytes: Vec<u8>,
    },
    Taken,
    /// The sender has given the exchange up, or has finished it.
    End,
}

/// A ticket, and whether this validator has picked it.
type Key = (u64, bool);
type Inboxes = HashMap<Key, (mpsc::UnboundedSender<(Part, Held)>, Share)>;

pub struct Peer {
    /// Its questions are served as those of one connection.
    pub caller: Arc<Caller>,
    pub ration: Arc<Ration>,
    /// Places for this validator's questions to it.
    pub asking: Semaphore,
    /// Those for its questions. An exchange ends a moment later at one end than at the other, so there are more.
    answering: Arc<Semaphore>,
    /// The bytes that may be on their way to it.
    window: Semaphore,
    share: Share,
    /// None while the link is down.
    inboxes: Mutex<Option<Inboxes>>,
}

impl Peer {
    pub fn new(share: Share, liars: super::Liars) -> Self {
        Self {
            caller: Caller::new(&Room::new(PROXY_REPLIES_BYTES_MAX, 0)).into(),
            ration: Ration::new(liars),
            asking: Semaphore::new(PROXIED_REQUESTS_PER_PEER_MAX),
            answering: Semaphore::new(2 * PROXIED_REQUESTS_PER_PEER_MAX).into(),
            window: Semaphore::new(2 * PROXY_PIECE_BYTES),
            share,
            inboxes: Mutex::default(),
        }
    }

    /// Either way pieces may have been lost, so all its exchanges end.
    pub fn set_link(&self, is_up: bool) {
        *self.inboxes.lock() = is_up.then(Inboxes::default);
    }
}

pub struct Exchange {
    pub context: Arc<Context>,
    pub share: Share,
    peer: ValidatorId,
    key: Key,
    inbox: mpsc::UnboundedReceiver<(Part, Held)>,
    /// For all that it has received.
    held: Vec<Held>,
    _place: Option<OwnedSemaphorePermit>,
}

impl Exchange {
    /// For a question of this validator's. None while the link is down.
    pub fn begin(context: &Arc<Context>, peer: ValidatorId) -> Option<Self> {
        let mut inboxes = context.proxy.peer(peer).inboxes.lock();
        Some(Self::open(context, peer, (rand::random(), true), inboxes.as_mut()?))
    }

    /// Hands a part to its exchange, and returns that if it is new. One that has no room for a part ends.
    pub fn take(context: &Arc<Context>, from: ValidatorId, bytes: &[u8]) -> Option<Self> {
        let ProxiedRequest { ticket, is_from_asker, part } = borsh::from_slice(bytes).ok()?;
        let (peer, key, mut new) = (context.proxy.peer(from), (ticket, !is_from_asker), None);
        let mut inboxes = peer.inboxes.lock();
        let inboxes = inboxes.as_mut()?;
        if is_from_asker && matches!(part, Part::Piece { is_first: true, .. }) && !inboxes.contains_key(&key)
        {
            let place = peer.answering.clone().try_acquire_owned().ok()?;
            new.insert(Self::open(context, from, key, inboxes))._place = Some(place);
        }
        let inbox = inboxes.get(&key).filter(|_| !matches!(part, Part::End));
        if inbox.and_then(|(inbox, share)| inbox.send((part, share.hold(bytes.len())?)).ok()).is_none() {
            inboxes.remove(&key);
        }
        new
    }

    fn open(context: &Arc<Context>, peer: ValidatorId, key: Key, inboxes: &mut Inboxes) -> Self {
        let (sender, inbox) = mpsc::unbounded_channel();
        let share = context.proxy.peer(peer).share.for_exchange();
        inboxes.insert(key, (sender, share.clone()));
        Self { context: context.clone(), share, peer, key, inbox, held: Vec::new(), _place: None }
    }

    pub fn peer(&self) -> &Peer {
        self.context.proxy.peer(self.peer)
    }

    pub async fn send(&mut self, message: &[u8]) -> Option<()> {
        let (context, pieces) = (self.context.clone(), message.len().div_ceil(PROXY_PIECE_BYTES).max(1));
        for number in 0..pieces {
            let bytes = message.chunks(PROXY_PIECE_BYTES).nth(number).unwrap_or_default();
            let _flying = context.proxy.peer(self.peer).window.acquire_many(bytes.len() as u32).await;
            self.post(Part::Piece {
                is_first: number == 0,
                is_last: number + 1 == pieces,
                bytes: bytes.into(),
            });
            let Ok(Some((Part::Taken, _))) = timeout(PROXY_PIECE_WAIT_MAX, self.inbox.recv()).await else {
                return None;
            };
        }
        Some(())
    }

    pub async fn receive(&mut self) -> Option<Bytes> {
        let (mut message, bytes_max) =
            (Vec::new(), if self.key.1 { PROXY_ANSWER_BYTES_MAX } else { REQUEST_BYTES_MAX });
        loop {
            let (Part::Piece { is_last, bytes, .. }, held) = self.inbox.recv().await? else { return None };
            message.extend(bytes);
            self.held.push(held);
            (message.len() <= bytes_max).then(|| self.post(Part::Taken))?;
            if is_last {
                return Some(message.into());
            }
        }
    }

    pub fn forget_question(&mut self) {
        self.held.clear();
    }

    fn post(&self, part: Part) {
        if let Seat::Validator { send, .. } = &self.context.sources.seat {
            send(
                self.peer,
                Message::ProxiedRequest(encode(&ProxiedRequest {
                    ticket: self.key.0,
                    is_from_asker: self.key.1,
                    part,
                })),
            );
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        self.peer().inboxes.lock().as_mut().map(|inboxes| inboxes.remove(&self.key));
        self.post(Part::End);
    }
}
