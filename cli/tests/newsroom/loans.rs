//! Her commands, while her app runs.

use std::net::{TcpListener, UdpSocket};
use std::process::Command;

use alibi_base::{Identity, files};
use alibi_protocol::{Contacts, Invitation};
use rustix::process::Signal;
use serde_json::Value;

use crate::browser::Running;
use crate::common::{LOG_PORTS, Ran, eventually, own_ip};
use crate::{Newsroom, STORY};

/// A place that ana forbids.
const SAMOA: &str = "-13.83,-171.76";

#[test]
fn commands_beside_the_app_go_on_their_own_terms_and_each_gets_its_count() {
    let room = Newsroom::start();
    let app = start_app(&room);
    let succeed = |line: &str| room.succeed(&format!("{line} --home ana"));
    let send = |options: &str| succeed(&format!("send note {options}"))["receipt"].as_str().unwrap().to_owned();
    let (by_story, by_policy) = (send("--story two"), send("--story one --never NZ"));
    room.run_until("send note --home ana --story one --never FR", |ran| ran.err.contains("nothing was sent"));

    let id =
        room.until(&format!("post --home ana --story {STORY} -m one"), |_| true)["item"].as_str().unwrap().to_owned();
    room.seal("-m two");
    assert_eq!(room.tend_outbox().len(), 2);
    assert_eq!(room.fetch_all("edna").len(), 2);
    room.run_until(&format!("desk reply --home edna {id} thanks"), |ran| ran.code == Some(0));
    assert_eq!(succeed("replies")["replies"][0]["reply"]["message"], "thanks");

    send("--story one");
    drop(app);
    room.network.add_editor("chief");
    room.run_until("audit --home chief --story one --story two --export all.jsonl", |ran| {
        ran.out.contains("Proved") && !ran.out.contains("no closing count")
    });
    let receipts = std::fs::read_to_string(room.path("all.jsonl")).unwrap();
    let receipt = |id: &str| {
        receipts.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()).find(|it| it["id"] == id).unwrap()
    };
    assert_eq!(receipt(&by_story)["story"], "two");
    assert_eq!(receipt(&by_policy)["regions"]["never"], serde_json::json!(["NZ"]));
}

#[test]
fn an_item_goes_once_she_agrees_to_start_anywhere() {
    let room = Newsroom::start();
    let path = room.path("ana/contacts.toml");
    let mut contacts: toml::Table = files::read_toml(&path).unwrap();
    let samoa = toml::Value::try_from(SAMOA.parse::<alibi_proof::Point>().unwrap()).unwrap();
    contacts["volunteers"].as_array_mut().unwrap().iter_mut().for_each(|relay| relay[1] = samoa.clone());
    files::write_toml(&path, &contacts).unwrap();
    room.seal("-m one");
    room.run("doctor --home ana").fails(1, "--start-anywhere");
    room.run("settings --home ana --start-anywhere").ok();
    assert_eq!(room.tend_outbox().len(), 1);
}

#[test]
fn a_new_invitation_with_only_forbidden_relays_gets_her_back_once_she_forgets_her_own() {
    let room = Newsroom::start();
    room.run("settings --home ana --start-anywhere").ok();
    let path = room.path("ana/contacts.toml");
    let mut stored: toml::Table = files::read_toml(&path).unwrap();
    let mut forbidden: Contacts = files::read_toml(&path).unwrap();
    let mut gone = forbidden.volunteers.clone();
    gone.iter_mut().for_each(|(relay, _)| {
        relay.key = Identity::generate().public();
        relay.address.set_port(9);
    });
    stored["volunteers"] = toml::Value::try_from(gone).unwrap();
    files::write_toml(&path, &stored).unwrap();
    forbidden.volunteers.iter_mut().for_each(|relay| relay.1 = SAMOA.parse().unwrap());
    let network = files::read_toml(&room.path("ana/network.toml")).unwrap();
    let join = format!("join {} --home ana", Invitation::new(&Identity::generate(), network, forbidden));

    room.run(&join).fails(1, "--start-anywhere");
    room.run(&format!("{join} --start-anywhere")).fails(1, "--forget-relays");
    room.run(&format!("{join} --forget-relays")).ok();
    room.succeed("send note --home ana");
}

