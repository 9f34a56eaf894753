//! A session's counts of Unproved round trips, which stop circuits (P6) or end the session. An upload's pieces
//! [rest](crate::rests) them instead.

use std::time::Duration;

use alibi_base::planted::{Fault, planted};
use alibi_base::{Hash, PublicKey, Stamp};
use alibi_onion::{ClientCircuit, LinkId};
use alibi_proof::{Reason, Timings};
use alibi_protocol::advice::{Hops, RelayId};
use foldhash::{HashMap, HashSet};

use crate::course::Course;
use crate::flight::InFlight;
use crate::rests::{Place, Rest, Rests};

/// The Unproved round trips that one circuit is allowed, unless the reporter says otherwise.
pub const DEFAULT_MAX_UNPROVED: u32 = 3;
/// The parts of one Unproved round trip. Most numbers of cells divide a tenth of it.
const WHOLE: u64 = 10 * CREDIT;
const CREDIT: u64 = 720_720 * 8;
/// Counts fade while two circuits have been stopped within this time.
const FADING: Duration = Duration::from_secs(600);
/// A count that has not risen for this long is packed.
const IDLE: Duration = Duration::from_secs(60);
/// The rises that a count remembers. A verdict that so many have overtaken earns nothing.
const RISES: usize = 16;

pub struct Counts {
    /// The reporter's limits, for a circuit and for the session.
    max_unproved: Option<u32>,
    stop_after: Option<u32>,
    never_twice: bool,
    /// By [`name`].
    circuits: HashMap<RelayId, Count>,
    /// The rest of them, in the order of their names, and when the last of those rose.
    packed: Vec<Packed>,
    packed_rose: Stamp,
    /// Of a stopped circuit, only this is kept once its round trips have ended.
    stopped: HashSet<RelayId>,
    /// Of the circuits that have carried a piece, and are not stopped.
    rests: HashMap<RelayId, Rests>,
    any_faded: bool,
    /// The last two stops, the latest first.
    stops: [Option<Stamp>; 2],
    unproved: u32,
    /// Why the latest Unproved round trip was.
    last_reason: Reason,
}

/// One circuit has not passed its count, and would not even if the round trips that are in doubt were Unproved.
#[derive(Debug, Clone, Copy)]
pub struct Carrying(pub(crate) LinkId);

#[derive(Default)]
struct Count {
    parts: u64,
    /// Whether `parts` may be above what the rule gives, which happens where the order or size of round trips was not
    /// known in time. Such a count stops its circuit early, and so that stop must not make others fade.
    rounded_up: bool,
    /// All that has ever been taken off.
    faded: u64,
    /// The cells of its largest Unproved round trip, and a guess at those whose replies are still to come.
    largest: u32,
    unfinished: u32,
    guessed: u32,
    /// The latest first.
    rose: [Rise; RISES],
    /// Whether its circuit is stopped only unless late verdicts bring every peak within the limit.
    is_undecided: bool,
    /// The [`order`] of its relays, and whether another shares the count, which then never fades.
    order: Option<u32>,
    mixed: bool,
}

/// An Unproved round trip, and its count's parts just before and just after it.
#[derive(Default, Clone, Copy)]
struct Rise {
    at: Stamp,
    before: u64,
    peak: u64,
}

/// A count with no round trip under way. A session keeps one for each circuit that it has left unstopped.
struct Packed {
    name: RelayId,
    parts: u32,
    order: u32,
    largest: u16,
    rounded_up: bool,
    has_faded: bool,
    mixed: bool,
}

/// An Unproved round trip that was counted before it ended.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Counted {
    /// `None` for a piece that is no part of the count.
    faded: Option<u64>,
}

/// Neither a rebuild nor another order of the relays starts a new count. A session keeps every count, so names are
/// short: two circuits that shared one would only stop sooner.
fn name(relays: &[PublicKey]) -> RelayId {
    RelayId::of_circuit(&Hops::from_iter(relays.iter().map(RelayId::from)))
}

/// Tells apart the circuits of one name.
fn order(relays: &[PublicKey]) -> u32 {
    u32::from_le_bytes(*Hash::of("alibi order", &relays).0.first_chunk().expect("a hash is longer"))
}

