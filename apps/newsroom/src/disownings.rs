//! The operator's signed list of disowned anchors, as her home has it. She holds her items to it herself.

use std::path::PathBuf;

use alibi_base::files;
use alibi_client::Reporter;
use alibi_records::{Disowned, Network};
use anyhow::{Context, anyhow, ensure};

/// `None` if she knows of no disowning. A damaged list fails, until a bureau has given it again.
pub fn known(reporter: &Reporter) -> anyhow::Result<Option<Disowned>> {
    let path = path(reporter);
    let read = || {
        if !path.try_exists().map_err(|why| files::blame(&path, why))? {
            return Ok(None);
        }
        let list: Disowned = files::read_toml(&path)?;
        ensure!(list.is_of(&keys(reporter)?), files::blame(&path, "the directory did not sign it as it stands"));
        Ok(Some(list))
    };
    // It is no bad input, which would mean that nothing was done.
    read().map_err(|why| {
        anyhow!("your list of disowned anchors cannot be read; `alibi outbox` asks for it again: {why:#}")
    })
}

/// Her client may have followed a change of keys since her home was opened.
fn keys(reporter: &Reporter) -> anyhow::Result<Network> {
    Ok(Network::of(&reporter.home)?)
}

/// Keeps the list that a bureau has given, if it had one, and returns the latest that she knows.
pub(crate) fn learn(reporter: &Reporter, given: Option<Disowned>) -> anyhow::Result<Option<Disowned>> {
    if let Some(list) = given {
        let network = keys(reporter)?;
        ensure!(
            list.is_in_force(&network),
            "your network.toml lacks or has retired the key that signed the list of disowned anchors"
        );
        let path = path(reporter);
        list.keep_at(&path, &network).with_context(|| path.display().to_string())?;
    }
    known(reporter)
}

fn path(reporter: &Reporter) -> PathBuf {
    Disowned::path_beside(&reporter.home.path().join("network.toml"))
}
