//! Tells a slow uplink from a silent validator, by the bytes that arrive on a connection.
//!
//! A validator that has begun to send may pause for as long as it has been sending, within limits. So a transfer
//! that goes on is never taken for a failure, and a validator that freezes is soon noticed. But the bytes must
//! come at the rate of a real uplink, or while this client's own may still be on their way, so a trickle excuses nothing.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

/// On a full uplink, TCP takes nearly this long to mend a lost packet.
pub(crate) const PAUSE_MIN: Duration = Duration::from_secs(1);
/// Shorter than the time between pings, whose answers would otherwise pass for a transfer.
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// A liar can trickle bytes for ever. After this long, bytes no longer keep a request from other validators.
pub(crate) const TRICKLE_MAX: Duration = Duration::from_secs(30);
/// A reply of 4 MiB takes nearly this long on an uplink of 120 kbit/s.
pub(crate) const TRANSFER_MAX: Duration = Duration::from_secs(300);
/// What a byte takes on the slowest uplink, if several connections share that.
const BYTE_TIME: Duration = Duration::from_micros(500);

/// An address that stays wrong is dialled at most so often.
const ASTRAY_LIFE_MIN: Duration = Duration::from_secs(1);

/// One connection to a validator, across its reopenings.
#[derive(Debug, Default)]
pub(crate) struct Connection {
    accepted_at: Mutex<Option<Instant>>,
    heard_at: Mutex<Option<Instant>>,
    /// The last answer of [`Self::awaited_since`].
    awaited_at: Mutex<Option<Instant>>,
    /// Until when the slowest uplink would be busy with the bytes so far, in either direction.
    busy_until: Mutex<Option<Instant>>,
    arrived_bytes: AtomicU64,
    sockets: AtomicU64,
    /// The open socket is to be closed, which its reader does.
    is_astray: AtomicBool,
    reader: AtomicWaker,
}

/// The connections on which one call has asked for a long answer, each with the bytes that had arrived by then. Its copies
/// share this client's uplink, so only together need they come at the rate of a real one.
#[derive(Default)]
pub(crate) struct Copies(Vec<(Arc<Connection>, u64)>);

impl Copies {
    pub fn add(&mut self, connection: &Arc<Connection>) {
        if !self.0.iter().any(|(known, _)| Arc::ptr_eq(known, connection)) {
            self.0.push((connection.clone(), connection.arrived_bytes.load(Relaxed)));
        }
    }

    /// As [`Connection::excuse`].
    pub fn excuse(&self, asked_at: Instant) -> Instant {
        let bytes: u64 =
            self.0.iter().map(|(connection, before)| connection.arrived_bytes.load(Relaxed) - before).sum();
        let busy = BYTE_TIME.saturating_mul(bytes.try_into().unwrap_or(u32::MAX));
        let until = self.0.iter().map(|(connection, _)| connection.may_pause_until(asked_at)).max();
        until.unwrap_or(asked_at).min(asked_at + busy.min(TRANSFER_MAX))
    }
}

impl Connection {
    /// When the other end's machine last accepted a connection. It does that even while the validator is paused.
    pub fn accepted_at(&self) -> Option<Instant> {
        *self.accepted_at.lock()
    }

    /// For a connection that leads to somebody else. The next call dials again, since the name may lead to the right machine by then.
    pub fn hang_up(&self) {
        if self.accepted_at().is_some_and(|at| at.elapsed() >= ASTRAY_LIFE_MIN) {
            self.is_astray.store(true, Relaxed);
            self.reader.wake();
        }
    }

    pub fn is_open(&self) -> bool {
        self.sockets.load(Relaxed) > 0
    }

    /// When bytes last came, if that was after `since`.
    pub fn heard_since(&self, since: Instant) -> Option<Instant> {
        self.heard_at.lock().filter(|heard_at| *heard_at > since)
    }

    /// `asked_at`, or that of an earlier call, if not a byte has come since then.
    pub fn awaited_since(&self, asked_at: Instant) -> Instant {
        let mut awaited_at = self.awaited_at.lock();
        awaited_at.take_if(|earlier| self.heard_since(*earlier).is_some());
        asked_at.min(*awaited_at.get_or_insert(asked_at))
    }

