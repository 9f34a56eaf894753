//! An editor's day of items: previews, search, marks, threads, removal and other editors' answers.

use std::fs;

use serde_json::{Value, json};

use crate::browser::Browser;
use crate::common::eventually;
use crate::desk_page::send;
use crate::pages::Page;
use crate::{Newsroom, STORY, files_under, ids};

const MARKUP: &str = "<img/src=x/onerror=window.broken=1>";

pub fn open_desk(room: &Newsroom, editor: &str) -> Page {
    let mut page = Page::open(&mut room.network.command(&["desk", "app", "--home", editor]));
    page.tab.resize(1300, 900);
    page
}

/// Waits until the page lists just these.
pub fn lists(tab: &mut Browser, items: &[&String]) {
    let listed = "JSON.stringify([...document.querySelectorAll('#items button')].map((row) => row.value))";
    tab.until(&format!("{listed} === {}", json!(json!(items).to_string())));
}

fn counts(tab: &mut Browser, unread: usize, unanswered: usize) {
    tab.shows("#only", &format!("Unread {unread}\n"));
    tab.shows("#only", &format!("Unanswered {unanswered}\n"));
}

impl Newsroom {
    pub fn list(&self, editor: &str, arguments: &str) -> Value {
        let line = format!("desk list --json --home {editor} {arguments}");
        serde_json::from_str(&self.run(line.trim()).ok()).unwrap()
    }

    pub fn fetch_to_tray(&self, editor: &str) -> Value {
        self.succeed(&format!("desk fetch --home {editor}"))
    }
}

#[test]
fn an_editor_works_through_her_items_by_keyboard_and_her_marks_and_threads_outlast_the_program() {
    let room = Newsroom::start();
    room.network.join("bea");
    fs::write(room.path("Quay.jpg"), "scan").unwrap();
    let [crane, cafe, photo] =
        [&format!("--message crane-{MARKUP}"), "--message Caf\u{e9}-closed", "Quay.jpg"].map(|it| room.seal(it));
    let other = room.run(&format!("post --home bea --story {STORY} --later --message cranes")).ok().trim().to_owned();
    room.tend_outbox();
    room.succeed("outbox --home bea");
    let mut edna = open_desk(&room, "edna");
    let tab = &mut edna.tab;
    lists(tab, &[&other, &photo, &cafe, &crane]);
    counts(tab, 4, 4);
    tab.shows("#items .preview", "cranes");
    tab.shows(&format!("#items [value='{crane}'] .preview"), MARKUP);
    tab.shows(&format!("#items [value='{photo}'] .preview"), "Quay.jpg");

    for (words, found) in
        [("CAFE", &[&cafe][..]), ("crane", &[&other, &crane]), ("crane ana", &[&crane]), ("quay", &[&photo])]
    {
        tab.press("/");
        tab.write(words);
        lists(tab, found);
        tab.press("Enter");
    }
    tab.fill("#search", "");
    tab.press("2");
    lists(tab, &[&other, &photo, &cafe, &crane]);
    tab.press("j");
    counts(tab, 3, 4);
    tab.press("ArrowDown");
    counts(tab, 2, 4);
    tab.press("u e");
    counts(tab, 3, 3);
    tab.press("j");
    tab.shows("#message", "closed");
    assert_eq!(tab.eval("document.activeElement.value"), cafe);
    tab.press("r j e Delete");
    tab.write(MARKUP);
    eventually("the reply is stored", || {
        tab.press("Ctrl+Enter");
        let told = tab.text("#sent.good, #sent.bad");
        told.contains("is sealed").then_some(()).ok_or(told)
    });
    counts(tab, 2, 2);
    // What she has read stays under her eyes until she asks for the list again.
    lists(tab, &[&other, &photo, &cafe, &crane]);
    tab.press("Escape 3");
    lists(tab, &[&other, &crane]);
    edna.assert_clean();
    assert_eq!(room.replies(), [format!("je{MARKUP}")]);

    drop(edna);
    assert_eq!(ids(&room.list("edna", "--unread")["items"]), [&*photo, &crane]);
    assert_eq!(ids(&room.list("edna", "je<img")["items"]), [&*cafe], "her own words are searched too");
    let shown = [&crane, &cafe].map(|id| room.run(&format!("desk show --home edna {}", &id[..6])).ok()).concat();
    assert!(shown.contains(&format!("  | crane-{MARKUP}")) && shown.contains(&format!("  > je{MARKUP}")), "{shown}");
    let mut edna = open_desk(&room, "edna");
    let tab = &mut edna.tab;
    counts(tab, 1, 2);
    tab.click(&format!("#items [value='{cafe}']"));
    tab.shows("#replied .mine", &format!("je{MARKUP}"));
    tab.shows("#before", "crane-");
    tab.shows("#after", "Quay.jpg");
    tab.shows(&format!("#items [value='{cafe}']"), "Answered by you");
    tab.click("#all-from");
    lists(tab, &[&photo, &cafe, &crane]);

    // A preview is only ever what its sender signed.
    fs::write(room.path(&format!("edna/items/{crane}/message.txt")), "forged").unwrap();
    assert_eq!(room.list("edna", "forged")["items"][0]["preview"], "");
    room.run(&format!("desk show --home edna {crane}")).fails(1, "its message has been changed");

    tab.resize(360, 640);
    tab.assert_fits();
    tab.click(&format!("#items [value='{photo}']"));
    tab.shows("#files", "Quay.jpg");
    assert_eq!(tab.eval("document.getElementById('tray').checkVisibility()"), false);
    tab.assert_fits();
    tab.press("Escape");
    tab.shows("#items", "closed");
    edna.assert_clean();
}

