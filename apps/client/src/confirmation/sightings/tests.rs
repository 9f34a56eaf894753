//! The rule against a model of true time.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::Position;
use crate::position::Watch;

const HOUR_MS: i64 = 3_600_000;
const BUREAUS: usize = 3;
/// Equal sizes let one fault cancel another.
const SPANS_MS: [i64; 6] = [700, 45_000, HOUR_MS / 3, 2 * HOUR_MS, 2 * HOUR_MS, 9 * HOUR_MS];

#[derive(Clone, Copy, Default)]
struct Machine {
    /// How far its date is ahead of the true one.
    error_ms: i64,
    /// The true time, less its steady clock.
    origin_ms: i64,
    /// Counts its restarts, and for a bureau the settings of its date too.
    era: u32,
}

#[derive(Clone, Default)]
struct World {
    true_ms: i64,
    own: Machine,
    bureaus: [Machine; BUREAUS],
    sightings: Sightings,
    /// Each bureau as it was when she last heard it, and whether the last that she heard was fast.
    heard: [Option<Machine>; BUREAUS],
    last_was_fast: bool,
}

struct Confirmed {
    position: Position,
    world: World,
}

fn time(ms: i64) -> Duration {
    Duration::from_millis(ms.try_into().unwrap())
}

impl World {
    fn new() -> Self {
        let (true_ms, booted) = (400_000 * HOUR_MS, Machine { origin_ms: 399_000 * HOUR_MS, ..Machine::default() });
        Self { true_ms, own: booted, bureaus: [booted; BUREAUS], ..Self::default() }
    }

    fn now(&self) -> Stamp {
        Stamp::default() + time(self.true_ms - self.own.origin_ms)
    }

    fn wall(&self) -> Duration {
        time(self.true_ms + self.own.error_ms)
    }

    fn reading(&self) -> Reading {
        Reading::new(self.own.era.to_string(), self.now(), self.wall())
    }

    fn pause(&mut self, ms: i64) {
        self.true_ms += ms;
        (self.own.origin_ms, self.own.error_ms) = (self.own.origin_ms + ms, self.own.error_ms - ms);
    }

    fn restart(&mut self, off_ms: i64) {
        self.true_ms += off_ms;
        (self.own.origin_ms, self.own.era) = (self.true_ms, self.own.era + 1);
    }

    fn set_date(&mut self, bureau: usize, error_ms: i64) {
        let machine = &mut self.bureaus[bureau];
        (machine.error_ms, machine.era) = (error_ms, machine.era + u32::from(machine.error_ms != error_ms));
    }

    fn hear(&mut self, bureau: usize) -> Told {
        let machine @ Machine { error_ms, origin_ms, .. } = self.bureaus[bureau];
        let (endpoint, setting_s) = (PublicKey([bureau as u8; 32]), (origin_ms + error_ms) / 1_000);
        let told = Told { endpoint, date: time(self.true_ms + error_ms), setting_s };
        self.sightings.note(Sighting::new(told, self.reading()));
        (self.heard[bureau], self.last_was_fast) = (Some(machine), error_ms > 0);
        told
    }

    /// Its call, if it makes one, is answered by this bureau.
    fn confirm(&mut self, answers: Option<usize>) -> Confirmed {
        if let Some(bureau) = answers.filter(|_| self.sightings.wants_a_call(&self.reading())) {
            self.hear(bureau);
        }
        let (date, floors) = (Some(self.wall()), self.sightings.floors(&self.reading()));
        let position =
            Position { date, floors, ..Position::exact("48.86,2.35".parse().unwrap(), [10, 0, 0, 1].into()) };
        Confirmed { position, world: self.clone() }
    }

    /// The age by which a message would be judged, unless the position has expired.
    fn send(&mut self, confirmed: &Confirmed, bureau: usize) -> Option<Duration> {
        let mut watch = Watch::new(confirmed.position.clone(), confirmed.world.now());
        watch.see_date(self.wall(), self.now());
        watch.see_endpoint_date(self.hear(bureau), self.now());
        watch.look(self.now()).is_none().then(|| crate::position::LIFETIME - watch.time_left().unwrap())
    }

    fn sends_at_once(&mut self, answers: Option<usize>, bureau: usize) -> bool {
        let confirmed = self.confirm(answers);
        // The first step of her disc holds for 36 s, and a day's drift is as much.
        self.send(&confirmed, bureau).is_some_and(|age| age < Duration::from_secs(72))
    }

