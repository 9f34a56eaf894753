//! Several commands in one reporter's home, as docs/reporters.md allows.

mod common;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use alibi_base::Home;
use alibi_client::{Client, NoReply, Refusal, Reporter, Settings};
use alibi_protocol::service::Request;
use common::{DIRECTORY_PORTS, FAR, LOG_PORTS, Network, PLACE, Ran, VOLUNTEERS, eventually};
use rustix::process::{Pid, Signal, kill_process};

fn ana(network: &Network, arguments: &[&str]) -> Ran {
    network.run(&[arguments, &["--home", "ana"]].concat())
}

#[test]
fn what_one_command_knows_of_her_home_a_running_one_heeds_at_once() {
    let (mut network, runtime) = (Network::start(), tokio::runtime::Runtime::new().unwrap());
    network.join("ana");
    network.add_editor("editor");
    let reporter = Reporter::open(Home::new(network.path("ana"))).unwrap();
    let profile = reporter.profile(Settings::default(), Some("running".into())).unwrap();
    let running = Client::start(&reporter, profile).unwrap();
    runtime.block_on(running.ready()).unwrap();
    let refusal = || {
        let trip = running.round_trip(Request::Message { service: "echo".into(), body: b"hello".to_vec() });
        runtime.block_on(trip.reply).unwrap().err()
    };

    network.start_volunteer(VOLUNTEERS);
    network.await_status(&format!("{} volunteer relays", VOLUNTEERS + 1));
    network.prove("ana", "beside", "hello");
    assert_eq!(refusal(), None);

    // It measures afresh when she says so, and her next message waits for that.
    let mut status = running.status();
    status.mark_unchanged();
    assert!(ana(&network, &["confirm"]).ok().contains("Circuit:  ready"));
    eventually("it has a new circuit", || status.has_changed().unwrap().then_some(()).ok_or(()));
    assert_eq!(refusal(), None);
    runtime.block_on(running.close(Duration::from_secs(30))).unwrap();

    let least_snapshot = |story: &str| {
        network.run(&["audit", "--home", "editor", "--story", story, "--export", story]);
        let export = fs::read_to_string(network.path(story)).unwrap();
        let receipts = export.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        receipts.filter_map(|receipt| receipt["snapshot"]["number"].as_u64()).min().unwrap()
    };
    assert!(least_snapshot("running") >= least_snapshot("beside"));

    for count in 1..=10 {
        let (count, never) = (count.to_string(), ["TO", FAR][count % 2]);
        std::thread::scope(|scope| {
            scope.spawn(|| ana(&network, &["settings", "--never", never]).ok());
            ana(&network, &["settings", "--max-unproved", &count]).ok();
        });
        let saved = Reporter::open(reporter.home.clone()).unwrap().settings;
        assert_eq!(saved.max_unproved, count.parse().ok());
        assert_eq!(saved.policy, Some(alibi_proof::Policy::new([never.parse().unwrap()], false)));
    }
}

#[test]
fn she_can_join_again_in_her_own_home_but_a_revoked_key_cannot() {
    let mut network = Network::start();
    let [invitation, another] = ["Ana", "Ana again"].map(|name| network.invite(name));
    let join = ["join", &invitation, "--at", PLACE, "--never", FAR];
    network.run(&["admin", "backup", "backup"]).ok();

    // It is cut short at its last step but one.
    fs::create_dir_all(network.path("ana/town.toml")).unwrap();
    ana(&network, &join).fails(1, "town.toml");
    fs::remove_dir(network.path("ana/town.toml")).unwrap();
    let joined = ana(&network, &join).ok();
    network.prove("ana", "harbour", "hello");

    // The directory is restored from before she joined, and no witness remembers her. Joining needs no survey.
    DIRECTORY_PORTS.iter().for_each(|port| network.kill(&format!("directory-{port}")));
    network.kill(common::WITNESS);
    let told = network.run(&["admin", "found-witnesses"]).ok();
    network.start_listed(&told);
    let told = network.run(&["admin", "restore", "backup", "--group", "directory"]).ok();
    network.start_listed(&told);
    network.confirm_members();
    network.kill("endpoint-7400");
    network.start_node("endpoint-7400");
    let again = eventually("she joins again", || match ana(&network, &["join", &invitation]) {
        Ran { code: Some(0), out, .. } => Ok(out),
        other => Err(other),
    });
    assert_eq!(again.lines().next(), joined.lines().next());
    assert_eq!(Reporter::open(Home::new(network.path("ana"))).unwrap().settings.policy.iter().count(), 1);

    network.run(&["admin", "revoke", "Ana"]).ok();
    eventually("her key is turned away", || match ana(&network, &["join", &another]) {
        Ran { code: Some(2), err, .. } if err.contains("not enrolled") => Ok(()),
        other => Err(other),
    });
    network.run(&["join", &another, "--home", "new"]).ok();
}

