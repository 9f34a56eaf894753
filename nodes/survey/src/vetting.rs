//! An anchor's check of its own place, before it asks to be listed.
//!
//! One that restarts somewhere else with its old position configured must never be listed under its new circuit key:
//! the survey would need most of a second to drop it, and receipts would meanwhile name a place where it is not.

use std::io;
use std::time::Duration;

use alibi_base::{Peer, PublicKey, Stamp};
use alibi_directory::calls::Accuse;
use alibi_directory::{Case, Follower, holds, sites_of};
use alibi_net::clock;
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::survey::{Answer, Challenge};
use alibi_proof::Disc;
use alibi_records::registration::Hold;
use foldhash::{HashMap, HashSet};
use tokio::runtime::Handle;

use crate::informer::Informer;
use crate::places::{Timed, beats_light, longest_too_soon_us};
use crate::testifier::Testifier;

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
    /// The site of each of `others`. A dead site's many instances must not outnumber the living.
    sites: Vec<usize>,
    /// It must hear from one of these. Emptied once it has.
    needed: Vec<PublicKey>,
    volleys: u32,
    /// By nonce: which of `others` was asked, and when.
    waiting: HashMap<u64, (usize, Stamp)>,
    /// By site.
    answered: HashSet<usize>,
    too_soon: Vec<Timed>,
}

