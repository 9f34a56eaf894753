//! A replica keeps each signing key that it has run with, since that opens the archive and the backups of its time.
//!
//! If the folder that made a key is lost, the next `signing.key` would take the place of its last copy.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use alibi_base::{Home, Identity, PublicKey, files};
use alibi_directory::{Follower, Successions};
use alibi_records::Network;
use alibi_rpc::{Call, Node};
use serde::{Deserialize, Serialize};

/// From the operator in force: the secrets of those that its `network.toml` has retired.
#[derive(Serialize, Deserialize)]
pub struct GetRetired;

impl Call for GetRetired {
    const NAME: &'static str = "log.retired-keys";
    const MAX_REPLY: usize = 1 << 20;
    type Reply = Vec<[u8; 32]>;
}

fn path(home: &Home, key: &PublicKey) -> PathBuf {
    home.path().join(format!("signing-keys/{key}.key"))
}

/// Keeps the present one, and returns all that it has of those that are listed. No fault of these files stops a replica.
pub(crate) fn keep(home: &Home, present: &Identity, network: &Network) -> Vec<Identity> {
    let own = path(home, &present.public());
    if !Identity::read(&own).is_ok_and(|kept| kept.public() == present.public()) {
        let folder = match fs::create_dir(files::folder_of(&own)) {
            Err(why) if why.kind() == ErrorKind::AlreadyExists => Ok(()),
            made => made.and_then(|()| alibi_base::system::sync(home.path())),
        };
        if let Err(error) = folder.and_then(|()| present.write(&own)) {
            tracing::error!(%error, "cannot keep a copy of signing.key as {}", own.display());
        }
    }
    let mut listed = network.log_keys.clone();
    listed.dedup();
    let read = |key: &PublicKey| match Identity::read(&path(home, key)) {
        _ if *key == present.public() => Some(present.clone()),
        Err(_) if path(home, key).try_exists().is_ok_and(|exists| !exists) => None,
        read => read.inspect_err(|error| tracing::error!(%error, "cannot read an earlier signing key")).ok(),
    };
    listed.iter().filter_map(read).collect()
}

/// Answers an operator who takes over.
pub(crate) fn serve(node: &Node, network: &Network, directory: &Follower, kept: &[Identity]) {
    let retired = kept.iter().filter(|key| network.last_day_of(&key.public()).is_some());
    let seeds = Vec::from_iter(retired.map(Identity::seed));
    node.serve(directory.is_operator(network), move |_, GetRetired| std::future::ready(seeds.clone()));
    let directory = directory.clone();
    Successions::serve(node, network, move || directory.view().roster.successions());
}
