//! Relays behind a volunteer's own router.

use super::*;

impl Internet {
    fn start_at_home(&mut self, host: u8, name: &str, options: &[&str]) {
        let common = ["relay", "--home", name, "--network", "alibi-network/network.toml", "--place", PLACE];
        self.on(host).spawn(name, &[&common[..], options].concat());
    }

    fn await_verdict(&mut self, host: u8, name: &str, words: &str) {
        eventually(words, || match self.on(host).run(&["relay", "status", "--home", name]) {
            ran if ran.out.lines().last().is_some_and(|verdict| verdict.contains(words)) => Ok(()),
            ran => Err(ran),
        });
    }
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn relays_whose_router_lends_them_other_ports_carry_her_circuits() {
    let mut internet = Internet::start();
    internet.at_router("nft insert rule nat in ip daddr 198.51.100.4 accept");
    internet.at_router("nft insert rule nat private ip daddr 10.0.4.1 accept");
    internet.serve("router", "", include_str!("router.py"));
    internet.found();
    internet.start_at_home(IPV4_ONLY, "unasked", &["--listen", "0.0.0.0:7400"]);
    internet.start_at_home(IPV4_ONLY, "clashing", &["--listen", "0.0.0.0:7401", "--ask-router"]);
    internet.start_at_home(BOTH, "unheard", &["--outside-port", "17400", "--ask-router"]);
    internet.await_verdict(IPV4_ONLY, "unasked", "or give --ask-router");
    internet.await_verdict(IPV4_ONLY, "clashing", "choose another with --outside-port");
    assert!(!internet.network.log_of("router").contains("dport"));
    internet.await_verdict(BOTH, "unheard", "no router answers");
    ["unasked", "clashing", "unheard"].into_iter().for_each(|name| internet.network.kill(name));

    for port in 7402..7408 {
        let (name, listen, outside) = (format!("relay-{port}"), format!("0.0.0.0:{port}"), format!("1{port}"));
        internet.start_at_home(IPV4_ONLY, &name, &["--listen", &listen, "--outside-port", &outside, "--ask-router"]);
        internet.network.run(&["relay", "status", "--home", &name, "--wait", "60"]).ok();
    }
    internet.network.await_log("router", "tcp dport 17402 dnat to 10.0.4.2 for 1200");
    internet.on(OPERATOR).await_status("6 volunteer relays");
    internet.join(2, "ann").ok();
    internet.send(2, "ann");
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn a_relay_with_only_ipv6_is_told_that_it_needs_ipv4() {
    let mut internet = Internet::start();
    internet.found();
    internet.start_at_home(IPV6_ONLY, "relay", &[]);
    internet.await_verdict(IPV6_ONLY, "relay", "no IPv4 route to the directory");
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn a_relay_never_takes_port_443_from_a_program_that_had_it_first() {
    let mut internet = Internet::start();
    internet.found();
    let ports = |internet: &mut Internet, name| {
        internet.on(IPV4_ONLY).run(&["relay", "status", "--home", name, "--wait", "60"]).ok().contains(" and 443;")
    };
    for (name, listen, has_it) in [("first", "0.0.0.0:7400", true), ("second", "0.0.0.0:7401", false)] {
        internet.start_at_home(IPV4_ONLY, name, &["--listen", listen]);
        assert_eq!(ports(&mut internet, name), has_it);
    }
    ["first", "second"].into_iter().for_each(|name| internet.network.kill(name));
    for (name, options, has_it) in
        [("second", &[][..], false), ("first", &[], true), ("third", &["--tcp-443", "--listen", "0.0.0.0:7402"], false)]
    {
        internet.start_at_home(IPV4_ONLY, name, options);
        assert_eq!(ports(&mut internet, name), has_it);
    }
}
