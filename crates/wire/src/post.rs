//! Sending many datagrams, each to its own address, in one system call.

use std::io::IoSlice;
use std::net::SocketAddr;
use std::os::fd::AsFd;

use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg};

/// Sends them in order. One that the kernel refuses is lost.
pub(crate) fn send_all<'a>(socket: impl AsFd, datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])>) {
    let mut parts: Vec<_> = datagrams
        .map(|(to, bytes)| (SocketAddrAny::from(to), [IoSlice::new(bytes)], SendAncillaryBuffer::default()))
        .collect();
    let mut messages: Vec<_> =
        parts.iter_mut().map(|(to, bytes, control)| MMsgHdr::new_with_addr(to, bytes, control)).collect();
    let mut done = 0;
    while done < messages.len() {
        done += sendmmsg(&socket, &mut messages[done..], SendFlags::DONTWAIT).unwrap_or(1);
    }
}
