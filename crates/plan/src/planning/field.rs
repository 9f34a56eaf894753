//! The least time that the rest of a circuit can take, from each place at each hop.
//!
//! These tables ignore operators, so they never overestimate. With them a draw or a search picks one hop at a time,
//! and seldom has to turn back.

use std::borrow::Cow;
use std::cell::OnceCell;

use super::bounds::capped;
use super::scene::{Scene, apart};
use super::setting::floor;
use super::shapes::{Chain, Class};
use crate::map::{NEVER, Node, Ticks};

/// The tables for one pair of limits on the outer legs.
pub(super) struct Field<'a> {
    scene: &'a Scene<'a>,
    leg_limits: [Ticks; 2],
    /// What each outer leg adds to a round trip.
    first: Vec<Ticks>,
    last: Vec<Ticks>,
    /// For each hop, the places where a volunteer can take it, and the least that one adds there.
    stops: [Vec<(usize, Ticks)>; 3],
    after_middle: OnceCell<Vec<Ticks>>,
    after_entry: OnceCell<Vec<Ticks>>,
    before_middle: OnceCell<Vec<Ticks>>,
}

/// The circuits of a field that have the same landmarks at the same hops.
#[derive(Clone, Copy)]
pub(super) struct Shape<'f, 'a> {
    field: &'f Field<'a>,
    landmarks: Landmarks<'a>,
    pub limit: i32,
    /// None of them is faster than this.
    pub least: i32,
}

/// By hop. Any other hop is a volunteer's.
type Landmarks<'a> = [Option<&'a Node>; 3];

/// A shape, with the least time from each hop's place onward.
pub(super) struct Lane<'f, 'a> {
    pub shape: Shape<'f, 'a>,
    onward: [Cow<'f, [Ticks]>; 3],
}

impl<'a> Field<'a> {
    /// Leaves out the places through which no circuit is under `most`. It is `None` if no place is near enough to one
    /// of the ends.
    pub fn new(scene: &'a Scene<'a>, leg_limits: [Ticks; 2], most: i32) -> Option<Self> {
        let crossings = scene.setting.crossings() as Ticks;
        let leg = |links: &[Ticks], limit: Ticks| {
            let costs = || links.iter().map(|link| link.saturating_mul(crossings)).collect();
            links.iter().any(|&link| link <= limit).then(costs)
        };
        let (first, last) = (leg(&scene.first, leg_limits[0])?, leg(&scene.last, leg_limits[1])?);
        let (stops, after_middle, after_entry, before_middle) = Default::default();
        let field = Self { scene, leg_limits, first, last, stops, after_middle, after_entry, before_middle };
        let stops = std::array::from_fn(|hop| {
            let delays = scene
                .setting
                .least_delays()
                .iter()
                .enumerate()
                .filter(|&(place, _)| scene.setting.floor_through(place) < most);
            delays.filter_map(|(place, &delay)| Some((place, field.toll(hop, place, delay?)?))).collect()
        });
        Some(Self { stops, ..field })
    }

    /// The shapes of a class's chains, less those that are surely far too slow.
    pub fn shapes(&self, class: Class, chains: &[Chain]) -> Vec<Shape<'_, 'a>> {
        let setting = self.scene.setting;
        let shape = |chain: &Chain, hops: &[usize]| {
            let mut landmarks = [None; 3];
            for (&hop, id) in hops.iter().zip(chain.landmarks) {
                landmarks[hop] = setting.map.node(id?);
            }
            let least = self.least_through(landmarks, chain).filter(|&least| least < NEVER)?.into();
            let discs = landmarks.iter().flatten().filter_map(|node| node.entry.surveyed());
            let limit = if class != Class::Pair {
                chain.most
            } else if least < chain.most {
                setting.limit_by(discs)
            } else {
                return None;
            };
            Some(Shape { field: self, landmarks, limit, least })
        };
        chains.iter().flat_map(|chain| class.seatings().iter().filter_map(|hops| shape(chain, hops))).collect()
    }

    /// What a relay with this delay adds at a hop, unless it puts an outer leg over its limit.
    fn toll(&self, hop: usize, place: usize, delay: i32) -> Option<Ticks> {
        let leg_fits = |links: &[Ticks], limit: Ticks| i32::from(links[place]) + delay <= limit.into();
        let fits = match hop {
            0 => leg_fits(&self.scene.first, self.leg_limits[0]),
            1 => true,
            _ => leg_fits(&self.scene.last, self.leg_limits[1]),
        };
        fits.then(|| capped(self.scene.setting.toll(delay, hop)))
    }

    fn toll_of(&self, hop: usize, node: &Node) -> Option<Ticks> {
        self.toll(hop, node.place, self.scene.setting.delay(node))
    }

