//! The least times that circuits can take, by way of each landmark and each place.
//!
//! The figures never overestimate, so with them a draw picks one hop at a time and seldom turns back.

use std::cell::OnceCell;

use super::bounds::{UNLIMITED, capped};
use super::scene::Scene;
use super::score::{Class, Parts, Stages};
use crate::map::{NEVER, Node, SOME_PLACES, Ticks};

/// For each class, the first landmarks that one search weighs.
const MOST_LANDMARKS: usize = 12;

/// A scene under one pair of limits on the outer legs.
pub(super) struct Field<'a> {
    pub scene: &'a Scene<'a>,
    pub leg_limits: [Ticks; 2],
    /// The only relay that may be the entry.
    pub guard: Option<&'a Node>,
    /// For the entry and for the exit, the least that a volunteer in each place and its outer leg add to a round trip.
    pub ends: [Vec<Ticks>; 2],
    /// The same, with the link to the middle, by the middle's place.
    to_middle: [OnceCell<Vec<Ticks>>; 2],
    /// The least of `ends`.
    quickest: OnceCell<[Ticks; 2]>,
}

/// The circuits that have the same landmarks at the same hops.
#[derive(Clone, Copy)]
pub(super) struct Shape<'a> {
    /// The middle and the exit. Any other hop is a volunteer's.
    pub landmarks: [Option<&'a Node>; 2],
    pub stages: Stages,
    /// None of them is faster than this.
    pub least: Parts,
    /// What that would leave, were the outer legs not limited.
    pub weighed_slack: i32,
    /// About the least that never-twice makes of the outer legs. It is zero for one that is not raised.
    pub raised: [i32; 2],
}

impl<'a> Field<'a> {
    /// `None` if no volunteer is near enough to the client.
    pub fn new(scene: &'a Scene<'a>, leg_limits: [Ticks; 2]) -> Option<Self> {
        let mut field = Self {
            scene,
            leg_limits,
            guard: None,
            ends: Default::default(),
            to_middle: Default::default(),
            quickest: OnceCell::new(),
        };
        field.ends = [0, 1].map(|end| {
            let places = scene.outer_links(end).iter().zip(scene.setting.least_delays(2 * end));
            places.map(|(&link, &delay)| field.end_time(end, link, delay)).collect()
        });
        field.ends[0].iter().any(|&time| time < NEVER).then_some(field)
    }

    /// The same field with only one entry.
    pub fn by_guard(&self, guard: &'a Node) -> Self {
        let mut entries = vec![NEVER; self.ends[0].len()];
        entries[guard.place] = self.end_time(0, self.scene.first[guard.place], guard.delay(self.scene.toward.traffic));
        let (ends, to_middle) = ([entries, self.ends[1].clone()], [OnceCell::new(), self.to_middle[1].clone()]);
        Self { guard: Some(guard), ends, to_middle, quickest: OnceCell::new(), ..*self }
    }

    /// What an entry or an exit and its outer leg add, or [`NEVER`] if the leg is over its limit.
    #[inline]
    fn end_time(&self, end: usize, link: Ticks, delay: Ticks) -> Ticks {
        if link.saturating_add(delay) <= self.leg_limits[end] { self.scene.toward.end_time(link, delay) } else { NEVER }
    }

