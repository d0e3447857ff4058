//! Ties up memory. It sends each honest validator most of a largest frame and then a byte a turn, and opens
//! two connections a second to it that say nothing.

use std::collections::VecDeque;
use std::io;
use std::net::{TcpStream, ToSocketAddrs};

use switchyard_engine::wire::Lane;
use switchyard_transport::Link;

use super::{Misuse, TURN, discard_input, write};

const FRAME_BYTES: usize = Lane::Bulk.frame_bytes_max();
/// Lasts over half an hour.
const TRICKLED_BYTES: usize = 20_000;
const OPENING_TURNS: u64 = 8;
const TURNS_PER_CONNECTION: u64 = 5;
const IDLE_CONNECTIONS_MAX: usize = 400;

#[derive(Default)]
pub struct Hoard {
    idle: VecDeque<TcpStream>,
}

impl Misuse for Hoard {
    fn turn(&mut self, link: &mut Link, age: u64, address: &str) -> io::Result<()> {
        if age == 0 {
            write(&mut link.bulk, &(FRAME_BYTES as u32).to_le_bytes())?;
        }
        let bytes =
            if age < OPENING_TURNS { (FRAME_BYTES - TRICKLED_BYTES) / OPENING_TURNS as usize } else { 1 };
        write(&mut link.bulk, &vec![0xff; bytes])?;
        if age.is_multiple_of(TURNS_PER_CONNECTION) {
            let address = address.to_socket_addrs()?.next();
            self.idle.extend(address.and_then(|address| TcpStream::connect_timeout(&address, TURN).ok()));
            self.idle.drain(..self.idle.len().saturating_sub(IDLE_CONNECTIONS_MAX));
        }
        discard_input(link)
    }
}
