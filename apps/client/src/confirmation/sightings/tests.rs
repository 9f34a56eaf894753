//! The rule against a model of true time.

use alibi_protocol::Lead;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::Position;
use crate::position::Watch;

const HOUR_MS: i64 = 3_600_000;
const BUREAUS: usize = 3;
/// The machines after the bureaus' are the directory's.
const MACHINES: usize = BUREAUS + 3;
/// Some worlds have a directory of five.
const MOST_MACHINES: usize = BUREAUS + 5;
/// Equal sizes let one fault cancel another.
const SPANS_MS: [i64; 6] = [700, 45_000, HOUR_MS / 3, 2 * HOUR_MS, 2 * HOUR_MS, 9 * HOUR_MS];

#[derive(Clone, Copy, Default, PartialEq)]
struct Machine {
    /// The true time, less its steady clock.
    origin_ms: i64,
    boot: u32,
}

#[derive(Clone, Default)]
struct World {
    true_ms: i64,
    own: Machine,
    /// How far her date is ahead of the true one, and each bureau's.
    error_ms: i64,
    errors_ms: [i64; BUREAUS],
    machines: [Machine; MOST_MACHINES],
    /// How many of those there are.
    size: usize,
    sighting: Option<Sighting>,
    /// The bureau that she heard last, and the machines as they were then.
    heard: (usize, [Machine; MOST_MACHINES]),
    /// Whether her date and that bureau's were wrong alike then.
    erred_alike: bool,
    /// Whether the first bureau and the first replica are cut off from the rest.
    is_split: bool,
    /// For each replica that no bureau reaches, the machines as they were when it fell silent.
    silent: [Option<[Machine; MOST_MACHINES]>; MOST_MACHINES],
    /// How often the bureaus' processes have been restarted.
    starts: u64,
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
        Self::of(MACHINES)
    }

    fn of(size: usize) -> Self {
        let (true_ms, booted) = (400_000 * HOUR_MS, Machine { origin_ms: 399_000 * HOUR_MS, boot: 0 });
        Self { true_ms, own: booted, machines: [booted; MOST_MACHINES], size, ..Self::default() }
    }

    fn now(&self) -> Stamp {
        Stamp::default() + time(self.true_ms - self.own.origin_ms)
    }

    fn wall(&self) -> Duration {
        time(self.true_ms + self.error_ms)
    }

    fn reading(&self) -> Reading {
        Reading::new(self.own.boot.to_string(), self.now(), self.wall())
    }

    /// Stops her clocks, and those of some other machines with them.
    fn pause(&mut self, ms: i64, others: &[usize]) {
        self.true_ms += ms;
        (self.own.origin_ms, self.error_ms) = (self.own.origin_ms + ms, self.error_ms - ms);
        others.iter().for_each(|&other| self.machines[other].origin_ms += ms);
    }

    fn restart(&mut self, off_ms: i64) {
        self.true_ms += off_ms;
        self.own = Machine { origin_ms: self.true_ms, boot: self.own.boot + 1 };
    }

    fn reboot(&mut self, machine: usize) {
        self.machines[machine] = Machine { origin_ms: self.true_ms, boot: self.machines[machine].boot + 1 };
    }

    /// A bureau renames its clock after each stop.
    fn name(&self, index: usize, Machine { origin_ms, boot }: Machine) -> ClockId {
        let clock = ClockId::new(&PublicKey([index as u8; 32]), &boot.to_string());
        if index < BUREAUS { clock.renamed(origin_ms as u64 + self.starts) } else { clock }
    }

    /// The machines as that replica fell silent, if the bureau has not stopped since.
    fn remembered(&self, bureau: usize, replica: usize) -> Option<[Machine; MOST_MACHINES]> {
        self.silent[replica].filter(|then| then[bureau] == self.machines[bureau])
    }

    fn hear(&mut self, bureau: usize, take: impl FnOnce(Told<'_>)) {
        let lead = |index: usize, machines: [Machine; MOST_MACHINES]| Lead {
            clock: self.name(index, machines[index]),
            least_ms: machines[bureau].origin_ms - machines[index].origin_ms - 20,
            doubt_ms: 50,
        };
        let replicas = (BUREAUS..self.size).filter(|&index| !self.is_split || (index == BUREAUS) == (bureau == 0));
        let in_reach = [bureau].into_iter().chain(replicas).filter(|&index| self.silent[index].is_none());
        let silent = (BUREAUS..self.size).filter_map(|index| Some(lead(index, self.remembered(bureau, index)?)));
        let leads = &Leads::from_iter(in_reach.map(|index| lead(index, self.machines))).with_silent(silent);
        let steady_ms = self.true_ms - self.machines[bureau].origin_ms;
        let date = time(self.true_ms + self.errors_ms[bureau]);
        let told = Told { endpoint: PublicKey([bureau as u8; 32]), leads, given_ms: steady_ms, steady_ms, date };
        self.sighting = Some(Sighting::new(told, self.reading()).after(self.sighting.take()));
        self.heard = (bureau, self.machines);
        self.erred_alike = self.error_ms != 0 && self.error_ms.abs_diff(self.errors_ms[bureau]) < 12_000;
        take(told);
    }

    fn wants_a_call(&self, now: &Reading) -> bool {
        self.sighting.as_ref().is_none_or(|it| it.wants_a_call(now))
    }

    /// Its call, if it makes one, is answered by this bureau.
    fn confirm(&mut self, answers: Option<usize>) -> Confirmed {
        if let Some(bureau) = answers.filter(|_| self.wants_a_call(&self.reading())) {
            self.hear(bureau, |_| {});
        }
        self.confirm_at(&self.reading())
    }

    fn confirm_at(&self, now: &Reading) -> Confirmed {
        let (date, floors) =
            (Some(self.wall()), Some(self.sighting.as_ref().map(|it| it.floors(now)).unwrap_or_default()));
        let position =
            Position { date, floors, ..Position::exact("48.86,2.35".parse().unwrap(), [10, 0, 0, 1].into()) };
        Confirmed { position, world: self.clone() }
    }

    /// The age by which a message would be judged, unless the position has expired.
    fn send(&mut self, confirmed: &Confirmed, bureau: usize) -> Option<Duration> {
        let (mut watch, now) = (Watch::new(confirmed.position.clone(), confirmed.world.now()), self.now());
        watch.see_date(self.wall(), now);
        self.hear(bureau, |told| watch.see_clocks(told, now));
        watch.look(now).is_none().then(|| crate::position::LIFETIME - watch.time_left().unwrap())
    }

    fn sends_at_once(&mut self, answers: Option<usize>, bureau: usize) -> bool {
        let confirmed = self.confirm(answers);
        // The first step of her disc holds for 36 s, and a day's drift is as much.
        self.send(&confirmed, bureau).is_some_and(|age| age < Duration::from_secs(72))
    }

    /// Anything but a restart of her machine, which ends a position.
    fn stir(&mut self, random: &mut StdRng) {
        let (machine, span_ms) = (random.random_range(0..self.size), *SPANS_MS.choose(random).unwrap());
        match random.random_range(0..8) {
            0 => self.true_ms += span_ms,
            1 => self.pause(span_ms, &[]),
            2 => self.pause(span_ms, &[machine]),
            3 => self.error_ms = span_ms * [-1, 0, 0, 1].choose(random).unwrap(),
            4 | 5 => self.reboot(machine),
            _ => self.hear(machine % BUREAUS, |_| {}),
        }
        let (machine, span_ms) = (random.random_range(0..self.size), *SPANS_MS.choose(random).unwrap());
        match random.random_range(0..8) {
            0 => self.errors_ms[machine % BUREAUS] = span_ms * [-1, 0, 0, 1].choose(random).unwrap(),
            1 => {
                self.true_ms += span_ms;
                self.machines[machine].origin_ms += span_ms;
            }
            _ => {}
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
    /// Whether `docs/proof.md` promises anything: not if every clock that is common to both words has stopped since she confirmed,
    /// and most of the replicas' among them.
    fn is_covered(&self, bureau: usize, now: &World) -> bool {
        let (heard, then) = self.world.heard;
        let mut common = (BUREAUS..MACHINES)
            .chain((heard == bureau).then_some(bureau))
            .filter(|&index| then[index].boot == now.machines[index].boot)
            .peekable();
        let has_run = |index: usize| self.world.machines[index] == now.machines[index];
        let has_stopped =
            |&index: &usize| self.world.machines[index].boot == now.machines[index].boot && !has_run(index);
        common.peek().is_none() || common.any(has_run) || (BUREAUS..MACHINES).filter(has_stopped).count() < 2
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
            let age = world.send(&confirmed, bureau).filter(|_| confirmed.is_covered(bureau, &world));
            judged += u32::from(age.is_some());
            assert!(age.is_none_or(|age| age >= time(world.true_ms - confirmed.world.true_ms)), "{case}");
        }
    }
    assert!(judged > 100_000, "{judged}");
}

/// The bureau's date is paused with it, so only clocks can show the age.
#[test]
fn of_three_replicas_or_five_one_that_ran_and_was_heard_ages_her_position_and_no_minority_hides_a_pause() {
    let (mut random, mut judged) = (StdRng::seed_from_u64(5), 0);
    for case in 0..20_000 {
        let mut world = World::of([MACHINES, MOST_MACHINES][case % 2]);
        let replicas = BUREAUS..world.size;
        let cut = |world: &mut World, random: &mut StdRng| {
            let replica = random.random_range(replicas.clone());
            let is_last = replicas.clone().all(|other| other == replica || world.silent[other].is_some());
            world.silent[replica] = (world.silent[replica].is_none() && !is_last).then_some(world.machines);
        };
        for _ in 0..random.random_range(0..4) {
            world.stir(&mut random);
            cut(&mut world, &mut random);
        }
        world.hear(0, |_| {});
        let confirmed = world.confirm(None);
        let then = &confirmed.world;
        for _ in 0..6 {
            let (bureau, pause_ms) = (random.random_range(0..BUREAUS), *SPANS_MS.choose(&mut random).unwrap());
            match random.random_range(0..4) {
                0 => world.stir(&mut random),
                1 => {
                    let paused = Vec::from_iter(replicas.clone().filter(|_| random.random()).chain([bureau]));
                    world.pause(pause_ms, &paused);
                    world.errors_ms[bureau] -= pause_ms;
                }
                _ => cut(&mut world, &mut random),
            }
            let has_run = |replica: usize| then.machines[replica] == world.machines[replica];
            let is_heard =
                |replica: usize| world.silent[replica].is_none() || world.remembered(bureau, replica).is_some();
            let is_faulty = |&replica: &usize| {
                world.silent[replica].is_some()
                    || then.machines[replica].boot == world.machines[replica].boot && !has_run(replica)
            };
            let is_covered = replicas.clone().any(|it| then.silent[it].is_none() && has_run(it) && is_heard(it))
                || 2 * replicas.clone().filter(is_faulty).count() < replicas.len();
            let age = world.send(&confirmed, bureau).filter(|_| is_covered);
            judged += u32::from(age.is_some());
            assert!(age.is_none_or(|age| age >= time(world.true_ms - then.true_ms)), "{case}");
        }
    }
    assert!(judged > 30_000, "{judged}");
}

#[test]
fn of_five_replicas_any_two_may_be_rebooted_though_her_bureau_restarts() {
    for (rebooted, holds) in [(0..2, true), (3..5, true), (2..5, false)] {
        let mut world = World::of(MOST_MACHINES);
        let confirmed = world.confirm(Some(0));
        rebooted.for_each(|replica| world.reboot(BUREAUS + replica));
        world.starts = 1;
        assert_eq!(world.send(&confirmed, 0).is_some(), holds);
    }
}

#[test]
fn a_replica_that_has_long_been_silent_makes_no_new_position_older() {
    let mut world = World::new();
    world.hear(0, |_| {});
    (world.silent[BUREAUS], world.true_ms) = (Some(world.machines), world.true_ms + 9 * HOUR_MS);
    // It is not among her floors, and its spare is passed over where the others' serve.
    world.hear(0, |_| {});
    (world.silent[BUREAUS + 1], world.true_ms) = (Some(world.machines), world.true_ms + 5_000);
    let confirmed = world.confirm(Some(0));
    assert!(confirmed.position.floors.as_ref().is_some_and(|floors| floors.clocks.len() == 2));
    world.silent[BUREAUS + 1] = None;
    assert!(world.send(&confirmed, 1).is_some_and(|age| age < time(6_000)));
}

#[test]
fn any_bureau_shows_a_pause_in_full_though_it_was_paused_too_or_she_has_never_met_it() {
    let (mut random, mut judged) = (StdRng::seed_from_u64(2), 0);
    for case in 0..10_000 {
        let mut world = World::after_a_history(&mut random);
        world.hear(0, |_| {});
        let (confirmed, pause_ms) = (world.confirm(None), *SPANS_MS.choose(&mut random).unwrap());
        world.pause(pause_ms, &[0, 1, BUREAUS][..case % 4]);
        let age = world.send(&confirmed, case % BUREAUS);
        judged += u32::from(age.is_some());
        assert!(age.is_none_or(|age| age >= time(pause_ms)), "{case}");
    }
    assert!(judged > 8_000, "{judged}");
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

/// But she cannot know that the bureau's clock and most replicas' have new names since she heard them, or that two dates which agreed were both wrong.
#[test]
fn once_dates_are_right_one_confirmation_lets_her_send() {
    let (mut random, mut tried) = (StdRng::seed_from_u64(4), 0);
    for case in 0..10_000 {
        let (mut world, bureau) = (World::after_a_history(&mut random), case % BUREAUS);
        (world.error_ms, world.errors_ms) = Default::default();
        let (heard, then) = world.heard;
        let rebooted = (BUREAUS..MACHINES).filter(|&index| then[index].boot != world.machines[index].boot).count();
        if world.erred_alike || rebooted > 1 && (heard != bureau || then[bureau] != world.machines[bureau]) {
            continue;
        }
        tried += 1;
        assert!(world.sends_at_once(Some(random.random_range(0..BUREAUS)), bureau), "{case}");
    }
    assert!(tried > 9_000, "{tried}");
}

#[test]
fn her_position_holds_while_her_bureaus_clock_or_most_replicas_run_on_and_expires_otherwise() {
    for (rebooted, bureau, holds) in
        [(0..MACHINES - 2, 1, true), (0..MACHINES - 1, 1, false), (1..MACHINES, 0, true), (1..MACHINES, 1, false)]
    {
        let mut world = World::new();
        let confirmed = world.confirm(Some(0));
        rebooted.for_each(|machine| world.reboot(machine));
        assert_eq!(world.send(&confirmed, bureau).is_some(), holds);
    }
}

#[test]
fn one_replica_that_was_paused_with_her_and_her_bureau_hides_no_pause_though_no_other_is_in_both_words() {
    for were_rebooted in [false, true] {
        let mut world = World::new();
        world.hear(0, |_| {});
        (world.is_split, world.true_ms) = (!were_rebooted, world.true_ms + 5_000);
        let confirmed = world.confirm(Some(0));
        world.is_split = false;
        (BUREAUS + 1..MACHINES).filter(|_| were_rebooted).for_each(|replica| world.reboot(replica));
        world.pause(HOUR_MS, &[0, BUREAUS]);
        world.errors_ms[0] = -HOUR_MS;
        let age = world.send(&confirmed, 0);
        assert!(if were_rebooted { age.is_none() } else { age >= Some(time(HOUR_MS)) }, "{age:?}");
    }
}

#[test]
fn a_restarted_bureaus_clock_adds_to_the_age_and_alone_does_not_bound_it() {
    let mut world = World::new();
    let confirmed = world.confirm(Some(0));
    world.pause(HOUR_MS, &Vec::from_iter(BUREAUS..MACHINES));
    (world.starts, world.errors_ms[0]) = (1, -HOUR_MS);
    assert!(world.clone().send(&confirmed, 0) >= Some(time(HOUR_MS)));
    (BUREAUS..MACHINES).for_each(|replica| world.reboot(replica));
    assert_eq!(world.send(&confirmed, 0), None);
}

#[test]
fn a_split_directory_ends_no_position_and_hides_no_pause_on_either_side() {
    let mut world = World::new();
    world.hear(0, |_| {});
    world.is_split = true;
    for answers in [0, 1, 1, 0] {
        world.true_ms += 5_000;
        assert!([0, 1].into_iter().all(|bureau| world.sends_at_once(Some(answers), bureau)));
        let (mut paused, confirmed) = (world.clone(), world.confirm(Some(answers)));
        paused.pause(HOUR_MS, &[0, 1]);
        paused.errors_ms = [-HOUR_MS; BUREAUS];
        assert!([0, 1].into_iter().all(|bureau| paused.send(&confirmed, bureau) >= Some(time(HOUR_MS))));
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_one_confirmation_lets_her_send_on_the_side_of_a_split_that_she_has_not_heard_for_hours() {
    let mut world = World::new();
    world.hear(0, |_| {});
    (world.is_split, world.true_ms) = (true, world.true_ms + 2 * HOUR_MS);
    assert!(world.clone().sends_at_once(Some(0), 0));
    assert!(world.sends_at_once(Some(0), 1), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_confirmation_is_new_though_the_instance_that_answers_is_cut_off_from_the_directory() {
    let (mut world, silent_ms) = (World::new(), 100_000);
    let mut confirmed = world.confirm(Some(0));
    assert!(world.send(&confirmed, 1) < Some(time(1_000)));
    // Such an instance tells the replicas' last readings as their least.
    confirmed.position.floors.as_mut().unwrap().clocks[1..].iter_mut().for_each(|(_, ms)| *ms -= silent_ms);
    assert!(world.send(&confirmed, 1) < Some(time(1_000)), "a known issue");
}

#[test]
fn a_right_date_shows_a_stop_of_every_clock_at_any_bureau() {
    for bureau in [0, 1] {
        let mut world = World::new();
        let confirmed = world.confirm(Some(0));
        world.pause(2 * HOUR_MS, &Vec::from_iter(0..MACHINES));
        assert!(world.send(&confirmed, bureau) >= Some(time(2 * HOUR_MS)));
    }
}

#[test]
fn a_stop_of_the_directory_before_she_confirms_hides_none_of_hers_whether_or_not_a_bureau_answers() {
    for answers in [None, Some(0)] {
        let mut world = World::new();
        world.hear(0, |_| {});
        world.true_ms += HOUR_MS;
        world.machines[BUREAUS..].iter_mut().for_each(|replica| replica.origin_ms += HOUR_MS);
        let confirmed = world.confirm(answers);
        world.pause(HOUR_MS, &[]);
        world.errors_ms[1] = -2 * HOUR_MS;
        assert!(world.send(&confirmed, 1) >= Some(time(HOUR_MS)));
    }
}

#[test]
fn her_position_expires_if_every_clock_has_gone_back() {
    let mut world = World::new();
    let confirmed = world.confirm(Some(0));
    world.machines.iter_mut().for_each(|machine| machine.origin_ms += 9 * HOUR_MS);
    assert_eq!(world.send(&confirmed, 0), None);
}

impl World {
    /// Her machine's clocks after a sleep of this length by its hardware clock, which also sets its date.
    fn after_a_sleep(&self, length: Duration) -> Reading {
        let woken = Stamp { asleep_ns: length.as_nanos() as u64, ..self.now() };
        Reading::new(self.own.boot.to_string(), woken, self.wall() + length)
    }
}

#[test]
fn a_sleep_that_was_measured_too_long_hides_no_pause() {
    let mut world = World::new();
    world.hear(0, |_| {});
    let confirmed = world.confirm_at(&world.after_a_sleep(time(2 * HOUR_MS)));
    world.pause(3 * HOUR_MS, &[]);
    assert!(world.send(&confirmed, 0) >= Some(time(3 * HOUR_MS)));
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_confirmation_after_a_sleep_needs_no_call() {
    let mut world = World::new();
    world.hear(0, |_| {});
    assert!(!world.wants_a_call(&world.after_a_sleep(Duration::ZERO)));
    assert!(!world.wants_a_call(&world.after_a_sleep(time(2 * HOUR_MS))), "a known issue");
}

#[test]
fn the_word_that_a_call_was_told_takes_its_place_among_those_of_her_commands() {
    let mut world = World::new();
    let mut sight = |bureau| {
        (world.true_ms, world.error_ms) = (world.true_ms + 5_000, world.error_ms - HOUR_MS);
        world.hear(bureau, |_| {});
        world.sighting.clone().unwrap()
    };
    let [first, second, third] = [0, 1, 2].map(&mut sight);
    assert_eq!(Sighting::latest([second, third, first], &world.reading()).unwrap().endpoint, PublicKey([2; 32]));
}