    fn least_through(&self, landmarks: Landmarks, chain: &Chain) -> Option<Ticks> {
        let mut seated = landmarks.iter().enumerate().filter_map(|(hop, node)| Some((hop, (*node)?)));
        let tolls = seated.try_fold(0, |sum: Ticks, (hop, node)| Some(sum.saturating_add(self.toll_of(hop, node)?)))?;
        let (row, first, last) = (|place| self.scene.row(place), &self.first, &self.last);
        let before_middle = || self.before_middle.get_or_init(|| self.extend(0, first));
        let parts = match landmarks.map(|node| node.map(|node| node.place)) {
            [None, None, None] => [self.least_sum(0, first, self.after_entry()), 0, 0],
            [Some(entry), None, None] => [first[entry], self.after_entry()[entry], 0],
            [None, Some(middle), None] => [before_middle()[middle], self.after_middle()[middle], 0],
            [None, None, Some(exit)] => [self.least_sum(1, before_middle(), row(exit)), last[exit], 0],
            [Some(entry), Some(middle), _] => [first[entry], row(entry)[middle], self.after_middle()[middle]],
            [None, Some(middle), Some(exit)] => [before_middle()[middle], row(middle)[exit], last[exit]],
            [Some(entry), None, Some(exit)] => {
                // There are thousands of pairs, and the search for a middle is worth making for few.
                let between = floor(&landmarks[0]?.spot, &landmarks[2]?.spot);
                let hopeful = i32::from(first[entry]) + between + i32::from(last[exit]) < chain.most;
                [first[entry], hopeful.then(|| self.least_sum(1, row(entry), row(exit)))?, last[exit]]
            }
        };
        Some(parts.into_iter().fold(tolls, Ticks::saturating_add))
    }

    fn after_middle(&self) -> &[Ticks] {
        self.after_middle.get_or_init(|| self.extend(2, &self.last))
    }

    fn after_entry(&self) -> &[Ticks] {
        self.after_entry.get_or_init(|| self.extend(1, self.after_middle()))
    }

    /// Takes the times from each place at a hop to one of the ends, and gives those from one link farther away.
    fn extend(&self, hop: usize, times: &[Ticks]) -> Vec<Ticks> {
        let mut least = vec![NEVER; times.len()];
        for &(place, toll) in &self.stops[hop] {
            let time = times[place].saturating_add(toll);
            for (least, link) in least.iter_mut().zip(self.scene.row(place)) {
                *least = (*least).min(link.saturating_add(time));
            }
        }
        least
    }

    fn least_sum(&self, hop: usize, before: &[Ticks], after: &[Ticks]) -> Ticks {
        let sum = |&(place, toll): &(usize, Ticks)| before[place].saturating_add(toll).saturating_add(after[place]);
        self.stops[hop].iter().map(sum).min().unwrap_or(NEVER)
    }
}

impl<'f, 'a> Shape<'f, 'a> {
    /// The longest RTT that leaves this much slack.
    pub fn budget(&self, slack: i32) -> i32 {
        capped(self.limit - slack).into()
    }

    /// Whether this relay is of the kind that its entry must be.
    pub fn may_start_at(&self, entry: &Node) -> bool {
        self.landmarks[0].map_or(!entry.entry.is_anchor(), |landmark| landmark.id() == entry.id())
    }

    pub fn lane(self) -> Lane<'f, 'a> {
        let field = self.field;
        let by_way_of = |hop: usize, landmark: &Node, after: &[Ticks]| -> Vec<Ticks> {
            let rest = field.toll_of(hop, landmark).unwrap_or(NEVER).saturating_add(after[landmark.place]);
            field.scene.row(landmark.place).iter().map(|link| link.saturating_add(rest)).collect()
        };
        let middle: Cow<[Ticks]> = match self.landmarks[2] {
            Some(exit) => by_way_of(2, exit, &field.last).into(),
            None => field.after_middle().into(),
        };
        let entry = match self.landmarks {
            [_, Some(landmark), _] => by_way_of(1, landmark, &middle).into(),
            [_, None, Some(_)] => field.extend(1, &middle).into(),
            [_, None, None] => field.after_entry().into(),
        };
        Lane { shape: self, onward: [entry, middle, field.last.as_slice().into()] }
    }
}

impl<'a> Lane<'_, 'a> {
    pub fn scene(&self) -> &'a Scene<'a> {
        self.shape.field.scene
    }

    /// The landmark that must take this hop. Any other hop is a volunteer's.
    pub fn landmark_at(&self, hop: usize) -> Option<&'a Node> {
        self.shape.landmarks[hop]
    }

    /// The places where the hop after these could be within a budget. Each comes with the least RTT by way of it, not
    /// counting what that hop's relay adds.
    pub fn next_places(&self, chosen: &[&Node], budget: i32) -> Vec<(i32, usize)> {
        let field = self.shape.field;
        let (mut links, mut spent) = (field.first.as_slice(), 0);
        for (hop, node) in chosen.iter().enumerate() {
            spent += i32::from(links[node.place]) + i32::from(field.toll_of(hop, node).unwrap_or(NEVER));
            links = field.scene.row(node.place);
        }
        let onward = &self.onward[chosen.len()];
        let within = |&(place, toll): &(usize, Ticks)| {
            let least = spent + i32::from(links[place]) + i32::from(onward[place]);
            (least + i32::from(toll) <= budget).then_some((least, place))
        };
        match self.landmark_at(chosen.len()) {
            Some(landmark) => within(&(landmark.place, 0)).into_iter().collect(),
            None => field.stops[chosen.len()].iter().filter_map(within).collect(),
        }
    }

    /// Whether a relay can follow these, adding no more than `spare`.
    pub fn admits(&self, chosen: &[&Node], next: &Node, spare: i32) -> bool {
        let mut others = chosen.iter().copied().chain((chosen.len() + 1..3).filter_map(|hop| self.landmark_at(hop)));
        let toll = self.shape.field.toll_of(chosen.len(), next);
        toll.is_some_and(|toll| i32::from(toll) <= spare) && others.all(|other| apart(next, other))
    }
}
