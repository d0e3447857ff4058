//! One lane to one peer: a socket, its TLS session, and the frames on their way in and out.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use socket2::SockRef;
use switchyard_engine::wire::Lane;

use crate::inbox::Inbox;
use crate::outbox::Outbox;
use crate::wan::Path;
use crate::{Connection, LinkError};

/// The most that one turn reads, and about the most that it writes.
pub(crate) const TURN_BYTES: usize = 64 << 10;
/// An idle connection carries an empty frame this often.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
const SILENCE_MAX: Duration = Duration::from_secs(3);
const BLOCKED_MAX: Duration = Duration::from_secs(10);

pub(crate) struct Stream {
    pub socket: TcpStream,
    tls: rustls::Connection,
    pub inbox: Inbox,
    pub outbox: Outbox,
    /// Encrypted, and not yet taken by the socket.
    unwritten_bytes: usize,
    /// The socket may have more to read.
    readable: bool,
    /// The peer has hung up, so a short read does not mean that the next would block.
    hung_up: bool,
    blocked_since: Option<Instant>,
    heard: Instant,
    pub spoke: Instant,
}

impl Stream {
    pub fn new(now: Instant, connection: Connection, lane: Lane, path: Path) -> Self {
        let Connection { socket, mut tls } = connection;
        tls.set_buffer_limit(None);
        Self {
            socket: TcpStream::from_std(socket),
            tls,
            inbox: Inbox::new(lane.frame_bytes_max()),
            outbox: Outbox::new(path),
            unwritten_bytes: 0,
            readable: true,
            hung_up: false,
            blocked_since: None,
            heard: now,
            spoke: now,
        }
    }

    pub fn on_readable(&mut self, hung_up: bool) {
        self.readable = true;
        self.hung_up |= hung_up;
    }

    pub fn is_blocked(&self) -> bool {
        self.blocked_since.is_some()
    }

    /// Reads once, unless frames are waiting. Give the bytes to [`Self::decrypt`].
    pub fn read<'a>(&mut self, now: Instant, scratch: &'a mut [u8]) -> Result<&'a [u8], LinkError> {
        if self.has_frame()? || !self.readable {
            return Ok(&[]);
        }
        let wanted = scratch.len().min(self.inbox.room());
        match self.socket.read(&mut scratch[..wanted]) {
            Ok(0) => Err(LinkError::Closed),
            Ok(bytes) => {
                self.heard = now;
                self.readable = bytes == wanted || self.hung_up;
                Ok(&scratch[..bytes])
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                Ok(&[])
            }
            Err(error) => Err(error.into()),
        }
    }

    /// What a read took fits the inbox. The rest of a record that began earlier may stay in the session.
    pub fn decrypt(&mut self, mut bytes: &[u8]) -> Result<(), LinkError> {
        while !bytes.is_empty() {
            if self.tls.read_tls(&mut bytes)? == 0 {
                return Err(LinkError::Closed);
            }
            self.tls.process_new_packets()?;
            self.take_plaintext()?;
        }
        Ok(())
    }

    pub fn has_more_to_read(&mut self) -> Result<bool, LinkError> {
        Ok(self.has_frame()? || self.readable)
    }

    fn has_frame(&mut self) -> Result<bool, LinkError> {
        if !self.inbox.has_frame()? {
            self.take_plaintext()?;
        }
        self.inbox.has_frame()
    }

    fn take_plaintext(&mut self) -> Result<(), LinkError> {
        while self.inbox.room() > 0 {
            let mut reader = self.tls.reader();
            let taken = match reader.fill_buf() {
                Ok([]) => return Err(LinkError::Closed),
                Ok(plaintext) => self.inbox.push(plaintext),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error.into()),
            };
            reader.consume(taken);
        }
        Ok(())
    }

    /// Writes one turn's worth of the frames that are due `by`. Returns whether more could be written now.
    pub fn write(&mut self, now: Instant, by: Instant, scratch: &mut Vec<u8>) -> io::Result<bool> {
        if !self.tls.wants_write() && self.outbox.is_pressing(by) {
            scratch.clear();
            while scratch.len() < TURN_BYTES
                && let Some(frame) = self.outbox.pop_due(by)
            {
                scratch.extend_from_slice(&(frame.len() as u32).to_le_bytes());
                scratch.extend_from_slice(&frame);
            }
            self.tls.writer().write_all(scratch)?;
            self.unwritten_bytes = scratch.len();
        }
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut Sender(SockRef::from(&self.socket))) {
                Ok(_) => self.blocked_since = None,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.blocked_since.get_or_insert(now);
                    return Ok(false);
                }
                Err(error) => return Err(error),
            }
        }
        self.unwritten_bytes = 0;
        Ok(self.outbox.is_pressing(by))
    }

    pub fn outbound_bytes(&self) -> usize {
        self.outbox.bytes() + self.unwritten_bytes
    }

    pub fn needs_keepalive(&self, now: Instant) -> bool {
        now - self.spoke >= KEEPALIVE_INTERVAL
    }

    /// A peer that lost power or is cut off sends no reset, so only time tells.
    pub fn check_alive(&mut self, now: Instant) -> Result<(), LinkError> {
        if self.has_more_to_read()? {
            self.heard = now;
        }
        if now - self.heard > SILENCE_MAX {
            return Err(LinkError::Silent);
        }
        match self.blocked_since {
            Some(since) if now - since > BLOCKED_MAX => Err(LinkError::Deaf),
            _ => Ok(()),
        }
    }
}

/// Writes with `send` and `sendmsg`, which skip the file layer that `writev` goes through.
struct Sender<'a>(SockRef<'a>);

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match records {
            [record] => self.write(record),
            _ => self.0.send_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
