//! Two ends of a link on loopback, on a clock that the test sets.

use std::net::{IpAddr, Ipv4Addr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use rustls::{ClientConnection, ServerConnection};
use switchyard_types::link::Lane;
use switchyard_types::{Committee, ValidatorId};

use crate::Connection;
use crate::mirror::{End, Mirror};
use crate::stream::{Stream, TURN_BYTES};
use crate::wan::Path;

pub struct Side {
    pub mirror: Mirror,
    pub lanes: [Stream; 2],
}

fn connections() -> [Connection; 2] {
    let ((client, server), listener) =
        (crate::tls::endpoints(&[1; 32]), TcpListener::bind("127.0.0.1:0").unwrap());
    let client = ClientConnection::new(client.config().clone(), IpAddr::from(Ipv4Addr::LOCALHOST).into());
    let server = ServerConnection::new(server.config().clone());
    let dialled = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let shake = |mut socket: TcpStream, mut tls: rustls::Connection| {
        std::thread::spawn(move || {
            tls.complete_io(&mut socket).unwrap();
            socket.set_nonblocking(true).unwrap();
            Connection { socket, tls }
        })
    };
    let ends =
        [shake(dialled, client.unwrap().into()), shake(listener.accept().unwrap().0, server.unwrap().into())];
    ends.map(|end| end.join().unwrap())
}

pub fn link(now: Instant) -> [Side; 2] {
    let ([a, b], [a_bulk, b_bulk]) = (connections(), connections());
    let end = |id, votes: &Connection| End {
        validator: ValidatorId(id),
        port: votes.socket.local_addr().unwrap().port(),
    };
    // Between these two, the mirror starts in the ramp's first step.
    let (first, second, path) = (end(0, &a), end(8, &b), Path::default());
    let stream = |connection, lane| Stream::new(now, connection, lane, path, Committee::new(2));
    [(a, a_bulk, first, second), (b, b_bulk, second, first)].map(|(votes, bulk, me, peer)| Side {
        mirror: Mirror::open(&votes, me, peer, path).unwrap(),
        lanes: [stream(votes, Lane::Votes), stream(bulk, Lane::Bulk)],
    })
}

/// Waits for a datagram, and leaves it in the socket.
pub fn peek(mirror: &Mirror) -> Vec<u8> {
    let (start, mut buffer) = (Instant::now(), [0; TURN_BYTES]);
    loop {
        if let Ok(bytes) = mirror.socket.peek(&mut buffer) {
            return buffer[..bytes].to_vec();
        }
        assert!(start.elapsed() < Duration::from_secs(30), "no datagram came");
    }
}
