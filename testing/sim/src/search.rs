//! The search for false proofs: one hostile world for each seed, of a kind and shape that the seed draws.

mod anchors;
mod clocks;
mod places;
mod sides;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use alibi_judge::WholeRun;
use alibi_world::{Action, Event, Hijack, Options, World, WorldError};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const KINDS: [&str; 5] = ["stages", "hostile", "seeded", "flicker", "graze"];
/// One seed in this many stands for a world in which delay changes sides.
const SIDES_EVERY: u64 = 15;
/// Each world is small and busy, since a client's circuits and plans cost as much as hundreds of its round trips.
const SCALES: [f64; 3] = [0.005, 0.01, 0.02];
const OFFERED_AS_AT_SCALE: f64 = 0.25;
const DURATION_S: f64 = 60.0;
const FLUTTER_EVERY_S: f64 = 0.02;

/// The world that a seed stands for, and its kind.
fn world(seed: u64) -> Result<(&'static str, World), WorldError> {
    let random = &mut StdRng::seed_from_u64(seed);
    if seed % SIDES_EVERY == SIDES_EVERY - 1 {
        return Ok(("sides", sides::world(seed, DURATION_S)));
    }
    let (kind, scale) = (one_of(&KINDS, random), one_of(&SCALES, random));
    let (load, duration_s) = (OFFERED_AS_AT_SCALE / scale, Some(DURATION_S));
    let generate = |kind| alibi_world::generate(kind, &Options { scale, load, seed, duration_s, ..Options::default() });
    let mut world = generate(kind)?;
    // Most clients of any kind of world want what only a landmark can prove.
    for (client, wish) in world.clients.iter_mut().zip(generate("stages")?.clients).filter(|_| random.random_bool(0.9))
    {
        (client.place, client.endpoint, client.policy) = (wish.place, wish.endpoint, wish.policy);
    }
    let virtual_share = one_of(&[0.3, 0.6, 0.9], random);
    world.clients.iter_mut().for_each(|client| client.is_virtual = random.random_bool(virtual_share));
    world.settings.warmup_s = 2.0;
    if random.random_bool(0.7) {
        court_detours(&mut world);
    }
    // Links at the speed limit leave a detour the most room to hide in.
    let network = &mut world.settings.network;
    if random.random() {
        (network.stretch, network.hop_ms, network.jitter_ms) = ([1.0, 1.0], 0.0, 0.0);
    }
    // The longer the hold, the more the clocks' drift counts.
    world.endpoints.iter_mut().for_each(|it| it.service_ms = one_of(&[it.service_ms, 0.0, 20.0, 2_000.0], random));
    if random.random() {
        flutter(&mut world, random);
    }
    match random.random_range(0..4) {
        0 | 1 => clocks::trouble_clients(&mut world, random),
        2 if random.random() => clocks::stop_unsteady_anchors(&mut world, random),
        _ => {}
    }
    if world.settings.infrastructure.steady_share == 1.0 && random.random_bool(0.3) {
        anchors::unsettle(&mut world, random);
    }
    if random.random_bool(0.4) {
        places::misplace(&mut world, random);
    }
    // A hijack's links follow from its place in the list, and reading a written world sorts that.
    world.events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    Ok((kind, world))
}

/// Has each hijack take three times as many links, and nine clients in ten go on sending through them.
fn court_detours(world: &mut World) {
    for event in &mut world.events {
        if let Action::Hijack(hijack) = &mut event.action {
            hijack.share = (3.0 * hijack.share).min(1.0);
        }
    }
    let patient = world.clients.iter_mut().enumerate().filter(|(number, _)| number % 10 != 0);
    patient.for_each(|(_, client)| client.max_unproved = Some(1_000));
}

/// Has the cells of one round trip part ways: each has several, and the world's hijacks come again for moments.
fn flutter(world: &mut World, random: &mut StdRng) {
    for client in &mut world.clients {
        (client.request_bytes, client.reply_bytes) = one_of(&[(1_500, 400), (400, 1_500), (1_500, 2_500)], random);
        client.max_unproved = one_of(&[client.max_unproved, Some(1_000)], random);
    }
    let hijacked = |event: &Event| if let Action::Hijack(hijack) = &event.action { Some(hijack.country) } else { None };
    let countries: Vec<_> = world.events.iter().filter_map(hijacked).collect();
    for beat in 0..(DURATION_S / FLUTTER_EVERY_S) as u32 {
        let (country, for_s) = (one_of(&countries, random), random.random_range(0.001..FLUTTER_EVERY_S));
        let within_km = Some(one_of(&[500.0, 1_500.0, 4_000.0], random));
        let hijack = Hijack { country, share: 0.3, for_s, within_km, from: None, to: None };
        world.events.push(Event { at_s: f64::from(beat) * FLUTTER_EVERY_S, action: Action::Hijack(hijack) });
    }
}

