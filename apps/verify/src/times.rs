//! A round trip's times in words: each stage against its limit, and how far its packets could have gone.

use alibi_base::PublicKey;
use alibi_proof::{Borders, Policy, SPEED_M_PER_S, Stage};
use alibi_records::receipts::{Context, Limits, Shift, Times};

/// How many of the countries in reach are named.
const COUNTRIES_NAMED: usize = 8;

fn ms(time_us: u32) -> String {
    format!("{:.3} ms", f64::from(time_us) / 1e3)
}

/// The farthest that a signal travels in this time, rounded up.
fn reach_km(time_us: u32, policy: &Policy) -> f64 {
    (f64::from(time_us) * f64::from(SPEED_M_PER_S) * (1e6 + f64::from(policy.margin_ppm)) / 1e15).ceil()
}

/// The ends of each stretch that was timed, in the order of [`Limits::timed`].
fn stage_names(context: &Context, times: &Times) -> Vec<String> {
    let stamping = context.hops.iter().filter(|hop| hop.is_steady() && !times.stages().is_empty());
    name_stages(stamping.map(|hop| hop.key()))
}

pub fn name_stages(landmarks: impl Iterator<Item = PublicKey>) -> Vec<String> {
    let landmarks = landmarks.map(|key| format!("landmark {key:.8}"));
    let ends: Vec<String> = ["reporter".into()].into_iter().chain(landmarks).chain(["bureau".into()]).collect();
    ends.windows(2).map(|pair| pair.join(" to ")).collect()
}

pub fn describe_stage(name: &str, stage: &Stage, rtt_us: u32) -> String {
    match stage.max_rtt_us() {
        Some(limit_us) => format!("{name}: {} of at most {}", ms(rtt_us), ms(limit_us)),
        None => format!("{name}: {}", ms(rtt_us)),
    }
}

/// The ends of each of a circuit's stages, from the reporter on.
pub fn stages_of(context: &Context) -> Vec<String> {
    name_stages(context.landmarks().map(|anchor| anchor.key))
}

pub fn describe_shift(context: &Context, Shift { stage, before_us, during_us, .. }: &Shift) -> String {
    format!(
        "{} rose from {} to {}, which is time for a detour of {} km",
        stages_of(context).get(usize::from(*stage)).map_or("a stage".into(), |ends| format!("the stage from {ends}")),
        ms(*before_us),
        ms(*during_us),
        reach_km(during_us.saturating_sub(*before_us), &context.policy)
    )
}

/// One line for each stage, and one for the legs that a released receipt timed.
pub fn describe_stages(context: &Context, terms: &Limits, times: &Times) -> Vec<String> {
    let stages = stage_names(context, times).into_iter().zip(terms.timed(times));
    let mut lines = Vec::from_iter(stages.map(|(name, (stage, rtt_us))| describe_stage(&name, stage, rtt_us)));
    let legs = times.outer().filter(|_| context.position().is_some());
    lines.extend(legs.map(|[entry_us, exit_us]| format!("entry leg: {}; exit leg: {}", ms(entry_us), ms(exit_us))));
    lines
}

/// How far a round trip that does not prove `policy` could have reached. It works out much geometry.
pub fn describe_reach(context: &Context, policy: &Policy, times: Option<Times>) -> String {
    let terms_of = |policy: &Policy| context.terms(Borders::current(), policy).ok();
    let Some((times, terms)) = times.zip(terms_of(policy)) else {
        return "it could have gone anywhere".into();
    };
    let late = |terms: &Limits| terms.tightest(&times).filter(|&(_, spare_us)| spare_us < 0).map(|(stage, _)| stage);
    let mut parts = Vec::new();
    if let Some(latest) = late(&terms) {
        let reaches = |never, areas| {
            let part = Policy { never, areas, margin_ppm: policy.margin_ppm, ..Policy::default() };
            terms_of(&part).as_ref().and_then(late).is_some()
        };
        let countries = policy.never.iter().filter(|&&country| reaches([country].into(), Vec::new()));
        let mut reached: Vec<String> = countries.map(ToString::to_string).collect();
        if reached.len() > COUNTRIES_NAMED {
            let more = reached.split_off(COUNTRIES_NAMED).len();
            reached.push(format!("{more} more"));
        }
        reached.extend(reaches([].into(), policy.areas.clone()).then(|| "a forbidden area".into()));
        let (stage, rtt_us) = terms.timed(&times)[latest];
        parts.push(format!(
            "{}; time for a detour of {} km, which could have reached {}",
            describe_stages(context, &terms, &times)[latest],
            reach_km(rtt_us.saturating_sub(stage.least_rtt_us()), policy),
            reached.join(", ")
        ));
    }
    let is_met = |[entry_us, exit_us]: [u32; 2]| {
        terms.leg_limits().is_none_or(|ways| ways.iter().any(|way| way.allow(entry_us, exit_us)))
    };
    match times.outer() {
        Some(outer) if is_met(outer) => {}
        Some([entry_us, exit_us]) if context.position().is_some() => parts.push(format!(
            "the entry leg could have gone {} km out and the exit leg {} km, so one country could have seen both",
            reach_km(entry_us.div_ceil(2), policy),
            reach_km(exit_us.div_ceil(2), policy)
        )),
        Some([first_us, last_us]) => parts.push(format!(
            "the first stage could have covered {} km and the last {} km, so one country could have seen both outer legs",
            reach_km(first_us, policy),
            reach_km(last_us, policy)
        )),
        None if policy.never_twice => parts.push("its legs were not timed, so they could have gone anywhere".into()),
        None => {}
    }
    if parts.is_empty() { "its times are within the limits of the policy asked for".into() } else { parts.join("; ") }
}
