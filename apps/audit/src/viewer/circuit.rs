//! What the page needs to know of a circuit.

use alibi_proof::{Disc, Terms};
use alibi_records::receipts::Circuit;
use serde::Serialize;

#[derive(Serialize)]
pub struct Details {
    session: String,
    reporter: String,
    story: Option<String>,
    bureau: String,
    /// In words.
    policy: String,
    /// Keys into the page's regions.
    regions: Vec<String>,
    areas: Vec<Disc>,
    client: Disc,
    endpoint: Disc,
    relays: [Relay; 3],
    margin_ppm: u32,
    max_rtt_us: Option<u32>,
    /// The pairs of entry and exit times of which one must be met, for never-twice.
    leg_limits: Option<Vec<[u32; 2]>>,
}

#[derive(Serialize)]
struct Relay {
    key: String,
    landmark: Option<Disc>,
}

impl Details {
    pub fn of(circuit: &Circuit, regions: Vec<String>) -> Self {
        let (context, terms) = (circuit.context(), circuit.terms());
        let limits = terms.and_then(Terms::leg_limits);
        Self {
            session: circuit.session().to_string(),
            reporter: context.session.client.to_string(),
            story: context.session.story.clone(),
            bureau: context.endpoint_name.clone(),
            policy: alibi_places::describe(&context.policy),
            regions,
            areas: context.policy.areas.clone(),
            client: context.client,
            endpoint: context.endpoint.disc,
            relays: context.hops.map(|hop| Relay {
                key: format!("{:?}", hop.key()),
                landmark: hop.landmark().map(|anchor| anchor.disc),
            }),
            margin_ppm: context.policy.margin_ppm,
            max_rtt_us: terms.and_then(Terms::max_rtt_us),
            leg_limits: limits.map(|ways| ways.iter().map(|way| [way.entry_rtt_us, way.exit_rtt_us]).collect()),
        }
    }
}
