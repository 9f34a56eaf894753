//! A batched UDP socket for a thread that runs its own loop.
//!
//! ```no_run
//! # use alibi_net::udp::{Inbox, Outbox, Socket};
//! let socket = Socket::bind("127.0.0.1:9000".parse().unwrap())?;
//! let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
//! loop {
//!     socket.receive(&mut inbox, None)?;
//!     for datagram in inbox.datagrams() {
//!         outbox.push(datagram.peer, datagram.local, datagram.tag, datagram.bytes);
//!     }
//!     socket.send(&mut outbox);
//! }
//! # std::io::Result::Ok(())
//! ```

#[cfg(target_os = "linux")]
mod arrival;
mod inbox;
#[cfg(target_os = "linux")]
mod lane;
mod outbox;
#[cfg_attr(target_os = "linux", path = "linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "plain.rs")]
mod own;
mod waker;

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::time::Duration;

pub use inbox::{Datagram, Inbox};
#[cfg(target_os = "linux")]
pub use lane::Lane;
pub use outbox::Outbox;
pub use own::{Arrivals, Beside, Reading};
use quinn_udp::UdpSocketState;
#[cfg(unix)]
use rustix::fd::{AsFd, BorrowedFd};
use rustix::io::Errno;
pub use waker::Waker;

use crate::seam::{Attachment, Seam};

/// Room in the kernel for a burst. It takes memory only while packets wait, and the system's limit caps it.
const KERNEL_BUFFER_BYTES: usize = 4 << 20;
/// Each halving of the time that is left takes a system call, so the last few are not made.
const SHORTEST_DOZE: Duration = Duration::from_millis(100);
const LONGEST_DOZE: Duration = Duration::from_secs(4);

/// A UDP socket behind the lab's seam. Unless it dozes, its descriptor never blocks, so it can join any poll set.
#[derive(Debug)]
pub struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    address: SocketAddr,
    seam: Option<Attachment>,
    waker: OnceLock<Waker>,
    blocks_ms: AtomicU32,
    /// The most packets that go to the kernel as one.
    longest_train: AtomicUsize,
}

