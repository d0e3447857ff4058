//! Tells a slow line from a silent validator, by the bytes that arrive on a connection.
//!
//! A validator that has begun to send may pause for as long as it has been sending, within limits. So a transfer
//! that goes on is never taken for a failure, and a validator that freezes is soon noticed.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

/// On a full line, TCP takes nearly this long to mend a lost packet.
const PAUSE_MIN: Duration = Duration::from_secs(1);
/// Shorter than the time between pings, whose answers would otherwise pass for a transfer.
const PAUSE_MAX: Duration = Duration::from_secs(5);
/// A liar can trickle bytes for ever. After this long, bytes no longer keep a request from other validators.
pub(crate) const TRICKLE_MAX: Duration = Duration::from_secs(30);
/// The longest reply takes this long on a line of 150 kbit/s.
pub(crate) const TRANSFER_MAX: Duration = Duration::from_secs(3600);

/// One connection to a validator, across its reopenings.
#[derive(Debug, Default)]
pub(crate) struct Line {
    heard_at: Mutex<Option<Instant>>,
}

impl Line {
    /// When bytes last came, if that was after `since`.
    pub fn heard_since(&self, since: Instant) -> Option<Instant> {
        self.heard_at.lock().filter(|heard_at| *heard_at > since)
    }

    /// Until when the bytes so far show that an answer is on its way, for at most `longest` after it was asked for.
    pub fn excuse(&self, asked_at: Instant, longest: Duration) -> Instant {
        let heard_at = self.heard_since(asked_at);
        let until = heard_at.map_or(asked_at, |at| at + (at - asked_at).clamp(PAUSE_MIN, PAUSE_MAX));
        until.min(asked_at + longest)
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

/// A socket that tells its line of every arrival.
pub(crate) struct Watched {
    pub socket: TcpStream,
    pub line: Arc<Line>,
}

impl AsyncRead for Watched {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        *self.line.heard_at.lock() = Some(Instant::now());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Watched {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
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

    /// How long a wait lasts when a byte arrives every 100 ms for `sending`, and the answer never does.
    async fn waited(sending: Duration) -> Duration {
        let (line, began) = (Line::default(), Instant::now());
        let trickle = async {
            while began.elapsed() < sending {
                tokio::time::sleep(Duration::from_millis(100)).await;
                *line.heard_at.lock() = Some(Instant::now());
            }
            std::future::pending::<()>().await
        };
        assert_eq!(line.wait(Duration::from_secs(1), TRICKLE_MAX, trickle).await, None);
        began.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_outlasts_its_patience_only_while_bytes_come_and_not_for_ever() {
        for (sending, ends) in [(0, 1), (2, 4), (20, 25), (1000, 30)] {
            assert_eq!(waited(Duration::from_secs(sending)).await, Duration::from_secs(ends));
        }
    }
}
