//! Nodes at addresses that are not theirs.

use super::*;

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn the_directory_sends_no_reporter_to_a_strangers_address() {
    let mut internet = Internet::start();
    internet.found_with_ipv6();
    internet.start_volunteer(BOTH, "0.0.0.0:7400");
    internet.on(OPERATOR).await_status("1 volunteer relay");
    // These state an address of host 2, which counts what comes to their ports from the reporter.
    let count = "add table ip6 t; add chain ip6 t c { type filter hook input priority 0; }; \
                 add rule ip6 t c ip6 saddr 2001:db8:6::3 udp dport 7400-7403 counter";
    internet.shell(2, &format!("nft '{count}'"));
    internet.shell(IPV4_ONLY, "ip address add 3fff:2::2/128 dev eth0");
    (7400..7404).for_each(|port| internet.start_volunteer(IPV4_ONLY, &format!("0.0.0.0:{port}")));
    internet.on(OPERATOR).await_status("5 volunteer relays");
    for name in ["ann", "bea"] {
        internet.join(IPV6_ONLY, name).ok();
        internet.send(IPV6_ONLY, name);
    }
    let counted = internet.shell(2, "nft list table ip6 t");
    assert!(counted.contains("packets 0 "), "{counted}");

    // The directory's own host reaches it by no router.
    let home = "add table ip t; add chain ip t c { type nat hook output priority -100; }; \
                add rule ip t c ip daddr 198.51.100.1 udp sport 7500 dnat to 10.0.1.2; \
                add chain ip t d { type filter hook output priority 0; }; \
                add rule ip t d ip daddr != 10.0.1.2 udp sport 7500 drop";
    internet.shell(1, &format!("nft '{home}'"));
    let relay = ["relay", "--home", "inner", "--network", "alibi-network/network.toml", "--place", PLACE];
    internet.on(1).spawn("inner", &[&relay[..], &["--listen", "0.0.0.0:7500"]].concat());
    internet.network.await_log("inner", "private address");
}

/// The directory stays at its host, behind NAT, since a planner has its address from there.
#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn every_node_says_that_its_address_is_not_this_hosts() {
    let mut internet = Internet::start();
    let [directory, log, planner, landmark, endpoint] =
        [7000, 7100, 7200, 7300, 7400].map(|port| format!("198.51.100.1:{port}"));
    let layout = format!(
        "name = 'test'\ndirectory = ['{directory}']\nlog_shards = [['{log}']]\nplanners = ['{planner}']\n\
         [[landmark]]\nsteady = true\nname = 'tower'\naddress = '{landmark}'\nplace = '{PLACE}'\n\
         [[endpoint]]\nsteady = true\nname = '{BUREAU}'\naddress = '{endpoint}'\nplace = '{PLACE}'\n\
         services.inbox.address = 'localhost:7800'\n"
    );
    fs::write(internet.network.path("layout.toml"), layout).unwrap();
    let told = internet.on(OPERATOR).run(&["init", "layout.toml"]).ok();
    for home in told.lines().filter_map(|line| line.strip_prefix("  ")) {
        let name = home.rsplit_once('/').unwrap().1;
        let program = name.split_once('-').unwrap().0;
        internet
            .on(if ["directory", "witness"].contains(&program) { 1 } else { IPV4_ONLY })
            .spawn(name, &[program, "--home", home]);
    }
    let network = &internet.network;
    assert_eq!(network.names().len(), 6);
    for name in network.names() {
        eventually(&name, || match network.log_of(&name) {
            log if log.contains("198.51.100.1 is not this host's") && log.contains("wrong host") => Ok(()),
            log => Err(log),
        });
    }
}
