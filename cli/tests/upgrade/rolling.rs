//! Upgrades a network from a release to this build by the steps of `docs/upgrades.md`, while reporters send.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use alibi_base::Home;
use serde_json::Value;

use crate::common::{Network, Ran, THIS_BUILD, VOLUNTEERS, eventually, own_ip};
use crate::{inbox_service, read, released_program, start_inbox};

/// The order in which the manual upgrades the cooperative's nodes.
const ORDER: [&str; 5] = ["directory-", "log-", "planner-", "relay-", "endpoint-"];

/// A reporter who sends one message after another. Each is its own story's label, which ties it to its receipt.
struct Sender {
    sent: Arc<Mutex<Vec<(String, Ran)>>>,
    stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Sender {
    fn start(network: &Network, name: &'static str, program: &Path) -> Self {
        let (sent, stopping) = (Arc::<Mutex<Vec<_>>>::default(), Arc::<AtomicBool>::default());
        let (home, program, record, stop) = (network.path(name), program.to_owned(), sent.clone(), stopping.clone());
        let thread = thread::spawn(move || {
            for message in (0..).take_while(|_| !stop.load(Relaxed)).map(|number| format!("{name}-{number}")) {
                let ran =
                    Command::new(&program).args(["send", "--story", &message, &message, "--home"]).arg(&home).output();
                record.lock().unwrap().push((message, ran.unwrap().into()));
            }
        });
        Self { sent, stopping, thread: Some(thread) }
    }

    /// Waits until a message that she begins after now is delivered, Proved and saved.
    #[track_caller]
    fn gets_through(&self, when: &str) {
        let begun = self.sent.lock().unwrap().len() + 1;
        eventually(when, || {
            let sent = self.sent.lock().unwrap();
            let through = sent.iter().skip(begun).any(|(_, ran)| ran.code == Some(0));
            if through { Ok(()) } else { Err(format!("{:?}", sent.last())) }
        });
    }

    fn stop(self) -> Vec<(String, Ran)> {
        let sent = self.sent.clone();
        drop(self);
        std::mem::take(&mut sent.lock().unwrap())
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.stopping.store(true, Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

#[test]
#[ignore = "needs a release's program; tools/upgrade runs it"]
fn a_network_is_upgraded_one_node_at_a_time_under_traffic() {
    let (ip, released) = (own_ip(), released_program());
    let mut network = Network::empty(ip, released.clone()).found(&inbox_service(ip));
    start_inbox(&mut network);
    ["old", "new"].iter().for_each(|name| network.join(name));
    network.add_editor("edna");
    let (old, new) = (Sender::start(&network, "old", &released), Sender::start(&network, "new", THIS_BUILD.as_ref()));
    old.gets_through("before the upgrade");

    network.program = THIS_BUILD.into();
    let all_listed = format!("{VOLUNTEERS} volunteer relays, 1 landmarks, 1 endpoints");
    for kind in ORDER {
        for name in network.names().iter().filter(|name| name.starts_with(kind)) {
            network.kill(name);
            network.start_node(name);
            network.await_status(&all_listed);
            old.gets_through(&format!("the released client, after {name} is upgraded"));
        }
    }
    network.kill("inbox");
    start_inbox(&mut network);
    new.gets_through("this build's client, through released volunteers");
    for name in network.names().iter().filter(|name| name.starts_with("volunteer-")) {
        network.kill(name);
        network.spawn(name, &["relay", "--home", name]);
        network.run(&["relay", "status", "--home", name, "--wait", "50"]).ok();
        [&old, &new].iter().for_each(|sender| sender.gets_through(&format!("after {name} is upgraded")));
    }

    let (old, new) = (old.stop(), new.stop());
    for reporter in ["old", "new"] {
        network.run(&["doctor", "--home", reporter]).ok();
    }
    all_that_was_said_is_true(&network, "old", &old);
    all_that_was_said_is_true(&network, "new", &new);
    // An editor on the release checks all that it could before. Of the rest, she is at least told what to do.
    network.program = released;
    all_that_was_said_is_true(&network, "old", &old);
    match audit(&network, "new") {
        refused if refused.err.contains("use a newer release") => refused.fails(1, "border set"),
        _ => all_that_was_said_is_true(&network, "new", &new),
    }

    let mut outcomes = BTreeMap::<_, usize>::new();
    for (message, ran) in old.iter().chain(&new) {
        let said = if ran.code == Some(0) { "delivered, Proved and saved" } else { ran.err.trim() };
        *outcomes.entry((message.split('-').next().unwrap(), said)).or_default() += 1;
    }
    outcomes.iter().for_each(|((client, said), count)| println!("{count:6} from the {client} client: {said}"));
}

/// Exports one reporter's receipts to `all.jsonl`.
fn audit(network: &Network, reporter: &str) -> Ran {
    let key = Home::new(network.path(reporter)).identity().unwrap().public().to_string();
    fs::write(network.path("all.jsonl"), "").unwrap();
    network.run(&["audit", "--home", "edna", "--reporter", &key, "--export", "all.jsonl"])
}

fn all_that_was_said_is_true(network: &Network, reporter: &str, sent: &[(String, Ran)]) {
    let audit = audit(network, reporter);
    assert!(!audit.out.contains("rewritten"), "{audit:?}");
    network.run(&["verify", "all.jsonl", "--network", "edna/network.toml"]).ok();
    let receipt = |line| serde_json::from_str::<Value>(line).unwrap();
    let mut receipts: Vec<Value> = read(network, "all.jsonl").lines().map(receipt).collect();
    receipts.sort_by_key(|receipt| receipt["seq"].as_u64());
    let stored = fs::read_dir(network.path("inbox/messages")).unwrap();
    let stored: Vec<String> = stored.map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap()).collect();
    for (message, ran) in sent {
        let copies = stored.iter().filter(|text| *text == message).count();
        let verdicts: Vec<_> = receipts.iter().filter(|it| it["story"] == **message).map(|it| &it["verdict"]).collect();
        // An attempt that got no reply is Unproved, and may be followed by two more, each with its own receipt.
        let attempts_fit = verdicts
            .split_last()
            .is_some_and(|(_, earlier)| earlier.len() <= 2 && earlier.iter().all(|verdict| *verdict == "unproved"));
        let is_true = match ran.code {
            Some(0) => copies == 1 && verdicts == ["proved"],
            Some(1) if ran.err.contains("nothing was sent") => copies == 0 && verdicts.is_empty(),
            Some(1) if ran.err.contains("delivered, but") => copies == 1 && attempts_fit,
            Some(1) => copies <= 1 && attempts_fit,
            _ => false,
        };
        assert!(is_true, "{message}: {copies} copies and receipts {verdicts:?}, after {ran:?}");
    }
}
