//! The surveyor beside each landmark and endpoint.

use std::net::SocketAddrV4;
use std::time::Duration;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::surveys::Boot;
use alibi_earth::NodeId;
use alibi_lab::parts::Member;
use alibi_onion::survey::Answer;
use alibi_onion::{NodeKeys, Outgoing, Purpose};
use alibi_records::registration::Hold;
use alibi_survey::{REPORT_EVERY, Surveyor, Timer, next_turn};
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
    keys: NodeKeys,
    hold: Hold,
    /// Made at its first turn, whose time is beside it.
    timer: Option<(Timer, Stamp)>,
    /// The number of the directory's changes of the surveys that it has heard of.
    surveys_changed: u64,
    due: Stamp,
    report_due: Stamp,
    planner_starts: u32,
}

impl Survey {
    pub fn new(member: &Member, keys: NodeKeys, hold: Hold, planner_starts: u32, random: &mut StdRng) -> Self {
        let (key, address) = (member.key, SocketAddrV4::new(member.addresses[0], SURVEY_PORT));
        let (follower, timer, surveys_changed, due, report_due) = Default::default();
        let surveyor = Surveyor::new(key, random);
        Self { follower, key, address, surveyor, keys, hold, timer, surveys_changed, due, report_due, planner_starts }
    }

    pub fn receive(&mut self, now: Stamp, bytes: &[u8]) {
        if let Some(answer) = Answer::decode(bytes) {
            self.surveyor.answered(now, &answer).or_else(|| self.timer.as_mut()?.0.answered(now, &answer));
            self.enforce(now);
        }
    }

    /// Whether the anchor may carry payload now.
    pub fn is_confirmed(&self, now: Stamp) -> bool {
        self.hold.confirmation.is_confirmed(now)
    }

    fn enforce(&self, now: Stamp) {
        let (Some((timer, started)), role) = (&self.timer, self.follower.view.roster.role(&self.key)) else { return };
        self.hold.confirmation.set_steady(role.is_some_and(|role| role.is_steady()));
        self.hold.confirmation.set(*started, timer.doubt(now));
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
        let Simulation { network, directory, planners, hosts, random, .. } = simulation;
        if now < self.due {
            return self.due;
        }
        if self.report_due <= now {
            self.report_due = now + REPORT_EVERY;
            directory.report(id, self.surveyor.findings(), network);
        }
        let (timer, _) = self.timer.get_or_insert_with(|| {
            let boot = Boot::new(&hosts[id as usize].boot.to_string(), Duration::from_nanos(now.asleep_ns));
            // Its disk is taken to know of no other boot, as if it had been wiped.
            (Timer::new(now, (self.key, self.keys.clone()), (boot, true), Vec::new(), random), now)
        });
        let listed = self.follower.view.anchors.get(&self.key);
        let is_listed = listed.is_some_and(|entry| entry.circuit_key.0 == self.keys.circuit_key());
        self.hold.confirmation.set_listed(is_listed);
        let (dispatch, is_news) = timer.dispatch(now, is_listed);
        if (is_news || self.surveys_changed != directory.surveys_changed)
            && let Some(surveys) = directory.confer((id, self.key), &dispatch, network)
        {
            self.surveys_changed = directory.surveys_changed;
            timer.follow(now, surveys);
        }
        self.surveyor.stand(timer.doubt(now).is_none().then_some(now));
        let plain = self.surveyor.poll(now).into_iter().map(|(to, challenge)| (to, challenge.encode()));
        for (to, challenge) in plain.chain(timer.poll(now)) {
            network.send(self.address, Outgoing { to, bytes: &challenge, tag: 0, purpose: Purpose::Survey });
        }
        let timings = self.surveyor.take_timings(now);
        if !timings.is_empty() && planners.can_hear(id, hosts, network) {
            network.count(id, "reports of timings", 1);
            self.surveyor.stand_in_for(now, planners.surveyed(self.key, timings).mute);
            if std::mem::replace(&mut self.planner_starts, planners.starts) != planners.starts {
                self.surveyor.start_over(now);
            }
        }
        let deadlines = [self.surveyor.deadline(), Some(if is_listed { timer.deadline() } else { now })];
        self.due = next_turn(deadlines.into_iter().flatten().fold(self.report_due, Stamp::min), now);
        self.enforce(now);
        self.due
    }
}
