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

fn breach<R: Rules>(history: &[Event]) -> Option<Breach> {
    let mut model = Model::<R>::new(0);
    history.iter().find_map(|event| model.undergo(*event))
}

/// Each kind of breach, by the faults that it takes, with a history from which no event can be left out.
fn search<R: Rules>(seeds: u64) -> BTreeMap<(Breach, String), Vec<Event>> {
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
    assert_eq!(search::<Present>(20_000), BTreeMap::new());
}

#[test]
fn the_search_finds_each_known_way_in_the_rules_of_release_0_9() {
    let found = search::<Released>(4_000);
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
