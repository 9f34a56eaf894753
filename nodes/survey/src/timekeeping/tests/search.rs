//! Draws sleeps, against faults of the replicas and of the anchors' files.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::model::{ANCHORS, Breach, Event, Event::*, Model, Present, REPLICAS, Rules};
use super::released::Released;

type Fault = fn(usize) -> Event;

/// Each history draws on a few kinds of fault, so that it often meets one of them on every replica.
fn history(seed: u64) -> Vec<Event> {
    let random = &mut StdRng::seed_from_u64(seed);
    let of_replicas = [Restart, Reboot, Replace, Mend, Cut].map(|fault| (fault, true));
    let of_anchors = [Stop, Damage, Wipe, Copy, PutBack, Resurvey].map(|fault| (fault, false));
    let all: Vec<(Fault, bool)> = [&of_replicas[..], &of_anchors].concat();
    let count = random.random_range(1..=6);
    let kinds = Vec::from_iter(all.choose_multiple(random, count));
    let draw = |step: u32| {
        let anchor = if random.random_bool(0.7) { 0 } else { random.random_range(0..ANCHORS) };
        match random.random_range(0..12) {
            0 => Sleep(anchor, 40 + 100 * step),
            1 | 2 => Start(anchor),
            3 => Rounds(*[1, 1, 2, 25].choose(random).unwrap()),
            4 => [Rounds(2), Wait(600)][random.random_range(0..2)],
            _ => match kinds.choose(random).unwrap() {
                (fault, true) => fault(random.random_range(0..REPLICAS)),
                (fault, false) => fault(anchor),
            },
        }
    };
    (0..32).map(draw).chain([Rounds(3)]).collect()
}

/// Some anchors sleep together, perhaps with one replica, and faults befall the machines meanwhile and afterwards.
fn shared_sleep(seed: u64) -> Vec<Event> {
    sleep_among(seed, &[0b001, 0b011], 2)
}

/// The anchors are one of these sets, and the replicas one of the first so many.
fn sleep_among(seed: u64, anchors: &[u8], replicas: u8) -> Vec<Event> {
    let random = &mut StdRng::seed_from_u64(seed);
    let faults = |random: &mut StdRng, most| {
        let count = random.random_range(0..=most);
        Vec::from_iter((0..count).map(|_| match (random.random_range(0..10), random.random_range(0..REPLICAS)) {
            (0..4, replica) => [Reboot, Reboot, Replace].choose(random).unwrap()(replica),
            (4, replica) => [Restart, Cut, Mend].choose(random).unwrap()(replica),
            (5 | 6, _) => {
                [PowerCycle, PowerCycle, Stop, Start].choose(random).unwrap()(random.random_range(0..ANCHORS))
            }
            _ => *[Rounds(1), Rounds(3), Wait(30)].choose(random).unwrap(),
        }))
    };
    let doze = Doze(*anchors.choose(random).unwrap(), random.random_range(0..replicas), 100);
    [faults(random, 3), vec![doze], faults(random, 12), vec![Wake], faults(random, 6), vec![Rounds(4)]].concat()
}

fn breach<R: Rules>(history: &[Event]) -> Option<Breach> {
    let mut model = Model::<R>::new(0);
    history.iter().find_map(|event| model.undergo(*event))
}

/// Each kind of breach, by the faults that it takes, with a history from which no event can be left out.
fn search<R: Rules>(history: fn(u64) -> Vec<Event>, seeds: u64) -> BTreeMap<(Breach, String), Vec<Event>> {
    let mut found = BTreeMap::new();
    for mut history in (0..seeds).map(history) {
        let Some(kind) = breach::<R>(&history) else { continue };
        let without = |history: &[Event], place: usize| [&history[..place], &history[place + 1..]].concat();
        while let Some(shorter) =
            (0..history.len()).map(|at| without(&history, at)).find(|it| breach::<R>(it) == Some(kind))
        {
            history = shorter;
        }
        let faults = history.iter().filter(|event| !matches!(event, Rounds(_) | Wait(_) | Stop(_) | Start(_)));
        let mut faults = Vec::from_iter(faults.map(|it| format!("{it:?}").split('(').next().unwrap().to_owned()));
        faults.sort();
        found.entry((kind, faults.join(" "))).or_insert(history);
    }
    found
}

#[test]
fn no_history_lets_an_anchor_keep_its_survey_through_a_sleep() {
    assert_eq!(search::<Present>(history, 20_000), BTreeMap::new());
}

#[test]
fn no_history_lets_machines_that_slept_together_keep_a_survey() {
    assert_eq!(search::<Present>(shared_sleep, 10_000), BTreeMap::new());
}

#[test]
fn on_machines_with_counters_none_does_whoever_slept_along() {
    let breaches = |model: fn(u64) -> Model<Present>| {
        let histories = (0..4_000).map(|seed| sleep_among(seed, &[0b001, 0b011, 0b111], 8));
        let is_breach = |history: &Vec<Event>| {
            let mut model = model(0);
            history.iter().any(|event| model.undergo(*event).is_some())
        };
        histories.filter(is_breach).count()
    };
    let without = breaches(Model::new);
    println!("{without} without counters");
    assert!(without > 0);
    assert_eq!(breaches(Model::with_counters), 0);
}

#[test]
fn the_search_finds_each_known_way_in_the_rules_of_release_0_9() {
    let found = search::<Released>(history, 4_000);
    for (kind, faults) in [
        (Breach::Unnoticed, "Restart Restart Sleep"),
        (Breach::Unnoticed, "Cut Restart Sleep"),
        (Breach::Unnoticed, "Replace Replace Sleep"),
        (Breach::Revived, "Damage Sleep"),
        (Breach::Revived, "Sleep Wipe"),
    ] {
        let history = found.get(&(kind, faults.into())).unwrap_or_else(|| panic!("no {kind:?} by {faults}"));
        println!("{kind:?}: {history:?}");
        assert_eq!(breach::<Present>(history), None);
    }
}
