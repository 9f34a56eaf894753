//! Turning those records into entries of the ledger.
//!
//! Each entry covers only segments with no stamp. Its id is a hash, so two commands that convert at once agree.
//! A segment that release 0.8 deleted had no held receipt. Of any other, it kept all that was held at the prune or since.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use alibi_base::{Hash, Identity};
use alibi_directory::retention::{Body, Entry, Ledger, Place, Prune, Reach};
use alibi_records::receipts::{Day, SessionId};
use alibi_records::witness::Epoch;

use super::{Finished, Hold, Legacy, Orders, Pruning};
use crate::Filter;
use crate::keeping::holding::misdated;
use crate::store::{Segment, with_eve};

struct Conversion<'a> {
    operator: &'a Identity,
    orders: Orders,
    finished: &'a [Finished],
    standing: Vec<Filter>,
    followed: &'a [Followed],
    ledger: Ledger,
}

/// A hold with dates, and the sessions that an audit of those would follow to other days.
pub type Followed = (Filter, BTreeSet<SessionId>);

impl Orders {
    /// The holds with dates that stand, or stood at a finished prune.
    pub fn dated_holds(&self, shards: &[Legacy], finished: &[Finished]) -> Vec<Filter> {
        let named = shards.iter().map(|shard| &shard.orders).chain([self]).flat_map(|it| it.holds.values());
        let all = named.flat_map(|hold| &hold.filter).chain(finished.iter().flat_map(|it| &it.holds));
        distinct(all.filter(|hold| hold.from.or(hold.to).is_some()).cloned())
    }

    /// The entries for running shards, with these orders of the operator's folder.
    pub fn convert(
        &self,
        shards: &[Legacy],
        (finished, followed): (&[Finished], &[Followed]),
        today: Day,
        operator: &Identity,
    ) -> Ledger {
        let mut orders = self.clone();
        shards.iter().for_each(|shard| orders.learn(&shard.orders));
        let is_newest = |(name, hold): &(&String, &Hold)| hold.version == orders.holds[*name].version;
        let holds = shards.iter().map(|shard| &shard.orders).chain([self]).flat_map(|it| &it.holds).filter(is_newest);
        let mut conversion = Conversion { followed, ..Conversion::new(operator, orders.clone(), finished, holds) };
        for shard in shards {
            let kept = BTreeSet::from_iter(shard.kept());
            conversion.add_prunings(shard, &kept);
            conversion.add_finished(shard, |_| (kept.clone(), false));
            conversion.add_rivals(shard);
            conversion.add_other_days(shard, &kept, today);
            conversion.add(Body::Converted { shard: shard.shard }, 0);
        }
        conversion.ledger
    }

    /// The same for a shard that is lost, by a copy of that epoch. Its last head had so many changes to the holds.
    pub(crate) fn convert_copy(
        &self,
        copy: &Legacy,
        (epoch, hold_changes): (Epoch, u64),
        finished: &[Finished],
        operator: &Identity,
    ) -> Ledger {
        let mut orders = self.clone();
        orders.learn(&copy.orders);
        let lost = hold_changes.saturating_sub(Hold::changes(orders.holds.values().map(|hold| &hold.version)));
        let stand_in = BTreeMap::from_iter(Hold::stand_in(&orders.holds, lost));
        // Versions compare only along one history, so no release in the copy ends a hold of the folder's.
        let of_copy = copy.orders.holds.iter().filter(|(name, hold)| hold.version == orders.holds[*name].version);
        let mut conversion =
            Conversion::new(operator, orders.clone(), finished, of_copy.chain(&self.holds).chain(&stand_in));
        conversion.add_prunings(copy, &BTreeSet::new());
        conversion.add_finished(copy, |prune| match epoch < prune.epoch {
            true => (misdated(&copy.segments, prune.before, prune.ordered_on), false),
            // The shard may have gone on filing under that prune's last day, if its date was fast.
            false => (copy.kept().collect(), true),
        });
        conversion.add(Body::Converted { shard: copy.shard }, 0);
        conversion.ledger
    }
}

