//! A shard, its stores and its operator, with no processes. The leader's own code does the leader's part.

use std::cell::{Cell, RefCell};

use alibi_directory::retention::{self, Ledger, Prune, Reach};
use alibi_replica::Unavailable;

use super::archiving::Stores;
use super::*;
use crate::keeping::holding::{followed, held, misdated};
use crate::keeping::sweeping::{read_tombstones, sweep};
use crate::keeping::{Deleting, Lead, Strays, resume};
use crate::salvaging::{Compare, give};
use crate::store::{Archive, Key};
use crate::with_eve;

const DAY_MS: u64 = 86_400_000;

pub fn blank() -> Log {
    let (folder, founder) = (tempfile::tempdir().unwrap(), ([192, 0, 2, 1], 1).into());
    alibi_replica::create(folder.path(), &[alibi_base::Peer { key: PublicKey([1; 32]), address: founder }]).unwrap();
    alibi_replica::replay(folder.path(), &SMALL).unwrap()
}

pub fn copy_of(log: &Log) -> Log {
    let own = blank().files;
    files(log).into_iter().for_each(|(bytes, name)| _ = own.append(&name, &bytes));
    Log::open(&log.limits, Some(&log.save()), own).unwrap()
}

pub fn operator() -> Identity {
    Identity::from_seed([7; 32])
}

pub struct World {
    pub log: RefCell<Log>,
    pub stores: Stores,
    pub sees_stores: Cell<bool>,
    pub signing_key: Cell<u8>,
    pub ledger: Ledger,
    /// The replicas' date. Each thing that happens takes a millisecond of it.
    pub today: u16,
    ticks: u64,
    rng: StdRng,
}

impl Lead for World {
    fn shard(&self) -> u16 {
        0
    }

    fn archive(&self) -> Option<Arc<Archive>> {
        self.sees_stores.get().then(|| self.stores.open())
    }

    fn key(&self) -> Key {
        Key::new(None, &Identity::from_seed([self.signing_key.get(); 32]), 0)
    }

    fn local<T>(&self, view: impl FnOnce(&Log) -> T) -> Result<T, Unavailable> {
        Ok(view(&self.log.borrow()))
    }

    /// Each comes twice, and must mean the same after a restart.
    fn order(&self, command: Command, _: bool) -> Result<Outcome, Unavailable> {
        let (mut log, command) = (self.log.borrow_mut(), codec::encode(&command));
        let outcome = log.apply(codec::decode(&command).unwrap()).unwrap();
        let reopened = Log::open(&log.limits, Some(&log.save()), log.files.clone()).unwrap();
        assert!(reopened.state == log.state && reopened.recent.start() == log.recent.start());
        log.apply(codec::decode(&command).unwrap()).unwrap();
        Ok(outcome)
    }
}

impl World {
    pub fn new() -> Self {
        let mut world = Self::upgraded(blank(), Stores::default());
        world.enter(retention::Body::Converted { shard: 0 });
        world
    }

    /// Its ledger is empty.
    pub fn upgraded(log: Log, stores: Stores) -> Self {
        let (sees_stores, signing_key, rng) = (true.into(), 1.into(), StdRng::seed_from_u64(9));
        Self { log: log.into(), stores, sees_stores, signing_key, ledger: Ledger::default(), today: 1, ticks: 0, rng }
    }

    fn now(&mut self) -> u64 {
        self.ticks += 1;
        u64::from(self.today) * DAY_MS + self.ticks
    }

    /// Saves a receipt of each of these clients on that day, and returns their runs.
    pub fn save(&mut self, day: u16, clients: &[u8]) -> Vec<RunId> {
        self.today = day;
        let runs = Vec::from_iter(clients.iter().map(|it| (context(*it, 0), run(&context(*it, 0), &mut self.rng))));
        let (now, log) = (self.now(), self.log.get_mut());
        let Command::Append(runs_of_day, snapshots, _) = append(log, Day(day), &runs) else { unreachable!() };
        log.apply(Command::Date(Day(day))).unwrap();
        let saved = log.apply(Command::Append(runs_of_day, snapshots, now)).unwrap();
        assert!(matches!(saved, Outcome::Appended(answers) if answers.iter().all(Result::is_ok)));
        runs.iter().map(|(_, run)| run.id()).collect()
    }

    pub fn seal(&mut self) {
        self.order(Command::Seal, false).unwrap();
    }

    /// Seals, copies and drops all that it can.
    pub fn archive_all(&mut self) {
        self.seal();
        self.order(Command::Archive(Archival::Begin { key: self.key(), level: 8 }), true).unwrap();
        self.stores.take_all(self.log.get_mut());
    }

    pub fn copy(&self) -> Log {
        copy_of(&self.log.borrow())
    }

    pub fn enter(&mut self, body: retention::Body) -> u64 {
        let id = self.rng.random();
        self.ledger.add([retention::Entry::sign(id, body, &operator())]);
        self.learn();
        id
    }

    pub fn learn(&mut self) {
        for entries in self.ledger.batches_beyond(&self.log.get_mut().ledger().clone()) {
            self.order(Command::Learn { shard: 0, entries }, true).unwrap();
        }
    }

    pub fn hold(&mut self, filter: Filter) -> u64 {
        self.enter(retention::Body::Hold { name: "case".into(), filter })
    }

    pub fn release(&mut self, hold: u64) {
        self.enter(retention::Body::Release { hold });
    }

