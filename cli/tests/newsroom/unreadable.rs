//! Files that are there, and cannot be read.

use std::fs;
use std::os::unix::fs::symlink;

use alibi_base::Home;
use alibi_client::Reporter;
use alibi_newsroom::mail::{Mailbox, Record};

use crate::{Newsroom, files_under};

#[test]
fn neither_a_replys_words_nor_a_reporters_marks_are_taken_for_gone() {
    let room = Newsroom::start();
    let item = room.seal("-m Hello");
    room.tend_outbox();
    room.fetch_to_tray("edna");
    room.reply(&item, "thanks");
    let words = files_under(&room.path("edna")).into_iter().find(|it| it.ends_with("words.json")).unwrap();
    fs::write(words, "{").unwrap();
    room.run(&format!("desk show --home edna {item}")).fails(1, "words.json");

    let ana = Reporter::open(Home::new(room.path("ana"))).unwrap();
    let marks = || (Record::of(&ana).is_kept(), Mailbox::of(&ana).has_stopped());
    assert_eq!(marks(), (true, false));
    ["ana/no-record", "ana/mailbox/stopped"].map(|it| room.path(it)).iter().for_each(|it| symlink(it, it).unwrap());
    assert_eq!(marks(), (false, true));
}
