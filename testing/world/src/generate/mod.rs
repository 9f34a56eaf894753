//! The built-in worlds. The same name, scale and seed always give the same world.

mod builder;
mod clients;
mod dangers;
mod fenwater;
mod fixed;
mod mishaps;
mod peak;
mod relays;
mod replicas;
mod setbacks;
mod surge;
mod uneven;

use std::ops::RangeInclusive;
use std::path::PathBuf;

use crate::{World, WorldError};
use builder::Builder;

const SCALES: RangeInclusive<f64> = 0.001..=20.0;
const LOADS: RangeInclusive<f64> = 0.01..=1_000.0;

#[derive(Debug, Clone, PartialEq)]
pub struct Options {
    /// Of the load. At 1 there are 30,000 clients and 2 million round trips a minute.
    pub scale: f64,
    /// A further factor on each client's rate and each volunteer's capacity: more round trips from as few processes.
    pub load: f64,
    pub seed: u64,
    /// A brief warm-up, the least time that shows the world's point, and fewer landmarks.
    pub short: bool,
    /// Replaces the world's own scored time. Its faults are spread over whatever time there is.
    pub duration_s: Option<f64>,
    /// A folder of measured pings, which then set the links' delays.
    pub pings: Option<PathBuf>,
    /// A table of real relays, from which the volunteers' places and capacities are then drawn.
    pub relays: Option<PathBuf>,
    /// Every client files to any bureau.
    pub any_bureau: bool,
    /// Every client runs on a virtual machine.
    pub all_virtual: bool,
    /// Every client uploads, under the default count.
    pub uploads: bool,
    /// Every client lets countries be waived.
    pub anyway: bool,
    /// No landmark or endpoint is steady.
    pub not_steady: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            scale: 1.0,
            load: 1.0,
            seed: 7,
            short: false,
            duration_s: None,
            pings: None,
            relays: None,
            any_bureau: false,
            all_virtual: false,
            uploads: false,
            anyway: false,
            not_steady: false,
        }
    }
}

pub struct Recipe {
    pub name: &'static str,
    pub about: &'static str,
    /// Whether it needs a folder of measured pings.
    pub needs_pings: bool,
    /// The scored time, in full and when short.
    durations_s: [f64; 2],
    build: fn(&mut Builder),
}

const fn recipe(name: &'static str, durations_s: [f64; 2], build: fn(&mut Builder), about: &'static str) -> Recipe {
    Recipe { name, about, needs_pings: false, durations_s, build }
}

impl Recipe {
    const fn on_pings(self) -> Self {
        Self { needs_pings: true, ..self }
    }
}