    /// On the replicas' date. Nothing is deleted yet.
    pub fn prune_only(&mut self, before: u16) {
        let (before, date, now) = (Day(before), Day(self.today), self.now());
        let Ok(Outcome::Cut(time)) = self.order(Command::Cut(now), true) else { unreachable!() };
        let (files, segments) = (self.files().unwrap(), self.log.get_mut().segments().to_vec());
        let (losses, mut keeps) = (Vec::from_iter(self.log.get_mut().losses()), Vec::new());
        for hold in self.ledger.holds().map(|(.., hold)| with_eve(hold)) {
            match hold.from.or(hold.to).and_then(|_| held(&files, &segments, &losses, &hold)) {
                Some(held) => {
                    let named = Filter { sessions: Some(held), ..hold.clone() };
                    let sessions = Some(followed(&files, &segments, &losses, &named, before));
                    keeps.extend([hold, Filter { sessions, ..Filter::default() }]);
                }
                None => keeps.push(Filter { from: None, to: None, ..hold }),
            }
        }
        let cuts = [(0, retention::Cut { time, spared: misdated(&segments, before, date) })].into();
        let prune = Prune { by: operator().public(), date, reach: Reach::Before { day: before, cuts }, keeps };
        self.enter(retention::Body::Prune(prune));
    }

    pub fn prune(&mut self, today: u16, before: u16) {
        self.today = today;
        self.prune_only(before);
        self.tend();
    }

    /// All that a leader does by itself.
    pub fn tend(&mut self) {
        assert!(Deleting::default().delete(self, 0).unwrap());
        if let Some(archive) = self.archive().filter(|_| self.log.get_mut().catalogue().is_some()) {
            for (number, store) in archive.stores.iter().enumerate() {
                let stock = archive.stock(number, self.key().folder).unwrap();
                read_tombstones(self, store, &stock).unwrap();
                Strays::default().gather(self, &stock).unwrap();
                assert!(crate::keeping::outlining::give(self, store).unwrap());
                sweep(store, &stock, &self.log.get_mut().catalogue().unwrap().clone()).unwrap();
            }
        }
    }

    /// The witnesses have the head of the shard that it replaces.
    pub fn begin_restore(&mut self, copy: &Log, awaits_archive: bool) {
        let head = Some(self.log.replace(copy_of(copy)).own_head());
        let keys =
            (1..=self.signing_key.get()).map(|seed| Key::new(None, &Identity::from_seed([seed; 32]), 0)).collect();
        self.log.get_mut().apply(Command::Restored(Restored { head, awaits_archive, keys }.into())).unwrap();
        self.learn();
    }

    pub fn restore(&mut self, copy: &Log) {
        let is_in_use = self.archive().is_some_and(|archive| archive.is_in_use(0, self.key().folder));
        self.begin_restore(copy, is_in_use);
        resume(self).unwrap();
        self.order(Command::Date(Day(self.today)), false).unwrap();
        self.tend();
    }

    /// The stores stay out of its sight.
    pub fn restore_blind(&mut self, copy: &Log) {
        self.sees_stores.set(false);
        self.restore(copy);
    }

    /// Its replicas start on old disks, and so do the witnesses. An endpoint has seen more.
    pub fn roll_back(&mut self, copy: &Log) {
        let head = self.log.replace(copy_of(copy)).own_head();
        self.learn();
        self.seal();
        let log = self.log.get_mut();
        let lacking = log.lacking(&head, 0, false);
        log.record_of_loss(&head, lacking, true).into_iter().for_each(|record| drop(log.apply(record).unwrap()));
    }

    pub fn salvage(&mut self, copy: &Log) -> u64 {
        let compare =
            |Compare(segment, tiles)| Ok((self.view()?.likenesses(&segment, &tiles)?, self.local(Log::next_staging)?));
        let order = |adopting| Ok(matches!(self.order(Command::Adopt(adopting), false)?, Outcome::Done));
        let salvaged = give(copy, None, (0, &self.ledger), compare, order).unwrap();
        assert!(salvaged.unread.is_empty() || self.sees_stores.get());
        salvaged.receipts
    }

    fn readers_view(&self) -> View {
        self.stores.view(&self.log.borrow()).under(self.ledger.clone(), 0)
    }

    /// Each that can be read, once.
    pub fn records(&self) -> BTreeMap<RunId, (u16, u8)> {
        let all = read_in(self.readers_view(), &Filter::default(), self.log.borrow().tree());
        all.into_iter()
            .map(|(_, context, record)| (record.run.id(), (record.day.0, context.session.client.0[0])))
            .collect()
    }

    /// The day and client of each, in order.
    pub fn left(&self) -> Vec<(u16, u8)> {
        let mut left = Vec::from_iter(self.records().into_values());
        left.sort_unstable();
        left
    }

    /// Whether an audit would hear of no prune.
    pub fn is_whole(&self, filter: &Filter) -> bool {
        is_whole(self.readers_view(), filter, self.log.borrow().tree())
    }

    /// The days on record as lost.
    pub fn failing(&self) -> Vec<u16> {
        let (only, log) =
            (|day| Filter { from: Some(Day(day)), to: Some(Day(day)), ..Filter::default() }, self.log.borrow());
        (0..2000).filter(|&day| log.losses().any(|loss| loss.touches(&only(day)))).collect()
    }

    /// The day of each segment's object in the first store.
    pub fn stored(&self) -> Vec<u16> {
        let stock = self.stores.open().stock(0, self.key().folder).unwrap();
        stock.keys().filter_map(|path| path.split('/').next()?.parse().ok()).map(|Day(day)| day).collect()
    }

    /// Those of the segments that are not deleted.
    pub fn kept(&self) -> Vec<u16> {
        self.log.borrow().segments().iter().filter(|it| it.pruned.is_none()).map(|it| it.day.0).collect()
    }
}
