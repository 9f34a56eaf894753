//! Bureaus and reporters: in real cities, with a few clients, bureaus and policies far busier than the rest.

use alibi_atlas::{City, Outline, cities};
use foldhash::{HashMap, HashSet};

use super::builder::{Builder, Urn, city, countries};
use crate::{Client, Countries, Country, Endpoint, Place, Policy, landmarks};

const AT_FULL_SCALE: f64 = 30_000.0;
const PER_MINUTE_AT_FULL_SCALE: f64 = 2_000_000.0;
const FEWEST_BUREAUS: usize = 3;
/// The busiest first.
const BUREAUS: [&str; 15] = [
    "Paris",
    "New York City",
    "Berlin",
    "Singapore",
    "São Paulo",
    "Nairobi",
    "London",
    "Tokyo",
    "Johannesburg",
    "Warsaw",
    "Mexico City",
    "Sydney",
    "Madrid",
    "Delhi",
    "Toronto",
];
const NEVER_TWICE: f64 = 0.25;
/// Of the never-twice clients, those who ask for never-once too.
const BOTH: f64 = 0.2;
const FILE_TO_NEAREST: f64 = 0.45;
/// Clients who ask for something without a thought for whether it can be met.
const CARELESS: f64 = 0.02;
/// How far from their city's centre clients sit.
const SCATTER_KM: f64 = 5.0;
const SLOWEST_LAST_MILE_MS: f64 = 3.0;

/// Region sets, the most asked for first. After these comes a long tail of single countries.
pub(super) const USUAL_POLICIES: &[&str] = &[
    "RU",
    "CN",
    "US",
    "IR",
    "RU BY",
    "TR",
    "SA AE",
    "GB",
    "CN RU IR KP",
    "US GB CA AU NZ",
    "DE",
    "IL",
    "EG",
    "IN",
    "VE CU NI",
    "US GB CA AU NZ DK FR NL NO DE BE IT ES SE",
];

/// Who the clients are.
pub(super) struct Crowd {
    /// How many bureaus there are at full scale.
    pub bureaus: usize,
    pub policies: &'static [&'static str],
    /// The share of never-once clients who name any one country instead.
    pub tail: f64,
    /// The share of never-once clients who add up to three countries of their own.
    pub particular: f64,
    /// The share whose place, bureau and policy are drawn again until they surely can prove.
    pub meetable: f64,
    /// Whether wishes are drawn again until the straight way runs through or close by a forbidden country, and
    /// landmarks offer another.
    pub roundabout: bool,
    /// A factor on the whole load.
    pub load: f64,
}

pub(super) const USUAL_CROWD: Crowd = Crowd {
    bureaus: BUREAUS.len(),
    policies: USUAL_POLICIES,
    tail: 0.05,
    particular: 0.0,
    meetable: 0.0,
    roundabout: false,
    load: 1.0,
};

