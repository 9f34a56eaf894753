//! The least time that a circuit can take, by way of each place at each hop.
//!
//! The figures never overestimate, so with them a draw or a search picks one hop at a time and seldom turns back.

use std::borrow::Cow;
use std::cell::OnceCell;

use super::bounds::capped;
use super::scene::{Scene, apart};
use super::shapes::{Chain, Class};
use crate::map::{NEVER, Node, Ticks};

/// A scene under one pair of limits on the outer legs.
pub(super) struct Field<'a> {
    scene: &'a Scene<'a>,
    leg_limits: [Ticks; 2],
    /// What the entry leg adds to a round trip.
    first: Vec<Ticks>,
    /// For each hop and place, the least that a volunteer adds, or [`NEVER`] if none can take the hop.
    tolls: [Vec<Ticks>; 3],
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
    after: [Cow<'f, [Ticks]>; 3],
}

impl<'a> Field<'a> {
    /// `None` if no place is near enough to one of the ends.
    pub fn new(scene: &'a Scene<'a>, leg_limits: [Ticks; 2]) -> Option<Self> {
        let mut legs = [&scene.first, &scene.onward.last].into_iter().zip(leg_limits);
        legs.all(|(links, limit)| links.iter().min().is_some_and(|&least| least <= limit)).then_some(())?;
        let first = scene.first.iter().map(|link| link.saturating_mul(scene.toward.crossings)).collect();
        let field = Self { scene, leg_limits, first, tolls: Default::default(), before_middle: OnceCell::new() };
        let delays = || scene.setting.supply.least_delays.iter().enumerate();
        let tolls = [0, 1, 2].map(|hop| delays().map(|(place, &delay)| field.toll(hop, place, delay)).collect());
        Some(Self { tolls, ..field })
    }

    /// The shapes of a class's chains, less those that are surely far too slow.
    pub fn shapes(&self, class: Class, chains: &[Chain<'a>]) -> Vec<Shape<'_, 'a>> {
        let shape = |chain: &Chain<'a>, hops: &[usize]| {
            let mut landmarks = [None; 3];
            hops.iter().zip(chain.landmarks).for_each(|(&hop, landmark)| landmarks[hop] = landmark);
            let least = self.least_through(landmarks, chain).filter(|&least| least < NEVER)?.into();
            let discs = landmarks.iter().flatten().filter_map(|node| node.entry.surveyed());
            let limit = match class {
                Class::Pair => (least < chain.most).then(|| self.scene.setting.limit_by(discs))?,
                _ => chain.most,
            };
            Some(Shape { field: self, landmarks, limit, least })
        };
        chains.iter().flat_map(|chain| class.seatings().iter().filter_map(|hops| shape(chain, hops))).collect()
    }

    /// What a relay with this delay adds at a hop, or [`NEVER`] if it puts an outer leg over its limit.
    #[inline]
    fn toll(&self, hop: usize, place: usize, delay: Ticks) -> Ticks {
        let fits = match hop {
            0 => self.scene.first[place].saturating_add(delay) <= self.leg_limits[0],
            1 => true,
            _ => self.scene.onward.last[place].saturating_add(delay) <= self.leg_limits[1],
        };
        if fits { self.scene.toward.toll(delay, hop) } else { NEVER }
    }

    fn toll_of(&self, hop: usize, node: &Node) -> Ticks {
        self.toll(hop, node.place, node.delay(self.scene.toward.traffic))
    }

    fn least_through(&self, landmarks: Landmarks, chain: &Chain) -> Option<Ticks> {
        let toll = |(hop, node): (usize, &Option<&Node>)| node.map_or(0, |node| self.toll_of(hop, node));
        let tolls =
            Some(landmarks.iter().enumerate().map(toll).fold(0, Ticks::saturating_add)).filter(|&it| it < NEVER)?;
        let (row, first, after) = (|place| self.scene.row(place), &self.first, &self.scene.onward.after);
        // With thousands of pairs, a pass over the places is worth making for few of them.
        let hopeful =
            |known: &[Ticks], floor: i32| known.iter().map(|&it| i32::from(it)).sum::<i32>() + floor < chain.most;
        let [to_first, between, _] = chain.floors;
        let parts = match landmarks.map(|node| node.map(|node| node.place)) {
            [None, None, None] => [self.least_sum(0, first, &after[0]), 0, 0],
            [Some(entry), None, None] => [first[entry], after[0][entry], 0],
            [None, Some(middle), None] => [self.least_sum(0, first, row(middle)), after[1][middle], 0],
            [None, None, Some(exit)] => {
                hopeful(&[after[2][exit]], to_first).then_some(())?;
                [self.least_sum(1, self.before_middle(), row(exit)), after[2][exit], 0]
            }
            [Some(entry), Some(middle), _] => [first[entry], row(entry)[middle], after[1][middle]],
            [None, Some(middle), Some(exit)] => {
                hopeful(&[row(middle)[exit], after[2][exit]], to_first).then_some(())?;
                [self.least_sum(0, first, row(middle)), row(middle)[exit], after[2][exit]]
            }
            [Some(entry), None, Some(exit)] => {
                hopeful(&[first[entry], after[2][exit]], between).then_some(())?;
                [first[entry], self.least_sum(1, row(entry), row(exit)), after[2][exit]]
            }
        };
        Some(parts.into_iter().fold(tolls, Ticks::saturating_add))
    }

