//! What releases store since 0.9: a desk's tray, a spare, a hand-over, a reporter's record, a waiver and a packed bundle.

use std::fs;

use crate::common::{FAR, Network, eventually, own_ip};
use crate::{inbox_service, read, released_program, start_inbox};

/// Too near the bureau to be proved.
const NEAR: &str = r#"{"type": "Polygon", "coordinates": [[[2.3, 49.2], [2.4, 49.2], [2.4, 49.3], [2.3, 49.2]]]}"#;

pub fn store(network: &Network) {
    network.join("di");
    network.say("admin add-editor dora --story tray --out dora");
    network.say("desk spare --home dora --out doras-spare");
    let post = |message| network.say(&format!("post --home di --story tray -m {message}")).trim().to_owned();
    let [kept, removed] = ["kept", "removed"].map(post);
    fs::write(network.path("near.json"), NEAR).unwrap();
    // Only one key opens the second story's, so that stays in her outbox.
    for story in ["tray", "lone"] {
        let post = format!("post --home di --story {story} --never {FAR} --never-area near.json --anyway -m waived");
        network.run(&Vec::from_iter(post.split(' '))).fails(1, "waiving");
    }
    network.say("desk fetch --home dora");
    network.say("admin add-editor eve --story tray --out eve");
    network.say(&format!("desk reply --home dora {kept} noted"));
    network.say("desk write --home dora --story tray --to di letter");
    network.say(&format!("desk mark read --home dora {kept}"));
    network.say(&format!("desk remove --home dora {removed}"));
    network.say(&format!("desk without-name --home dora dora/items/{kept}"));
    network.say("desk hand-over --home dora --story tray");
    network.run(&["outbox", "--home", "di"]).fails(1, "only by waiving");
    fs::write(network.path("kept.txt"), kept).unwrap();
    pack_a_bundle(network);
}

/// It takes over a thousand receipts, which a network of its own keeps out of the stored one.
fn pack_a_bundle(stored: &Network) {
    let ip = own_ip();
    let mut network = Network::empty(ip, released_program()).found(&inbox_service(ip));
    start_inbox(&mut network);
    network.join("di");
    network.add_editor("edna");
    fs::write(network.path("film"), vec![0; 40_000_000]).unwrap();
    network.say("send-file --home di --story packed --accept-proved-content film");
    network.say("audit --home edna --story packed --accept-proved-content --bundle bundle");
    assert!(read(&network, "bundle").starts_with("{\"bundle\":3,"), "the file had too few round trips");
    fs::copy(network.path("bundle"), stored.path("packed.bundle")).unwrap();
    fs::copy(network.path("edna/network.toml"), stored.path("packed.toml")).unwrap();
}

pub fn opens(network: &Network) {
    let kept = read(network, "kept.txt");
    let verify = |file: &str| network.say(&format!("verify {file} --network edna/network.toml"));
    assert!(network.say("verify packed.bundle --network packed.toml").contains("The bundle is whole"));
    assert!(verify(&format!("dora/items/{kept}/certificate-without-name.json")).contains("not named"));
    let outbox = network.say("outbox --home di --list");
    assert!(outbox.contains("\"lone\"") && outbox.contains("WAIVED"), "{outbox}");
    let record = network.say("sent --home di --out record");
    assert!(["kept", "removed", "waived"].iter().all(|it| record.contains(&format!("| {it}\n"))), "{record}");
    assert!(verify(&format!("record/{kept}/certificate.json")).contains("The certificate holds"));

    let fetch = |editor: &str| {
        network.succeed(&format!("desk fetch --home {editor}"));
        network.run(&["desk", "list", "--home", editor])
    };
    let (doras, eves) = (fetch("dora"), fetch("eve"));
    assert!(doras.err.contains("2 of 2. Unread: 1. Unanswered: 1.") && doras.out.contains("WAIVED"), "{doras:?}");
    assert!(eves.err.contains("3 of 3. Unread: 3. Unanswered: 2."), "{eves:?}");
    assert!(network.say(&format!("desk show --home dora {kept}")).contains("> noted\n"));
    eventually("her reply and her letter", || {
        let ran = network.run(&["replies", "--home", "di"]);
        (ran.out.contains("| noted\n") && ran.out.contains("| letter\n")).then_some(()).ok_or(ran)
    });
    assert!(network.succeed("desk hand-over --home doras-spare --story tray").ends_with(": 3\n"));
}
