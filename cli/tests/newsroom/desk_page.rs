//! `alibi desk app`, in a browser.

use std::fs;

use crate::browser::{Browser, Running};
use crate::common::eventually;
use crate::{Newsroom, files_under, noise};

const NAME: &str = "<img src=x> 100% #1?.html";
const MESSAGE: &str = "<img/src=x>";

#[test]
fn an_editor_reads_saves_verifies_and_answers_an_item_whose_words_stay_text() {
    let room = Newsroom::start();
    let mut running = Running::start(&mut room.network.command(&["desk", "app", "--no-browser", "--home", "edna"]));
    let url = running.url();
    let mut page = Browser::open(&url);
    fs::create_dir(room.path("photos")).unwrap();
    fs::write(room.path("photos").join(NAME), "<script>crane</script>").unwrap();
    fs::write(room.path("photos/quay.jpg"), noise(1, 20_000)).unwrap();
    let id = room.seal(&format!("--message {MESSAGE} photos"));
    room.tend_outbox();

    page.shows("#items button", "All content Proved");
    page.click("#items button");
    assert_eq!(page.text("#sender"), "ana");
    page.shows("#message", MESSAGE);
    page.shows("#facts", " Unproved");
    page.shows("#files a", NAME);
    assert_eq!(page.eval("document.images.length"), 0);
    assert_eq!(fs::read(page.download("#files a").1).unwrap(), b"<script>crane</script>");
    let outside = format!("fetch('items/{id}/file/..%2F..%2Fidentity.key').then((answer) => answer.text())");
    assert_eq!(page.eval(&outside), "\"../../identity.key\" is not a file's name");

    page.click("#files li:last-child button");
    page.shows("#verified.good", "quay.jpg is exactly what ana sent");
    fs::write(room.path(&format!("edna/items/{id}/files/photos/quay.jpg")), noise(2, 20_000)).unwrap();
    page.click("#files li:last-child button");
    page.shows("#verified.bad", "FAILS");
    page.choose("#copy", "renamed.txt", "<script>crane</script>");
    page.shows("#verified.good", NAME);
    page.choose("#copy", NAME, "<script>crate</script>");
    page.shows("#verified.bad", "FAILS");

    page.fill("#reply", "Is anyone hurt?");
    page.choose("#attach", "map.txt", "the east gate");
    eventually("the reply is stored", || {
        page.click("#send");
        let told = page.text("#sent.good, #sent.bad");
        told.contains("is sealed").then_some(()).ok_or(told)
    });
    page.assert_clean(&url);
    eventually("she has it", || {
        let ran = room.run("replies --home ana --out answers");
        let has_map = files_under(&room.path("answers")).iter().any(|path| fs::read(path).unwrap() == b"the east gate");
        (has_map && ran.out.contains("Is anyone hurt?")).then_some(()).ok_or(ran)
    });
}

#[test]
fn an_item_that_its_bureau_has_lost_is_shown_as_missing_until_she_dismisses_it() {
    let mut room = Newsroom::start();
    room.seal("--message lost");
    room.tend_outbox();
    // A stall can leave her word of the delivery to her next command.
    eventually("the log has the delivery", || {
        room.tend_outbox();
        room.network.kill("inbox");
        fs::remove_dir_all(room.path("site")).unwrap();
        room.start_inbox();
        let told = room.fetch("edna");
        told["absent"][0].is_object().then_some(()).ok_or(told)
    });
    let mut running = Running::start(&mut room.network.command(&["desk", "app", "--no-browser", "--home", "edna"]));
    let mut page = Browser::open(&running.url());
    page.shows("#missing", "Missing");
    page.shows("#missing", "ana delivered an item of harbour to paris");
    page.click("#missing button");
    page.until("document.getElementById('missing').children.length === 0");
}
