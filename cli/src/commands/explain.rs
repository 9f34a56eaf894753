//! `alibi explain`, and the options with which every command takes a policy.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::OnceLock;

use alibi_base::BadInput;
use alibi_places::{Location, PolicyText, country_name, describe, locate};
use alibi_proof::{Borders, Country, Disc, LegLimits, Policy, Stage, Terms};

/// Planners offer circuits of three relays.
const MOST_LANDMARKS: usize = 2;
/// Two thirds of the speed of light.
const FIBRE_M_PER_US: f64 = 199.86;
/// What routes between data centres take, as `factor × t^power` for `t` ms of straight fibre: the fastest tenth, and the
/// median. Both fit WonderNetwork's pings of July 2020 within a fifth, from 100 to 16,000 km.
const REAL_ROUTES: [(f64, f64); 2] = [(3.0, 0.85), (6.2, 0.72)];
/// A route under 100 km long is taken for one of 100 km.
const SHORTEST_FITTED_MS: f64 = 1.0;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Say, offline, how fast a round trip must be to prove a policy
    Explain(Explain),
}

#[derive(clap::Args)]
pub struct Explain {
    /// Where the client is: LAT,LON or a city. No limit depends on it, only the estimate of what real routes take
    #[arg(long, value_name = "PLACE", allow_hyphen_values = true)]
    from: String,
    /// Where the endpoint is
    #[arg(long, value_name = "PLACE", allow_hyphen_values = true)]
    to: String,
    /// A landmark on the way; give it twice for two
    #[arg(long, value_name = "PLACE", allow_hyphen_values = true)]
    via: Vec<String>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    policy: PolicyArgs,
}

#[derive(clap::Args, Clone)]
pub struct PolicyArgs {
    /// Countries that no payload may touch, by code, name or group: "ru, BY", "United Kingdom", five-eyes, EU
    #[arg(long, value_name = "LIST", help_heading = "Policy")]
    never: Vec<String>,
    /// The only countries that payload may touch, besides the open sea
    #[arg(long, value_name = "LIST", help_heading = "Policy")]
    only: Vec<String>,
    /// A GeoJSON file of polygons that no payload may touch
    #[arg(long, value_name = "FILE", help_heading = "Policy")]
    pub never_area: Vec<PathBuf>,
    /// No country may carry both the entry leg and the exit leg
    #[arg(long, help_heading = "Policy")]
    never_twice: bool,
    /// Countries that count as one for --never-twice, which this implies
    #[arg(long, value_name = "[NAME=]LIST", help_heading = "Policy")]
    alliance: Vec<String>,
    /// How much faster than fibre a signal may be; 45% covers radio and hollow-core links [default: 2%]
    #[arg(long, value_name = "PERCENT", help_heading = "Policy")]
    margin: Option<String>,
    /// What the areas' files held. Each is read only once, since it may be a pipe.
    #[arg(skip)]
    areas_read: OnceLock<Vec<Disc>>,
}

impl PolicyArgs {
    /// The policy, which must ask for something.
    pub fn policy(&self) -> Result<Policy, BadInput> {
        self.policy_over(None)
    }

    /// The policy, with a saved one's parts where no option was given. It shows back where a drawn area lies.
    pub fn policy_over(&self, saved: Option<&Policy>) -> Result<Policy, BadInput> {
        if let Some(areas) = self.areas_read.get().cloned() {
            let saved = Policy { areas, ..saved.cloned().unwrap_or_default() };
            return PolicyText { areas: Vec::new(), ..self.text() }.parse_over(Some(&saved));
        }
        let policy = self.text().parse_over(saved)?;
        if let Some(area) = alibi_places::describe_area(&policy).filter(|_| !self.never_area.is_empty()) {
            eprintln!("The forbidden area lies {area}.");
            self.areas_read.get_or_init(|| policy.areas.clone());
        }
        Ok(policy)
    }

