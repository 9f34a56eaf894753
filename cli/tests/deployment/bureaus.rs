//! A bureau that runs, and that nobody can send to as she should.

use crate::common::eventually;
use crate::{Internet, OPERATOR};

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn status_names_a_bureau_that_is_deaf_loses_packets_or_cannot_reach_a_witness() {
    let mut internet = Internet::start();
    internet.found_with(
        "witnesses = ['host1.test:7910', 'host2.test:7910', 'host3.test:7910', 'host4.test:7910']",
        "localhost:7800",
    );
    internet.on(OPERATOR).await_status("All is well");
    let faults = [
        ("input", "udp dport 7400 ct direction original", ":7400 does not answer [bureau_down]"),
        ("output", "ip daddr 198.51.100.4", "witness 198.51.100.4:7910: cut off from bureau"),
        ("output", "meta l4proto udp numgen inc mod 8 == 0", "[loses_packets]"),
    ];
    for (hook, packets, words) in faults {
        let chain = format!("chain fault {{ type filter hook {hook} priority 0; {packets} drop; }}");
        assert_eq!(
            internet.shell(1, &format!("nft flush ruleset && nft 'table inet fault {{ {chain}; }}' && echo set")),
            "set\n"
        );
        eventually(words, || {
            let ran = internet.network.run(&["status"]);
            if ran.out.contains(words) { Ok(()) } else { Err(ran) }
        });
    }
}
