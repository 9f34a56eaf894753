//! Stores that lose or damage parcels.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::common::{BUREAU, Network, PLACE, eventually, own_ip};
use crate::{Newsroom, STORY, files_under, ids, noise};

pub fn damage(path: &Path) {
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
    room.network.kill("inbox");
    let while_silent = room.until("desk fetch --home edna --out edna-items", |told| told["absent"].is_array());
    assert_eq!(ids(&while_silent["absent"]), [&*given_up]);
    room.start_inbox();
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
    lose_a_resealed_item(false);
}

#[test]
fn a_new_editor_is_told_of_the_loss_of_her_copy() {
    lose_a_resealed_item(true);
}

fn lose_a_resealed_item(is_fetched_first: bool) {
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
    if is_fetched_first {
        // A stall can leave her word of the delivery to her next command.
        room.succeed("send note --home ana");
        assert_eq!(ids(&room.fetch("nina")["unfetched"]), [&*item]);
    }
    room.tend_outbox();
    assert_eq!(room.fetch_all("nina"), [&*item]);
}

pub fn add_endpoint(network: &mut Network, name: &str, service: &str) {
    let before = network.names().iter().filter(|name| name.starts_with("endpoint-")).count() as u16;
    let site =
        format!("steady = true\nname = {name:?}\naddress = {:?}\nplace = {PLACE:?}", network.address(7400 + before));
    fs::write(network.path("more.toml"), format!("[[endpoint]]\n{site}\n{service}")).unwrap();
    let told = network.run(&["admin", "add", "more.toml"]).ok();
    network.start_listed(&told);
    network.await_status(&format!("{} endpoints", before + 1));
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

#[test]
fn a_reply_that_is_damaged_in_her_home_is_fetched_again_or_is_said_to_be_lost() {
    let (mut room, map) = (Newsroom::start(), noise(1, 20_000));
    fs::write(room.path("map"), &map).unwrap();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&item, "thanks map");
    eventually("its sync fails", || {
        let ran = room.run_on_bad_disk("replies --home ana", ("FAILING_SYNC", ".partial"));
        ran.err.contains("Input/output error").then_some(()).ok_or(ran)
    });
    assert!(!room.shows("ana/mailbox", b".partial"));
    let id = room.succeed("replies --home ana")["replies"][0]["reply"]["id"].as_str().unwrap().to_owned();
    let kept = room.path(&format!("ana/mailbox/{id}.sealed"));
    damage(&kept);
    room.succeed("replies --home ana --out answers");
    assert!(fs::read(room.path(&format!("answers/{id}/files/map"))).unwrap() == map);

    // Each read of this fails, as on a bad sector.
    fs::remove_file(&kept).and_then(|()| std::os::unix::fs::symlink("/proc/self/mem", &kept)).unwrap();
    assert_eq!(room.replies(), ["thanks"]);

    fs::write(kept, "").unwrap();
    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site")).unwrap();
    room.start_inbox();
    for _ in 0..2 {
        room.run("replies --home ana").fails(1, "is damaged in your home");
    }
    room.run("admin stories edna --story sport").ok();
    assert!(room.fetch("edna")["stranded_replies"][&item].is_string());
}

#[test]
fn a_download_of_a_reply_outlives_its_instance() {
    let mut room = Newsroom::start();
    fs::write(room.path("film"), noise(1, 20_000_000)).unwrap();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&item, "thanks film");
    room.network.spawn("replies", &["replies", "--home", "ana"]);
    let has_begun = |path: &PathBuf| path.extension().is_some_and(|it| it == "partial" || it == "sealed");
    eventually("the download begins", || files_under(&room.path("ana/mailbox")).into_iter().find(has_begun).ok_or(()));
    room.network.kill("endpoint-7400");
    room.network.start_node("endpoint-7400");
    room.network.await_log("replies", "New replies: ");
    assert!(room.network.log_of("replies").contains("New replies: 1"), "{}", room.network.log_of("replies"));
}

#[test]
fn a_home_that_was_put_back_finds_replies_if_every_bureau_that_it_knows_has_left() {
    let room = Newsroom::start();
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
    assert_eq!(told["replies"][0]["reply"]["message"], "thanks", "the reply was not looked for");
}

#[test]
fn a_reply_that_was_removed_on_purpose_is_never_stored_again() {
    let mut room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&item, "thanks");
    let [copy, ..] = room.copies("reply-");
    let remove = format!("inbox remove --folder site/a --stores stores.toml {}", copy.display());
    room.run_until(&remove, |ran| ran.code == Some(0));
    for _ in 0..2 {
        assert!(room.fetch("edna")["stranded_replies"][&item].is_string());
        assert_eq!(room.replies(), [""; 0]);
        // The stores' notes of the removal go too.
        room.network.kill("inbox");
        fs::remove_dir_all(room.path("site")).unwrap();
        room.start_inbox();
    }
    room.reply(&item, "thanks");
    assert_eq!(room.replies(), ["thanks"]);
}