    /// The shapes of a class, less those that are surely too slow.
    pub fn shapes(&self, class: Class) -> Vec<Shape<'a>> {
        let setting = self.scene.setting;
        // No leg can make up for another. Those from an anchor are known, but the client's each take a search of the
        // borders, so she is sent only by the landmarks that she reaches with the least delay.
        let finishes = |exit: &&'a Node| setting.may_join(1, exit, self.scene.last[exit.place]);
        let landmarks = || setting.landmarks.iter().copied();
        let seatings: Vec<[Option<&Node>; 2]> = match class {
            Class::Direct => vec![[None; 2]],
            Class::Middle => {
                let finishes = |middle: &&'a Node| setting.may_join(1, middle, self.least_by_volunteer(1, middle));
                let middles = self.nearest().into_iter().filter(|it| finishes(&it.1)).take(MOST_LANDMARKS);
                middles.filter(|it| setting.may_join(0, it.1, it.0)).map(|it| [Some(it.1), None]).collect()
            }
            Class::Exit => {
                let timed = |exit| (self.by_middles(Some(exit)).fold(NEVER, Ticks::min), exit);
                let exits = self.by_delay(landmarks().filter(finishes).map(timed)).into_iter().take(MOST_LANDMARKS);
                exits.map(|(_, exit)| [None, Some(exit)]).collect()
            }
            Class::Pair => {
                let exits: Vec<&Node> = landmarks().filter(finishes).collect();
                let joined = |middle: &Node, exit: &Node| {
                    middle.id() != exit.id()
                        && i32::from(self.scene.row(middle.place)[exit.place]) <= setting.between(middle, exit).limit()
                };
                let middles = self.nearest().into_iter().filter(|it| exits.iter().any(|exit| joined(it.1, exit)));
                let middles = middles.take(MOST_LANDMARKS).filter(|it| setting.may_join(0, it.1, it.0));
                let pairs = middles.flat_map(|it| exits.iter().map(move |&exit| (it.1, exit)));
                pairs.filter(|it| joined(it.0, it.1)).map(|(middle, exit)| [Some(middle), Some(exit)]).collect()
            }
        };
        seatings.into_iter().filter_map(|landmarks| self.shape(landmarks)).collect()
    }

    /// The landmarks that the client might reach in time by way of an entry, each with that time.
    pub fn nearest(&self) -> Vec<(Ticks, &'a Node)> {
        self.by_delay(self.scene.setting.landmarks.iter().map(|&middle| (self.least_by_volunteer(0, middle), middle)))
    }

    /// Sorts landmarks by how much later than straight fibre she reaches them, and drops those that are surely too late.
    fn by_delay(&self, timed: impl Iterator<Item = (Ticks, &'a Node)>) -> Vec<(Ticks, &'a Node)> {
        let over = |&(time, landmark): &(Ticks, &Node)| i32::from(time) - self.scene.setting.most_limit(0, landmark);
        let mut timed: Vec<_> =
            timed.map(|it| (over(&it), it)).filter(|&(over, it)| over <= 0 && it.0 < NEVER).collect();
        timed.sort_by_key(|it| it.0);
        timed.into_iter().map(|it| it.1).collect()
    }

    pub fn shape(&self, landmarks: [Option<&'a Node>; 2]) -> Option<Shape<'a>> {
        let (scene, [middle, exit]) = (self.scene, landmarks);
        let last = exit.map_or(Some(0), |exit| self.last_part(exit))?;
        let [head, bridge] = match middle {
            Some(middle) => {
                let onward =
                    exit.map_or_else(|| self.least_by_volunteer(1, middle), |exit| scene.row(middle.place)[exit.place]);
                [self.least_by_volunteer(0, middle), onward].map(|time| capped_sum(time, scene.delay(middle)))
            }
            None => [self.by_middles(exit).fold(NEVER, Ticks::min), 0],
        };
        (head.max(bridge) < NEVER).then_some(())?;
        let least = [head.into(), i32::from(bridge) + exit.map_or(0, |exit| scene.delay(exit)), last];
        let stages = scene.setting.stages(landmarks);
        let raised = self.raised(landmarks, least);
        Some(Shape { landmarks, stages, least, weighed_slack: stages.weighed_slack(least), raised })
    }

    fn raised(&self, landmarks: [Option<&Node>; 2], least: Parts) -> [i32; 2] {
        let setting = self.scene.setting;
        if !setting.request.goal.policy.never_twice {
            return [0; 2];
        }
        let [entry, exit] =
            *self.quickest.get_or_init(|| self.ends.each_ref().map(|it| it.iter().copied().fold(NEVER, Ticks::min)));
        let legs = [entry.into(), landmarks[1].map_or(exit.into(), |_| least[2])]
            .map(|time| time / i32::from(setting.crossings()));
        let [entry, exit] = setting.raised_legs(landmarks, least, legs);
        [entry, if setting.endpoint.entry.is_steady() { 0 } else { exit }]
    }

    /// For each place, the least time by way of a volunteer there as the middle, as far as this exit or the endpoint.
    pub fn by_middles(&self, exit: Option<&Node>) -> impl Iterator<Item = Ticks> {
        self.to_middle(0).iter().zip(self.after_middles(exit)).map(|(before, after)| before.saturating_add(after))
    }

    /// The same, from that middle on.
    pub fn after_middles(&self, exit: Option<&Node>) -> impl Iterator<Item = Ticks> + use<'_, 'a> {
        let after = exit.map_or_else(|| self.to_middle(1), |exit| self.scene.row(exit.place));
        let delays = self.scene.setting.supply.least_delays.iter();
        delays.zip(after).map(|(&delay, after)| after.saturating_add(delay).saturating_add(delay))
    }

    /// For each place, the least time between an end and this middle, by way of a volunteer there.
    pub fn by_ends(&self, end: usize, middle: &Node) -> impl Iterator<Item = Ticks> + use<'_, 'a> {
        self.ends[end].iter().zip(self.scene.row(middle.place)).map(|(time, &link)| time.saturating_add(link))
    }

    pub fn least_by_volunteer(&self, end: usize, middle: &Node) -> Ticks {
        self.by_ends(end, middle).fold(NEVER, Ticks::min)
    }

    fn last_part(&self, exit: &Node) -> Option<i32> {
        let leg = i32::from(self.scene.last[exit.place]) + self.scene.delay(exit);
        (leg <= self.leg_limits[1].into()).then(|| leg * i32::from(self.scene.toward.crossings))
    }

    fn to_middle(&self, end: usize) -> &[Ticks] {
        let extend = || self.scene.setting.map.extend(self.scene.toward.outlook, &self.ends[end], SOME_PLACES);
        match end {
            _ if self.leg_limits[end] < capped(UNLIMITED) => self.to_middle[end].get_or_init(extend),
            0 if self.guard.is_some() => self.to_middle[end].get_or_init(extend),
            0 => self.scene.first.before_middle.get_or_init(extend),
            _ => self.scene.after_middle(),
        }
    }
}

fn capped_sum(time: Ticks, more: i32) -> Ticks {
    (i32::from(time) + more).min(NEVER.into()) as Ticks
}

impl Shape<'_> {
    /// How much more each outer leg could be raised by, within these limits.
    pub fn rooms(&self, leg_limits: [Ticks; 2]) -> [i32; 2] {
        [0, 1].map(|end| if self.raised[end] > 0 { i32::from(leg_limits[end]) - self.raised[end] } else { UNLIMITED })
    }

    pub fn is_within(&self, leg_limits: [Ticks; 2]) -> bool {
        self.rooms(leg_limits).iter().all(|&room| room >= 0)
    }

    pub fn rtt(&self) -> i32 {
        self.least.iter().sum()
    }
}
