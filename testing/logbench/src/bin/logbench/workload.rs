//! The runs that `fenwater`'s clients would sign: their places, policies, endpoints and uneven rates.

use std::collections::HashMap;
use std::fmt;
use std::str::FromStr;

use alibi_base::{Identity, PublicKey};
use alibi_logbench::{Reporter, Signed};
use alibi_proof::{Point, Policy};
use alibi_records::receipts::{Hop, MAX_CLAIMS, Session};
use alibi_records::snapshot::{Entry, SnapshotId};
use alibi_world::{Client, Place, World};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, Exp1, Poisson};
use rayon::prelude::*;

const STORY_REPORTERS: usize = 20;
const UNPROVED_SHARE: f64 = 0.02;
/// A client's circuit lasts this many claims on average.
const CLAIMS_A_CIRCUIT: f64 = 150.0;
/// The claims that follow a run's first within this time share its signature. That gives runs a little shorter than the
/// shipped client's.
const GATHER_SECONDS: f64 = 1.0;

#[derive(Clone, Copy)]
pub enum Mix {
    Fenwater,
    Fixed(usize),
}

impl FromStr for Mix {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match (text, text.parse()) {
            ("fenwater", _) => Ok(Self::Fenwater),
            (_, Ok(claims @ 1..=MAX_CLAIMS)) => Ok(Self::Fixed(claims)),
            _ => Err(format!("expected fenwater, or 1 to {MAX_CLAIMS}")),
        }
    }
}

impl fmt::Display for Mix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fenwater => f.write_str("fenwater"),
            Self::Fixed(claims) => claims.fmt(f),
        }
    }
}

pub fn point(place: Place) -> Point {
    Point::from_degrees(place.lat, place.lon).expect("a world's places are on the map")
}

/// What the directory lists.
pub struct Listed<'a> {
    pub endpoints: &'a [Entry],
    pub landmarks: &'a [Entry],
    pub snapshots: &'a [SnapshotId],
    pub shards: &'a [u16],
}

fn client_of(world: &World, number: usize) -> (Identity, StdRng) {
    let mut rng = StdRng::seed_from_u64(world.settings.seed << 32 | number as u64);
    (Identity::from_seed(rng.random()), rng)
}

/// Of those who sign the [`runs`].
pub fn identities(world: &World) -> HashMap<PublicKey, Identity> {
    (0..world.clients.len()).map(|number| client_of(world, number).0).map(|it| (it.public(), it)).collect()
}

/// About that many receipts, as runs in the order of their times, each with its endpoint's number.
pub fn runs(world: &World, listed: &Listed, mix: Mix, receipts: usize) -> Vec<(usize, Signed)> {
    let volunteers: Vec<Hop> = (0..world.relays.len()).map(|_| Hop::Volunteer(PublicKey(rand::random()))).collect();
    let start = |(number, client)| {
        let (identity, mut rng) = client_of(world, number);
        let story = format!("story-{}", rng.random_range(0..200));
        Some((reporter((client, identity), listed, &story, &volunteers, &mut rng)?, client, rng))
    };
    let reporters: Vec<_> = world.clients.par_iter().enumerate().filter_map(start).collect();
    let seconds = receipts as f64 / reporters.iter().map(|(_, client, _)| client.per_minute / 60.0).sum::<f64>();

    let sign = |(mut reporter, client, mut rng): (Reporter, &Client, StdRng)| {
        let (rate, mut at, mut runs) = (client.per_minute / 60.0, 0.0, Vec::new());
        loop {
            let gathered = || Poisson::new(GATHER_SECONDS * rate).ok();
            let length = match mix {
                Mix::Fixed(length) => length,
                Mix::Fenwater => MAX_CLAIMS.min(1 + gathered().map_or(0.0, |more| more.sample(&mut rng)) as usize),
            };
            at += length as f64 / rate * rng.sample::<f64, _>(Exp1);
            if at >= seconds {
                return runs;
            }
            if rng.random_bool(length as f64 / CLAIMS_A_CIRCUIT) {
                reporter.change(|context| context.hops[0] = *volunteers.choose(&mut rng).expect("there are relays"));
            }
            let snapshot = listed.snapshots[(listed.snapshots.len() as f64 * at / seconds) as usize];
            let proves = (0..length).map(|_| !rng.random_bool(UNPROVED_SHARE));
            runs.push((at, client.endpoint.unwrap_or(0), reporter.run(snapshot, proves)));
        }
    };
    let mut runs: Vec<_> = reporters.into_par_iter().flat_map_iter(sign).collect();
    runs.par_sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
    runs.into_iter().map(|(_, endpoint, signed)| (endpoint, signed)).collect()
}

/// That many Proved receipts of one story, each in a run of its own, from several reporters in turn.
pub fn story(world: &World, listed: &Listed, label: &str, receipts: usize) -> Vec<(usize, Signed)> {
    let mut rng = StdRng::from_os_rng();
    let volunteers: Vec<Hop> = (0..100).map(|_| Hop::Volunteer(PublicKey(rng.random()))).collect();
    let start = |client: &Client| {
        Some((
            client.endpoint.unwrap_or(0),
            reporter((client, Identity::generate()), listed, label, &volunteers, &mut rng)?,
        ))
    };
    let mut reporters: Vec<_> = world.clients.iter().filter_map(start).take(STORY_REPORTERS).collect();
    let sign = |number: usize| {
        let (endpoint, reporter) = &mut reporters[number % STORY_REPORTERS];
        if rng.random_bool(1.0 / CLAIMS_A_CIRCUIT) {
            reporter.change(|context| context.hops[0] = *volunteers.choose(&mut rng).expect("there are relays"));
        }
        (*endpoint, reporter.run(listed.snapshots[listed.snapshots.len() * number / receipts], [true]))
    };
    (0..receipts).map(sign).collect()
}

/// A client on a circuit that can prove, with a landmark if it needs one. `None` if it would be refused.
fn reporter(
    (client, identity): (&Client, Identity),
    listed: &Listed,
    story: &str,
    volunteers: &[Hop],
    rng: &mut StdRng,
) -> Option<Reporter> {
    let session = Session::start(identity.public(), rng.random(), listed.shards, Some(story.into()));
    let never = client.policy.never.iter().filter_map(|country| country.to_string().parse().ok());
    let policy = Policy::new(never, client.policy.never_twice);
    let [entry, middle, exit] = volunteers.choose_multiple_array(rng)?;
    let endpoint = &listed.endpoints[client.endpoint.unwrap_or(0)];
    let nearest = |place: Point| {
        let distance = |landmark: &&Entry| landmark.place().distance(place);
        listed.landmarks.iter().min_by_key(distance).map(Hop::of)
    };
    let [near_her, near_bureau] = [nearest(point(client.place))?, nearest(endpoint.place())?];
    let through = |[middle, exit]: [Hop; 2]| {
        Reporter::new(identity.clone(), session.clone(), policy.clone(), vec![entry, middle, exit], endpoint)
    };
    [[middle, exit], [near_her, exit], [near_her, near_bureau]].into_iter().find_map(through)
}
