//! The default inbox, with one folder, behind a real endpoint.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;

use alibi_inbox::Name;
use alibi_protocol::service::INBOX_IS_WELL;

use crate::common::{Network, Ran, eventually, own_ip};
use crate::{PORT, copy, lose};

struct Bureau {
    network: Network,
    address: String,
}

impl Bureau {
    fn new() -> Self {
        let address = format!("{}:{PORT}", own_ip());
        Self { network: Network::with_services(&format!("services.inbox.address = {address:?}")), address }
    }

    fn start_inbox(&mut self, options: &[&str]) {
        self.network.spawn("inbox", &[&["inbox", "--folder", "inbox", "--listen", &self.address], options].concat());
        eventually("the inbox listens", || TcpStream::connect(&self.address));
    }

    /// Returns the item's name.
    fn store(&self, command: &str, what: &str) -> String {
        let ran = self.network.run(&[command, what, "--home", "ana"]);
        let (_, rest) = ran.out.split_once("Stored as ").unwrap_or_else(|| panic!("{ran:?}"));
        Name::at(rest.split([',', '\n']).next().unwrap()).unwrap().to_string()
    }

    /// It must never find all well meanwhile.
    #[track_caller]
    fn await_problem(&self, words: &str) {
        eventually(words, || {
            let ran = self.network.run(&["status", "--json"]);
            assert_eq!(ran.code, Some(1), "{ran:?}");
            ran.out.contains(words).then_some(()).ok_or(ran)
        });
    }

    fn lost(&self, options: &[&str]) -> Ran {
        let home = self.network.home_of("endpoint-7400");
        self.network.run(&[&["inbox", "lost", "--home", home.to_str().unwrap()], options].concat())
    }
}

#[test]
fn status_fails_for_a_folder_that_is_older_or_empty_until_it_is_restored_or_the_loss_is_accepted() {
    let mut bureau = Bureau::new();
    bureau.start_inbox(&[]);
    bureau.network.join("ana");
    let taken = bureau.store("send", "first");
    bureau.network.run(&["inbox", "remove", "--folder", "inbox", &taken]).ok();
    let second = bureau.store("send", "second");
    bureau.network.await_status("");
    bureau.network.run(&["inbox", "backup", "--folder", "inbox", "--to", "backup"]).ok();
    copy(&bureau.network, "inbox", "old");
    let file = bureau.store("send-file", "layout.toml");

    bureau.network.kill("inbox");
    lose(&bureau.network, "inbox");
    copy(&bureau.network, "old", "inbox");
    bureau.start_inbox(&[]);
    bureau.network.kill("endpoint-7400");
    bureau.network.start_node("endpoint-7400");
    bureau.await_problem("items_lost");
    let lost = bureau.lost(&[]);
    assert_eq!((lost.code, lost.out), (Some(1), format!("{file}\n")));

    lose(&bureau.network, "inbox");
    bureau.await_problem("3 messages or files");
    bureau.network.run(&["inbox", "restore", "--folder", "inbox", "--from", "backup"]).ok();
    assert_eq!(fs::read(bureau.network.path("inbox").join(second)).unwrap(), b"second");
    bureau.await_problem("items_lost");
    assert_eq!(bureau.lost(&["--accept"]).ok(), format!("{file}\n"));
    bureau.network.await_status("");
}

/// Passes each request on to the inbox, and holds back the answers to roll calls.
fn forward_slowly(listener: TcpListener, inbox: String) {
    for mut near in listener.incoming().flatten() {
        let inbox = inbox.clone();
        thread::spawn(move || {
            let (mut far, mut answer) = (TcpStream::connect(inbox)?, Vec::new());
            let (mut asks, mut onward) = (near.try_clone()?, far.try_clone()?);
            thread::spawn(move || io::copy(&mut asks, &mut onward).and_then(|_| onward.shutdown(Shutdown::Write)));
            (&far).take(alibi_inbox::roll::MARK.len() as u64).read_to_end(&mut answer)?;
            if answer == alibi_inbox::roll::MARK {
                far.read_to_end(&mut answer)?;
                thread::sleep(alibi_directory::Examine::TRYING);
            }
            io::copy(&mut answer.chain(far), &mut near).and_then(|_| near.shutdown(Shutdown::Write))
        });
    }
}

