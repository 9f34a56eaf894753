//! Bootstrap circuits: payload-free, through cached or invited relays, built on identity keys alone.
//!
//! The entry is always a volunteer. A landmark may be the middle or the exit, where it does not see her address.
//! So may a relay in a forbidden region, if no other will do.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::version::Mismatch;
use alibi_base::{Peer, PublicKey, Stamp, wire};
use alibi_onion::Outgoing;
use alibi_onion::client::{Cause, Ending, Route};
use alibi_proof::{Borders, LEAST_RELAYS, Point, Policy};
use alibi_protocol::{Bureau, Contact, Contacts, Dismissal, Operators, advice};
use alibi_records::receipts::Link;
use alibi_records::snapshot::Entry;
use foldhash::{HashMap, HashSet};
use rand::Rng;

use super::roll_call::RollCall;
use crate::routing::chooser::Suspects;
use crate::turn::Turn;
use crate::{Hiding, Refusal};

/// Circuits that may be under way at once, while relays are prompt. A cached relay may be long gone, and silence takes
/// seconds to judge.
const RACERS: usize = 3;
/// The wait before a second circuit races the first, and what each kilometre of the first adds to it.
pub const STAGGER: Duration = Duration::from_millis(120);
const STAGGER_PER_KM: Duration = Duration::from_micros(30);
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// The wait between circuits while volunteers answer only late. It may be her own link that is so slow.
const SLOW_WAIT: Duration = Duration::from_secs(30);
/// A relay is passed over as if it lay this much out of the way: for each failure, and for being in a forbidden
/// region or at a suspect's site; for each circuit already tried through it; and at most by chance.
const SHUNNED_M: f64 = 4e7;
/// One that only her invitation names may have been banned since, so it comes after those that have failed once.
const OUTDATED_M: f64 = 1.5 * SHUNNED_M;
const TRIED_M: f64 = 4e6;
const CHANCE_M: f64 = 1e6;
/// An endpoint may not yet know a bureau that its planner names, and no refusal is held back for it more often than this.
const BETWEEN_SEARCHES: Duration = Duration::from_secs(30);
/// One attempt in this many goes to any bureau, in case ours has moved.
const ELSEWHERE_EVERY: usize = 4;
/// The volunteers whom a search asks beside her entry. Each sees her address, and most often the directory is only down.
const SEARCHED: usize = 3;
/// A wider disc is a rebooted bureau's, and says little of where that is.
const WIDEST_SURVEY_M: u32 = 100_000;

/// Where a bootstrap circuit should lead.
pub struct Call<'a> {
    /// With no town given, relays near the bureau are taken.
    pub from: Option<Point>,
    pub policy: &'a Policy,
    /// The instances that she may send to, the most promising first. Most turns dial none, and need not know.
    pub bureaus: &'a dyn Fn() -> Vec<PublicKey>,
    pub ipv6_only: bool,
    pub suspects: Option<&'a Suspects>,
    /// The newest snapshot that she has used, or 0.
    pub newest_used: u64,
}

/// Whether it is in one of the policy's regions. Even with no payload, it would see her key, her plans and her receipts.
pub fn is_forbidden(bureau: &Bureau, policy: &Policy) -> bool {
    Borders::current().regions(policy).is_ok_and(|regions| regions.touches(bureau.place))
}

/// Why she may go to none of these, if there are any and she forbids them all.
pub fn why_forbidden<'a>(bureaus: impl Iterator<Item = &'a Bureau>, policy: &Policy) -> Option<advice::Cause> {
    let bureaus: Vec<_> = bureaus.map(|it| is_forbidden(it, policy).then_some(it)).collect::<Option<_>>()?;
    if bureaus.iter().any(|bureau| bureau.place.radius_m > WIDEST_SURVEY_M) {
        return Some(advice::Cause::UnsurveyedEndpoint);
    }
    let countries = BTreeSet::from_iter(bureaus.iter().flat_map(|bureau| policy.countries_touched(bureau.place)));
    (!bureaus.is_empty()).then(|| advice::Cause::EndpointInside(countries.into_iter().collect()))
}

/// The furthest that a circuit got before it failed, since one was last open. Silence is blamed on nothing beyond that.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    #[default]
    Unknown,
    /// An entry that had answered a challenge answered no cell.
    ShortPackets,
    SomeRelays,
    AllRelays,
}

