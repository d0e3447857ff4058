//! Seals a link's datagrams and hands them to the kernel, or leaves both to the [`Porter`].
//!
//! Unless the interface splits a train itself, the kernel does so within the system call, and takes each datagram
//! through its whole stack. That is the largest cost of a shard, and no vote should wait for it.

use std::collections::VecDeque;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use quinn_udp::{Transmit, UdpSocketState};

use crate::envelope::Sealer;
use crate::flow::Class;
use crate::porter::{Porter, Room};

/// A longer train has large packets, which cost little for each byte.
const PORTERS_TRAIN_BYTES_MAX: usize = 24 << 10;

/// Datagrams that are yet to be sealed, and leave in one system call. Only the last may be shorter than the first.
#[derive(Clone, Default)]
pub(crate) struct Train {
    pub bytes: Vec<u8>,
    pub stride: usize,
    pub is_urgent: bool,
}

/// A link's socket. Its trains leave in order, since the receiver would count an overtaken datagram as lost.
pub(crate) struct Outlet {
    pub socket: UdpSocket,
    pub state: UdpSocketState,
    remote: SocketAddr,
    sealer: Sealer,
    porter: Porter,
    platform: Mutex<Platform>,
}

#[derive(Default)]
struct Platform {
    waiting: VecDeque<(Train, Room)>,
    /// A thread is sending, and will go on until none waits.
    is_served: bool,
    /// By class, whether the porter has a call from this outlet.
    has_called: [bool; 2],
}

impl Outlet {
    pub fn new(
        socket: UdpSocket,
        state: UdpSocketState,
        remote: SocketAddr,
        sealer: Sealer,
        porter: Porter,
    ) -> Arc<Self> {
        Arc::new(Self { socket, state, remote, sealer, porter, platform: Mutex::default() })
    }

    /// If the porter has too much, the caller sends the train itself.
    pub fn send(self: &Arc<Self>, train: &mut Train) {
        let (mut platform, bytes) = (self.platform.lock(), train.bytes.len());
        let is_worth_a_waking = !train.is_urgent && (bytes > train.stride || !platform.waiting.is_empty());
        let suits_porter =
            self.porter.takes_urgent() || is_worth_a_waking && bytes <= PORTERS_TRAIN_BYTES_MAX;
        match (suits_porter || platform.is_served).then(|| self.porter.room(bytes)).flatten() {
            Some(room) => {
                let class = if train.is_urgent { Class::Urgent } else { Class::Heavy };
                if !platform.is_served && !std::mem::replace(&mut platform.has_called[class as usize], true) {
                    self.porter.call(class, Arc::downgrade(self));
                }
                platform.waiting.push_back((train.clone(), room));
            }
            None => {
                self.serve(platform);
                self.transmit(train);
            }
        }
    }

    /// For whoever has taken its call of this `class`.
    pub fn answer(&self, class: Class) {
        let mut platform = self.platform.lock();
        platform.has_called[class as usize] = false;
        self.serve(platform);
    }

    /// Sends the waiting trains, unless another thread does.
    fn serve(&self, mut platform: MutexGuard<'_, Platform>) {
        if std::mem::replace(&mut platform.is_served, true) {
            return;
        }
        while let Some((mut train, _room)) = platform.waiting.pop_front() {
            MutexGuard::unlocked(&mut platform, || self.transmit(&mut train));
        }
        platform.is_served = false;
    }

    /// A full buffer or a closed port is one more way to lose datagrams.
    fn transmit(&self, train: &mut Train) {
        self.sealer.seal_all(train.bytes.chunks_mut(train.stride));
        if train.bytes.len() > train.stride {
            let (destination, contents, segment_size) = (self.remote, &train.bytes[..], Some(train.stride));
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            self.state.try_send((&self.socket).into(), &transmit).ok();
        } else {
            self.socket.send(&train.bytes).ok();
        }
    }
}