#[test]
fn status_waits_for_a_slow_roll_call_and_repeats_no_earlier_one() {
    let mut bureau = Bureau::new();
    let listener = TcpListener::bind(&bureau.address).unwrap();
    bureau.address = bureau.network.address(PORT + 1);
    bureau.start_inbox(&[]);
    let inbox = bureau.address.clone();
    thread::spawn(move || forward_slowly(listener, inbox));
    bureau.network.join("ana");
    let item = bureau.store("send", "news");
    bureau.network.await_status("");
    ["inbox", "inbox/kept"].iter().for_each(|it| fs::remove_file(bureau.network.path(it).join(&item)).unwrap());
    bureau.await_problem("items_lost");
}

#[test]
fn a_loss_is_reported_when_the_endpoints_disk_goes_with_every_store() {
    let mut bureau = Bureau::new();
    bureau.start_inbox(&[]);
    bureau.network.join("ana");
    let roll = bureau.network.home_of("endpoint-7400").join("data/stored");
    // A try that is not answered may be stored too, so each stands for at least one item.
    let store = |network: &Network| {
        eventually("a message is stored", || {
            let ran = network.run(&["send", "news", "--home", "ana"]);
            let path = ran.out.split_once("Stored as ").and_then(|(_, rest)| rest.split([',', '\n']).next());
            path.and_then(Name::at).map(|name| Name::of_mark(name.mark()).to_string()).ok_or(ran)
        })
    };
    let first = store(&bureau.network);
    copy(&bureau.network, "inbox", "old");
    let old_roll = fs::read(&roll).unwrap();
    let second = store(&bureau.network);

    fs::remove_file(&roll).unwrap();
    assert_eq!(bureau.lost(&[]).ok(), "", "a roll that is lost alone raises no alarm");

    ["inbox", "endpoint-7400"].iter().for_each(|name| bureau.network.kill(name));
    lose(&bureau.network, "inbox");
    copy(&bureau.network, "old", "inbox");
    fs::write(&roll, old_roll).unwrap();
    bureau.start_inbox(&[]);
    let lost = bureau.lost(&[]);
    assert!(lost.code == Some(1) && lost.out.contains(&second) && !lost.out.contains(&first), "{lost:?}");
    bureau.network.start_node("endpoint-7400");
    bureau.await_problem("items_lost");

    lose(&bureau.network, "inbox");
    fs::remove_file(&roll).unwrap();
    let accepted = bureau.lost(&["--accept"]).ok();
    assert!(accepted.contains(&first) && accepted.contains(&second), "{accepted}");
    bureau.network.await_status("");
}

#[test]
fn a_restore_of_the_directory_hides_no_loss_of_a_bureaus_disks() {
    let mut bureau = Bureau::new();
    bureau.start_inbox(&[]);
    let network = &mut bureau.network;
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    eventually("a message is stored", || {
        Some(network.run(&["send", "news", "--home", "ana"])).filter(|ran| ran.out.contains("Stored as ")).ok_or(())
    });
    for name in network.names().iter().filter(|name| name.starts_with("directory") || name.starts_with("endpoint")) {
        network.kill(name);
        fs::remove_dir_all(network.home_of(name).join("data")).unwrap();
    }
    network.kill("inbox");
    lose(network, "inbox");
    let told = network.run(&["admin", "restore", "backup", "--group", "directory"]).ok();
    network.start_listed(&told);
    eventually("the directory", || network.run(&["admin", "members"]).code.filter(|code| *code == 0).ok_or(()));
    bureau.start_inbox(&[]);
    let lost = bureau.lost(&[]);
    assert!(lost.code == Some(1) && lost.out.contains("marked/"), "{lost:?}");
}

