//! The boot and the machine in which this process runs.

use std::time::Duration;
use std::{env, fs, io};

use alibi_directory::surveys::Boot;
use alibi_net::clock;

/// A test sets these to have a process pass for a later boot, or another machine. Each is added to the truth, so it can
/// hide nothing.
pub const REBOOTS_VARIABLE: &str = "ALIBI_REBOOTS";
pub const MACHINE_VARIABLE: &str = "ALIBI_MACHINE";

const SYSTEM_ID: &str = "/etc/machine-id";
/// The make of the hardware or hypervisor, which an image of its disk does not carry along.
/// Serial numbers are for root alone.
const DESCRIBED_IN: [&str; 4] = [
    "/sys/class/dmi/id/sys_vendor",
    "/sys/class/dmi/id/product_name",
    "/sys/firmware/devicetree/base/model",
    "/sys/hypervisor/type",
];

pub(crate) fn boot(asleep: Duration) -> io::Result<Boot> {
    let added = |variable| env::var(variable).unwrap_or_default();
    let id = clock::boot_id()?;
    let host = description(|path| fs::read_to_string(path).unwrap_or_default(), &id) + &added(MACHINE_VARIABLE);
    Ok(Boot::new(&(id + &added(REBOOTS_VARIABLE)), asleep).on(&host))
}

/// A file that a machine lacks is a part of its description too. One with no id is known only for as long as it runs.
fn description(read: impl Fn(&str) -> String, boot_id: &str) -> String {
    let id = Some(read(SYSTEM_ID)).filter(|id| u128::from_str_radix(id.trim(), 16).is_ok());
    id.unwrap_or(boot_id.into()) + &DESCRIBED_IN.map(read).join("\0")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machine_with_an_id_is_known_again_after_a_reboot() {
        let is_known = |id: &str| description(|_| id.into(), "one") == description(|_| id.into(), "two");
        assert_eq!(["0123456789abcdef0123456789abcdef\n", "", "uninitialized\n"].map(is_known), [true, false, false]);
    }
}