    fn before_middle(&self) -> &[Ticks] {
        self.before_middle.get_or_init(|| self.extend(0, &self.first))
    }

    fn extend(&self, hop: usize, times: &[Ticks]) -> Vec<Ticks> {
        let times = times.iter().zip(&self.tolls[hop]).map(|(time, &toll)| time.saturating_add(toll));
        self.scene.setting.map.extend(self.scene.toward.outlook, times)
    }

    fn least_sum(&self, hop: usize, before: &[Ticks], after: &[Ticks]) -> Ticks {
        self.sums(hop, before, after).fold(NEVER, Ticks::min)
    }

    fn sums(&self, hop: usize, before: &[Ticks], after: &[Ticks]) -> impl Iterator<Item = Ticks> {
        let parts = before.iter().zip(&self.tolls[hop]).zip(after);
        parts.map(|((before, &toll), &after)| before.saturating_add(toll).saturating_add(after))
    }
}

impl<'f, 'a> Shape<'f, 'a> {
    /// The longest RTT that leaves this much slack.
    pub fn budget(&self, slack: i32) -> i32 {
        capped(self.limit - slack).into()
    }

    /// The landmark that must take this hop.
    pub fn landmark_at(&self, hop: usize) -> Option<&'a Node> {
        self.landmarks[hop]
    }

    pub fn lane(self) -> Lane<'f, 'a> {
        let (field, [after_entry, after_middle, after_exit]) = (self.field, &self.field.scene.onward.after);
        let by_way_of = |hop: usize, landmark: &Node, after: &[Ticks]| -> Vec<Ticks> {
            let rest = field.toll_of(hop, landmark).saturating_add(after[landmark.place]);
            field.scene.row(landmark.place).iter().map(|link| link.saturating_add(rest)).collect()
        };
        let middle: Cow<[Ticks]> =
            self.landmarks[2].map_or(after_middle.into(), |exit| by_way_of(2, exit, after_exit).into());
        let entry = match self.landmarks {
            [_, Some(landmark), _] => by_way_of(1, landmark, &middle).into(),
            [None, None, Some(_)] => field.extend(1, &middle).into(),
            [Some(entry), None, Some(_)] => {
                vec![field.least_sum(1, field.scene.row(entry.place), &middle); middle.len()].into()
            }
            [_, None, None] => after_entry.into(),
        };
        Lane { shape: self, after: [entry, middle, after_exit.into()] }
    }
}

impl<'a> Lane<'_, 'a> {
    pub fn scene(&self) -> &'a Scene<'a> {
        self.shape.field.scene
    }

    /// The places where the hop after these could be within a budget. Each comes with the least RTT by way of it, not
    /// counting what that hop's relay adds.
    pub fn next_places(&self, chosen: &[&Node], budget: i32) -> Vec<(i32, usize)> {
        let (field, hop) = (self.shape.field, chosen.len());
        let (spent, links) = self.so_far(chosen);
        let (after, left) = (&*self.after[hop], capped(budget - spent));
        let least = |place: usize| (spent + i32::from(links[place]) + i32::from(after[place]), place);
        match self.shape.landmark_at(hop) {
            Some(landmark) => Vec::from_iter(Some(least(landmark.place)).filter(|&(least, _)| least <= budget)),
            None => field
                .sums(hop, links, after)
                .enumerate()
                .filter(|&(_, sum)| sum <= left)
                .map(|(place, _)| least(place))
                .collect(),
        }
    }

    /// How many volunteers are at [`Self::next_places`]. A draw asks this often, and it is one vectorised pass.
    pub fn followers(&self, chosen: &[&Node], budget: i32) -> u32 {
        let (field, hop, (spent, links)) = (self.shape.field, chosen.len(), self.so_far(chosen));
        let (sums, left) = (field.sums(hop, links, &self.after[hop]), capped(budget - spent));
        sums.zip(&field.scene.setting.supply.counts).map(|(sum, &count)| u32::from(sum <= left) * count).sum()
    }

    /// What a round trip spends up to the last of these hops, and the links from there.
    fn so_far(&self, chosen: &[&Node]) -> (i32, &[Ticks]) {
        let field = self.shape.field;
        let (mut spent, mut links) = (0, field.first.as_slice());
        for (hop, node) in chosen.iter().enumerate() {
            spent += i32::from(links[node.place]) + i32::from(field.toll_of(hop, node));
            links = field.scene.row(node.place);
        }
        (spent, links)
    }

    /// Whether a relay can follow these, adding no more than `spare`.
    pub fn admits(&self, chosen: &[&Node], next: &Node, spare: i32) -> bool {
        let mut others =
            chosen.iter().copied().chain((chosen.len() + 1..3).filter_map(|hop| self.shape.landmark_at(hop)));
        self.shape.field.toll_of(chosen.len(), next) <= capped(spare) && others.all(|other| apart(next, other))
    }
}
