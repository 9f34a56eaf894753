//! A laptop on networks that pass little.

use std::fs;

use crate::common::{PLACE, eventually};
use crate::{BOTH, Internet, OPERATOR};

/// No node runs there.
const LAPTOP: u8 = BOTH;

impl Internet {
    /// Has her network drop what this rule of nftables matches, and nothing else.
    fn block(&self, matching: &str) {
        let rules = format!(
            "add table inet t; flush table inet t; add chain inet t c {{ type filter hook input priority 0; }}; \
             add rule inet t c iifname eth0 {matching} drop"
        );
        assert_eq!(self.shell(LAPTOP, &format!("nft '{rules}' && echo done")), "done\n");
    }

    fn await_words(&self, program: &str, words: &str) {
        eventually(words, || match self.network.log_of(program) {
            said if said.contains(words) => Ok(()),
            said => Err(said),
        });
    }
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn she_joins_and_proves_where_only_port_443_is_open_and_her_proxy_waits_out_a_portal() {
    let mut internet = Internet::start();
    internet.leaves_443 = true;
    internet.found();
    for host in 1..=4 {
        let (name, network) = (format!("volunteer-{host}"), "alibi-network/network.toml");
        let options = ["--network", network, "--place", PLACE, "--listen", "0.0.0.0:7401"];
        internet
            .on(host)
            .spawn(&name, &[&["relay", "--home", &name, "--metrics", "127.0.0.1:7401"], &options[..]].concat());
        let status = internet.network.run(&["relay", "status", "--home", &name, "--wait", "60"]).ok();
        assert!(status.contains("listening on 7401 and 443"), "{status}");
    }
    internet.on(OPERATOR).await_status("4 volunteer relays");
    internet.block("th sport != 443");
    internet.join(LAPTOP, "ann").ok();
    eventually("a round trip is Proved", || match internet.on(LAPTOP).run(&["send", "--home", "ann", "news"]) {
        sent if sent.code == Some(0) => Ok(()),
        sent => Err(sent),
    });
    eventually("doctor names the link", || match internet.on(LAPTOP).run(&["doctor", "--home", "ann"]) {
        ran if ran.code == Some(0) && ran.out.contains("TCP, since UDP does not get through") => Ok(()),
        ran => Err(ran),
    });
    internet.on(OPERATOR).run(&["admin", "add-editor", "ed", "--all-stories", "--out", "ed"]).ok();
    internet.on(OPERATOR).run(&["audit", "--home", "ed", "--export", "receipts.jsonl"]);
    let receipts = fs::read_to_string(internet.network.path("receipts.jsonl")).unwrap();
    assert!(receipts.contains(r#""link":"tcp""#) && !receipts.contains(r#""link":"udp""#), "{receipts}");

    internet.block("");
    internet.on(LAPTOP).spawn("proxy", &["proxy", "--home", "ann"]);
    internet.await_words("proxy", "want you to sign in");
    internet.block("tcp sport 443");
    internet.await_words("proxy", "Circuit: ready");
}

#[test]
#[ignore = "needs iproute2, nftables and user namespaces"]
fn an_editor_fetches_and_audits_where_only_port_443_is_open_or_only_udp_is_shut() {
    let mut internet = Internet::start();
    internet.found();
    internet.let_ann_join();
    internet.on(OPERATOR).run(&["admin", "add-editor", "ed", "--all-stories", "--out", "ed"]).ok();
    let footage = Vec::from_iter((0..500_000_u32).map(|number| (number % 251) as u8));
    fs::write(internet.network.path("footage"), &footage).unwrap();
    let post = ["post", "--json", "--home", "ann", "--story", "harbour", "footage"];
    let item = eventually("an item is stored", || {
        let posted = internet.on(2).run(&post);
        let said: serde_json::Value = serde_json::from_str(&posted.out).unwrap();
        said["item"].as_str().filter(|_| posted.code == Some(0)).map(str::to_owned).ok_or(posted)
    });
    for (out, dropped) in [("web", "th sport != 443"), ("tcp", "th sport != 7001")] {
        internet.block(dropped);
        let fetched = internet.on(LAPTOP).run(&["desk", "fetch", "--home", "ed", "--out", out]);
        let copy = fs::read(internet.network.path(out).join(&item).join("files/footage"));
        assert!(copy.is_ok_and(|copy| copy == footage), "{fetched:?}");
        let audit = internet.network.run(&["audit", "--home", "ed", "--export", &format!("{out}.jsonl")]);
        let receipts = fs::read_to_string(internet.network.path(&format!("{out}.jsonl")));
        assert!(receipts.is_ok_and(|receipts| receipts.contains("harbour")), "{audit:?}");
    }
}
