//! One TCP connection: a socket, its TLS session, and the messages on their way in and out.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::net::TcpStream;
use socket2::SockRef;
use switchyard_types::link::Delivery;

use crate::backlog::Backlog;
use crate::clamp::Cutter;
use crate::flow::Message;
use crate::inbox::{self, Inbox};
use crate::send_queue::SendQueue;
use crate::stalls::Stalls;
use crate::wan::Path;
use crate::{Connection, LinkError, kernel};

/// The most that one turn reads, and about the most that it writes.
pub(crate) const TURN_BYTES: usize = 64 << 10;
const BLOCKED_MAX: Duration = Duration::from_secs(10);
/// A TLS record's plaintext, and its header, type and tag.
const RECORD_BYTES_MAX: usize = 16 << 10;
const RECORD_OVERHEAD_BYTES: usize = 5 + 1 + 16;

pub(crate) struct Stream {
    pub socket: TcpStream,
    tls: rustls::Connection,
    pub inbox: Inbox,
    send_queue: SendQueue,
    stalls: Stalls,
    backlog: Backlog,
    cutter: Cutter,
    /// The most that a packet may carry, if the kernel would put in more than the path takes.
    pub payload_bytes_max: Option<usize>,
    /// Encrypted, and not yet taken by the socket.
    unwritten_bytes: usize,
    /// The socket may have more to read.
    readable: bool,
    /// The peer has hung up, so a short read does not mean that the next would block.
    hung_up: bool,
    blocked_since: Option<Instant>,
    /// A blocked socket may take more now.
    may_retry: bool,
    pub heard: Instant,
    pub spoke: Instant,
}