/// Stores items, moves the roll to `roll` and restores the directory from before them. The endpoint is left stopped.
fn bureau_with_no_roll_and_an_old_directory() -> (Bureau, [String; 19]) {
    let mut bureau = Bureau::new();
    bureau.start_inbox(&[]);
    let network = &mut bureau.network;
    network.join("ana");
    network.run(&["admin", "backup", "backup"]).ok();
    let names = [(); 19].map(|()| {
        eventually("a message is stored", || {
            let ran = network.run(&["send", "news", "--home", "ana"]);
            let path = ran.out.split_once("Stored as ").and_then(|(_, rest)| rest.split([',', '\n']).next());
            path.map(str::to_owned).ok_or(ran)
        })
    });
    network.kill("endpoint-7400");
    // A try that was not answered may have reached only the witnesses. This puts it on the roll.
    eventually("the roll is called", || Some(bureau.lost(&[])).filter(|ran| ran.code == Some(0)).ok_or(()));
    let network = &mut bureau.network;
    let roll = network.home_of("endpoint-7400").join("data/stored");
    fs::rename(&roll, network.path("roll")).unwrap();
    for name in network.names().iter().filter(|name| name.starts_with("directory")) {
        network.kill(name);
        fs::remove_dir_all(network.home_of(name).join("data")).unwrap();
    }
    let told = network.run(&["admin", "restore", "backup", "--group", "directory"]).ok();
    network.start_listed(&told);
    eventually("the directory", || network.run(&["admin", "members"]).code.filter(|code| *code == 0).ok_or(()));
    (bureau, names)
}

fn lose_the_store(bureau: &mut Bureau) {
    bureau.network.kill("inbox");
    lose(&bureau.network, "inbox");
    bureau.start_inbox(&[]);
}

fn lost(bureau: &Bureau) -> Ran {
    let counts_them = |said: &str| said.contains("1 item is lost") || said.contains("items are lost");
    eventually("a list", || Some(bureau.lost(&[])).filter(|ran| counts_them(&ran.err)).ok_or(()))
}

#[test]
fn new_witnesses_leave_the_items_unknown_and_those_that_outlast_the_acceptance_are_listed_when_they_are_lost_later() {
    let (mut bureau, [gone, names @ ..]) = bureau_with_no_roll_and_an_old_directory();
    let network = &mut bureau.network;
    network.kill(crate::common::WITNESS);
    let told = network.run(&["admin", "found-witnesses"]).ok();
    network.start_listed(&told);
    bureau.network.kill("inbox");
    ["inbox", "inbox/kept"].iter().for_each(|it| fs::remove_file(bureau.network.path(it).join(&gone)).unwrap());
    bureau.start_inbox(&[]);
    eventually("a gap", || bureau.lost(&[]).err.find("items may be lost").ok_or(()));
    bureau.network.start_node("endpoint-7400");
    ["that it cannot name", "items_unknown"].iter().for_each(|words| bureau.await_problem(words));
    bureau.network.kill("endpoint-7400");
    eventually("it is accepted", || bureau.lost(&["--accept"]).code.filter(|code| *code == 0).ok_or(()));
    lose_the_store(&mut bureau);
    let named = lost(&bureau);
    let is_listed = |name: &String| {
        named.out.contains(name) || named.out.contains(&Name::of_mark(Name::at(name).unwrap().mark()).to_string())
    };
    assert!(names.iter().all(is_listed) && !named.err.contains("may not"), "{named:?}");
    fs::remove_file(bureau.network.home_of("endpoint-7400").join("data/stored")).unwrap();
    let marked = lost(&bureau);
    assert!(marked.out.lines().count() == named.out.lines().count() && !marked.err.contains("may not"), "{marked:?}");
}

#[test]
fn after_a_restore_of_the_directory_a_lost_roll_raises_no_alarm_and_a_list_of_lost_items_is_whole() {
    let (mut bureau, names) = bureau_with_no_roll_and_an_old_directory();
    let roll = bureau.network.home_of("endpoint-7400").join("data/stored");
    bureau.lost(&[]).ok();
    fs::remove_file(&roll).unwrap();
    lose_the_store(&mut bureau);
    let marked = lost(&bureau);
    let is_marked = |name: &String| marked.out.contains(&Name::of_mark(Name::at(name).unwrap().mark()).to_string());
    assert!(names.iter().all(is_marked) && !marked.err.contains("may not"), "{marked:?}");

    fs::rename(bureau.network.path("roll"), &roll).unwrap();
    let whole = lost(&bureau);
    assert!(names.iter().all(|name| whole.out.contains(name)) && !whole.err.contains("may not"), "{whole:?}");
}

