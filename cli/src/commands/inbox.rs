//! `alibi inbox`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use alibi_inbox::Store;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a bureau's inbox, the service that stores reporters' messages and files
    Inbox {
        /// Where to store them; it is made if need be
        #[arg(long, value_name = "DIR")]
        folder: PathBuf,
        /// The address that the endpoint lists for its `inbox` service
        #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7800")]
        listen: SocketAddr,
    },
}

pub fn run(Command::Inbox { folder, listen }: Command) -> anyhow::Result<ExitCode> {
    let store = Store::open(&folder)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let (address, serving) = alibi_inbox::serve(store, listen)?;
        tracing::info!(%address, "inbox started");
        match serving.await {}
    })
}
