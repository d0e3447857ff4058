//! Hands sealed datagrams to the kernel, the long runs of heavy ones on a thread of their own.
//!
//! Unless the interface splits a train itself, the kernel does so within the system call, and takes each datagram
//! through its whole stack. That is the largest cost of a piece, and no vote should wait for it.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, Weak, mpsc};

use quinn_udp::{Transmit, UdpSocketState};
use switchyard_types::link::SEALED_BYTES_MAX;

/// A longer train has large packets, which cost little for each byte.
const PORTERS_TRAIN_BYTES_MAX: usize = 24 << 10;

/// Datagrams that leave in one system call. Only the last may be shorter than the first.
#[derive(Clone, Default)]
pub(crate) struct Train {
    pub bytes: Vec<u8>,
    pub stride: usize,
    pub is_urgent: bool,
}

/// The thread that sends heavy trains. It ends with the last clone.
#[derive(Clone)]
pub(crate) struct Porter(mpsc::SyncSender<Weak<Outlet>>);

/// A link's socket. Its trains leave in order, since the receiver would count an overtaken datagram as lost.
pub(crate) struct Outlet {
    pub socket: UdpSocket,
    pub state: UdpSocketState,
    remote: SocketAddr,
    porter: Porter,
    platform: Mutex<Platform>,
}

#[derive(Default)]
struct Platform {
    waiting: VecDeque<Train>,
    /// A thread is sending, and will go on until none waits.
    is_served: bool,
}

impl Porter {
    pub fn start() -> io::Result<Self> {
        let (porter, calls) = mpsc::sync_channel::<Weak<Outlet>>(SEALED_BYTES_MAX / PORTERS_TRAIN_BYTES_MAX);
        let serve =
            move || calls.iter().filter_map(|call| call.upgrade()).for_each(|its| its.serve(its.platform()));
        std::thread::Builder::new().name("porter".into()).spawn(serve)?;
        Ok(Self(porter))
    }
}

impl Outlet {
    pub fn new(socket: UdpSocket, state: UdpSocketState, remote: SocketAddr, porter: Porter) -> Arc<Self> {
        Arc::new(Self { socket, state, remote, porter, platform: Mutex::default() })
    }

    /// An urgent train waits for no other link's, and for no thread to wake. If the porter has too much, the caller
    /// sends the train itself.
    pub fn send(self: &Arc<Self>, train: &Train) {
        let (mut platform, bytes) = (self.platform(), train.bytes.len());
        let is_next = !platform.is_served && platform.waiting.is_empty();
        let suits_porter =
            !train.is_urgent && bytes <= PORTERS_TRAIN_BYTES_MAX && (bytes > train.stride || !is_next);
        // A call stands for so many waiting bytes, so the length of the porter's queue bounds them.
        let call_porter = || {
            (0..bytes.div_ceil(PORTERS_TRAIN_BYTES_MAX))
                .all(|_| self.porter.0.try_send(Arc::downgrade(self)).is_ok())
        };
        if (suits_porter || platform.is_served) && call_porter() {
            platform.waiting.push_back(train.clone());
        } else {
            self.serve(platform);
            self.transmit(train);
        }
    }

    fn platform(&self) -> MutexGuard<'_, Platform> {
        self.platform.lock().expect("nothing panics under this lock")
    }

    /// Sends the waiting trains, unless another thread does.
    fn serve<'a>(&'a self, mut platform: MutexGuard<'a, Platform>) {
        if std::mem::replace(&mut platform.is_served, true) {
            return;
        }
        while let Some(train) = platform.waiting.pop_front() {
            drop(platform);
            self.transmit(&train);
            platform = self.platform();
        }
        platform.is_served = false;
    }

    /// A full buffer or a closed port is one more way to lose datagrams.
    fn transmit(&self, train: &Train) {
        if train.bytes.len() > train.stride {
            let (destination, contents, segment_size) = (self.remote, &train.bytes[..], Some(train.stride));
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            self.state.try_send((&self.socket).into(), &transmit).ok();
        } else {
            self.socket.send(&train.bytes).ok();
        }
    }
}
