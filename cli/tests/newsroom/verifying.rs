//! Sound files that `verify` must pass, beside unsound ones that are much like them.

use std::fs;

use alibi_base::{Identity, files};
use alibi_records::roster::Roster;
use alibi_records::{Disowned, Network};

use crate::{Newsroom, STORY};

#[test]
fn each_of_two_posted_files_with_one_name_passes_as_itself_and_neither_passes_once_it_is_overwritten() {
    let (room, paths) = (Newsroom::start(), ["one/a.jpg", "two/a.jpg", "two/a (2).jpg"]);
    for path in paths {
        fs::create_dir_all(room.path(&path[..3])).and_then(|()| fs::write(room.path(path), path)).unwrap();
    }
    let post = [&["post", "--home", "ana", "--story", STORY, "--later"], &paths[..]].concat();
    let certificate = format!("edna-items/{}/certificate.json", room.network.run(&post).ok().trim());
    room.tend_outbox();
    room.until("desk fetch --home edna --out edna-items", |told| told["items"][0]["facts"]["content"] == "proved");
    let verify = |path, more: &[&str]| {
        room.network.run(&[&["verify", &certificate, "--network", "edna/network.toml", "--file", path], more].concat())
    };
    let listed = ["files/a.jpg", "files/a.jpg (2)/a.jpg", "files/a (2).jpg"];
    let as_listed = || [0, 1, 2].map(|it| verify(paths[it], &["--as", listed[it]]).code.unwrap());
    verify(paths[0], &[]).fails(2, "give --as files/a.jpg");
    verify(paths[1], &[]).fails(2, "give --as 'files/a.jpg (2)/a.jpg'");
    verify(paths[2], &[]).ok();
    assert_eq!(as_listed(), [0; 3]);
    verify(paths[0], &["--as", listed[0], "--file", paths[1], "--as", listed[1]]).ok();
    verify(paths[0], &["--as", listed[0], "--file", paths[1]]).fails(2, "one --as for each");
    verify(paths[0], &["--as", "a.jpg"]).fails(2, "the item has no \"a.jpg\"");
    verify(paths[0], &["--file", "edna/network.toml"]).fails(1, "network.toml FAILS");
    fs::write(room.path(paths[1]), paths[2]).and_then(|()| fs::write(room.path(paths[2]), paths[1])).unwrap();
    assert_eq!((as_listed(), paths.map(|path| verify(path, &[]).code.unwrap())), ([0, 1, 1], [2; 3]));
}

#[test]
fn a_certificate_without_her_name_holds_and_takes_no_name() {
    let room = Newsroom::start();
    let folder = format!("edna-items/{}", room.seal("--message news"));
    room.tend_outbox();
    room.until("desk fetch --home edna --out edna-items", |told| told["items"][0]["facts"]["content"] == "proved");
    let verify =
        |path: &str| room.run(&format!("verify {path} --network edna/network.toml --file {folder}/message.txt"));
    let path = room.run_until(&format!("desk without-name --home edna {folder}"), |ran| ran.code == Some(0)).out;
    let (said, text) = (verify(path.trim()).ok(), fs::read_to_string(room.path(path.trim())).unwrap());
    assert!(said.contains("Sender     not named") && !text.contains("\"ana\""), "{said}{text}");
    assert!(verify(&format!("{folder}/certificate.json")).ok().contains("Sender     \"ana\""));
    fs::write(room.path("named"), text.replace("\"sender_name\": null", "\"sender_name\": \"ana\"")).unwrap();
    verify("named").fails(1, "did not sign it");
    room.add_editor("otto", "another");
    let others = format!("desk without-name --home otto {folder}");
    room.run_until(&others, |ran| ran.err.contains("no word on this item for you")).fails(1, "");
    room.run("desk without-name --home edna edna").fails(2, "files.json");
}

#[test]
fn a_bundle_is_held_to_its_fingerprint_and_to_a_list_that_newer_keys_signed() {
    let room = Newsroom::start();
    room.seal("--message news");
    room.tend_outbox();
    let audit = format!("audit --home edna --story {STORY} --bundle bundle");
    let said = room.run_until(&audit, |ran| ran.err.contains("fingerprint is ")).err;
    let fingerprint = &said.split_once("fingerprint is ").unwrap().1[..64];
    let (mut present, key) = (Network::read(&room.path("edna/network.toml")).unwrap(), Identity::generate());
    present.snapshot_keys.push(key.public());
    files::write_toml(&room.path("present.toml"), &present).unwrap();
    let list = Disowned::sign(&key, std::time::SystemTime::now(), 1000, &Roster::default());
    files::write_toml(&room.path("list.toml"), &list).unwrap();

    let verify = |options: &str| room.run(&format!("verify bundle --disowned list.toml --fingerprint {options}"));
    verify(fingerprint).fails(2, "present network.toml");
    let both = verify(&format!("{fingerprint} --network present.toml"));
    assert!(both.out.contains("The bundle is whole") && both.out.contains(&list.as_of), "{both:?}");
    assert_eq!(both.code, room.run(&format!("verify bundle --fingerprint {fingerprint}")).code);
    let other = verify(&format!("{} --network present.toml", "0".repeat(64)));
    assert!(other.code == Some(1) && other.out.contains("not the bundle that has that fingerprint"), "{other:?}");
}

