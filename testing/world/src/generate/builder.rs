//! A world being made, and the dice that make it.

use std::ops::Range;

use alibi_atlas::{City, cities};
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use super::Options;
use super::relays::RealRelay;
use crate::{Action, Countries, Country, Event, Links, Place, World, WorldError, landmarks};

const SHORT_WARMUP_S: f64 = 6.0;
const SHORT_LANDMARKS: usize = 12;

pub(super) struct Builder {
    pub rng: ChaCha8Rng,
    pub scale: f64,
    /// Its relays are the volunteers' only, until it is finished.
    pub world: World,
    /// Those that volunteers are drawn from, if there are any.
    pub real_relays: Vec<RealRelay>,
}

impl Builder {
    pub fn new(options: &Options, duration_s: f64) -> Result<Self, WorldError> {
        let mut world = World::default();
        let settings = &mut world.settings;
        (settings.seed, settings.duration_s) = (options.seed, duration_s);
        if options.short {
            (settings.warmup_s, settings.infrastructure.landmarks) = (SHORT_WARMUP_S, SHORT_LANDMARKS);
        }
        let run = &mut settings.infrastructure;
        run.shards = if options.short { 1 } else { run.shards * options.scale.ceil() as usize };
        run.endpoint_instances = (options.scale / 2.0).ceil() as usize;
        if let Some(pings) = &options.pings {
            settings.network.pings = Some(pings.canonicalize().map_err(|why| WorldError::in_file(pings, why))?);
            Links::new(settings)?;
        }
        settings.check().map_err(WorldError)?;
        let real_relays = options.relays.as_deref().map(RealRelay::read).transpose()?.unwrap_or_default();
        Ok(Self { rng: ChaCha8Rng::seed_from_u64(options.seed), scale: options.scale, world, real_relays })
    }

    pub fn finish(mut self, options: &Options) -> World {
        let load = options.load;
        for client in &mut self.world.clients {
            client.per_minute *= load;
            client.endpoint = client.endpoint.filter(|_| !options.any_bureau);
            client.is_virtual |= options.all_virtual;
            client.anyway |= options.anyway;
            (client.uploads, client.max_unproved) = (options.uploads, client.max_unproved.filter(|_| !options.uploads));
        }
        if options.not_steady {
            self.world.settings.infrastructure.steady_share = 0.0;
        }
        for relay in self.world.relays.iter_mut().filter(|relay| !relay.landmark) {
            let scaled = |capacity| (f64::from(capacity) * load).ceil() as u32;
            (relay.capacity, relay.claimed_capacity) = (scaled(relay.capacity), scaled(relay.claimed_capacity));
        }
        if self.world.landmarks().next().is_none() {
            self.add_landmarks();
        }
        self.world.sort_events();
        self.world
    }

    /// Adds the built-in landmarks. No volunteer may be added afterwards.
    pub fn add_landmarks(&mut self) {
        self.world.relays.extend(landmarks::built_in(self.world.settings.infrastructure.landmarks));
    }

    pub fn duration_s(&self) -> f64 {
        self.world.settings.duration_s
    }

    pub fn at(&mut self, at_s: f64, action: Action) {
        self.world.events.push(Event { at_s: (at_s * 1e3).round() / 1e3, action });
    }

    /// A time in the scored time, evenly.
    pub fn any_time(&mut self) -> f64 {
        self.between(0.0..self.duration_s())
    }

    /// Times from `first_s` to the end, `every_s` apart.
    pub fn beats(&self, first_s: f64, every_s: f64) -> impl Iterator<Item = f64> + use<> {
        let end_s = self.duration_s();
        (0..).map(move |beat| first_s + f64::from(beat) * every_s).take_while(move |at_s| *at_s < end_s)
    }

    /// A number with three decimals.
    pub fn between(&mut self, range: Range<f64>) -> f64 {
        (self.rng.random_range(range) * 1e3).floor() / 1e3
    }

    pub fn chance(&mut self, chance: f64) -> bool {
        self.rng.random_bool(chance)
    }

    pub fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there is something to choose from")
    }

    /// A log-normal factor with a median of one.
    pub fn spread(&mut self, sigma: f64) -> f64 {
        (sigma * self.rng.sample::<f64, _>(StandardNormal)).exp()
    }

    /// A place in any direction, at a distance in the range.
    pub fn near(&mut self, place: Place, km: Range<f64>) -> Place {
        place.travel(self.between(0.0..360.0), self.between(km) * 1e3).rounded()
    }

    /// A city in one of these countries.
    pub fn city_in(&mut self, countries: Countries) -> Place {
        let country = self.one_of(&Vec::from(countries));
        self.one_of(&cities_of(country).map(|city| city.place).collect::<Vec<_>>())
    }
}

/// Things to draw from, each with a weight.
pub(super) struct Urn<T> {
    items: Vec<T>,
    weights: WeightedIndex<f64>,
}

impl<T> Urn<T> {
    pub fn new(weighted: impl IntoIterator<Item = (T, f64)>) -> Self {
        let (items, weights): (Vec<_>, Vec<_>) = weighted.into_iter().unzip();
        Self { items, weights: WeightedIndex::new(weights).expect("some weight is positive") }
    }

    /// Weights that fall with rank as a power.
    pub fn zipf(items: impl IntoIterator<Item = T>, exponent: f64) -> Self {
        Self::new(items.into_iter().zip(1..).map(|(item, rank)| (item, f64::from(rank).powf(-exponent))))
    }

    pub fn draw(&self, builder: &mut Builder) -> &T {
        &self.items[builder.rng.sample(&self.weights)]
    }
}

pub(super) fn countries(codes: &str) -> Countries {
    codes.parse().expect("built-in worlds name real countries")
}

pub(super) fn cities_of(country: Country) -> impl Iterator<Item = &'static City> {
    cities().iter().filter(move |city| city.country == country)
}

/// The largest city of that name.
pub(super) fn city(name: &str) -> &'static City {
    cities().iter().find(|city| city.name == name).unwrap_or_else(|| panic!("no city is named {name}"))
}
