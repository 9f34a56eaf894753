//! Seeded runs of all that reporters, editors and operators do with items and replies, while their machines fail.
//!
//! Any command may fail. What it confirms is held to the [`Ledger`] and to the stores' own files. At the end all is mended,
//! and all that was confirmed must arrive. `ALIBI_TEST_SEEDS=10..20 ALIBI_TEST_STEPS=200` runs more.

mod commands;
mod faults;
mod ledger;
mod stores;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use rand::prelude::*;

use self::ledger::Ledger;
use self::stores::{BUREAUS, Site};
use crate::common::{eventually, own_ip};
use crate::losses::add_endpoint;
use crate::{Newsroom, STORY, files_under};

const REPORTERS: [&str; 2] = ["ana", "bo"];
const STORIES: [&str; 2] = [STORY, "quay"];
/// With no fault, a command has long ended by now.
const LONGEST: Duration = Duration::from_secs(20);

struct Run {
    room: Newsroom,
    sites: [Site; 2],
    ledger: Ledger,
    /// The next command is killed after this long.
    patience: Duration,
}

#[test]
fn nothing_confirmed_is_untrue_or_lost_in_a_random_run() {
    let setting = |name, usual: &str| std::env::var(name).unwrap_or(usual.into());
    let (seeds, steps) = (setting("ALIBI_TEST_SEEDS", "0..1"), setting("ALIBI_TEST_STEPS", "70").parse().unwrap());
    let (first, end) = seeds.split_once("..").unwrap_or(("0", &seeds));
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let (mut run, mut seeds) = (Run::start(), StdRng::seed_from_u64(seed));
        for number in 0..steps {
            eprintln!("seed {seed}, step {number}");
            // No command's outcome changes the draws of a later step.
            run.step(&mut StdRng::seed_from_u64(seeds.random()));
        }
        run.settle();
        eprintln!("seed {seed} passed: {}", run.ledger.summary());
    }
}

impl Run {
    fn start() -> Self {
        let (mut room, listen) = (Newsroom::start(), format!("{}:7801", own_ip()));
        let sites = [Site::paris(&room), Site::lyon(listen.clone())];
        sites[1].start(&mut room);
        add_endpoint(&mut room.network, "lyon", &format!("services.inbox.address = {listen:?}"));
        room.network.join("bo");
        let mut run = Self { room, sites, ledger: Ledger::default(), patience: LONGEST };
        run.ledger.editors.push(("edna".into(), vec![STORY]));
        run.hire(&STORIES);
        run
    }

    fn step(&mut self, dice: &mut StdRng) {
        let (reporter, place) = (*REPORTERS.choose(dice).unwrap(), dice.random_range(0..2));
        let (site, stories) =
            (self.sites[place].clone(), [&STORIES[..1], &STORIES[1..], &STORIES][dice.random_range(0..3)]);
        let only = dice.random_bool(0.3).then(|| dice.random_range(0..3));
        match dice.random_range(0..100) {
            0..49 => self.work(dice),
            49..52 => self.rot_homes(reporter, place, dice),
            52..60 => {
                self.patience = Duration::from_millis(dice.random_range(5..300));
                self.work(dice);
            }
            60..72 => self.work_under_a_fault(place, dice),
            72..77 => {
                let items = self.ledger.items.iter().filter(|item| item.is_in_outbox).map(|item| ("item", &item.id));
                let replies = self.ledger.replies.iter().filter_map(|reply| Some(("reply", reply.id.as_ref()?)));
                for (kind, id) in items.chain(replies).filter(|_| dice.random()) {
                    site.rot(&self.room, kind, id, only);
                }
            }
            77..81 => site.wipe(&mut self.room, only),
            81..84 => site.back_up(&self.room),
            84..86 => {
                site.restore(&mut self.room);
                // That brings back what was removed since the backup.
                self.ledger.replies.iter_mut().for_each(|reply| reply.stays_away_from.retain(|it| *it != place));
            }
            86..89 => self.copy_home(reporter),
            89..92 => self.put_home_back(reporter),
            92..95 => self.remove_reply(place, dice),
            95..98 => self.give_stories(place, stories),
            _ => {
                let (name, _) = self.ledger.editors.remove(place);
                self.order(&format!("admin revoke {name}"));
                self.hire(stories);
            }
        }
        self.patience = LONGEST;
    }

