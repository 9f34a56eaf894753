//! The shipped alert rules and dashboard, in a real Prometheus that scrapes a real network.

mod common;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use alibi_base::Home;
use common::{FAR, LOG_PORTS, Network, Ran, eventually};
use serde_json::Value;

const PROMETHEUS_PORT: u16 = 9090;
const INBOX_METRICS_PORT: u16 = 7790;

fn shipped(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../tools/monitoring").join(name)
}

/// The words of a shipped file that begin so.
fn words_in(name: &str, start: &str) -> BTreeSet<String> {
    let text = fs::read_to_string(shipped(name)).unwrap();
    let words = text.split(|c: char| !c.is_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with(start)).map(str::to_owned).collect()
}

/// A network with an inbox and an archive, and a Prometheus that scrapes each of the cooperative's nodes.
fn monitored() -> Network {
    let inbox = format!("{}:7800", common::own_ip());
    let mut network = Network::with_services(&format!("services.inbox.address = \"{inbox}\""));
    let metrics = network.address(INBOX_METRICS_PORT);
    let command = ["inbox", "--folder", "inbox", "--listen", &inbox, "--metrics", &metrics];
    network.spawn(&format!("inbox-{INBOX_METRICS_PORT}"), &command);
    let stores = ["one", "other"].map(|name| network.path(name));
    stores.iter().for_each(|folder| fs::create_dir(folder).unwrap());
    fs::write(network.path("stores.toml"), format!("folders = {stores:?}")).unwrap();
    network.run(&["admin", "archive", "stores.toml"]).ok();
    for name in LOG_PORTS.map(|port| format!("log-{port}")) {
        network.kill(&name);
        network.start_node(&name);
    }

    let nodes = network.names().into_iter().filter(|name| !name.starts_with("volunteer"));
    let targets = Vec::from_iter(nodes.map(|name| network.address(name.rsplit('-').next().unwrap().parse().unwrap())));
    fs::write(network.path("targets.yml"), format!("- targets: {targets:?}")).unwrap();
    for name in ["prometheus.yml", "alerts.yml"] {
        fs::copy(shipped(name), network.path(name)).unwrap();
    }
    let alibi = std::mem::replace(&mut network.program, "prometheus".into());
    let listen = format!("--web.listen-address={}", network.address(PROMETHEUS_PORT));
    network.spawn("prometheus", &["--config.file=prometheus.yml", "--storage.tsdb.path=samples", &listen]);
    network.program = alibi;
    eventually("every node is scraped", || series(&network, &format!("sum(up) == {}", targets.len())));
    network
}

fn ask(network: &Network, path: &str, parameter: &str) -> Result<Value, String> {
    let url = format!("http://{}/api/v1/{path}", network.address(PROMETHEUS_PORT));
    let ran = Command::new("curl").args(["-sSG", "--noproxy", "*", "--data-urlencode", parameter, &url]).output();
    let Ran { out, err, .. } = ran.unwrap().into();
    let answer = serde_json::from_str::<Value>(&out).ok().filter(|answer| answer["status"] == "success");
    answer.map(|mut answer| answer["data"].take()).ok_or(out + &err)
}

/// It is an error if there is none.
fn series(network: &Network, query: &str) -> Result<Value, String> {
    let found = ask(network, "query", &format!("query={query}"))?["result"].take();
    if found[0].is_null() { Err(format!("nothing for {query}")) } else { Ok(found) }
}

#[test]
#[ignore = "needs Prometheus"]
fn each_alert_is_quiet_while_all_is_well_and_fires_at_its_fault() {
    let ran = Command::new("promtool").args(["test", "rules"]).arg(shipped("alerts.test.yml")).output().unwrap();
    Ran::from(ran).ok();
    assert_eq!(words_in("alerts.yml", "Alibi"), words_in("alerts.test.yml", "Alibi"));
}

#[test]
#[ignore = "needs Prometheus"]
fn a_real_network_feeds_every_rule_and_panel_and_names_no_reporter() {
    let mut network = monitored();
    network.join("anastasia");
    let mut named = words_in("alerts.yml", "alibi_");
    named.extend(words_in("dashboard.json", "alibi_"));
    let dashboard: Value = serde_json::from_slice(&fs::read(shipped("dashboard.json")).unwrap()).unwrap();
    let targets = dashboard["panels"].as_array().unwrap().iter().filter_map(|panel| panel["targets"].as_array());
    let queries = Vec::from_iter(targets.flatten().map(|target| target["expr"].as_str().unwrap()));
    assert!(named.len() > 30 && queries.len() > 30);
    let counted = ["setups", "plans", "leases", "requests", "saves"]
        .map(|what| format!("alibi_endpoint_{what}_total{{outcome='ok'}} > 0"));
    let timed = ["alibi_log_slack_seconds_count > 0", "alibi_inbox_storing_seconds_count > 0"];
    eventually("her round trips show", || {
        network.run(&["send", "--home", "anastasia", "--story", "harbour", "hello"]);
        counted.iter().map(String::as_str).chain(timed).try_for_each(|query| series(&network, query).map(drop))
    });
    for query in named.iter().map(String::as_str).chain(queries) {
        eventually("it has data", || series(&network, query));
    }
    eventually("every rule is evaluated", || {
        let rules = ask(&network, "rules", "type=alert")?["groups"][0]["rules"].take();
        let sound = rules.as_array().unwrap().iter().filter(|rule| rule["health"] == "ok").count();
        if sound == words_in("alerts.yml", "Alibi").len() { Ok(()) } else { Err(rules.to_string()) }
    });

    let all = series(&network, "{job='alibi'}").unwrap();
    let labels = String::from_iter(all.as_array().unwrap().iter().map(|one| one["metric"].to_string()));
    let labels = labels.replace(&network.ip.to_string(), "");
    let key = Home::new(network.path("anastasia")).identity().unwrap().public().to_string();
    for secret in ["anastasia", &key[..8], "harbour", FAR, "48.8", "127."] {
        assert!(!labels.contains(secret), "{secret} is in {labels}");
    }

    LOG_PORTS[1..].iter().for_each(|port| network.kill(&format!("log-{port}")));
    let down = format!("ALERTS{{alertname='AlibiNodeDown', instance='{}'}}", network.address(LOG_PORTS[1]));
    for alert in [&down, "ALERTS{alertname='AlibiGroupWithoutLeader', group='shard 0'}"] {
        eventually("the alert is raised", || series(&network, alert));
    }
}
