//! What somebody without a token can make an adapter hold.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use super::json::order;
use super::{start_adapter, start_net};

/// The strangers' room has 256 MB, and the allocator does not give back at once what is freed.
const GROWTH_MB_MAX: u64 = 600;

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// In HTTP/2, it asks for the status as often as it may, and allows no byte of the answers.
fn unread_answers() -> Vec<u8> {
    let mut bytes = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(4, 0, 0, &[0, 4, 0, 0, 0, 0])].concat();
    (0..4096).for_each(|nth| bytes.extend(frame(1, 5, 2 * nth + 1, b"\x82\x86\x04\x0a/v1/status\x01\x01a")));
    bytes
}

fn half_sent_body() -> Vec<u8> {
    let head = "POST /v1/peer/deliveries HTTP/1.1\r\nhost: a\r\ncontent-type: application/octet-stream";
    format!("{head}\r\ncontent-length: 393216\r\n\r\n{}", "0".repeat(393_215)).into()
}

#[test]
fn a_stranger_takes_bounded_memory_and_shuts_nobody_out() {
    let net = start_net();
    let adapter = start_adapter(&net.folder, 0, "a");
    adapter.pay("first", &order(0, 1, "0.01")).json(200);
    let peak_mb = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", adapter.process.id())).unwrap();
        status.split_once("VmHWM:").unwrap().1.split_whitespace().next().unwrap().parse::<u64>().unwrap()
            >> 10
    };
    let (before, mut kept) = (peak_mb(), Vec::new());
    for (key, count, bytes) in [("second", 700, half_sent_body()), ("third", 150, unread_answers())] {
        std::thread::scope(|scope| {
            for _ in 0..count {
                let mut stranger = TcpStream::connect(&adapter.address).unwrap();
                stranger.set_write_timeout(Some(Duration::from_secs(10))).unwrap();
                stranger.write_all(&bytes).ok();
                kept.push(stranger);
                // A load balancer is a stranger too. Its question waits for a block, while further strangers come.
                scope.spawn(|| adapter.call("GET", "/v1/status", b"").unwrap());
                adapter.call("GET", "/v1/accounts/0", b"").unwrap();
            }
        });
        adapter.pay(key, &order(0, 1, "0.01")).json(200);
        let peer = adapter.with("content-type", "application/octet-stream");
        peer.call("POST", "/v1/peer/deliveries", &[9; 150_000]).unwrap().fails(400, "malformed");
    }
    assert!(peak_mb() - before < GROWTH_MB_MAX, "it has grown from {before} MB to {}", peak_mb());
}
