use alibi_protocol::mail::{ItemMark, SessionId};

use super::disk::Mode;
use super::{Disk, Site, open};
use crate::roll::Condition::{Lacks, Unread, Whole};

#[test]
fn an_attempt_is_noted_only_in_a_mounted_majority_and_outlasts_a_store() {
    let (site, item, session) = (Site::new(3), ItemMark([1; 16]), SessionId([2; 16]));
    let blank = [Disk::default(), Disk::default()];
    assert!(open(site.disks[..1].iter().chain(&blank)).note_attempt((item, session)).is_err());
    site.inbox.note_attempt((item, session)).unwrap();
    let rest = open(&site.disks[1..]);
    assert_eq!(rest.attempts_at(item).unwrap(), [session]);
    assert_eq!(rest.attempts_at(ItemMark([3; 16])).unwrap(), []);
}

#[test]
fn a_new_store_a_backup_and_a_restore_get_the_notes() {
    let (mut site, item, session) = (Site::new(3), ItemMark([1; 16]), SessionId([2; 16]));
    site.inbox.note_attempt((item, session)).unwrap();
    site.file(1).unwrap();
    site.disks[0] = Disk::default();
    site.restart();
    site.refill();
    assert_eq!(open(&site.disks[..1]).attempts_at(item).unwrap(), [session]);

    site.command().back_up().unwrap();
    site.disks.fill_with(Disk::default);
    site.command().restore().unwrap();
    assert!(site.disks.iter().all(|disk| open([disk]).attempts_at(item).unwrap() == [session]));
}

#[test]
fn a_new_store_has_not_caught_up_until_it_has_the_notes() {
    let (mut site, item, session) = (Site::new(3), ItemMark([1; 16]), SessionId([2; 16]));
    site.inbox.note_attempt((item, session)).unwrap();
    site.file(1).unwrap();
    site.disks[0] = Disk::default();
    site.disks[0].0.lock().refuses = Some("attempts");
    site.restart();
    site.refill();
    assert_eq!(site.inbox.examine().1, [Lacks(1), Whole, Whole]);
    site.disks[0].0.lock().refuses = None;
    site.refill();
    assert_eq!(open(&site.disks[..1]).attempts_at(item).unwrap(), [session]);
}

#[test]
fn a_new_store_has_not_caught_up_until_it_has_the_notes_of_removal() {
    let mut site = Site::new(3);
    site.remove(&site.file(1).unwrap()).unwrap();
    site.disks[0] = Disk::default();
    site.restart();
    assert_eq!(site.inbox.examine().1, [Lacks(1), Whole, Whole]);
    site.refill();
    assert!(site.inbox.examine().1 == [Whole; 3] && site.disks[0].bytes("format").is_some());
}

#[test]
fn a_store_is_named_if_its_unreadable_notes_keep_a_new_one_from_counting() {
    let mut site = Site::new(3);
    site.inbox.note_attempt((ItemMark([1; 16]), SessionId([2; 16]))).unwrap();
    site.file(1).unwrap();
    site.disks[0] = Disk::default();
    site.disks[1].0.lock().hides = Some("attempts");
    site.restart();
    site.refill();
    assert_eq!(site.inbox.examine().1, [Whole, Unread, Whole]);
    site.disks[1].0.lock().hides = None;
    site.refill();
    assert!(site.inbox.examine().1 == [Whole; 3] && site.disks[0].bytes("format").is_some());
}

#[test]
fn a_store_that_is_not_mounted_does_not_say_that_there_was_no_attempt() {
    let (site, item, session) = (Site::new(3), ItemMark([1; 16]), SessionId([2; 16]));
    site.disks[2].set(Mode::Down);
    open(&site.disks[..2]).note_attempt((item, session)).unwrap();
    std::iter::zip(&site.disks, [Mode::Down, Mode::Unmounted, Mode::Up]).for_each(|(disk, mode)| disk.set(mode));
    assert!(site.inbox.attempts_at(item).is_err());
    site.disks[0].set(Mode::Up);
    assert_eq!(site.inbox.attempts_at(item).unwrap(), [session]);
}
