//! Open bugs of planning. Each test asks for what should hold, and is expected to fail.

use alibi_base::Identity;
use alibi_protocol::advice::{Feedback, Outcome};
use alibi_rpc::Node;

use super::*;
use crate::calling::{Calling, StandIn};
use crate::calls::Survey;

/// Feedback does not say whose it is, so one client's many reports weigh as much as many clients'.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_reports_on_circuits_that_nobody_built_get_no_honest_relay_shunned() {
    let mut network = Iberia::new(|_, _| {});
    assert!(network.share_of(0..3) > 0.02);
    let slander = Feedback { relays: [0, 1, 2].map(id), outcome: Outcome::Spoiled, pings_us: None, late_stage: None };
    (0..50).for_each(|_| network.map.heard(&slander));
    let share = network.share_of(0..3);
    assert!(share > 0.01, "a known issue: their share of 3% fell to {share}");
}

#[tokio::test]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_call_succeeds_while_any_planner_is_up() {
    let bind = |seed| Node::bind(&Identity::from_seed([seed; 32]), ([127, 0, 0, 1], 0).into()).unwrap();
    let (calling, planners) = (Calling::new(bind(9)), [0, 1, 2].map(bind));
    planners[2].serve(|_| true, |_, Survey(_)| async { 2 });
    let [own, dead, up] = planners.each_ref().map(Node::peer);
    let reply = calling.call([vec![own], vec![dead, up]], &StandIn::default(), &Survey(Vec::new())).await;
    assert_eq!(reply, Some(2), "a known issue");
}
