//! Compares the bounds with real WGS84 paths, measured by geographiclib, through points known to be land.

use std::collections::BTreeMap;

use alibi_places::cities;
use alibi_proof::{Borders, Country, Disc, Point, Policy, SPEED_M_PER_S, Terms, released};
use geographiclib_rs::{DirectGeodesic, Geodesic, InverseGeodesic};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;

const METRES_PER_US: f64 = SPEED_M_PER_S as f64 * 1.02e-6;
/// Enclaves and exclaves: Lesotho, San Marino, the Vatican, Kaliningrad, Baarle, Llívia, Nakhchivan, Madha, Sokh.
const ENCLAVES: [(&str, &[&str]); 9] = [
    ("-29.5,28.3", &["ZA", "LS"]),
    ("43.94,12.46", &["IT", "SM"]),
    ("41.903,12.453", &["IT", "VA"]),
    ("54.7,21.3", &["RU", "PL", "LT"]),
    ("51.44,4.93", &["BE", "NL"]),
    ("42.46,1.98", &["ES", "FR"]),
    ("39.3,45.4", &["AZ", "AM"]),
    ("25.28,56.33", &["OM", "AE"]),
    ("40.0,71.1", &["UZ", "KG"]),
];

fn point(lat: f64, lon: f64) -> Point {
    Point::from_degrees(lat, lon).unwrap()
}

fn geodesic(a: Point, b: Point) -> f64 {
    Geodesic::wgs84().inverse(a.lat(), a.lon(), b.lat(), b.lon())
}

fn travel(from: Point, bearing: f64, metres: f64) -> Point {
    let (lat, lon) = Geodesic::wgs84().direct(from.lat(), from.lon(), bearing, metres);
    point(lat, lon)
}

fn wander(random: &mut StdRng, from: Point, most_m: f64) -> Point {
    travel(from, random.random_range(0.0..360.0), most_m * random.random::<f64>().powi(3))
}

fn unit(at: Point) -> [f64; 3] {
    let (lat, lon) = (at.lat().to_radians(), at.lon().to_radians());
    [lat.cos() * lon.cos(), lat.cos() * lon.sin(), lat.sin()]
}

#[derive(Default)]
struct Land(BTreeMap<Country, Vec<(Point, [f64; 3])>>);

impl Land {
    fn add(&mut self, country: Country, at: Point) {
        self.0.entry(country).or_default().push((at, unit(at)));
    }

    fn of_cities() -> Self {
        let mut land = Self::default();
        cities().iter().for_each(|city| land.add(city.country, city.point));
        land
    }

    /// Every vertex of a GeoJSON file of multipolygons, under its `iso_a2` and `sovereign_a2`.
    fn of_outlines(path: &str) -> Self {
        let file: serde_json::Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let mut land = Self::default();
        for feature in file["features"].as_array().unwrap() {
            let polygons: Vec<Vec<Vec<[f64; 2]>>> =
                serde_json::from_value(feature["geometry"]["coordinates"].clone()).unwrap();
            let mut codes = ["iso_a2", "sovereign_a2"].map(|key| feature["properties"][key].as_str().unwrap()).to_vec();
            codes.dedup();
            for code in codes {
                for [lon, lat] in polygons.iter().flatten().flatten() {
                    land.add(code.parse().unwrap(), point(lat.clamp(-90.0, 90.0), lon.clamp(-180.0, 180.0)));
                }
            }
        }
        land
    }

    /// The point of a country that lengthens the way from `a` to `b` least, on a plain sphere.
    fn best_stop(&self, country: Country, a: Point, b: Point) -> Point {
        let angle = |u: [f64; 3], v: [f64; 3]| (u[0] * v[0] + u[1] * v[1] + u[2] * v[2]).clamp(-1.0, 1.0).acos();
        let (a, b) = (unit(a), unit(b));
        let ways = self.0[&country].iter().map(|&(at, via)| (angle(a, via) + angle(via, b), at));
        ways.min_by(|x, y| x.0.total_cmp(&y.0)).unwrap().1
    }
}

#[derive(Debug)]
struct Case {
    ordinary: bool,
    country: Country,
    waypoints: Vec<Disc>,
}

impl Case {
    fn draw(land: &Land, seed: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut country = *land.0.keys().nth(random.random_range(0..land.0.len())).unwrap();
        let (enclave, neighbours) = *ENCLAVES.choose(random).unwrap();
        let kind = seed % 8;
        if kind == 3 {
            country = neighbours.choose(random).unwrap().parse().unwrap();
            country = if land.0.contains_key(&country) { country } else { neighbours[0].parse().unwrap() };
        }
        let mut waypoints: Vec<Disc> = Vec::new();
        for _ in 0..random.random_range(2..=5) {
            let antipode = |of: Point| point(-of.lat(), of.lon() - 180.0_f64.copysign(of.lon()));
            let (city, soil) = (cities().choose(random).unwrap().point, land.0[&country].choose(random).unwrap().0);
            let (near, within_m) = match kind {
                0 => (point(*[-90.0, 90.0].choose(random).unwrap(), random.random_range(-180.0..180.0)), 2e6),
                1 => (point(random.random_range(-90.0..90.0), 180.0), 1e6),
                2 => (waypoints.last().map_or(city, |last| antipode(last.centre)), 2e5),
                3 => (enclave.parse().unwrap(), 3e5),
                4 => (soil, 2e6),
                5 => (antipode(soil), 2e6),
                _ => (city, 0.0),
            };
            let near = if random.random_ratio(1, 5) { city } else { near };
            waypoints.push(Disc::new(wander(random, near, within_m), *[0, 1_000, 15_000].choose(random).unwrap()));
        }
        Self { ordinary: kind > 5, country, waypoints }
    }

