//! Where in a circuit its landmarks go.

use super::bounds::Leg;
use super::setting::{Setting, floor};

use crate::map::{Node, TICK_US};

/// The proof allows a leg under 0.95 of what straight fibre takes, which is this share of its floor.
const EARNED_OF_FLOOR: f32 = 0.98;
/// What the way between two places' middles may lack of that between their landmarks.
const OFF_CENTRE: i32 = 125 / TICK_US;

/// The kinds of circuit, the most preferred first.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Direct,
    /// A landmark as the middle relay, where it sees neither end.
    Middle,
    /// A landmark as the exit.
    Outer,
    /// Two landmarks, for a way around with two corners, or for ends with no volunteer near them.
    Pair,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Direct, Self::Middle, Self::Outer, Self::Pair];

    /// The hops that its landmarks can take.
    pub fn seatings(self) -> &'static [&'static [usize]] {
        match self {
            Self::Direct => &[&[]],
            Self::Middle => &[&[1]],
            Self::Outer => &[&[2]],
            Self::Pair => &[&[1, 2]],
        }
    }
}

/// Landmarks in order, through which straight fibre might prove.
pub(super) struct Chain<'a> {
    pub landmarks: [Option<&'a Node>; 2],
    /// The limit on its RTT is no more than this.
    pub most: i32,
    /// The least RTTs from the client to the first landmark, from that to the last, and from there to the endpoint.
    pub floors: [i32; 3],
}

impl Chain<'_> {
    /// Whether straight fibre might leave this much slack.
    pub fn might_leave(&self, slack: i32) -> bool {
        self.floors.iter().sum::<i32>() + slack <= self.most
    }
}

impl<'a> Setting<'a> {
    /// The chains with as many landmarks as a class has.
    pub fn chains(&self, class: Class) -> Vec<Chain<'a>> {
        let [client, endpoint] = &self.ends;
        if class == Class::Direct {
            let chain = |most| Chain { landmarks: [None; 2], most, floors: [0, floor(client, endpoint), 0] };
            return Vec::from_iter(self.direct_limit().map(chain));
        }
        let with_leg = |end: usize| -> Vec<(&'a Node, Leg, i32)> {
            let usable = self.approaches().iter().filter_map(|it| Some((self.map.node(it.landmark)?, it.legs[end]?)));
            usable.map(|(node, leg)| (node, leg, floor(&self.ends[end], &node.spot))).collect()
        };
        let (starts, finishes, mut chains) = (with_leg(0), with_leg(1), Vec::new());
        for &(first, start, to_first) in &starts {
            for &(last, finish, from_last) in &finishes {
                let two = first.id() != last.id();
                if two == (class == Class::Pair) {
                    // The leg between two landmarks is costly to work out, so what it earns is first bounded.
                    let between = floor(&first.spot, &last.spot);
                    let most = start.then(finish).limit() + if two { most_earned(between) } else { 0 };
                    let landmarks = [Some(first), two.then_some(last)];
                    chains.push(Chain { landmarks, most, floors: [to_first, between, from_last] });
                }
            }
        }
        chains.retain(|chain| chain.might_leave(0));
        chains
    }
}

fn most_earned(floor: i32) -> i32 {
    (EARNED_OF_FLOOR * floor as f32) as i32 + OFF_CENTRE
}