#[test]
fn an_older_releases_items_are_missed_if_lost_and_copied_to_new_stores() {
    let (mut bureau, old) = (Bureau::new(), "messages/2026-01-02T030405.678Z-0123456789abcdef.txt");
    fs::create_dir_all(bureau.network.path("inbox/messages")).unwrap();
    fs::write(bureau.network.path("inbox").join(old), "news").unwrap();
    fs::write(bureau.network.path("inbox/format"), "1\n").unwrap();
    bureau.start_inbox(&[]);
    eventually("it is recorded", || bureau.network.path("inbox/kept").join(old).metadata());
    bureau.network.await_status("");
    bureau.network.kill("inbox");
    fs::rename(bureau.network.path("inbox"), bureau.network.path("away")).unwrap();
    bureau.start_inbox(&[]);
    bureau.await_problem("items_lost");

    bureau.network.kill("inbox");
    lose(&bureau.network, "inbox");
    fs::rename(bureau.network.path("away"), bureau.network.path("inbox")).unwrap();
    fs::write(bureau.network.path("stores.toml"), "folders = ['b', 'c']").unwrap();
    fs::write(bureau.network.path("c"), "in the way").unwrap();
    bureau.start_inbox(&["--stores", "stores.toml"]);
    bureau.await_problem("store_not_whole");
    fs::remove_file(bureau.network.path("c")).unwrap();
    bureau.network.await_status("");
    for store in ["b", "c"] {
        assert_eq!(fs::read(bureau.network.path(store).join(old)).unwrap(), b"news");
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_dead_inbox_with_items_fails_status_although_no_reporter_is_left() {
    let mut bureau = Bureau::new();
    bureau.start_inbox(&[]);
    bureau.network.join("ana");
    bureau.store("send", "news");
    bureau.network.run(&["admin", "revoke", "ana"]).ok();
    bureau.network.kill("inbox");
    let ran = eventually("all else has settled", || {
        let ran = bureau.network.run(&["status", "--json"]);
        let is_settled = ran.code == Some(0) || ran.out.contains("\"reporters\":0") && ran.out.contains("inbox_down");
        if is_settled { Ok(ran) } else { Err(ran) }
    });
    assert_eq!(ran.code, Some(1), "a known issue");
}

#[test]
fn through_the_proxy_a_message_goes_on_the_roll_and_nobody_can_call_it() {
    let mut bureau = Bureau::new();
    bureau.start_inbox(&[]);
    bureau.network.join("ana");
    let listen = bureau.network.address(1080);
    bureau.network.spawn("proxy", &["proxy", "--home", "ana", "--listen", &listen]);
    eventually("the proxy listens", || bureau.network.log_of("proxy").find("Listening").ok_or(()));
    let ask = |port: u16, bytes: &[u8]| {
        let (mut stream, mut reply) = (TcpStream::connect(&listen)?, Vec::new());
        stream.write_all(&[b"\x05\x01\x00\x05\x01\x00\x03\x05inbox", &port.to_be_bytes()[..]].concat())?;
        stream.read_exact(&mut [0; 12])?;
        stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write))?;
        stream.read_to_end(&mut reply)?;
        io::Result::Ok(String::from_utf8_lossy(&reply).into_owned())
    };
    assert_eq!(ask(80, b"").unwrap(), INBOX_IS_WELL);
    let name = ask(80, b"news").unwrap().strip_prefix("Stored as ").unwrap().to_owned();
    assert_eq!(fs::read(bureau.network.path("inbox").join(name.trim_end())).unwrap(), b"news");
    lose(&bureau.network, "inbox");
    assert_eq!(bureau.lost(&[]).out, name);
    for port in [0, 80] {
        let answer = ask(port, b"\0\xffalibi-roll\0\x01\n");
        assert!(answer.is_err(), "{answer:?}");
    }
}