    /// The list that this argument of the command line ends with, if it is one.
    pub fn list_in(&self, argument: &str) -> Option<&str> {
        let lists = self.never.iter().chain(&self.only).chain(&self.alliance);
        lists
            .filter(|list| argument.ends_with(*list))
            .filter_map(|list| list.rsplit('=').next())
            .max_by_key(|list| list.len())
    }

    /// The area's file with whose name this argument of the command line ends.
    pub fn area_in(&self, argument: &str) -> Option<&std::path::Path> {
        self.never_area.iter().map(PathBuf::as_path).find(|path| argument.ends_with(&*path.to_string_lossy()))
    }

    /// The options as typed: equal to the default when none was given.
    pub fn text(&self) -> PolicyText {
        let Self { never, only, never_area, never_twice, alliance, margin, .. } = self.clone();
        PolicyText { never, only, never_twice, alliances: alliance, areas: never_area, margin }
    }
}

#[derive(serde::Serialize)]
struct Answer<'a> {
    never: Vec<Country>,
    max_stage_rtt_us: Vec<u32>,
    max_rtt_us: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    leg_limits: Option<&'a [LegLimits]>,
}

pub fn run(Command::Explain(asked): Command) -> anyhow::Result<ExitCode> {
    let policy = asked.policy.policy()?;
    if asked.via.len() > MOST_LANDMARKS {
        let why = format!("a circuit has at most {MOST_LANDMARKS} landmarks, since its entry is a volunteer's");
        return Err(BadInput(why).into());
    }
    let places = [&asked.from].into_iter().chain(&asked.via).chain([&asked.to]);
    let route = places.map(|place| locate(place)).collect::<Result<Vec<_>, _>>()?;
    let terms = terms(&route, &policy)?;
    let text = if asked.json {
        let never = policy.never.iter().copied().collect();
        let max_stage_rtt_us = Vec::from_iter(terms.stages().iter().filter_map(Stage::max_rtt_us));
        let max_rtt_us = max_stage_rtt_us.iter().copied().reduce(u32::saturating_add);
        serde_json::to_string(&Answer { never, max_stage_rtt_us, max_rtt_us, leg_limits: terms.leg_limits() })?
    } else {
        in_words(&route, &policy, &terms).join("\n")
    };
    writeln!(std::io::stdout(), "{text}")?;
    Ok(ExitCode::SUCCESS)
}

/// The terms with every radius zero. The client, who comes first, is no part of them.
fn terms(route: &[Location], policy: &Policy) -> Result<Terms, BadInput> {
    let anchors = Vec::from_iter(route[1..].iter().map(|place| Disc::from(place.point)));
    Terms::new(Borders::current(), policy, &anchors).map_err(BadInput::new)
}

fn in_words(route: &[Location], policy: &Policy, terms: &Terms) -> Vec<String> {
    let length_m: f64 = route.windows(2).map(|leg| leg[0].point.approx_distance_m(leg[1].point)).sum();
    let names: Vec<&str> = route.iter().map(|place| place.name.as_str()).collect();
    let mut lines = vec![
        format!("Route:  {} ({:.0} km)", names.join(" -> "), length_m / 1000.0),
        format!("Policy: {}", describe(policy)),
    ];
    for (index, (ends, stage)) in route.windows(2).zip(terms.stages()).enumerate() {
        let Some(max_rtt_us) = stage.max_rtt_us() else { continue };
        let what = match route.len() {
            2 => "A round trip".into(),
            _ => format!("Stage {}, {} to {} and back,", index + 1, ends[0].name, ends[1].name),
        };
        lines.push(format!(
            "\n{what} must take at most {}. Straight fibre takes {}.",
            ms(max_rtt_us),
            ms(fibre_us(ends))
        ));
        lines.push(outlook(route, index, policy, max_rtt_us));
    }
    lines.extend(terms.leg_limits().map(|ways| never_twice(route, ways)));
    lines
}

