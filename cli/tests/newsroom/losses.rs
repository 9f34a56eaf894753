//! Stores that lose or damage parcels.

use std::fs;
use std::path::Path;

use crate::{Newsroom, ids, noise};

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
    room.fetch_all("edna");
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
