//! One lane to one peer: a socket, its TLS session, and the frames on their way in and out.

use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::time::{Duration, Instant};

use mio::net::TcpStream;
use socket2::SockRef;
use switchyard_types::Committee;
use switchyard_types::link::Lane;

use crate::inbox::Inbox;
use crate::mirror::{Copier, Mirror};
use crate::send_queue::SendQueue;
use crate::stalls::Stalls;
use crate::wan::Path;
use crate::{Connection, LinkError};

/// The most that one turn reads, and about the most that it writes.
pub(crate) const TURN_BYTES: usize = 64 << 10;
/// An idle connection carries an empty frame this often.
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(1000);
const SILENCE_MAX: Duration = Duration::from_secs(3);
const BLOCKED_MAX: Duration = Duration::from_secs(10);
/// A TLS record's plaintext, and its header, type and tag.
const RECORD_BYTES_MAX: usize = 16 << 10;
const RECORD_OVERHEAD_BYTES: usize = 5 + 1 + 16;

pub(crate) struct Stream {
    pub socket: TcpStream,
    tls: rustls::Connection,
    pub inbox: Inbox,
    /// The plaintext that TCP has brought. The mirror may have taken the inbox further.
    decrypted_bytes: u64,
    pub send_queue: SendQueue,
    copier: Copier,
    pub stalls: Stalls,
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
    pub fn new(now: Instant, connection: Connection, lane: Lane, path: Path, committee: Committee) -> Self {
        let Connection { socket, mut tls } = connection;
        tls.set_buffer_limit(None);
        Self {
            socket: TcpStream::from_std(socket),
            tls,
            inbox: Inbox::new(lane.frame_bytes_max()),
            decrypted_bytes: 0,
            send_queue: SendQueue::new(path),
            copier: Copier::new(now, lane, committee),
            stalls: Stalls::new(path),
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
        // Even a full inbox takes the bytes that the mirror has already brought.
        while self.inbox.room() > 0 || self.decrypted_bytes < self.inbox.end() {
            let mut reader = self.tls.reader();
            let taken = match reader.fill_buf() {
                Ok([]) => return Err(LinkError::Closed),
                Ok(plaintext) => self.inbox.insert(self.decrypted_bytes, plaintext),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error.into()),
            };
            reader.consume(taken);
            self.decrypted_bytes += taken as u64;
        }
        Ok(())
    }

    /// Writes one turn's worth of the frames that are due `by`. Returns whether more could be written now.
    pub fn write(
        &mut self,
        now: Instant,
        by: Instant,
        scratch: &mut Vec<u8>,
        mirror: Option<&mut Mirror>,
    ) -> io::Result<bool> {
        let mirror = mirror.filter(|mirror| mirror.is_on(now) && self.copier.has_room(now));
        // Loss slows TCP down, which must not hold back the mirror.
        let mirrored = mirror.is_some();
        scratch.clear();
        if (mirrored || !self.tls.wants_write()) && self.send_queue.is_due(by) {
            while scratch.len() < TURN_BYTES
                && let Some(frame) = self.send_queue.pop_due(by)
            {
                scratch.extend_from_slice(&(frame.len() as u32).to_le_bytes());
                scratch.extend_from_slice(&frame);
            }
            if self.stalls.passes(now, scratch) {
                self.encrypt(scratch)?;
            }
        }
        while let Some(write) = self.stalls.pop_due(by) {
            self.encrypt(&write)?;
        }
        self.transmit(now)?;
        match mirror {
            _ if scratch.is_empty() => {}
            Some(mirror) => {
                self.copier.copy(now, scratch, mirror.piece_bytes(), |datagram| mirror.send(datagram))
            }
            None => self.copier.skip(now, scratch),
        }
        Ok((mirrored || !self.is_blocked()) && self.send_queue.is_due(by))
    }

    fn encrypt(&mut self, plaintext: &[u8]) -> io::Result<()> {
        self.unwritten_bytes +=
            plaintext.len() + plaintext.len().div_ceil(RECORD_BYTES_MAX) * RECORD_OVERHEAD_BYTES;
        self.tls.writer().write_all(plaintext)
    }

    fn transmit(&mut self, now: Instant) -> io::Result<()> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut Sender(SockRef::from(&self.socket))) {
                Ok(bytes) => {
                    self.unwritten_bytes = self.unwritten_bytes.saturating_sub(bytes);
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
    pub fn deadline(&self) -> Option<Instant> {
        self.send_queue.deadline().into_iter().chain(self.stalls.deadline()).min()
    }

    pub fn outbound_bytes(&self) -> usize {
        self.send_queue.bytes() + self.copier.kept_bytes() + self.stalls.bytes() + self.unwritten_bytes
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
