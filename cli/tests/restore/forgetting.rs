//! A directory forgets what happened to anchors and volunteers after the operator's last command.

use std::fs;
use std::net::UdpSocket;
use std::time::Duration;

use alibi_base::{Home, checksummed, codec};
use alibi_directory::Seen;
use alibi_directory::calls::{Follow, GetDeltas, GetLogShards, GetSnapshot};
use alibi_log::calls::Latest;
use alibi_operator::{Folder, Session};
use alibi_records::registration::Answer;
use alibi_rpc::{Error, Node};
use rustix::process::Signal;
use serde_json::Value;

use crate::common::{ANCHORS, Network, PLACE, VOLUNTEERS, eventually};
use crate::switch::{self, Switch};

const MAST: u16 = 7301;
const WARSAW: &str = "52.2,21.0";
/// Long enough for the way from Warsaw and back.
const FROM_WARSAW_MS: u64 = 20;
const SPIRE: u16 = 7302;
const RENNES: &str = "48.1,-1.7";
const FROM_RENNES_MS: u64 = 4;
const UNMOVED: [&str; 3] = ["paris", "tower", "spire"];
const ALL: [&str; 4] = ["mast", "paris", "tower", "spire"];

/// A network with a second landmark, in Warsaw, which is enrolled and not yet started.
fn with_mast() -> (Network, Switch) {
    let (network, switch) = switch::start();
    network.add_landmark("mast", MAST, WARSAW);
    switch.delay(MAST, FROM_WARSAW_MS);
    (network, switch)
}

/// The same with a third in Rennes, and with all of them running. The mast is the newcomer.
pub fn with_mast_and_spire() -> (Network, Switch) {
    let (mut network, switch) = switch::start();
    network.add_landmark("spire", SPIRE, RENNES);
    switch.delay(SPIRE, FROM_RENNES_MS);
    network.start_node("relay-7302");
    network.await_status("2 landmarks");
    network.add_landmark("mast", MAST, WARSAW);
    switch.delay(MAST, FROM_WARSAW_MS);
    network.start_node("relay-7301");
    network.await_status("3 landmarks");
    (network, switch)
}

impl Network {
    fn add_landmark(&self, name: &str, port: u16, place: &str) {
        let more = format!(
            "[[landmark]]\nsteady = true\nname = \"{name}\"\naddress = \"{}\"\nplace = \"{place}\"",
            self.address(port)
        );
        fs::write(self.path("more.toml"), more).unwrap();
        self.run(&["admin", "add", "more.toml"]).ok();
    }

    /// The mast comes too near to Paris, and is suspended. Delay then hides where it is. The operator is away.
    fn move_the_mast(&mut self, switch: &Switch) {
        switch.delay(MAST, 0);
        self.await_log("relay-7301", "came too soon");
        switch.delay(MAST, FROM_WARSAW_MS);
        self.await_mast("its stop", |mast| mast["radius_m"].is_null());
        self.await_send();
    }

    /// Asks from a copy of the operator's folder, so that the real one learns nothing. Returns what `status` says of the mast.
    #[track_caller]
    fn await_mast(&self, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        let copy = format!("copy{}", rand::random::<u32>());
        self.copy_folder_to(&copy);
        eventually(what, || {
            let status: Value = serde_json::from_str(&self.run(&["status", "--json", "--home", &copy]).out).unwrap();
            let anchors = status["listing"]["anchors"].as_array().cloned().unwrap_or_default();
            anchors.into_iter().find(|it| it["name"] == "mast" && holds(it)).ok_or(status)
        })
    }

    /// No anchor returns by itself. Once the others are surveyed, they prove a disc for the mast, which holds Paris.
    #[track_caller]
    fn await_return_without_the_masts_survey(&self) {
        self.await_suspended(&ALL);
        self.survey(&UNMOVED);
        let mast = self.await_mast("its return", |mast| !mast["radius_m"].is_null());
        assert!(mast["proved_from"].is_string(), "{mast}");
        self.await_send();
    }

    /// Waits until `status` says these words, and fails only for the wide disc that Paris proves for Warsaw.
    #[track_caller]
    fn await_only_the_mast_too_wide(&self, words: &str) {
        eventually(words, || {
            let ran = self.run(&["status"]);
            let problems = Vec::from_iter(ran.out.lines().filter(|line| line.starts_with("PROBLEM")));
            let is_only = matches!(problems[..], [it] if it.contains("anchor mast") && it.contains("km wider"));
            if ran.code == Some(1) && is_only && ran.out.contains(words) { Ok(()) } else { Err(ran) }
        });
    }

