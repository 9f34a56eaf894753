//! Former witnesses that could pass for the set in force, if they came back without knowing better.
//!
//! Those are a set in whose place another was founded, and a witness that was once alone. Their hosts may be off for any
//! length of time, so the present witnesses keep telling them.

use std::io;
use std::path::PathBuf;

use alibi_base::{BadInput, Home, Peer, files};
use serde::{Deserialize, Serialize};

/// The operator's folder has the list, and gives it to each new witness.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Superseded {
    pub witnesses: Vec<Peer>,
}

impl Superseded {
    pub fn of(home: &Home) -> Result<Self, BadInput> {
        let path = path_in(home);
        let exists = path.try_exists().map_err(|why| files::blame(&path, why))?;
        if exists { files::read_toml(&path) } else { Ok(Self::default()) }
    }

    pub fn write(&self, home: &Home) -> io::Result<()> {
        if self.witnesses.is_empty() { Ok(()) } else { files::write_toml(&path_in(home), self) }
    }
}

fn path_in(home: &Home) -> PathBuf {
    home.path().join("superseded.toml")
}
