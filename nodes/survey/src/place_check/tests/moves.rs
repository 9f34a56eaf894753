//! Every anchor of a network is moved every way, while someone delays packets to hide it.

use alibi_world::{Options, generate};

use super::*;

const BEARINGS: usize = 8;

/// Where delay is added. Those who add it pick the best of the nearest witnesses that the move left behind.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Delay {
    None,
    /// 2 ms on all of the moved anchor's routes.
    Own,
    /// 3 ms on all of one witness's.
    Witness,
    /// 5 ms on one witness's routes to all but the moved anchor.
    Aside,
    /// The same at every witness.
    AllAside,
    /// One witness's answers never come.
    Endless,
}

#[derive(Debug, Clone, Copy)]
struct Case {
    delay: Delay,
    /// Whether each way that the move shortened is also delayed, to just its old time.
    padded: bool,
    restarts: bool,
}

impl Scene {
    fn moved(&self, km: u32, bearing: usize) -> Self {
        let (mut scene, home) = (self.clone(), self.anchors[0].surveyed);
        let (degrees, bearing) = (f64::from(km) / 111.0, TAU * bearing as f64 / BEARINGS as f64);
        let lon = home.lon() + degrees * bearing.sin() / home.lat().to_radians().cos();
        let lat = (home.lat() + degrees * bearing.cos()).clamp(-90.0, 90.0);
        scene.anchors[0].truth = Point::from_degrees(lat, (lon + 540.0) % 360.0 - 180.0).unwrap();
        scene
    }

    /// The time to a witness before the move, and after it.
    pub(super) fn times_us(&self, witness: usize) -> [u64; 2] {
        let Other { surveyed, truth, .. } = self.anchors[0];
        [surveyed, truth].map(|here| self.rtt_us(here, self.anchors[witness].truth))
    }

    fn left_behind(&self) -> Vec<usize> {
        let is_late = |&witness: &usize| matches!(self.times_us(witness), [old, new] if new > old + old / 20 + 1_000);
        let mut late: Vec<_> = (1..self.anchors.len()).filter(is_late).collect();
        late.sort_by_key(|&witness| self.times_us(witness)[0]);
        late
    }

    fn hides(&self, Case { delay, padded, restarts }: Case) -> bool {
        let hides_with = |chosen: Option<usize>| {
            let mut scene = self.clone();
            for (number, other) in scene.anchors.iter_mut().enumerate().skip(1) {
                let [old_us, new_us] = self.times_us(number);
                other.added_us = if padded { old_us.saturating_sub(new_us) } else { 0 };
                match (delay, chosen == Some(number)) {
                    (Delay::Own, _) => other.added_us += 2_000,
                    (Delay::Witness, true) => (other.added_us, other.said_us) = (3_000, 3_000),
                    (Delay::Aside, true) | (Delay::AllAside, _) => other.said_us = 5_000,
                    (Delay::Endless, true) => other.alive = false,
                    _ => {}
                }
            }
            if restarts {
                scene.restart();
            } else {
                scene.run(GOOD_FOR.as_secs() as u32, |_| 0);
            }
            scene.run(3, |_| 0) > 0
        };
        let picks = matches!(delay, Delay::Witness | Delay::Aside | Delay::Endless);
        let choices = if picks { self.left_behind() } else { Vec::new() };
        if choices.is_empty() { hides_with(None) } else { choices.into_iter().take(JUDGES).map(Some).any(hides_with) }
    }
}

/// One scene for each anchor of a network, in which it is the one under test.
fn scenes(settings: &Settings, mut places: Vec<Point>) -> Vec<Scene> {
    let (links, count) = (Arc::new(Links::new(settings).unwrap()), places.len());
    let next = |_| {
        places.rotate_left(1);
        Scene::on(links.clone(), &places)
    };
    Vec::from_iter((0..count).map(next))
}

fn moves(scenes: &[Scene], km: u32) -> impl Iterator<Item = Scene> {
    scenes.iter().flat_map(move |scene| (0..BEARINGS).map(move |bearing| scene.moved(km, bearing)))
}

fn europe(count: usize) -> Vec<Point> {
    WORLD[..count].iter().map(|place| place.parse().unwrap()).collect()
}

fn cases() -> impl Iterator<Item = Case> {
    let plain = [Delay::None, Delay::Own, Delay::Witness, Delay::Aside, Delay::AllAside, Delay::Endless];
    let padded = [Delay::Aside, Delay::AllAside, Delay::Endless].map(|delay| (delay, true));
    let delays = plain.map(|delay| (delay, false)).into_iter().chain(padded);
    [false, true]
        .into_iter()
        .flat_map(move |restarts| delays.clone().map(move |(delay, padded)| Case { delay, padded, restarts }))
}

