use bytes::Bytes;
use switchyard_types::link::Lane;

use super::*;
use crate::fixture::{Side, link, peek};
use crate::stream::TURN_BYTES;

impl Side {
    /// Returns once a datagram has come.
    fn receive(&mut self, now: Instant) {
        peek(&self.mirror);
        self.mirror.receive(now, &mut self.lanes, &mut [0; TURN_BYTES], &mut Counters::default());
    }

    fn write(&mut self, now: Instant, frame: &[u8]) {
        self.lanes[0].send_queue.push(now, Bytes::copy_from_slice(frame));
        self.lanes[0].write(now, now, &mut Vec::new(), Some(&mut self.mirror)).unwrap();
    }
}

#[test]
fn an_answer_lasts_a_while_and_its_replay_does_not_renew_it() {
    let now = Instant::now();
    let [mut a, mut b] = link(now);
    a.mirror.want(true, false);
    assert!(!a.mirror.is_on(now));
    b.receive(now);
    let answer = peek(&a.mirror);
    a.receive(now);
    assert!(a.mirror.is_on(now));
    b.mirror.socket.send(&answer).unwrap();
    a.receive(now + ANSWER_LIFETIME);
    assert!(!a.mirror.is_on(now + ANSWER_LIFETIME));
}

#[test]
fn a_datagram_opens_neither_at_its_sender_nor_on_another_link() {
    let ([mut a, b], [_, other]) = (link(Instant::now()), link(Instant::now()));
    let sealed = a.mirror.sealer.seal(Datagram::Call).to_vec();
    let opens = |side: &Side| side.mirror.opener.open(&mut sealed.clone()).is_some();
    assert_eq!([&b, &a, &other].map(opens), [true, false, false]);
}

#[test]
fn a_vote_is_mirrored_while_tcp_is_blocked() {
    let start = Instant::now();
    let [mut a, b] = link(start);
    let (filler, mut written) = ([0; 50_000], 0);
    while !a.lanes[0].is_blocked() {
        a.write(start, &filler);
        written += 4 + filler.len() as u64;
    }
    let now = start + Duration::from_secs(1);
    (a.mirror.wanted, a.mirror.answered) = (true, Some(now));
    let queued = a.lanes[0].outbound_bytes();
    a.write(now, b"vote");
    let expected = Datagram::Bytes { lane: Lane::Votes, offset: written, bytes: b"\x04\0\0\0vote" };
    assert_eq!(b.mirror.opener.open(&mut peek(&b.mirror)), Some((0, expected)));
    assert!(a.lanes[0].outbound_bytes() > queued || !a.lanes[0].is_blocked(), "it counts until TCP takes it");
}

#[test]
fn tcp_is_read_on_when_its_first_bytes_join_an_inbox_full_of_copies() {
    let now = Instant::now();
    let [mut a, mut b] = link(now);
    let frame = vec![7; Lane::Votes.frame_bytes_max()];
    b.lanes[0].inbox.insert(4, &frame);
    a.write(now, &frame);
    a.write(now, b"next");
    let (stream, mut scratch, mut frames) = (&mut b.lanes[0], vec![0; TURN_BYTES], Vec::new());
    while frames.len() < 2 {
        a.lanes[0].write(now, now, &mut Vec::new(), None).unwrap();
        stream.on_readable(false);
        let bytes = stream.read(now, &mut scratch).unwrap();
        stream.decrypt(bytes).unwrap();
        frames.extend(stream.inbox.pop().unwrap().map(<[u8]>::to_vec));
    }
    assert!(frames == [frame, b"next".to_vec()]);
}

#[test]
fn a_receiver_that_misses_many_datagrams_stops_the_mirror_for_a_rest() {
    let now = Instant::now();
    let [mut a, mut b] = link(now);
    a.mirror.want(true, false);
    b.receive(now);
    a.receive(now);
    assert!(a.mirror.is_on(now));
    (0..20).for_each(|_| _ = a.mirror.sealer.seal(Datagram::Call));
    a.write(now, b"vote");
    b.receive(now);
    a.receive(now);
    assert!(!a.mirror.is_on(now));
    (0..5).for_each(|_| a.mirror.want(true, false));
    assert!(!a.mirror.is_on(now));
}