/// The dialling by one kind of link. A relay that is silent by one may answer by the other.
#[derive(Default)]
struct Lane {
    next_at: Stamp,
    last_dialled: Stamp,
    /// Since a circuit was last open.
    attempts: usize,
    penalties: Vec<(PublicKey, f64)>,
    roll_call: RollCall,
}

impl Lane {
    fn take(&mut self, relays: [Contact; LEAST_RELAYS], endpoint: Peer) -> Route {
        let relays = relays.map(|(relay, _)| relay);
        relays.iter().for_each(|relay| self.penalise(relay.key, TRIED_M));
        Route::new(Vec::from_iter(relays.into_iter().chain([endpoint]).map(Into::into)))
    }

    fn penalise(&mut self, relay: PublicKey, by_m: f64) {
        match self.penalties.iter_mut().find(|(key, _)| *key == relay) {
            Some((_, penalty_m)) => *penalty_m += by_m,
            None => self.penalties.push((relay, by_m)),
        }
    }
}

pub struct Dialer {
    invited: Arc<Contacts>,
    cached: Option<Contacts>,
    /// The places in her invitation of the instances that the cached contacts lack.
    only_invited: Vec<u16>,
    hidden_from: Option<Hiding>,
    /// The volunteers outside that policy's regions. No packet goes to any other relay.
    doors: Vec<Contact>,
    /// Volunteers of her earlier plans, which stand in for the contacts that her policy takes away.
    spares: Option<Box<Contacts>>,
    /// What to say if it takes all.
    shut_in: Option<Box<Refusal>>,
    /// What to say if she forbids every bureau that she knows. Only a volunteer's sign can then name one to dial.
    nowhere_to_go: Option<Box<advice::Cause>>,
    /// The name of every bureau that she has heard of. Contacts leave out one that is down.
    pub names: BTreeSet<String>,
    /// The wait before a second circuit races the first.
    stagger: Duration,
    /// By [`Link`].
    lanes: [Lane; 2],
    /// When she began to dial, if no circuit has opened since.
    calling_since: Option<Stamp>,
    /// What a relay or an endpoint has said against her.
    trouble: Option<Refusal>,
    reach: Reach,
    /// Whether to ask for new contacts.
    pub stale: bool,
    /// Whether contacts were fetched since the client started.
    pub is_current: bool,
    /// Whether a relay of theirs has failed since that was last asked.
    pub has_dead_relay: bool,
    /// The longest RTT that the way of her latest circuit explains.
    pub usual_rtt: Duration,
    /// When they are renewed for their age alone. It is set once she can tell whether she has started in a crowd.
    pub renew_at: Option<Stamp>,
    /// When they may next be asked for.
    pub contacts_due: Option<Stamp>,
    /// When contacts came that name strangers, if she has yet to ask for their proof.
    pub unvouched_since: Option<Stamp>,
    /// Until when no further refusal is held back for them.
    sought_until: Stamp,
    /// Whether no circuit answered at the last turn.
    pub is_cut_off: bool,
    /// When one last began to answer after that.
    pub back_at: Stamp,
    /// For an instance that she does not know, while a circuit is open.
    search: Option<Box<RollCall>>,
}

impl Dialer {
    pub fn new(
        invited: Arc<Contacts>,
        cached: Option<Contacts>,
        hidden_from: Option<Hiding>,
        stagger: Duration,
    ) -> Self {
        let bureaus = cached.iter().flat_map(|cached| &cached.bureaus).chain(&invited.bureaus);
        let mut dialer = Self {
            names: bureaus.map(|bureau| bureau.name.clone()).collect(),
            only_invited: only_invited(&invited, cached.as_ref()),
            invited,
            cached,
            hidden_from,
            doors: Vec::new(),
            spares: None,
            shut_in: None,
            nowhere_to_go: None,
            stagger,
            lanes: Default::default(),
            calling_since: None,
            trouble: None,
            reach: Reach::default(),
            stale: false,
            is_current: false,
            has_dead_relay: false,
            usual_rtt: stagger,
            renew_at: None,
            contacts_due: None,
            unvouched_since: None,
            sought_until: Stamp::default(),
            is_cut_off: false,
            back_at: Stamp::default(),
            search: None,
        };
        dialer.find_doors();
        dialer
    }

