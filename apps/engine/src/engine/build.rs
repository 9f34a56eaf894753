//! Getting a circuit that can prove, by the chooser's steps.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_onion::LinkId;
use alibi_proof::{Borders, Timing, Timings};
use alibi_protocol::Up;
use alibi_protocol::advice::{Answer, Cause, Goal, Purpose, Request};
use alibi_prover::{Listing, Session, Tuning};
use alibi_records::receipts::Link;
use alibi_records::snapshot::Entry;
use rand::Rng;

use super::state::{Core, Phase};
use crate::congestion::budget::SET_UP_CELLS;
use crate::congestion::slack;
use crate::routing::chooser::{Destination, Ending, Standpoint, Step};
use crate::routing::circuit::{Circuit, Draw, Role};
use crate::routing::health::TooLate;
use crate::routing::progress::{Activity, HeadStart, Scouted};
use crate::routing::{dial, standby};
use crate::turn::Turn;
use crate::{Consent, Refusal};

/// The time that a planner gets at each ask. A busy one has turned the first away before it is repeated, and the
/// second lets an endpoint try more than one.
const PLANNER_WAITS_MS: [u64; 2] = [700, 2_000];
const SCOUT_WAIT: Duration = Duration::from_millis(500);
const CHALLENGES: usize = 2;

impl Core {
    /// Takes steps toward a circuit until one has to be waited for.
    pub(super) fn choose(&mut self, turn: &mut Turn) {
        self.mind_shard(turn);
        self.steer(turn);
        while self.wants_circuit(turn) && self.take_step(turn) {
            self.steer(turn);
        }
        self.progress.release_challenges(turn);
        self.keep_destination(turn);
    }

    fn wants_circuit(&self, turn: &mut Turn) -> bool {
        let under_way = !matches!(self.progress.activity, Activity::Free);
        // An upload soon needs its standby, for rests and for a roomier circuit.
        let sent =
            self.session.as_ref().map_or(0, Session::sent) * if self.traffic.pace.holds_pieces() { 10 } else { 1 };
        let is_affordable = self.traffic.door.affords_standby(turn.now)
            && !self.traffic.pace.is_too_narrow_to_share()
            && self.progress.chooser.as_ref().is_some_and(|chooser| chooser.affords_standby(turn.now));
        (self.phase == Phase::Open || !self.offers.waiting.is_empty())
            && self.session_bar(turn).is_none()
            && (under_way || self.standby.wants_another(&self.circuits, sent, is_affordable, turn))
    }

    pub(super) fn standpoint(&self) -> Standpoint {
        let proving = self.circuits.in_role(Role::Active).and_then(|active| self.circuits[active].proving.as_ref());
        let cut_off = self.circuits.iter().all(|circuit| !circuit.is_open() || circuit.health.is_silent());
        Standpoint {
            holds: proving.map(|proving| proving.choice.relays),
            cut_off,
            purpose: match self.profile.purpose {
                Purpose::Send if self.profile.anyway != Consent::None => Purpose::SendAnyway,
                purpose => purpose,
            },
            echo: self.profile.timing == Timing::Echo,
            any_bureau: !matches!(&self.profile.bureaus, crate::Bureaus::Named(names) if names.len() == 1),
            jitter_us: self.traffic.own_link.slack.deviation_us().max(self.traffic.pace.deviation_us()),
            ipv6_only: self.is_ipv6_only(),
        }
    }

    /// Returns whether anything changed.
    fn take_step(&mut self, turn: &mut Turn) -> bool {
        let next = match &self.progress.activity {
            Activity::Free => self.next_step(turn),
            Activity::Until(until) => turn.reached(*until).then_some(Activity::Free),
            Activity::Asking { .. } => self.traffic.may_set_up(turn).then(|| self.ask_for_plan(turn)).flatten(),
            Activity::Scouting { challenges, until } => (challenges.iter().all(|challenge| challenge.answered)
                || turn.reached(*until))
            .then_some(Activity::Free),
            Activity::Drawn { .. } if self.progress.is_entry_silent() && self.traffic.queues.was_prompt(turn.now) => {
                self.progress.give_up_entry(turn.now)
            }
            Activity::Drawn { .. } if self.progress.is_entry_silent() && self.traffic.budget.is_unheard() => None,
            Activity::Drawn { .. } => self.traffic.may_set_up(turn).then(|| self.build(turn)).flatten(),
            Activity::Built => None,
        };
        next.map(|activity| self.progress.enter(activity)).is_some()
    }