    #[track_caller]
    pub fn await_only_the_tower_missed(&self) {
        eventually("only the landmark to be missed", || {
            let status: Value = serde_json::from_str(&self.run(&["status", "--json"]).out).unwrap();
            let problems = status["problems"].as_array().unwrap().clone();
            let is_landmark = |problem: &Value| problem["subject"].as_str().unwrap().contains("tower");
            problems.iter().all(is_landmark).then_some(()).ok_or(problems)
        });
    }

    /// Waits until these anchors are suspended, and nothing else is wrong.
    #[track_caller]
    pub fn await_suspended(&self, names: &[&str]) {
        eventually("the suspensions", || {
            let status: Value = serde_json::from_str(&self.run(&["status", "--json"]).out).unwrap();
            let problems = status["problems"].as_array().unwrap();
            let is_of = |problem: &Value, name| {
                let says = |field: &str, words| problem[field].as_str().unwrap().contains(words);
                says("cause", "place_unconfirmed") && says("subject", name) && says("message", "a restore")
            };
            let all_named = names.iter().all(|name| problems.iter().any(|problem| is_of(problem, *name)));
            if all_named && problems.len() == names.len() { Ok(()) } else { Err(problems.clone()) }
        });
    }
}

#[test]
fn a_survey_that_was_contradicted_after_the_backup_does_not_return_with_it_whatever_the_anchors_remember() {
    let (mut network, switch) = with_mast_and_spire();
    network.run(&["admin", "backup", "backup"]).ok();
    network.move_the_mast(&switch);

    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);
    network.await_return_without_the_masts_survey();

    network.stop("directory");
    ["relay-7300", "relay-7301", "relay-7302", "endpoint-7400"].iter().for_each(|name| network.restart(name));
    network.restore(&["backup", "--group", "directory"]);
    network.await_return_without_the_masts_survey();

    network.stop("directory");
    network.kill("relay-7300");
    fs::remove_dir_all(network.home_of("relay-7300").join("data")).unwrap();
    network.start_node("relay-7300");
    network.restore(&["backup", "--group", "directory"]);
    network.await_return_without_the_masts_survey();
    network.run(&["admin", "resurvey", "mast", WARSAW]).ok();
    network.await_mast("its surveyed disc", |mast| !mast["radius_m"].is_null() && mast["proved_from"].is_null());
}

#[test]
fn anchors_that_are_not_steady_and_were_stopped_after_the_backup_return_only_by_their_own_surveys() {
    let (mut network, switch) = with_mast_and_spire();
    UNMOVED.iter().for_each(|name| {
        drop(network.run(&["admin", "resurvey", name, "--radius-m", "1000", "--steady", "false"]).ok())
    });
    eventually("their return", || network.run(&["status"]).out.find("3 landmarks, 1 endpoint").ok_or(()));
    network.run(&["admin", "backup", "backup"]).ok();
    switch.delay(MAST, 0);
    ["endpoint-7400", "relay-7300", "relay-7302"].iter().for_each(|name| network.await_log(name, "came too soon"));
    switch.delay(MAST, FROM_WARSAW_MS);
    eventually("them to stop", || network.run(&["status"]).out.find("1 landmark, 0 endpoints").ok_or(()));

    network.stop("directory");
    let told = network.run(&["admin", "restore", "backup", "--group", "directory"]).ok();
    assert!(told.contains("out of service at your last command"), "{told}");
    network.start_listed(&told);
    eventually("the suspensions", || {
        let status = network.run(&["status"]).out;
        let is_none_listed = status.contains("0 landmarks, 0 endpoints") && status.matches("a restore").count() == 4;
        if is_none_listed { Ok(()) } else { Err(status) }
    });
    UNMOVED.iter().for_each(|name| {
        drop(network.run(&["admin", "resurvey", name, "--radius-m", "1000", "--steady", "true"]).ok())
    });
    network.await_only_the_mast_too_wide("3 landmarks");
    network.await_send();
}

#[test]
fn a_copy_from_before_an_anchors_first_boot_does_not_reopen_its_survey() {
    let (mut network, _switch) = with_mast();
    network.run(&["admin", "backup", "backup"]).ok();
    network.start_node("relay-7301");
    network.await_status("2 landmarks");

    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);
    network.await_suspended(&["mast", "paris", "tower"]);
    network.survey(&ANCHORS);
    network.await_only_the_mast_too_wide("has a proved disc");
    // Nothing shows that this is the machine of which its layout spoke.
    network.run(&["admin", "resurvey", "mast"]).fails(0, "mast is not stated steady");
    eventually("its surveyed disc", || {
        (!network.await_status("2 landmarks").contains("proved disc")).then_some(()).ok_or(())
    });
}

