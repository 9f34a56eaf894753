//! An anchor's check of its own place, before it asks to be listed.
//!
//! One that restarts somewhere else with its old position configured must never be listed under its new circuit key:
//! the survey would need most of a second to drop it, and receipts would meanwhile name a place where it is not.

use std::io;
use std::time::Duration;

use alibi_base::{Peer, PublicKey, Stamp};
use alibi_directory::{Fault, Finding, Follower};
use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::survey::{Answer, Challenge};
use alibi_proof::{Disc, Point};
use foldhash::{HashMap, HashSet};
use tokio::runtime::Handle;

use crate::places::{beats_light, longest_too_soon_us, rtt_us};

/// A busy machine can only make an answer late, so each anchor is asked several times.
const VOLLEYS: u32 = 3;
/// Light goes to the far side of the Earth and back in less, so no later answer can be too soon.
const VOLLEY_WAIT: Duration = Duration::from_millis(200);
/// Volleys are spread at least this much, so that one moment's queue does not spoil them all.
const LEAST_WAIT: Duration = Duration::from_millis(30);
/// After this many it starts again, on a list from which dead anchors may have been dropped.
const MOST_VOLLEYS: u32 = 25;
const RECHECK: Duration = Duration::from_secs(2);

/// One round of challenges to the listed anchors, with no I/O.
pub(crate) struct Vetting {
    own: Disc,
    others: Vec<(Peer, Disc)>,
    volleys: u32,
    /// By nonce: which of `others` was asked, and when.
    waiting: HashMap<u64, (usize, Stamp)>,
    answered: HashSet<usize>,
    too_soon: HashSet<usize>,
}

impl Vetting {
    pub fn new(own: Disc, others: Vec<(Peer, Disc)>) -> Self {
        let (waiting, answered, too_soon) = Default::default();
        Self { own, others, volleys: 0, waiting, answered, too_soon }
    }

    /// The next challenges, which must leave after `now`, or `None` once enough has been heard.
    pub fn volley(&mut self, now: Stamp) -> Option<Vec<(Peer, Challenge)>> {
        if self.volleys >= VOLLEYS && self.heard_enough() || self.volleys == MOST_VOLLEYS {
            return None;
        }
        self.volleys += 1;
        let challenge = |(index, &(peer, _)): (usize, &(Peer, Disc))| {
            let nonce = rand::random();
            self.waiting.insert(nonce, (index, now));
            (peer, Challenge { node: peer.key, nonce })
        };
        Some(self.others.iter().enumerate().map(challenge).collect())
    }

    /// Takes an answer that arrived no later than `now`.
    pub fn answered(&mut self, now: Stamp, nonce: u64) {
        if let Some((index, sent)) = self.waiting.remove(&nonce) {
            let rtt_us = rtt_us(sent, now);
            self.answered.insert(index);
            self.too_soon.extend(beats_light(self.own.distance(self.others[index].1), rtt_us).then_some(index));
        }
    }

    fn heard_enough(&self) -> bool {
        2 * self.answered.len() >= self.others.len()
    }

    /// When to stop waiting for a volley that left at `sent`. Once enough have answered, only an answer that could
    /// still be too soon is worth waiting for.
    fn wait_until(&self, sent: Stamp) -> Stamp {
        let too_soon_us = |&(index, _): &(usize, Stamp)| longest_too_soon_us(self.own.distance(self.others[index].1));
        let longest_us = self.waiting.values().filter_map(too_soon_us).max().unwrap_or(0);
        sent + if self.heard_enough() { Duration::from_micros(longest_us.into()).max(LEAST_WAIT) } else { VOLLEY_WAIT }
    }

    /// `None` if it has found none, but too few answered for that to mean anything.
    pub fn conflicts(&self) -> Option<usize> {
        Some(self.too_soon.len()).filter(|&conflicts| conflicts > 0 || self.heard_enough())
    }

