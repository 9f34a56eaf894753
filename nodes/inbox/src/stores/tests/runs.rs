//! Seeded runs of all that befalls an inbox, checked against a list of what was confirmed, and against the disks.
//!
//! `ALIBI_TEST_SEEDS` says how many to play.

use rand::prelude::*;

use super::disk::{Disk, Mode, Objects};
use super::{Item, Site};

const STEPS: usize = 60;
/// So few that they are often sent again.
const FILES: usize = 3;

struct Run {
    site: Site,
    rng: StdRng,
    /// Each with whether somebody has asked for its removal since.
    confirmed: Vec<(Item, bool)>,
    image: Option<(usize, Objects)>,
    is_backup_spoilt: bool,
}

fn is_read(disk: &&Disk) -> bool {
    matches!(disk.mode(), Mode::Up | Mode::Full)
}

impl Run {
    fn owed(&self) -> impl Iterator<Item = &Item> {
        self.confirmed.iter().filter(|(_, is_removed)| !is_removed).map(|(item, _)| item)
    }

    fn all_up(&self) -> bool {
        self.site.disks.iter().all(|disk| disk.mode() == Mode::Up)
    }

    fn strike(&mut self) {
        let index = self.rng.random_range(0..self.site.disks.len());
        let (disk, item) = (&self.site.disks[index], self.confirmed.choose(&mut self.rng));
        match (self.rng.random_range(0..11), item) {
            (0, _) => disk.0.lock().objects.clear(),
            (1, Some((item, _))) => _ = disk.0.lock().objects.remove(&item.path),
            (2, Some((item, _))) => disk.spoil(&item.path, self.rng.random_bool(0.5).then_some(b"rot")),
            (3, Some((item, _))) => {
                self.site.backup.spoil(&item.path, None);
                self.is_backup_spoilt = true;
            }
            (4, _) => match self.image.take() {
                None => self.image = Some((index, disk.0.lock().objects.clone())),
                Some((index, image)) => self.site.disks[index].0.lock().objects = image,
            },
            (5..8, _) => {
                disk.set(*[Mode::Full, Mode::Unmounted, Mode::Down, Mode::Dying].choose(&mut self.rng).unwrap())
            }
            _ => self.site.disks.iter().for_each(|disk| disk.set(Mode::Up)),
        }
    }

    fn store(&mut self, step: usize) {
        let (site, file) = (&self.site, self.rng.random_range(0..=FILES));
        match if file < FILES { site.file(file) } else { site.message(step) } {
            Ok(item) => {
                assert!(site.disks.iter().filter(|disk| disk.has(&item)).count() > site.disks.len() / 2);
                // A note that only a minority still has may be missed. Its removal then stands for this storing too.
                let is_noted = |disk: &Disk| disk.bytes(&format!("taken/{}", item.name)).is_some();
                assert!(site.disks.iter().filter(|disk| is_noted(disk)).count() <= site.disks.len() / 2);
                if !self.confirmed.iter().any(|(other, _)| other.name == item.name) {
                    self.confirmed.push((item, false));
                }
            }
            Err(error) => assert!(!self.all_up(), "{error}"),
        }
    }

    fn remove(&mut self) {
        let Some((item, is_removed)) = self.confirmed.choose_mut(&mut self.rng) else { return };
        match self.site.remove(item) {
            Ok(_) => assert!(!self.site.misses(item) && !self.site.disks.iter().any(|disk| disk.has(item))),
            Err(why) if why.to_string().contains("nothing was removed") => return,
            Err(_) => {}
        }
        *is_removed = true;
    }

    fn tend(&self) {
        let Site { disks, inbox, .. } = &self.site;
        self.site.tend();
        let muster = inbox.muster();
        for item in self.owed().filter(|_| disks.iter().all(|disk| disk.mode() != Mode::Dying)) {
            let is_there = disks.iter().filter(is_read).any(|disk| disk.has(item));
            assert_eq!(muster.accounts_for(&item.name), is_there, "{item:?}");
            assert!(!is_there || disks.iter().all(|disk| disk.has(item) || disk.mode() != Mode::Up), "{item:?}");
        }
    }

    fn back_up(&self) {
        match self.site.command().back_up() {
            Ok(_) => {
                for item in self.owed().filter(|item| self.site.disks.iter().any(|disk| disk.has(item))) {
                    assert!(self.site.backup.has(item), "{item:?}");
                }
            }
            // An emptied store must be refilled first.
            Err(why) => {
                assert!(!self.all_up() || self.site.disks.iter().any(|it| it.bytes("format").is_none()), "{why}")
            }
        }
    }

    fn restore(&self) {
        let Site { disks, .. } = &self.site;
        let is_noted =
            |item: &Item| disks.iter().filter(is_read).any(|it| it.bytes(&format!("taken/{}", item.name)).is_some());
        let is_nowhere = |item: &Item| !disks.iter().any(|disk| disk.has(item));
        let gone =
            Vec::from_iter(self.confirmed.iter().map(|(item, _)| item).filter(|it| is_noted(it) && is_nowhere(it)));
        let restored = self.site.command().restore();
        assert!(gone.into_iter().all(is_nowhere), "a removed item is back");
        match restored {
            Ok(_) => {
                let muster = self.site.inbox.muster();
                for item in self.owed().filter(|item| self.site.backup.has(item)) {
                    assert!(self.site.disks.iter().all(|disk| disk.has(item)), "{item:?}");
                    assert!(muster.accounts_for(&item.name), "{item:?}");
                }
            }
            Err(why) => assert!(!self.all_up() || self.is_backup_spoilt, "{why}"),
        }
    }

    fn step(&mut self, step: usize) {
        let pairs = self.owed().flat_map(|item| self.site.disks.iter().map(move |disk| (item.clone(), disk.clone())));
        let copies = Vec::from_iter(pairs.filter(|(item, disk)| disk.has(item)));
        match self.rng.random_range(0..16) {
            0..6 => return self.strike(),
            6 => return self.remove(),
            7..10 => self.store(step),
            10..12 => self.tend(),
            12..14 => self.back_up(),
            14 => self.restore(),
            _ => self.site.restart(),
        }
        assert!(copies.iter().all(|(item, disk)| disk.has(item)), "a sound copy is gone");
    }
}

#[test]
fn what_was_confirmed_is_kept_backed_up_and_restored_or_else_is_missed() {
    for seed in 0..std::env::var("ALIBI_TEST_SEEDS").map_or(60, |seeds| seeds.parse().unwrap()) {
        println!("seed {seed}");
        let (site, rng) = (Site::new([3, 1, 3, 2, 3, 5][seed as usize % 6]), StdRng::seed_from_u64(seed));
        let mut run = Run { site, rng, confirmed: Vec::new(), image: None, is_backup_spoilt: false };
        (0..STEPS).for_each(|step| run.step(step));
    }
}
