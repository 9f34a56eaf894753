//! The app's socket, at which the kernel says who is calling.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::time::Duration;

use alibi_base::{Home, Identity, version};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixListener;
use tokio_util::sync::CancellationToken;

use alibi_client::StandingCounts;
use alibi_client::{Client, Reporter, Settings};

/// An app that is slower than this has been stopped or is stuck, and the command does without it.
const PATIENCE: Duration = Duration::from_secs(3);
const ACCEPT_WAIT: Duration = Duration::from_millis(200);
const CLOSE_PATIENCE: Duration = Duration::from_secs(15);

/// The socket at which her commands find the app.
pub struct Lender {
    listener: UnixListener,
    reporter: Reporter,
    stop: CancellationToken,
    /// While it is open, no new home can get the number by which the socket is named.
    _home: File,
}

impl Lender {
    /// It fails if another app of this home is lending.
    pub fn bind(reporter: Reporter, stop: CancellationToken) -> io::Result<Self> {
        let _home = File::open(reporter.home.path())?;
        let address = SocketAddr::from_abstract_name(name(&reporter.home)?)?;
        let listener = std::os::unix::net::UnixListener::bind_addr(&address)?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener: listener.try_into()?, reporter, stop, _home })
    }

    /// Lends until it is stopped.
    pub async fn serve(self) {
        let Self { listener, reporter, stop, _home } = self;
        let lend = async {
            while let Some(accepted) = stop.run_until_cancelled(listener.accept()).await {
                match accepted {
                    // So few bytes never wait for the reader.
                    Ok((mut command, _)) if is_own(&command) && !stop.is_cancelled() => {
                        _ = command.write_all(&reporter.identity.seed()).await
                    }
                    Ok(_) => {}
                    Err(_) => tokio::time::sleep(ACCEPT_WAIT).await,
                }
            }
            drop(listener);
        };
        tokio::join!(lend, close_what_was_left(&reporter)).1.ok();
    }
}

/// Sends the counts that a killed program left, since no command may come for long.
async fn close_what_was_left(reporter: &Reporter) -> anyhow::Result<()> {
    let mut left = StandingCounts::inherit(&reporter.identity, &reporter.home)?.1;
    let Some(count) = left.pop() else { return Ok(()) };
    let (mut policy, waived) = (count.context().context().policy.clone(), &count.context().context().session.waived);
    policy.never.extend(&waived.never);
    reporter.settings.policy.iter().for_each(|saved| crate::mail::forbid_also(&mut policy, saved));
    let profile = reporter.profile(Settings { policy: Some(policy), ..Settings::default() }, None)?;
    Ok(Client::start(reporter, profile)?.close(CLOSE_PATIENCE).await?)
}

/// Whether her app is running, and has her key.
pub fn is_lending(home: &Home) -> bool {
    connect(home).is_some()
}

pub fn key_from_app(home: &Home) -> Option<Identity> {
    let (mut app, mut seed) = (connect(home)?, [0; _]);
    app.set_nonblocking(false).and(app.set_read_timeout(Some(PATIENCE))).ok()?;
    app.read_exact(&mut seed).ok().map(|()| Identity::from_seed(seed))
}

fn connect(home: &Home) -> Option<UnixStream> {
    // It must not wait on a stranger who has taken the name.
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None).ok()?;
    rustix::net::connect(&socket, &SocketAddrUnix::new_abstract_name(name(home).ok()?.as_bytes()).ok()?).ok()?;
    is_own(&socket).then(|| socket.into())
}

/// The name of an abstract socket, which leaves no file behind and cannot be reached from another network namespace.
fn name(home: &Home) -> io::Result<String> {
    let folder = home.path().metadata()?;
    Ok(format!("alibi-{}-{}-{}", version::RELEASE, folder.dev(), folder.ino()))
}

/// Any user can take such a name or call it, so each end asks the kernel who the other is.
fn is_own(socket: impl AsFd) -> bool {
    rustix::net::sockopt::socket_peercred(socket).is_ok_and(|peer| peer.uid == rustix::process::geteuid())
}