#[test]
fn a_directory_on_old_disks_lists_no_anchor_although_every_node_has_restarted() {
    let (mut network, switch) = with_mast_and_spire();
    let replicas = network.keep_directory_disks();
    network.move_the_mast(&switch);

    let others =
        ["relay-7300", "relay-7301", "relay-7302", "endpoint-7400", "log-7100", "log-7101", "log-7102", "planner-7200"];
    others.iter().for_each(|name| network.kill(name));
    fs::remove_dir_all(network.home_of("relay-7301").join("data")).ok();
    network.roll_back(&replicas);
    others.iter().for_each(|name| network.start_node(name));
    network.await_gone_back();
    network.run(&["admin", "relays"]).fails(1, "cannot read the directory");
    network.stop("directory");
    network.restore(&[network.home_of(&replicas[0]).to_str().unwrap()]);
    network.await_suspended(&ALL);
}

#[test]
fn a_revocation_that_old_disks_lack_is_noticed_though_every_anchor_has_restarted_and_nobody_reads() {
    let mut network = Network::start();
    network.join("ana");
    network.add_editor("sacked");
    network.prove("ana", "harbour", "hello");
    let replicas = network.keep_directory_disks();
    ["ana", "sacked"].iter().for_each(|name| drop(network.run(&["admin", "revoke", name]).ok()));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let folder = Folder::open(&network.path("alibi-network")).unwrap();
    let view = runtime.block_on(async { Session::open(folder).unwrap().view().await.unwrap() });

    // One log replica runs on, since one that starts now serves nobody.
    let others = ["relay-7300", "endpoint-7400", "log-7101", "log-7102", "planner-7200"];
    others.iter().for_each(|name| network.kill(name));
    network.roll_back(&replicas);
    others.iter().for_each(|name| network.start_node(name));
    network.await_gone_back();
    let (log, wait) = (view.roster.log_replicas(0), Duration::from_secs(30));
    let caller = |name| Node::caller(&Home::new(network.path(name)).identity().unwrap(), log[0].address).unwrap();
    let [ana, sacked] = runtime.block_on(async { ["ana", "sacked"].map(caller) });
    for reader in [&ana, &sacked] {
        let answers = Vec::from_iter(log.iter().map(|it| runtime.block_on(reader.call(*it, &Latest, wait)).map(drop)));
        assert!(answers.iter().all(Result::is_err), "{answers:?}");
    }
    // That is no mere silence: the one that ran on says why it refuses her, unless it has heard of her revocation.
    let running = *log.iter().find(|it| it.address.port() == 7100).unwrap();
    for reader in [&ana, &sacked] {
        let is_final = |answer: &Result<_, _>| !matches!(answer, Err(Error::TimedOut | Error::Unreachable(_)));
        let read = || runtime.block_on(reader.call(running, &Latest, wait)).map(drop);
        let answer = eventually("an answer", || Some(read()).filter(is_final).ok_or(()));
        assert!(matches!(answer, Err(Error::CutOff | Error::Denied | Error::NotReady)), "{answer:?}");
    }
    for replica in Folder::open(&network.path("alibi-network")).unwrap().network.directory_peers() {
        let answers = runtime.block_on(async {
            [
                sacked.call(replica, &GetSnapshot(1), wait).await.map(|it| it.map(drop)),
                sacked.call(replica, &GetDeltas(1), wait).await.map(|it| it.map(drop)),
                sacked
                    .call(
                        replica,
                        &Follow { after: 0, wait: false, bookmark: Default::default(), mark: Default::default() },
                        wait,
                    )
                    .await
                    .map(|it| it.map(drop)),
                sacked.call(replica, &GetLogShards, wait).await.map(|it| it.map(drop)),
                ana.call(replica, &GetLogShards, wait).await.map(|it| it.map(drop)),
            ]
        });
        assert!(answers.iter().all(|answer| matches!(answer, Ok(Err(_)) | Err(Error::NotReady))), "{answers:?}");
    }
    network
        .run(&["audit", "--home", "sacked", "--story", "harbour", "--export", "leak"])
        .fails(1, "cannot find the log");
    assert_eq!(fs::read_to_string(network.path("leak")).unwrap_or_default(), "");
}

