//! What the page needs to know of a circuit.

use alibi_proof::{Country, Disc, Policy, Stage, Timing, Waiver};
use alibi_records::receipts::{Basis, Circuit, Limits, Link, story_key};
use alibi_verify::Assessor;
use serde::Serialize;

#[derive(Serialize)]
pub struct Details {
    session: String,
    reporter: String,
    story: Option<String>,
    /// What the story's spellings share.
    story_key: Option<String>,
    bureau: String,
    /// The places, among the page's rules, of its own policy and of the one that the audit held it to. The limits are the latter's.
    rules: [usize; 2],
    waived: Option<String>,
    /// Only a receipt from before 0.7.0 has her place, and only a later one the timing and the link.
    client: Option<Disc>,
    timed: Option<(Timing, Link)>,
    endpoint: Disc,
    relays: Vec<Relay>,
    max_rtt_us: Option<u32>,
    max_stage_rtt_us: Vec<Option<u32>>,
    /// The pairs of entry and exit times of which one must be met, for never-twice.
    leg_limits: Option<Vec<[u32; 2]>>,
}

/// A policy, which many circuits share.
#[derive(Serialize)]
pub struct Rule {
    words: String,
    regions: Vec<Country>,
    areas: Vec<Disc>,
    margin_ppm: u32,
}

impl Rule {
    pub fn of(policy: &Policy) -> Self {
        let (words, regions) = (alibi_places::describe(policy), policy.never.iter().copied().collect());
        Self { words, regions, areas: policy.areas.clone(), margin_ppm: policy.margin_ppm }
    }
}

#[derive(Serialize)]
struct Relay {
    key: String,
    landmark: Option<Disc>,
    steady: bool,
}

impl Details {
    pub fn of(circuit: &Circuit, assessor: &Assessor, rules: [usize; 2]) -> Self {
        let (context, terms) = (circuit.context(), assessor.terms(circuit));
        let terms = terms.as_deref();
        let limits = terms.and_then(Limits::leg_limits);
        Self {
            session: circuit.session().to_string(),
            reporter: context.session.client.to_string(),
            story: context.session.story.clone(),
            story_key: context.session.story.as_deref().map(|label| story_key(label).into()),
            bureau: context.endpoint_name.clone(),
            rules,
            waived: context.session.waived.if_any().map(Waiver::warning),
            client: context.position(),
            timed: if let Basis::Stages { timing, link } = context.basis { Some((timing, link)) } else { None },
            endpoint: context.endpoint.disc,
            relays: Vec::from_iter(context.hops.iter().map(|hop| Relay {
                key: format!("{:?}", hop.key()),
                landmark: hop.landmark().map(|anchor| anchor.disc),
                steady: hop.is_steady(),
            })),
            max_rtt_us: terms.and_then(Limits::max_whole_rtt_us),
            max_stage_rtt_us: terms.map_or(&[][..], Limits::stages).iter().map(Stage::max_rtt_us).collect(),
            leg_limits: limits.map(|ways| ways.iter().map(|way| [way.entry_rtt_us, way.exit_rtt_us]).collect()),
        }
    }
}
