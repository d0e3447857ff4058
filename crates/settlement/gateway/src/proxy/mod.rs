//! Carries a client's question for another validator over the peers' links, and brings the testimony back. So a client that
//! reaches one validator can hear all the witnesses that it needs. The carrier is not trusted, since a testimony is signed.
//!
//! A peer may make questions up, so each has its own [memory] and its own [ration](Ration) of time.

mod directions;
mod exchange;
mod memory;
mod ration;
mod spare;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use prost::Message;
use switchyard_api::{CARRIED_REPLY_BYTES, Cause, Testimony, WitnessRequest, checked_by_client};
use switchyard_trust::Role;
use switchyard_types::limits::VALIDATORS_MAX;
use switchyard_types::{Committee, ValidatorId};
use tokio::time::timeout;

pub use self::directions::ask_for_directions;
use self::exchange::{Exchange, Peer};
use self::memory::Share;
pub use self::ration::Ration;
use crate::context::Context;
use crate::limits::PROXY_TIME_MAX;
use crate::read;
use crate::room::Room;
use crate::service::Service;

pub struct Proxy {
    /// By number. Each is made when it is first needed.
    peers: Vec<OnceLock<Box<Peer>>>,
    share: Share,
    liars: Liars,
}

/// How many of the present members can lie. Each peer's memory and time follow from that.
#[derive(Clone)]
pub struct Liars(Arc<AtomicUsize>);

impl Liars {
    fn among(members: Committee) -> Self {
        Self(Arc::new(members.liars_max().into()))
    }

    fn reseat(&self, members: Committee) {
        self.0.store(members.liars_max(), Relaxed);
    }

    fn count(&self) -> usize {
        self.0.load(Relaxed)
    }
}

impl Proxy {
    /// They take their memory from the empty `room` of the connections.
    pub fn new(room: &Room, committee: Committee) -> Self {
        let liars = Liars::among(committee);
        Self {
            peers: (0..VALIDATORS_MAX).map(|_| OnceLock::new()).collect(),
            share: Share::first(&room.allowance, liars.clone()),
            liars,
        }
    }

    pub fn reseat(&self, members: Committee) {
        self.liars.reseat(members);
    }

    pub fn set_link(&self, peer: ValidatorId, is_up: bool) {
        self.peer(peer).set_link(is_up);
    }

    fn peer(&self, peer: ValidatorId) -> &Peer {
        self.peers[peer.index()].get_or_init(|| Peer::new(self.share.another(), self.liars.clone()).into())
    }
}

/// Where a reply ends that would `usually` end at so many bytes. One that is carried must fit in a peer's share.
pub fn page_bytes(usually: usize) -> usize {
    if Ration::current().is_some() { CARRIED_REPLY_BYTES } else { usually }
}

/// The unchecked answer of the validator with this `number`.
pub async fn ask(context: &Arc<Context>, number: u32, question: &[u8]) -> tonic::Result<Testimony> {
    let unknown = || context.refusal(Cause::Malformed, format!("there is no validator {number}"));
    let members = context.sources.reader.history().handoffs().committee(&context.sources.genesis);
    let asked =
        number.try_into().ok().map(ValidatorId).filter(|&its| members.has(its)).ok_or_else(unknown)?;
    let peer = context.proxy.peer(asked);
    let proxied_request = async {
        let _place = peer.asking.acquire().await;
        let mut exchange = Exchange::begin(context, asked)?;
        let share = exchange.share.clone();
        let hear = async {
            exchange.send(question).await?;
            Testimony::decode(exchange.receive().await?).ok()
        };
        share.unless_recalled(hear).await
    };
    let silent =
        || context.refusal(Cause::Busy, format!("validator {number} does not answer this one")).into();
    timeout(PROXY_TIME_MAX, proxied_request).await.ok().flatten().ok_or_else(silent)
}

/// Takes the contents of a peer's `Message::ProxiedRequest`. It does not block.
pub fn take(context: &Arc<Context>, peer: ValidatorId, bytes: &[u8]) {
    if let Some(exchange) = Exchange::take(context, peer, bytes) {
        let (ration, caller) = (exchange.peer().ration.clone(), exchange.peer().caller.clone());
        let answer = exchange.share.clone().unless_recalled(answer(exchange));
        context
            .threads
            .spawn_call(&caller, ration.govern(async { _ = timeout(PROXY_TIME_MAX, answer).await }));
    }
}

async fn answer(mut exchange: Exchange) -> Option<()> {
    let (question, peer) = (exchange.receive().await?, exchange.peer());
    peer.ration.admit(question.len()).await;
    let mut request = checked_by_client(WitnessRequest { question, validator: None });
    // A validator can have anything ordered anyway.
    request.extensions_mut().insert(Role::Writer);
    request.extensions_mut().insert(peer.caller.clone());
    let service = Service(exchange.context.clone());
    let testimony = exchange.context.contain_call(read::witness(&service, request)).await.flatten();
    let testimony = testimony.ok().map(|its| its.get_ref().encode_to_vec())?;
    peer.ration.charge_bytes(testimony.len());
    exchange.forget_question();
    let _held = exchange.share.hold(testimony.len())?;
    exchange.send(&testimony).await
}