#[test]
fn a_posted_folder_called_files_is_not_taken_for_the_items_own() {
    let room = Newsroom::start();
    fs::create_dir(room.path("files")).unwrap();
    fs::write(room.path("a.pdf"), "outer").and_then(|()| fs::write(room.path("files/a.pdf"), "inner")).unwrap();
    let item = format!("edna-items/{}", room.seal("a.pdf files"));
    room.tend_outbox();
    room.until("desk fetch --home edna --out edna-items", |told| told["items"][0]["facts"]["content"] == "proved");
    let verify = |path: &str| {
        room.run(&format!("verify {item}/certificate.json --network edna/network.toml --file {path}")).code.unwrap()
    };
    std::os::unix::fs::symlink(room.path(&item).join("files"), room.path("link")).unwrap();
    let (outer, inner) = (format!("{item}/files/a.pdf"), format!("{item}/files/files/a.pdf"));
    let own = [&*outer, &inner, "link/a.pdf", &format!("{item}/files/files/../a.pdf")];
    assert_eq!(own.map(verify), [0; 4]);
    assert_eq!(["a.pdf", "files/a.pdf"].map(verify), [2; 2]);
    assert_eq!(["a.pdf --as files/a.pdf", "files/a.pdf --as files/files/a.pdf"].map(verify), [0; 2]);
    fs::write(room.path(&inner), "outer").and_then(|()| fs::remove_file(room.path(&outer))).unwrap();
    std::os::unix::fs::symlink(room.path("files/a.pdf"), room.path(&outer)).unwrap();
    assert_eq!(own.map(verify), [1; 4]);
    let [added, beside] = ["files/added", "copy"].map(|name| format!("{item}/{name}"));
    [&added, &beside].iter().for_each(|path| fs::write(room.path(path), "outer").unwrap());
    assert_eq!([&*added, &beside].map(verify), [1, 0]);
}

#[test]
fn an_original_whose_name_the_item_had_to_change_passes_even_if_it_is_empty_and_not_once_it_is_overwritten() {
    let (room, empty, other) = (Newsroom::start(), r"a\b", r"c\d");
    fs::write(room.path(empty), "").and_then(|()| fs::write(room.path(other), "news")).unwrap();
    let item = room.seal(&format!("{empty} {other}"));
    room.tend_outbox();
    room.until("desk fetch --home edna --out edna-items", |told| told["items"][0]["facts"]["content"] == "proved");
    let certificate = format!("edna-items/{item}/certificate.json");
    let verify = |path| room.run(&format!("verify {certificate} --network edna/network.toml --file {path}")).code;
    assert_eq!([empty, other].map(verify), [Some(0); 2]);
    fs::copy(room.path(other), room.path(empty)).unwrap();
    assert_eq!([empty, &format!("{empty} --as files/a_b")].map(verify), [2, 1].map(Some));
}

#[test]
fn a_file_that_the_drive_has_had_renamed_passes_in_its_place_but_in_no_other_files() {
    let (room, names) = (Newsroom::start(), ["14:05.txt", "notes.txt"]);
    names.iter().for_each(|name| fs::write(room.path(name), name).unwrap());
    let item = format!("edna-items/{}", room.seal("14:05.txt notes.txt"));
    room.tend_outbox();
    room.until("desk fetch --home edna --out edna-items", |told| told["items"][0]["facts"]["content"] == "proved");
    let (mut place, list) = (names[0], room.path(&item).join("renamed.toml"));
    for (other, code) in [("14%3A05.txt", 0), (names[1], 1)] {
        let [from, to] = [place, other].map(|name| format!("{item}/files/{name}"));
        fs::rename(room.path(&from), room.path(&to)).unwrap();
        fs::write(&list, format!("'files/14:05.txt' = 'files/{other}'")).unwrap();
        let verified = room.run(&format!("verify {item}/certificate.json --network edna/network.toml --file {to}"));
        assert_eq!(verified.code, Some(code), "{verified:?}");
        place = other;
    }
    fs::write(&list, "'files/14:05").unwrap();
    let verify = format!("verify {item}/certificate.json --network edna/network.toml --file {item}/message.txt");
    room.run(&verify).fails(2, "renamed.toml");
}