    /// The snapshot that her invitation is from.
    pub fn invited_at(&self) -> u64 {
        self.invited.snapshot
    }

    pub fn is_door(&self, relay: &PublicKey) -> bool {
        self.doors.iter().any(|(door, _)| door.key == *relay)
    }

    pub fn hide_from(&mut self, hiding: Option<Hiding>) {
        (self.hidden_from, self.nowhere_to_go) = (hiding, None);
        self.outdate_calls();
        self.find_doors();
    }

    fn outdate_calls(&mut self) {
        let calls = self.lanes.iter_mut().map(|lane| &mut lane.roll_call).chain(self.search.as_deref_mut());
        calls.for_each(|calls| calls.is_outdated = true);
    }

    /// Takes the relays of her earlier plans.
    pub fn stand_by<'a>(&mut self, planned: impl Iterator<Item = &'a Entry> + Clone) {
        let policy = self.hidden_from.as_ref().map(|hiding| &hiding.policy);
        if outside(policy, self.volunteers()).len() < self.volunteers().count() {
            self.spares = Some(Contacts::naming(planned.filter(|relay| !relay.is_anchor())).into());
            self.find_doors();
        }
    }

    fn find_doors(&mut self) {
        let policy = self.hidden_from.as_ref().map(|hiding| &hiding.policy);
        let mut doors = outside(policy, self.volunteers());
        for spare in outside(policy, self.spares.iter().flat_map(|it| &it.volunteers).copied()) {
            if !doors.contains(&spare) && self.volunteers().all(|(known, _)| known.key != spare.0.key) {
                doors.push(spare);
            }
        }
        doors.truncate(self.volunteers().count());
        // Silence is no reason to yield: only by showing her address could she tell dead relays from a dead link.
        if doors.is_empty() && self.hidden_from.as_ref().is_some_and(|hiding| hiding.yields) {
            doors = self.volunteers().collect();
        }
        self.shut_in = policy.filter(|_| doors.is_empty()).map(|policy| self.why_shut_in(policy).into());
        self.doors = doors;
    }

    /// No other relay would help if she forbids every bureau too.
    fn why_shut_in(&self, policy: &Policy) -> Refusal {
        why_forbidden(self.bureaus(), policy).map_or(Refusal::OnlyForbiddenRelays, Into::into)
    }

    pub fn cache(&mut self, contacts: Contacts) {
        self.names.extend(contacts.bureaus.iter().map(|bureau| bureau.name.clone()));
        self.only_invited = only_invited(&self.invited, Some(&contacts));
        (self.cached, self.nowhere_to_go) = (Some(contacts), None);
        self.find_doors();
        (self.stale, self.is_current) = (false, true);
    }

    /// Asks for new contacts at once, unless she lately has for the same reason. Returns whether they are worth waiting for.
    pub fn seek_bureaus(&mut self, now: Stamp) -> bool {
        let seeks = self.sought_until <= now;
        if seeks {
            self.contacts_due.take_if(|_| !self.stale);
            (self.stale, self.sought_until) = (true, now + BETWEEN_SEARCHES);
        }
        seeks
    }

    /// `None` unless she knows each of their volunteers as one already, at that very address, and whose it is.
    pub fn operators_of(&self, contacts: &Contacts) -> Option<Operators> {
        let known = |named: &Contact| {
            self.operator(&named.0.key).filter(|_| self.lists().any(|list| list.volunteers.contains(named)))
        };
        contacts.volunteers.iter().map(|named| Some((named.0.key, known(named)?))).collect()
    }

    fn lists(&self) -> impl Iterator<Item = &Contacts> {
        self.cached.iter().chain([&*self.invited]).chain(self.spares.as_deref())
    }

    fn operator(&self, relay: &PublicKey) -> Option<u32> {
        self.lists().find_map(|list| list.operators.get(relay).copied())
    }

    /// Every known instance of every bureau, the latest word on each first.
    pub fn bureaus(&self) -> impl Iterator<Item = &Bureau> {
        let invited = self.only_invited.iter().map(|&place| &self.invited.bureaus[usize::from(place)]);
        self.cached.iter().flat_map(|cached| &cached.bureaus).chain(invited)
    }

    /// Gives another circuit time to open first, unless dialling has begun.
    pub fn defer(&mut self, until: Stamp) {
        for lane in self.lanes.iter_mut().filter(|lane| lane.attempts == 0) {
            (lane.next_at, lane.attempts) = (until, 1);
        }
    }

    /// Takes word that the circuit for which dialling was deferred has failed.
    pub fn resume(&mut self) {
        for lane in self.lanes.iter_mut().filter(|_| self.calling_since.is_none()) {
            (lane.next_at, lane.attempts) = Default::default();
        }
    }

    /// Forgets the failures of another network, and lets the next attempt be made at once.
    pub fn start_afresh(&mut self) {
        for lane in &mut self.lanes {
            (lane.next_at, lane.attempts, lane.penalties) = Default::default();
        }
        self.outdate_calls();
        (self.trouble, self.reach) = Default::default();
    }

    /// Puts the next attempt off.
    pub fn delay(&mut self, link: Link, by: Duration) {
        let lane = &mut self.lanes[link as usize];
        lane.next_at = lane.next_at + by;
    }

    /// Takes a datagram that is no circuit's.
    pub fn receive(&mut self, datagram: &[u8], now: Stamp) {
        self.search.iter_mut().for_each(|calls| _ = calls.receive(datagram, now));
        for lane in &mut self.lanes {
            if lane.roll_call.receive(datagram, now) {
                lane.next_at = Stamp::default();
            }
        }
    }

    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        self.lanes.iter_mut().for_each(|lane| lane.roll_call.transmit(now, out));
        self.search.iter_mut().for_each(|calls| calls.transmit(now, out));
    }

    /// The route to build now by this link, if one is due. `racing` are the relays of those that are being built by it.
    pub fn dial<'a>(
        &mut self,
        call: &Call,
        link: Link,
        racing: impl Iterator<Item = &'a [PublicKey]>,
        turn: &mut Turn,
    ) -> Option<Route> {
        let volunteers = of_family(self.doors.iter().copied(), call.ipv6_only);
        let (cached, lane) = (&self.cached, &mut self.lanes[link as usize]);
        lane.roll_call.advance(volunteers.map(|(relay, _)| (relay, is_outdated(cached, &relay.key))), link, turn);
        let hopeful = racing.filter(|relays| !relays.iter().any(|relay| lane.roll_call.is_absent(relay)));
        let is_clear = lane.roll_call.is_clear() || turn.reached(lane.last_dialled + SLOW_WAIT);
        // Silence is a dead relay's or a queue's. A challenge tells which, for a tenth of what another circuit costs.
        let sounds = link == Link::Udp && lane.attempts > 0 && lane.roll_call.may_sound();
        let is_due = hopeful.count() < RACERS && (is_clear || sounds) && turn.reached(lane.next_at);
        let asks = is_clear && (self.reach == Reach::AllRelays || self.nowhere_to_go.is_some());
        let found = asks.then(|| find_bureau(&mut lane.roll_call, cached, &self.invited, call, turn)).flatten();
        if !is_due && found.is_none() {
            return None;
        }
        let ranked = (call.bureaus)();
        let lane = &mut self.lanes[link as usize];
        let backed_off = turn.back_off(self.stagger * link.first_rtts(), lane.attempts as u32, LONGEST_WAIT);
        (lane.next_at, lane.last_dialled) = (backed_off, turn.now);
        lane.attempts += 1;
        self.calling_since.get_or_insert(turn.now);
        let hers = self.bureaus().filter(|bureau| ranked.contains(&bureau.peer.key));
        self.nowhere_to_go = why_forbidden(self.bureaus(), call.policy)
            .map(|of_all| why_forbidden(hers, call.policy).unwrap_or(of_all).into());
        self.stale |= found.is_some();
        let lane = &self.lanes[link as usize];
        let bureau = found.as_ref().or_else(|| self.destination(&ranked, call.policy, lane.attempts))?;
        let (relays, endpoint) = (self.draw(call, lane, bureau, &mut turn.shared.random)?, bureau.peer);
        let places = Vec::from_iter(call.from.into_iter().chain(relays.map(|it| it.1)).chain([bureau.place.centre]));
        let way_m: f64 = places.windows(2).map(|pair| pair[0].approx_distance_m(pair[1])).sum();
        let longer = 1.0 + STAGGER_PER_KM.mul_f64(way_m / 1e3).div_duration_f64(self.stagger.max(STAGGER_PER_KM));
        let wait = backed_off.at_least_since(turn.now);
        let lane = &mut self.lanes[link as usize];
        lane.next_at = turn.after(wait.mul_f64(longer).min(wait.max(LONGEST_WAIT)));
        self.usual_rtt = self.stagger.mul_f64(longer);
        if sounds {
            lane.roll_call.sound(relays[0].0, self.usual_rtt, turn);
            (lane.attempts, lane.next_at) = (lane.attempts - 1, turn.after(self.usual_rtt));
            return None;
        }
        Some(lane.take(relays, endpoint))
    }

    /// Asks her `entry` and a few other volunteers for an instance that is new to her, and gives the route to one.
    pub fn search(&mut self, call: &Call, entry: Peer, link: Link, turn: &mut Turn) -> Option<Route> {
        let others = of_family(self.doors.iter().copied(), call.ipv6_only).map(|(relay, _)| relay);
        // One who has used no snapshot needs several answers.
        let count = if call.newest_used == 0 { 3 * SEARCHED } else { SEARCHED };
        let asked = [entry].into_iter().chain(others.filter(|relay| relay.key != entry.key).take(count));
        let calls = self.search.get_or_insert_default();
        calls.advance(asked.map(|relay| (relay, false)), link, turn);
        let found = find_bureau(calls, &self.cached, &self.invited, call, turn)?;
        let route = self.draw(call, &self.lanes[link as usize], &found, &mut turn.shared.random)?;
        Some(self.lanes[link as usize].take(route, found.peer))
    }

    pub fn end_search(&mut self, turn: &mut Turn) {
        self.search.take().into_iter().for_each(|mut calls| calls.end(turn));
    }

    /// The instance for this attempt. Bureaus take turns, since all the instances of one may have died together.
    fn destination(&self, ranked: &[PublicKey], policy: &Policy, attempts: usize) -> Option<&Bureau> {
        let ranks: HashMap<&PublicKey, usize> = ranked.iter().zip(0..).collect();
        let (mut wanted, others): (Vec<_>, Vec<_>) = self.bureaus().partition(|it| ranks.contains_key(&it.peer.key));
        wanted.sort_by_cached_key(|it| ranks[&it.peer.key]);
        let is_allowed = |bureau: &&Bureau| !is_forbidden(bureau, policy);
        let (mut bureaus, turn) = match attempts / ELSEWHERE_EVERY {
            _ if !wanted.iter().any(is_allowed) => (others, attempts - 1),
            _ if !others.iter().any(is_allowed) => (wanted, attempts - 1),
            round if attempts.is_multiple_of(ELSEWHERE_EVERY) => (others, round - 1),
            round => (wanted, attempts - 1 - round),
        };
        let unlisted = self.only_invited.iter().filter(|_| self.cached.is_some());
        let unlisted = HashSet::from_iter(unlisted.map(|&place| self.invited.bureaus[usize::from(place)].peer.key));
        let mut taken = HashMap::<&str, usize>::default();
        bureaus.sort_by_cached_key(|bureau| {
            (
                unlisted.contains(&bureau.peer.key),
                *taken.entry(&bureau.name).and_modify(|count| *count += 1).or_default(),
            )
        });
        let allowed = Vec::from_iter(bureaus.into_iter().filter(is_allowed).take(turn + 1));
        allowed.get(turn.checked_rem(allowed.len())?).copied()
    }

    /// Three relays that lie near the way, in order along it. If fewer are known, the last of them is used again.
    fn draw(
        &self,
        call: &Call,
        lane: &Lane,
        bureau: &Bureau,
        random: &mut impl Rng,
    ) -> Option<[Contact; LEAST_RELAYS]> {
        let to = bureau.place.centre;
        let from = call.from.unwrap_or(to);
        let regions = Borders::current().regions(call.policy).ok();
        let mut cost_m = |&(peer, place): &Contact| {
            let penalty_m = lane.penalties.iter().find(|(key, _)| *key == peer.key).map_or(0.0, |known| known.1);
            let way_m = from.approx_distance_m(place) + place.approx_distance_m(to);
            let outdated_m = f64::from(is_outdated(&self.cached, &peer.key)) * OUTDATED_M;
            (way_m + penalty_m + outdated_m + random.random_range(0.0..CHANCE_M)) as u64
        };
        let is_shunned = |place: Point| {
            regions.as_ref().is_some_and(|regions| regions.touches(place.into()))
                || call.suspects.is_some_and(|suspects| suspects.are_near(place))
        };
        let entries = of_family(self.doors.iter().copied(), call.ipv6_only)
            .filter(|(relay, _)| !lane.roll_call.is_absent(&relay.key))
            .filter(|(relay, _)| lane.roll_call.is_present(&relay.key) || !lane.roll_call.is_answered())
            .map(|relay| (cost_m(&relay) + from.approx_distance_m(relay.1) as u64 / 2, relay));
        let entry = cheapest_first(entries.collect(), is_shunned).next()?;
        // Beyond the entry, relays reach each other in the family that the cooperative uses.
        let mut relays: Vec<_> = of_family(self.volunteers(), bureau.peer.address.is_ipv6()).collect();
        relays.extend(known(&self.cached, &self.invited, |contacts| &contacts.landmarks));
        relays.retain(|(relay, _)| relay.key != entry.0.key && !lane.roll_call.is_absent(&relay.key));
        let costs = relays.into_iter().map(|relay| (cost_m(&relay), relay)).collect();
        let (mut seen, mut taken) = (BTreeSet::new(), BTreeSet::from_iter(self.operator(&entry.0.key)));
        let mut relays: Vec<_> = cheapest_first(costs, is_shunned)
            .filter(|(relay, _)| seen.insert(relay.key))
            .filter(|(relay, _)| self.operator(&relay.key).is_none_or(|operator| taken.insert(operator)))
            .take(LEAST_RELAYS - 1)
            .collect();
        relays.sort_by_key(|(_, place)| from.approx_distance_m(*place) as u64);
        Some([&entry, relays.first().unwrap_or(&entry), relays.last().unwrap_or(&entry)].map(|relay| *relay))
    }

    /// Takes word that a circuit has opened.
    pub fn connected(&mut self, turn: &mut Turn) {
        for lane in &mut self.lanes {
            lane.roll_call.end(turn);
            lane.penalties.retain(|(_, penalty_m)| *penalty_m >= SHUNNED_M);
            lane.attempts = 0;
        }
        (self.calling_since, self.trouble, self.reach, self.nowhere_to_go) = (None, None, Reach::Unknown, None);
    }

    /// Whether she only asks for a sign, and no volunteer has answered by UDP. No circuit can then show that UDP is blocked.
    pub fn asks_in_vain(&self, now: Stamp) -> bool {
        let calls = &self.lanes[Link::Udp as usize].roll_call;
        self.nowhere_to_go.is_some() && calls.has_tried(now) && !calls.is_answered()
    }

    /// The cause, if she forbids every bureau that she knows, and volunteers have had their time to name another.
    pub fn has_nowhere_to_go(&self, turn: &mut Turn) -> Option<Refusal> {
        let cause = self.nowhere_to_go.as_deref()?;
        self.lanes.iter().any(|lane| lane.roll_call.has_had_directions(turn)).then(|| cause.clone().into())
    }

    pub fn may_meet_queues(&self, link: Link) -> bool {
        self.lanes[link as usize].roll_call.may_meet_queues()
    }

    /// Whether volunteers have answered only late, since a circuit was last open.
    pub fn had_only_late_answers(&self) -> bool {
        self.lanes.iter().any(|lane| lane.roll_call.was_late) && !self.had_quick_answer()
    }

    /// Whether any volunteer answered at once, since a circuit was last open.
    pub fn had_quick_answer(&self) -> bool {
        self.lanes.iter().any(|lane| lane.roll_call.was_quick)
    }

    /// Whether an endpoint has turned her key away, which it does only on the directory's word.
    pub fn is_turned_away(&self) -> bool {
        self.trouble == Some(Refusal::Dismissed(Dismissal::NotEnrolled))
    }

    /// Takes the end of a bootstrap circuit.
    pub fn failed(&mut self, link: Link, relays: &[PublicKey], ending: &Ending) {
        let lane = &mut self.lanes[link as usize];
        match *ending {
            Ending::Hop { hop, cause } => {
                self.reach = self.reach.max(match (hop, cause) {
                    (0, Cause::Silent) if link == Link::Udp && lane.roll_call.is_present(&relays[0]) => {
                        Reach::ShortPackets
                    }
                    (0, Cause::Silent) => Reach::Unknown,
                    _ if hop < relays.len() => Reach::SomeRelays,
                    _ => Reach::AllRelays,
                });
                if let Some(relay) = relays.get(hop) {
                    lane.penalise(*relay, SHUNNED_M);
                    lane.roll_call.doubt(relay);
                    self.has_dead_relay = true;
                } else {
                    self.stale = true;
                }
                self.trouble = self.trouble.take().or(match cause {
                    Cause::Older => Some(Refusal::RelayVersion(Mismatch::Older)),
                    Cause::Newer => Some(Refusal::RelayVersion(Mismatch::Newer)),
                    _ => None,
                });
            }
            Ending::Endpoint { .. } => {
                // One that was revoked may turn her away for ever.
                self.reach = Reach::AllRelays;
                self.trouble = dismissal(ending).map(Refusal::Dismissed).or(self.trouble.take());
            }
            Ending::Idle | Ending::Local => {}
        }
    }

    fn volunteers(&self) -> impl Iterator<Item = Contact> {
        known(&self.cached, &self.invited, |contacts| &contacts.volunteers)
    }

    /// The cause, if she knows no volunteer that she may call in her family of addresses.
    pub fn out_of_reach(&self, ipv6_only: bool) -> Option<Refusal> {
        let knows = |ipv6| of_family(self.doors.iter().copied(), ipv6).next().is_some();
        (!knows(ipv6_only)).then(|| match ipv6_only {
            _ if self.volunteers().next().is_none() => Refusal::NoVolunteerKnown,
            _ if let Some(cause) = &self.shut_in => Refusal::clone(cause),
            true => Refusal::NoIpv6Relay,
            false => Refusal::NoIpv6Route,
        })
    }

    /// Why no circuit is open, once she can tell. One lost circuit must not pass for silence.
    pub fn trouble(&self, ipv6_only: bool, now: Stamp) -> Option<Refusal> {
        let is_heard = |lane: &&Lane| lane.roll_call.is_answered() && !lane.roll_call.has_fallen_silent();
        let calls = &self.lanes.iter().find(is_heard).unwrap_or(&self.lanes[0]).roll_call;
        let silence = match self.reach {
            _ if calls.has_fallen_silent() => Refusal::NoRelayAnswers,
            _ if calls.may_be_back(now) => Refusal::NoCircuit,
            // On such a link any hop can seem silent.
            _ if calls.is_answered() && !calls.is_clear() => Refusal::RelaysAnswerLate,
            Reach::AllRelays => Refusal::BureauSilent,
            Reach::Unknown if !calls.is_answered() => Refusal::NoRelayAnswers,
            _ if !calls.was_quick => Refusal::RelaysAnswerLate,
            Reach::ShortPackets => Refusal::OnlyShortPackets,
            Reach::Unknown | Reach::SomeRelays => Refusal::NoCircuit,
        };
        // Without a volunteer she cannot learn of another bureau, so that comes first.
        let forbidden = self.nowhere_to_go.as_deref().filter(|_| calls.is_answered()).cloned().map(Refusal::from);
        self.out_of_reach(ipv6_only).or(self.trouble.clone()).or(forbidden).or(calls.has_tried(now).then_some(silence))
    }
}

