//! The operator's signed list of disowned anchors, as her home has it. She holds her items to it herself.

use std::path::PathBuf;

use alibi_base::files;
use alibi_client::Reporter;
use alibi_records::{Disowned, Network};
use anyhow::{Context, ensure};

/// `None` if she knows of no disowning.
pub fn known(reporter: &Reporter) -> Option<Disowned> {
    files::read_toml::<Disowned>(&path(reporter)).ok().filter(|list| list.is_of(&keys(reporter)))
}

/// Her client may have followed a change of keys since her home was opened.
fn keys(reporter: &Reporter) -> Network {
    Network::of(&reporter.home).unwrap_or_else(|_| reporter.network.clone())
}

/// Keeps the list that a bureau has given, if it had one, and returns the latest that she knows.
pub(crate) fn learn(reporter: &Reporter, given: Option<Disowned>) -> anyhow::Result<Option<Disowned>> {
    if let Some(list) = given {
        let network = keys(reporter);
        ensure!(
            list.is_in_force(&network),
            "your network.toml lacks or has retired the key that signed the list of disowned anchors"
        );
        let path = path(reporter);
        list.keep_at(&path, &network).with_context(|| path.display().to_string())?;
    }
    Ok(known(reporter))
}

fn path(reporter: &Reporter) -> PathBuf {
    Disowned::path_beside(&reporter.home.path().join("network.toml"))
}
