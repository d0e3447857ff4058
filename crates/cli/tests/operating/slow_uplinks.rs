//! A client on an uplink so slow that one message outlasts its timeout.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use crate::fixture::*;
use crate::relays::interpose;

/// A connection carries so much each way, and then pauses.
const CHUNK_BYTES: usize = 1500;
const PAUSE: Duration = Duration::from_millis(50);

fn relay(mut from: TcpStream, mut to: TcpStream, pause: Duration, carried: &AtomicUsize) -> io::Result<()> {
    let mut chunk = [0; CHUNK_BYTES];
    while let bytes @ 1.. = from.read(&mut chunk)? {
        to.write_all(&chunk[..bytes])?;
        carried.fetch_add(bytes, Relaxed);
        thread::sleep(pause * bytes as u32 / CHUNK_BYTES as u32);
    }
    to.shutdown(Shutdown::Both)
}

/// Sends the folder's clients through slow relays, and returns the count of what those carry. From `full_at` bytes on, no new
/// connection gets through.
fn throttle(folder: &Folder, pause: Duration, full_at: usize) -> Arc<AtomicUsize> {
    let carried = Arc::<AtomicUsize>::default();
    let (seen, counted) = (carried.clone(), carried.clone());
    interpose(folder, move || seen.load(Relaxed) < full_at, move |from, to| relay(from, to, pause, &counted));
    carried
}

#[test]
fn a_file_and_its_credits_get_through_and_travel_once() {
    let net = Net::start(1_000_000);
    let (folder, reference) = (&net.folder, "x".repeat(30));
    let lines = format!("from,to,amount,reference\n{}", format!("0,1,1,{reference}\n").repeat(2000));
    folder.write("file.csv", &lines);
    let (carried, block_bytes) = (throttle(folder, PAUSE, usize::MAX), 2000 * (20 + reference.len()));
    folder.run("submit file.csv --name slow --validator 0 --timeout 2").done();
    assert!(carried.swap(0, Relaxed) < 3 * block_bytes, "the file goes there and back once");
    let height = folder.run("balance 1").done()["height"].take();
    let follow = format!("credits --account 1 --from-height 1 --until-height {height} --timeout 2");
    assert_eq!(folder.run(&follow).done()["credits"].as_array().unwrap().len(), 2000);
    assert!(carried.load(Relaxed) < 2 * block_bytes, "the block comes once");
}

fn fetch_long_receipt(pause: Duration, full_at: usize, timeout: u32) {
    let net = Net::start(1_000_000);
    let lines = format!("from,to,amount,reference\n{}", format!("0,1,1,{}\n", "x".repeat(35)).repeat(2000));
    net.folder.write("file.csv", &lines);
    net.folder.run("submit file.csv --name slow").done();
    throttle(&net.folder, pause, full_at);
    net.folder.run(&format!("receipt --from 0 --name slow --timeout {timeout}")).done();
}

/// It takes 8 s, and the roll call has 5 s.
#[test]
fn a_long_receipt_gets_through() {
    fetch_long_receipt(2 * PAUSE, usize::MAX, 2);
}

/// The witnesses are asked at the end, over the roll's connections.
#[test]
fn so_it_does_although_no_handshake_gets_past_it() {
    fetch_long_receipt(PAUSE / 2, 40 * CHUNK_BYTES, 20);
}
