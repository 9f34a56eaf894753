//! What `alibi status` makes of a landmark whose place is in doubt. The test enters the seam, as a process can only once.

mod common;
#[path = "outages/switch.rs"]
mod switch;

use std::ops::Range;

use alibi_base::{Home, PublicKey};
use alibi_planner::{Planners, Report};
use alibi_protocol::advice::{Feedback, Hops, Outcome};
use common::{Network, VOLUNTEERS, eventually};
use switch::{MAST, Switch, start, start_a_misplaced_mast};

const LANDMARK: u16 = 7300;
const ENDPOINT: u16 = 7400;
const VOLUNTEER_PORTS: Range<u16> = 7500..7500 + VOLUNTEERS;

/// A network with a landmark that is surveyed in Sydney, and that no anchor can time directly.
fn with_a_mast_out_of_sight() -> (Network, Switch) {
    let (mut network, switch) = start();
    switch.cut(&[MAST], &[LANDMARK, ENDPOINT]);
    start_a_misplaced_mast(&mut network);
    (network, switch)
}

#[tokio::test(flavor = "multi_thread")]
async fn reporters_word_that_a_stage_beat_light_fails_status_only_once_the_landmark_has_timed_it_so() {
    let (network, switch) = with_a_mast_out_of_sight();
    // The mast would have the volunteers dropped for answering too soon.
    switch.cut(&[MAST], &Vec::from_iter(VOLUNTEER_PORTS));
    network.await_status("2 landmarks");
    assert!(switch.seam(0).enter());
    let (caller, key) = (Home::new(network.home_of("relay-7300")), |home| Home::new(home).identity().unwrap().public());
    let file = alibi_records::Network::of(&caller).unwrap();
    let node = alibi_rpc::Node::caller(&caller.identity().unwrap(), file.directory[0].address).unwrap();
    let planners = Planners::new(node.clone(), alibi_directory::Follower::start(&node, &file));
    let report = |landmark| {
        let homes = [network.path("volunteer-0"), network.home_of(landmark), network.path("volunteer-1")];
        let relays = homes.into_iter().map(|home| (&key(home)).into()).collect();
        let feedback =
            Feedback { relays, outcome: Outcome::TooFast { stage: 1 }, pings_us: Hops::new(), late_stage: None };
        planners.feedback((0..20).map(|reporter| Report::new(&PublicKey([reporter; 32]), feedback)));
    };
    eventually("a note", || {
        report("relay-7300");
        network.run(&["status"]).out.find("faster than light").ok_or(())
    });
    network.await_status("faster than light");

    switch.mend(MAST, VOLUNTEER_PORTS.start + 1);
    eventually("a stop", || {
        report("relay-7301");
        network.run(&["status"]).out.find("is stopped: it is nearer to paris").ok_or(())
    });
    network.run(&["status"]).fails(1, "[place_unconfirmed]");
}