impl Count {
    fn give_back(&mut self, parts: u64) {
        self.parts += parts;
        self.rose.iter_mut().for_each(|rise| rise.peak += parts);
        self.rounded_up |= parts > 0;
    }

    fn pack(&self, name: RelayId) -> Option<Packed> {
        let (parts, largest) = (self.parts.try_into().ok()?, self.largest.try_into().ok()?);
        let (order, rounded_up, has_faded, mixed) = (self.order?, self.rounded_up, self.faded > 0, self.mixed);
        (self.unfinished == 0).then_some(Packed { name, parts, order, largest, rounded_up, has_faded, mixed })
    }

    /// Of what has faded, only one round trip's credit can still be taken back.
    fn unpack(Packed { parts, order, largest, rounded_up, has_faded, mixed, .. }: Packed, rose: Stamp) -> Self {
        let (parts, largest, faded) = (parts.into(), largest.into(), CREDIT * u64::from(has_faded));
        let rose = [Rise { at: rose, ..Rise::default() }; _];
        Self { parts, rounded_up, faded, largest, rose, order: Some(order), mixed, ..Self::default() }
    }
}

impl Counts {
    pub fn new(max_unproved: Option<u32>, stop_after: Option<u32>) -> Self {
        Self {
            max_unproved,
            stop_after,
            never_twice: false,
            circuits: HashMap::default(),
            packed: Vec::new(),
            packed_rose: Stamp::default(),
            stopped: HashSet::default(),
            rests: HashMap::default(),
            any_faded: false,
            stops: [None; 2],
            unproved: 0,
            last_reason: Reason::TimedOut,
        }
    }

    /// A new session keeps the counts, which only stops circuits sooner, but must see two stops of its own to fade.
    pub fn new_session(&mut self) {
        self.stops = [None; 2];
        self.circuits.values_mut().for_each(|count| count.rounded_up = true);
        self.packed.iter_mut().for_each(|count| count.rounded_up = true);
    }

    /// Packs the counts that are idle.
    pub fn give_back_room(&mut self, now: Stamp) {
        let known = self.packed.len();
        self.circuits.retain(|&name, count| {
            let idle = count.pack(name).filter(|_| now.at_least_since(count.rose[0].at) >= IDLE);
            let Some(packed) = idle else { return true };
            self.packed.push(packed);
            self.packed_rose = self.packed_rose.max(count.rose[0].at);
            false
        });
        if self.packed.len() > known {
            self.packed.sort_by_key(|packed| packed.name);
            self.packed.shrink_to_fit();
        }
        self.circuits.shrink_to_fit();
        self.rests.retain(|name, _| !self.stopped.contains(name));
    }

    fn unpack(&mut self, name: RelayId) {
        if let Ok(place) = self.packed.binary_search_by_key(&name, |packed| packed.name) {
            self.circuits.insert(name, Count::unpack(self.packed.remove(place), self.packed_rose));
        }
    }

    fn count(&mut self, relays: &[PublicKey]) -> &mut Count {
        self.unpack(name(relays));
        self.circuits.entry(name(relays)).or_default()
    }

    /// Whether a count has faded, in a session that has not asked for never-twice.
    pub fn has_faded(&self) -> bool {
        !self.never_twice && self.any_faded
    }

    /// From now on no count fades.
    pub fn ask_never_twice(&mut self) {
        self.never_twice = true;
    }

    /// Takes limits that she has set since. A circuit that is past the new one is stopped.
    pub fn limit(&mut self, max_unproved: Option<u32>, stop_after: Option<u32>) {
        (self.max_unproved, self.stop_after) = (max_unproved, stop_after);
        let open = self.circuits.iter().map(|(name, count)| (*name, count.parts));
        let (all, most) = (open.chain(self.packed.iter().map(|it| (it.name, it.parts.into()))), self.most_parts());
        self.stopped.extend(all.filter(|(_, parts)| *parts > most).map(|(name, _)| name));
    }