/// A client's city, bureau and policy.
type Wish = (&'static City, usize, Policy);

impl Builder {
    /// Adds bureaus and clients. The relays must be there already.
    pub fn add_crowd(&mut self, crowd: &Crowd) {
        let count = (crowd.bureaus as f64 * self.scale.cbrt()).round() as usize;
        let bureaus: Vec<_> = bureau_cities().take(count.max(FEWEST_BUREAUS)).collect();
        for bureau in &bureaus {
            self.add_endpoint(bureau.name, bureau.place);
        }
        let tail = Urn::new(cities().iter().map(|city| (city.country, 1.0)));
        let (homes, by_fame) = (homes(), Urn::zipf(0..bureaus.len(), 1.3));
        let policies = Urn::zipf(crowd.policies.iter().map(|codes| countries(codes)), 1.0);
        let mut assessor = Assessor::new(self);

        for _ in 0..(AT_FULL_SCALE * self.scale).round() as usize {
            let never_twice = self.chance(NEVER_TWICE) && !crowd.roundabout;
            let never_once = !never_twice || self.chance(BOTH);
            let (must_prove, careless) = (self.chance(crowd.meetable), self.chance(CARELESS));
            let mut wishes = (0..).map(|attempt| {
                let home = *homes.draw(self);
                let away = |bureau: &usize| home.place.distance_m(bureaus[*bureau].place) as u64;
                let nearest = self.chance(FILE_TO_NEAREST).then(|| (0..bureaus.len()).min_by_key(away)).flatten();
                let never = match (never_once, self.chance(crowd.tail)) {
                    (false, _) => Countries::default(),
                    (true, true) => Countries::from_iter([*tail.draw(self)]),
                    (true, false) => *policies.draw(self),
                };
                let wish = (home, nearest.unwrap_or_else(|| *by_fame.draw(self)), Policy { never, never_twice });
                (attempt, wish)
            });
            let suits = |&(attempt, wish @ (home, bureau, policy)): &(u32, Wish)| {
                let ends = [home.country, bureaus[bureau].country];
                let sensible =
                    !(ends.iter().any(|&end| policy.never.contains(end)) || never_twice && ends[0] == ends[1]);
                // A network too small or slow for any sure wish still gets its clients.
                if must_prove && attempt < 1_000 {
                    sensible && assessor.surely_proves(wish)
                } else if crowd.roundabout && attempt < 1_000 {
                    assessor.needs_landmark(wish) && assessor.has_way_around(wish)
                } else {
                    sensible || careless
                }
            };
            let (_, (home, bureau, mut policy)) = wishes.find(suits).expect("wishes never run out");
            if never_once && crowd.particular > 0.0 && self.chance(crowd.particular) {
                let own = Vec::from_iter((0..self.one_of(&[1, 2, 3])).map(|_| *tail.draw(self)));
                let ends = [home.country, bureaus[bureau].country];
                policy.never = policy.never.union(own.into_iter().filter(|it| !ends.contains(it)).collect());
            }
            let client = self.add_client(home.place, bureau, policy);
            self.vary(client, must_prove);
        }
        self.share_load(0, crowd.load);
    }

    pub fn add_endpoint(&mut self, name: &str, place: Place) -> usize {
        let name = name.to_lowercase().replace(" city", "").replace(' ', "-").replace('ã', "a");
        let service_ms = self.one_of(&[0.0, 1.0, 2.0, 5.0, 20.0]);
        self.world.endpoints.push(Endpoint { name, place, service_ms });
        self.world.endpoints.len() - 1
    }

    pub fn add_client(&mut self, near: Place, endpoint: usize, policy: Policy) -> usize {
        let (index, place) = (self.world.clients.len(), self.near(near, 0.0..SCATTER_KM));
        self.world
            .clients
            .push(Client { max_unproved: Some(3), ..Client::new(format!("c{index}"), place, endpoint, policy) });
        index
    }

    /// Gives a client its own rate, and a few a slow last mile or messages of several cells.
    fn vary(&mut self, index: usize, must_prove: bool) {
        let mut client = self.world.clients[index].clone();
        client.per_minute = self.spread(1.2).min(100.0);
        if !must_prove && self.chance(0.2) {
            client.last_mile.delay_ms = self.between(0.2..SLOWEST_LAST_MILE_MS);
        }
        if self.chance(0.02) {
            (client.request_bytes, client.reply_bytes) = self.one_of(&[(3_000, 200), (200, 4_000), (1_500, 1_500)]);
        }
        self.world.clients[index] = client;
    }

    /// Scales the rates of the clients from `first` on, so that together they offer `share` of the scale's load.
    pub fn share_load(&mut self, first: usize, share: f64) {
        let clients = &mut self.world.clients[first..];
        let total: f64 = clients.iter().map(|client| client.per_minute).sum();
        let factor = PER_MINUTE_AT_FULL_SCALE * self.scale * share / total;
        clients.iter_mut().for_each(|client| client.per_minute = (client.per_minute * factor * 100.0).round() / 100.0);
    }
}

/// The usual bureaus, and then the largest city of each other country, of those whose names can be a bureau's.
fn bureau_cities() -> impl Iterator<Item = &'static City> {
    let usual = BUREAUS.map(city);
    let mut taken = HashSet::from_iter(usual.iter().map(|city| city.country));
    let plain = cities().iter().filter(|city| city.name.chars().all(|it| it.is_ascii_alphabetic() || it == ' '));
    usual.into_iter().chain(plain.filter(move |city| taken.insert(city.country)))
}

