//! A store is believed only on proof.

use std::cell::Cell;
use std::fs;

use alibi_replica::Unavailable;

use super::world::{World, blank};
use super::*;
use crate::keeping::sweeping::sweep;
use crate::keeping::{Deleting, Lead, resume};
use crate::store::{Archive, Key, Tombstone};

fn with_two_days() -> World {
    let mut world = World::new();
    for day in [1, 2] {
        world.save(day, &[day as u8]);
        world.archive_all();
    }
    world
}

/// Its stores fail once it has looked at its state so many times.
struct Failing<'a>(&'a World, Cell<i32>, &'a dyn Fn());

impl Lead for Failing<'_> {
    fn shard(&self) -> u16 {
        0
    }

    fn archive(&self) -> Option<Arc<Archive>> {
        self.0.archive()
    }

    fn key(&self) -> Key {
        self.0.key()
    }

    fn local<T>(&self, view: impl FnOnce(&Log) -> T) -> Result<T, Unavailable> {
        (self.1.replace(self.1.get() - 1) == 0).then(self.2);
        self.0.local(view)
    }

    fn order(&self, command: Command, frees: bool) -> Result<Outcome, Unavailable> {
        self.0.order(command, frees)
    }
}

#[test]
fn a_restored_shard_records_no_loss_whenever_its_stores_go_away_and_however_they_then_look() {
    for (moment, gives_errors) in (0..40).flat_map(|moment| [(moment, false), (moment, true)]) {
        let mut world = with_two_days();
        world.begin_restore(&blank(), true);
        let places = [0, 1].map(|store| (world.stores.folder(store), world.stores.folder(2 + store)));
        let fail = || {
            for (place, away) in &places {
                fs::rename(place, away).unwrap();
                gives_errors.then(|| std::os::unix::fs::symlink(place, place).unwrap());
            }
        };
        let outcome = resume(&Failing(&world, moment.into(), &fail));
        for (place, away) in places.iter().filter(|(_, away)| away.exists()) {
            gives_errors.then(|| fs::remove_file(place).unwrap());
            fs::rename(away, place).unwrap();
        }
        outcome.or_else(|_| resume(&world)).unwrap();
        assert_eq!((world.left().len(), world.failing()), (2, vec![]), "at moment {moment}");
    }
}

#[test]
fn a_restored_shard_gives_up_an_object_whose_every_copy_is_cut_short_and_takes_back_the_rest() {
    for length in [0, 100, crate::store::SEALED_BYTES] {
        let mut world = with_two_days();
        for store in [0, 1] {
            let day = world.stores.folder(store).join(world.key().folder.path(&Day(2).to_string()));
            let chunk = day.read_dir().unwrap().next().unwrap().unwrap().path().join("0");
            fs::File::options().write(true).open(chunk).unwrap().set_len(length).unwrap();
        }
        world.begin_restore(&blank(), true);
        resume(&world).unwrap();
        assert!(world.left() == [(1, 1)] && world.failing().contains(&2));
    }
}

#[test]
fn a_shard_heeds_no_tombstone_of_a_prune_that_its_ledger_lacks() {
    let (mut real, mut rehearsal) = (with_two_days(), with_two_days());
    assert!(real.log.borrow().catalogue() == rehearsal.log.borrow().catalogue());
    rehearsal.prune(5, 4);
    for store in [0, 1] {
        let tombstones = |world: &World| world.stores.folder(store).join(Tombstone::folder(world.key().folder));
        fs::rename(tombstones(&rehearsal), tombstones(&real)).unwrap();
    }
    real.tend();
    assert_eq!((real.left().len(), real.stored()), (2, vec![1, 2]));
}

#[test]
fn a_store_that_takes_no_tombstone_gives_up_what_is_pruned_and_fails_until_it_takes_one() {
    let mut world = with_two_days();
    world.today = 3;
    world.prune_only(2);
    Deleting::default().delete(&world, 0).unwrap();
    let (archive, folder) = (world.stores.open(), world.key().folder);
    let tombstones = world.stores.folder(0).join(Tombstone::folder(folder));
    fs::write(&tombstones, "no folder").unwrap();
    let catalogue = world.log.borrow().catalogue().unwrap().clone();
    let sweep = || sweep(&archive.stores[0], &archive.stock(0, folder).unwrap(), &catalogue);
    assert!(sweep().is_err() && sweep().is_err());
    assert_eq!(world.stored(), [2]);
    fs::remove_file(&tombstones).unwrap();
    sweep().unwrap();
    assert_eq!(tombstones.read_dir().unwrap().count(), 1);
}
