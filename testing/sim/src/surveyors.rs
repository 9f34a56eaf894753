//! The surveyor beside each landmark and endpoint.

use std::net::SocketAddrV4;

use alibi_base::{PublicKey, Stamp};
use alibi_earth::NodeId;
use alibi_lab::parts::Member;
use alibi_onion::survey::Answer;
use alibi_onion::{Outgoing, Purpose};
use alibi_survey::{REPORT_EVERY, Surveyor, next_turn};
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
    due: Stamp,
    report_due: Stamp,
    planner_starts: u32,
}

impl Survey {
    pub fn new(member: &Member, planner_starts: u32, random: &mut StdRng) -> Self {
        let (key, address) = (member.key, SocketAddrV4::new(member.addresses[0], SURVEY_PORT));
        let (follower, due, report_due) = Default::default();
        Self { follower, key, address, surveyor: Surveyor::new(key, random), due, report_due, planner_starts }
    }

    pub fn receive(&mut self, now: Stamp, bytes: &[u8]) {
        Answer::decode(bytes).iter().for_each(|answer| self.surveyor.answered(now, answer));
    }

    /// Returns whether the view moved on.
    pub fn follow(&mut self, now: Stamp, feed: &Feed) -> bool {
        let next = self.follower.view.number() + 1;
        let newer = self.follower.take(feed);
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
            directory.report(id, self.surveyor.findings(now), network);
        }
        for (to, challenge) in self.surveyor.poll(now) {
            network.send(self.address, Outgoing { to, bytes: &challenge.encode(), tag: 0, purpose: Purpose::Survey });
        }
        self.due = next_turn(self.surveyor.deadline().into_iter().fold(self.report_due, Stamp::min), now);
        self.due
    }
}
