//! Liars with no engine, which misuse authenticated connections. Their heartbeats say that they vote and are
//! next to everybody, so they are asked to lead.

mod deaf;
mod hoard;

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc;
use std::time::{Duration, Instant};

pub use deaf::Deaf;
pub use hoard::Hoard;
use switchyard_engine::wire::{Heartbeat, Message};
use switchyard_lies::Cast;
use switchyard_node::Config;
use switchyard_transport::{Connection, Connector, Link, Options};
use switchyard_types::{Build, EpochChain, Genesis, Time, encode};

use crate::LiarError;

const TURN: Duration = Duration::from_millis(100);

pub trait Misuse {
    /// Called for each honest peer's link every [`TURN`]. `age` counts the link's earlier turns.
    fn turn(&mut self, link: &mut Link, age: u64, address: &str) -> io::Result<()>;
}

pub fn run(
    mut misuse: Box<dyn Misuse>,
    config: &Config,
    genesis: &Genesis,
    cast: Cast,
) -> Result<(), LiarError> {
    let options = Options {
        me: cast.me,
        key_seed: cast.key_seed,
        wire: Build::THIS.wire,
        epochs: EpochChain::new(genesis),
        listener: TcpListener::bind(config.listen.peer)?,
        peers: config.peers.clone(),
    };
    let (arrive, arrivals) = mpsc::channel();
    let _connector = Connector::start(options, move |link| drop(arrive.send(link)))?;
    let (started, mut links) = (Instant::now(), Vec::<(Link, u64)>::new());
    loop {
        for link in arrivals.try_iter() {
            links.retain(|(old, _)| old.peer != link.peer);
            links.push((link, 0));
        }
        let heartbeat = heartbeat(Time(0) + started.elapsed());
        links.retain_mut(|(link, age)| {
            let turn =
                send(&mut link.votes, &heartbeat).and_then(|()| match cast.honest.contains(link.peer) {
                    true => misuse.turn(link, *age, &config.peers[link.peer.index()]),
                    false => behave(link),
                });
            *age += 1;
            turn.is_ok()
        });
        std::thread::sleep(TURN);
    }
}

fn behave(link: &mut Link) -> io::Result<()> {
    keep_alive(&mut link.bulk)?;
    discard_input(link)
}

fn heartbeat(sent: Time) -> Message {
    let wall_clock = switchyard_client::now();
    Message::Heartbeat(Box::new(Heartbeat { voting: true, wall_clock, sent, ..Heartbeat::default() }))
}

fn send(connection: &mut Connection, message: &Message) -> io::Result<()> {
    write(connection, &encode(&encode(message)))
}

fn keep_alive(connection: &mut Connection) -> io::Result<()> {
    write(connection, &0u32.to_le_bytes())
}

/// Fails if the peer has stopped reading for so long that the session's buffer is full.
fn write(Connection { socket, tls }: &mut Connection, bytes: &[u8]) -> io::Result<()> {
    tls.writer().write_all(bytes)?;
    while tls.wants_write() {
        match tls.write_tls(socket) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            written => drop(written?),
        }
    }
    Ok(())
}

/// Empties both sockets without decrypting.
fn discard_input(link: &mut Link) -> io::Result<()> {
    let mut scratch = [0; 16 << 10];
    for socket in [&mut link.votes.socket, &mut link.bulk.socket] {
        loop {
            match socket.read(&mut scratch) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                read => drop(read?),
            }
        }
    }
    Ok(())
}
