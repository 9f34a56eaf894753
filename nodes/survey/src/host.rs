//! The boot and the machine in which this process runs.

use std::time::Duration;
use std::{env, io};

use alibi_directory::surveys::Boot;
use alibi_net::{clock, machine};

/// A test sets these to have a process pass for a later boot, or another machine. Each is added to the truth, so it can
/// hide nothing.
pub const REBOOTS_VARIABLE: &str = "ALIBI_REBOOTS";
pub const MACHINE_VARIABLE: &str = "ALIBI_MACHINE";

pub(crate) fn boot(asleep: Duration) -> io::Result<Boot> {
    let added = |variable| env::var(variable).unwrap_or_default();
    let id = clock::boot_id()?;
    let host = machine::description(&id) + &added(MACHINE_VARIABLE);
    Ok(Boot::new(&(id + &added(REBOOTS_VARIABLE)), asleep).on(&host))
}
