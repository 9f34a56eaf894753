//! Whose program is at the other end of a TCP connection, by the kernel's word (`sock_diag(7)`).

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};

use tokio::net::TcpStream;

const ESTABLISHED: u8 = 1;
const FIN_WAIT_2: u8 = 5;
const LISTENING: u8 = 10;
const LOOPBACK_DEVICE: u32 = 1;

/// The far end of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FarEnd {
    /// A program on this machine holds it, under this user id.
    User(u32),
    /// It is on this machine, and its server has not accepted it.
    Unaccepted,
    /// It is on this machine, and no program holds it, so the kernel does not say whose it was.
    Ownerless,
    Host(IpAddr),
}

impl FarEnd {
    /// Whether the program of this machine that held it has closed it. One that has only stopped writing has not.
    pub(crate) fn has_left(connection: &TcpStream) -> bool {
        Self::of(connection).map_or_else(|error| error.kind() == ErrorKind::NotConnected, |it| it == Self::Ownerless)
    }

    pub fn of(connection: &TcpStream) -> io::Result<Self> {
        let (near, far) = (connection.local_addr()?, connection.peer_addr()?);
        let (near_ip, far_ip) = (near.ip().to_canonical(), far.ip().to_canonical());
        if let Some(found) = look_up((far_ip, far.port()).into(), (near_ip, near.port()).into(), device(far))? {
            return Ok(found);
        }
        // A socket of this machine's that went away meanwhile has reset the connection, which then has no peer.
        let is_gone = far_ip.is_loopback() || far_ip == near_ip || connection.peer_addr().is_err();
        Ok(if is_gone { Self::Ownerless } else { Self::Host(far_ip) })
    }
}

/// Whether this machine's connection from `own` has ended its sending half, and the peer has acknowledged all of that.
pub(crate) fn is_acknowledged(own: SocketAddr, peer: SocketAddr) -> bool {
    let canonical = |address: SocketAddr| (address.ip().to_canonical(), address.port()).into();
    matches!(ask(canonical(own), canonical(peer), device(own)), Ok(Some((FIN_WAIT_2, ..))))
}

/// Who may connect, besides the programs of this process's own user.
#[derive(Debug, Clone, Default)]
pub struct Guests {
    pub users: Vec<u32>,
    pub hosts: Vec<IpAddr>,
}

/// Why a connection is not let in.
#[derive(Debug, thiserror::Error)]
pub enum Stranger {
    #[error("it is from user {0} of this machine; `--allow-user {0}` lets that user in")]
    User(u32),
    #[error("it is from another host; `--allow {0}` lets that host in")]
    Host(IpAddr),
    #[error("it was closed before its owner was known")]
    Gone,
    #[error("the kernel does not say whose it is ({0})")]
    Unknown(io::Error),
}

impl Guests {
    pub fn admit(&self, connection: &TcpStream) -> Result<(), Stranger> {
        match FarEnd::of(connection) {
            Ok(far_end) => self.judge(far_end),
            Err(error) if error.kind() == ErrorKind::NotConnected => Err(Stranger::Gone),
            Err(error) => Err(Stranger::Unknown(error)),
        }
    }

    fn judge(&self, far_end: FarEnd) -> Result<(), Stranger> {
        match far_end {
            #[cfg(unix)]
            FarEnd::User(id) if id == rustix::process::geteuid().as_raw() => Ok(()),
            FarEnd::User(id) if self.users.contains(&id) => Ok(()),
            FarEnd::Host(ip) if self.hosts.iter().any(|host| host.to_canonical() == ip) => Ok(()),
            FarEnd::User(id) => Err(Stranger::User(id)),
            FarEnd::Host(ip) => Err(Stranger::Host(ip)),
            FarEnd::Unaccepted | FarEnd::Ownerless => Err(Stranger::Gone),
        }
    }

    /// Fails on a kernel that does not know even this listener of ours, where every connection would be turned away.
    pub fn can_be_told_at(listener: SocketAddr) -> io::Result<()> {
        let ip = listener.ip().to_canonical();
        let found = ask((ip, listener.port()).into(), (ip, 0).into(), device(listener))?;
        found.map(drop).ok_or_else(|| io::Error::other("the kernel does not say whose sockets are whose (tcp_diag)"))
    }
}

/// A socket that is bound to a device is found only under that, and any other under every device.
fn device(address: SocketAddr) -> u32 {
    match address {
        SocketAddr::V6(address) if address.scope_id() != 0 => address.scope_id(),
        _ => LOOPBACK_DEVICE,
    }
}