    /// Whether all the relays of a stopped circuit are among these. More relays beside them make no new circuit.
    pub fn has_stopped(&self, relays: &[PublicKey]) -> bool {
        let has_any = |relays: Hops<RelayId>| {
            let mut names = RelayId::of_circuits_among(&relays).chain([RelayId::of_circuit(&relays)]);
            names.any(|circuit| self.stopped.contains(&circuit))
        };
        !self.stopped.is_empty()
            && has_any(relays.iter().map(RelayId::from).collect())
            && !planted(Fault::PayloadAfterCount)
    }

    /// The session's Unproved round trips, if it has had all that she allows it.
    pub fn spent(&self) -> Option<u32> {
        self.stop_after.filter(|most| self.unproved >= *most).map(|_| self.unproved)
    }

    /// Why the latest Unproved round trip was.
    pub fn last_reason(&self) -> Reason {
        self.last_reason
    }

    /// Whether she has set a count of her own, or asked for never-twice.
    pub fn is_strict(&self) -> bool {
        self.max_unproved.or(self.stop_after).is_some() || self.never_twice
    }

    /// `flights` are all of the circuit's.
    pub fn carrying<'a>(
        &self,
        course: &Course,
        wire: &ClientCircuit,
        flights: impl Iterator<Item = &'a InFlight>,
        now: Stamp,
    ) -> Option<Carrying> {
        let in_doubt = flights.filter(|flight| flight.is_in_doubt(self.is_strict(), wire, now));
        let (in_doubt, relays) = (Vec::from_iter(in_doubt.map(InFlight::place)), course.context().relays());
        let counted = in_doubt.iter().filter(|place| !self.only_rests(**place)).count();
        let is_allowed = !self.has_stopped(relays)
            && self.spent().is_none()
            && self.has_room_for(relays, counted)
            && self.rests(relays).is_none_or(|rests| rests.carries(in_doubt.into_iter().flatten()));
        is_allowed.then_some(Carrying(course.link))
    }

    /// Whether an Unproved piece is left out of its circuit's count.
    fn pieces_rest(&self) -> bool {
        (self.max_unproved.is_none() || planted(Fault::RestUnderHerCount))
            && (self.stop_after.is_none() || planted(Fault::RestUnderStopAfter))
            && (!self.never_twice || planted(Fault::RestUnderNeverTwice))
    }

    fn only_rests(&self, place: Option<Place>) -> bool {
        place.is_some_and(Place::is_piece) && self.pieces_rest()
    }

    fn rests(&self, relays: &[PublicKey]) -> Option<&Rests> {
        (!self.rests.is_empty()).then(|| self.rests.get(&name(relays)))?
    }

    fn rests_mut(&mut self, relays: &[PublicKey]) -> Option<&mut Rests> {
        (!self.rests.is_empty()).then(|| self.rests.get_mut(&name(relays)))?
    }

    /// Takes a round trip as it leaves. It has a place once its circuit has carried a piece that may rest it.
    pub(crate) fn sent(&mut self, relays: &[PublicKey], is_piece: bool) -> Option<Place> {
        if (is_piece || planted(Fault::AllArePieces)) && self.pieces_rest() {
            return Some(self.rests.entry(name(relays)).or_default().sent(true));
        }
        self.rests_mut(relays).map(|rests| rests.sent(false))
    }

    /// Whether any circuit may have to rest.
    pub fn has_sent_pieces(&self) -> bool {
        !self.rests.is_empty()
    }

    /// Whether the caller must tell the endpoint to stop, reset any TCP connection, and then [begin](Self::begin_rest) a rest.
    pub fn is_rest_due(&self, relays: &[PublicKey]) -> bool {
        self.rests(relays).is_some_and(Rests::is_due)
    }

    pub fn begin_rest(&mut self, relays: &[PublicKey]) -> Option<Rest> {
        let rest = self.rests_mut(relays).filter(|rests| rests.is_due())?.begin();
        if rest == Rest::Final {
            self.stopped.insert(name(relays));
            self.circuits.entry(name(relays)).and_modify(|count| count.is_undecided = false);
        }
        Some(rest)
    }

    /// How many more probes in a row must be in time, if the circuit rests.
    pub fn probes_wanted(&self, relays: &[PublicKey]) -> Option<u32> {
        self.rests(relays)?.probes_wanted()
    }

    /// Takes a probe that left after the circuit's rest began, and returns whether it was in time. One that is lost or
    /// overdue has no timings, and breaks the row as a late one does.
    pub fn probed(&mut self, course: &Course, timings: Option<&Timings>) -> bool {
        let is_in_time = timings.is_some_and(|timings| course.terms().judge(timings, 0).is_proved());
        self.rests_mut(course.context().relays()).into_iter().for_each(|rests| rests.probed(is_in_time));
        is_in_time
    }

    /// Counts a round trip that has left, and is likely to have so many cells. Call [`Self::trip_ended`] once that is known.
    pub(crate) fn trip_unproved(
        &mut self,
        relays: &[PublicKey],
        place: Option<Place>,
        reason: Reason,
        cells: u32,
        now: Stamp,
    ) -> Counted {
        self.rests_mut(relays).zip(place).into_iter().for_each(|(rests, place)| rests.unproved(place, cells));
        // Only a count of her own stops a circuit that is to prove nothing.
        if !self.only_rests(place) && (reason != Reason::SentAnyway || self.max_unproved.is_some()) {
            return self.unproved(relays, reason, cells, now);
        }
        (self.unproved, self.last_reason) = (self.unproved.saturating_add(1), reason);
        Counted { faded: None }
    }

    pub(crate) fn trip_ended(
        &mut self,
        relays: &[PublicKey],
        place: Option<Place>,
        counted: Counted,
        cells: u32,
        now: Stamp,
    ) {
        self.rests_mut(relays).zip(place).into_iter().for_each(|(rests, place)| rests.measured(place, cells));
        self.ended(relays, counted, cells, now);
    }

    pub(crate) fn trip_proved(&mut self, relays: &[PublicKey], place: Option<Place>, cells: u32, replied: Stamp) {
        self.rests_mut(relays).zip(place).into_iter().for_each(|(rests, place)| rests.proved(place));
        self.proved(relays, cells, replied);
    }

    /// Whether payload could still leave on a circuit after so many more Unproved round trips.
    pub fn has_room_for(&self, relays: &[PublicKey], more: usize) -> bool {
        if more == 0 || planted(Fault::PayloadAfterCount) {
            return true;
        }
        let packed = self.packed.binary_search_by_key(&name(relays), |packed| packed.name);
        let packed = packed.map_or(0, |place| self.packed[place].parts.into());
        let parts = self.circuits.get(&name(relays)).map_or(packed, |count| count.parts);
        parts + more as u64 * WHOLE <= self.most_parts()
            && self.stop_after.is_none_or(|most| self.unproved as usize + more < most as usize)
    }

    fn most_parts(&self) -> u64 {
        u64::from(self.max_unproved.unwrap_or(DEFAULT_MAX_UNPROVED)) * WHOLE
    }

    fn unproved(&mut self, relays: &[PublicKey], reason: Reason, cells: u32, now: Stamp) -> Counted {
        (self.unproved, self.last_reason) = (self.unproved.saturating_add(1), reason);
        let (most, count) = (self.most_parts(), self.count(relays));
        count.rose.rotate_right(1);
        // No verdict can lower a peak that is forgotten.
        count.is_undecided &= count.rose[0].peak <= most;
        count.rose[0] = Rise { at: now, before: count.parts, peak: count.parts + WHOLE };
        count.parts += WHOLE;
        count.mixed |= count.order.replace(order(relays)).is_some_and(|last| Some(last) != count.order);
        count.rounded_up |= count.mixed;
        (count.unfinished, count.guessed) = (count.unfinished + 1, count.guessed.max(cells));
        let counted = Counted { faded: Some(count.faded) };
        self.check(relays, now);
        counted
    }

    fn ended(&mut self, relays: &[PublicKey], counted: Counted, cells: u32, now: Stamp) {
        let Some(faded) = counted.faded else { return };
        let count = self.count(relays);
        if cells > count.largest.max(count.guessed) {
            count.give_back(count.faded - faded);
        }
        (count.largest, count.unfinished) = (count.largest.max(cells), count.unfinished.saturating_sub(1));
        count.guessed = if count.unfinished > 0 { count.guessed } else { 0 };
        self.check(relays, now);
    }

    /// Counts a round trip that the client took for Proved, and the log did not.
    pub fn overruled(&mut self, relays: &[PublicKey], reason: Reason, cells: u32, now: Stamp) {
        let count = self.count(relays);
        count.give_back(count.faded.min(CREDIT));
        let counted = self.unproved(relays, reason, cells, now);
        self.ended(relays, counted, cells, now);
    }

    fn check(&mut self, relays: &[PublicKey], now: Stamp) {
        let (circuit, most, fades) = (name(relays), self.most_parts(), self.fades(now));
        let count = self.circuits.entry(circuit).or_default();
        if count.parts > most && self.stopped.insert(circuit) {
            count.is_undecided = count.rounded_up && fades;
            if !count.rounded_up {
                self.stops = [Some(now), self.stops[0]];
            }
        }
        self.tidy(circuit);
    }

    fn tidy(&mut self, circuit: RelayId) {
        let count = &self.circuits[&circuit];
        if count.unfinished == 0 && !count.is_undecided && self.stopped.contains(&circuit) {
            self.circuits.remove(&circuit);
        }
    }

    fn fades(&self, at: Stamp) -> bool {
        self.max_unproved.is_none()
            && !self.never_twice
            && self.stops[1].is_some_and(|stop| at.at_most_since(stop) < FADING)
    }

    /// Whether verdicts on the `replies` that have come may yet show that a stopped circuit never passed its count.
    /// If not, its stop is final.
    pub fn awaits_verdicts(&mut self, relays: &[PublicKey], mut replies: impl Iterator<Item = Stamp>) -> bool {
        let most = self.most_parts();
        let Some(count) = self.circuits.get_mut(&name(relays)) else { return false };
        let passed = count.rose.iter().rposition(|rise| rise.peak > most);
        // Four in a row pass the count, whatever came before them.
        let four = passed.and_then(|last| count.rose.get(last..=last + DEFAULT_MAX_UNPROVED as usize));
        count.is_undecided &=
            matches!(four, Some([last, .., first]) if replies.any(|replied| first.at < replied && replied < last.at));
        let is_undecided = count.is_undecided;
        self.tidy(name(relays));
        is_undecided
    }

    /// Takes a Proved round trip, whose reply came at `replied`.
    ///
    /// Its credit belongs to that moment, although under `echo` its verdict comes later. Each round trip that was counted
    /// since stays whole, so the credit passes it only as far as the count was above zero before it. The count and its peaks
    /// are thus never below what they would be had every verdict come at once.
    fn proved(&mut self, relays: &[PublicKey], cells: u32, replied: Stamp) {
        if !self.fades(replied) {
            return;
        }
        let (circuit, most) = (name(relays), self.most_parts());
        self.unpack(circuit);
        let Some(count) = self.circuits.get_mut(&circuit).filter(|count| count.parts > 0) else { return };
        if count.mixed || count.order != Some(order(relays)) {
            return;
        }
        // Where the order is not sure, a reply earns nothing against a rise, and does not lower its peak either.
        let is_before = |one: Stamp, other: Stamp| other.at_least_since(one).as_micros() > 0;
        let since = count.rose.iter().rposition(|rise| !is_before(rise.at, replied)).map_or(0, |first| first + 1);
        count.rounded_up |= since > 0;
        if since == RISES || self.stops[0].is_some_and(|stop| !is_before(stop, replied)) {
            return count.rounded_up = true;
        }
        let largest = u64::from(count.largest.max(count.guessed).max(cells));
        let owed = count.rose[..since].last().map_or(count.parts, |first| first.before);
        let earned = (CREDIT * u64::from(cells) / largest).min(owed);
        let mut credit = earned;
        for rise in count.rose[..since].iter_mut().rev() {
            credit = credit.min(rise.before);
            rise.before -= credit;
            rise.peak -= credit * u64::from(is_before(replied, rise.at));
        }
        let guessed = count.guessed > count.largest.max(cells);
        count.rounded_up |= guessed || !(CREDIT * u64::from(cells)).is_multiple_of(largest);
        (count.parts, count.faded) = (count.parts.saturating_sub(credit), count.faded + earned);
        count.rounded_up &= count.parts > 0;
        self.any_faded |= earned > 0;
        if count.is_undecided && count.parts <= most && count.rose.iter().all(|rise| rise.peak <= most) {
            count.is_undecided = false;
            self.stopped.remove(&circuit);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn more_relays_beside_those_of_a_stopped_circuit_make_no_new_one() {
        let relays = |numbers: &[u8]| Vec::from_iter(numbers.iter().map(|it| PublicKey(Hash::of("test", it).0)));
        let mut counts = Counts::new(Some(0), None);
        counts.overruled(&relays(&[1, 2, 3]), Reason::TooSlow, 1, Stamp::default());
        assert!(counts.has_stopped(&relays(&[1, 4, 2, 5, 3])) && !counts.has_stopped(&relays(&[1, 4, 2, 5])));
    }

    #[test]
    fn packed_counts_stop_each_circuit_at_the_same_round_trip() {
        let (mut random, mut now) = (StdRng::seed_from_u64(901), Stamp::default());
        let [mut packing, mut plain] = [(); 2].map(|()| Counts::new(None, None));
        let keys = Vec::from_iter((0..14).map(|_| PublicKey(random.random())));
        let mut stopped = 0;
        for _ in 0..2500 {
            now = now + Duration::from_secs(random.random_range(1..20));
            let mut relays = [0..4, 4..9, 9..14].map(|some| keys[random.random_range(some)]);
            relays.rotate_left(usize::from(random.random_bool(0.02)));
            let draw = random.random_range(0..100);
            if plain.has_stopped(&relays) {
                continue;
            }
            for counts in [&mut packing, &mut plain] {
                match draw {
                    0..2 => counts.overruled(&relays, Reason::TimedOut, 2, now),
                    2..14 => {
                        let counted = counts.unproved(&relays, Reason::TimedOut, 2, now);
                        counts.ended(&relays, counted, 2, now);
                    }
                    _ => counts.proved(&relays, 2, now),
                }
            }
            packing.give_back_room(now);
            assert_eq!(packing.has_stopped(&relays), plain.has_stopped(&relays));
            stopped += u32::from(plain.has_stopped(&relays));
        }
        assert!(packing.has_faded() && stopped > 20);
        assert!(packing.circuits.len() < 10 && plain.circuits.len() > 30);
    }

    const RELAYS: [PublicKey; 1] = [PublicKey([0; 32])];

    fn at(ms: u64) -> Stamp {
        Stamp::default() + Duration::from_millis(ms)
    }

    fn miss(counts: &mut Counts, relays: &[PublicKey], cells: u32, now: Stamp) {
        let counted = counts.unproved(relays, Reason::TimedOut, cells, now);
        counts.ended(relays, counted, cells, now);
    }

    /// A session that has just stopped two circuits.
    fn fading() -> Counts {
        let mut counts = Counts::new(None, None);
        (0..8).for_each(|trip| miss(&mut counts, &[PublicKey([1 + trip / 4; 32])], 2, at(1)));
        counts
    }

    #[test]
    fn late_verdicts_earn_credit_only_against_what_was_counted_before_their_replies() {
        let mut counts = fading();
        miss(&mut counts, &RELAYS, 2, at(10));
        for detoured in 1..=4 {
            miss(&mut counts, &RELAYS, 2, at(30 + detoured));
            (0..100).for_each(|_| counts.proved(&RELAYS, 2, at(20)));
            assert_eq!(counts.has_stopped(&RELAYS), detoured == 4);
        }
    }

    #[test]
    fn late_verdicts_lift_a_stop_only_if_the_rule_never_made_one() {
        let (mut random, mut lifted) = (StdRng::seed_from_u64(903), 0);
        for run in 0..4000 {
            let (diverted, longest_ms) = (random.random_range(0.01..0.15), random.random_range(1..400));
            let (mut parts, mut largest, mut passed_ms, mut verdicts) = (0_u64, 1_u32, u64::MAX, Vec::new());
            for ms in 10..410 {
                // The rule takes a reply before an Unproved round trip of the same moment.
                for is_proved in [true, false].into_iter().take(1 + usize::from(random.random_bool(diverted))) {
                    let cells = random.random_range(2..=2 + run % 3);
                    if is_proved {
                        parts -= parts.min(CREDIT * u64::from(largest.min(cells)) / u64::from(largest));
                    } else {
                        (parts, largest) = (parts + WHOLE, largest.max(cells));
                    }
                    passed_ms = passed_ms.min(if parts > 3 * WHOLE { ms } else { u64::MAX });
                    let known_ms = ms + u64::from(is_proved) * random.random_range(0..longest_ms);
                    verdicts.push((known_ms, is_proved, ms, cells));
                }
            }
            verdicts.sort_unstable();
            let mut counts = fading();
            for (known_ms, is_proved, ms, cells) in verdicts {
                let was_stopped = counts.has_stopped(&RELAYS);
                if is_proved {
                    counts.proved(&RELAYS, cells, at(ms));
                } else {
                    miss(&mut counts, &RELAYS, cells, at(ms));
                }
                assert!(counts.has_stopped(&RELAYS) || known_ms < passed_ms, "run {run}");
                lifted += u32::from(was_stopped && !counts.has_stopped(&RELAYS));
            }
        }
        assert!(lifted > 500, "only {lifted} stops were lifted");
    }

    #[test]
    fn a_stop_is_final_once_no_verdict_is_awaited() {
        for is_awaited in [false, true] {
            let mut counts = fading();
            miss(&mut counts, &RELAYS, 2, at(10));
            counts.proved(&RELAYS, 2, at(5));
            (31..34).for_each(|ms| miss(&mut counts, &RELAYS, 2, at(ms)));
            assert!(counts.has_stopped(&RELAYS));
            let replies = [at(5), at(40)].into_iter().chain(is_awaited.then_some(at(20)));
            assert_eq!(counts.awaits_verdicts(&RELAYS, replies), is_awaited);
            (0..10).for_each(|_| counts.proved(&RELAYS, 2, at(20)));
            assert_eq!(counts.has_stopped(&RELAYS), !is_awaited);
        }
    }

    #[test]
    fn a_relay_that_delays_verdicts_never_lowers_a_count() {
        let (mut random, mut outlasted) = (StdRng::seed_from_u64(902), 0);
        for _ in 0..5000 {
            let (diverted, longest_ms) = (random.random_range(0.02..0.3), random.random_range(1..120));
            let (mut parts, mut largest, mut by_rule, mut verdicts) = (0_u64, 1_u32, Vec::new(), Vec::new());
            for ms in 0..300 {
                let (cells, is_proved) = (random.random_range(2..5), !random.random_bool(diverted));
                if !is_proved {
                    (parts, largest) = (parts + WHOLE, largest.max(cells));
                } else if parts <= 3 * WHOLE {
                    parts -= parts.min(CREDIT * u64::from(largest.min(cells)) / u64::from(largest));
                }
                by_rule.push(parts);
                verdicts.push((ms + u64::from(is_proved) * random.random_range(0..longest_ms), ms, cells, is_proved));
            }
            verdicts.sort_by_key(|&(known_ms, .., is_proved)| (known_ms, is_proved));
            let mut counts = fading();
            for (known_ms, ms, cells, is_proved) in verdicts {
                if is_proved {
                    counts.proved(&RELAYS, cells, at(10 + ms));
                } else {
                    miss(&mut counts, &RELAYS, cells, at(10 + ms));
                }
                if counts.has_stopped(&RELAYS) {
                    break;
                }
                let parts = counts.circuits.get(&name(&RELAYS)).map_or(0, |count| count.parts);
                assert!(parts >= by_rule[known_ms.min(299) as usize]);
            }
            outlasted += u32::from(counts.unproved > fading().unproved + 4);
        }
        assert!(outlasted > 500, "counts faded in only {outlasted} runs");
    }
}