    fn work(&mut self, dice: &mut StdRng) {
        let (reporter, bureau) = (*REPORTERS.choose(dice).unwrap(), BUREAUS.choose(dice).unwrap());
        let editor = dice.random_range(0..2);
        match dice.random_range(0..100) {
            0..17 => self.post(reporter, STORIES.choose(dice).unwrap(), bureau, dice.random_range(1..80_000)),
            17..38 => _ = self.tend(reporter, ""),
            38..42 => _ = self.tend(reporter, &format!(" --bureau {bureau}")),
            42..45 => self.withdraw(reporter, dice),
            45..67 => _ = self.fetch(editor),
            67..84 => self.reply(editor, dice),
            _ => _ = self.collect(reporter),
        }
    }

    fn order(&self, line: &str) {
        eprintln!("  {line}");
        self.room.run(line).ok();
    }

    fn hire(&mut self, stories: &[&'static str]) {
        self.ledger.hired += 1;
        let name = format!("editor{}", self.ledger.hired);
        self.order(&format!("admin add-editor {name} --out {name} --story {}", stories.join(" --story ")));
        self.ledger.editors.push((name, stories.into()));
    }

    fn give_stories(&mut self, editor: usize, stories: &[&'static str]) {
        self.order(&format!("admin stories {} --story {}", self.ledger.editors[editor].0, stories.join(" --story ")));
        self.ledger.editors[editor].1 = stories.into();
    }

    /// Damages some of the files that a desk and a mailbox can do without, or get again.
    fn rot_homes(&mut self, reporter: &str, editor: usize, dice: &mut StdRng) {
        let desk = format!("{}/data/desk", self.ledger.editors[editor].0);
        for (folder, ending) in [(desk, "json"), (format!("{reporter}/mailbox"), "sealed")] {
            let paths = fs::read_dir(self.room.path(&folder)).into_iter().flatten().map(|entry| entry.unwrap().path());
            for path in paths.filter(|path| path.extension().is_some_and(|it| it == ending) && dice.random()) {
                eprintln!("  {} rots", path.display());
                let middle = path.metadata().unwrap().len() / 2;
                File::options().write(true).open(path).unwrap().write_all_at(&[0; 8], middle).unwrap();
            }
        }
    }

    fn copy_home(&mut self, reporter: &str) {
        self.copy(reporter, &format!("{reporter}-copy"));
        self.ledger.items_of(reporter).for_each(|item| item.is_in_copy = item.is_in_outbox);
    }

    fn put_home_back(&mut self, reporter: &str) {
        if self.room.path(&format!("{reporter}-copy")).exists() {
            self.copy(&format!("{reporter}-copy"), reporter);
            self.ledger.items_of(reporter).for_each(|item| item.is_in_outbox = item.is_in_copy);
        }
    }

    fn copy(&self, from: &str, to: &str) {
        eprintln!("  {from} is copied to {to}");
        fs::remove_dir_all(self.room.path(to)).ok();
        assert!(Command::new("cp").arg("-a").args([from, to].map(|it| self.room.path(it))).status().unwrap().success());
    }

    fn settle(&mut self) {
        (0..2).for_each(|editor| self.give_stories(editor, &STORIES));
        // She gives up the replies that are damaged in her home. Those that anybody still has must come all the same.
        let mail = REPORTERS.iter().flat_map(|reporter| files_under(&self.room.path(reporter).join("mailbox")));
        mail.filter(|path| path.extension().is_some_and(|it| it == "damaged")).try_for_each(fs::remove_file).unwrap();
        eventually("editors have every item, and reporters every reply", || {
            let mut are_well = Vec::from(REPORTERS.map(|reporter| self.tend(reporter, "")));
            are_well.extend([0, 1].map(|editor| self.fetch(editor)));
            are_well.extend(REPORTERS.map(|reporter| self.collect(reporter)));
            are_well.push(self.ledger.items.iter().all(|item| !item.is_in_outbox));
            let mut kept = self.ledger.editors.iter().flat_map(|(name, _)| self.ledger.replies_kept_by(name, &STORIES));
            are_well.push(kept.all(|reply| reply.has_come));
            (!are_well.contains(&false)).then_some(()).ok_or(are_well)
        });
    }
}