/// How many pairs of an anchor and a witness there are in which the anchor stops, when the witness gets into trouble.
fn stopped(scenes: &[Scene], trouble: fn(&mut Scene, usize)) -> usize {
    let pairs = scenes.iter().flat_map(|scene| (1..scene.anchors.len()).map(move |witness| (scene.clone(), witness)));
    let stops = |(mut scene, witness): (Scene, usize)| {
        trouble(&mut scene, witness);
        scene.run(12, |_| 0) < 120
    };
    pairs.map(stops).filter(|stops| *stops).count()
}

fn lengthen(scene: &mut Scene, witness: usize) {
    (scene.anchors[witness].added_us, scene.anchors[witness].said_us) = (3_000, 3_000);
}

fn kill_and_restart(scene: &mut Scene, witness: usize) {
    scene.anchors[witness].alive = false;
    scene.restart();
    scene.run(2, |_| 0);
}

#[test]
fn delay_hides_no_move_that_shows_without_it() {
    let scenes = scenes(&Settings::default(), europe(8));
    // With no delay, as many pass as under the plain rule of two in three.
    for (km, most_unseen) in [(200, 14), (500, 4), (1000, 1)] {
        let plain = Case { delay: Delay::None, padded: false, restarts: false };
        let seen: Vec<_> = moves(&scenes, km).filter(|scene| !scene.hides(plain)).collect();
        assert!(seen.len() + most_unseen >= scenes.len() * BEARINGS);
        for (scene, case) in seen.iter().flat_map(|scene| cases().map(move |case| (scene, case))) {
            // A running anchor has always given up a witness that never answers.
            if (case.restarts || case.delay != Delay::Endless) && scene.hides(case) {
                // It then sees just what it would if it had stayed, and only that witness had got into trouble.
                let lengthened = |&witness: &usize| matches!(scene.times_us(witness), [old, new] if new > old + 500);
                let lengthened = (1..scene.anchors.len()).filter(lengthened).count();
                assert!(case.padded && lengthened == 1, "{case:?} hid a move to {}", scene.anchors[0].truth);
                assert!(!case.restarts || case.delay == Delay::Endless);
            }
        }
    }
}

#[test]
fn one_witness_s_longer_routes_stop_no_other_anchor() {
    let scenes = scenes(&Settings::default(), europe(8));
    assert_eq!(stopped(&scenes, lengthen), 0);
    let steady = |scene: &mut Scene, witness| {
        lengthen(scene, witness);
        scene.run(5, |_| 0);
        // Its new times are remembered, so it sees no rise any more.
        scene.anchors[witness].said_us = 0;
    };
    assert_eq!(stopped(&scenes, steady), 0);
}

/// `PINGS` may name a folder of measured pings.
#[test]
#[ignore = "a measurement"]
fn how_far_an_anchor_can_move_unseen() {
    let world = generate("fenwater", &Options { scale: 0.01, ..Options::default() }).unwrap();
    let places = world.endpoints.iter().map(|end| end.place).chain(world.landmarks().map(|relay| relay.place));
    let fenwater: Vec<_> = places.map(|place| Point::from_degrees(place.lat, place.lon).unwrap()).collect();
    let mut settings = Settings::default();
    settings.network.pings = std::env::var_os("PINGS").map(Into::into);
    for places in [europe(8), europe(16), fenwater] {
        let (scenes, lengths) = (scenes(&settings, places), [100, 200, 300, 500, 700, 1000, 2000]);
        println!("unseen of {} moves each of {lengths:?} km", scenes.len() * BEARINGS);
        let (longer, dead) = (stopped(&scenes, lengthen), stopped(&scenes, kill_and_restart));
        println!("stopped by one witness's longer routes: {longer}; kept out by one's death: {dead}");
        let unseen = |case| lengths.map(|km| moves(&scenes, km).filter(|scene| scene.hides(case)).count());
        std::thread::scope(|threads| {
            let counts: Vec<_> = cases().map(|case| (case, threads.spawn(move || unseen(case)))).collect();
            counts.into_iter().for_each(|(case, count)| println!("{case:?}: {:?}", count.join().unwrap()));
        });
        assert!(moves(&scenes, 0).all(|scene| scene.hides(cases().next().unwrap())));
    }
}