/// Relays by their costs, with [`SHUNNED_M`] added where that is due. It takes a search of the borders to tell, so that is
/// asked only of those that would come next.
fn cheapest_first(costs: Vec<(u64, Contact)>, is_shunned: impl Fn(Point) -> bool) -> impl Iterator<Item = Contact> {
    let mut queue = BinaryHeap::from_iter(costs.iter().enumerate().map(|(at, it)| Reverse((it.0, at, false))));
    std::iter::from_fn(move || {
        loop {
            let Reverse((cost_m, at, is_added)) = queue.pop()?;
            let (_, relay) = costs[at];
            if is_added || !is_shunned(relay.1) {
                return Some(relay);
            }
            queue.push(Reverse((cost_m + SHUNNED_M as u64, at, true)));
        }
    })
}

fn only_invited(invited: &Contacts, cached: Option<&Contacts>) -> Vec<u16> {
    let known = HashSet::from_iter(cached.iter().flat_map(|cached| &cached.bureaus).map(|bureau| bureau.peer.key));
    invited.bureaus.iter().zip(0..).filter(|(bureau, _)| !known.contains(&bureau.peer.key)).map(|it| it.1).collect()
}

/// An instance that is new to her, if a volunteer has just named one.
fn find_bureau(
    calls: &mut RollCall,
    cached: &Option<Contacts>,
    invited: &Contacts,
    call: &Call,
    turn: &mut Turn,
) -> Option<Bureau> {
    let known = cached.iter().chain([invited]).flat_map(|contacts| &contacts.bureaus);
    // One that she knows with a disc that she forbids may have been surveyed since.
    let is_known = |named: &Bureau| {
        let latest = known.clone().find(|it| it.peer.key == named.peer.key);
        latest.is_some_and(|latest| latest.peer == named.peer && !is_forbidden(latest, call.policy))
    };
    let is_of_no_use =
        |snapshot, named: &Bureau| snapshot < invited.snapshot || is_known(named) || is_forbidden(named, call.policy);
    calls.find_bureau(call.newest_used, is_of_no_use, turn)
}