#[test]
fn she_finds_her_way_back_when_the_hosts_that_she_knew_have_moved() {
    let mut network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    let invited = Reporter::open(Home::new(network.path("ana"))).unwrap().contacts;
    // Her invitation names an instance that has been replaced since.
    let contacts = network.path("ana/contacts.toml");
    fs::write(&contacts, fs::read_to_string(&contacts).unwrap().replace(":7400", ":7499")).unwrap();
    for number in 0..VOLUNTEERS {
        let (name, listen) = (format!("volunteer-{number}"), network.address(7600 + number));
        network.kill(&name);
        network.spawn(&name, &["relay", "--home", &name, "--listen", &listen]);
    }
    let reporter = Reporter::open(Home::new(network.path("ana"))).unwrap();
    eventually("the landmark names the new addresses", || {
        let told = alibi_client::find_hosts(&invited, None, &(&reporter.network).into()).unwrap();
        told.volunteers.iter().all(|(it, _)| it.address.port() >= 7600).then_some(()).ok_or(told)
    });
    let policy = alibi_proof::Policy::new(["FR".parse().unwrap()], false);
    let never_there = alibi_client::Hiding { policy, yields: false };
    let hidden = alibi_client::find_hosts(&invited, Some(&never_there), &(&reporter.network).into());
    assert!(hidden.unwrap_err().to_string().contains("a region that you forbid"));
    let unsigned = alibi_client::find_hosts(&invited, None, &Default::default()).unwrap_err();
    assert_eq!(unsigned.downcast_ref(), Some(&alibi_client::Refusal::UnknownSigner));
    let ledgers =
        || fs::read_dir(network.path("ana/data")).unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_file());
    let older = Vec::from_iter(ledgers().map(|path| (fs::read(&path).unwrap(), path)));
    reporter.find_hosts(None).unwrap();
    // A proxy that has run all along writes its ledger last.
    older.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    network.prove("ana", "harbour", "hello");

    // She knows of no instance that is left.
    fs::remove_dir_all(network.path("ana/data")).unwrap();
    assert!(ana(&network, &["join", &network.invite("Ana again")]).ok().contains("keeps its key"));
    network.prove("ana", "harbour", "hello");
    ana(&network, &["doctor", "--service", "echo", "--bureau", "nowhere"]).fails(2, "there are: paris");
}

#[test]
fn joining_again_keeps_the_settings_that_were_saved_meanwhile() {
    let network = Network::start();
    network.join("ana");
    let (home, invitation) = (Home::new(network.path("ana")), network.invite("Ana again").parse().unwrap());
    let change = |saved: &Settings| Ok(Settings { stop_after: Some(7), ..saved.clone() });
    let meanwhile = |_: &Reporter| {
        ana(&network, &["settings", "--never", "TO"]).ok();
        Ok(())
    };
    alibi_client::join_with(home.clone(), None, &invitation, change, meanwhile).unwrap();
    let Settings { policy, stop_after, .. } = Reporter::open(home).unwrap().settings;
    assert_eq!((policy, stop_after), (Some(alibi_proof::Policy::new(["TO".parse().unwrap()], false)), Some(7)));
}

#[test]
fn nohup_is_heeded_and_so_is_ctrl_c_while_a_landmark_is_asked() {
    let mut network = Network::start();
    ["ana", "bo"].iter().for_each(|name| network.join(name));
    let (listen, mut nohup) = (network.address(1080), Command::new("nohup"));
    nohup.arg(&network.program).args(["proxy", "--listen", &listen, "--home"]).arg(network.path("bo"));
    let mut proxy = nohup.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(proxy.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("Listening")));
    kill_process(Pid::from_child(&proxy), Signal::HUP).unwrap();
    network.prove("ana", "harbour", "hello");
    let outlived_hangup = proxy.try_wait().unwrap().is_none();
    kill_process(Pid::from_child(&proxy), Signal::TERM).ok();
    assert!(proxy.wait().unwrap().success() && outlived_hangup);

    // With no volunteer in her home she turns to the landmark at once, and that is silent.
    let mut contacts: toml::Table = alibi_base::files::read_toml(&network.path("ana/contacts.toml")).unwrap();
    contacts["volunteers"] = toml::Value::Array(Vec::new());
    fs::write(network.path("ana/contacts.toml"), contacts.to_string()).unwrap();
    fs::remove_dir_all(network.path("ana/data")).unwrap();
    network.names().iter().for_each(|name| network.kill(name));
    let landmark = UdpSocket::bind(network.address(7300)).unwrap();
    landmark.set_nonblocking(true).unwrap();
    let mut send = network.command(&["send", "--home", "ana", "--via-landmark", "hello"]);
    let send = send.stderr(Stdio::piped()).spawn().unwrap();
    eventually("she calls the landmark", || landmark.recv(&mut [0]));
    kill_process(Pid::from_child(&send), Signal::INT).unwrap();
    Ran::from(send.wait_with_output().unwrap()).fails(1, "nothing was sent: interrupted");
}

