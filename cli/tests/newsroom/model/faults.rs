//! Faults that last for one command.

use std::time::Duration;
use std::{fs, thread};

use rand::prelude::*;
use rustix::process::{Pid, Signal, kill_process};

use super::Run;
use super::stores::Site;
use crate::common::{DIRECTORY_PORTS, LOG_PORTS, sync_teller};

/// A desk gives up on a bureau that is down within this time. An upload would wait for minutes.
const PATIENCE: Duration = Duration::from_secs(7);

impl Run {
    pub(super) fn work_under_a_fault(&mut self, place: usize, dice: &mut StdRng) {
        let site = self.sites[place].clone();
        let (log, directory) = (LOG_PORTS.choose(dice).unwrap(), DIRECTORY_PORTS.choose(dice).unwrap());
        let nodes = [format!("endpoint-740{place}"), format!("log-{log}"), format!("directory-{directory}")];
        let node = nodes.choose(dice).unwrap();
        self.patience = PATIENCE;
        match dice.random_range(0..10) {
            0 => {
                eprintln!("  {} is down", site.process);
                self.room.network.kill(site.process);
                self.work(dice);
                site.start(&mut self.room);
            }
            1 => {
                eprintln!("  {node} is down");
                self.room.network.kill(node);
                self.work(dice);
                self.room.network.start_node(node);
            }
            2 => {
                let process = if dice.random() { node } else { site.process };
                eprintln!("  {process} hangs");
                self.room.network.signal(process, Signal::STOP);
                self.work(dice);
                self.room.network.signal(process, Signal::CONT);
            }
            3 => {
                eprintln!("  the stores of {} are full", site.process);
                self.room.network.kill(site.process);
                self.on_a_full_disk(|run| site.start(&mut run.room));
                self.work(dice);
                self.room.network.kill(site.process);
                site.start(&mut self.room);
            }
            4..6 => {
                eprintln!("  her disk is full");
                self.on_a_full_disk(|run| run.work(dice));
            }
            6..8 => {
                let (process, after_ms) = (if dice.random() { node } else { site.process }, dice.random_range(5..200));
                eprintln!("  {process} dies after {after_ms} ms");
                let pid = Pid::from_raw(self.room.network.pid(process).cast_signed()).unwrap();
                thread::scope(|scope| {
                    scope.spawn(|| {
                        thread::sleep(Duration::from_millis(after_ms));
                        kill_process(pid, Signal::KILL).unwrap();
                    });
                    self.work(dice);
                });
                self.room.network.kill(process);
                if process == node { self.room.network.start_node(node) } else { site.start(&mut self.room) }
            }
            _ => self.work_without_a_store(&site, dice),
        }
    }

    /// What starts meanwhile can make no folder.
    fn on_a_full_disk(&mut self, work: impl FnOnce(&mut Self)) {
        let preload = sync_teller(&self.room.path("")).display().to_string();
        let full = Box::new(move |_: &[&str]| vec![("LD_PRELOAD", preload.clone()), ("FULL_DISK", "1".into())]);
        let usual = std::mem::replace(&mut self.room.network.environment, full);
        work(self);
        self.room.network.environment = usual;
    }

    /// A file takes its place, in which the inbox can write as little as in a bare mount point.
    fn work_without_a_store(&mut self, site: &Site, dice: &mut StdRng) {
        let (store, away) = (self.room.path(site.stores(Some(dice.random_range(0..3)))[0]), self.room.path("away"));
        eprintln!("  {} is missing", store.display());
        self.room.network.signal(site.process, Signal::STOP);
        fs::create_dir_all(&store).and_then(|()| fs::rename(&store, &away)).unwrap();
        fs::write(&store, "").unwrap();
        self.room.network.signal(site.process, Signal::CONT);
        self.work(dice);
        self.room.network.signal(site.process, Signal::STOP);
        fs::remove_file(&store).and_then(|()| fs::rename(&away, &store)).unwrap();
        self.room.network.signal(site.process, Signal::CONT);
    }
}
