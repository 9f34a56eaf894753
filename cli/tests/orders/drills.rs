//! The runbook's drills for a lost folder and a former operator, while a reporter sends and posts.
//!
//! The nodes run in the older copy of the folder, which takes over.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use serde_json::Value;

use crate::FOLDER;
use crate::common::{Network, Ran, THIS_BUILD, echo_service, eventually, own_ip};
use crate::cosigner::Cosigner;
use crate::retired::replace_every_node;

/// It ends when it is dropped.
struct Load {
    stops: Arc<AtomicBool>,
    rounds: Arc<AtomicUsize>,
    thread: Option<JoinHandle<Confirmed>>,
}

/// The stories whose one round trip was saved, and the messages that were stored.
type Confirmed = [Vec<String>; 2];

impl Load {
    fn start(folder: PathBuf) -> Self {
        let (stops, rounds) = (Arc::<AtomicBool>::default(), Arc::<AtomicUsize>::default());
        let (stopped, counted) = (stops.clone(), rounds.clone());
        let works = move |line: String| {
            Command::new(THIS_BUILD).args(line.split(' ')).current_dir(&folder).output().unwrap().status.success()
        };
        let thread = thread::spawn(move || {
            let mut confirmed = Confirmed::default();
            for name in (0..).take_while(|_| !stopped.load(Relaxed)).map(|number| format!("load-{number}")) {
                let lines = [
                    format!("send --home ana --service echo --story {name} hello"),
                    format!("post --home ana --story harbour --accept-proved-content -m {name}"),
                ];
                let worked = lines.map(&works);
                confirmed.iter_mut().zip(worked).for_each(|(all, worked)| all.extend(worked.then(|| name.clone())));
                counted.fetch_add(usize::from(worked == [true; 2]), Relaxed);
                thread::sleep(Duration::from_millis(200));
            }
            confirmed
        });
        Self { stops, rounds, thread: Some(thread) }
    }

    /// Waits until both have worked from start to end.
    #[track_caller]
    fn goes_on(&self) {
        let before = self.rounds.load(Relaxed);
        eventually("she sends and posts", || (self.rounds.load(Relaxed) > before + 1).then_some(()).ok_or(()));
    }

    fn end(mut self) -> Confirmed {
        self.stops.store(true, Relaxed);
        self.thread.take().unwrap().join().unwrap()
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stops.store(true, Relaxed);
    }
}

impl Network {
    fn until_ok(&self, command: &str) -> Ran {
        eventually(command, || match self.say(command) {
            ran if ran.code == Some(0) => Ok(ran),
            ran => Err(ran),
        })
    }

    fn own_nodes(&self) -> Vec<String> {
        self.names().into_iter().filter(|name| self.home_of(name).exists()).collect()
    }

    fn hand_out_from(&self, folder: &str) {
        for name in self.own_nodes() {
            let from = self.path(&format!("{folder}/hosts/{}/{name}", self.ip));
            for file in ["network.toml", "signing.key"].into_iter().filter(|file| from.join(file).exists()) {
                let bytes = fs::read(from.join(file)).unwrap();
                alibi_base::files::write_durably(&self.home_of(&name).join(file), &bytes).unwrap();
            }
        }
    }

    fn restart_all(&mut self) {
        for name in self.own_nodes() {
            self.kill(&name);
            self.start_node(&name);
        }
    }

    fn give_file_to(&self, homes: &[&str]) {
        let file = fs::read(self.path(FOLDER).join("network.toml")).unwrap();
        let give = |home| alibi_base::files::write_durably(&self.path(home).join("network.toml"), &file).unwrap();
        homes.iter().copied().for_each(give);
    }

    /// Returns the paths of an export, a bundle and a certificate.
    fn evidence(&self, name: &str) -> [String; 3] {
        let post = format!("post --home bea --story {name} --accept-proved-content -m {name}");
        self.until_ok(&post);
        let files = ["jsonl", "bundle", "json"].map(|kind| format!("{name}.{kind}"));
        let audit = format!("audit --home eve --story {name} --accept-proved-content");
        self.until_ok(&format!("{audit} --export {} --bundle {}", files[0], files[1]));
        eventually("a certificate", || {
            let certificate =
                self.fetched().into_iter().find(|it| it.0 == name).ok_or("no item")?.1.join("certificate.json");
            fs::copy(certificate, self.path(&files[2])).or(Err("no certificate"))?;
            let ran = self.say(&format!("verify {} --network eve/network.toml --trust-retired", files[2]));
            (ran.code == Some(0)).then_some(()).ok_or("it does not hold")
        });
        files
    }

    /// Each item's message, and its folder.
    fn fetched(&self) -> Vec<(String, PathBuf)> {
        self.say("desk fetch --home eve --out items");
        let folders = self.path("items").read_dir().unwrap().map(|it| it.unwrap().path());
        folders.filter_map(|it| Some((fs::read_to_string(it.join("message.txt")).ok()?.trim().into(), it))).collect()
    }
}