    /// Until when the bytes so far show that an answer is on its way, for at most `longest` after it was asked for.
    pub fn excuse(&self, asked_at: Instant, longest: Duration) -> Instant {
        self.may_pause_until(asked_at).min(asked_at + longest).min(self.busy_until.lock().unwrap_or(asked_at))
    }

    fn may_pause_until(&self, asked_at: Instant) -> Instant {
        self.heard_since(asked_at).map_or(asked_at, |at| at + (at - asked_at).clamp(PAUSE_MIN, PAUSE_MAX))
    }

    fn note_arrival(&self, bytes: usize) {
        *self.heard_at.lock() = Some(Instant::now());
        self.arrived_bytes.fetch_add(bytes as u64, Relaxed);
        self.carry(bytes, PAUSE_MAX);
    }

    fn carry(&self, bytes: usize, ahead_max: Duration) {
        let (now, busy_until) = (Instant::now(), &mut *self.busy_until.lock());
        let before = busy_until.map_or(now, |until| until.max(now));
        *busy_until = Some(before.max((before + BYTE_TIME * bytes as u32).min(now + ahead_max)));
    }

    /// Waits for `answer` for `patience`, and then for as long as bytes keep coming, up to `longest`.
    pub async fn wait<T>(
        &self,
        patience: Duration,
        longest: Duration,
        answer: impl Future<Output = T>,
    ) -> Option<T> {
        let (asked_at, mut answer) = (Instant::now(), pin!(answer));
        let mut until = asked_at + patience;
        loop {
            if let Ok(answer) = timeout_at(until, &mut answer).await {
                return Some(answer);
            }
            until = Some(self.excuse(asked_at, longest)).filter(|until| *until > Instant::now())?;
        }
    }
}

/// A socket that tells its [`Connection`] of every arrival.
pub(crate) struct Watched {
    socket: TcpStream,
    connection: Arc<Connection>,
}

impl Watched {
    /// The other end has just accepted `socket`.
    pub fn new(socket: TcpStream, connection: Arc<Connection>) -> Self {
        *connection.accepted_at.lock() = Some(Instant::now());
        connection.sockets.fetch_add(1, Relaxed);
        connection.is_astray.store(false, Relaxed);
        Self { socket, connection }
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        self.connection.sockets.fetch_sub(1, Relaxed);
    }
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.connection.reader.register(cx.waker());
        if self.connection.is_astray.load(Relaxed) {
            return Poll::Ready(Err(io::Error::other("its address leads to another validator or network")));
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        self.connection.note_arrival(buffer.filled().len() - before);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Watched {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[io::IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.socket).poll_write_vectored(cx, slices))?;
        self.connection.carry(written, TRANSFER_MAX);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a wait lasts when `bytes` arrive every 100 ms for `sending`, and the answer never does.
    async fn waited(bytes: usize, sending: Duration) -> Duration {
        let (connection, began) = (Connection::default(), Instant::now());
        let trickle = async {
            while began.elapsed() < sending {
                tokio::time::sleep(Duration::from_millis(100)).await;
                connection.note_arrival(bytes);
            }
            std::future::pending::<()>().await
        };
        assert_eq!(connection.wait(Duration::from_secs(1), TRICKLE_MAX, trickle).await, None);
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_outlasts_its_patience_only_while_bytes_come_and_not_for_ever() {
        for (sending, ends) in [(0, 1), (2, 4), (20, 25), (1000, 30)] {
            assert_eq!(waited(1500, Duration::from_secs(sending)).await, Duration::from_secs(ends));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn copies_that_share_a_slow_uplink_count_together() {
        for (bytes, is_excused) in [(1500, true), (400, false)] {
            let (connections, mut copies, began) =
                ([(); 4].map(|()| Arc::<Connection>::default()), Copies::default(), Instant::now());
            connections[0].note_arrival(1 << 20);
            connections.iter().chain(&connections).for_each(|connection| copies.add(connection));
            for _ in 0..20 {
                tokio::time::sleep(Duration::from_secs(1)).await;
                connections.iter().for_each(|connection| connection.note_arrival(bytes));
            }
            assert_eq!(copies.excuse(began) > Instant::now(), is_excused);
            assert!(copies.excuse(began) <= Instant::now() + PAUSE_MAX);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_trickle_prolongs_no_wait() {
        assert!(waited(100, Duration::from_secs(1000)).await < Duration::from_millis(1100));
    }
}