#[test]
fn a_reporter_whose_joining_old_disks_lack_stays_enrolled_however_long_they_ran() {
    let mut network = Network::start();
    let orders = || fs::read(network.path("alibi-network/orders")).unwrap();
    let has_an_id = |seen: Seen| (!seen.orders.is_empty()).then_some(()).ok_or(());
    eventually("the folder to know the directory's history, though it has given no order", || {
        network.run(&["admin", "members"]).ok();
        let record = orders().split_off(checksummed::header(4).len());
        has_an_id(codec::decode_prefix(checksummed::take(&mut &record[..]).unwrap()).unwrap().0)
    });
    let invitation = network.invite("ana");
    let replicas = network.keep_directory_disks();
    network.run(&["join", &invitation, "--home", "ana", "--at", PLACE]).ok();
    assert!(network.run(&["admin", "members"]).ok().contains("ana: reporter"));

    network.roll_back(&replicas);
    for _ in 0..3 {
        network.kill("volunteer-0");
        network.start_volunteer(0);
        network.run(&["relay", "status", "--home", "volunteer-0", "--wait", "2"]);
    }
    network.await_gone_back();
    network.stop("directory");
    network.restore(&[network.home_of(&replicas[0]).to_str().unwrap()]);
    let members = eventually("the roster", || {
        Some(network.run(&["admin", "members"])).filter(|ran| ran.code == Some(0)).ok_or(())
    });
    assert!(members.out.contains("ana: reporter"), "{members:?}");
}

/// Nothing can change once the replicas have stopped for good, so one refusal then stands for all.
fn no_revocation_is_undone(anchors_lose_their_disks: bool) {
    let mut network = Network::start();
    network.join("ana");
    let anchors = ["relay-7300", "endpoint-7400"];
    anchors.iter().for_each(|name| network.kill(name));
    let replicas = network.keep_directory_disks();
    network.run(&["admin", "revoke", "ana"]).ok();

    let others = [network.stop("log"), network.stop("planner")].concat();
    for name in anchors.iter().filter(|_| anchors_lose_their_disks) {
        fs::remove_dir_all(network.home_of(name).join("data")).unwrap();
    }
    network.roll_back(&replicas);
    others.iter().map(String::as_str).chain(anchors).for_each(|name| network.start_node(name));
    let is_refused = || assert_ne!(network.send("ana", "harbour", "hello").code, Some(0), "her revocation is undone");
    is_refused();
    network.await_gone_back();
    is_refused();
}

#[test]
fn a_directory_on_old_disks_is_not_believed_although_no_anchor_remembers_more() {
    no_revocation_is_undone(true);
}

/// Every machine but the operator's and the witness's is as it was after an honest power cut at the time of the copies.
#[test]
fn a_directory_on_old_disks_is_not_believed_although_the_anchors_went_back_with_it() {
    no_revocation_is_undone(false);
}

#[test]
fn a_leader_that_restarts_alone_waits_for_no_anchor() {
    let mut network = Network::start();
    network.kill("relay-7300");
    let status = |network: &Network| serde_json::from_str::<Value>(&network.run(&["status", "--json"]).out).unwrap();
    let leader = |network: &Network| {
        let port = |status: Value| Some(status["groups"][0]["leader"].as_str()?.rsplit(':').next()?.to_owned());
        format!("directory-{}", eventually("a leader", || port(status(network)).ok_or(())))
    };
    // It is not always elected again.
    for _ in 0..3 {
        network.restart(&leader(&network));
        network.await_only_the_tower_missed();
    }
}

#[test]
fn after_a_power_cut_a_bureau_gives_leases_though_the_other_anchor_has_lost_its_disk_or_is_down() {
    let mut network = Network::start();
    network.join("ana");
    network.stop("directory").iter().for_each(|name| network.start_node(name));
    network.await_send();

    network.kill("relay-7300");
    fs::remove_dir_all(network.home_of("relay-7300").join("data")).unwrap();
    network.stop("directory").iter().for_each(|name| network.start_node(name));
    network.await_only_the_tower_missed();
    network.start_node("relay-7300");
    network.await_send();
}