    /// Anything but a restart of her machine, which ends a position.
    fn stir(&mut self, random: &mut StdRng) {
        let (bureau, span_ms) = (random.random_range(0..BUREAUS), *SPANS_MS.choose(random).unwrap());
        let error_ms = span_ms * [-1, 0, 0, 1].choose(random).unwrap();
        match random.random_range(0..8) {
            0 => self.true_ms += span_ms,
            1 | 2 => self.pause(span_ms),
            3 => self.own.error_ms = error_ms,
            4 => self.set_date(bureau, error_ms),
            5 => {
                self.bureaus[bureau] = Machine { error_ms, origin_ms: self.true_ms, era: self.bureaus[bureau].era + 1 }
            }
            _ => _ = self.hear(bureau),
        }
    }

    fn after_a_history(random: &mut StdRng) -> Self {
        let mut world = Self::new();
        for _ in 0..random.random_range(0..12) {
            world.stir(random);
            if random.random_ratio(1, 8) {
                world.restart(*SPANS_MS.choose(random).unwrap());
                // She may have taken her home to a machine that was running already.
                world.own.origin_ms -= SPANS_MS.choose(random).unwrap() * random.random_range(0..2);
            }
        }
        world
    }
}

impl Confirmed {
    /// Whether `docs/proof.md` promises anything for this bureau, as it is now.
    fn is_covered(&self, bureau: usize, now: Machine) -> bool {
        let then = &self.world;
        let has_a_right_guess = then.own.error_ms <= 0 || !then.last_was_fast;
        let heard = then.heard[bureau];
        // Its machine restarted, and its date was set back by just as much as its steady clock was.
        let is_disguised = heard.is_some_and(|it| {
            it.era != now.era && (it.origin_ms + it.error_ms).abs_diff(now.origin_ms + now.error_ms) < 12_000
        });
        now.error_ms >= 0 && has_a_right_guess && !is_disguised
    }
}

#[test]
fn her_position_is_never_younger_than_it_is_whatever_dates_pauses_and_restarts_do() {
    let (mut random, mut judged) = (StdRng::seed_from_u64(1), 0);
    for case in 0..40_000 {
        let mut world = World::after_a_history(&mut random);
        let confirmed = world.confirm(Some(random.random_range(0..=BUREAUS)).filter(|&bureau| bureau < BUREAUS));
        for _ in 0..6 {
            world.stir(&mut random);
            let bureau = random.random_range(0..BUREAUS);
            let age = world.send(&confirmed, bureau).filter(|_| confirmed.is_covered(bureau, world.bureaus[bureau]));
            judged += u32::from(age.is_some());
            assert!(age.is_none_or(|age| age >= time(world.true_ms - confirmed.world.true_ms)), "{case}");
        }
    }
    assert!(judged > 100_000, "{judged}");
}

#[test]
fn a_bureau_that_she_has_just_heard_shows_a_pause_in_full_whatever_any_date_is() {
    let mut random = StdRng::seed_from_u64(2);
    for case in 0..10_000 {
        let mut world = World::after_a_history(&mut random);
        (0..BUREAUS).for_each(|bureau| _ = world.hear(bureau));
        let (confirmed, pause_ms) = (world.confirm(None), *SPANS_MS.choose(&mut random).unwrap());
        world.pause(pause_ms);
        assert!(world.send(&confirmed, case % BUREAUS).is_none_or(|age| age >= time(pause_ms)), "{case}");
    }
}

#[test]
fn a_refusal_and_one_more_confirmation_let_her_send_whatever_the_dates_are() {
    let mut random = StdRng::seed_from_u64(3);
    for case in 0..10_000 {
        let (mut world, bureau) = (World::after_a_history(&mut random), case % BUREAUS);
        let answers = Some(random.random_range(0..=BUREAUS)).filter(|&bureau| bureau < BUREAUS);
        assert!(world.sends_at_once(answers, bureau) || world.sends_at_once(answers, bureau), "{case}");
    }
}

