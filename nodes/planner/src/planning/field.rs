//! The least times that circuits can take, by way of each landmark and each place.
//!
//! The figures never overestimate, so with them a draw picks one hop at a time and seldom turns back.

use std::cell::OnceCell;

use super::scene::Scene;
use super::score::{Class, Parts, Stages};
use crate::map::{NEVER, Node, SOME_PLACES, TICK_US, Ticks, end_time};

/// The first landmarks that one search weighs, where that takes a pass over the places or a search of the borders.
const MOST_LANDMARKS: usize = 12;
/// Under never-twice each pair takes a search of every country, and the bureau's nearest landmarks exclude the most.
const MOST_TWICE: (usize, usize) = (8, 3);
/// Of landmarks that leave her first stage this much to spare, the nearer is the better.
const PLENTY: i32 = 25_000 / TICK_US;

/// A scene, with any entry or with one.
pub(super) struct Field<'a> {
    pub scene: &'a Scene<'a>,
    /// The only relay that may be the entry.
    pub guard: Option<&'a Node>,
    /// For the entry and for the exit, the least that a volunteer in each place and its outer link add to a round trip.
    pub ends: [Vec<Ticks>; 2],
    /// The guard's, with the link to the middle, by the middle's place.
    guard_to_middle: OnceCell<Vec<Ticks>>,
}

/// The circuits that have the same landmarks at the same hops, under one set of limits.
#[derive(Clone, Copy)]
pub(super) struct Shape<'a> {
    /// The middle and the exit. Any other hop is a volunteer's.
    pub landmarks: [Option<&'a Node>; 2],
    pub stages: Stages,
    /// None of them is faster than this.
    pub least: Parts,
    /// What that would leave.
    pub weighed_slack: i32,
}

impl<'a> Field<'a> {
    pub fn new(scene: &'a Scene<'a>) -> Self {
        let ends = [0, 1].map(|end| {
            let places = scene.outer_links(end).iter().zip(scene.setting.least_delays(2 * end));
            places.map(|(&link, &delay)| end_time(link, delay)).collect()
        });
        Self { scene, guard: None, ends, guard_to_middle: OnceCell::new() }
    }

    /// The same field with only one entry.
    pub fn by_guard(&self, guard: &'a Node) -> Self {
        let mut entries = vec![NEVER; self.ends[0].len()];
        entries[guard.place] = end_time(self.scene.first[guard.place], guard.delay(self.scene.toward.traffic));
        Self { guard: Some(guard), ends: [entries, self.ends[1].clone()], guard_to_middle: OnceCell::new(), ..*self }
    }

