//! A home with a passphrase.

use std::fs;
use std::process::Command;

use alibi_base::Home;
use alibi_client::passphrase;

use crate::Newsroom;

const WORDS: &str = "five words by a crane";

#[test]
fn locking_that_is_killed_at_any_write_loses_nothing_and_commands_then_need_the_passphrase() {
    let room = Newsroom::start();
    let (home, id) = (Home::new(room.path("ana")), room.seal("--message secret-words"));
    let key = home.identity().unwrap();
    fs::write(room.path("words"), format!("\u{feff}{WORDS}\r\n")).unwrap();
    fs::write(room.path("short"), "crane").unwrap();
    room.run("lock --home ana --new-passphrase-file short").fails(2, "12 characters or more");

    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/orders/kill.c");
    assert!(
        Command::new("cc")
            .args(["-shared", "-fPIC", source, "-o"])
            .arg(room.path("kill.so"))
            .status()
            .unwrap()
            .success()
    );
    let is_killed_at = |write: &u32| {
        passphrase::set(&home, &key, None).unwrap();
        let mut lock = room.network.command(&["lock", "--home", "ana", "--new-passphrase-file", "words"]);
        let ended =
            lock.env("LD_PRELOAD", room.path("kill.so")).env("KILL_AT_WRITE", write.to_string()).output().unwrap();
        let found = if passphrase::is_locked(&home) { passphrase::unlock(&home, WORDS) } else { home.identity() };
        assert_eq!(found.unwrap().public(), key.public(), "write {write}");
        ended.status.code().is_none()
    };
    assert!((1..).take_while(is_killed_at).count() > 3, "it was hardly killed");
    assert!(!room.shows("ana", key.key_file().trim().as_bytes()) && !room.shows("ana", &key.seed()));

    room.run("replies --home ana").fails(2, "a passphrase is needed");
    room.run("lock --home ana --remove --passphrase-file short").fails(2, "that is not the passphrase");
    room.succeed("outbox --home ana --passphrase-file words");
    assert_eq!(room.fetch_all("edna"), [id]);
    room.run("lock --home ana --remove --passphrase-file words").ok();
    assert_eq!(home.identity().unwrap().public(), key.public());
}