#[test]
fn a_removed_item_stays_away_although_its_bureau_has_it_and_a_double_click_removes_one() {
    let mut room = Newsroom::start();
    let [kept, removed] = ["--message kept", "--message secret-tip"].map(|it| room.seal(it));
    room.tend_outbox();
    let mut edna = open_desk(&room, "edna");
    let tab = &mut edna.tab;
    lists(tab, &[&removed, &kept]);
    tab.press("j");
    tab.fill("#reply", "secret-answer");
    send(tab);
    tab.eval("window.confirm = () => true");
    tab.double_click("#remove", "document.getElementById('message').textContent === 'kept'");
    lists(tab, &[&kept]);
    drop(edna);
    assert!(!room.shows("edna", b"secret-"));

    // Her word that she has had it, and her reply, outlast a bureau's loss of everything.
    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site")).unwrap();
    room.start_inbox();
    room.tend_outbox();
    for _ in 0..2 {
        let told = room.fetch_to_tray("edna");
        assert_eq!((ids(&told["items"]), &told["absent"]), (vec![kept.clone()], &json!([])));
        // Without its record, the fetch opens the parcel again.
        let record = room.path(&format!("edna/data/desk/{removed}.json"));
        [record.with_extension("json.copy"), record].iter().for_each(|path| fs::write(path, "rot").unwrap());
    }
    assert!(!room.shows("edna", b"secret-"));
    assert_eq!((room.replies(), room.tend_outbox()), (vec!["secret-answer".into()], Vec::new()));

    room.run(&format!("desk remove --home edna {kept} 000000")).fails(2, "is not the id of an item");
    room.run(&format!("desk restore --home edna {kept}")).fails(2, "that you have removed");
    room.run(&format!("desk restore --home edna {removed}")).ok();
    room.run(&format!("desk remove --home edna edna/items/{kept}")).ok();
    assert_eq!(ids(&room.fetch_to_tray("edna")["items"]), [removed]);
}

#[test]
fn what_her_disk_cannot_read_is_not_taken_for_absent() {
    let room = Newsroom::start();
    let item = room.seal("--message crane");
    room.tend_outbox();
    let folder = room.path(&format!("edna/items/{item}"));
    let [nameless, failed] = ["", "failed-"].map(|it| folder.join(format!("{it}certificate-without-name.json")));
    room.fetch_to_tray("edna");
    fs::write(&nameless, "rot").unwrap();
    room.fetch_to_tray("edna");
    assert!(!nameless.exists() && fs::read(failed).unwrap() == b"rot");

    for path in [alibi_parcel::MESSAGE, "certificate.json"].map(|name| folder.join(name)) {
        fs::remove_file(&path).ok();
        fs::create_dir(path).unwrap();
    }
    let found = room.run("desk list --json --home edna crane");
    let row = &serde_json::from_str::<Value>(&found.out).unwrap()["items"][0];
    assert!(row["preview"].as_str().unwrap().contains("cannot be read"), "{row}");
    assert!(row["flaw"].as_str().unwrap().contains("certificate.json"), "{row}");
}

