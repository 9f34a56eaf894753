//! `alibi inbox`.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;

use alibi_inbox::{Guests, Store};

pub const LISTEN: &str = "127.0.0.1:7800";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a bureau's inbox, the service that stores reporters' messages and files
    Inbox {
        /// Where to store them; it is made if need be
        #[arg(long, value_name = "DIR")]
        folder: PathBuf,
        /// The address that the endpoint lists for its `inbox` service
        #[arg(long, value_name = "IP:PORT", default_value = LISTEN)]
        listen: SocketAddr,
        #[command(flatten)]
        guests: GuestArgs,
    },
}

/// Who may store in an inbox, besides the programs of its own user on its own host.
#[derive(clap::Args)]
pub struct GuestArgs {
    /// Let the inbox take connections from this other host, on which an endpoint runs
    #[arg(long, value_name = "IP")]
    allow: Vec<IpAddr>,
    /// Let it take them from this other user of its own host, by the number that `id -u NAME` gives
    #[arg(long, value_name = "UID")]
    allow_user: Vec<u32>,
}

impl GuestArgs {
    /// The same options, each after a space.
    pub fn typed(&self) -> String {
        let hosts = self.allow.iter().map(|host| format!(" --allow {host}"));
        hosts.chain(self.allow_user.iter().map(|user| format!(" --allow-user {user}"))).collect()
    }
}

pub fn run(Command::Inbox { folder, listen, guests }: Command) -> anyhow::Result<ExitCode> {
    let store = Store::open(&folder)?;
    let guests = Guests { users: guests.allow_user, hosts: guests.allow };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (address, serving) = alibi_inbox::serve(store, listen, guests)?;
        tracing::info!(%address, "inbox started");
        match serving.await {}
    })
}
