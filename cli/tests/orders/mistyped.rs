//! An order that cannot mean what was typed is refused.

use std::time::SystemTime;

use alibi_base::PublicKey;
use alibi_records::receipts::Day;

use crate::common::{Network, eventually};

fn mistyped(mut key: PublicKey) -> PublicKey {
    key.0[20] ^= 1;
    key
}

#[test]
fn a_hold_takes_only_the_key_of_a_reporter_or_of_receipts() {
    let network = Network::start();
    ["ana", "bo"].iter().for_each(|name| network.join(name));
    network.prove("ana", "harbour", "news");
    let [ana, bo] = ["ana", "bo"].map(|home| network.key_in(home));
    let hold = |network: &Network, name, key| network.say(&format!("retention hold {name} --reporter {key}"));
    hold(&network, "slip", mistyped(ana)).fails(2, "nothing was held");
    eventually("a hold on a newcomer", || Some(hold(&network, "new", bo)).filter(|it| it.code == Some(0)).ok_or(()));
    network.say("admin revoke ana").ok();
    assert!(!hold(&network, "revoked", ana).ok().contains("slip"));
}

#[test]
fn a_ban_takes_an_unknown_key_only_on_her_word() {
    let network = Network::start();
    let key = network.key_in("volunteer-0");
    network.say(&format!("admin ban {}", mistyped(key))).fails(2, "--unseen");
    assert!(network.called("banned").is_empty());
    for order in [key.to_string(), key.to_string(), format!("{} --unseen", mistyped(key))] {
        network.say(&format!("admin ban {order}")).ok();
    }
    assert_eq!(network.called("banned").len(), 2);
}

#[test]
fn a_disowning_takes_no_future_day() {
    let (network, today) = (Network::start(), Day::of(SystemTime::now()));
    let disown = |ahead| network.say(&format!("admin disown tower --from {}", Day(today.0 + ahead)));
    disown(1).fails(2, "in the future");
    disown(0).ok();
    disown(365).fails(2, "in the future");
}

#[test]
fn a_disowning_takes_no_name_that_a_revoked_anchor_may_have_had() {
    let network = Network::start();
    let old = network.key_in(network.home_of("relay-7300"));
    network.say("admin revoke tower").ok();
    network.say(&network.landmark("tower", 7301)).ok();
    network.say("admin disown tower --from 2020-01-01").fails(2, &old.to_string());
    let new = network.key_in(network.home_of("relay-7301"));
    network.say(&format!("admin disown {new:.12} --from 2020-01-01")).ok();
    // Neither that of one which is disowned already, nor that of another kind.
    for name in ["tower", "paris"] {
        network.say(&format!("admin disown {name} --from 2021-01-01")).fails(2, &old.to_string());
    }
    for who in [&old.to_string(), "paris"] {
        network.say(&format!("admin disown {who} --from 2020-01-01")).ok();
    }
}

#[test]
fn a_hold_takes_no_mistyped_story() {
    let network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "news");
    network.say("retention hold meant --story harbour").ok();
    assert_ne!(network.say("retention hold slip --story harbuor").code, Some(0));
    network.say("retention hold slip --story harbour --story harbuor").fails(2, "harbuor");

    let today = Day::of(SystemTime::now());
    let (ahead, behind) = (Day(today.0 + 365), Day(today.0 - 365));
    for slip in [format!("--from {ahead}"), format!("--story harbour --from {ahead}"), format!("--to {behind}")] {
        network.say(&format!("retention hold slip {slip}")).fails(2, "--unseen");
    }
    network.say(&format!("retention hold dated --story HARBOUR --from {behind} --to {ahead}")).ok();
    let shown = network.say("retention hold coming --story election --unseen").ok();
    assert!(shown.contains("election") && !shown.contains("slip"), "{shown}");
}