/// The connected socket at `own`, if this machine has it.
fn look_up(own: SocketAddr, peer: SocketAddr, device: u32) -> io::Result<Option<FarEnd>> {
    Ok(ask(own, peer, device)?.and_then(|(state, user, inode)| match (state, inode) {
        // For want of the connection, the kernel gives a listener on its port.
        (LISTENING, _) => None,
        (ESTABLISHED, 0) => Some(FarEnd::Unaccepted),
        (_, 0) => Some(FarEnd::Ownerless),
        _ => Some(FarEnd::User(user)),
    }))
}

/// One socket's state, user and inode. The answer is there as soon as the question is written.
#[cfg(target_os = "linux")]
fn ask(own: SocketAddr, peer: SocketAddr, device: u32) -> io::Result<Option<(u8, u32, u32)>> {
    use rustix::net::{AddressFamily, SocketFlags, SocketType, ipproto, netlink, socket_with};

    const REQUEST_BYTES: u32 = 72;
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    let family = if own.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let padded = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let (sequence_and_sender, all_states, no_cookie) = ([0; 8], [0xff; 4], [0xff; 8]);
    let request: [&[u8]; _] = [
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_sender,
        &[family.as_raw() as u8, ipproto::TCP.as_raw().get() as u8, 0, 0],
        &all_states,
        &own.port().to_be_bytes(),
        &peer.port().to_be_bytes(),
        &padded(own),
        &padded(peer),
        &device.to_ne_bytes(),
        &no_cookie,
    ];
    let kernel = socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, Some(netlink::SOCK_DIAG))
        .map_err(|why| {
        io::Error::other(format!("no AF_NETLINK socket, by which to ask whose a connection is: {why}"))
    })?;
    let mut answer = [0; 512];
    rustix::io::write(&kernel, &request.concat())?;
    rustix::io::read(&kernel, &mut answer)?;
    let word = |at: usize| u32::from_ne_bytes(*answer[at..].first_chunk().expect("it is within the answer"));
    if answer[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        // `idiag_state`, `idiag_uid` and `idiag_inode`, behind a header of 16 bytes.
        return Ok(Some((answer[17], word(80), word(84))));
    }
    let error = io::Error::from_raw_os_error(word(16).wrapping_neg() as i32);
    if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) }
}

#[cfg(not(target_os = "linux"))]
fn ask(_: SocketAddr, _: SocketAddr, _: u32) -> io::Result<Option<(u8, u32, u32)>> {
    Err(io::Error::other("this runs only on Linux, which says whose each connection is; here any user could use it"))
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_far_end_has_an_owner_only_while_a_program_holds_it() {
        let own = FarEnd::User(rustix::process::geteuid().as_raw());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        Guests::can_be_told_at(listener.local_addr().unwrap()).unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        while FarEnd::of(&caller).unwrap() == FarEnd::Ownerless {
            tokio::task::yield_now().await;
        }
        assert_eq!(FarEnd::of(&caller).unwrap(), FarEnd::Unaccepted);
        let served = listener.accept().await.unwrap().0;
        caller.shutdown().await.unwrap();
        assert_eq!([&caller, &served].map(|end| FarEnd::of(end).unwrap()), [own, own]);
        // The kernel calls a closed socket root's.
        drop(caller);
        assert!(matches!(Guests { users: vec![0], hosts: Vec::new() }.admit(&served), Err(Stranger::Gone)));
    }

    #[tokio::test]
    async fn a_socket_that_is_bound_to_the_loopback_device_has_its_owner() {
        let (listener, socket) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), tokio::net::TcpSocket::new_v4().unwrap());
        socket.bind_device(Some(b"lo")).unwrap();
        let _caller = socket.connect(listener.local_addr().unwrap()).await.unwrap();
        Guests::default().admit(&listener.accept().await.unwrap().0).unwrap();
    }

    #[test]
    fn only_its_own_user_and_its_guests_are_let_in() {
        let (own, [near, far]) = (rustix::process::geteuid().as_raw(), [1, 2].map(|it| IpAddr::from([10, 0, 0, it])));
        let ends = [own, own + 1, own + 2].map(FarEnd::User).into_iter().chain([near, far].map(FarEnd::Host));
        let let_in = |guests: Guests| Vec::from_iter(ends.clone().map(|end| guests.judge(end).is_ok()));
        assert_eq!(let_in(Guests::default()), [true, false, false, false, false]);
        assert_eq!(let_in(Guests { users: vec![own + 1], hosts: vec![near] }), [true, true, false, true, false]);
    }
}