impl Socket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::bind_behind(address, Seam::current())
    }

    /// Binds a port on every address, of both families unless the kernel has no IPv6.
    pub fn bind_everywhere(port: u16) -> io::Result<Self> {
        match Self::bind((Ipv6Addr::UNSPECIFIED, port).into()) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
                Self::bind((Ipv4Addr::UNSPECIFIED, port).into())
            }
            bound => bound,
        }
    }

    /// Binds behind the given seam, whatever the environment says.
    pub fn bind_behind(address: SocketAddr, seam: Option<Seam>) -> io::Result<Self> {
        Self::new(open(address, false)?, seam)
    }

    fn new(socket: UdpSocket, seam: Option<Seam>) -> io::Result<Self> {
        let (state, address) = (UdpSocketState::new((&socket).into())?, socket.local_addr()?);
        let seam = seam.map(|seam| seam.attach(address));
        Ok(Self {
            socket,
            longest_train: if may_be_behind_nat(address) { 1 } else { state.max_gso_segments() }.into(),
            state,
            address,
            seam,
            waker: OnceLock::new(),
            blocks_ms: AtomicU32::new(0),
        })
    }

    /// Has it hand the kernel one packet at a time, for a machine that may have a VPN. Linux spoils the checksums of a
    /// whole train that passes NAT on its way into a TUN device, and tells the sender nothing.
    pub fn without_trains(self) -> Self {
        Self { longest_train: 1.into(), ..self }
    }

    /// Moves to another port, which the kernel picks. Its waker stays good.
    pub fn rebind(&mut self) -> io::Result<()> {
        *self = Self {
            waker: self.waker.clone(),
            longest_train: self.longest_train.load(Ordering::Relaxed).into(),
            ..Self::bind(SocketAddr::new(self.address.ip(), 0))?
        };
        Ok(())
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// A handle by which other threads cut short a wait in [`Self::receive`]. Take it before the first wait.
    pub fn waker(&self) -> io::Result<Waker> {
        let fresh = Waker::new()?;
        Ok(self.waker.get_or_init(|| fresh).clone())
    }

    /// Waits for packets, a wake or the timeout (`None` is for ever, and zero doesn't wait), then fills `inbox`
    /// with one batch. Returns whether the socket had anything: it is drained once this is false.
    pub fn receive(&self, inbox: &mut Inbox, timeout: Option<Duration>) -> io::Result<bool> {
        self.receive_beside(None, inbox, timeout)
    }

    /// The same, but the wait also ends once `other` is readable.
    pub fn receive_beside(
        &self,
        other: Option<Beside<'_>>,
        inbox: &mut Inbox,
        timeout: Option<Duration>,
    ) -> io::Result<bool> {
        inbox.clear();
        self.block_for_ms(0)?;
        if timeout != Some(Duration::ZERO) && !self.wait(other, timeout)? {
            return Ok(false);
        }
        inbox.fill::<{ inbox::SLOTS }>(self)
    }

    /// Like [`Self::receive`], in one system call rather than two, for a process that mostly sleeps and whose caches
    /// are cold at every wake. It takes one train of packets at most, heeds no waker, and returns after between
    /// one and two times the timeout, which it keeps between a tenth of a second and a few seconds. Until the next
    /// `receive`, the descriptor blocks.
    pub fn doze(&self, inbox: &mut Inbox, timeout: Duration) -> io::Result<bool> {
        inbox.clear();
        self.block_for_ms((timeout.clamp(SHORTEST_DOZE, LONGEST_DOZE).as_millis() as u32).next_power_of_two())?;
        match &self.seam {
            Some(seam) => inbox.fill_with_frame(self, seam),
            None => inbox.fill::<1>(self),
        }
    }

    /// Zero means not at all.
    fn block_for_ms(&self, ms: u32) -> io::Result<()> {
        let before_ms = self.blocks_ms.load(Ordering::Relaxed);
        if (before_ms == 0) != (ms == 0) {
            self.socket.set_nonblocking(ms == 0)?;
        }
        if before_ms != ms {
            self.socket.set_read_timeout((ms > 0).then(|| Duration::from_millis(ms.into())))?;
            self.blocks_ms.store(ms, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Sends everything in `outbox` now, and empties it. A packet that the kernel refuses is lost, like any other.
    pub fn send(&self, outbox: &mut Outbox) {
        outbox.flush(self);
    }
}

#[cfg(unix)]
impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// A socket whose packets expire after so many routers. The lab's Earth has none, and nothing may go around it.
pub fn short_lived(like: SocketAddr, hops: u8) -> io::Result<UdpSocket> {
    if Seam::current().is_some() {
        return Err(io::ErrorKind::Unsupported.into());
    }
    let socket = socket2::Socket::new(socket2::Domain::for_address(like), socket2::Type::DGRAM, None)?;
    socket.set_nonblocking(true)?;
    if like.is_ipv4() { socket.set_ttl_v4(hops.into()) } else { socket.set_unicast_hops_v6(hops.into()) }?;
    Ok(socket.into())
}

/// The address that stands for all of this machine's, in one family.
pub fn every_address(like: SocketAddr) -> IpAddr {
    if like.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() }
}

/// A socket on every address is a caller's, or its [bind fell back](open). It sends [no trains](Socket::without_trains).
pub(crate) fn may_be_behind_nat(bound: SocketAddr) -> bool {
    bound.ip().is_unspecified()
}

/// What a node must say if its address is on none of the host's interfaces. It cannot refuse, since NAT looks the same.
pub fn wrong_host(wanted: SocketAddr, bound: SocketAddr) -> Option<String> {
    (bound.ip().is_unspecified() && !wanted.ip().is_unspecified()).then(|| {
        format!("{} is not this host's: unless NAT brings it here, this home is on the wrong host", wanted.ip())
    })
}

/// A bound socket with large buffers. `shared` lets others of this user bind the same address.
///
/// Behind 1:1 NAT, the address that others use is on none of the host's interfaces. The port is then taken on them all.
pub fn open(address: SocketAddr, shared: bool) -> io::Result<UdpSocket> {
    let socket = socket2::Socket::new(socket2::Domain::for_address(address), socket2::Type::DGRAM, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    own::prepare(&socket, shared)?;
    match socket.bind(&address.into()) {
        Err(error) if error.kind() == io::ErrorKind::AddrNotAvailable => {
            socket.bind(&SocketAddr::new(every_address(address), address.port()).into())?;
        }
        bound => bound?,
    }
    Ok(socket.into())
}