#[test]
fn a_lost_folder_and_a_former_operator_cost_no_item_receipt_order_or_evidence() {
    let inbox = format!("{}:7800", own_ip());
    let services = format!("services.inbox.address = {inbox:?}\nservices.echo.address = \"{}\"", echo_service());
    let mut network = Network::with_services(&services);
    network.spawn("inbox", &["inbox", "--folder", "site", "--listen", &inbox]);
    network.add_editor("eve");
    let stores = ["a", "b"].map(|name| network.path(name));
    stores.iter().for_each(|store| fs::create_dir(store).unwrap());
    fs::write(network.path("stores.toml"), format!("disk_gb = 1e-8\nfolders = {stores:?}\n")).unwrap();
    network.say("admin archive stores.toml").ok();
    network.say("admin backup oldest").ok();
    let cosigner = Cosigner::start(&network);
    network.restart_log();
    ["ana", "bea"].iter().for_each(|name| network.join(name));
    let load = Load::start(network.path(""));
    load.goes_on();
    cosigner.learn_from_status(&network);
    let mut honest = Vec::from(network.evidence("first"));

    assert!(Command::new("cp").arg("-r").args([network.path("eve"), network.path("away")]).status().unwrap().success());

    // The folder that is lost makes two changes, and hands out the files of the first.
    network.copy_folder_to("lost");
    network.say("admin change-keys --home lost").ok();
    let mut forged = Vec::from(network.evidence("by-the-first-key"));
    network.hand_out_from("lost");
    network.restart_all();
    load.goes_on();
    honest.extend(network.evidence("second"));
    // This home learns of the change within the command.
    let (_, item) = network.fetched().into_iter().find(|it| it.0 == "second").unwrap();
    network.say(&format!("desk without-name --home away {}", item.display())).ok();
    network.until_ok("retention hold case --story first --home lost");
    network.until_ok("admin change-keys --home lost");
    load.goes_on();
    fs::copy(network.home_of("directory-7000").join("network.toml"), network.path(FOLDER).join("network.toml"))
        .unwrap();
    fs::remove_dir_all(network.path("lost")).unwrap();

    network.say("admin change-keys --only-spares").ok();
    network.restart_all();
    network.until_ok("admin sign-editors");
    network.give_file_to(&["ana", "bea", "eve"]);
    cosigner.learn_from_status(&network);
    load.goes_on();
    assert!(network.until_ok("retention show").out.contains("case"));
    for order in ["admin invite cyd", "admin add-editor fay --all-stories --out fay", "retention release case"] {
        network.say(order).ok();
    }
    honest.extend(network.evidence("third"));

    // Whoever made that copy has left.
    let his = network.copy_folder();
    network.say("admin change-keys").ok();
    network.say(&format!("admin members --home {his}")).fails(2, "has changed the keys");
    forged.extend(network.evidence("by-his-key"));
    network.restart_all();
    cosigner.learn_from_status(&network);
    replace_every_node(&mut network, his);
    network.give_file_to(&["eve"]);
    load.goes_on();
    let of_the_hosts = *network.keys().log_keys.last().unwrap();
    network.say("admin change-keys").ok();
    network.restart_all();
    cosigner.learn_from_status(&network);
    load.goes_on();
    let [saved, stored] = load.end();

    network.await_archive(2);
    // Only the new hosts then have this key, and only the folder has the lost one's.
    fs::remove_file(network.path(&format!("{FOLDER}/keys/{of_the_hosts}.key"))).unwrap();
    let told = network.restore_log("oldest --trust-retired").ok();
    network.start_listed(&told);
    cosigner.learn_from_status(&network);
    network.await_status("archive: ");

    network.say("audit --home eve --export all.jsonl");
    let story = |line: &Value| line["story"].as_str().map(str::to_owned);
    let stories = BTreeSet::from_iter(network.exported("all.jsonl").iter().filter_map(story));
    assert_eq!(Vec::from_iter(saved.iter().filter(|story| !stories.contains(*story))), [""; 0]);
    let messages = BTreeSet::from_iter(network.fetched().into_iter().map(|(message, _)| message));
    assert_eq!(Vec::from_iter(stored.iter().filter(|message| !messages.contains(*message))), [""; 0]);
    network.say("audit --home eve --story first --export last.jsonl");
    network.say(&format!("verify last.jsonl --network eve/network.toml --cosigner {}", cosigner.key())).ok();
    for home in [FOLDER, "eve"] {
        let verify = |file| network.say(&format!("verify {file} --network {home}/network.toml"));
        honest.iter().for_each(|file| assert!(!verify(file).ok().contains("retired"), "{file}"));
        forged.iter().for_each(|file| verify(file).fails(1, "only a retired key"));
    }
}
