//! Reads a connection's `struct tcp_info` from Linux by sock_diag(7), as `ss` does. Unlike the socket option,
//! that needs no unsafe code.

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use crate::gauge::Reading;

const AF_NETLINK: i32 = 16;
const NETLINK_SOCK_DIAG: i32 = 4;
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
const INET_DIAG_INFO: u16 = 2;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 16 + 56;
/// An `nlmsghdr` and an `inet_diag_msg`. Attributes follow.
const REPLY_HEADER_BYTES: usize = 16 + 72;
const REPLY_BYTES_MAX: usize = 2 << 10;

// Offsets in `struct tcp_info`. The last needs Linux 4.19.
const RTT: usize = 68;
const TOTAL_RETRANS: usize = 100;
const MIN_RTT: usize = 148;
const DATA_SEGS_OUT: usize = 156;
const DSACK_DUPS: usize = 216;

pub(crate) struct TcpInfo(Socket);

impl TcpInfo {
    /// Fails unless the system can report on the socket that listens at `listener`.
    pub fn open(listener: SocketAddr) -> io::Result<Self> {
        if !cfg!(target_os = "linux") {
            return Err(ErrorKind::Unsupported.into());
        }
        let socket = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
        socket.set_nonblocking(true)?;
        let info = Self(socket);
        info.read(listener, SocketAddr::new(listener.ip(), 0))?;
        Ok(info)
    }

    /// The kernel replies before the request's system call returns.
    pub fn read(&self, local: SocketAddr, remote: SocketAddr) -> io::Result<Reading> {
        self.0.send(&request(local, remote))?;
        let mut reply = [0; REPLY_BYTES_MAX];
        let bytes = (&self.0).read(&mut reply)?;
        find_info(&reply[..bytes]).and_then(report).ok_or(ErrorKind::Unsupported.into())
    }
}

fn request(local: SocketAddr, remote: SocketAddr) -> Vec<u8> {
    let family = i32::from(Domain::for_address(local)) as u8;
    let octets = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let (sequence_and_sender, any_state, any_interface, no_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_sender,
        &[family, IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1), 0],
        &any_state,
        &local.port().to_be_bytes(),
        &remote.port().to_be_bytes(),
        &octets(local),
        &octets(remote),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

fn find_info(reply: &[u8]) -> Option<&[u8]> {
    let short = |bytes, offset| field(bytes, offset).map(u16::from_ne_bytes);
    let mut attributes =
        reply.get(REPLY_HEADER_BYTES..).filter(|_| short(reply, 4) == Some(SOCK_DIAG_BY_FAMILY))?;
    loop {
        let length = usize::from(short(attributes, 0)?);
        let value = attributes.get(4..length)?;
        if short(attributes, 2)? == INET_DIAG_INFO {
            return Some(value);
        }
        attributes = attributes.get(length.next_multiple_of(4)..)?;
    }
}

fn report(info: &[u8]) -> Option<Reading> {
    let word = |offset| field(info, offset).map(u32::from_ne_bytes);
    Some(Reading {
        sent: word(DATA_SEGS_OUT)?,
        lost: word(TOTAL_RETRANS)?.wrapping_sub(word(DSACK_DUPS)?),
        queueing: Duration::from_micros(word(RTT)?.saturating_sub(word(MIN_RTT)?).into()),
    })
}

fn field<const N: usize>(bytes: &[u8], offset: usize) -> Option<[u8; N]> {
    bytes.get(offset..)?.first_chunk().copied()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn the_kernel_counts_a_connections_packets() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let info = TcpInfo::open(address).unwrap();
        let (mut client, (mut server, _)) =
            (TcpStream::connect(address).unwrap(), listener.accept().unwrap());
        let local = client.local_addr().unwrap();
        assert_eq!(info.read(local, address).unwrap().sent, 0);
        for _ in 0..3 {
            client.write_all(b"x").unwrap();
            server.read_exact(&mut [0]).unwrap();
        }
        assert!(info.read(local, address).unwrap().sent >= 3);
        assert_eq!(info.read(address, local).unwrap(), Reading::default());
    }
}
