//! What a reporter and the operator can do about a policy that nothing proves.

mod common;

use std::fs;

use common::{BUREAU, FAR, Network, PLACE, eventually};
use serde_json::{Value, json};

/// Runs a command until its JSON passes a test, and returns that with its exit code.
fn until(network: &Network, arguments: &[&str], is_done: impl Fn(&Value) -> bool) -> (Value, i32) {
    eventually(arguments[0], || {
        let ran = network.run(&[arguments, &["--json"]].concat());
        serde_json::from_str(&ran.out).ok().filter(&is_done).map(|told| (told, ran.code.unwrap())).ok_or(ran)
    })
}

#[test]
fn she_is_told_beforehand_and_may_send_anyway_and_the_operator_learns_nothing_of_her() {
    let network = Network::start();
    network.join("ana");
    let forecast = |never: &str, provable: bool| {
        let arguments = ["forecast", "--home", "ana", "--from", PLACE, "--never", never];
        until(&network, &arguments, |told| told["bureaus"][0]["provable"] == provable)
    };
    let (told, code) = forecast(FAR, true);
    assert!(code == 0 && told["bureaus"][0]["name"] == BUREAU && told["bureaus"][0]["spare_ms"].as_f64() > Some(0.0));
    let (told, code) = forecast("BE", false);
    assert_eq!((code, &told["in_the_way"]), (1, &json!(["BE"])));

    // She and the bureau are in one country, so never-twice cannot hold.
    let send = ["send", "--home", "ana", "--service", "echo", "--story", "harbour", "--never-twice", "hello"];
    network.run(&send).fails(1, "nothing was sent");
    let (told, code) =
        until(&network, &[&send[..], &["--anyway"]].concat(), |told| told["saved"] == true && told["reply"] == "hello");
    assert_eq!((code, &told["waived"]), (1, &json!({ "never": [], "areas": false, "never_twice": true })));
    let all = [&send[..], &["--new-policy", "--anyway"]].concat();
    let (told, code) = until(&network, &all, |told| told["saved"] == true && told["reply"] == "hello");
    assert_eq!((code, &told["verdict"], &told["reason"]), (1, &json!("unproved"), &json!("sent_anyway")));
    network.run(&send).fails(1, "nothing was sent");
    network.run(&["settings", "--home", "ana", "--anyway"]).fails(2, "--anyway");
    until(&network, &["send", "--home", "ana", "--service", "echo", "--anyway", "hello"], |told| {
        told["verdict"] == "proved"
    });
    network.add_editor("editor");
    let audit = network.run(&["audit", "--home", "editor", "--story", "harbour", "--never-twice"]);
    assert_eq!(audit.code, Some(1), "{audit:?}");

    fs::write(network.path("sites.txt"), "\u{feff}\"Lisbon, PT\"\r\n\r\n-33.9,18.4\r\n").unwrap();
    let (told, _) =
        until(&network, &["admin", "advise", "sites.txt", "--choose", "2"], |told| told["sites"].is_array());
    assert_eq!((&told["chosen"], &told["sites"][0]["volunteers"]), (&json!([]), &json!(0)));
    assert_eq!(
        (&told["refused"], &told["sites"][1]["bureau"], &told["sites"][0]["bureau"]),
        (&json!(0), &json!(0), &json!(0))
    );
    fs::write(network.path("sites.txt"), "Lisbon, PT\nAtlantis, XX\n").unwrap();
    network.run(&["admin", "advise", "sites.txt"]).fails(2, "line 2");
}

#[test]
fn sites_are_chosen_for_expected_reporters_before_there_is_a_network() {
    let nothing = Network::empty(common::own_ip(), env!("CARGO_BIN_EXE_alibi").into());
    let advise = |groups: &str| {
        fs::write(nothing.path("expected.toml"), groups).unwrap();
        nothing.run(&["admin", "advise", "sites.txt", "--reporters", "expected.toml", "--choose", "5", "--json"])
    };
    fs::write(nothing.path("sites.txt"), "Helsinki, FI\nLisbon, PT\nSydney, AU\n").unwrap();
    let group =
        |at: &str, never: &str, count: u32| format!("[[group]]\nat = {at:?}\nnever = {never:?}\ncount = {count}\n");
    // Nothing can serve those who are in the country that they name.
    let groups = [group("Braga, PT", "Russia", 40), group("Melbourne, AU", "Peru, ID", 7), group("Braga, PT", "PT", 3)];
    let told: Value = serde_json::from_str(&advise(&groups.concat()).ok()).unwrap();
    let chosen =
        Vec::from_iter(told["chosen"].as_array().unwrap().iter().map(|it| {
            format!("{} {} {}", it["add"].as_str().unwrap(), &it["name"].as_str().unwrap()[..6], it["serves"])
        }));
    assert_eq!((&told["refused"], chosen), (&json!(50), vec!["bureau Lisbon 40".into(), "bureau Sydney 7".into()]));

    advise(&(groups[0].clone() + &group("Atlantis, XX", "RU", 1))).fails(2, "group 2");
    advise(&(groups[0].clone() + "link = \"5g\"\n")).fails(2, "mobile");
}
