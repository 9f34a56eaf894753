//! The record's file in her folder.

use std::{fs, io};

use alibi_base::{checksummed, files};
use anyhow::Context;

use super::record::Orders;
use super::released;
use crate::Folder;

const FILE: &str = "orders";
/// Format 4 has no ledger, and those before it are [`released`].
const FORMAT: u32 = 5;

impl Folder {
    pub(crate) fn orders(&self) -> anyhow::Result<Orders> {
        let path = self.home().path().join(FILE);
        let advice = "is damaged, or a newer release's: put back your copy of it; or, if the directory and the log are \
                      sound, delete it and run `alibi admin backup`, which writes it again";
        let orders = match fs::read(&path) {
            Ok(bytes) => decode(&bytes).ok_or_else(|| files::blame(&path, advice)),
            // The folder is new, or from a release before 0.4.
            Err(why) if why.kind() == io::ErrorKind::NotFound => Ok(Orders::default()),
            Err(why) => Err(files::blame(&path, why)),
        };
        Ok(orders?)
    }

    /// Changes the record durably. Commands that run at once take turns.
    pub(crate) fn record<T>(&self, change: impl FnOnce(&mut Orders) -> T) -> anyhow::Result<T> {
        let path = self.home().path().join(FILE);
        let _turn = files::take_turn(&path.with_extension("lock"))?;
        let mut orders = self.orders()?;
        let (before, result) = (encode(&orders), change(&mut orders));
        // A command that was killed may have left the file's name unsynced.
        let written = match encode(&orders) {
            after if after == before => crate::unfinished::sync_folder(self.home().path()),
            after => files::write_durably(&path, &after),
        };
        written.with_context(|| format!("cannot write {}", path.display()))?;
        Ok(result)
    }
}

fn encode(orders: &Orders) -> Vec<u8> {
    checksummed::encode(FORMAT, &(orders, &orders.ledger))
}

fn decode(bytes: &[u8]) -> Option<Orders> {
    match checksummed::take_version(&mut &*bytes) {
        Some(4) => checksummed::decode(4, bytes).ok(),
        Some(_) => checksummed::decode(FORMAT, bytes).ok().map(|(orders, ledger)| Orders { ledger, ..orders }),
        None => released::decode(bytes),
    }
}

/// For the fuzzer. A record of any format must mean the same once it is written again.
#[doc(hidden)]
pub fn reads_as_orders(bytes: &[u8]) -> bool {
    let rewritten = |bytes: &[u8]| decode(bytes).as_ref().map(encode);
    rewritten(bytes).inspect(|written| assert_eq!(rewritten(written).as_ref(), Some(written))).is_some()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    fn stored_by(release: &str) -> Vec<u8> {
        let archive = format!("{}/../../cli/tests/upgrade/stored/alibi-{release}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        Command::new("tar").args(["-xOzf", &archive, "./alibi-network/orders"]).output().unwrap().stdout
    }

    fn assert_damage_is_refused(bytes: &[u8]) {
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode(&damaged).is_none() && decode(&bytes[..bit / 8]).is_none(), "bit {bit}");
        }
    }

    #[test]
    fn a_record_with_any_bit_changed_or_cut_short_is_refused() {
        let mut orders = Orders { leapt_to: 7, ..Orders::default() };
        orders.released.holds.insert("case-17".into(), alibi_log::released::Hold { version: 1, filter: None });
        assert_eq!(decode(&encode(&orders)).unwrap().released.holds, orders.released.holds);
        assert_damage_is_refused(&encode(&orders));
    }

    #[test]
    fn each_releases_record_keeps_its_members_and_holds() {
        for release in ["0.4.0", "0.5.0", "0.6.0"] {
            let stored = stored_by(release);
            let written = encode(&decode(&stored).unwrap());
            let orders = decode(&written).unwrap();
            assert!(orders.released.holds["case-17"].filter.is_some(), "{release}");
            assert!(orders.directory.members.iter().any(|member| member.name == "edna"), "{release}");
            assert!((0..stored.len()).all(|cut| decode(&stored[..cut]).is_none()), "{release}");
            assert_damage_is_refused(&written);
        }
        assert_damage_is_refused(&stored_by("0.6.0"));
    }

    /// Both begin with the byte 1.
    #[test]
    fn a_damaged_header_does_not_pass_for_the_format_that_had_no_checksum() {
        for sound in [Orders::default(), decode(&stored_by("0.6.0")).unwrap()].iter().map(encode) {
            for place in 0..checksummed::header(FORMAT).len() {
                for change in 1..=u8::MAX {
                    let mut damaged = sound.clone();
                    damaged[place] ^= change;
                    assert!(decode(&damaged).is_none(), "byte {place} changed by {change}");
                }
            }
        }
    }
}