#[test]
fn an_http_proxy_that_is_empty_or_not_found_stops_no_command_that_can_do_without_it() {
    let network = Network::start();
    network.join("ana");
    let run = |proxy, arguments: &[&str]| -> Ran {
        let mut command = network.command(&[arguments, &["--home", "ana"]].concat());
        command.env("ALIBI_HTTP_PROXY", proxy).output().unwrap().into()
    };
    // No name has an empty label, so no server is asked.
    for proxy in ["", "no..such:3128"] {
        run(proxy, &["outbox", "--list"]).ok();
        eventually("a send", || match run(proxy, &["send", "--service", "echo", "hello"]) {
            ran if ran.code == Some(0) => Ok(()),
            other => Err(other),
        });
    }
    run("portless", &["send", "hello"]).fails(2, "HOST:PORT");
}

#[test]
fn the_doctor_names_a_log_that_is_down() {
    let mut network = Network::start();
    network.join("ana");
    ana(&network, &["doctor", "--service", "echo"]).ok();
    LOG_PORTS.iter().for_each(|port| network.kill(&format!("log-{port}")));
    // A trial's outcome stands for a moment.
    std::thread::sleep(Duration::from_millis(300));
    ana(&network, &["doctor", "--service", "echo"]).fails(1, "Problem:  nothing is sent until the log");
}

#[test]
fn a_landmark_brings_her_back_when_every_instance_that_she_knew_was_replaced() {
    let network = Network::start();
    network.join("ana");
    let contacts = network.path("ana/contacts.toml");
    fs::write(&contacts, fs::read_to_string(&contacts).unwrap().replace(":7400", ":7499")).unwrap();
    let sent = ana(&network, &["send", "--service", "echo", "--via-landmark", "hello"]);
    assert!(!sent.err.contains("the bureau does not"), "{sent:?}");
    sent.ok();
}