impl Legacy {
    fn kept(&self) -> impl Iterator<Item = Place> {
        self.segments.iter().filter(|it| it.pruned.is_none() && it.stamp.time == 0).map(Segment::place)
    }

    /// The holds of which a segment that it deleted is known to have had nothing.
    fn noted(&self, Pruning { record, .. }: &Pruning) -> &[Filter] {
        let at = self.segments.binary_search_by_key(&record.leaves.start, |segment| segment.leaves.start);
        at.ok().map(|at| &self.segments[at]).filter(|it| it.day == record.day).map_or(&[], |it| self.spared.of(it))
    }
}

impl<'a> Conversion<'a> {
    fn new<'b>(
        operator: &'a Identity,
        orders: Orders,
        finished: &'a [Finished],
        holds: impl Iterator<Item = (&'b String, &'b Hold)>,
    ) -> Self {
        let mut conversion =
            Self { operator, orders, finished, standing: Vec::new(), followed: &[], ledger: Ledger::default() };
        for (name, Hold { version, filter }) in holds {
            if let Some(filter) = filter {
                conversion.standing.push(filter.clone());
                conversion.add(Body::Hold { name: name.clone(), filter: filter.clone() }, *version);
            }
        }
        conversion
    }

    fn add(&mut self, body: Body, version: u64) {
        let id =
            u64::from_le_bytes(*Hash::of("alibi converted", &(&body, version)).0.first_chunk().expect("it is longer"));
        self.ledger.add([Entry::sign(id, body, self.operator)]);
    }

    /// A hold loses its dates unless it is known which sessions it follows.
    fn keeps<'b>(&self, then: impl IntoIterator<Item = &'b Filter>) -> Vec<Filter> {
        let keeps_of = |hold: &Filter| match self.followed.iter().find(|(dated, _)| dated == hold) {
            Some((_, sessions)) if sessions.is_empty() => vec![with_eve(hold)],
            Some((_, sessions)) => {
                vec![with_eve(hold), Filter { sessions: Some(sessions.clone()), ..Filter::default() }]
            }
            None => vec![Filter { from: None, to: None, ..hold.clone() }],
        };
        distinct(then.into_iter().flat_map(keeps_of).chain(self.standing.iter().flat_map(keeps_of)))
    }

    /// Those that stood at any finished prune of that day.
    fn held_on(&self, shard: u16, day: Day) -> impl Iterator<Item = &Filter> {
        self.finished.iter().filter(move |it| it.shard == shard && day < it.before).flat_map(|it| &it.holds)
    }

    fn prunings(&self, shard: u16) -> Vec<Pruning> {
        self.orders.pruned.iter().filter(|it| it.record.shard == shard).cloned().collect()
    }

    fn add_prunings(&mut self, own: &Legacy, kept: &BTreeSet<Place>) {
        let mut alike = BTreeMap::new();
        for pruning @ Pruning { record, forked, .. } in &self.prunings(own.shard) {
            let place = Place { day: record.day, start: record.leaves.start, end: record.leaves.end };
            if kept.range(Place { end: 0, ..place }..=Place { end: u64::MAX, ..place }).next().is_none() {
                let keeps = match forked {
                    true => self.keeps(own.noted(pruning).iter().chain(self.held_on(own.shard, record.day))),
                    false => own.noted(pruning).iter().map(with_eve).collect(),
                };
                let key = (record.ordered_on, record.ordered_by, !forked, Hash::of("alibi keeps", &keeps));
                alike.entry(key).or_insert((keeps, BTreeSet::new())).1.insert(place);
            }
        }
        for ((date, by, is_sure, _), (keeps, places)) in alike {
            self.add(
                Body::Prune(Prune { by, date, reach: Reach::Segments { shard: own.shard, places, is_sure }, keeps }),
                0,
            );
        }
    }

    /// `spares` gives what else a prune must leave, and whether that includes its last day.
    fn add_finished(&mut self, own: &Legacy, spares: impl Fn(&Finished) -> (BTreeSet<Place>, bool)) {
        for prune in self.finished.iter().filter(|prune| prune.shard == own.shard) {
            let (mut spared, spares_last_day) = spares(prune);
            spared.extend(prune.kept.iter().map(|&(day, start)| Place { day, start, end: u64::MAX }));
            if let Some(days) = prune.days(spares_last_day) {
                let prune = Prune {
                    by: prune.ordered_by,
                    date: prune.ordered_on,
                    reach: reach(own, days, &spared),
                    keeps: self.keeps(&prune.holds),
                };
                self.add(Body::Prune(prune), 0);
            }
        }
    }

    /// Release 0.8 named what a prune kept by its place alone, where a lost history may have another segment.
    ///
    /// A mere start of the kept one counts as such, so this leaves out any that was kept because it is not so old.
    fn add_rivals(&mut self, own: &Legacy) {
        for prune in self.finished.iter().filter(|prune| prune.shard == own.shard) {
            let misdated = misdated(&own.segments, prune.before, prune.ordered_on);
            let mut kept = own.last_tiles.clone();
            kept.retain(|at, _| prune.kept.contains(at) && prune.days(false).is_some_and(|it| it.contains(&at.0)));
            misdated.iter().for_each(|place| _ = kept.remove(&(place.day, place.start)));
            if !kept.is_empty() {
                let (reach, keeps) = (Reach::Rivals { shard: own.shard, kept }, self.keeps(&prune.holds));
                self.add(Body::Prune(Prune { by: prune.ordered_by, date: prune.ordered_on, reach, keeps }), 0);
            }
        }
    }

    /// A prune that was cut short, or came from 0.7.0 or another folder, has left only these signs.
    fn add_other_days(&mut self, own: &Legacy, kept: &BTreeSet<Place>, today: Day) {
        let (mut by_day, kept_days) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::from_iter(kept.iter().map(|it| it.day)));
        self.prunings(own.shard).into_iter().for_each(|it| by_day.entry(it.record.day).or_default().push(it));
        for (day, prunings) in by_day {
            let last = &prunings.iter().max_by_key(|it| it.record.ordered_on).expect("it has one").record;
            let is_its =
                |prune: &Finished| prune.shard == own.shard && prune.days(false).is_some_and(|it| it.contains(&day));
            if day < last.ordered_on && !kept_days.contains(&day) && !self.finished.iter().any(is_its) {
                let keeps =
                    self.keeps(prunings.iter().flat_map(|it| own.noted(it)).chain(self.held_on(own.shard, day)));
                let (by, date) = (last.ordered_by, last.ordered_on);
                self.add(Body::Prune(Prune { by, date, reach: reach(own, day..=day, kept), keeps }), 0);
            }
        }
        if let Some(last) = own.strays_pruned_before.and_then(|before| before.min(today).0.checked_sub(1)) {
            let held_then = self.finished.iter().filter(|it| it.shard == own.shard).flat_map(|it| &it.holds);
            let (by, keeps) = (self.operator.public(), self.keeps(held_then));
            self.add(Body::Prune(Prune { by, date: today, reach: reach(own, Day(0)..=Day(last), kept), keeps }), 0);
        }
    }
}

impl Finished {
    /// A segment of its own date, or of a day that it never met, may have been saved after it.
    fn days(&self, spares_last_day: bool) -> Option<RangeInclusive<Day>> {
        let last_met = self.last_met?.0.checked_sub(spares_last_day.into())?;
        Some(Day(0)..=Day(self.before.min(self.ordered_on).0.checked_sub(1)?.min(last_met)))
    }
}

fn distinct(filters: impl Iterator<Item = Filter>) -> Vec<Filter> {
    BTreeMap::from_iter(filters.map(|keep| (Hash::of("alibi keep", &keep), keep))).into_values().collect()
}

fn reach(own: &Legacy, days: RangeInclusive<Day>, spared: &BTreeSet<Place>) -> Reach {
    Reach::Days { shard: own.shard, spared: spared.iter().copied().filter(|it| days.contains(&it.day)).collect(), days }
}