/// The relays that claim to be in none of the policy's regions.
pub fn outside(policy: Option<&Policy>, relays: impl Iterator<Item = Contact>) -> Vec<Contact> {
    let regions = policy.and_then(|policy| Borders::current().regions(policy).ok());
    relays.filter(|&(_, place)| regions.as_ref().is_none_or(|regions| !regions.touches(place.into()))).collect()
}

/// Those that have an address of one family.
fn of_family(relays: impl Iterator<Item = Contact>, ipv6: bool) -> impl Iterator<Item = Contact> {
    relays.filter(move |(relay, _)| relay.address.is_ipv6() == ipv6)
}

/// The relays of one kind. If the cached contacts name a relay, theirs is the last word on it.
fn known<'a>(
    cached: &'a Option<Contacts>,
    invited: &'a Contacts,
    kind: fn(&Contacts) -> &Vec<Contact>,
) -> impl Iterator<Item = Contact> + 'a {
    let is_new = move |(relay, _): &&Contact| cached.is_none() || is_outdated(cached, &relay.key);
    cached.iter().flat_map(kind).chain(kind(invited).iter().filter(is_new)).copied()
}

/// Whether she has had contacts since her invitation, and they do not name this relay.
fn is_outdated(cached: &Option<Contacts>, relay: &PublicKey) -> bool {
    cached.as_ref().is_some_and(|it| it.volunteers.iter().chain(&it.landmarks).all(|(known, _)| known.key != *relay))
}

