//! How long bytes wait in a TCP connection, most of which they spend in the kernel.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Instant;

/// More than a link's patience with a deaf peer takes.
const MARKS_MAX: usize = 128;

#[derive(Default)]
pub(crate) struct Backlog {
    /// All that the socket has taken, and all that the peer's machine has acknowledged.
    pub written_bytes: u64,
    delivered_bytes: u64,
    /// Earlier samples, each with where the queue ended then.
    marks: VecDeque<(Instant, u64)>,
}

impl Backlog {
    /// Returns the oldest sample at which something was waiting that still is, and the bytes delivered since the last.
    pub fn sample(
        &mut self,
        now: Instant,
        socket: impl AsFd,
        unwritten_bytes: usize,
    ) -> (Option<Instant>, usize) {
        let is_quiet = self.delivered_bytes == self.written_bytes;
        let in_kernel = if is_quiet { 0 } else { unacknowledged_bytes(socket).unwrap_or(0) };
        let delivered = self.written_bytes.saturating_sub(in_kernel).max(self.delivered_bytes);
        let end = self.written_bytes + unwritten_bytes as u64;
        // What is unwritten is an estimate, so a mark may lie beyond the end.
        while self.marks.pop_front_if(|(_, mark)| end.min(*mark) <= delivered).is_some() {}
        let oldest = self.marks.front().map(|(sampled, _)| *sampled);
        if end > delivered && self.marks.len() < MARKS_MAX {
            self.marks.push_back((now, end));
        }
        (oldest, (delivered - std::mem::replace(&mut self.delivered_bytes, delivered)) as usize)
    }
}

#[allow(unsafe_code)]
fn unacknowledged_bytes(socket: impl AsFd) -> io::Result<u64> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: The descriptor is open, and this request writes one `int` through the pointer.
    match unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) } {
        0 => Ok(bytes.unsigned_abs().into()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn bytes_wait_until_the_peers_machine_has_taken_them() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        socket.set_nonblocking(true).unwrap();
        while let Ok(bytes) = socket.write(&[0; 1 << 16]) {
            backlog.written_bytes += bytes as u64;
        }
        let [first, second] = [(); 2].map(|()| backlog.sample(start, &socket, 0));
        assert_eq!([first.0, second.0], [None, Some(start)]);

        listener.accept().unwrap().0.read_exact(&mut vec![0; backlog.written_bytes as usize]).unwrap();
        let mut delivered_bytes = first.1 + second.1;
        while delivered_bytes < backlog.written_bytes as usize {
            delivered_bytes += backlog.sample(start, &socket, 0).1;
        }
        assert_eq!(backlog.sample(start, &socket, 0), (None, 0));
    }
}