/// But a bureau whose date has seemed slow must be heard again first, since a date that is slow still would hide a pause.
#[test]
fn once_dates_are_right_one_confirmation_lets_her_send() {
    let (mut random, mut tried) = (StdRng::seed_from_u64(4), 0);
    for case in 0..10_000 {
        let (mut world, bureau) = (World::after_a_history(&mut random), case % BUREAUS);
        world.own.error_ms = 0;
        (0..BUREAUS).for_each(|bureau| world.set_date(bureau, 0));
        let setting_s = world.bureaus[bureau].origin_ms / 1_000;
        let seems_slow = |it: &Sighting| it.lead_s() + (setting_s - it.setting_s).min(0) < -2;
        if world.sightings.0.iter().any(|it| it.endpoint == PublicKey([bureau as u8; 32]) && seems_slow(it)) {
            continue;
        }
        tried += 1;
        assert!(world.sends_at_once(Some(random.random_range(0..BUREAUS)), bureau), "{case}");
    }
    assert!(tried > 9_000, "{tried}");
}

#[test]
fn a_bureau_that_she_has_met_shows_a_pause_though_its_date_is_slow_or_is_set_back() {
    for (before_ms, is_restarted) in [(-2 * HOUR_MS, false), (-2 * HOUR_MS, true), (0, false)] {
        let mut world = World::new();
        world.set_date(0, before_ms);
        world.hear(0);
        world.restart(HOUR_MS);
        let confirmed = world.confirm(Some(1));
        world.pause(2 * HOUR_MS);
        world.set_date(0, -2 * HOUR_MS);
        if is_restarted {
            world.bureaus[0].origin_ms = world.true_ms;
        }
        assert!(world.send(&confirmed, 0) >= Some(time(2 * HOUR_MS)));
    }
}

#[test]
fn her_only_bureaus_fast_date_makes_her_position_no_younger_at_a_new_one_or_once_it_is_corrected() {
    for bureau in [0, 1] {
        let mut world = World::new();
        world.set_date(0, 2 * HOUR_MS);
        world.hear(0);
        let confirmed = world.confirm(Some(0));
        world.pause(2 * HOUR_MS);
        world.set_date(0, 0);
        assert!(world.send(&confirmed, bureau) >= Some(time(2 * HOUR_MS)));
    }
}

#[test]
fn one_bureaus_wrong_date_makes_her_position_no_older_at_another_whether_or_not_it_is_corrected() {
    for (error_ms, later_ms) in [(2 * HOUR_MS, 0), (2 * HOUR_MS, 2 * HOUR_MS), (-2 * HOUR_MS, -2 * HOUR_MS)] {
        let mut world = World::new();
        world.hear(0);
        world.set_date(1, error_ms);
        world.hear(1);
        world.set_date(1, later_ms);
        assert!((0..3).all(|_| world.sends_at_once(Some(1), 0)));
    }
}

impl World {
    /// Her machine's clocks after a sleep of this length by its hardware clock, which also sets its date.
    fn after_a_sleep(&self, length: Duration) -> Reading {
        let woken = Stamp { asleep_ns: length.as_nanos() as u64, ..self.now() };
        Reading::new(self.own.era.to_string(), woken, self.wall() + length)
    }
}

#[test]
fn a_sleep_that_was_measured_too_long_hides_no_pause() {
    let mut world = World::new();
    let (told, error) = (world.hear(0), time(2 * HOUR_MS));
    let (floors, confirmed) = (world.sightings.floors(&world.after_a_sleep(error)), world.wall() + error);
    let pause = time(3 * HOUR_MS);
    assert!(floors.own_date(Told { date: told.date + pause, ..told }) >= confirmed + pause);
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_confirmation_after_a_sleep_needs_no_call() {
    let mut world = World::new();
    world.hear(0);
    assert!(!world.sightings.wants_a_call(&world.after_a_sleep(Duration::ZERO)));
    assert!(!world.sightings.wants_a_call(&world.after_a_sleep(time(2 * HOUR_MS))), "a known issue");
}

#[test]
fn a_date_that_a_call_was_told_takes_its_place_among_those_of_her_commands() {
    let mut world = World::new();
    let mut sight = |bureau| {
        world.true_ms += 5_000;
        (Sighting::new(world.hear(bureau), world.reading()), world.reading())
    };
    let [(first, _), (second, _), (third, _), (fourth, now)] = [0, 1, 0, 2].map(&mut sight);
    let mut sightings = Sightings::default();
    [second, fourth, third, first].into_iter().for_each(|sighting| sightings.merge(sighting, &now));
    assert_eq!(sightings.floors(&now), world.sightings.floors(&now));
}
