//! Times the geometry on seeded places: `cargo run --release -p alibi-proof --example geometry_speed`.

use std::hint::black_box;
use std::time::Instant;

use alibi_proof::{Borders, Disc, Point, Policy, Terms};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const CASES: usize = 2_000;

fn main() {
    let start = Instant::now();
    let borders = Borders::current();
    println!("{:<44}{:?}", "loading the borders", start.elapsed());

    let mut random = StdRng::seed_from_u64(1);
    let mut place = || Point::from_degrees(random.random_range(-40.0..65.0), random.random_range(-125.0..150.0));
    let cases: Vec<[Disc; 3]> = (0..CASES).map(|_| [(); 3].map(|()| Disc::coarse(place().unwrap()))).collect();
    let start = Instant::now();
    for [_, _, endpoint] in &cases {
        black_box(borders.gaps(endpoint.centre));
    }
    println!("{:<44}mean {:.1?}", "the gaps from a new endpoint", start.elapsed() / CASES as u32);
    let never = |codes: &str| Policy::new(codes.split(' ').map(|code| code.parse().unwrap()), false);
    let everywhere = Policy::new(borders.countries().iter().copied(), false);
    for (name, policy, landmarks) in [
        ("never RU", never("RU"), 0),
        ("never RU, one landmark", never("RU"), 1),
        ("never five eyes, one landmark", never("AU CA GB NZ US"), 1),
        ("never any country, one landmark", everywhere, 1),
        ("never-twice, new landmarks", Policy::new([], true), 2),
        ("never-twice, remembered landmarks", Policy::new([], true), 2),
    ] {
        let time = |anchors: &[Disc; 3]| {
            let start = Instant::now();
            black_box(Terms::new(borders, &policy, &anchors[2 - landmarks..]).unwrap());
            start.elapsed()
        };
        let mut times: Vec<_> = cases.iter().map(time).collect();
        times.sort();
        println!("{name:<44}median {:.1?}, p99 {:.1?}", times[CASES / 2], times[CASES * 99 / 100]);
    }
}
