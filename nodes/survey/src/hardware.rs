//! Tells a reboot from an image of the anchor's disk that was started on another machine of the same make.
//!
//! The image carries this file along, and with it the serial numbers of the disks and network cards that it has run with.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use alibi_base::{Home, checksummed, files};
use alibi_net::machine;
use rustix::io::Errno;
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
    let (path, present) = (home.data().join(NAME), ids(sys)?);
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

/// Only what every user may read, and only of real devices.
fn ids(sys: &Path) -> io::Result<[BTreeSet<String>; 2]> {
    let (mut disks, mut cards) = (BTreeSet::new(), BTreeSet::new());
    for disk in devices(&sys.join("block"))? {
        for file in DISK_IDS {
            disks.extend(attribute(&disk.join(file))?);
        }
    }
    for card in devices(&sys.join("class/net"))? {
        if attribute(&card.join("addr_assign_type"))?.is_some_and(|it| it == PERMANENT) {
            cards.extend(attribute(&card.join("address"))?);
        }
    }
    Ok([disks, cards])
}

fn devices(class: &Path) -> io::Result<Vec<PathBuf>> {
    let listed = fs::read_dir(class).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let (all, mut real): (Option<Vec<PathBuf>>, _) = (machine::if_there(class, listed)?, Vec::new());
    for device in all.into_iter().flatten() {
        let hardware = device.join("device");
        real.extend(if_it_has(&hardware, fs::metadata(&hardware))?.map(|_| device));
    }
    Ok(real)
}

fn attribute(path: &Path) -> io::Result<Option<String>> {
    let text = if_it_has(path, fs::read(path))?.map(|bytes| String::from_utf8_lossy(&bytes).trim().to_owned());
    Ok(text.filter(|it| !it.is_empty()))
}

fn if_it_has<T>(path: &Path, read: io::Result<T>) -> io::Result<Option<T>> {
    match read.as_ref().err().and_then(Errno::from_io_error) {
        // So the kernel says that a disk has no id, that a device has just been removed, or that an entry is no device.
        Some(Errno::NXIO | Errno::INVAL | Errno::NODEV | Errno::NOTDIR) => Ok(None),
        _ => machine::if_there(path, read),
    }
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
    fn an_id_that_cannot_be_read_is_not_one_that_the_machine_lacks() {
        for unreadable in ["block", "block/a/device", "block/a/serial", "class/net/x/addr_assign_type"] {
            let sys = tempfile::tempdir().unwrap();
            for device in ["block/a/device", "class/net/x/device"] {
                fs::create_dir_all(sys.path().join(device)).unwrap();
            }
            fs::write(sys.path().join("class/net/bonding_masters"), "").unwrap();
            assert_eq!(ids(sys.path()).unwrap(), [BTreeSet::new(), BTreeSet::new()]);
            let path = sys.path().join(unreadable);
            if path.exists() {
                fs::remove_dir_all(&path).unwrap();
            }
            std::os::unix::fs::symlink(&path, &path).unwrap();
            assert!(ids(sys.path()).unwrap_err().to_string().contains(unreadable));
        }
    }

    #[test]
    #[should_panic(expected = "a known issue")]
    fn known_issue_an_image_shows_on_a_machine_that_has_no_serial_numbers_or_the_same() {
        assert!(!is_same(&[(&[], &["x"]), (&[], &["x"])]), "a known issue");
    }
}
