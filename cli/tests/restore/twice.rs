//! Under never-twice an attempt that the log has lost can have exposed an item, so its verdict needs every bureau's word.

use std::fs;
use std::net::TcpStream;

use serde_json::Value;

use crate::common::{Network, Ran, THIS_BUILD, WITNESS, eventually, own_ip};

/// No country is within 2,500 km, so never-twice holds although every node is on one machine.
const AT_SEA: &str = "-48.9,-123.4";
const OTHER: &str = "endpoint-7401";

/// The bureaus `paris` and `other` with an inbox each, the reporter `ana` and the editor `eve`.
fn start() -> Network {
    let mut network = Network::empty(own_ip(), THIS_BUILD.into());
    network.place = AT_SEA;
    let inboxes = [7800, 7801].map(|port| network.address(port));
    for (name, address) in std::iter::zip(["inbox-0", "inbox-1"], &inboxes) {
        network.spawn(name, &["inbox", "--folder", name, "--listen", address]);
        eventually("the inbox listens", || TcpStream::connect(address));
    }
    let [own, others] = inboxes.map(|address| format!("services.inbox.address = '{address}'"));
    let mut network = network.found(&own);
    let site = |name, port| {
        format!("steady = true\nname = '{name}'\naddress = '{}'\nplace = '{AT_SEA}'", network.address(port))
    };
    let layout = format!("[[landmark]]\n{}\n[[endpoint]]\n{}\n{others}", site("mast", 7301), site("other", 7401));
    fs::write(network.path("other.toml"), layout).unwrap();
    let told = network.run(&["admin", "add", "other.toml"]).ok();
    network.start_listed(&told);
    network.await_status("2 landmarks, 2 endpoints");
    network.join("ana");
    network.add_editor("eve");
    network
}

fn run(network: &Network, line: &str) -> Ran {
    network.run(&Vec::from_iter(line.split(' ')))
}

/// An item as her outbox shows it, once that has sent what waits.
fn in_the_outbox(network: &Network, id: &str) -> Value {
    let told: Value = serde_json::from_str(&run(network, "outbox --home ana --json").out).unwrap();
    told["items"].as_array().unwrap().iter().find(|item| item["id"] == id).expect("she keeps it")["state"].clone()
}

/// Posts items until one meets no stall, and returns its id. Another process sends it, and so must ask the log.
fn post(network: &Network, options: &str) -> String {
    eventually("an item with no Unproved round trip", || {
        let id = run(network, &format!("post --home ana --story harbour --later -m news {options}")).ok();
        let state = in_the_outbox(network, id.trim());
        if state["facts"]["unproved_round_trips"] != 0 || state["facts"]["content"] == "not_proved" {
            run(network, &format!("outbox --home ana --remove {}", id.trim()));
            return Err(state);
        }
        Ok(id.trim().to_owned())
    })
}

/// What `verify` says of an item's certificate, after a fetch.
fn verify(network: &Network, id: &str) -> Ran {
    let certificate = format!("items/{id}/certificate.json");
    eventually("a certificate", || {
        let fetched = run(network, "desk fetch --home eve --out items");
        network.path(&certificate).exists().then_some(()).ok_or(fetched)
    });
    network.run(&["verify", &certificate, "--network", "eve/network.toml"])
}

fn await_verdict(network: &Network, id: &str, words: &str) -> Ran {
    eventually(words, || match verify(network, id) {
        ran if ran.out.contains(words) => Ok(ran),
        other => Err(other),
    })
}

#[test]
fn no_item_is_proved_while_the_one_bureau_that_knows_of_a_loss_is_silent() {
    let mut network = start();
    let old = network.copy_disks(&["log", WITNESS, "endpoint-7400"]);
    // Its first bookmark may be from before those disks.
    let bookmarks = network.home_of(OTHER).join("data/log-bookmarks");
    post(&network, "--never-twice --bureau other");
    let first = eventually("a bookmark", || fs::read(&bookmarks));
    let lost = post(&network, "--never-twice --bureau other");
    eventually("a later bookmark", || fs::read(&bookmarks).ok().filter(|now| *now != first).ok_or(()));
    assert_eq!(in_the_outbox(&network, &lost)["facts"]["content"], "proved");
    network.kill(OTHER);
    network.roll_back(&old);
    fs::remove_dir_all(network.path("ana/outbox")).unwrap();

    let id = post(&network, "--never-twice");
    assert_eq!(in_the_outbox(&network, &id)["facts"]["content"], "not_known");
    verify(&network, &id).fails(1, "a bureau does not answer");
    network.start_node(OTHER);
    await_verdict(&network, &id, "the log has lost receipts").fails(1, "NOT KNOWN");
}

#[test]
fn a_silent_bureau_holds_up_only_verdicts_under_never_twice_and_only_until_it_is_heard() {
    let mut network = start();
    network.kill(OTHER);
    let [twice, once] = ["--never-twice", "--bureau paris"].map(|options| post(&network, options));
    assert_eq!(in_the_outbox(&network, &twice)["facts"]["content"], "not_known");
    network.start_node(OTHER);
    eventually("she asks again", || match in_the_outbox(&network, &twice) {
        state if state["facts"]["content"] == "proved" => Ok(()),
        other => Err(other),
    });

    network.kill(OTHER);
    verify(&network, &once).ok();
    verify(&network, &twice).fails(1, "a bureau does not answer");
    network.start_node(OTHER);
    await_verdict(&network, &twice, "all content Proved").ok();
}
