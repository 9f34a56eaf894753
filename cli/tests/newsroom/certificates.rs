//! An item's certificate.

use std::fs;

use crate::{Newsroom, noise};

#[test]
fn a_certificate_is_small_and_holds_offline_for_its_own_files_alone() {
    let mut room = Newsroom::start();
    fs::create_dir(room.path("photos")).unwrap();
    (0..400).for_each(|seed| fs::write(room.path(&format!("photos/{seed}.jpg")), noise(seed, 1_000)).unwrap());
    let [one, many] = ["photos/7.jpg", "photos"].map(|path| format!("edna-items/{}", room.seal(path)));
    room.tend_outbox();
    room.fetch_all("edna");
    // A stall can leave a sender's last receipts to her next command.
    crate::common::eventually("the log has their receipts", || {
        room.tend_outbox();
        let (fetched, audit) = (room.fetch("edna"), room.until("audit --home edna", |told| told["error"].is_null()));
        let facts = Vec::from_iter(fetched["items"].as_array().unwrap().iter().map(|item| &item["facts"]));
        assert!(facts.len() == 2 && facts.iter().all(|facts| facts["content_proved"] == true), "{fetched}");
        let proved: u64 = facts.iter().map(|facts| facts["attempts"]["proved"].as_u64().unwrap()).sum();
        let is_alike =
            audit["report"]["items"] == 2 && (13..=audit["report"]["proved"].as_u64().unwrap()).contains(&proved);
        is_alike.then_some(()).ok_or((fetched, audit))
    });
    room.network.names().iter().for_each(|name| room.network.kill(name));

    let verify = |item: &str, file: &str| {
        room.run(&format!("verify {item}/certificate.json --network edna/network.toml --file {file}"))
    };
    for item in [&one, &many] {
        assert!(room.path(item).join("certificate.json").metadata().unwrap().len() < 32_000);
        let told = verify(item, "photos/7.jpg").ok();
        let words =
            ["\"ana\"", "\"harbour\"", "all content Proved", "bureau \"paris\"", " of at most ", "ends at the bureau"];
        assert!(words.iter().all(|words| told.contains(words)), "{told}");
    }
    verify(&one, "photos/8.jpg").fails(1, "none of the item's files");
    verify(&one, "photos/none.jpg").fails(2, "none.jpg");
    verify(&many, &format!("{many}/files/photos/8.jpg")).ok();

    fs::rename(room.path(&one).join("files.json"), room.path(&many).join("files.json")).unwrap();
    verify(&many, "photos/7.jpg").fails(1, "not the one that its sender signed");
    verify(&one, "photos/7.jpg").ok();
    let certificate = room.path(&one).join("certificate.json");
    fs::write(&certificate, fs::read_to_string(&certificate).unwrap().replace("\"ana\"", "\"bo\"")).unwrap();
    verify(&one, "photos/7.jpg").fails(1, "The certificate FAILS");
}
