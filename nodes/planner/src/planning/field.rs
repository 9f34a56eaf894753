//! The least times that her first stage can take, to each anchor and by way of each place.
//!
//! The figures never overestimate, so with them a draw picks one hop at a time and seldom turns back.

use std::cell::OnceCell;

use super::scene::Scene;
use super::score::{Class, Stage};
use crate::map::{LEAST_PACE, NEVER, Node, SOME_PLACES, TICK_US, Ticks, end_time};

/// Of landmarks that leave her first stage this much to spare, the nearer is the better.
const PLENTY: i32 = 25_000 / TICK_US;

/// How much quicker than light from her town a first link may seem.
const NOISE_US: f32 = 2_000.0;

/// A scene, with any entry or with one.
pub(super) struct Field<'s, 'a> {
    pub scene: &'s Scene<'a>,
    /// The only relay that may be the entry.
    pub guard: Option<&'a Node>,
    /// Whether it has the first stages that even light would be too slow for.
    has_late: bool,
    /// The least that an entry in each place and her link to it add to a round trip.
    pub entries: Vec<Ticks>,
    /// The guard's, with the link to the middle, by the middle's place.
    guard_to_middle: OnceCell<Vec<Ticks>>,
    /// By their volunteers, less one.
    firsts: [OnceCell<Vec<Stage<'a>>>; Class::DIRECT.head],
}

impl<'s, 'a> Field<'s, 'a> {
    pub fn new(scene: &'s Scene<'a>) -> Self {
        let places = scene.first.iter().zip(scene.setting.least_delays(0));
        Self::with(scene, None, places.map(|(&link, &delay)| end_time(link, delay)).collect())
    }

    pub fn with_late(scene: &'s Scene<'a>) -> Self {
        Self { has_late: true, ..Self::new(scene) }
    }

    /// The same field with only one entry.
    pub fn by_guard(&self, guard: &'a Node) -> Self {
        let mut entries = vec![NEVER; self.entries.len()];
        entries[guard.place] = end_time(self.scene.first[guard.place], guard.delay(self.scene.setting.traffic));
        Self::with(self.scene, Some(guard), entries)
    }

    fn with(scene: &'s Scene<'a>, guard: Option<&'a Node>, entries: Vec<Ticks>) -> Self {
        Self { scene, guard, has_late: false, entries, guard_to_middle: OnceCell::new(), firsts: Default::default() }
    }

    /// Her first stages with so many volunteers, the best first. Three lead to the endpoint, and fewer to a landmark.
    pub fn firsts(&self, volunteers: usize) -> &[Stage<'a>] {
        self.firsts[volunteers - 1].get_or_init(|| {
            let setting = self.scene.setting;
            let anchors = if volunteers == Class::DIRECT.head { &[setting.endpoint][..] } else { &setting.landmarks };
            let first = |&to: &&'a Node| self.first(volunteers, to, setting.bounds.most_first(to));
            let mut firsts = Vec::from_iter(anchors.iter().filter_map(first));
            firsts.sort_by_key(|first| ((first.time - first.limit).max(-PLENTY), first.time));
            firsts
        })
    }

    /// Her quickest first stage to an anchor. Light rules out most with no pass over the places.
    pub fn first(&self, volunteers: usize, to: &'a Node, limit: i32) -> Option<Stage<'a>> {
        let setting = self.scene.setting;
        let least_us = LEAST_PACE * setting.floors_us()[to.place] - setting.her.doubt_us() - NOISE_US;
        let is_wanted = self.has_late || least_us <= (limit * TICK_US) as f32;
        is_wanted.then(|| self.retimed(setting.first_stage(volunteers, to, limit)))?
    }

    /// A first stage with the least time that it takes in this field.
    pub fn retimed(&self, first: Stage<'a>) -> Option<Stage<'a>> {
        let work_out = || match first.volunteers {
            1 => self.by_entries(first.to).fold(NEVER, Ticks::min),
            _ => self.by_middles(&first).fold(NEVER, Ticks::min),
        };
        let key = (self.scene.outlook, first.volunteers, first.to.place);
        let least = match self.guard {
            None => *self.scene.first.to_anchors.borrow_mut().entry(key).or_insert_with(work_out),
            Some(_) => work_out(),
        };
        (least < NEVER).then(|| Stage { time: i32::from(least) + self.scene.setting.delay(first.to), ..first })
    }

    /// For each place, the least time from her to the second relay, by way of an entry there.
    pub fn by_entries(&self, second: &Node) -> impl Iterator<Item = Ticks> + Clone + use<'_, 's, 'a> {
        self.entries.iter().zip(self.scene.row(second.place)).map(|(time, &link)| time.saturating_add(link))
    }

    /// For each place, the least time of a first stage whose second volunteer, the *middle*, is there.
    pub fn by_middles(&self, first: &Stage) -> impl Iterator<Item = Ticks> + Clone + use<'_, 's, 'a> {
        self.before_middles().iter().zip(self.after_middles(first)).map(|(before, after)| before.saturating_add(after))
    }

    /// The same, from that middle on.
    pub fn after_middles(&self, first: &Stage) -> impl Iterator<Item = Ticks> + Clone + use<'_, 's, 'a> {
        let scene = self.scene;
        let after = if first.volunteers == Class::DIRECT.head {
            scene.after_middle(first.to)
        } else {
            scene.row(first.to.place)
        };
        after.iter().zip(scene.setting.least_delays(1)).map(|(&after, &delay)| end_time(after, delay))
    }

    fn before_middles(&self) -> &[Ticks] {
        let kept = if self.guard.is_some() { &self.guard_to_middle } else { &*self.scene.first.before_middle };
        kept.get_or_init(|| self.scene.setting.map.extend(self.scene.outlook, &self.entries, SOME_PLACES))
    }
}