    /// The shapes of a class, less those with a stage that surely misses its limit by more than `over`.
    pub fn shapes(&self, class: Class, over: i32) -> Vec<Shape<'a>> {
        let (scene, setting) = (self.scene, self.scene.setting);
        let fits = |from: &Node, to: &Node, time: Ticks| setting.may_join(from, to, time, over);
        let exits =
            || setting.landmarks.iter().copied().filter(|exit| fits(exit, setting.endpoint, scene.last[exit.place]));
        let seatings: Vec<[Option<&Node>; 2]> = match class {
            _ if !setting.classes().contains(&class) => Vec::new(),
            Class::Direct => vec![[None; 2]],
            Class::Middle => {
                let finishes = |middle: &&Node| fits(middle, setting.endpoint, self.least_by_volunteer(1, middle));
                self.middles(over).into_iter().filter(finishes).map(|middle| [Some(middle), None]).collect()
            }
            Class::Exit => {
                let timed = |exit| (self.by_middles(Some(exit)).fold(NEVER, Ticks::min), exit);
                let exits = self.in_reach(exits().map(timed), over).into_iter().take(MOST_LANDMARKS);
                exits.map(|exit| [None, Some(exit)]).collect()
            }
            Class::Pair => {
                let mut exits: Vec<&Node> = exits().collect();
                exits.sort_by_key(|exit| scene.last[exit.place]);
                let (most_middles, most_exits) =
                    if setting.is_twice() { MOST_TWICE } else { (MOST_LANDMARKS, exits.len()) };
                let pairs = |middle: &'a Node| {
                    let joins = |exit: &&&Node| {
                        middle.id() != exit.id() && fits(middle, exit, scene.row(middle.place)[exit.place])
                    };
                    Vec::from_iter(exits.iter().filter(joins).take(most_exits).map(|&exit| [Some(middle), Some(exit)]))
                };
                self.middles(over)
                    .into_iter()
                    .map(pairs)
                    .filter(|it| !it.is_empty())
                    .take(most_middles)
                    .flatten()
                    .collect()
            }
        };
        seatings.into_iter().flat_map(|landmarks| self.seated(landmarks)).collect()
    }

    /// The landmarks that could end her first stage straight after an entry, the best first.
    pub fn middles(&self, over: i32) -> Vec<&'a Node> {
        self.in_reach(self.scene.setting.landmarks.iter().map(|&it| (self.least_by_volunteer(0, it), it)), over)
    }

    /// Sorts landmarks by what her time to each leaves of its limit, and drops those that she reaches too late.
    fn in_reach(&self, timed: impl Iterator<Item = (Ticks, &'a Node)>, over: i32) -> Vec<&'a Node> {
        let late = |(time, landmark): (Ticks, &'a Node)| {
            ((i32::from(time) - self.scene.setting.most_first(landmark)).max(-PLENTY), time, landmark)
        };
        let mut timed: Vec<_> = timed.filter(|it| it.0 < NEVER).map(late).filter(|it| it.0 <= over).collect();
        timed.sort_by_key(|&(late, time, _)| (late, time));
        timed.into_iter().map(|it| it.2).collect()
    }

    /// One shape for each way in which these landmarks could meet the policy.
    fn seated(&self, landmarks: [Option<&'a Node>; 2]) -> Vec<Shape<'a>> {
        let Some(least) = self.least(landmarks) else { return Vec::new() };
        self.scene.setting.stages(landmarks).map(|stages| Shape::new(landmarks, stages, least)).collect()
    }

    /// Another field's shape, as it is in this one.
    pub fn retimed(&self, shape: &Shape<'a>) -> Option<Shape<'a>> {
        Some(Shape::new(shape.landmarks, shape.stages, self.least(shape.landmarks)?))
    }

    fn least(&self, [middle, exit]: [Option<&Node>; 2]) -> Option<Parts> {
        let scene = self.scene;
        let [head, bridge] = match middle {
            Some(middle) => {
                let onward =
                    exit.map_or_else(|| self.least_by_volunteer(1, middle), |exit| scene.row(middle.place)[exit.place]);
                [self.least_by_volunteer(0, middle), onward].map(|time| capped_sum(time, scene.delay(middle)))
            }
            None => [self.by_middles(exit).fold(NEVER, Ticks::min), 0],
        };
        let (delay, last) = exit.map_or((0, 0), |exit| (scene.delay(exit), scene.last[exit.place].into()));
        (head.max(bridge) < NEVER).then_some([head.into(), i32::from(bridge) + delay, last + delay])
    }

    /// For each place, the least time by way of a volunteer there as the middle, as far as this exit or the endpoint.
    pub fn by_middles(&self, exit: Option<&Node>) -> impl Iterator<Item = Ticks> {
        self.before_middles().iter().zip(self.after_middles(exit)).map(|(before, after)| before.saturating_add(after))
    }

    /// The same, from that middle on.
    pub fn after_middles(&self, exit: Option<&Node>) -> impl Iterator<Item = Ticks> + use<'_, 'a> {
        let after = exit.map_or_else(|| self.scene.after_middle(), |exit| self.scene.row(exit.place));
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

    fn before_middles(&self) -> &[Ticks] {
        let kept = if self.guard.is_some() { &self.guard_to_middle } else { &*self.scene.first.before_middle };
        kept.get_or_init(|| self.scene.setting.map.extend(self.scene.toward.outlook, &self.ends[0], SOME_PLACES))
    }
}

fn capped_sum(time: Ticks, more: i32) -> Ticks {
    (i32::from(time) + more).min(NEVER.into()) as Ticks
}

impl<'a> Shape<'a> {
    fn new(landmarks: [Option<&'a Node>; 2], stages: Stages, least: Parts) -> Self {
        Self { landmarks, stages, least, weighed_slack: stages.weighed_slack(least) }
    }

    pub fn rtt(&self) -> i32 {
        self.least.iter().sum()
    }

    /// By how much its latest stage misses its limit.
    pub fn shortfall(&self) -> i32 {
        self.stages.slacks(self.least).map(|(slack, _)| -slack).max().expect("there is a stage")
    }
}
