//! The boot and the machine in which this process runs.

use std::{env, fs, io};

use alibi_directory::surveys::Boot;
use alibi_net::clock;

/// A test sets these to have a process pass for a later boot, or another machine. Each is added to the truth, so it can
/// hide nothing.
pub const REBOOTS_VARIABLE: &str = "ALIBI_REBOOTS";
pub const MACHINE_VARIABLE: &str = "ALIBI_MACHINE";

/// The system's own id, and the make of the hardware or hypervisor, which an image of its disk does not carry along.
/// Serial numbers are for root alone.
const DESCRIBED_IN: [&str; 5] = [
    "/etc/machine-id",
    "/sys/class/dmi/id/sys_vendor",
    "/sys/class/dmi/id/product_name",
    "/sys/firmware/devicetree/base/model",
    "/sys/hypervisor/type",
];

pub(crate) fn boot() -> io::Result<Boot> {
    let added = |variable| env::var(variable).unwrap_or_default();
    // A file that a machine lacks is a part of its description too.
    let host = DESCRIBED_IN.map(|path| fs::read_to_string(path).unwrap_or_default()).join("\0");
    let id = clock::boot_id()? + &added(REBOOTS_VARIABLE);
    Ok(Boot::new(&id, clock::asleep_since_boot()).on(&(host + &added(MACHINE_VARIABLE))))
}