/// Cities by the chance that a reporter works there. It grows more slowly than a country's population.
fn homes() -> Urn<&'static City> {
    let mut people = HashMap::<Country, f64>::default();
    cities().iter().for_each(|city| *people.entry(city.country).or_default() += f64::from(city.population));
    Urn::new(cities().iter().map(|city| (city, f64::from(city.population) / (1.0 + people[&city.country]).sqrt())))
}

/// Tells which wishes prove with room to spare, on the slowest links that the world can draw.
struct Assessor {
    stretch: f64,
    /// What hops, jitter and a few milliseconds of queueing add to one leg's round trip, as reach.
    leg_m: f64,
    relays: Vec<Place>,
    endpoints: Vec<Place>,
    relay_gaps_m: HashMap<Place, f64>,
    reached: HashMap<usize, Vec<Country>>,
    known: HashMap<(Place, usize, Policy), bool>,
    roundabout: HashMap<(Place, usize, Policy), bool>,
    landmarks: Vec<Place>,
    /// By bureau and forbidden countries: each landmark from which the later stages prove, with its distance from them.
    gateways: HashMap<(usize, Countries), Vec<(Place, f64)>>,
    ways_around: HashMap<(Place, usize, Countries), bool>,
}

/// Reach for each metre of fibre: 0.69 c and a margin of 2%, over 2/3 c.
const REACH_PER_FIBRE_M: f64 = 1.056;
const REACH_M_PER_MS: f64 = 211_000.0;
/// Borders' buffers, and the ends' discs.
const SLACK_M: f64 = 200_000.0;
const CLEAR_M: f64 = 1_000_000.0;
const QUEUEING_MS_PER_LEG: f64 = 1.0;
/// A client must have this many honest relays to choose from.
const CHOICE: usize = 5;

impl Assessor {
    fn new(builder: &Builder) -> Self {
        let (world, network) = (&builder.world, &builder.world.settings.network);
        let honest = world.relays.iter().zip(world.hostile_relays());
        Self {
            stretch: network.stretch[1] * REACH_PER_FIBRE_M,
            leg_m: (2.0 * (network.hop_ms + network.jitter_ms) + QUEUEING_MS_PER_LEG) * REACH_M_PER_MS,
            relays: honest
                .filter(|(relay, hostile)| relay.starts_up && !hostile)
                .map(|(relay, _)| relay.place)
                .collect(),
            endpoints: world.endpoints.iter().map(|endpoint| endpoint.place).collect(),
            relay_gaps_m: HashMap::default(),
            reached: HashMap::default(),
            known: HashMap::default(),
            roundabout: HashMap::default(),
            landmarks: landmarks::built_in(world.settings.infrastructure.landmarks).map(|it| it.place).collect(),
            gateways: HashMap::default(),
            ways_around: HashMap::default(),
        }
    }

    /// How far from a place its few nearest relays lie.
    fn relay_gap_m(&mut self, place: Place) -> f64 {
        *self.relay_gaps_m.entry(place).or_insert_with(|| {
            let from = alibi_atlas::Vector::from(place);
            let mut relays: Vec<_> = self.relays.iter().map(|&relay| (-from.dot(relay.into()), relay)).collect();
            let rank = (CHOICE - 1).min(relays.len() - 1);
            place.distance_m(relays.select_nth_unstable_by(rank, |a, b| a.0.total_cmp(&b.0)).1.1)
        })
    }

