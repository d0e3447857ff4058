//! What Linux offers for TCP sockets and no safe library wraps.
#![allow(unsafe_code)]

use std::os::fd::{AsFd, AsRawFd};

/// The bytes that are not acknowledged, and those of them that are not even sent.
pub(crate) fn queued_bytes(socket: impl AsFd) -> [u64; 2] {
    [libc::TIOCOUTQ, libc::SIOCOUTQNSD as libc::Ioctl].map(|request| {
        let mut bytes: libc::c_int = 0;
        // SAFETY: The descriptor is open, and each request writes one `int` through the pointer, or fails.
        unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), request, &raw mut bytes) };
        bytes.unsigned_abs().into()
    })
}

/// How many times in a row the oldest unacknowledged packet has timed out.
pub(crate) fn timeouts(socket: impl AsFd) -> u8 {
    // `tcp_info` begins with two states and this count.
    let (mut info, socket) = ([0u8; 3], socket.as_fd().as_raw_fd());
    let mut length = info.len() as libc::socklen_t;
    // SAFETY: The descriptor is open, and the call writes at most `length` bytes through the pointer, or fails.
    unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &raw mut length)
    };
    info[2]
}

/// Has `connect` choose the port and not `bind`, so that connections to different peers can share one.
pub(crate) fn choose_port_late(socket: impl AsFd) {
    let (on, socket): (libc::c_int, _) = (1, socket.as_fd().as_raw_fd());
    let (option, length) = (libc::IP_BIND_ADDRESS_NO_PORT, size_of_val(&on) as libc::socklen_t);
    // SAFETY: The descriptor is open, and the call reads one `int` through the pointer.
    unsafe { libc::setsockopt(socket, libc::IPPROTO_IP, option, (&raw const on).cast(), length) };
}
