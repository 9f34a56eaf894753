//! Items and files that the last release left half done.

use std::fs;
use std::path::PathBuf;

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};
use serde_json::Value;

use crate::common::{Network, Ran, THIS_BUILD, eventually, own_ip};
use crate::{inbox_service, released_program, start_inbox};

const FILM_BYTES: usize = 30_000_000;

fn run(network: &Network, line: &str) -> Ran {
    network.run(&Vec::from_iter(line.split(' ')))
}

fn until(network: &Network, line: &str, is_wanted: impl Fn(&Value) -> bool) -> Value {
    eventually(line, || {
        let told: Value = serde_json::from_str(&run(network, &format!("{line} --json")).out).unwrap();
        if is_wanted(&told) { Ok(told) } else { Err(told) }
    })
}

fn seal(network: &Network, home: &str, what: &str) -> String {
    run(network, &format!("post --home {home} --story edna --later {what}")).ok().trim().to_owned()
}

/// Ends a command by this signal, once the inbox has some pieces of a new upload. Returns that upload's folder.
fn break_off(network: &mut Network, line: &str, signal: Signal) -> PathBuf {
    let uploads = |network: &Network| {
        Vec::from_iter(network.path("inbox/partial").read_dir().into_iter().flatten().map(|it| it.unwrap().path()))
    };
    let before = uploads(network);
    network.spawn("sender", &Vec::from_iter(line.split(' ')));
    let has_pieces =
        |upload: &PathBuf| fs::read(upload.join("pieces")).is_ok_and(|marks| marks.iter().any(|it| *it > 0));
    let is_it = |upload: &PathBuf| !before.contains(upload) && has_pieces(upload);
    let upload = eventually("an upload has begun", || uploads(network).into_iter().find(is_it).ok_or(()));
    network.signal("inbox", Signal::STOP);
    network.signal("sender", signal);
    let pid = Pid::from_raw(network.pid("sender").try_into().unwrap()).unwrap();
    waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
    network.kill("sender");
    network.signal("inbox", Signal::CONT);
    upload
}

#[test]
#[ignore = "needs the last release's program; tools/upgrade runs it"]
fn certificates_keep_their_verdicts_and_what_was_waiting_or_half_sent_goes_on() {
    let ip = own_ip();
    let mut network = Network::empty(ip, released_program()).found(&inbox_service(ip));
    start_inbox(&mut network);
    ["ana", "bo", "cy"].iter().for_each(|name| network.join(name));
    network.add_editor("edna");
    fs::write(network.path("film"), vec![7; FILM_BYTES]).unwrap();

    let fetched = seal(&network, "ana", "--message fetched");
    until(&network, "outbox --home ana", |told| told["ok"] == true);
    until(&network, "desk fetch --home edna --out items", |told| told["items"][0]["facts"]["content"] == "proved");
    let certificate = fs::read(network.path(&format!("items/{fetched}/certificate.json"))).unwrap();
    let stored = seal(&network, "ana", "--message stored");
    until(&network, "outbox --home ana", |told| told["ok"] == true && told["items"][1].is_null());
    let waiting = seal(&network, "ana", "--message waiting");
    let [interrupted, killed] = ["bo", "cy"].map(|home| seal(&network, home, "film"));
    let resumed = break_off(&mut network, "outbox --home bo", Signal::INT);
    break_off(&mut network, "outbox --home cy", Signal::KILL);
    let send_film = "send-file film --home ana --story edna --accept-proved-content";
    let abandoned = break_off(&mut network, send_film, Signal::INT);
    assert!(network.path("inbox/attempts").exists());

    let names = network.names();
    names.iter().for_each(|name| network.kill(name));
    network.program = THIS_BUILD.into();
    start_inbox(&mut network);
    for name in names.iter().filter(|name| *name != "inbox") {
        match name.strip_prefix("volunteer-") {
            Some(number) => network.start_volunteer(number.parse().unwrap()),
            None => network.start_node(name),
        }
    }
    network.await_status("volunteer relays");

    for (home, content) in [("ana", "proved"), ("bo", "proved"), ("cy", "not_known")] {
        until(&network, &format!("outbox --home {home}"), |told| {
            let items = told["items"].as_array().unwrap();
            told["ok"] == true && items.iter().all(|item| item["state"]["facts"]["content"] == content)
        });
    }
    assert!(!resumed.exists() && network.path("inbox/files").join(resumed.file_name().unwrap()).exists());
    let again = run(&network, send_film);
    assert!(again.err.contains("It starts again") && !again.err.contains("Resuming"), "{again:?}");
    assert!(again.err.contains("All of its content went by Proved") && abandoned.exists(), "{again:?}");

    until(&network, "desk fetch --home edna --out items", |told| told["ok"] == true);
    let verify =
        |item: &str| run(&network, &format!("verify items/{item}/certificate.json --network edna/network.toml"));
    assert!(verify(&fetched).ok().contains("covers only the attempts that were on record"));
    assert!(fs::read(network.path(&format!("items/{fetched}/certificate.json"))).unwrap() == certificate);
    [&stored, &waiting, &interrupted].iter().for_each(|item| drop(verify(item).ok()));
    verify(&killed).fails(1, "by a release up to 0.8.0, lacks its closing count");
    eventually("the notes are gone", || (!network.path("inbox/attempts").exists()).then_some(()).ok_or(()));

    until(&network, "outbox --home ana", |told| told["items"].as_array().is_some_and(Vec::is_empty));
    run(&network, "admin disown paris --from 2020-01-01").ok();
    run(&network, "desk fetch --home edna --out items");
    verify(&fetched).fails(1, "has disowned");

    let new = seal(&network, "bo", "--message new");
    network.program = released_program();
    run(&network, "outbox --home bo --list").fails(1, &format!("{new:.8} is damaged, or is of a later release"));
}
