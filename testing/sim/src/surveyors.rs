//! The surveyor beside each landmark and endpoint.

use std::net::SocketAddrV4;

use alibi_base::{PublicKey, Stamp};
use alibi_earth::NodeId;
use alibi_lab::parts::Member;
use alibi_onion::survey::Answer;
use alibi_onion::{Outgoing, Purpose};
use alibi_proof::Point;
use alibi_survey::{Lookout, REPORT_EVERY, Surveyor, next_turn};
use rand::rngs::StdRng;

use crate::directory::Follower;
use crate::host::Feed;
use crate::simulation::Simulation;

/// No node listens for cells on this port.
pub const SURVEY_PORT: u16 = 1;

pub struct Survey {
    pub follower: Follower,
    key: PublicKey,
    address: SocketAddrV4,
    surveyor: Surveyor,
    lookout: Lookout,
    /// The number of the directory's changes of evidence that it has heard of.
    cases: u64,
    due: Stamp,
    report_due: Stamp,
    planner_starts: u32,
}

impl Survey {
    pub fn new(member: &Member, claimed: Point, planner_starts: u32, random: &mut StdRng) -> Self {
        let (key, address) = (member.key, SocketAddrV4::new(member.addresses[0], SURVEY_PORT));
        let (follower, cases, due, report_due) = Default::default();
        let (surveyor, lookout) = (Surveyor::new(key, random), Lookout::new(key, claimed, &[], random));
        Self { follower, key, address, surveyor, lookout, cases, due, report_due, planner_starts }
    }

    pub fn receive(&mut self, now: Stamp, bytes: &[u8]) {
        if let Some(answer) = Answer::decode(bytes) {
            self.lookout.answered(now, &answer);
            self.surveyor.answered(now, &answer).into_iter().for_each(|timed| self.lookout.timed(timed));
        }
    }

    /// Returns whether the view moved on.
    pub fn follow(&mut self, now: Stamp, feed: &Feed) -> bool {
        let (next, anchors) = (self.follower.view.number() + 1, self.follower.view.anchors.root());
        let newer = self.follower.take(feed);
        if anchors != self.follower.view.anchors.root() {
            self.lookout.follow(now, &self.follower.view);
        }
        match feed.delta.as_ref().filter(|delta| delta.head.head.number == next) {
            _ if !newer => {}
            Some(delta) => self.surveyor.update(now, &delta.dropped, delta.listed.iter()),
            None => self.surveyor.reset(now, &feed.view),
        }
        newer
    }

    /// Reports and challenges, if it is time to. Returns when it next is.
    pub fn turn(&mut self, id: NodeId, now: Stamp, simulation: &mut Simulation<'_>) -> Stamp {
        let Simulation { network, directory, planners, hosts, .. } = simulation;
        if now < self.due {
            return self.due;
        }
        if self.report_due <= now {
            self.report_due = now + REPORT_EVERY;
            let timings = self.surveyor.take_timings();
            if planners.can_hear(id, hosts, network) {
                planners.surveyed(self.key, timings);
                if std::mem::replace(&mut self.planner_starts, planners.starts) != planners.starts {
                    self.surveyor.start_over(now);
                }
            }
            directory.report(id, self.surveyor.findings(), network);
            let sightings = self.lookout.unreported();
            if (self.cases != directory.cases || !sightings.is_empty())
                && let Some(case) = directory.accuse((id, self.key), &sightings, network)
            {
                self.cases = directory.cases;
                self.lookout.hear(now, &sightings, &case);
            }
        }
        self.surveyor.stand((!self.lookout.is_in_doubt()).then_some(now));
        for (to, challenge) in self.surveyor.poll(now).into_iter().chain(self.lookout.poll(now)) {
            network.send(self.address, Outgoing { to, bytes: &challenge.encode(), tag: 0, purpose: Purpose::Survey });
        }
        let deadlines = [self.surveyor.deadline(), self.lookout.deadline()];
        self.due = next_turn(deadlines.into_iter().flatten().fold(self.report_due, Stamp::min), now);
        self.due
    }
}
