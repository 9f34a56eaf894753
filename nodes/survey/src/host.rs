//! The boot and the machine in which this process runs.

use std::{env, io};

use alibi_base::Home;
use alibi_directory::clocks;
use alibi_directory::surveys::Boot;
use alibi_net::{clock, machine};

/// A test sets this to have a process pass for one on another machine. It is added to the truth, so it can hide nothing.
pub const MACHINE_VARIABLE: &str = "ALIBI_MACHINE";

pub(crate) fn boot(home: &Home) -> io::Result<Boot> {
    let host = machine::description(&clock::boot_id()?)?;
    let host = host + &crate::hardware::mark(home, "/sys".as_ref())? + &env::var(MACHINE_VARIABLE).unwrap_or_default();
    Ok(Boot::new(&clocks::boot_id()?, clock::asleep_since_boot()).on(&host))
}
