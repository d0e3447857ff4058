//! Clients that open all they can, finish nothing and read nothing. They write HTTP/2 by hand, since a library
//! would read for them.

use switchyard_engine::budget::{Budget, CAP_BYTES_DEFAULT};
use switchyard_types::Committee;

use super::*;

const CONNECTIONS: usize = 300;
const FRAME_BYTES_MAX: usize = 16 << 10;
/// The allocator hands memory out in pages for each size, and gives it back late.
const RESIDENT_PER_COUNTED_BYTE: usize = 3;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// `count` calls that each send `body`.
fn calls(method: &str, count: u32, body: &[u8], finished: bool) -> Vec<u8> {
    let path = format!("/switchyard.v1.Validator/{method}");
    // POST, http and the path, by their places in HPACK's fixed table.
    let headers = [&[0x83, 0x86, 0x04, path.len() as u8], path.as_bytes()].concat();
    let call = |stream| {
        let data = body.chunks(FRAME_BYTES_MAX).map(|chunk| frame(0, 0, stream, chunk));
        let end = finished.then(|| frame(0, 1, stream, &[]));
        [frame(1, 4, stream, &headers)].into_iter().chain(data).chain(end).flatten().collect::<Vec<_>>()
    };
    (0..count).flat_map(|index| call(2 * index + 1)).collect()
}

fn message(bytes: &[u8]) -> Vec<u8> {
    [&[0], &(bytes.len() as u32).to_be_bytes()[..], bytes].concat()
}

fn peak_resident_bytes(running: &Running) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", running.0.id())).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10
}

fn assert_stays_in_its_room(script: &[u8]) {
    let (grown, room_bytes) = growth_and_room(script);
    assert!(grown < RESIDENT_PER_COUNTED_BYTE * room_bytes);
}

/// Has every connection send `script`, with no window for replies. Another client pays afterwards.
fn growth_and_room(script: &[u8]) -> (usize, usize) {
    let validator = Validator::among(1);
    let running = validator.start("");
    validator.await_page("/readyz", "200 OK");
    assert_eq!(validator.transfer().end().0, Some(0));
    let before = peak_resident_bytes(&running);

    let preface = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, &[0, 4, 0, 0, 0, 0])].concat();
    let connect = |_| {
        let mut socket = TcpStream::connect(validator.listen.api).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        // It has the validator's windows before it says so. The validator may close it at any point.
        let greeted = socket.write_all(&preface).and_then(|()| socket.read(&mut [0; 64]));
        greeted.and_then(|_| socket.write_all(&[&frame(4, 1, 0, &[]), script].concat())).ok();
        socket
    };
    let sockets: Vec<_> = (0..CONNECTIONS).map(connect).collect();
    let room_bytes = Budget::new(CAP_BYTES_DEFAULT, Committee::new(1)).unwrap().connections_bytes;
    eventually(|| {
        let page = validator.await_page("/metrics", "owner=\"connections\"");
        let counted = page.split("owner=\"connections\"} ").nth(1)?.lines().next()?.parse::<f64>().ok()?;
        (counted as usize > room_bytes / 2).then_some(())
    });
    drop(sockets);

    assert_eq!(validator.transfer().end().0, Some(0));
    let grown = peak_resident_bytes(&running) - before;
    eprintln!("resident memory grew by {} MiB, with room for {}", grown >> 20, room_bytes >> 20);
    (grown, room_bytes)
}

#[test]
fn calls_without_requests_stay_in_their_room() {
    assert_stays_in_its_room(&calls("Submit", 1000, &[], false));
}

#[test]
fn unfinished_requests_stay_in_their_room() {
    assert_stays_in_its_room(&calls("Submit", 5, &message(&[0; 250_000])[..200_000], false));
}

/// A known issue.
#[test]
#[should_panic(expected = "more is resident than is counted")]
fn unfinished_requests_take_no_more_resident_memory_than_their_room() {
    let (grown, room_bytes) = growth_and_room(&calls("Submit", 5, &message(&[0; 250_000])[..200_000], false));
    assert!(grown <= room_bytes, "more is resident than is counted");
}

#[test]
fn unread_replies_stay_in_their_room() {
    // Account 0 a thousand times, at height 1, with proofs.
    let request = [&[0x0a, 0xe8, 0x07][..], &[0; 1000], &[0x10, 1]].concat();
    assert_stays_in_its_room(&calls("GetAccounts", 10, &message(&request), true));
}

#[test]
fn streams_that_take_no_answers_stay_in_their_room() {
    let empty_submissions = message(&[0x0a, 0].repeat(4000));
    assert_stays_in_its_room(&calls("SubmitStream", 1, &empty_submissions.repeat(125), false));
}

#[test]
fn silent_connections_leave_descriptors_for_the_data() {
    const LIMIT: usize = 400;
    let validator = Validator::among(1);
    let (status, log) = validator.start("ulimit -n 100;").end();
    assert!(status == Some(2) && log.contains("may open only 100 files"), "{log}");

    let running = validator.start(&format!("ulimit -n {LIMIT};"));
    validator.await_page("/readyz", "200 OK");
    let (ports, mut silent) =
        ([validator.listen.peer, validator.listen.api, validator.listen.http], Vec::new());
    for _ in 0..250 {
        silent.extend(ports.map(|port| TcpStream::connect(port).unwrap()));
    }
    // These come after the silent ones at their ports.
    validator.await_page("/readyz", "200 OK");
    assert_eq!(validator.transfer().end().0, Some(0));
    let open = fs::read_dir(format!("/proc/{}/fd", running.0.id())).unwrap().count();
    assert!(open < LIMIT - 32, "{open} files are open");
}
