//! The reporter's page: what it shows is what her home holds, and what she added is what goes.

use std::fs;

use alibi_base::Home;
use alibi_client::Reporter;
use serde_json::json;

use crate::common::eventually;
use crate::common::gate::Gate;
use crate::pages::Page;
use crate::{Newsroom, STORY, noise};

/// Has the page's questions noted in `asked`, and declined.
const DECLINE: &str = "window.asked = null, window.confirm = (words) => !(window.asked = words)";

fn open(room: &Newsroom) -> Page {
    Page::open(&mut room.network.command(&["app", "--home", "ana"]))
}

#[test]
fn the_countries_that_the_page_shows_are_in_force_at_once() {
    let room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    let await_saved = |codes: &[&str]| {
        eventually("her home has what the page shows", || {
            let policy = Reporter::open(Home::new(room.path("ana"))).unwrap().settings.policy.unwrap_or_default();
            (json!(policy.never) == json!(codes)).then_some(()).ok_or(policy)
        })
    };
    let mut ana = open(&room);
    let tab = &mut ana.tab;
    tab.click("#map [data-code=FR]");
    await_saved(&["FR", "WS"]);
    tab.click("#ask");
    tab.shows("#asking", "The last check failed");
    room.reply(&item, "thanks");
    tab.go(&ana.url);
    tab.click("#chosen [aria-label='Remove France']");
    tab.click("#ask");
    tab.shows("#replies", "thanks");

    tab.click("#chosen [aria-label='Remove Samoa']");
    await_saved(&[]);
    tab.fill("#country", "UK, nz");
    await_saved(&["GB", "NZ"]);
    ana.assert_clean();
}

#[test]
fn folders_of_one_name_stay_apart_and_a_file_that_was_empty_does_not_go_so() {
    let room = Newsroom::start();
    for (card, text) in [("one", "first"), ("two", "")] {
        fs::create_dir_all(room.path(card).join("DCIM")).unwrap();
        fs::write(room.path(card).join("DCIM/photo"), text).unwrap();
    }
    let mut ana = open(&room);
    let tab = &mut ana.tab;
    tab.fill("#story", STORY);
    let enter = "new KeyboardEvent('keydown', { key: 'Enter', cancelable: true })";
    assert_eq!(tab.eval(&format!("document.getElementById('story').dispatchEvent({enter})")), false, "Enter posts");
    tab.drop_on("#drop", &[&room.path("one/DCIM")]);
    tab.shows("#attached", "5 bytes");
    tab.drop_on("#drop", &[&room.path("two/DCIM")]);
    tab.shows("#attached", "0 bytes");
    fs::write(room.path("two/DCIM/photo"), "second").unwrap();
    tab.click("#post");
    tab.shows("#compose [role=alert]", "“DCIM/photo” has changed");
    tab.click("#attached [aria-label$='0 bytes']");
    tab.drop_on("#drop", &[&room.path("two/DCIM")]);
    tab.shows("#attached", "6 bytes");
    tab.click("#post");
    tab.shows("#items .standing", "Delivered to paris");
    let files = room.path("edna-items").join(&room.fetch_all("edna")[0]).join("files");
    let read = |folder| fs::read_to_string(files.join(folder).join("photo")).unwrap();
    assert_eq!(["DCIM", "DCIM (2)"].map(read), ["first", "second"]);

    let legacy: &std::ffi::OsStr = std::os::unix::ffi::OsStrExt::from_bytes(b"caf\xe9");
    fs::write(room.path("one/DCIM").join(legacy), "third").unwrap();
    tab.drop_on("#drop", &[&room.path("one/DCIM")]);
    tab.shows("#compose [role=alert]", "is not UTF-8");
}

