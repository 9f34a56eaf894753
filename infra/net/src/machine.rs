//! Telling one machine from another, so that a statement about one does not go along with a folder that is copied.

use std::fs;

const SYSTEM_ID: &str = "/etc/machine-id";
/// The make of the hardware or hypervisor, which an image of its disk does not carry along.
/// Serial numbers are for root alone.
const DESCRIBED_IN: [&str; 4] = [
    "/sys/class/dmi/id/sys_vendor",
    "/sys/class/dmi/id/product_name",
    "/sys/firmware/devicetree/base/model",
    "/sys/hypervisor/type",
];

/// A file that a machine lacks is a part of its description too. One with no id is known only for as long as it runs.
pub fn description(boot_id: &str) -> String {
    describe(|path| fs::read_to_string(path).unwrap_or_default(), boot_id)
}

fn describe(read: impl Fn(&str) -> String, boot_id: &str) -> String {
    let id = Some(read(SYSTEM_ID)).filter(|id| u128::from_str_radix(id.trim(), 16).is_ok());
    id.unwrap_or(boot_id.into()) + &DESCRIBED_IN.map(read).join("\0")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machine_with_an_id_is_known_again_after_a_reboot() {
        let is_known = |id: &str| describe(|_| id.into(), "one") == describe(|_| id.into(), "two");
        assert_eq!(["0123456789abcdef0123456789abcdef\n", "", "uninitialized\n"].map(is_known), [true, false, false]);
    }
}