#[test]
fn a_join_that_begins_with_her_link_down_shows_no_forbidden_relay_her_address() {
    let (room, link) = (Newsroom::start(), crate::link::Link::start());
    let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut forbidden: Contacts = files::read_toml(&room.path("ana/contacts.toml")).unwrap();
    for (peer, place) in &mut forbidden.volunteers {
        (peer.key, peer.address) = (Identity::generate().public(), relay.local_addr().unwrap());
        *place = SAMOA.parse().unwrap();
    }
    let network = files::read_toml(&room.path("ana/network.toml")).unwrap();
    let invitation = Invitation::new(&Identity::generate(), network, forbidden).to_string();
    link.cut(true);
    link.mend_for(relay.local_addr().unwrap());
    link.attach(&mut room.network.command(&["join", &invitation, "--home", "ana", "--start-anywhere"]))
        .output()
        .unwrap();
    relay.set_nonblocking(true).unwrap();
    assert!(relay.recv(&mut [0; 2048]).is_err());
}

#[test]
fn a_join_shows_her_key_to_no_bureau_that_she_forbids() {
    let room = Newsroom::start();
    let mut invitation: Invitation = room.network.invite("bea").parse().unwrap();
    invitation.contacts.bureaus.iter_mut().for_each(|bureau| bureau.place.centre = SAMOA.parse().unwrap());
    // Or a volunteer's sign would tell her where the bureau truly is.
    invitation.contacts.snapshot = u32::MAX.into();
    room.run(&format!("join {invitation} --home bea --never WS")).fails(1, "the bureau is in WS");
    room.run(&format!("join {invitation} --home bea --never TO")).ok();
}

#[test]
fn the_app_lends_by_her_home_as_it_is_now() {
    let room = Newsroom::start();
    let (path, stranger) = (room.path("ana/network.toml"), Identity::generate().public());
    let present: alibi_records::Network = files::read_toml(&path).unwrap();
    let outdated = alibi_records::Network { snapshot_keys: vec![stranger], ..present.clone() };
    files::write_toml(&path, &outdated).unwrap();
    let _app = start_app(&room);
    files::write_toml(&path, &present).unwrap();
    room.succeed("send note --home ana");
}

#[test]
fn a_command_does_without_an_app_that_is_stopped() {
    let room = Newsroom::start();
    let mut app = Running::start(&mut room.network.command(&["app", "--home", "ana", "--no-browser"]));
    app.url();
    rustix::process::kill_process(rustix::process::Pid::from_child(&app.child), Signal::STOP).unwrap();
    room.succeed("send note --home ana");
}

#[test]
fn a_damaged_ledger_is_told_of_although_it_is_the_app_that_finds_it() {
    let room = Newsroom::start();
    let _app = start_app(&room);
    std::fs::create_dir_all(room.path("ana/data")).unwrap();
    std::fs::write(room.path("ana/data/0123.commits"), [0; 100]).unwrap();
    for command in ["send note", "doctor"] {
        let ran = room.run(&format!("{command} --home ana"));
        assert!(format!("{}{}", ran.out, ran.err).contains("0123.commits is damaged"), "{ran:?}");
    }
}

fn start_app(room: &Newsroom) -> Running {
    let mut app = Running::start(&mut room.network.command(&["app", "--home", "ana", "--no-browser"]));
    app.url();
    app
}

/// Starts a command, and again if a stall ends it, until it has got as far as is wanted.
fn start_until<T>(room: &Newsroom, words: &[&str], sign: impl Fn(&Running) -> Option<T>) -> (Running, T) {
    let mut running = Running::start(&mut room.network.command(words));
    let seen = eventually(words[0], || {
        if running.child.try_wait().unwrap().is_some() {
            running = Running::start(&mut room.network.command(words));
        }
        sign(&running).ok_or(())
    });
    (running, seen)
}