    fn next_step(&mut self, turn: &mut Turn) -> Option<Activity> {
        if self.progress.chooser.is_none() {
            let goal = self.goal(turn.now)?;
            let endpoint = goal.endpoint;
            self.progress.pursue(goal, &mut turn.shared.random);
            self.listed.plan = 0;
            // The plan that was kept may be for a bureau to which she turned later.
            let is_for_this_place = self.profile.bureaus.is_one();
            self.progress.chooser()?.turn_to(endpoint, is_for_this_place);
        }
        let endpoint = self.progress.goal()?.endpoint;
        if matches!(self.leases.listing(&endpoint), Listing::Absent) && !self.renewal.is_doubted {
            return Some(self.endpoint_unlisted(turn));
        }
        let standpoint = self.standpoint();
        if standpoint.holds.is_some() {
            self.standby.tried(turn);
        }
        let step = self.forecast_step().or_else(|| Some(self.progress.chooser()?.next(turn.now, standpoint)))?;
        self.reprieve(turn);
        Some(match step {
            Step::Ask(request) => Activity::Asking {
                request: Request {
                    may_redirect: self.lets_planner_pick(turn.now),
                    waived: self.profile.waived_in_plans(&self.waiving.waived),
                    ..request
                }
                .into(),
                nonce: turn.shared.random.random(),
                asks: 0,
                until: self.progress.ask_at,
            },
            Step::Scout(relays) => {
                let challenge = |&relay| {
                    let nonce = turn.shared.random.random();
                    turn.open(LinkId(nonce), self.way.link(), relay);
                    Scouted { relay, nonce, sent: None, answered: false }
                };
                let challenges = relays.iter().cycle().take(CHALLENGES * relays.len()).map(challenge).collect();
                Activity::Scouting { challenges, until: turn.after(SCOUT_WAIT * self.way.link().first_rtts()) }
            }
            Step::Build { hops, choice } => {
                // In a crowd most tries are turned away, so offers are not held, nor the lease renewed, for each.
                self.progress.refusal.take_if(|refusal| !refusal.is_busy());
                self.listed.drawn(hops.iter().map(|hop| hop.key));
                Activity::Drawn { hops, choice }
            }
            Step::Wait(until) => Activity::Until(until),
            Step::Refuse { until, .. } if standpoint.holds.is_some() => {
                self.progress.refusal = None;
                Activity::Until(until)
            }
            Step::Refuse { refusal, until } => {
                // Asking again seldom leads to a plan, so in a rush it must not get in the way of first tries.
                let is_turn = matches!(refusal.cause, Cause::PlannersBusy | Cause::Busy);
                let until =
                    if is_turn { until } else { until.max(turn.now + self.rush.wait(self.offers.waiting.len(), turn)) };
                self.progress.refusal = self.unless_waived(refusal, turn);
                if self.progress.refusal.is_some() { Activity::Until(until) } else { Activity::Free }
            }
        })
    }

    /// What to plan for. If there is nothing, it notes why.
    fn goal(&mut self, now: Stamp) -> Option<Goal> {
        let policy = self.profile.planned();
        if let Err(reason) = policy.check().and_then(|_| Borders::current().regions(policy)) {
            self.progress.refusal = Some(Cause::BadPolicy(reason).into());
            return None;
        }
        if self.profile.bureaus.is_empty() {
            self.progress.refusal = Some(Refusal::BureauDropped);
            return None;
        }
        let policy = policy.clone();
        self.waive_afresh();
        self.prospects.forget(now);
        self.list_bureaus();
        let known = Vec::from_iter(self.dialer.names.iter().cloned());
        let Some(&endpoint) = self.ranked_bureaus(now).first().filter(|_| self.profile.bureaus.are_among(&known))
        else {
            // A bureau may be newer than our contacts, so it is unknown only if new ones lack it too.
            let is_down = self.profile.bureaus.are_among(&known);
            self.dialer.stale |= !self.dialer.is_current || is_down;
            let refusal = if is_down { Refusal::BureauSilent } else { Refusal::UnknownBureau { known } };
            self.progress.refusal = self.dialer.is_current.then_some(refusal);
            return None;
        };
        Some(Goal { town: self.profile.hint.map(|hint| *hint).into(), endpoint, policy })
    }