#[test]
fn volunteers_are_called_back_after_a_restore_and_status_names_those_that_have_not() {
    let mut network = Network::start();
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    for number in 0..VOLUNTEERS {
        network.kill(&format!("volunteer-{number}"));
    }
    // The last two are new. The first stays away, and so will the last.
    let (first, last) = (0, VOLUNTEERS + 1);
    (1..=last).for_each(|number| network.start_volunteer(number));
    for new in [VOLUNTEERS, last] {
        network.await_log(&format!("volunteer-{new}"), "a surveyor has reached its port");
    }

    network.stop("directory");
    network.kill(&format!("volunteer-{last}"));
    let ports = [first, last].map(|number| UdpSocket::bind(network.address(7500 + number)).unwrap());
    network.restore(&["backup", "--group", "directory"]);
    // Left to itself, a volunteer would take 20 s or more to register again. One that is reminded does so at once.
    for port in ports {
        port.set_nonblocking(true).unwrap();
        let next = || {
            let mut bytes = [0; 2048];
            port.recv(&mut bytes).ok().map(|length| bytes[..length].to_vec())
        };
        let is_reminder = |bytes: Vec<u8>| matches!(codec::decode_prefix(&bytes), Ok((Answer::Reminder(_), _)));
        eventually("a reminder", || std::iter::from_fn(next).any(is_reminder).then_some(()).ok_or(()));
    }
    eventually("the running volunteers to register", || {
        let relays = network.run(&["admin", "relays"]).ok();
        let counts = ["listed as a volunteer", "not heard from"].map(|words| relays.matches(words).count());
        if counts == [usize::from(VOLUNTEERS) + 1, 1] { Ok(()) } else { Err(relays) }
    });
    network.run(&["status"]).fails(1, "1 volunteer relay: not registered since the restore");
    network.start_volunteer(0);
    network.survey(&ANCHORS);
    network.await_status("7 volunteer relays");
    network.prove("ana", "harbour", "through restarted relays");
}

#[test]
fn an_answer_that_came_too_soon_while_the_directory_was_down_outlasts_every_anchors_restart() {
    let (mut network, switch) = with_mast();
    network.start_node("relay-7301");
    network.await_status("2 landmarks");
    let replicas = network.stop("directory");
    switch.delay(MAST, 0);
    network.await_log("relay-7301", "came too soon");
    switch.delay(MAST, FROM_WARSAW_MS);
    let has_noted = |name: &&str| network.home_of(name).join("data/conflicts-1").exists();
    eventually("a note of it", || ["relay-7300", "relay-7301", "endpoint-7400"].into_iter().find(has_noted).ok_or(()));
    ["relay-7300", "relay-7301", "endpoint-7400"].iter().for_each(|name| network.restart(name));
    replicas.iter().for_each(|name| network.start_node(name));
    eventually("the mast is stopped", || {
        let status = network.run(&["status"]).out;
        let is_it = |line: &str| line.contains("landmark mast") && line.contains("stopped, by timings");
        status.lines().any(is_it).then_some(()).ok_or(status.clone())
    });
}

#[test]
fn a_revoked_landmark_is_no_volunteer_to_a_directory_that_was_restored_from_before_its_enrolment() {
    let mut network = Network::start();
    network.run(&["admin", "backup", "backup"]).ok();
    network.add_landmark("mast", MAST, PLACE);
    network.start_node("relay-7301");
    network.await_status("2 landmarks");
    let members = network.run(&["admin", "members"]).ok();
    let key = &members.lines().find(|line| line.contains("mast: ")).unwrap()[..12];
    network.signal("relay-7301", Signal::STOP);
    network.copy(&network.home_of("relay-7301"), "its-host");
    network.run(&["admin", "revoke", "mast"]).ok();

    network.stop("directory");
    network.restore(&["backup", "--group", "directory"]);
    network.survey(&ANCHORS);
    network.await_status("1 landmark");
    network.signal("relay-7301", Signal::CONT);
    network.await_log("relay-7301", "does not allow this key");
    // It registers as it starts, and so before a volunteer that starts later is reached.
    network.kill("relay-7301");
    // The revocation took its home away, and it may have left a note in that place since.
    fs::remove_dir_all(network.home_of("relay-7301")).ok();
    fs::rename(network.path("its-host"), network.home_of("relay-7301")).unwrap();
    network.start_node("relay-7301");
    eventually("its start", || {
        (network.log_of("relay-7301").matches("is listening").count() == 2).then_some(()).ok_or(())
    });
    network.start_volunteer(VOLUNTEERS);
    network.await_log(&format!("volunteer-{VOLUNTEERS}"), "a surveyor has reached its port");
    let relays = network.run(&["admin", "relays"]).ok();
    assert!(!relays.lines().any(|line| line.contains(key) && line.contains("volunteer")), "{relays}");
}
