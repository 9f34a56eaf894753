//! The one machine of which she has said that it is steady. Her home may be copied to any other.

use std::path::PathBuf;

use alibi_base::{BadInput, Hash, Home};
use alibi_net::{clock, machine};
use serde::{Deserialize, Serialize};

use super::reporter::{read_if_there, write};

#[derive(Serialize, Deserialize)]
struct Stated {
    /// Whoever takes her home cannot match it to the machine's id in another's.
    salt: Hash,
    machine: Hash,
}

fn path(home: &Home) -> PathBuf {
    home.path().join("steady.toml")
}

fn this_machine(salt: Hash) -> std::io::Result<Hash> {
    Ok(Hash::of("alibi steady machine 1", &(salt, machine::description(&clock::boot_id()?)?)))
}

pub fn name_this_machine(home: &Home) -> anyhow::Result<()> {
    let salt = Hash(rand::random());
    write(&path(home), &Stated { salt, machine: this_machine(salt)? })
}

/// Releases up to 0.9.0 named no machine. One that cannot say which it is, is not the one.
pub fn names_this_machine(home: &Home) -> Result<bool, BadInput> {
    Ok(read_if_there::<Stated>(&path(home))?.is_some_and(|it| this_machine(it.salt).is_ok_and(|own| own == it.machine)))
}
