//! A policy as it is typed, and as it is shown.

use std::collections::BTreeSet;
use std::path::PathBuf;

use alibi_base::BadInput;
use alibi_proof::{Alliance, Country, Disc, LEAST_MARGIN_PPM, Policy, Reason};

use crate::countries::COUNTRIES;
use crate::lists::parse_allowed;
use crate::{City, cities, cover, geojson, nearest_town, parse_countries};

const PPM_PER_PERCENT: f64 = 10_000.0;
const TOWNS_SHOWN: usize = 3;

/// The parts of a policy in a person's own words.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PolicyText {
    /// Lists of countries to avoid.
    pub never: Vec<String>,
    /// Lists of the only countries allowed. Their territories are allowed too.
    pub only: Vec<String>,
    pub never_twice: bool,
    /// Each is `LIST` or `NAME=LIST`. Naming one asks for never-twice.
    pub alliances: Vec<String>,
    /// GeoJSON files of regions to avoid.
    pub areas: Vec<PathBuf>,
    /// A percentage, such as `45%`.
    pub margin: Option<String>,
}

impl PolicyText {
    pub fn parse(&self) -> Result<Policy, BadInput> {
        self.parse_over(None)
    }

    /// Takes each part that was not typed from a saved policy, so that asking for more never drops a country.
    pub fn parse_over(&self, saved: Option<&Policy>) -> Result<Policy, BadInput> {
        let mut never = parse_lists(&self.never, parse_countries, "avoid")?;
        if !self.only.is_empty() {
            let allowed = parse_lists(&self.only, parse_allowed, "allow")?;
            let others =
                COUNTRIES.iter().filter(|row| !allowed.contains(&row.code) && !allowed.contains(&row.sovereign));
            never.extend(others.map(|row| row.code));
        }
        let polygons = self.areas.iter().map(|path| geojson::read(path)).collect::<Result<Vec<_>, _>>()?.concat();
        let mut policy = Policy {
            never,
            never_twice: self.never_twice || !self.alliances.is_empty(),
            alliances: self.alliances.iter().map(|text| parse_alliance(text)).collect::<Result<_, _>>()?,
            areas: cover::cover(&polygons, Policy::MOST_AREAS),
            margin_ppm: self.margin.as_deref().map_or(Ok(LEAST_MARGIN_PPM), parse_margin)?,
        };
        if let Some(saved) = saved.cloned() {
            policy.never_twice |= saved.never_twice;
            // `--only` replaces an earlier `--only`, and no country that she has named.
            if self.never.is_empty() && (self.only.is_empty() || !allows_only_some(&saved)) {
                policy.never.extend(saved.never);
            }
            policy.alliances = if self.alliances.is_empty() { saved.alliances } else { policy.alliances };
            policy.areas = if self.areas.is_empty() { saved.areas } else { policy.areas };
            policy.margin_ppm = if self.margin.is_none() { saved.margin_ppm } else { policy.margin_ppm };
        }
        match policy.check() {
            Ok(_) => Ok(policy),
            Err(Reason::EmptyPolicy) => {
                Err(BadInput::new("the policy is empty: give --never, --only, --never-area or --never-twice"))
            }
            Err(Reason::PastLimits) => Err(BadInput(format!(
                "a policy may have {} alliances, with {} members in all and names of up to {} bytes",
                Policy::MOST_ALLIANCES,
                Policy::MOST_ALLIED,
                Policy::LONGEST_ALLIANCE_NAME
            ))),
            Err(reason) => Err(BadInput::new(reason)),
        }
    }
}

/// A list that was given but is blank is a mistake, such as an unset shell variable, even if others are not.
fn parse_lists(
    lists: &[String],
    parse: fn(&str) -> Result<BTreeSet<Country>, BadInput>,
    verb: &str,
) -> Result<BTreeSet<Country>, BadInput> {
    let mut all = BTreeSet::new();
    for list in lists {
        let countries = parse(list)?;
        if countries.is_empty() {
            return Err(BadInput(format!("the list of countries to {verb} is empty")));
        }
        all.extend(countries);
    }
    Ok(all)
}