fn kill(mut program: Running) {
    program.child.kill().and_then(|()| program.child.wait()).unwrap();
}

fn is_closed(audit: &Ran) -> bool {
    audit.out.contains("Proved") && !audit.out.contains("closing count")
}

#[test]
fn a_send_that_exited_0_has_its_count_although_the_app_is_then_killed() {
    let room = Newsroom::start();
    room.network.add_editor("chief");
    for story in 0..4 {
        let app = start_app(&room);
        let send = || room.succeed(&format!("send note --home ana --story s{story}"));
        (0..=story / 2).for_each(|_| drop(send()));
        kill(app);
        // Her next command sends it, and so does her next app.
        let _next = if story % 2 == 0 { Ok(room.succeed("send note --home ana")) } else { Err(start_app(&room)) };
        room.run_until(&format!("audit --home chief --story s{story}"), is_closed);
    }
}

#[test]
fn no_count_hides_a_send_that_was_in_flight_when_the_app_was_killed_even_if_her_home_is_put_back() {
    let mute = TcpListener::bind((own_ip(), 0)).unwrap();
    let services = format!("services.mute.address = '{}'", mute.local_addr().unwrap());
    let room = Newsroom::with_services(&services);
    let app = start_app(&room);
    room.succeed(&format!("send note --home ana --story {STORY}"));
    assert!(Command::new("cp").arg("-a").args(["ana", "copy"].map(|it| room.path(it))).status().unwrap().success());
    mute.set_nonblocking(true).unwrap();
    let send = ["send", "second", "--home", "ana", "--story", STORY, "--service", "mute"];
    let (sending, _arrived) = start_until(&room, &send, |_| mute.accept().ok());
    [sending, app].into_iter().for_each(kill);

    std::fs::remove_dir_all(room.path("ana")).unwrap();
    std::fs::rename(room.path("copy"), room.path("ana")).unwrap();
    room.succeed("send note --home ana");
    let audit = room.run_until(&format!("audit --home edna --story {STORY}"), |ran| ran.out.contains("Proved"));
    audit.fails(1, "no closing count");
}

fn kill_a_file_as_its_session_opens(room: &Newsroom) {
    std::fs::write(room.path("note"), "news").unwrap();
    let signal_log = |signal| LOG_PORTS.map(|port| room.network.signal(&format!("log-{port}"), signal));
    signal_log(Signal::STOP);
    let send = ["send-file", "note", "--home", "ana", "--story", STORY];
    let (sending, _) = start_until(room, &send, |sending| {
        let open = std::fs::read_dir(format!("/proc/{}/fd", sending.child.id())).ok()?.flatten();
        let mut files = open.filter_map(|it| it.path().read_link().ok());
        // The count is written in the turn in which the opening leaves.
        files.find(|file| {
            file.parent() == Some("/dev/shm".as_ref()) && file.metadata().is_ok_and(|it| it.is_file() && it.len() > 0)
        })
    });
    kill(sending);
    signal_log(Signal::CONT);
}

#[test]
fn a_file_that_is_killed_as_its_session_opens_gets_its_count_from_her_next_app() {
    let room = Newsroom::start();
    kill_a_file_as_its_session_opens(&room);
    let _app = start_app(&room);
    room.until(&format!("audit --home edna --story {STORY}"), |told| {
        told["report"]["sessions"].as_u64() > Some(0) && told["report"]["faults"]["unclosed"].is_null()
    });
}

#[test]
fn the_app_hands_in_a_killed_sessions_count_by_no_relay_that_she_has_forbidden_since() {
    let (room, link) = (Newsroom::start(), crate::link::Link::start());
    kill_a_file_as_its_session_opens(&room);
    room.run("settings --home ana --never FR").ok();
    link.cut(true);
    let mut app = Running::start(link.attach(&mut room.network.command(&["app", "--home", "ana", "--no-browser"])));
    app.url();
    // It ends only once it has tried.
    rustix::process::kill_process(rustix::process::Pid::from_child(&app.child), Signal::INT).unwrap();
    app.child.wait().unwrap();
    assert_eq!(link.lost(), 0);
}

