//! Tells a reboot from an image of the anchor's disk that was started on another machine of the same make.
//!
//! The image carries this file along, and with it the serial numbers of the disks and network cards that it has run with.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use alibi_base::{Home, checksummed, files};
use serde::{Deserialize, Serialize};

use crate::note::FORMAT;

const NAME: &str = "hardware-1";
const DISK_IDS: [&str; 4] = ["wwid", "serial", "device/wwid", "device/serial"];
/// The `addr_assign_type` of an address that is neither random nor set by a program.
const PERMANENT: &str = "0";

#[derive(Default, Clone, PartialEq, Serialize, Deserialize)]
struct Known {
    /// Those of the disks, and those of the cards.
    ids: [BTreeSet<String>; 2],
    /// It is drawn anew on each other machine.
    mark: String,
}

/// What to add to the description of this machine. It is empty on the one that the home first ran on.
pub(crate) fn mark(home: &Home, sys: &Path) -> io::Result<String> {
    let (path, present) = (home.data().join(NAME), ids(sys));
    let stranger = || Known { mark: rand::random::<u128>().to_string(), ..Known::default() };
    let stored: Option<Known> = checksummed::read(FORMAT, &path).map_err(|why| {
        io::Error::other(format!("{why}; check that this is the machine that was stated steady before you delete it"))
    })?;
    let mut known = stored.clone().unwrap_or_default();
    // One part may be replaced, or come up late. All the disks or all the cards are another machine's.
    if known.ids.iter().zip(&present).any(|(old, new)| !old.is_empty() && !new.is_empty() && old.is_disjoint(new)) {
        tracing::warn!(
            "this machine has none of the disks, or none of the network cards, that this node last ran with"
        );
        known = stranger();
    }
    known.ids.iter_mut().zip(present).for_each(|(old, new)| old.extend(new));
    if stored.as_ref() != Some(&known) {
        let written = fs::create_dir_all(home.data())
            .and_then(|()| files::write_durably(&path, &checksummed::encode(FORMAT, &known)));
        written.unwrap_or_else(|error| tracing::warn!(%error, "cannot keep {NAME} for this node's next start"));
    }
    Ok(known.mark)
}

/// Only what every user may read, and only of real devices. A file that a device lacks is no error.
fn ids(sys: &Path) -> [BTreeSet<String>; 2] {
    let read = |path: &Path| Some(fs::read_to_string(path).ok()?.trim().to_owned()).filter(|it| !it.is_empty());
    let devices = |class| {
        let all = fs::read_dir(sys.join(class)).into_iter().flatten().flatten().map(|entry| entry.path());
        all.filter(|device| device.join("device").exists())
    };
    let disks = devices("block").flat_map(|disk| DISK_IDS.map(|file| read(&disk.join(file)))).flatten();
    let cards =
        devices("class/net").filter(|card| read(&card.join("addr_assign_type")).is_some_and(|it| it == PERMANENT));
    [disks.collect(), cards.filter_map(|card| read(&card.join("address"))).collect()]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a home that has run on the first of these machines takes the last for the same. Each has disks and cards.
    fn is_same(machines: &[(&[&str], &[&str])]) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let mark_on = |(disks, cards): &(&[&str], &[&str])| {
            let sys = tempfile::tempdir().unwrap();
            for (class, file, ids) in [("block", "serial", disks), ("class/net", "address", cards)] {
                for id in *ids {
                    let device = sys.path().join(class).join(id);
                    fs::create_dir_all(device.join("device")).unwrap();
                    fs::write(device.join(file), id).unwrap();
                    fs::write(device.join("addr_assign_type"), if id.starts_with("random") { "1" } else { "0" })
                        .unwrap();
                }
            }
            mark(&Home::new(folder.path()), sys.path()).unwrap()
        };
        let marks = Vec::from_iter(machines.iter().map(mark_on));
        assert!(marks[0].is_empty() && mark_on(&machines[machines.len() - 1]) == marks[marks.len() - 1]);
        marks[marks.len() - 1].is_empty()
    }

    #[test]
    fn an_image_shows_on_other_disks_or_cards_and_a_repair_or_a_late_card_does_not() {
        assert!(!is_same(&[(&["a"], &["x"]), (&["b"], &["x"])]));
        assert!(!is_same(&[(&["a"], &["x"]), (&["a"], &[]), (&["a"], &["y"])]));
        assert!(is_same(&[(&["a", "b"], &["x"]), (&["b", "c"], &[]), (&["c", "d"], &["x", "y"])]));
        assert!(is_same(&[(&["a"], &["random-1"]), (&["a"], &["random-2"])]));
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_an_image_shows_on_a_machine_that_has_no_serial_numbers_or_the_same() {
        assert!(!is_same(&[(&[], &["x"]), (&[], &["x"])]), "a known issue");
    }
}
