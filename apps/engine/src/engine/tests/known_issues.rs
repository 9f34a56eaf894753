//! Open bugs of awkward links and outages. Each test is expected to fail, at its last assertion.

use std::time::Duration;

use alibi_proof::{Policy, Waiver};

use super::sim::{CLIENT, Sim};
use crate::Consent;

fn with_an_http_proxy(anyway: Consent) -> Sim {
    let mut sim = Sim::new(1, |profile| (profile.anyway, profile.max_unproved) = (anyway, None));
    (sim.shared.has_tcp, sim.shared.counts_resends) = (true, false);
    sim.restart();
    sim
}

/// Whether a message leaves within a minute on a network where only her HTTP proxy gets out.
fn leaves_by_an_http_proxy(adjust: impl FnOnce(&mut Sim)) -> bool {
    let mut sim = with_an_http_proxy(Consent::Regions);
    sim.mtu = 0;
    adjust(&mut sim);
    let tag = sim.offer();
    sim.run_s(60);
    sim.history()[&tag].sent.is_some()
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_her_http_proxy_serves_on_a_network_with_only_ipv6() {
    let leaves_from = |address: &str| leaves_by_an_http_proxy(|sim| sim.core.see_address(address.parse().ok()));
    assert!(leaves_from("192.0.2.1"));
    assert!(leaves_from("2001:db8::1"), "a known issue");
}

/// These connections open with no handshake, so it takes a slower link than the 650 ms that stop a real client.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_she_sends_anyway_by_an_http_proxy_however_slow_her_link() {
    let leaves_at = |rtt_ms| {
        let delay = move |from, _, _| Some(Duration::from_millis(if from == CLIENT { rtt_ms } else { 0 }));
        leaves_by_an_http_proxy(|sim| sim.detour = Box::new(delay))
    };
    assert!(leaves_at(300));
    assert!(leaves_at(1_500), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_with_an_http_proxy_named_she_soon_proves_again_once_udp_is_back() {
    let mut sim = with_an_http_proxy(Consent::None);
    assert!(sim.try_one().is_proved());
    sim.mtu = 0;
    sim.load(4, 2.0);
    sim.mtu = usize::MAX;
    sim.load(15, 2.0);
    assert!(sim.try_one().is_proved(), "a known issue");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_her_next_command_with_a_waiver_needs_no_planner() {
    let policy = |never: &[&str]| Policy::new(never.iter().map(|code| code.parse().unwrap()), false);
    let proves_again = |needed: &[&str]| {
        let mut sim =
            Sim::new(1, |profile| (profile.policy, profile.anyway) = (policy(&["AU", "CN"]), Consent::Regions));
        sim.bureau.needs_waived = Waiver::of_all(&policy(needed));
        assert!(sim.try_one().is_proved());
        sim.core.close();
        sim.run_s(5);
        sim.bureau.planner_down = true;
        sim.restart();
        sim.try_one().is_proved()
    };
    assert!(proves_again(&[]));
    assert!(proves_again(&["AU"]), "a known issue");
}