/// Whether one stage's never-once limit can be met, what sets it, and what would help.
fn outlook(route: &[Location], stage: usize, policy: &Policy, max_rtt_us: u32) -> String {
    let (ends, alone) =
        (&route[stage..][..2], |country| Policy { margin_ppm: policy.margin_ppm, ..Policy::new([country], false) });
    let sets_limit = |&country: &Country| {
        terms(route, &alone(country)).is_ok_and(|one| one.stages()[stage].max_rtt_us() == Some(max_rtt_us))
    };
    let name = |country: Option<Country>| country.and_then(country_name).unwrap_or("your own area");
    let holds = |policy: &Policy, place: &Location| {
        Borders::current().regions(policy).is_ok_and(|regions| regions.touches(place.point.into()))
    };
    if let Some(place) = ends.iter().find(|place| holds(policy, place)) {
        let region = name(policy.never.iter().copied().find(|&country| holds(&alone(country), place)));
        return format!("It cannot be proved: {} is in or too near {region}.", place.name);
    }
    let (nearest, [from, to]) =
        (name(policy.never.iter().copied().find(sets_limit)), [0, 1].map(|end| &ends[end].name));
    match max_rtt_us.checked_sub(fibre_us(ends)) {
        Some(spare_us) => {
            let real = on_real_routes(max_rtt_us, fibre_us(ends));
            format!("That leaves {} for bends, relays and queues. The limit is set by {nearest}.\n{real}", ms(spare_us))
        }
        None if stage == 0 => format!(
            "It cannot be proved: {to} is too near {nearest} for a reporter as far off as {from}. Try a first landmark \
             (--via) that is nearer to her."
        ),
        None => format!(
            "It cannot be proved: the route crosses or passes too near {nearest}. Try a landmark (--via) that leads \
             around it, or another endpoint."
        ),
    }
}

/// The ways to meet never-twice that straight fibre could, or why there are none.
fn never_twice(route: &[Location], ways: &[LegLimits]) -> String {
    if route.len() < 2 + MOST_LANDMARKS {
        return "\nNever-twice takes two landmarks: give --via once near the reporter, and once near the endpoint."
            .into();
    }
    let [first_us, last_us] = [&route[..2], &route[route.len() - 2..]].map(fibre_us);
    let row = |way: &LegLimits| format!("\n  first {:>11}   last {:>11}", ms(way.entry_rtt_us), ms(way.exit_rtt_us));
    match String::from_iter(ways.iter().filter(|way| way.allow(first_us, last_us)).map(row)) {
        rows if rows.is_empty() => {
            "\nNever-twice cannot be proved: one country or alliance is within reach of both the first stage and the last.".into()
        }
        rows => format!(
            "\nFor never-twice, the first stage and the last must fit one of these rows. Straight fibre takes {} and {}.{rows}",
            ms(first_us),
            ms(last_us)
        ),
    }
}

/// There and back between two places.
fn fibre_us(ends: &[Location]) -> u32 {
    (2.0 * ends[0].point.approx_distance_m(ends[1].point) / FIBRE_M_PER_US) as u32
}

fn on_real_routes(max_rtt_us: u32, fibre_us: u32) -> String {
    let fibre_ms = (f64::from(fibre_us) / 1000.0).max(SHORTEST_FITTED_MS);
    let [fast_ms, usual_ms] = REAL_ROUTES.map(|(factor, power)| factor * fibre_ms.powf(power));
    let prospect = match f64::from(max_rtt_us) / 1000.0 {
        limit_ms if limit_ms > usual_ms => "most would do",
        limit_ms if limit_ms > fast_ms => "it needs a faster route than most",
        _ => "it is unlikely to be proved",
    };
    format!(
        "Real routes of this length take about {usual_ms:.0} ms, and the fastest tenth {fast_ms:.0} ms, before a \
         reporter's own connection: {prospect}."
    )
}

fn ms(time_us: u32) -> String {
    if time_us == u32::MAX { "any".into() } else { format!("{:.3} ms", f64::from(time_us) / 1000.0) }
}
