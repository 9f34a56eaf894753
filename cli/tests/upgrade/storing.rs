//! Has a release store one of everything, for `opening` to read.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, io};

use crate::common::gate::Gate;
use crate::common::{FAR, Network, Ran, eventually};
use crate::{
    DISK_GB, LISTINGS, SEND_FILM, STORED, STORED_IP, inbox_service, released_program, start_inbox, take_stored_ip,
    tray, write_film,
};

const AREA: &str = r#"{"type": "Polygon", "coordinates": [[[170, -45], [171, -45], [171, -44], [170, -45]]]}"#;

#[test]
#[ignore = "writes the stored files; tools/upgrade runs it"]
fn a_release_stores_one_of_everything() {
    let _alone = take_stored_ip();
    let mut network = Network::empty(STORED_IP, released_program()).found(&inbox_service(STORED_IP));
    start_inbox(&mut network);
    enrol_people(&mut network);
    tray::store(&network);
    leave_half_an_upload(&mut network);
    leave_items_and_replies(&network);
    let save = |name: &str, said: String| fs::write(network.path(name), said).unwrap();
    let send = |message| network.run(&["send", "--home", "ana", "--story", "harbour", message]);

    send("before the backup").ok();
    network.run(&["retention", "hold", "case-17", "--story", "harbour"]).ok();
    network.say("retention hold settled --story sealed");
    network.say("retention prune --before 2000-01-01");
    network.say("retention release settled");
    network.run(&["audit", "--home", "edna", "--export", "backed-up.jsonl"]).fails(1, "Unproved");
    network.run(&["admin", "backup", "backup"]).ok();
    send("after the backup").ok();
    network.run(&["audit", "--home", "edna", "--story", "harbour", "--never", FAR, "--bundle", "harbour.bundle"]).ok();
    network.run(&["audit", "--home", "edna", "--export", "all.jsonl"]).fails(1, "Unproved");
    save("invitation.txt", network.invite("stringer"));
    LISTINGS.iter().for_each(|(name, command)| save(name, network.run(command).ok()));

    leave_an_unsaved_claim(&mut network);
    network.names().iter().for_each(|name| network.kill(name));

    let version = network.run(&["--version"]).ok();
    let archive = format!("{STORED}/{}.tar.gz", version.trim().replace(' ', "-"));
    let options =
        ["--exclude=*.log", "--exclude=./film", "--owner=0", "--group=0", "--sort=name", "-czf", &archive, "."];
    assert!(Command::new("tar").args(options).current_dir(network.path(".")).status().unwrap().success());
}

/// Reporters, editors, someone revoked, a volunteer with a cap, a ban, a change of keys, and an archive.
fn enrol_people(network: &mut Network) {
    ["ana", "bo", "gone"].iter().for_each(|name| network.join(name));
    network.run(&["admin", "revoke", "gone"]).ok();
    fs::write(network.path("area.json"), AREA).unwrap();
    let policy = ["--never", FAR, "--never-area", "area.json", "--margin", "5", "--max-unproved", "7"];
    network.run(&[&["settings", "--home", "ana"], &policy[..]].concat()).ok();
    network.add_editor("edna");
    network.run(&["admin", "add-editor", "ned", "--story", "late", "--out", "ned"]).ok();

    network.kill("volunteer-0");
    network
        .spawn("volunteer-0", &["relay", "--home", "volunteer-0", "--monthly-gb", "500", "--operator-key", "me.key"]);
    let status = network.run(&["relay", "status", "--home", "volunteer-5", "--json"]).out;
    let status: serde_json::Value = serde_json::from_str(&status).unwrap();
    network.run(&["admin", "ban", status["key"].as_str().unwrap()]).ok();
    network.run(&["admin", "change-keys"]).ok();
    network.give_stores(DISK_GB);
    for name in network.names().iter().filter(|name| name.starts_with("log-")) {
        network.kill(name);
        network.start_node(name);
    }
    network.await_status("1 banned");
}

/// The endpoint stalls with pieces in flight, which go Unproved. Then the sender is killed, with its session open.
fn leave_half_an_upload(network: &mut Network) {
    write_film(network);
    network.kill("inbox");
    network.spawn("inbox", &["inbox", "--folder", "inbox", "--listen", &network.address(7801)]);
    let gate = Gate::start(&network.address(7800), network.address(7801));
    let mut sender = network.command(&SEND_FILM).stderr(Stdio::null()).spawn().unwrap();
    gate.pass(10);
    eventually("a key is withheld", || {
        gate.cut();
        network.stall("endpoint-7400", Duration::from_millis(300));
        gate.sees_a_key_withheld().then_some(()).ok_or(())
    });
    eventually("the log has an Unproved receipt", || {
        let status = network.run(&["status"]);
        if status.out.contains("Unproved") { Ok(()) } else { Err(status) }
    });
    sender.kill().unwrap();
    sender.wait().unwrap();
    drop(gate);
    network.kill("inbox");
    start_inbox(network);
}

/// An item that is fetched, one that is stored and one that waits; a reply that is fetched, and one that is stored.
fn leave_items_and_replies(network: &Network) {
    network.join("cy");
    let run = |line: &str| network.run(&Vec::from_iter(line.split(' '))).ok();
    let item = run("post --home cy --story sealed -m fetched area.json");
    run("desk fetch --home edna --out items");
    run(&format!("desk reply --home edna {} read", item.trim()));
    run("replies --home cy");
    run(&format!("desk reply --home edna {} unread", item.trim()));
    run("post --home cy --story sealed -m stored");
    run("post --home cy --story sealed -m waiting --later");
    run("inbox backup --folder inbox --to inbox-backup");
}

/// The log dies while a message waits in front of the inbox, so after it has saved the session's opening.
fn leave_an_unsaved_claim(network: &mut Network) {
    network.kill("inbox");
    let door = TcpListener::bind(network.address(7800)).unwrap();
    let mut send = network.command(&["send", "--home", "ana", "--story", "late", "unsaved"]);
    let sender = send.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut endpoint = door.accept().unwrap().0;
    drop(door);
    network.names().iter().filter(|name| name.starts_with("log-")).for_each(|name| network.kill(name));

    start_inbox(network);
    let mut inbox = eventually("the inbox listens", || TcpStream::connect(network.address(7800)));
    io::copy(&mut endpoint, &mut inbox).unwrap();
    inbox.shutdown(Shutdown::Write).unwrap();
    io::copy(&mut inbox, &mut endpoint).unwrap();
    drop(endpoint);
    Ran::from(sender.wait_with_output().unwrap()).fails(1, "not saved yet");
}