fn one_of<T: Copy>(choices: &[T], random: &mut StdRng) -> T {
    *choices.choose(random).expect("there is something to choose from")
}

/// The options of `lab search`.
#[derive(clap::Args)]
pub struct Search {
    /// The seed of the first world
    #[arg(long, value_name = "N", default_value_t = 0)]
    first_seed: u64,
    /// How many worlds to run, one on each core at a time
    #[arg(long, value_name = "N")]
    seeds: u64,
    /// Start no world after this time
    #[arg(long, value_name = "SECONDS")]
    for_s: Option<u64>,
    /// The folder for the worlds that break a promise, which `lab sim` replays
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Search {
    /// Prints what each world showed, and the sums. Returns whether every promise held.
    pub fn run(&self) -> anyhow::Result<bool> {
        let (taken, start, (finished, results)) = (AtomicU64::new(0), Instant::now(), mpsc::channel());
        let take = || {
            let (number, in_time) =
                (taken.fetch_add(1, Relaxed), self.for_s.is_none_or(|for_s| start.elapsed().as_secs() < for_s));
            (number < self.seeds && in_time).then(|| try_seed(self.first_seed.wrapping_add(number), &self.out))
        };
        thread::scope(|scope| {
            for finished in vec![finished; thread::available_parallelism()?.get()] {
                scope.spawn(move || std::iter::from_fn(take).try_for_each(|result| finished.send(result).ok()));
            }
            let (mut all, mut worlds, mut failed) = (WholeRun::default(), 0, 0);
            for result in results {
                let (counts, held) = result?;
                all += counts;
                (worlds, failed) = (worlds + 1, failed + u64::from(!held));
            }
            println!("{worlds} worlds in {} s, of which {failed} failed: {all}", start.elapsed().as_secs());
            Ok(failed == 0)
        })
    }
}

/// The run's counts, and whether every promise held.
fn try_seed(seed: u64, out: &Path) -> anyhow::Result<(WholeRun, bool)> {
    let (start, (kind, world)) = (Instant::now(), world(seed)?);
    let (counts, broken) = match catch_unwind(AssertUnwindSafe(|| crate::simulate(&world, None))) {
        Ok(findings) => findings.map(|it| (it.summary.whole_run(), it.summary.broken_promises()))?,
        Err(_) => (WholeRun::default(), vec!["a core panicked".into()]),
    };
    let mut text = format!("seed {seed} ({kind}, {} s): {counts}", start.elapsed().as_secs());
    if !broken.is_empty() {
        let folder = out.join(seed.to_string());
        world.write(&folder)?;
        text += &format!("\n  BROKEN, in {}: {}", folder.display(), broken.join("; "));
    }
    println!("{text}");
    Ok((counts, broken.is_empty()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn detours_with(trouble: fn(&mut World, &mut StdRng), seed: u64) {
        let options = Options { scale: 0.005, load: 6.0, seed, duration_s: Some(15.0), ..Options::default() };
        let (mut world, random) =
            (alibi_world::generate("flicker", &options).unwrap(), &mut StdRng::seed_from_u64(seed));
        flutter(&mut world, random);
        trouble(&mut world, random);
        world.events.retain(|event| event.at_s < 15.0);
        world.events.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let findings = crate::simulate(&world, None).unwrap();
        let (counts, proved) = (findings.summary.whole_run(), findings.report(&world).unwrap().proved_saved);
        assert_eq!(findings.summary.broken_promises(), [""; 0], "{counts}");
        assert!(counts.detoured > 20 && proved > 200, "{counts}; {proved} Proved");
    }

    #[test]
    fn no_stop_leap_or_sleep_of_a_clients_clocks_hides_a_detour() {
        detours_with(clocks::trouble_clients, 1);
    }

    #[test]
    fn no_anchor_that_is_elsewhere_hides_a_detour() {
        detours_with(anchors::unsettle, 1);
    }

    #[test]
    fn no_wrong_town_hides_a_detour() {
        detours_with(places::misplace, 1);
    }

    #[test]
    fn no_stop_of_an_anchors_clocks_hides_a_detour() {
        detours_with(clocks::stop_unsteady_anchors, 1);
    }
}