pub fn dismissal(ending: &Ending) -> Option<Dismissal> {
    match ending {
        Ending::Endpoint { reason } => wire::read(reason).ok(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use alibi_proof::Disc;

    use super::*;

    fn paris_and_nairobi() -> [Bureau; 2] {
        [(1, "48.85,2.35"), (2, "-1.29,36.82")].map(|(number, place)| Bureau {
            name: place.into(),
            peer: Peer { key: PublicKey([number; 32]), address: ([192, 0, 2, number], 7400).into() },
            place: Disc::new(place.parse().unwrap(), 0),
        })
    }

    fn dialled_avoiding_kenya(known: &[Bureau], bureaus: &[PublicKey]) -> Vec<Option<Bureau>> {
        let policy = &Policy::new(["KE".parse().unwrap()], false);
        let contacts = Contacts { bureaus: known.to_vec(), ..Contacts::naming([].iter()) };
        let dialer = Dialer::new(contacts.into(), None, None, STAGGER);
        (1..20).map(|attempts| dialer.destination(bureaus, policy, attempts).cloned()).collect()
    }

    #[test]
    fn a_bureau_in_a_forbidden_country_is_passed_over() {
        let both @ [paris, nairobi] = &paris_and_nairobi();
        let keys = [paris.peer.key, nairobi.peer.key];
        for bureaus in [&keys[..1], &keys] {
            dialled_avoiding_kenya(both, bureaus).iter().for_each(|it| assert_eq!(it.as_ref(), Some(paris)));
        }
    }

    #[test]
    fn no_bureau_is_dialled_if_she_forbids_all_that_she_knows() {
        assert!(dialled_avoiding_kenya(&paris_and_nairobi()[1..], &[]).iter().all(Option::is_none));
    }
}