impl Stream {
    pub fn new(now: Instant, connection: Connection, frame_bytes_max: usize, path: Path) -> Self {
        let Connection { socket, mut tls } = connection;
        tls.set_buffer_limit(None);
        Self {
            socket: TcpStream::from_std(socket),
            tls,
            inbox: Inbox::new(frame_bytes_max),
            send_queue: SendQueue::new(path),
            stalls: Stalls::new(path),
            backlog: Backlog::default(),
            cutter: Cutter::default(),
            payload_bytes_max: None,
            unwritten_bytes: 0,
            readable: true,
            hung_up: false,
            blocked_since: None,
            may_retry: false,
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

    pub fn retry(&mut self) {
        self.may_retry = self.is_blocked();
    }

    pub fn push(&mut self, now: Instant, message: Message<Bytes>) {
        self.spoke = now;
        self.send_queue.push(now, message);
    }

    /// Reads once into the inbox, unless messages are waiting. Returns how many bytes came.
    pub fn read(&mut self, now: Instant, scratch: &mut [u8]) -> Result<usize, LinkError> {
        if self.has_message()? || !self.readable {
            return Ok(0);
        }
        let wanted = scratch.len().min(self.inbox.room());
        match self.socket.read(&mut scratch[..wanted]) {
            Ok(0) => Err(LinkError::Closed),
            Ok(bytes) => {
                self.heard = now;
                self.readable = bytes == wanted || self.hung_up;
                self.decrypt(&scratch[..bytes]).map(|()| bytes)
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                self.readable = false;
                Ok(0)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// What a read took fits the inbox. The rest of a record that began earlier may stay in the session.
    fn decrypt(&mut self, mut bytes: &[u8]) -> Result<(), LinkError> {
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
        Ok(self.has_message()? || self.readable)
    }

    fn has_message(&mut self) -> Result<bool, LinkError> {
        if !self.inbox.has_message()? {
            self.take_plaintext()?;
        }
        self.inbox.has_message()
    }

    fn take_plaintext(&mut self) -> Result<(), LinkError> {
        while self.inbox.room() > 0 {
            let mut reader = self.tls.reader();
            let taken = match reader.fill_buf() {
                Ok([]) => return Err(LinkError::Closed),
                Ok(plaintext) => self.inbox.append(plaintext),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error.into()),
            };
            reader.consume(taken);
        }
        Ok(())
    }

    /// Writes one turn's worth of the messages that are due `by`.
    pub fn write(&mut self, now: Instant, by: Instant, scratch: &mut Vec<u8>) -> io::Result<()> {
        if self.is_blocked() && !std::mem::take(&mut self.may_retry) {
            return Ok(());
        }
        scratch.clear();
        while !self.tls.wants_write()
            && scratch.len() < TURN_BYTES
            && let Some(message) = self.send_queue.pop_due(by)
        {
            inbox::encode(&message, scratch);
        }
        if !scratch.is_empty() && self.stalls.passes(now, scratch) {
            self.encrypt(scratch)?;
        }
        while let Some(write) = self.stalls.pop_due(by) {
            self.encrypt(&write)?;
        }
        self.transmit(now)
    }

    fn encrypt(&mut self, plaintext: &[u8]) -> io::Result<()> {
        self.unwritten_bytes +=
            plaintext.len() + plaintext.len().div_ceil(RECORD_BYTES_MAX) * RECORD_OVERHEAD_BYTES;
        self.tls.writer().write_all(plaintext)
    }

    fn transmit(&mut self, now: Instant) -> io::Result<()> {
        while self.tls.wants_write() {
            let cut = self.payload_bytes_max.map(|bytes| (&mut self.cutter, bytes));
            match self.tls.write_tls(&mut Sender { socket: SockRef::from(&self.socket), cut }) {
                Ok(bytes) => {
                    self.unwritten_bytes = self.unwritten_bytes.saturating_sub(bytes);
                    self.backlog.written_bytes += bytes as u64;
                    self.blocked_since = None;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.blocked_since.get_or_insert(now);
                    return Ok(());
                }
                Err(error) => return Err(error),
            }
        }
        self.unwritten_bytes = 0;
        Ok(())
    }

    /// When it must next be written.
    pub fn deadline(&self, now: Instant) -> Option<Instant> {
        if self.is_blocked() {
            return self.may_retry.then_some(now);
        }
        self.send_queue.deadline().into_iter().chain(self.stalls.deadline()).min()
    }

    pub fn outbound_bytes(&self) -> usize {
        self.send_queue.bytes() + self.stalls.bytes() + self.unwritten_bytes
    }

    /// See [`Backlog::sample`].
    pub fn sample(&mut self, now: Instant, heard: Instant) -> Delivery {
        self.backlog.sample([now, heard], &self.socket, self.outbound_bytes())
    }

    /// The bytes that are on their way, if the oldest packet has timed out so many times in a row.
    pub fn stuck_bytes(&self, timeouts: u8) -> usize {
        if self.backlog.is_empty() || kernel::timeouts(&self.socket) < timeouts {
            return 0;
        }
        let [unacknowledged, unsent] = kernel::queued_bytes(&self.socket);
        unacknowledged.saturating_sub(unsent) as usize
    }

    /// Returns for how long the peer has sent nothing.
    pub fn inspect(&mut self, now: Instant) -> Result<Duration, LinkError> {
        if self.blocked_since.is_some_and(|since| now - since > BLOCKED_MAX) {
            return Err(LinkError::Deaf);
        }
        // The kernel tells only when a third of its buffer is free, which on a slow uplink takes longer than that.
        self.retry();
        if self.has_more_to_read()? {
            self.heard = now;
        }
        self.inbox.shrink_if_empty();
        Ok(now - self.heard)
    }
}

/// Writes with `send` and `sendmsg`, which skip the file layer that `writev` goes through.
struct Sender<'a> {
    socket: SockRef<'a>,
    cut: Option<(&'a mut Cutter, usize)>,
}

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.cut {
            Some((cutter, payload_bytes_max)) => cutter.send(&self.socket, bytes, *payload_bytes_max),
            None => self.socket.send(bytes),
        }
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        match records {
            [record] => self.write(record),
            [record, ..] if self.cut.is_some() => self.write(record),
            _ => self.socket.send_vectored(records),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