#[test]
fn other_editors_see_who_has_answered_but_not_what_and_a_letter_of_her_own_answers_nothing() {
    let mut room = Newsroom::start();
    room.add_editor("nina", STORY);
    let [answered, open] = ["--message one", "--message two"].map(|it| room.seal(it));
    room.tend_outbox();
    room.fetch_to_tray("edna");
    room.reply(&answered, "secret-answer");
    let write = |to: &str, story: &str| format!("desk write --home edna --story {story} --to {to} secret-letter");
    room.run(&write("bea", STORY)).fails(2, "its reporters are \"ana\"");
    room.run(&write("ana", "sport")).fails(2, "you know none of its reporters");
    room.run_until(&write("ana", STORY), |ran| ran.code == Some(0));
    // A stall can leave the sign to her next fetch.
    eventually("the bureau has the sign", || {
        room.fetch_to_tray("edna");
        room.shows("site", b"file-answered-").then_some(()).ok_or(())
    });
    assert_eq!(ids(&room.list("edna", "--unanswered")["items"]), [&*open]);

    let mut nina = open_desk(&room, "nina");
    let tab = &mut nina.tab;
    tab.shows(&format!("#items [value='{answered}']"), "Answered by edna");
    counts(tab, 2, 1);
    tab.press("w");
    tab.fill("#reporters", &open);
    tab.click("#begin");
    tab.shows("#sender", "To ana, on harbour");
    tab.write("Are you safe?");
    tab.lose_answers(&["/write"]);
    tab.click("#send");
    tab.shows("#sent.bad", "did not answer");
    // Her latest item is another by the second try, from a page that has been reloaded.
    let later = room.seal("--message three");
    room.tend_outbox();
    tab.eval("window.onbeforeunload = null");
    tab.go(&nina.url);
    lists(tab, &[&later, &open, &answered]);
    tab.press("w");
    tab.fill("#reporters", &later);
    tab.click("#begin");
    tab.shows("#before .mine", "Are you safe?");
    tab.write("Are you safe?");
    send(tab);
    counts(tab, 3, 2);
    nina.assert_clean();
    assert!(!room.shows("nina", b"secret-") && !room.shows("site", b"secret-"));
    assert_eq!(room.replies(), ["secret-answer", "secret-letter", "Are you safe?"]);
    let told = room.succeed("replies --home ana");
    assert_eq!([0, 1].map(|number| told["replies"][number]["reply"]["item"].clone()), [json!(answered), json!(null)]);

    // A sign that its bureau has lost is left again, and an editor who has seen it does not forget.
    drop(nina);
    room.network.kill("inbox");
    let is_sign = |path: &std::path::PathBuf| path.to_str().unwrap().contains("file-answered-");
    assert!(files_under(&room.path("site")).iter().any(is_sign));
    fs::remove_dir_all(room.path("site")).unwrap();
    room.start_inbox();
    room.fetch_to_tray("nina");
    assert_eq!(room.list("nina", "one")["items"][0]["answered_by"], json!(["edna"]));
}

#[test]
fn a_long_list_turns_its_pages_and_marking_all_spares_an_item_that_she_has_not_been_shown() {
    let room = Newsroom::start();
    let items = Vec::from_iter((0..52).map(|number| room.seal(&format!("--message note-{number}"))));
    room.tend_outbox();
    let mut edna = open_desk(&room, "edna");
    let tab = &mut edna.tab;
    tab.shows("#shown", "1–50 of 52");
    tab.click(&format!("#items [value='{}']", items[2]));
    tab.press("j");
    tab.shows("#message", "note-1");
    lists(tab, &[&items[1], &items[0]]);
    tab.press("k");
    tab.shows("#shown", "1–50 of 52");
    tab.shows("#message", "note-2");

    // The page's call is held up until another item has come.
    tab.eval(
        "window.confirm = () => true, window.sound = fetch, window.held = new Promise((go) => (window.release = go)),
        window.fetch = (route, how) => (how.body?.includes('\"all\"') ? held : Promise.resolve()).then(() => sound(route, how)), 0",
    );
    tab.click("#mark-all");
    let late = room.seal("--message late");
    room.tend_outbox();
    tab.shows("#shown", "of 53");
    tab.eval("release()");
    counts(tab, 1, 53);
    assert_eq!(ids(&room.list("edna", "--unread")["items"]), [late]);
    room.run("desk mark --home edna done --all").ok();
    assert_eq!(room.list("edna", "")["unanswered"], 0);
}
