//! The reporter's page: what it shows is what her home holds, and what she added is what goes.

use std::fs;

use alibi_base::Home;
use alibi_client::Reporter;
use alibi_newsroom::mail::{Item, Outbox, State};
use serde_json::json;

use crate::common::gate::Gate;
use crate::common::{PLACE, eventually};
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
    ["film", "film"].iter().for_each(|arguments| _ = room.seal(arguments));
    let mut ana = open(&room);
    ana.tab.shows("#items .behind", "Others are being sent");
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

fn posted(room: &Newsroom) -> Vec<Item> {
    Outbox::of(&Reporter::open(Home::new(room.path("ana"))).unwrap()).list().unwrap().items
}

#[test]
fn a_double_click_removes_one_thing_and_neither_that_nor_a_lost_answer_posts_twice() {
    let room = Newsroom::start();
    let mut ana = open(&room);
    let tab = &mut ana.tab;
    let chips = |list, count| format!("document.querySelectorAll('#{list} .chip').length === {count}");
    // Each name is as wide as the next, so the second click meets another cross.
    tab.eval("for (const all of document.styleSheets) all.insertRule('.chip .text { width: 90px }')");
    tab.fill("#country", "Fiji, Tonga");
    tab.until(&chips("chosen", 3));
    tab.double_click("#chosen button", &chips("chosen", 2));
    tab.double_click("#map [data-code=MN]", &chips("chosen", 3));
    assert_eq!(tab.text("#chosen"), "Mongolia×Tonga×Samoa×");
    for name in ["a", "b"] {
        fs::write(room.path(name), name).unwrap();
    }
    tab.drop_on("#drop", &[&room.path("a"), &room.path("b")]);
    tab.until(&chips("attached", 2));
    tab.double_click("#attached button", &chips("attached", 1));

    let is_posted = "document.getElementById('message').value === '' && !document.getElementById('post').disabled";
    let has_no_error = "document.querySelector('#compose > [role=alert]').textContent === ''";
    tab.fill("#story", "unedited");
    tab.fill("#message", "clicked");
    tab.double_click("#post", is_posted);
    tab.click("#post");
    tab.until(is_posted);
    assert_eq!(tab.eval(has_no_error), true);
    let [first] = &posted(&room)[..] else { panic!("not one item") };
    assert_eq!((first.files, json!(first.policy().unwrap().never)), (1, json!(["MN", "TO", "WS"])));

    tab.lose_answers(&["post"]);
    tab.fill("#message", "lost once");
    tab.click("#post");
    tab.until(is_posted);
    for (words, change) in [("lost for long", None), ("lost and", Some("changed"))] {
        tab.lose_answers(&["post", "withdraw"]);
        tab.fill("#message", words);
        tab.click("#post");
        tab.shows("#compose > [role=alert]", "may have been posted");
        tab.lose_answers(&[]);
        if let Some(other) = change {
            tab.fill("#message", other);
            tab.click("#post");
            tab.shows("#compose > [role=alert]", "was posted, as it was before your changes");
        }
        tab.click("#post");
        tab.until(is_posted);
    }
    tab.lose_answers(&["/0"]);
    tab.fill("#message", "never");
    tab.drop_on("#drop", &[&room.path("a")]);
    tab.until(&chips("attached", 1));
    tab.click("#post");
    tab.shows("#compose > [role=alert]", "Nothing was posted: Alibi did not answer");
    let home = Reporter::open(Home::new(room.path("ana"))).unwrap();
    let messages = Vec::from_iter(posted(&room).iter().map(|item| Outbox::of(&home).message(item.id).unwrap()));
    assert_eq!(messages, ["clicked", "lost once", "lost for long", "lost and", "changed"]);
    ana.assert_clean();
}