#[test]
fn nothing_is_destroyed_unasked_and_lock_locks() {
    let room = Newsroom::start();
    fs::write(room.path("ana/outbox").join(room.seal("--message ruined")).join("entry.toml"), "").unwrap();
    room.run("post --home ana --story unedited --later --message only").ok();
    let mut ana = open(&room);
    let tab = &mut ana.tab;
    tab.eval(DECLINE);
    tab.click("#items .remove");
    assert!(tab.until("window.asked").to_string().contains("there is no other"));
    tab.eval("window.confirm = () => true");
    tab.click("#unreadable .remove");
    tab.until("document.getElementById('unreadable').children.length === 0");

    tab.eval(&format!("{DECLINE}, void (window.other = window.open(location.href))"));
    tab.until("Boolean(other.document.getElementById('message')?.checkVisibility())");
    let write = |words| {
        format!(
            "{{ const it = other.document.getElementById('message'); it.value = '{words}'; it.dispatchEvent(new Event('input')) }}"
        )
    };
    let drafts = |count| format!("navigator.locks.query().then((all) => all.held.length === {count})");
    tab.eval(&write("draft"));
    tab.until(&drafts(1));
    tab.click("#quit");
    assert!(tab.until("window.asked").to_string().contains("in another tab"));
    tab.eval(&write(""));
    tab.until(&drafts(0));
    tab.eval("other.close()");

    tab.click("#lock");
    ["#new-passphrase", "#same-passphrase"].iter().for_each(|field| tab.fill(field, "by the old harbour crane"));
    tab.click_and_load("#protect .primary");
    tab.shows("#unlock", "Alibi is locked");
}

#[test]
fn replies_come_during_a_long_upload_and_the_next_item_says_why_it_waits() {
    let mut room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&item, "thanks");
    room.tend_outbox();
    // The app then asks for none until an item has left.
    fs::remove_file(room.path("ana/mailbox/bureaus.toml")).unwrap();
    let listed = room.move_inbox();
    let _shut = Gate::start(&listed, room.inbox.clone());
    fs::write(room.path("film"), noise(1, 100_000)).unwrap();
    ["film", "--message later"].iter().for_each(|arguments| _ = room.seal(arguments));
    let mut ana = open(&room);
    ana.tab.shows("#items .behind", "another is being sent");
    ana.tab.shows("#replies", "thanks");
}

#[test]
fn a_folder_is_refused_if_she_cannot_enter_a_part_of_it_but_goes_once_she_says_that_a_part_is_empty() {
    let room = Newsroom::start();
    for folder in ["leak/scans", "sound/empty"] {
        fs::create_dir_all(room.path(folder)).unwrap();
    }
    ["leak/note", "leak/scans/1.pdf", "sound/note"].iter().for_each(|name| fs::write(room.path(name), name).unwrap());
    let set_mode = |mode| {
        fs::set_permissions(room.path("leak/scans"), std::os::unix::fs::PermissionsExt::from_mode(mode)).unwrap()
    };
    set_mode(0o644);
    let mut app = crate::browser::Running::start(&mut room.network.command(&["app", "--home", "ana", "--no-browser"]));
    let mut tab = crate::browser::Browser::open_unprivileged(&app.url());
    tab.drop_on("#drop", &[&room.path("leak"), &room.path("sound")]);
    let told = tab.text("#attached:has(*), #compose [role=alert]:not(:empty)");
    set_mode(0o755);
    assert!(told.contains("“leak” was left out: your browser finds nothing in “leak/scans”"), "{told}");
    tab.drop_on("#drop", &[&room.path("sound")]);
    assert!(tab.text("#attached:has(*)").starts_with("sound · 1 file"));
}

#[test]
fn no_dropped_file_goes_under_a_name_that_the_browser_gave_it() {
    let room = Newsroom::start();
    for card in ["one", "two"] {
        fs::create_dir(room.path(card)).and_then(|()| fs::write(room.path(card).join("a.jpg"), card)).unwrap();
    }
    let mut ana = open(&room);
    ana.tab.fill("#story", STORY);
    ana.tab.drop_on("#drop", &[&room.path("one/a.jpg"), &room.path("two/a.jpg")]);
    ana.tab.shows("#compose [role=alert]", "your browser numbers files of one name: “a.jpg”, “a (1).jpg”");
    ana.tab.drop_on("#drop", &[&room.path("one/a.jpg")]);
    ana.tab.until("document.getElementById('attached').children.length === 1");
    ana.tab.drop_on("#drop", &[&room.path("two/a.jpg")]);
    ana.tab.until("document.getElementById('attached').children.length === 2");
    ana.tab.click("#post");
    ana.tab.shows("#items .standing", "Delivered to paris");
    let files = crate::files_under(&room.path("edna-items").join(&room.fetch_all("edna")[0]).join("files"));
    assert_eq!(files.len(), 2);
    assert!(files.iter().all(|path| path.ends_with("a.jpg")), "{files:?}");
}