    /// Whether both ends are well clear of the forbidden countries, and the way between is too near to prove.
    fn needs_landmark(&mut self, (home, bureau, policy): Wish) -> bool {
        let (client, endpoint, stretch) = (home.place, self.endpoints[bureau], self.stretch);
        *self.roundabout.entry((client, bureau, policy)).or_insert_with(|| {
            let (outlines, direct_m) = (|| policy.never.iter().map(Outline::of), client.distance_m(endpoint));
            outlines().all(|outline| outline.gap_m(client).min(outline.gap_m(endpoint)) > CLEAR_M)
                && outlines().any(|outline| outline.detour_m(client, endpoint) < direct_m * stretch)
        })
    }

    /// Whether her nearest relay and one or two landmarks would prove, on links as slow as any.
    fn has_way_around(&mut self, (home, bureau, Policy { never, .. }): Wish) -> bool {
        let (client, endpoint, stretch) = (home.place, self.endpoints[bureau], self.stretch);
        let gateways = self.gateways.entry((bureau, never)).or_insert_with(|| {
            let outlines = || never.iter().map(Outline::of);
            let proves = |a: Place, b: Place| {
                let least_m = a.distance_m(b) * (2.0 * stretch - 1.0) + self.leg_m + SLACK_M;
                outlines().all(|outline| least_m < outline.detour_m(a, b))
            };
            let exits = Vec::from_iter(self.landmarks.iter().copied().filter(|&exit| proves(exit, endpoint)));
            let first = self.landmarks.iter().filter(|&&first| exits.iter().any(|&exit| proves(first, exit)));
            first.map(|&at| (at, outlines().map(|outline| outline.gap_m(at)).fold(f64::INFINITY, f64::min))).collect()
        });
        *self.ways_around.entry((client, bureau, never)).or_insert_with(|| {
            let from = alibi_atlas::Vector::from(client);
            let nearness = |relay: &&Place| (from.dot((**relay).into()) * 1e9) as i64;
            let entry = *self.relays.iter().max_by_key(nearness).unwrap_or(&client);
            let way_m = |first: Place| client.distance_m(entry) + entry.distance_m(first);
            gateways.iter().any(|&(first, gap_m)| way_m(first) * stretch + self.leg_m + SLACK_M < gap_m)
        })
    }

    fn surely_proves(&mut self, (home, bureau, policy): Wish) -> bool {
        if let Some(&known) = self.known.get(&(home.place, bureau, policy)) {
            return known;
        }
        let (client, endpoint) = (home.place, self.endpoints[bureau]);
        let gaps_m = [self.relay_gap_m(client), self.relay_gap_m(endpoint)];
        let [entry_m, exit_m] = gaps_m.map(|gap_m| 2.0 * gap_m * self.stretch + self.leg_m);
        // Never-once alone takes all three relays near one end. Never-twice needs one near each, and rings twice.
        let relays_m = match policy.never_twice {
            true => 3.0 * (entry_m + exit_m),
            false => 4.0 * entry_m.min(exit_m),
        };
        let direct_m = client.distance_m(endpoint);
        let reach_m = 2.0 * direct_m * self.stretch + relays_m + SLACK_M;
        let once =
            policy.never.iter().all(|country| reach_m < direct_m + Outline::of(country).detour_m(client, endpoint));
        let within =
            |country: Country, end: Place, leg_m: f64| Outline::of(country).gap_m(end) <= leg_m / 2.0 + SLACK_M;
        let proves = once
            && (!policy.never_twice || {
                let near = || Country::all().filter(|&country| within(country, endpoint, exit_m)).collect();
                !self.reached.entry(bureau).or_insert_with(near).iter().any(|&country| within(country, client, entry_m))
            });
        self.known.insert((client, bureau, policy), proves);
        proves
    }
}