#[rustfmt::skip]
pub const BUILT_IN: &[Recipe] = &[
    recipe("demo", [8.0, 8.0], fixed::demo, "Six clients: four kinds of proof, a hijack and a refusal"),
    recipe("fenwater", [120.0, 10.0], fenwater::usual, "The whole network on an ordinary day"),
    recipe("fenwater-internet", [120.0, 10.0], fenwater::internet, "Measured pings, loss, many tiny relays, and last miles with rates and stalls").on_pings(),
    recipe("fenwater-uneven", [120.0, 10.0], uneven::uneven, "A hundred bureaus, thousands of region sets, and all of it very unequal"),
    recipe("fenwater-meetable", [120.0, 10.0], fenwater::meetable, "Every policy can be met, and 5% more is offered"),
    recipe("fenwater-stretched", [120.0, 10.0], fenwater::stretched, "Links 1.4 to 2.6 times as long as the geodesic"),
    recipe("fenwater-pings", [120.0, 10.0], fenwater::usual, "Links from a folder of measured pings").on_pings(),
    recipe("fenwater-unthrottled", [120.0, 10.0], fenwater::unthrottled, "As fenwater-internet, but no last mile has a rate or stalls").on_pings(),
    recipe("fenwater-no-landmarks", [120.0, 10.0], fenwater::without_landmarks, "No landmark to go around by"),
    recipe("fenwater-hour", [3600.0, 20.0], fenwater::hour, "An hour, losing both leaders and 5% of the relays at once"),
    recipe("peak", [40.0, 10.0], peak::calm, "A calm day at full load, with 3,000 region sets"),
    recipe("peak-cold", [90.0, 20.0], peak::cold, "Every client has just started, and may send to any bureau"),
    recipe("peak-echo", [40.0, 10.0], peak::echo, "Half the clients are timed by echo"),
    recipe("peak-burst", [60.0, 20.0], peak::burst, "Four times the load for a quarter of the time"),
    recipe("peak-double", [60.0, 20.0], peak::double, "Twice the load, for good"),
    recipe("peak-site", [60.0, 20.0], peak::site, "Frankfurt is lost, with its relays, landmark, replicas and planner"),
    recipe("peak-deaths", [60.0, 20.0], peak::deaths, "Large relays, landmarks and a site's relays die in turn"),
    recipe("peak-exodus", [60.0, 20.0], peak::exodus, "A fifth of the relays leave at once"),
    recipe("peak-return", [60.0, 20.0], peak::comeback, "A country's clients come back after up to an hour offline"),
    recipe("deaths", [120.0, 24.0], setbacks::deaths, "Large relays, landmarks, a site, a bureau's instance and the leaders die in turn"),
    recipe("outages", [120.0, 36.0], setbacks::outages, "Routes get longer, the log's leader is partly cut off, and a shard is down"),
    recipe("storms", [180.0, 45.0], setbacks::storms, "Everything freezes, the load bursts to 8 times, and the directory is down"),
    recipe("surge", [120.0, 16.0], surge::usual, "A story sends a tenth of the clients after a few dozen relays"),
    recipe("surge-3x", [120.0, 16.0], surge::overloaded, "The same, at three times what those relays can carry"),
    recipe("hostile", [120.0, 12.0], dangers::hostile, "Half the relays hostile and colluding, and constant hijacks"),
    recipe("stages", [120.0, 12.0], dangers::stages, "Everyone goes round by landmarks, which stutter, while relays move delay about"),
    recipe("flicker", [120.0, 12.0], dangers::flicker, "Routes change in mid-flight, while relays copy cells"),
    recipe("graze", [120.0, 12.0], dangers::graze, "Perfect links, and one-way hijacks that only touch the border"),
    recipe("awkward", [120.0, 12.0], fixed::awkward, "Poles, the antimeridian, antipodes, enclaves and borders"),
    recipe("churn", [120.0, 44.0], dangers::churn, "Twelve times the churn while the directory is cut off"),
    recipe("replicas", [120.0, 30.0], dangers::replicas, "Replicas killed, paused, cut off, wiped and rolled back"),
    recipe("leader-loss", [40.0, 12.0], dangers::leader_loss, "The log's leader dies, and nothing else goes wrong"),
    recipe("clients", [120.0, 16.0], dangers::clients, "Clients on old disks, travelling, and with slewed clocks"),
    recipe("rewind", [60.0, 24.0], dangers::rewind, "The whole directory goes back to an old disk"),
    recipe("seeded", [120.0, 16.0], dangers::seeded, "The network and its faults are all drawn from the seed"),
];

pub fn generate(name: &str, options: &Options) -> Result<World, WorldError> {
    let recipe = BUILT_IN.iter().find(|recipe| recipe.name == name).ok_or_else(|| {
        let names: Vec<_> = BUILT_IN.iter().map(|recipe| recipe.name).collect();
        WorldError(format!("there is no built-in world `{name}`; there are {}", names.join(", ")))
    })?;
    for (what, value, limits) in [("scale", options.scale, SCALES), ("load", options.load, LOADS)] {
        if !limits.contains(&value) {
            let (least, most) = limits.into_inner();
            return Err(WorldError(format!("the {what} is {value}, and must be from {least} to {most}")));
        }
    }
    if recipe.needs_pings && options.pings.is_none() {
        return Err(WorldError(format!("{name} needs a folder of pings, with hosts.csv and rtt.csv")));
    }
    let duration_s = options.duration_s.unwrap_or(recipe.durations_s[usize::from(options.short)]);
    let mut builder = Builder::new(options, duration_s)?;
    (recipe.build)(&mut builder);
    Ok(builder.finish(options))
}
