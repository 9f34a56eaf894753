//! Stores that lose or damage parcels.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;

use crate::common::{BUREAU, Network, PLACE, eventually, own_ip};
use crate::{Newsroom, STORY, ids, noise};

fn damage(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    bytes[1000] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn an_item_that_its_bureau_has_lost_is_shown_as_missing_until_the_outbox_has_sent_it_again() {
    let mut room = Newsroom::start();
    fs::write(room.path("plain"), "not an item").unwrap();
    room.run("send-file plain --home ana --story harbour");
    let [kept, given_up] = ["--message kept", "--message given-up"].map(|arguments| room.seal(arguments));
    room.tend_outbox();
    room.tend_outbox();
    room.run(&format!("outbox --home ana --remove {given_up:.6}")).ok();
    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site")).unwrap();
    room.start_inbox();

    let told = room.fetch("edna");
    assert!(told["ok"] == false && ids(&told["absent"]).len() == 2 && ids(&told["absent"]).contains(&kept), "{told}");
    assert!(told["absent"][0]["absence"] == "missing" && told["absent"][0]["sender"] == "ana", "{told}");
    room.tend_outbox();
    assert_eq!(ids(&room.fetch("edna")["absent"]), [&*given_up]);
    room.run(&format!("desk dismiss --home edna {given_up}")).ok();
    assert_eq!(room.fetch_all("edna"), [&*kept]);
    assert_eq!(room.tend_outbox(), [""; 0]);

    room.run_until(&format!("desk reply --home edna {kept} thanks"), |ran| ran.code == Some(0));
    let [copy, ..] = room.copies("reply-");
    let name = format!("files/{}", copy.parent().unwrap().file_name().unwrap().display());
    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site/a")).unwrap();
    room.start_inbox();
    assert_eq!(room.succeed("replies --home ana")["replies"][0]["reply"]["message"], "thanks");
    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site")).unwrap();
    room.start_inbox();
    let lost = format!("inbox lost --home {}", room.network.home_of("endpoint-7400").display());
    room.run_until(&lost, |ran| ran.out.contains(&name));
    let certificate = room.path("edna-items").join(&kept).join("certificate.json");
    fs::remove_file(&certificate).unwrap();
    room.fetch_all("edna");
    assert!(certificate.exists());
    fs::remove_dir_all(room.path("ana/mailbox")).unwrap();
    assert_eq!(room.succeed("replies --home ana")["replies"][0]["reply"]["message"], "thanks");
}

#[test]
fn a_damaged_copy_is_passed_over_and_an_item_with_no_sound_copy_comes_again() {
    let (room, film) = (Newsroom::start(), noise(1, 100_000));
    fs::write(room.path("film"), &film).unwrap();
    let [scratched, ruined] = [(); 2].map(|()| room.seal("film"));
    room.tend_outbox();
    let copies = [&scratched, &ruined].map(|id| room.copies(&format!("item-{id}")));
    // The inbox would mend one from another meanwhile.
    room.network.signal("inbox", rustix::process::Signal::STOP);
    copies[0][..1].iter().chain(&copies[1]).for_each(|copy| damage(copy));
    room.network.signal("inbox", rustix::process::Signal::CONT);

    let told = room.fetch("edna");
    assert!(told["ok"] == false && ids(&told["items"]) == [&*scratched], "{told}");
    assert_eq!(room.tend_outbox(), [&*ruined]);
    for id in room.fetch_all("edna") {
        assert!(fs::read(room.path("edna-items").join(id).join("files/film")).unwrap() == film);
    }
    assert_eq!(room.tend_outbox(), [""; 0]);
}

#[test]
fn an_item_goes_again_if_its_bureau_has_only_the_copy_for_a_revoked_editor() {
    let mut room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.network.kill("inbox");
    let copied = Command::new("cp").arg("-a").args(["site", "backup"].map(|name| room.path(name))).status();
    assert!(copied.unwrap().success());
    room.start_inbox();
    room.run("admin revoke edna").ok();
    room.add_editor("nina", STORY);
    room.tend_outbox();

    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site")).unwrap();
    fs::rename(room.path("backup"), room.path("site")).unwrap();
    room.start_inbox();
    room.tend_outbox();
    assert_eq!(room.fetch_all("nina"), [&*item]);
}

fn add_endpoint(network: &mut Network, name: &str, service: &str) {
    let site = format!("steady = true\nname = {name:?}\naddress = {:?}\nplace = {PLACE:?}", network.address(7401));
    fs::write(network.path("more.toml"), format!("[[endpoint]]\n{site}\n{service}")).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status("2 endpoints");
}

#[test]
fn a_home_that_was_put_back_finds_replies_if_every_bureau_that_it_knows_has_left() {
    find_a_reply_from_an_old_home(&Newsroom::start());
}

#[test]
#[should_panic(expected = "the reply was not looked for")]
fn known_issue_a_home_that_was_put_back_finds_replies_at_a_bureau_that_she_has_used_since() {
    let (mut room, inbox) = (Newsroom::start(), format!("{}:7801", own_ip()));
    room.network.spawn("former", &["inbox", "--folder", "former", "--listen", &inbox]);
    add_endpoint(&mut room.network, "former", &format!("services.inbox.address = {inbox:?}"));
    // If she had not heard of it, she would take it to have left, and find the reply.
    room.succeed("send note --home ana --bureau former");
    find_a_reply_from_an_old_home(&room);
}

fn find_a_reply_from_an_old_home(room: &Newsroom) {
    let item = room.seal(&format!("--message news --bureau {BUREAU}"));
    let told = room.succeed("outbox --home ana");
    room.fetch_all("edna");
    room.run_until(&format!("desk reply --home edna {item} thanks"), |ran| ran.code == Some(0));

    // When the copy was made, she had posted only to another bureau.
    let (list, bureau) = (room.path("ana/mailbox/bureaus.toml"), told["items"][0]["state"]["bureau"].as_str().unwrap());
    let mut posted: toml::Table = fs::read_to_string(&list).unwrap().parse().unwrap();
    let bureaus = posted["bureaus"].as_table_mut().unwrap();
    let policy = bureaus.remove(bureau).unwrap();
    bureaus.insert("former".into(), policy);
    fs::write(list, posted.to_string()).unwrap();
    let told = room.succeed("replies --home ana");
    assert_eq!(told["bureaus_asked"][0], "former");
    assert_eq!(told["replies"][0]["reply"]["message"], "thanks", "the reply was not looked for");
}

#[test]
fn a_reporter_leaves_an_instance_whose_own_inbox_is_down() {
    let inboxes = [7800, 7801].map(|port| format!("{}:{port}", own_ip()));
    let service = |inbox: &str| format!("services.inbox = {{ address = {inbox:?}, protocol = 'own_inbox' }}");
    let mut network = Network::with_services(&service(&inboxes[0]));
    add_endpoint(&mut network, BUREAU, &service(&inboxes[1]));
    network.join("ana");
    for inbox in inboxes.iter().cycle().take(20) {
        network.spawn("inbox", &["inbox", "--folder", "site", "--listen", inbox]);
        eventually("the inbox listens", || TcpStream::connect(inbox));
        let ran = network.run(&["replies", "--home", "ana"]);
        assert!(!ran.err.contains("could not connect to the service"), "she stays with the dead inbox");
        network.kill("inbox");
    }
}
