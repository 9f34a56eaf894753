//! What several dishonest clients can do together by false feedback.

use alibi_protocol::advice::{Feedback, Hops, Outcome};

use super::*;
use crate::Report;

/// The reports that do not get them shunned when one client makes them all, shared among ten.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_several_clients_reports_on_circuits_that_nobody_built_get_no_honest_relay_shunned() {
    let mut network = Iberia::new(|_, _| {});
    assert!(network.share_of(0..3) > 0.02);
    let slander = Feedback {
        relays: (0..3).map(id).collect(),
        outcome: Outcome::Spoiled,
        pings_us: Hops::new(),
        late_stage: None,
    };
    (0..50).for_each(|report| network.map.heard(&Report::new(&key(report % 10), slander)));
    let share = network.share_of(0..3);
    assert!(share > 0.01, "a known issue: each circle's blame adds up, and their share of 3% fell to {share}");
}