    /// The never-once bound by way of the bare land, and by way of the 30 km around it.
    fn reference_m(&self, land: &Land) -> [f64; 2] {
        let (mut straight, mut extra) = (0.0, [f64::INFINITY; 2]);
        for leg in self.waypoints.windows(2) {
            let (a, b) = (leg[0].centre, leg[1].centre);
            let (direct, stop) = (geodesic(a, b), land.best_stop(self.country, a, b));
            let added = |stop| geodesic(a, stop) + geodesic(stop, b) - direct;
            let around = (0..8).map(|step| added(travel(stop, f64::from(step) * 45.0, 29_999.0)));
            extra = [extra[0].min(added(stop)), around.fold(extra[1], f64::min)];
            straight += direct - f64::from(leg[0].radius_m + leg[1].radius_m);
        }
        extra.map(|extra| (2.0 * straight + extra).max(0.0))
    }

    /// The released rule's bound, over all the waypoints as one stage. Between two, it is that of a later stage.
    fn bound_m(&self) -> f64 {
        let [client, landmarks @ .., endpoint] = &self.waypoints[..] else { unreachable!() };
        let terms = released::Terms::new(
            Borders::current(),
            &Policy::new([self.country], false),
            *client,
            landmarks,
            *endpoint,
        );
        f64::from(terms.unwrap().max_rtt_us().unwrap()) * METRES_PER_US
    }
}

fn compare(land: &Land, cases: u64) {
    let judge = |seed| {
        let case = Case::draw(land, seed);
        let (ours, [bare, surrounded]) = (case.bound_m(), case.reference_m(land));
        assert!(ours <= bare.min(surrounded), "seed {seed}: {ours} m is over {bare} or {surrounded} in {case:?}");
        case.ordinary.then_some(bare - ours - 0.01 * bare)
    };
    let mut shortfalls: Vec<f64> = (0..cases).into_par_iter().filter_map(judge).collect();
    shortfalls.sort_by(f64::total_cmp);
    let [median, p90] = [50, 90].map(|percent| shortfalls[shortfalls.len() * percent / 100] / 1000.0);
    println!("{cases} cases; shortfall less 1%, in ordinary ones: {median:.0} km at the median, {p90:.0} km at p90");
    assert!(median < 150.0);
}

#[test]
fn the_never_once_bound_is_sound_and_tight_against_cities() {
    compare(&Land::of_cities(), 20_000);
}

#[test]
fn each_stages_bound_is_sound_against_cities() {
    let land = Land::of_cities();
    (0..4_000).into_par_iter().for_each(|seed| {
        let Case { country, waypoints, .. } = Case::draw(&land, seed);
        let terms = Terms::new(Borders::current(), &Policy::new([country], false), &waypoints).unwrap();
        // The first stage is a way from its anchor to itself, with nothing to cover on the way back.
        let loop_m = |anchor: Disc| {
            let stop = land.best_stop(country, anchor.centre, anchor.centre);
            2.0 * (geodesic(anchor.centre, stop) - 29_999.0 - f64::from(anchor.radius_m)) - 10_000.0
        };
        let between_m = |ends: &[Disc]| {
            let [bare, surrounded] = Case { ordinary: false, country, waypoints: ends.to_vec() }.reference_m(&land);
            bare.min(surrounded)
        };
        let real = [loop_m(waypoints[0]).max(0.0)].into_iter().chain(waypoints.windows(2).map(between_m));
        for (stage, real_m) in terms.stages().iter().zip(real) {
            assert!(f64::from(stage.max_rtt_us().unwrap()) * METRES_PER_US <= real_m, "seed {seed}: {stage:?}");
        }
    });
}

#[test]
#[ignore = "needs ALIBI_OUTLINES, a GeoJSON file of Natural Earth's countries"]
fn the_never_once_bound_is_sound_and_tight_in_a_million_cases() {
    compare(&Land::of_outlines(&std::env::var("ALIBI_OUTLINES").unwrap()), 1_000_000);
}