impl Vetting {
    pub fn new(own: Disc, others: Vec<(Peer, Disc)>, needed: Vec<PublicKey>) -> Self {
        let (waiting, answered, too_soon) = Default::default();
        let sites = sites_of(others.iter().map(|(_, disc)| disc.centre));
        Self { own, others, sites, needed, volleys: 0, waiting, answered, too_soon }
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
    pub fn answered(&mut self, now: Stamp, answer: &Answer) {
        if let Some((index, sent)) = self.waiting.remove(&answer.nonce) {
            let (other, disc) = self.others[index];
            let timed = Timed::new(other.key, sent, now, answer);
            self.answered.insert(self.sites[index]);
            if self.needed.contains(&other.key) {
                self.needed.clear();
            }
            self.too_soon.extend(beats_light(self.own.distance(disc), timed.rtt_us()).then_some(timed));
        }
    }

    fn heard_enough(&self) -> bool {
        self.needed.is_empty() && self.sites.iter().all(|&site| site < 2 * self.answered.len())
    }

    /// When to stop waiting for a volley that left at `sent`. Once enough have answered, only an answer that could
    /// still be too soon is worth waiting for.
    fn wait_until(&self, sent: Stamp) -> Stamp {
        let too_soon_us = |&(index, _): &(usize, Stamp)| longest_too_soon_us(self.own.distance(self.others[index].1));
        let longest_us = self.waiting.values().filter_map(too_soon_us).max().unwrap_or(0);
        sent + if self.heard_enough() { Duration::from_micros(longest_us.into()).max(LEAST_WAIT) } else { VOLLEY_WAIT }
    }

    fn run(&mut self, socket: &Socket) -> io::Result<()> {
        let (mut inbox, mut outbox) = (Inbox::default(), Outbox::default());
        while let Some(challenges) = self.volley(clock::now()) {
            challenges.iter().for_each(|(peer, challenge)| outbox.push(peer.address, None, 0, &challenge.encode()));
            socket.send(&mut outbox);
            let sent = clock::now();
            while !self.waiting.is_empty() && clock::now() < self.wait_until(sent) {
                socket.receive(&mut inbox, Some(clock::until(self.wait_until(sent))))?;
                let now = clock::now();
                let answers = inbox.datagrams().filter_map(|datagram| Answer::decode(datagram.bytes));
                answers.for_each(|answer| self.answered(now, &answer));
            }
        }
        Ok(())
    }
}

/// Returns once half of the listed anchors' sites have answered, and a witness against any suspended anchor at its own
/// site. The informer then has any answer that came too soon.
pub(crate) fn vet(
    key: PublicKey,
    hold: &Hold,
    socket: &Socket,
    directory: &Follower,
    runtime: &Handle,
    informer: &mut Informer,
    testifier: &mut Testifier,
) -> io::Result<()> {
    runtime.block_on(directory.ready());
    let mut warned = false;
    loop {
        let case = runtime.block_on(directory.accuse(&Accuse { port: hold.port, sightings: Vec::new() }));
        // The directory may restart before this check ends, and wait for this anchor.
        testifier.speak(hold.run, &Vec::new());
        let view = directory.view();
        // Enrolling it later is the operator's word that it has just been surveyed.
        let Some(surveyed) = view.roster.surveyed(&key) else {
            return Ok(());
        };
        let Ok(case @ Case { to_time, .. }) = &case else {
            tracing::warn!("cannot ask the directory what stands against this node's site");
            drop(view);
            std::thread::sleep(LEAST_WAIT);
            continue;
        };
        // The directory lists it only if its claim is in the surveyed disc, all of which this disc then holds.
        let own = Disc::new(hold.claimed, surveyed.radius_m.saturating_mul(2));
        let listed = view.anchors.entries().filter(|entry| entry.key != key);
        let listed = listed.filter_map(|entry| Some((entry.peer(), entry.surveyed()?)));
        let unlisted = to_time.iter().filter(|witness| view.anchors.get(&witness.key).is_none());
        let unlisted = unlisted.filter_map(|&witness| Some((witness, view.roster.surveyed(&witness.key)?)));
        let needed = to_time.iter().map(|witness| witness.key).collect();
        let mut vetting = Vetting::new(own, listed.chain(unlisted).collect(), needed);
        informer.lookout.follow(clock::now(), &view);
        informer.lookout.hear(clock::now(), &[], case);
        drop(view);

        vetting.run(socket)?;
        vetting.too_soon.iter().for_each(|&timed| informer.lookout.weigh(timed));
        informer.enforce();
        informer.confer(clock::now());
        if !vetting.needed.is_empty() {
            tracing::warn!(
                "another anchor at this node's site is suspended, and those that contradicted it are silent; check both \
                 places, and `resurvey` them"
            );
        } else if !vetting.heard_enough() {
            tracing::warn!("most listed anchors are silent, so this node's place cannot be checked; revoke any dead");
        } else if vetting.too_soon.is_empty() || holds(surveyed, hold.claimed) {
            return Ok(());
        } else {
            // No survey has it there yet, so this is no evidence against anyone.
            if !std::mem::replace(&mut warned, true) {
                tracing::error!("anchors answer too soon for this node to be at its position, so it stays unlisted");
            }
            std::thread::sleep(RECHECK);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The volleys sent and conflicts found by an anchor that claims Paris, when the others answer after these times.
    /// Any after the third are in New York too. `None` if too few answered for that to mean anything.
    fn in_paris<const N: usize>(rtts_ms: [Option<u64>; N]) -> (u32, Option<usize>) {
        let disc = |place: &str| Disc::new(place.parse().unwrap(), 1000);
        let peer = |number| Peer { key: PublicKey([number as u8; 32]), address: ([127, 0, 0, 1], 1).into() };
        let others = (0..N).map(|number| (peer(number), disc(["40.4,-3.7", "52.2,21.0", "40.7,-74.0"][number.min(2)])));
        let (mut vetting, now) = (Vetting::new(disc("48.9,2.4"), others.collect(), Vec::new()), Stamp::default());
        while let Some(challenges) = vetting.volley(now) {
            for ((_, Challenge { nonce, .. }), rtt_ms) in challenges.into_iter().zip(rtts_ms) {
                let answer = Answer { nonce, circuit_key: [0; 32], load: Default::default() };
                rtt_ms.into_iter().for_each(|ms| vetting.answered(now + Duration::from_millis(ms), &answer));
            }
        }
        let conflicts: HashSet<_> = vetting.too_soon.iter().map(|timed| timed.key).collect();
        (vetting.volleys, vetting.heard_enough().then_some(conflicts.len()))
    }

    #[test]
    fn a_site_counts_once_however_many_instances_it_has() {
        assert_eq!(in_paris([Some(11), Some(14), None, None, None]), (VOLLEYS, Some(0)));
        assert_eq!(in_paris([None, None, Some(59), Some(59), Some(59)]), (MOST_VOLLEYS, None));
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
