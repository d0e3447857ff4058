//! How long bytes wait in a TCP connection, most of which they spend in the kernel.

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::time::Instant;

use switchyard_types::link::Delivery;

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
    /// Whether a sample has shown that all is acknowledged.
    pub fn is_empty(&self) -> bool {
        self.delivered_bytes == self.written_bytes
    }

    /// Its time runs from the oldest sample at which something was waiting that still is, until the peer was `heard`.
    pub fn sample(
        &mut self,
        [now, heard]: [Instant; 2],
        socket: impl AsFd,
        unwritten_bytes: usize,
    ) -> Delivery {
        let [in_kernel, unsent] = if self.is_empty() { [0; 2] } else { crate::kernel::queued_bytes(socket) };
        let delivered = self.written_bytes.saturating_sub(in_kernel).max(self.delivered_bytes);
        let end = self.written_bytes + unwritten_bytes as u64;
        // What is unwritten is an estimate, so a mark may lie beyond the end.
        while self.marks.pop_front_if(|(_, mark)| end.min(*mark) <= delivered).is_some() {}
        let oldest = self.marks.front().map(|(sampled, _)| *sampled);
        if end > delivered && self.marks.len() < MARKS_MAX {
            self.marks.push_back((now, end));
        }
        Delivery {
            time: oldest.map(|oldest| heard - oldest).unwrap_or_default(),
            delivered_bytes: (delivered - std::mem::replace(&mut self.delivered_bytes, delivered)) as usize,
            unsent_bytes: unwritten_bytes + unsent as usize,
            flying_bytes: in_kernel.saturating_sub(unsent) as usize,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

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
        let (written_bytes, second) = (backlog.written_bytes as usize, Duration::from_secs(1));
        let mut sample = || backlog.sample([start, start + second], &socket, 0);
        let samples = [sample(), sample()];
        assert_eq!(samples.map(|sample| sample.time), [Duration::ZERO, second]);
        assert!(samples[1].unsent_bytes > 0);

        listener.accept().unwrap().0.read_exact(&mut vec![0; written_bytes]).unwrap();
        let mut delivered_bytes = samples[0].delivered_bytes + samples[1].delivered_bytes;
        while delivered_bytes < written_bytes {
            delivered_bytes += sample().delivered_bytes;
        }
        assert_eq!(sample(), Delivery::default());
    }
}