#[test]
fn an_item_that_is_written_again_keeps_its_files_and_each_reply_names_its_item() {
    let room = Newsroom::start();
    let files =
        [("scans/1.pdf", noise(1, 300_000)), ("scans/empty", vec![]), ("note", noise(2, 9)), ("more", noise(3, 9))];
    fs::create_dir(room.path("scans")).unwrap();
    files.iter().for_each(|(path, bytes)| fs::write(room.path(path), bytes).unwrap());
    room.run("post --home ana --story harbor --later --never WS,TO -m sailed scans note").ok();
    let mut ana = open(&room);
    let tab = &mut ana.tab;
    tab.eval(DECLINE);
    tab.click("#items .again");
    assert!(tab.until("window.asked").to_string().contains("avoiding Samoa and Tonga"));
    tab.fill("#country", "Tonga");
    tab.shows("#chosen", "Tonga");
    tab.click("#items .again");
    tab.shows("#attached", "From your earlier item · 3 files");
    tab.eval(DECLINE);
    tab.click("#items .remove");
    assert!(tab.until("window.asked").to_string().contains("needs its files"));
    tab.drop_on("#drop", &[&room.path("more")]);
    tab.shows("#attached", "more");
    tab.fill("#story", STORY);
    tab.click("#post");
    tab.shows("#items .standing", "Delivered to paris");
    let first = room.fetch_all("edna").remove(0);
    let item = room.path("edna-items").join(&first);
    assert!(files.iter().all(|(path, bytes)| fs::read(item.join("files").join(path)).unwrap() == *bytes));

    let second = room.seal("--message sank");
    eventually("her editor has both", || Some(room.fetch_all("edna")).filter(|all| all.len() == 2).ok_or(()));
    [(&first, "where"), (&second, "when")].iter().for_each(|(item, words)| room.reply(item, words));
    eventually("she has both replies", || Some(room.replies()).filter(|all| all.len() == 2).ok_or(()));
    let names_each = |tab: &mut crate::browser::Browser| {
        for (row, item, words) in [(2, &first, "where"), (1, &second, "when")] {
            tab.shows(&format!("#replies > :nth-child({row}) .words"), words);
            tab.shows(&format!("#replies > :nth-child({row}) .answers"), &format!("item {} of ", &item[..6]));
        }
    };
    names_each(tab);
    tab.shows("#replies > :last-child .answers", "sailed");
    tab.shows("#items .kept", "alibi desk spare");
    drop(ana);
    room.run_until("desk spare --home edna --out stick", |ran| ran.code == Some(0));
    room.run_until("outbox --home ana", |ran| !ran.out.contains(&first) && !ran.out.contains(&second));
    names_each(&mut open(&room).tab);
}

#[test]
fn go_on_lifts_the_stop_of_one_item() {
    let room = Newsroom::start();
    let ids = ["first", "second"].map(|words| room.seal(&format!("--stop-after 1 --message {words}")));
    for id in &ids {
        let entry = room.path("ana/outbox").join(id).join("entry.toml");
        fs::write(&entry, fs::read_to_string(&entry).unwrap().replace("\"waiting\"", "\"stopped\"")).unwrap();
    }
    let mut ana = open(&room);
    ana.tab.until("document.querySelectorAll('#items .resume').length === 2");
    ana.tab.click("#items > :last-child .resume");
    // The page's buttons wait until the program has done all that it was asked.
    ana.tab.shows("#items > :first-child button", "");
    assert_eq!(posted(&room)[1].state, State::Stopped);
    eventually("the other goes", || Some(posted(&room).remove(0)).filter(Item::has_left).ok_or(()));
    assert_eq!(posted(&room)[1].state, State::Stopped);
}

#[test]
fn a_forecast_is_withdrawn_for_a_mistyped_town_and_when_the_network_goes() {
    let mut room = Newsroom::start();
    let mut ana = open(&room);
    let tab = &mut ana.tab;
    tab.eval("{ const wait = setTimeout; window.setTimeout = (work, ms, it) => wait(work, Math.min(ms, 1000), it) }");
    tab.fill("#town", PLACE);
    tab.shows("#forecast .good", "should be provable");
    tab.fill("#town", "Pariss, Frnace");
    tab.text("#where [role=alert]:not(:empty)");
    assert!(tab.text("#forecast").starts_with("Give your town"));
    tab.fill("#town", PLACE);
    tab.shows("#forecast .good", "should be provable");
    room.network.names().iter().for_each(|name| room.network.kill(name));
    tab.text("#forecast .unanswered");
}