#[test]
fn a_file_that_is_killed_as_its_session_opens_gets_its_count_from_her_next_command() {
    let room = Newsroom::start();
    kill_a_file_as_its_session_opens(&room);
    room.succeed(&format!("send note --home ana --story {STORY}"));
    room.until(&format!("audit --home edna --story {STORY}"), |told| told["report"]["sessions"].as_u64() > Some(1));
    room.run_until(&format!("audit --home edna --story {STORY}"), is_closed);
}

#[test]
fn the_outbox_can_be_changed_while_another_program_holds_its_items() {
    let room = Newsroom::start();
    let _app = start_app(&room);
    let outbox = room.path("ana/outbox");
    let held = || {
        // No upload can end, so whoever begins one holds its item.
        room.network.signal("inbox", Signal::STOP);
        let id = room.seal("-m one");
        let folder = std::fs::File::open(outbox.join(&id)).unwrap();
        eventually("the app has it", || folder.try_lock().map(|()| folder.unlock()).err().ok_or(()));
        id
    };
    // A stall can fail the sending that follows the change.
    eventually("a change of bureau exits 0", || {
        let (id, redirect) = (held(), ["outbox", "--home", "ana", "--resume", "--bureau", "any"]);
        let mut redirecting = Running::start(&mut room.network.command(&redirect));
        let entry = outbox.join(&id).join("entry.toml");
        let is_redirected = || std::fs::read_to_string(&entry).unwrap().contains("bureau = \"any\"");
        eventually("it is redirected", || is_redirected().then_some(()).ok_or(()));
        room.network.signal("inbox", Signal::CONT);
        let status = redirecting.child.wait().unwrap();
        room.run(&format!("outbox --home ana --remove {id}")).ok();
        status.success().then_some(()).ok_or(status)
    });
    room.run(&format!("outbox --home ana --remove {}", held())).ok();
    room.network.signal("inbox", Signal::CONT);
    let second = room.seal("-m two");
    assert_eq!(room.tend_outbox(), [&*second]);
    assert!(room.run("outbox --home ana --list").ok().contains("as last judged"));
}

/// A home that has moved finds no standing count, as after a restart of the machine.
#[test]
fn a_send_that_exited_0_beside_the_app_has_its_count_after_her_machine_restarts() {
    let (room, mut stories) = (Newsroom::start(), 0..);
    room.network.add_editor("chief");
    let app = start_app(&room);
    eventually("a send in a new session", || {
        let ran = room.run(&format!("send note --home ana --story s{}", stories.next().unwrap()));
        (ran.code == Some(0)).then_some(()).ok_or(ran)
    });
    kill(app);
    std::fs::rename(room.path("ana"), room.path("restarted")).unwrap();
    room.succeed("doctor --home restarted");
    let told = room.until("audit --home chief", |told| told["error"].is_null());
    assert!(told["report"]["faults"]["unclosed"].is_null(), "{told}");
}

/// Nobody can know how many round trips it made.
#[test]
fn a_file_that_her_machines_restart_cut_short_fails_its_story_unless_that_is_tolerated() {
    let room = Newsroom::start();
    kill_a_file_as_its_session_opens(&room);
    std::fs::rename(room.path("ana"), room.path("restarted")).unwrap();
    room.succeed(&format!("send note --home restarted --story {STORY}"));
    let told =
        room.until(&format!("audit --home edna --story {STORY}"), |told| told["report"]["sessions"].as_u64() > Some(1));
    assert!(told["report"]["faults"]["unclosed"]["count"] == 1 && told["report"]["cut"]["count"] == 1, "{told}");
    for tolerance in ["--tolerate cut=1,", "--accept-proved-content --tolerate "] {
        let audit = format!("audit --home edna --story {STORY} --bundle cut.bundle {tolerance}long=9,lost=9,narrow=9");
        assert!(room.run(&audit).ok().contains("1 of its sessions cut short"));
        let verified = room.run("verify cut.bundle --network edna/network.toml").ok();
        assert!(verified.contains("passed only within a tolerance") && verified.contains("no closing count"));
    }
}