    fn run(mut self, socket: &Socket) -> io::Result<Option<usize>> {
        let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
        while let Some(challenges) = self.volley(clock::now()) {
            challenges.iter().for_each(|(peer, challenge)| outbox.push(peer.address, None, 0, &challenge.encode()));
            socket.send(&mut outbox);
            let sent = clock::now();
            while !self.waiting.is_empty() && clock::now() < self.wait_until(sent) {
                socket.receive(&mut inbox, Some(clock::until(self.wait_until(sent))))?;
                let now = clock::now();
                let answers = inbox.datagrams().filter_map(|datagram| Answer::decode(datagram.bytes));
                answers.for_each(|answer| self.answered(now, answer.nonce));
            }
        }
        Ok(self.conflicts())
    }
}

/// Returns once half of the listed anchors have answered, and none too soon for this one to be at `claimed`.
pub(crate) fn vet(
    key: PublicKey,
    claimed: Point,
    socket: &Socket,
    directory: &Follower,
    runtime: &Handle,
) -> io::Result<()> {
    runtime.block_on(directory.ready());
    let mut warned = false;
    loop {
        let view = directory.view();
        // Enrolling it later is the operator's word that it has just been surveyed.
        let Some(surveyed) = view.roster.surveyed(&key) else {
            return Ok(());
        };
        // The directory lists it only if `claimed` is in the surveyed disc, all of which this disc then holds.
        let own = Disc::new(claimed, surveyed.radius_m.saturating_mul(2));
        let others = view.anchors.entries().filter(|entry| entry.key != key);
        let vetting = Vetting::new(own, others.filter_map(|entry| Some((entry.peer(), entry.surveyed()?))).collect());
        let last_run = view.anchors.get(&key).map(|entry| entry.circuit_key);
        drop(view);

        let Some(conflicts) = vetting.run(socket)? else {
            tracing::warn!("most listed anchors are silent, so this node's place cannot be checked; revoke any dead");
            continue;
        };
        if conflicts == 0 {
            return Ok(());
        }
        if !std::mem::replace(&mut warned, true) {
            tracing::error!(
                "{conflicts} anchors answer too soon for this node to be at its position, so it stays unlisted"
            );
        }
        // One conflict may be the other's fault. Several suspend this node until the operator surveys it again.
        if let Some(circuit_key) = last_run.filter(|_| conflicts > 1) {
            runtime.block_on(directory.report(vec![Finding { key, circuit_key, fault: Fault::Contradicted }])).ok();
        }
        std::thread::sleep(RECHECK);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The volleys sent and conflicts found by an anchor that claims Paris, when the others answer after these times.
    fn in_paris(rtts_ms: [Option<u64>; 3]) -> (u32, Option<usize>) {
        let disc = |place: &str| Disc::new(place.parse().unwrap(), 1000);
        let peer = Peer { key: PublicKey([1; 32]), address: ([127, 0, 0, 1], 1).into() };
        let others = ["40.4,-3.7", "52.2,21.0", "40.7,-74.0"].map(|place| (peer, disc(place)));
        let (mut vetting, now) = (Vetting::new(disc("48.9,2.4"), others.to_vec()), Stamp::default());
        while let Some(challenges) = vetting.volley(now) {
            for ((_, challenge), rtt_ms) in challenges.into_iter().zip(rtts_ms) {
                rtt_ms.into_iter().for_each(|ms| vetting.answered(now + Duration::from_millis(ms), challenge.nonce));
            }
        }
        (vetting.volleys, vetting.conflicts())
    }

    #[test]
    fn only_an_answer_that_beats_light_is_a_conflict() {
        assert_eq!(in_paris([Some(11), Some(14), Some(59)]), (VOLLEYS, Some(0)));
        assert_eq!(in_paris([Some(58), Some(69), Some(1)]), (VOLLEYS, Some(1)));
    }

    #[test]
    fn silence_from_most_anchors_clears_nobody() {
        assert_eq!(in_paris([Some(11), Some(14), None]), (VOLLEYS, Some(0)));
        assert_eq!(in_paris([Some(11), None, None]), (MOST_VOLLEYS, None));
    }
}