#[test]
fn one_inbox_hides_no_loss_from_another_that_was_sent_the_same_file() {
    let [address, legal] = [PORT, PORT + 1].map(|port| format!("{}:{port}", own_ip()));
    let services =
        format!("services.inbox.address = {address:?}\nservices.legal = {{ address = {legal:?}, protocol = 'inbox' }}");
    let mut bureau = Bureau { network: Network::with_services(&services), address };
    bureau.start_inbox(&[]);
    bureau.network.spawn("legal", &["inbox", "--folder", "legal", "--listen", &legal]);
    bureau.network.join("ana");
    let misplaced = bureau.store("send-file", "layout.toml");
    bureau.network.run(&["inbox", "remove", "--folder", "inbox", &misplaced]).ok();
    let sent = bureau.network.run(&["send-file", "layout.toml", "--home", "ana", "--service", "legal"]);
    assert!(sent.out.contains("Stored as"), "{sent:?}");
    lose(&bureau.network, "legal");
    bureau.await_problem("items_lost");
}

#[test]
fn a_backup_that_lacks_a_damaged_item_fails_until_that_loss_is_accepted() {
    let mut bureau = Bureau::new();
    bureau.start_inbox(&[]);
    bureau.network.join("ana");
    let rotten = bureau.store("send", "news");
    fs::write(bureau.network.path("inbox").join(&rotten), "mews").unwrap();
    let back_up = || bureau.network.run(&["inbox", "backup", "--folder", "inbox", "--to", "backup"]);
    back_up().fails(1, &format!("--accept`: {rotten}"));
    eventually("the damage is found", || bureau.lost(&["--accept"]).out.find(&rotten).ok_or(()));
    back_up().ok();
}

#[test]
fn the_loss_of_an_item_that_is_on_no_roll_is_reported_until_it_is_accepted() {
    let (mut bureau, old) = (Bureau::new(), "messages/2026-01-08T214253.921Z-bee54906a06521db.txt");
    let folder = bureau.network.path("inbox");
    fs::create_dir_all(folder.join("messages")).unwrap();
    fs::write(folder.join(old), "from 0.6.0").unwrap();
    bureau.start_inbox(&[]);
    eventually("it is adopted", || folder.join("kept").join(old).metadata());
    bureau.network.await_status("");
    bureau.network.run(&["inbox", "backup", "--folder", "inbox", "--to", "backup"]).ok();
    // The first acceptance must not hide the second loss.
    for _ in 0..2 {
        fs::remove_file(folder.join(old)).unwrap();
        bureau.await_problem("items_lost");
        assert_eq!(bureau.lost(&["--accept"]).ok(), format!("{old}\n"));
        bureau.network.await_status("");
        bureau.network.run(&["inbox", "restore", "--folder", "inbox", "--from", "backup"]).ok();
    }
}

#[test]
fn an_item_that_is_restored_after_its_loss_was_accepted_is_missed_when_the_store_goes_again() {
    let mut bureau = Bureau::new();
    bureau.start_inbox(&[]);
    bureau.network.join("ana");
    let item = bureau.store("send", "news");
    bureau.network.run(&["inbox", "backup", "--folder", "inbox", "--to", "backup"]).ok();
    for _ in 0..2 {
        lose_the_store(&mut bureau);
        bureau.await_problem("items_lost");
        assert!(bureau.lost(&["--accept"]).ok().contains(&item));
        bureau.network.await_status("");
        bureau.network.run(&["inbox", "restore", "--folder", "inbox", "--from", "backup"]).ok();
        bureau.network.await_status("");
    }
}

#[test]
fn what_an_inbox_had_before_it_was_listed_as_one_is_missed_if_its_store_is_lost() {
    let address = format!("{}:{PORT}", own_ip());
    let services = format!("services.annex = {{ address = {address:?}, protocol = 'inbox' }}");
    let mut bureau = Bureau { network: Network::with_services(&services), address };
    // No roll call comes before the item, which passes no endpoint.
    bureau.network.kill("endpoint-7400");
    bureau.start_inbox(&[]);
    let (mut inbox, mut reply) = (TcpStream::connect(&bureau.address).unwrap(), String::new());
    inbox.write_all(b"news").and_then(|()| inbox.shutdown(Shutdown::Write)).unwrap();
    inbox.read_to_string(&mut reply).unwrap();
    bureau.network.start_node("endpoint-7400");
    bureau.network.await_status("");
    lose_the_store(&mut bureau);
    bureau.await_problem("items_lost");
    assert_eq!(bureau.lost(&[]).out, reply.strip_prefix("Stored as ").unwrap());
}