#[test]
fn whatever_the_library_has_called_proved_gets_a_receipt_if_its_program_is_killed() {
    let (mut network, runtime) = (Network::start(), tokio::runtime::Runtime::new().unwrap());
    network.join("ana");
    network.add_editor("editor");
    let reporter = Reporter::open(Home::new(network.path("ana"))).unwrap();
    let profile = reporter.profile(Settings::default(), Some("harbour".into())).unwrap();
    let client = Client::start(&reporter, profile).unwrap();
    let message = || client.round_trip(Request::Message { service: "echo".into(), body: b"hello".to_vec() });
    let (_, first) = runtime.block_on(message().saved).unwrap();

    // She sends on without waiting, so her claims gather. None can reach the log before the copy is made.
    let logs = LOG_PORTS.map(|port| format!("log-{port}"));
    logs.iter().for_each(|name| network.kill(name));
    let trips = Vec::from_iter((0..5).map(|_| message()).inspect(|_| std::thread::sleep(Duration::from_millis(30))));
    let verdicts = trips.into_iter().map(|trip| runtime.block_on(trip.verdict).unwrap().0);
    let proved = verdicts.filter(|verdict| verdict.is_proved()).count();
    assert!(
        Command::new("cp").arg("-r").args(["ana", "killed"].map(|it| network.path(it))).status().unwrap().success()
    );
    // The bureau would go on offering the log whatever it has had from her, and only the copy may bring it.
    network.kill("endpoint-7400");
    runtime.block_on(client.close(Duration::ZERO)).unwrap_err();

    network.start_node("endpoint-7400");
    logs.iter().for_each(|name| network.start_node(name));
    eventually("her claims are saved", || match network.run(&["doctor", "--service", "echo", "--home", "killed"]) {
        Ran { code: Some(0), .. } => Ok(()),
        other => Err(other),
    });
    network.run(&["audit", "--home", "editor", "--story", "harbour", "--export", "all"]).fails(1, "no closing count");
    let saved = fs::read_to_string(network.path("all")).unwrap().matches(r#""verdict":"proved""#).count();
    assert!(proved > 0 && saved == proved + usize::from(first.is_proved()), "{saved} of {proved}");
}

#[test]
fn a_second_join_waits_for_the_first_and_leaves_its_key_and_place() {
    let network = Network::start();
    let (home, invitation) = (Home::new(network.path("ana")), network.invite("Ana"));
    let join = ["join", &invitation, "--at", PLACE, "--never", FAR];
    std::thread::scope(|scope| {
        let mut second = None;
        let meanwhile = |_: &Reporter| {
            second = Some(scope.spawn(|| ana(&network, &join)));
            std::thread::sleep(Duration::from_secs(2));
            Ok(())
        };
        let change = |saved: &Settings| Ok(saved.clone());
        let first =
            alibi_client::join_with(home.clone(), None, &invitation.parse().unwrap(), change, meanwhile).unwrap();
        second.unwrap().join().unwrap().fails(2, "you have joined with this invitation");
        assert_eq!(home.identity().unwrap().public(), first.identity.public());
        assert!(first.town().unwrap().is_none());
    });
}

#[test]
fn nothing_leaves_once_the_flag_of_a_signal_is_set() {
    let (network, runtime) = (Network::start(), tokio::runtime::Runtime::new().unwrap());
    network.join("ana");
    let reporter = Reporter::open(Home::new(network.path("ana"))).unwrap();
    let client = Client::start(&reporter, reporter.profile(Settings::default(), None).unwrap()).unwrap();
    let message = || client.round_trip(Request::Message { service: "echo".into(), body: b"hello".to_vec() });
    let flag = Arc::new(AtomicBool::new(false));
    client.hush_when(flag.clone());
    runtime.block_on(message().reply).unwrap().unwrap();
    flag.store(true, Ordering::SeqCst);
    assert_eq!(runtime.block_on(message().reply).unwrap().err(), Some(NoReply::Refused(Refusal::Closed)));
}

#[test]
fn the_doctor_tells_of_unsaved_receipts_that_a_stopped_command_holds() {
    let (mut network, runtime) = (Network::start(), tokio::runtime::Runtime::new().unwrap());
    network.join("ana");
    let reporter = Reporter::open(Home::new(network.path("ana"))).unwrap();
    let client = Client::start(&reporter, reporter.profile(Settings::default(), None).unwrap()).unwrap();
    let message = || client.round_trip(Request::Message { service: "echo".into(), body: b"hello".to_vec() });
    runtime.block_on(message().saved).unwrap();
    let logs = LOG_PORTS.map(|port| format!("log-{port}"));
    logs.iter().for_each(|name| network.kill(name));
    runtime.block_on(message().reply).unwrap().unwrap();
    runtime.block_on(client.close(Duration::ZERO)).unwrap_err();

    // A stopped command is a lock on its ledger, and nothing more.
    let files = fs::read_dir(network.path("ana/data")).unwrap().map(|entry| fs::File::open(entry.unwrap().path()));
    let held = Vec::from_iter(files.map(Result::unwrap).inspect(|file| file.lock().unwrap()));
    logs.iter().for_each(|name| network.start_node(name));
    eventually("she is ready", || {
        Some(ana(&network, &["doctor", "--service", "echo"])).filter(|ran| ran.out.contains("ready")).ok_or(())
    })
    .fails(1, "another command holds them");
    drop(held);
    ana(&network, &["doctor", "--service", "echo"]).ok();
}

#[test]
fn joining_leaves_an_editors_home_alone_and_hides_from_what_her_saved_policy_forbids() {
    let mut network = Network::start();
    network.add_editor("edna");
    let invitation = network.invite("ana");
    let refusal = |words: &[&str]| {
        let is_silence = |ran: &Ran| ran.err.contains("try another") || ran.err.contains("try again");
        eventually("a refusal", || Some(network.run(words)).filter(|ran| !is_silence(ran)).ok_or(()))
    };
    refusal(&["join", &invitation, "--home", "edna"]).fails(2, "such as an editor's");

    eventually("she has joined", || {
        Some(ana(&network, &["join", &invitation])).filter(|ran| ran.code == Some(0)).ok_or(())
    });
    ana(&network, &["settings", "--never", "FR"]).ok();
    // Its volunteers are gone, and seem to be outside France, where the landmark is.
    let mut later: alibi_protocol::Invitation = network.invite("Ana again").parse().unwrap();
    later.contacts.volunteers.iter_mut().for_each(|(_, place)| *place = "52.5,13.4".parse().unwrap());
    (0..VOLUNTEERS).for_each(|number| network.kill(&format!("volunteer-{number}")));
    ana(&network, &["join", &later.to_string(), "--via-landmark"])
        .fails(1, "every landmark that you know is in a region");
}
