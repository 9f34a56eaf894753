//! The true routes of one round trip, leg by leg.

use crate::logbook::Hop;
use crate::{Node, NodeId, Place};

/// Where a round trip's payload cells went.
#[derive(Debug, Clone, Default)]
pub struct Trail {
    /// Every distinct way that they took over any link.
    pub crossings: Vec<Crossing>,
    /// Whether one of them never reached the far end.
    pub lost_cell: bool,
}

/// One way over one link.
#[derive(Debug, Clone, PartialEq)]
pub struct Crossing {
    pub from: NodeId,
    pub to: NodeId,
    /// Where the cell had entered the sender, if that is not where it left.
    pub entered: Option<Place>,
    /// From the sender to the receiver, joined by geodesics.
    pub route: Vec<Place>,
    /// What the first cell to take this way was delayed by.
    pub delay_us: u32,
    /// The link's delay with no jitter or queue.
    pub floor_us: u32,
}

impl Trail {
    pub(crate) fn new(hops: &[Hop], lost_cell: bool, nodes: &[Node]) -> Self {
        let crossing = |hop: &Hop| {
            let ((from, from_site), (to, to_site)) = (hop.from, hop.to);
            let (sender, receiver) = (nodes.get(from as usize)?, nodes.get(to as usize)?);
            let route = [Some(sender.place(from_site)?), hop.via, Some(receiver.place(to_site)?)];
            let (route, entered) = (route.into_iter().flatten().collect(), hop.entered.and_then(|at| sender.place(at)));
            Some(Crossing { from, to, entered, route, delay_us: hop.delay_us, floor_us: hop.floor_us })
        };
        Self { crossings: hops.iter().filter_map(crossing).collect(), lost_cell }
    }

    /// The first crossing of a directed link.
    pub fn crossing(&self, from: NodeId, to: NodeId) -> Option<&Crossing> {
        self.crossings.iter().find(|crossing| (crossing.from, crossing.to) == (from, to))
    }

    /// The distinct routes of each leg of `path`, which is the client, the relays and the endpoint. All
    /// point away from the client. The way through a relay that is in two places counts as part of an inner leg.
    pub fn legs(&self, path: &[NodeId]) -> Vec<Vec<Vec<Place>>> {
        let position = |node| path.iter().position(|&step| step == node);
        let (last, mut legs) = (path.len() - 1, vec![Vec::new(); path.len() - 1]);
        for crossing in &self.crossings {
            let Some((from, to)) = position(crossing.from).zip(position(crossing.to)) else { continue };
            let is_outer = |a: usize, b: usize| a.min(b) == 0 || a.max(b) == last;
            let mut route = crossing.route.clone();
            if !is_outer(from, to) {
                let arrival = route.last().copied();
                let onward = self.crossings.iter().filter(|next| next.from == crossing.to && next.entered == arrival);
                let outward = onward.filter(|next| position(next.to).is_some_and(|end| is_outer(to, end)));
                route.extend(outward.map(|next| next.route[0]));
                route.splice(..0, crossing.entered);
            }
            if from > to {
                route.reverse();
            }
            // A cell that skipped a relay still went somewhere: it counts for the first leg that it spans.
            let leg = &mut legs[from.min(to).min(last - 1)];
            if !leg.contains(&route) {
                leg.push(route);
            }
        }
        legs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(longitude: u32) -> Place {
        [0.0, f64::from(longitude)]
    }

    fn crossing((from, left): (u32, u32), (to, arrived): (u32, u32), entered: Option<u32>) -> Crossing {
        Crossing { from, to, entered: entered.map(at), route: vec![at(left), at(arrived)], delay_us: 0, floor_us: 0 }
    }

    #[test]
    fn the_way_through_a_twin_lies_on_an_inner_leg_in_both_directions() {
        // The entry is at 10 and 11, and the exit at 30 and 31.
        let crossings = vec![
            crossing((0, 0), (1, 10), None),
            crossing((1, 11), (2, 20), Some(10)),
            crossing((2, 20), (3, 30), None),
            crossing((3, 31), (4, 40), Some(30)),
            crossing((4, 40), (3, 31), None),
            crossing((3, 30), (2, 20), Some(31)),
            crossing((2, 20), (1, 11), None),
            crossing((1, 10), (0, 0), Some(11)),
        ];
        let trail = Trail { crossings, lost_cell: false };
        let expected = [&[0, 10][..], &[10, 11, 20], &[20, 30, 31], &[31, 40]];
        assert_eq!(
            trail.legs(&[0, 1, 2, 3, 4]),
            expected.map(|leg| vec![leg.iter().copied().map(at).collect::<Vec<_>>()])
        );
    }
}
