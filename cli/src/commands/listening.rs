//! Where an inbox listens, and whom it lets in.

use std::net::IpAddr;

pub const LISTEN: &str = "127.0.0.1:7800";

/// Who may store in an inbox, besides the programs of its own user on its own host.
#[derive(clap::Args)]
pub struct GuestArgs {
    /// Let the inbox take connections from this other host, on which an endpoint runs
    #[arg(long, value_name = "IP")]
    pub allow: Vec<IpAddr>,
    /// Let it take them from this other user of its own host, by the number that `id -u NAME` gives
    #[arg(long, value_name = "UID")]
    pub allow_user: Vec<u32>,
}

impl GuestArgs {
    /// The same options, each after a space.
    pub fn typed(&self) -> String {
        let hosts = self.allow.iter().map(|host| format!(" --allow {host}"));
        hosts.chain(self.allow_user.iter().map(|user| format!(" --allow-user {user}"))).collect()
    }
}
