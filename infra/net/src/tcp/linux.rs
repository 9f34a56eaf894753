//! TCP on Linux: the kernel's counts, on which proofs rest, one descriptor for a whole pool, and a relay's listener.

use std::io;
use std::mem::offset_of;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use nix::libc;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::Errno;
use socket2::Socket;

use super::kernel::Counts;
use super::{Connection, Pool, Token, connection};
use crate::udp::Beside;

pub const SEND_FLAGS: i32 = libc::MSG_NOSIGNAL;
/// Packets then have at most 1,060 bytes. A kernel finds a smaller MTU only by losing one, and a resend is Unproved.
const SEGMENT_BYTES: u32 = 1_000;
/// A connection fails if it is not answered for this long.
const PATIENCE: Duration = Duration::from_secs(15);
/// What a kernel may hold beside what it has sent.
const KERNEL_UNSENT_BYTES: u32 = 32 * 1024;
/// The kernel's name for a connection that waits for its first answer.
const SYN_SENT: u8 = 2;
/// What IPv6 and TCP with its time stamps add to a segment.
const HEADER_BYTES: u64 = 72;
/// The connections that one call of [`Pool::receive`] reads.
const BATCH: usize = 32;
const WAITING_CALLERS: i32 = 128;

pub fn tune(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_mss(SEGMENT_BYTES)?;
    socket.set_tcp_user_timeout(Some(PATIENCE))?;
    socket.set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES)
}

pub fn acknowledge_now(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_quickack(true)
}

#[expect(unsafe_code, reason = "no library offers TCP_INFO safely")]
pub fn counts(socket: &Socket, _written: u64) -> io::Result<Counts> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the structure holds only integers, and the kernel writes at most `length` bytes of it.
    let (code, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        (libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, place, &mut length), info)
    };
    if code != 0 {
        return Err(io::Error::last_os_error());
    }
    if (length as usize) < offset_of!(libc::tcp_info, tcpi_bytes_retrans) {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let segments = u64::from(info.tcpi_segs_in) + u64::from(info.tcpi_segs_out);
    Ok(Counts {
        is_connecting: info.tcpi_state == SYN_SENT,
        acknowledged_bytes: info.tcpi_bytes_acked,
        resends: info.tcpi_total_retrans,
        bytes: info.tcpi_bytes_sent + info.tcpi_bytes_received + segments * HEADER_BYTES,
    })
}

pub struct Poller(OwnedFd);

impl Poller {
    pub fn new() -> io::Result<Self> {
        Ok(Self(epoll::create(epoll::CreateFlags::CLOEXEC)?))
    }

    pub fn add(&self, token: Token, connection: &Connection) -> io::Result<()> {
        Ok(epoll::add(&self.0, &connection.socket, EventData::new_u64(token.0), EventFlags::IN)?)
    }

    pub fn modify(&self, token: Token, connection: &Connection) -> io::Result<()> {
        let wanted = if connection.is_stuck { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
        Ok(epoll::modify(&self.0, &connection.socket, EventData::new_u64(token.0), wanted)?)
    }
}

impl Pool {
    /// Makes the descriptor readable while a caller waits there, too.
    pub fn watch(&self, listener: &TcpListener) -> io::Result<()> {
        Ok(epoll::add(&self.poller.0, listener, EventData::new_u64(0), EventFlags::IN)?)
    }

    pub fn watched(&self) -> Beside<'_> {
        self.as_fd()
    }

    pub(super) fn ready(&self) -> io::Result<impl Iterator<Item = Token> + use<>> {
        let mut ready = Vec::with_capacity(BATCH);
        match epoll::wait(&self.poller.0, spare_capacity(&mut ready), Some(&Timespec::default())) {
            Ok(_) | Err(Errno::INTR) => Ok(ready.into_iter().map(|event| Token({ event.data }.u64()))),
            Err(error) => Err(error.into()),
        }
    }
}

impl AsFd for Pool {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.poller.0.as_fd()
    }
}

/// A listener that never blocks.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = connection::socket(address)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_reuse_address(true)?;
    // The same process may serve its metrics on this port of the loopback address, which then keeps them.
    // Two relays that shared port 443 would each get half of the other's callers.
    socket.set_reuse_port(address.ip().is_unspecified() && address.port() != super::WEB_PORT)?;
    socket.bind(&address.into())?;
    socket.listen(WAITING_CALLERS)?;
    Ok(socket.into())
}

/// Has the kernel answer a listener's callers, or drop them in silence, where a closed port would send resets.
///
/// It then takes only packets that have all of their time to live left, which none has that passed a router.
pub fn set_deaf(listener: &TcpListener, is_deaf: bool) -> io::Result<()> {
    let (socket, least) = (socket2::SockRef::from(listener), if is_deaf { u8::MAX.into() } else { 0 });
    if listener.local_addr()?.is_ipv6() {
        socket.set_min_hopcount_v6(least)?;
    }
    socket.set_min_ttl_v4(least)
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_deaf_listener_answers_no_caller_of_either_family_until_it_hears_again() {
        let ways = [("127.0.0.1:0", "127.0.0.1"), ("[::]:0", "127.0.0.1"), ("[::]:0", "::1")];
        let has_ipv6 = TcpListener::bind("[::1]:0").is_ok();
        for (own, called) in ways.into_iter().take(if has_ipv6 { 3 } else { 1 }) {
            let listener = listen(own.parse().unwrap()).unwrap();
            let called = SocketAddr::new(called.parse().unwrap(), listener.local_addr().unwrap().port());
            let call = |ms| TcpStream::connect_timeout(&called, Duration::from_millis(ms)).err().map(|why| why.kind());
            set_deaf(&listener, true).unwrap();
            assert_eq!(call(200), Some(io::ErrorKind::TimedOut), "{own} at {called}");
            set_deaf(&listener, false).unwrap();
            assert_eq!(call(60_000), None, "{own} at {called}");
        }
    }
}