    fn ask_for_plan(&mut self, turn: &mut Turn) -> Option<Activity> {
        // No plan can be checked under a key that she lacks, and that is not the planners' fault.
        let control = self.control().filter(|_| self.renewal.trouble() != Refusal::UnknownSigner)?;
        let standpoint = self.standpoint();
        let Activity::Asking { request, nonce, asks, until } = &mut self.progress.activity else { return None };
        let circuit = &mut self.circuits[control];
        // A silent circuit says nothing of the planners, and a request by it would use up what a dial needs.
        if circuit.health.is_silent() || !turn.reached(*until) {
            return None;
        }
        let passes_probes = circuit.health.is_fit() && self.traffic.queues.lateness().is_zero();
        if *asks > 0 {
            circuit.answer_overdue(turn);
        }
        let Some(&wait_ms) = PLANNER_WAITS_MS.get(usize::from(*asks)) else {
            // An endpoint says so if it has no planner. So a relay may be dropping plans, and pass all that is shorter.
            if circuit.role == Role::Spare && passes_probes && !circuit.has_flights() {
                circuit.close();
            }
            self.progress.chooser()?.answered(turn.now, None, standpoint);
            return Some(Activity::Free);
        };
        if *asks == 0 {
            self.progress.asked_at = Some(turn.now);
        }
        self.traffic.budget.spend(SET_UP_CELLS);
        circuit.say(&Up::Plan { nonce: *nonce, request: (**request).clone() }, turn.now);
        (*asks, *until) = (*asks + 1, turn.after(circuit.wire.timeout() + Duration::from_millis(wait_ms)));
        None
    }

    /// Builds the drawn circuit, once a snapshot or her memory has given the endpoint's entry.
    fn build(&mut self, turn: &mut Turn) -> Option<Activity> {
        let is_first = match self.progress.head_start {
            HeadStart::Unused => self.leases.snapshot().is_none() && self.circuits.iter().next().is_none(),
            HeadStart::Rested => self.circuits.iter().next().is_none(),
            HeadStart::Taken(_) => false,
        };
        let remembered = self.progress.chooser.as_ref()?.destination().filter(|_| is_first).cloned();
        let is_allowed = |entry: &Entry| entry.endpoint_name().is_some_and(|name| self.profile.bureaus.allows(name));
        let endpoint = match self.leases.listing(&self.progress.goal()?.endpoint) {
            _ if self.renewal.is_doubted || self.way.is_deciding => return None,
            Listing::NotAsked => remembered.as_ref().map(|it| it.endpoint.clone()).filter(is_allowed)?,
            Listing::Listed(entry) if is_allowed(entry) => entry.clone(),
            _ => return Some(self.endpoint_unlisted(turn)),
        };
        if !endpoint.is_steady() {
            self.take_answer(Some(Answer::Refused(Cause::UnsteadyEndpoint.into())), turn);
            return Some(Activity::Free);
        }
        self.mind_waiver(turn);
        let Activity::Drawn { hops, choice } = &self.progress.activity else { return None };
        let open_shards = self.leases.open_shards().or(remembered.as_ref().map(|it| &it.open_shards[..]))?;
        let (profile, choice) = (&self.profile, *choice);
        let tuning = Tuning {
            timing: profile.timing,
            link: self.way.link(),
            ipv6_only: self.is_ipv6_only(),
            tolerant: choice.is_tolerant(),
            expected_rtt: choice.predicted_rtt() + self.traffic.queues.lateness(),
            brisk: self.expects_deaths(turn.now),
        };
        let session = self.session.get_or_insert_with(|| {
            let (key, nonce) = (profile.identity.public(), turn.shared.random.random());
            let record = alibi_records::receipts::Session::start(key, nonce, open_shards, profile.story.clone())
                .with_all_clears();
            Session::new(alibi_records::receipts::Session {
                item: profile.item,
                first_day: profile.item.map(|_| profile.first_day),
                waived: self.waiving.waived.clone(),
                ..record
            })
        });
        if profile.policy.never_twice {
            self.counts.ask_never_twice();
        }
        if self.counts.has_stopped(&Vec::from_iter(hops.iter().map(|hop| hop.key))) {
            self.progress.chooser()?.was_stopped(&choice);
            return Some(Activity::Free);
        }
        let (nodes, slack) = (&[&hops[..], &[endpoint]].concat(), self.traffic.own_link.slack.inherit());
        let draw = Draw { session, policies: [&profile.policy, profile.bounds()], nodes, choice, tuning, slack };
        let Ok(circuit) = Circuit::for_payload(draw, &profile.identity, self.credential, turn) else {
            self.progress.chooser()?.ended(turn.now, &choice, Ending::Broken { hop: None });
            return Some(Activity::Free);
        };
        if remembered.is_some() {
            self.progress.head_start = HeadStart::Taken(circuit.id());
        }
        let rtts = if remembered.is_some() { 1 } else { 4 };
        self.dialer.defer(turn.now + rtts * tuning.expected_rtt + dial::STAGGER);
        self.traffic.budget.spend(SET_UP_CELLS);
        self.circuits.add(Some(circuit));
        Some(Activity::Built)
    }

