//! A later release, with a new field in every message and new kinds of message and call, rolls through a loaded network.

use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, RwLock};
use std::thread::{self, JoinHandle};
use std::time::Instant;
use std::{fs, iter};

use serde_json::Value;

use crate::common::{BUREAU, Network, PLACE, Ran, THIS_BUILD, echo_service, eventually, own_ip, stalls};

const LATER: &str = "LaterRelease";
/// The order of docs/upgrades.md. Half of the volunteers stay behind.
const ORDER: [&str; 10] = [
    "directory",
    "log",
    "witness",
    "planner",
    "relay",
    "endpoint",
    "inbox",
    "volunteer-0",
    "volunteer-1",
    "volunteer-2",
];

#[derive(Default)]
struct Load {
    has_ended: AtomicBool,
    /// A message that is in flight through a relay or an instance when that stops is Unproved, as docs/upgrades.md says.
    /// So none is under way at that moment. Files are.
    no_message: RwLock<()>,
}

/// Sends one thing after another.
struct Sender {
    /// The files, or the messages that were Proved.
    sent: Arc<AtomicUsize>,
    /// Returns the receipts that she was told are saved.
    thread: JoinHandle<Vec<Value>>,
}

struct Reporter {
    name: &'static str,
    plant: &'static str,
    folder: Box<Path>,
    load: Arc<Load>,
}

impl Reporter {
    fn keep(self, send: fn(&Self, &str) -> Option<Value>) -> Sender {
        let sent = Arc::new(AtomicUsize::new(0));
        let count = sent.clone();
        let thread = thread::spawn(move || {
            let numbers = (1..).take_while(|_| !self.load.has_ended.load(Relaxed));
            let send = |number: u32| {
                let told = send(&self, &format!("{}-{number}", self.name));
                count.fetch_add(usize::from(told.as_ref().is_none_or(|it| it["verdict"] == "proved")), Relaxed);
                told
            };
            numbers.filter_map(send).collect()
        });
        Sender { sent, thread }
    }

    fn run(&self, arguments: &[&str]) -> (Ran, Value) {
        let mut command = Command::new(THIS_BUILD);
        command.args(arguments).args(["--json", "--home", self.name, "--story", arguments[0]]);
        command.env("ALIBI_PLANT", self.plant).current_dir(&self.folder).stdin(Stdio::null());
        let (ran, _) = stalls::outlast(|| command.output().unwrap().into());
        let told = serde_json::from_str(&ran.out).unwrap_or_else(|_| panic!("{ran:?}"));
        (ran, told)
    }

    fn message(&self, text: &str) -> Option<Value> {
        let (_under_way, began) = (self.load.no_message.read().unwrap(), Instant::now());
        let (ran, told) = self.run(&["send", "--service", "echo", text]);
        assert!(told["reply"] == text && told["saved"] == true, "{ran:?}");
        assert!(ran.code == Some(0) || ran.was_late() && stalls::was_delayed_since(began), "{ran:?}");
        Some(told)
    }

    fn file(&self, name: &str) -> Option<Value> {
        let content = name.repeat(10_000);
        fs::write(self.folder.join(name), &content).unwrap();
        let (ran, told) = self.run(&["send-file", "--accept-proved-content", name]);
        ran.ok();
        let stored = self.folder.join("inbox").join(told["stored_as"].as_str().unwrap());
        assert!(fs::read_to_string(stored).unwrap() == content, "{told}");
        None
    }
}

/// Waits until each has begun and ended one more.
fn await_sends(senders: &[Sender]) {
    for (sender, before) in iter::zip(senders, Vec::from_iter(senders.iter().map(|it| it.sent.load(Relaxed)))) {
        eventually("she goes on sending", || {
            assert!(!sender.thread.is_finished(), "a send failed");
            (sender.sent.load(Relaxed) >= before + 2).then_some(()).ok_or(before)
        });
    }
}

fn start(network: &mut Network, name: &str) {
    match name.strip_prefix("volunteer-") {
        Some(number) => network.start_volunteer(number.parse().unwrap()),
        None if name == "inbox" => network.spawn(name, &[name, "--folder", name, "--listen", &network.address(7800)]),
        None => network.start_node(name),
    }
}

fn two_instances_and_an_inbox() -> Network {
    let ip = own_ip();
    let services = format!("services.echo.address = '{}'\nservices.inbox.address = '{ip}:7800'", echo_service());
    let second = format!("[[endpoint]]\nsteady = true\nname = '{BUREAU}'\naddress = '{ip}:7401'\nplace = '{PLACE}'");
    let mut network = Network::empty(ip, THIS_BUILD.into());
    start(&mut network, "inbox");
    network.found(&format!("{services}\n{second}\n{services}"))
}

/// Two reporters are ahead from the start. The other two, the editor and the operator stay behind.
#[test]
fn a_later_release_rolls_through_a_loaded_network_and_no_send_fails() {
    let (mut network, load) = (two_instances_and_an_inbox(), Arc::new(Load::default()));
    network.add_editor("edna");
    let reporter = |name, plant| {
        network.join(name);
        Reporter { name, plant, folder: network.path("").into(), load: load.clone() }
    };
    let senders = [
        reporter("ana", "").keep(Reporter::message),
        reporter("bo", LATER).keep(Reporter::message),
        reporter("cy", "").keep(Reporter::file),
        reporter("di", LATER).keep(Reporter::file),
    ];
    await_sends(&senders);

    let names = network.names();
    for name in ORDER.iter().flat_map(|kind| names.iter().filter(move |name| name.starts_with(kind))) {
        let carries = ["relay", "volunteer", "endpoint"].iter().any(|kind| name.starts_with(kind));
        let between_messages = carries.then(|| load.no_message.write().unwrap());
        network.kill(name);
        drop(between_messages);
        network.environment = Box::new(|_| vec![("ALIBI_PLANT", LATER.into())]);
        start(&mut network, name);
        network.environment = Box::new(|_| Vec::new());
        network.await_status("All is well");
        await_sends(&senders);
    }
    network.await_log("directory-7000", "a later release's call");
    load.has_ended.store(true, Relaxed);
    let told = Vec::from_iter(senders.into_iter().flat_map(|sender| sender.thread.join().unwrap()));

    let audit = ["audit", "--home", "edna", "--export", "all.jsonl"];
    network.run(&[&audit[..], &["--tolerate", "lost=100%,narrow=100%,long=100%"]].concat()).ok();
    let saved = network.exported("all.jsonl");
    for told in told {
        assert!(saved.iter().any(|it| it["id"] == told["receipt"] && it["verdict"] == told["verdict"]), "{told}");
    }
}