fn parse_alliance(text: &str) -> Result<Alliance, BadInput> {
    let (name, list) = text
        .split_once('=')
        .unwrap_or_else(|| (&text[..text.floor_char_boundary(Policy::LONGEST_ALLIANCE_NAME)], text));
    let members = parse_countries(list)?;
    if members.len() < 2 {
        return Err(BadInput(format!("the alliance {text:?} needs two countries or more")));
    }
    Ok(Alliance { name: name.trim().to_owned(), members })
}

fn parse_margin(text: &str) -> Result<u32, BadInput> {
    let percent: Option<f64> = text.trim().trim_end_matches('%').trim_end().parse().ok();
    let ppm = percent.map(|percent| (percent * PPM_PER_PERCENT).round() as u32);
    ppm.ok_or_else(|| BadInput(format!("the margin {text:?} is not a percentage, such as 45%")))
}

/// Where a policy's areas lie, if it has any, so that swapped coordinates or a ring that was read inside out stand out.
pub fn describe_area(policy: &Policy) -> Option<String> {
    const METRES_PER_DEGREE: f64 = 111_000.0;
    let discs = &policy.areas;
    let middle = discs.get(discs.len() / 2)?.centre;
    let reach = |disc: &Disc, sign: f64| disc.centre.lat() + sign * f64::from(disc.radius_m) / METRES_PER_DEGREE;
    let south = discs.iter().map(|disc| reach(disc, -1.0)).fold(90.0, f64::min);
    let north = discs.iter().map(|disc| reach(disc, 1.0)).fold(-90.0, f64::max);
    let latitude = |lat: f64| match lat {
        ..=-90.0 => "the South Pole".to_owned(),
        90.0.. => "the North Pole".to_owned(),
        _ => format!("{:.1}°{}", lat.abs(), if lat < 0.0 { 'S' } else { 'N' }),
    };
    let holds = |disc: &Disc, city: &City| {
        (reach(disc, -1.0)..=reach(disc, 1.0)).contains(&city.point.lat())
            && disc.centre.approx_distance_m(city.point) <= disc.radius_m.into()
    };
    let towns = cities().iter().filter(|city| (south..=north).contains(&city.point.lat()));
    let towns = towns.filter(|city| discs.iter().any(|disc| holds(disc, city))).take(TOWNS_SHOWN);
    let towns: Vec<String> = towns.map(|city| format!("{} ({})", city.name, city.country)).collect();
    let near = match &towns[..] {
        [] => format!("with no town in it, {}", nearest_town(middle)),
        _ => format!("with {} in it", towns.join(", ")),
    };
    Some(format!("from {} to {}, {near}", latitude(south), latitude(north)))
}

/// Whether it is shown, and was most likely typed, as the countries that it allows.
fn allows_only_some(policy: &Policy) -> bool {
    policy.never.len() > COUNTRIES.len() / 2 && policy.never.len() < COUNTRIES.len()
}

/// One line that says what a policy asks.
pub fn describe(policy: &Policy) -> String {
    fn list(countries: impl IntoIterator<Item = Country>) -> String {
        countries.into_iter().map(|country| country.to_string()).collect::<Vec<_>>().join(" ")
    }
    let mut parts = Vec::new();
    if allows_only_some(policy) {
        let allowed = COUNTRIES.iter().map(|row| row.code).filter(|code| !policy.never.contains(code));
        parts.push(format!("only through {}", list(allowed)));
    } else if !policy.never.is_empty() {
        parts.push(format!("never {}", list(policy.never.iter().copied())));
    }
    if !policy.areas.is_empty() {
        parts.push(format!("never an area of {} discs", policy.areas.len()));
    }
    if policy.never_twice {
        parts.push("never-twice".into());
        parts.extend(policy.alliances.iter().map(|each| format!("{} as one", list(each.members.iter().copied()))));
    }
    if policy.margin_ppm != LEAST_MARGIN_PPM {
        parts.push(format!("margin {}%", f64::from(policy.margin_ppm) / PPM_PER_PERCENT));
    }
    parts.join("; ")
}