    /// A session names its shard from her memory. If that takes no new sessions, another starts before anything is sent.
    fn mind_shard(&mut self, turn: &mut Turn) {
        if let Some(session) = self.session.as_ref().filter(|session| session.sent() == 0)
            && self.leases.open_shards().is_some_and(|open| !open.is_empty() && !open.contains(&session.record().shard))
            && !self.circuits.have_flights()
        {
            self.close_session(turn);
            self.leave_all(turn);
            self.session = None;
        }
    }

    /// Keeps what the next command needs for its head start. By TCP it gets none, since it begins by trying UDP.
    fn keep_destination(&mut self, turn: &mut Turn) {
        if self.progress.has_arrived
            && let Some(active) = self.circuits.with_role(Role::Active)
            && let Listing::Listed(endpoint) = self.leases.listing(&active.endpoint)
            && let Some(open_shards) = self.leases.open_shards()
        {
            self.progress.has_arrived = false;
            let destination = Destination { endpoint: endpoint.clone(), open_shards: open_shards.to_vec() };
            let destination = (active.link() == Link::Udp).then_some(destination);
            if self.progress.chooser().is_some_and(|chooser| chooser.reached(destination)) {
                self.progress.keep(self.waiving.waived.is_empty(), turn);
            }
        }
    }

    /// Counts the remembered circuit's handshake as its first probe, if it was in time. One that was late counts for
    /// nothing, since it includes the hops' work. Any other circuit is probed, since the planner learns from its pings.
    pub(super) fn pass_by_handshake(&mut self, turn: &mut Turn) -> Option<()> {
        let id = self.circuits.in_role(Role::Trying).filter(|&id| self.progress.head_start == HeadStart::Taken(id))?;
        let Circuit { wire, proving, health, .. } = &mut self.circuits[id];
        let timings = wire.take_handshake_times()?;
        let slack_us = slack::slack_us(&proving.as_ref()?.course, &timings)?;
        if !self.offers.waiting.is_empty() && health.probes <= 1 && slack_us >= 0 {
            wire.take_back_probes();
            self.probed(id, Some(timings), turn);
        }
        Some(())
    }

    /// Takes a probe's timings, or `None` if it came back without.
    pub(super) fn probed(&mut self, id: LinkId, timings: Option<Timings>, turn: &mut Turn) {
        let Some(circuit) = Some(&mut self.circuits[id]).filter(|circuit| circuit.is_chosen()) else { return };
        let Some(proving) = &mut circuit.proving else { return };
        let slack_us = timings.and_then(|timings| proving.timed(timings, &mut circuit.health.slack));
        if let Err(TooLate { by_us, far, queued }) = circuit.health.probed(slack_us, turn) {
            if self.profile.anyway != Consent::None && !queued {
                self.waiving.probed(Some(proving), turn.now);
            }
            // One queue that holds up both of her circuits is one failure, and the last of them pays for it.
            let is_doubted =
                |role| self.circuits.in_role(role).is_some_and(|held| !self.circuits[held].health.is_fit());
            let ending = match queued {
                true if is_doubted(Role::Active) && is_doubted(Role::Standby) => Ending::Closed,
                true => Ending::Queued,
                false => Ending::Late { by_us, far },
            };
            self.leave(id, ending, turn);
        } else if circuit.role == Role::Trying && circuit.health.is_fit() {
            self.progress.chooser().into_iter().for_each(|chooser| chooser.accepted(&proving.choice));
            (self.progress.refusal, self.progress.has_arrived) = (None, true);
            self.waiving.probed(None, turn.now);
            self.progress.enter(Activity::Free);
            self.progress.keep(self.waiving.waived.is_empty(), turn);
            circuit.spend_slack();
            self.traffic.budget.refund_set_up();
            self.progress.chooser().into_iter().for_each(|chooser| self.traffic.pace.take_stock(chooser.stock()));
            self.take_on(id, turn);
        }
    }

    /// Gives a role to a circuit that has passed its probes. Of three, it leaves the one that is least likely to work.
    fn take_on(&mut self, id: LinkId, turn: &mut Turn) {
        self.standby.found(turn);
        match self.circuits.in_role(Role::Standby) {
            Some(standby) if self.circuits[standby].health.is_fit() => return self.leave(id, Ending::Closed, turn),
            Some(standby) => self.leave(standby, Ending::Closed, turn),
            None => {}
        }
        self.circuits[id].role = Role::Standby;
        standby::mind(&mut self.circuits, turn);
    }
}