#[test]
fn distances_are_lower_bounds_within_six_parts_in_a_thousand() {
    let random = &mut StdRng::seed_from_u64(1);
    for _ in 0..100_000 {
        let a = point(random.random_range(-90.0..=90.0), random.random_range(-180.0..=180.0));
        let b = wander(random, a, 2.1e7);
        let (ours, real) = (a.distance(b).metres() as f64, geodesic(a, b));
        assert!(ours <= real && ours >= real * 0.994 - 2.0, "{a} to {b}: {ours} and {real}");
        let proved = Borders::current().distance(a, b).metres() as f64;
        assert!(proved <= real && proved >= real * 0.9965 - 2.0, "{a} to {b}: {proved} and {real}");
        assert!((a.approx_distance_m(b) - real).abs() <= real * 0.0025 + 0.01, "{a} to {b}");
    }
}

#[test]
fn a_coarse_disc_holds_its_place_and_five_kilometres_around() {
    let random = &mut StdRng::seed_from_u64(2);
    let corners = [-90.0, 0.0, 90.0].into_iter().flat_map(|lat| [-180.0, 0.0, 180.0].map(|lon| point(lat, lon)));
    let anywhere = (0..100_000).map(|_| point(random.random_range(-90.0..=90.0), random.random_range(-180.0..=180.0)));
    for place in corners.chain(anywhere) {
        let disc = Disc::coarse(place);
        assert!(geodesic(place, disc.centre) + 5_000.0 <= f64::from(disc.radius_m), "{place}");
        assert_eq!(Disc::coarse(disc.centre), disc);
    }
}

#[test]
fn no_way_through_an_own_area_is_shorter_than_its_detour() {
    (0..3_000).into_par_iter().for_each(|seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let centre = point(random.random_range(-90.0..=90.0), random.random_range(-180.0..=180.0));
        let area = Disc::new(centre, (3e6 * random.random::<f64>().powi(4)) as u32);
        let [a, b] = [(); 2].map(|()| wander(random, centre, 2e7));
        let policy = Policy { areas: vec![area], ..Policy::default() };
        let ours = Borders::current().regions(&policy).unwrap().detour(a, b).metres() as f64;
        let rim = (0..180).map(|step| travel(centre, f64::from(2 * step), (f64::from(area.radius_m) - 0.1).max(0.0)));
        let inside = [a, b].into_iter().filter(|&end| geodesic(centre, end) < area.radius_m.into());
        let real = rim.chain(inside).map(|stop| geodesic(a, stop) + geodesic(stop, b)).fold(f64::INFINITY, f64::min);
        assert!(ours <= real && ours > real * 0.99 - 60_000.0, "seed {seed}: {ours} and {real}");
    });
}

#[test]
fn legs_that_could_both_visit_one_country_never_meet_never_twice() {
    let land = Land::of_cities();
    (0..200).into_par_iter().for_each(|seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let [client, endpoint] = [(); 2].map(|()| Disc::coarse(cities().choose(random).unwrap().point));
        let terms = released::Terms::new(Borders::current(), &Policy::new([], true), client, &[], endpoint).unwrap();
        for &country in land.0.keys() {
            let [entry_us, exit_us] = [client, endpoint].map(|end| {
                let gap = geodesic(end.centre, land.best_stop(country, end.centre, end.centre));
                (2.0 * (gap - 30_000.0 - f64::from(end.radius_m)) / METRES_PER_US).ceil() as u32
            });
            assert!(!terms.legs_allow(entry_us, exit_us), "seed {seed}: {country}");
        }
    });
}

#[test]
fn outer_stages_that_could_both_visit_one_country_never_meet_never_twice() {
    let land = Land::of_cities();
    let attainable = (0..200).into_par_iter().filter(|&seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let [first, bureau] = [(); 2].map(|()| cities().choose(random).unwrap().point);
        let anchors = [first, wander(random, bureau, 1e6), bureau].map(|at| Disc::new(at, 15_000));
        let terms = Terms::new(Borders::current(), &Policy::new([], true), &anchors).unwrap();
        for &country in land.0.keys() {
            let first_m = 2.0 * (geodesic(first, land.best_stop(country, first, first)) - 45_000.0) - 10_000.0;
            let [bare_m, surrounded_m] =
                Case { ordinary: false, country, waypoints: anchors[1..].to_vec() }.reference_m(&land);
            let [first_us, last_us] = [first_m, bare_m.min(surrounded_m)].map(|m| (m / METRES_PER_US).ceil() as u32);
            assert!(!terms.legs_allow(first_us, last_us), "seed {seed}: {country}");
        }
        terms.attainable()
    });
    assert!(attainable.count() > 100, "too few of the circuits could prove at all");
}

#[test]
fn a_detour_by_radio_can_be_proved_in_fibre_and_never_at_any_speed() {
    let (paris, poznan) = (point(48.86, 2.35), point(52.41, 16.93));
    let (policy, by_radio_us) = (Policy::new(["PL".parse().unwrap()], false), 2.0 * geodesic(paris, poznan) / 299.7);
    let is_proved = [policy.clone(), policy.at_any_speed()].map(|policy| {
        let terms = Terms::new(Borders::current(), &policy, &[Disc::new(paris, 1_000)]).unwrap();
        f64::from(terms.stages()[0].max_rtt_us().unwrap()) >= by_radio_us
    });
    assert_eq!(is_proved, [true, false]);
}
