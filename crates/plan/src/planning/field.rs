//! The least time that the rest of a circuit can take, from each place at each hop.
//!
//! These tables ignore operators and single relays' delays, so they never overestimate. With them a draw or a search
//! picks one hop at a time, and seldom has to turn back.

use std::borrow::Cow;
use std::cell::OnceCell;

use super::bounds::capped;
use super::scene::Scene;
use crate::map::{NEVER, Node, Ticks};

/// Which circuits to consider.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Direct,
    /// A landmark as the middle relay, where it sees neither end.
    Middle,
    /// A landmark as the entry or the exit.
    Outer,
}

/// The tables for one pair of limits on the outer legs.
pub(super) struct Field<'a> {
    pub scene: &'a Scene<'a>,
    /// What each outer leg adds to a round trip, or [`NEVER`] if it is over its limit.
    first: Vec<Ticks>,
    last: Vec<Ticks>,
    from_middle: OnceCell<Vec<Ticks>>,
    from_entry: OnceCell<Vec<Ticks>>,
    to_middle: OnceCell<Vec<Ticks>>,
}

/// The circuits of a field that have the same landmark at the same hop, or none.
#[derive(Clone, Copy)]
pub(super) struct Shape<'f, 'a> {
    field: &'f Field<'a>,
    landmark: Option<(usize, &'a Node)>,
    pub limit: i32,
    /// None of them is faster than this.
    pub least: i32,
}

/// A shape, with the least time from each hop's place onward.
pub(super) struct Lane<'f, 'a> {
    pub shape: Shape<'f, 'a>,
    onward: [Cow<'f, [Ticks]>; 3],
}

impl<'a> Field<'a> {
    /// `None` if no place is near enough to one of the ends.
    pub fn new(scene: &'a Scene<'a>, leg_limits: [Ticks; 2]) -> Option<Self> {
        let crossings = scene.setting.crossings() as Ticks;
        let leg = |links: &[Ticks], limit: Ticks| {
            let cost = |&link: &Ticks| if link <= limit { link.saturating_mul(crossings) } else { NEVER };
            links.iter().any(|&link| link <= limit).then(|| links.iter().map(cost).collect())
        };
        let (first, last) = (leg(&scene.first, leg_limits[0])?, leg(&scene.last, leg_limits[1])?);
        let (from_middle, from_entry, to_middle) = Default::default();
        Some(Self { scene, first, last, from_middle, from_entry, to_middle })
    }

    pub fn shapes(&self, class: Class) -> Vec<Shape<'_, 'a>> {
        let setting = self.scene.setting;
        let shape = |landmark, limit, least: Ticks| Shape { field: self, landmark, limit, least: least.into() };
        if class == Class::Direct {
            let direct = |limit| shape(None, limit, self.least_sum(&self.first, self.after_entry()));
            return setting.bounds.direct.map(direct).into_iter().collect();
        }
        let hops: &[usize] = if class == Class::Middle { &[1] } else { &[0, 2] };
        let through = |(node, limit): (&'a Node, i32)| {
            hops.iter().map(move |&hop| shape(Some((hop, node)), limit, self.least_through(hop, node.place)))
        };
        setting.landmarks().flat_map(through).collect()
    }

    fn least_through(&self, hop: usize, place: usize) -> Ticks {
        let to_middle = || self.to_middle.get_or_init(|| self.extend(&self.first));
        match hop {
            0 => self.first[place].saturating_add(self.after_entry()[place]),
            1 => to_middle()[place].saturating_add(self.after_middle()[place]),
            _ if self.last[place] == NEVER => NEVER,
            _ => self.least_sum(to_middle(), self.scene.row(place)).saturating_add(self.last[place]),
        }
    }

    fn after_middle(&self) -> &[Ticks] {
        self.from_middle.get_or_init(|| self.extend(&self.last))
    }

    fn after_entry(&self) -> &[Ticks] {
        self.from_entry.get_or_init(|| self.extend(self.after_middle()))
    }

    /// Takes times that start at volunteers, and gives the least from each place by way of one of them.
    fn extend(&self, times: &[Ticks]) -> Vec<Ticks> {
        let mut least = vec![NEVER; times.len()];
        for place in self.volunteer_places().filter(|&place| times[place] < NEVER) {
            let time = times[place];
            for (least, link) in least.iter_mut().zip(self.scene.row(place)) {
                *least = (*least).min(link.saturating_add(time));
            }
        }
        least
    }

    fn least_sum(&self, one: &[Ticks], other: &[Ticks]) -> Ticks {
        self.volunteer_places().map(|place| one[place].saturating_add(other[place])).min().unwrap_or(NEVER)
    }

    fn volunteer_places(&self) -> impl Iterator<Item = usize> {
        let places = self.scene.setting.map.places.all().iter().enumerate();
        places.filter(|(_, place)| !place.volunteers.is_empty()).map(|(number, _)| number)
    }
}

impl<'f, 'a> Shape<'f, 'a> {
    /// The longest RTT that leaves this much slack.
    pub fn budget(&self, slack: i32) -> i32 {
        capped(self.limit - slack).into()
    }

    /// Whether this relay is of the kind that its entry must be.
    pub fn may_start_at(&self, entry: &Node) -> bool {
        match self.landmark {
            Some((0, landmark)) => landmark.id() == entry.id(),
            _ => !entry.entry.is_anchor(),
        }
    }

    pub fn lane(self) -> Lane<'f, 'a> {
        let field = self.field;
        let by_way_of = |place: usize, then: &[Ticks]| -> Vec<Ticks> {
            field.scene.row(place).iter().map(|link| link.saturating_add(then[place])).collect()
        };
        let (entry, middle) = match self.landmark {
            Some((1, node)) => (by_way_of(node.place, field.after_middle()).into(), field.after_middle().into()),
            Some((2, node)) => {
                let middle = by_way_of(node.place, &field.last);
                (field.extend(&middle).into(), middle.into())
            }
            _ => (field.after_entry().into(), field.after_middle().into()),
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
        self.shape.landmark.filter(|&(at, _)| at == hop).map(|(_, node)| node)
    }

    /// The least RTT of a circuit that starts with these relays and goes on to a place, as a function of the place.
    pub fn least_by_place(&self, chosen: &[&Node]) -> impl Fn(usize) -> i32 {
        let (scene, mut links, mut spent) = (self.scene(), self.shape.field.first.as_slice(), 0);
        for (hop, node) in chosen.iter().enumerate() {
            spent += i32::from(links[node.place]) + scene.setting.toll(node, hop);
            links = scene.row(node.place);
        }
        let onward = &self.onward[chosen.len()];
        move |place| spent + i32::from(links[place]) + i32::from(onward[place])
    }

    /// The places where the next hop could be within a budget, each with the least RTT by way of it.
    pub fn next_places(&self, chosen: &[&Node], budget: i32) -> Vec<(i32, usize)> {
        let least = self.least_by_place(chosen);
        let within = |place| Some((least(place), place)).filter(|&(least, _)| least <= budget);
        match self.landmark_at(chosen.len()) {
            Some(landmark) => within(landmark.place).into_iter().collect(),
            None => self.shape.field.volunteer_places().filter_map(within).collect(),
        }
    }
}
