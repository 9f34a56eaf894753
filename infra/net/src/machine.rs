//! Telling one machine from another, so that a statement about one does not go along with a folder that is copied.

use std::path::Path;
use std::{fs, io};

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
pub fn description(boot_id: &str) -> io::Result<String> {
    describe(|path| fs::read(path), boot_id)
}

/// What was read of the system at this path. `None` only if it has no such thing, and any other error names the path.
pub fn if_there<T>(path: &Path, read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Ok(found) => Ok(Some(found)),
        Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(why) => Err(io::Error::new(why.kind(), format!("cannot read {}: {why}", path.display()))),
    }
}

fn describe(read: impl Fn(&str) -> io::Result<Vec<u8>>, boot_id: &str) -> io::Result<String> {
    // A firmware's words that are not UTF-8 count as none, as in the descriptions that are stored.
    let text = |path: &str| -> io::Result<String> {
        Ok(if_there(path.as_ref(), read(path))?.and_then(|bytes| String::from_utf8(bytes).ok()).unwrap_or_default())
    };
    let id = Some(text(SYSTEM_ID)?).filter(|id| u128::from_str_radix(id.trim(), 16).is_ok());
    let make = DESCRIBED_IN.into_iter().map(text).collect::<io::Result<Vec<_>>>()?;
    Ok(id.unwrap_or(boot_id.into()) + &make.join("\0"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_machine_with_an_id_is_known_again_after_a_reboot() {
        let is_known =
            |id: &str| describe(|_| Ok(id.into()), "one").unwrap() == describe(|_| Ok(id.into()), "two").unwrap();
        assert_eq!(["0123456789abcdef0123456789abcdef\n", "", "uninitialized\n"].map(is_known), [true, false, false]);
    }

    #[test]
    fn a_file_that_cannot_be_read_is_not_one_that_the_machine_lacks() {
        for failing in DESCRIBED_IN.into_iter().chain([SYSTEM_ID]) {
            let with = |kind: io::ErrorKind| {
                describe(|path| if path == failing { Err(kind.into()) } else { Ok(vec![]) }, "one")
            };
            assert_eq!(with(io::ErrorKind::NotFound).unwrap(), "one\0\0\0");
            assert!(with(io::ErrorKind::PermissionDenied).unwrap_err().to_string().contains(failing));
        }
    }
}
