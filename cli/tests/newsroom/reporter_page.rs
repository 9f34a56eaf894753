//! The reporter's page says what is so, and an action does what she was asked about.

use serde_json::json;

use super::common::{FAR, eventually};
use super::pages::Page;
use super::waiving::BESIDE_BELGIUM;
use super::{Newsroom, STORY, ids};

fn open(room: &Newsroom) -> Page {
    Page::open(&mut room.network.command(&["app", "--home", "ana"]))
}

#[test]
fn an_item_that_leaves_while_she_is_asked_is_not_removed_unseen_and_a_copy_goes_without_its_record() {
    let mut room = Newsroom::start();
    room.network.kill("endpoint-7400");
    let mut ana = open(&room);
    let tab = &mut ana.tab;
    tab.resize(360, 640);
    tab.fill("#story", STORY);
    tab.fill("#message", "news");
    tab.click("#post");
    tab.shows("#items .standing", "Waiting");
    tab.shows("#compose #just-posted", "Waiting");
    tab.until("(({ top, bottom }) => top >= 0 && bottom <= innerHeight)(document.getElementById('just-posted').getBoundingClientRect())");

    tab.click("#items .again");
    tab.shows("#still-waits", "still waits");
    // The button of this moment stands for a question that she has yet to answer.
    tab.eval("window.asked = [], window.confirm = (words) => asked.push(words), window.pressed = items.querySelector('.remove'), 0");
    room.network.start_node("endpoint-7400");
    tab.shows("#items .standing", "Delivered");
    tab.until("document.getElementById('still-waits').hidden");
    tab.eval("pressed.onclick(), 0");
    tab.shows("#outbox > [role=alert]", "Nothing was removed: the item has left meanwhile");
    assert_eq!(tab.eval("asked.map((words) => words.includes('never left'))"), json!([true]));

    room.network.kill("inbox");
    eventually("she is told", || {
        tab.click("#ask");
        let shown = tab.text("#items");
        shown.contains("Cannot ask whether the bureau paris still has it").then_some(()).ok_or(shown)
    });
    room.start_inbox();
    room.fetch("edna");
    eventually("her copy stays", || {
        tab.click("#ask");
        let shown = tab.text("#items");
        (shown.contains("Your copy stays") && shown.contains("and its certificate") && !shown.contains("Cannot ask"))
            .then_some(())
            .ok_or(shown)
    });
    tab.click("#show-settings");
    tab.eval("window.confirm = (words) => !asked.push(words)");
    tab.click("#keep-record");
    tab.until("asked.at(-1).includes('still has all of 1 item')");
    tab.click("#hide-settings");

    tab.eval("window.confirm = () => true");
    tab.click("#items .remove");
    tab.until("!items.textContent.includes('Your copy stays')");
    assert_eq!(room.succeed("outbox --home ana --list")["kept"], json!([]));
    assert_eq!(room.succeed("sent --home ana")["items"][0]["has_certificate"], true);
}

#[test]
fn every_item_that_she_keeps_has_its_certificate_however_many_they_are() {
    let room = Newsroom::start();
    (0..22).for_each(|number| drop(room.seal(&format!("-m {number}"))));
    room.tend_outbox();
    room.fetch("edna");
    room.until("outbox --home ana", |told| ids(&told["kept"]).len() == 22);
    let mut ana = open(&room);
    ana.tab.until("items.querySelectorAll('.record').length === 22 && older.hidden");
}

#[test]
fn a_tick_covers_the_country_that_she_has_just_typed_and_no_reply_is_asked_for_anyway_until_she_says_so() {
    let room = Newsroom::at(BESIDE_BELGIUM, "");
    room.run(&format!("settings --home ana --never {FAR}")).ok();
    let mut ana = open(&room);
    let tab = &mut ana.tab;
    tab.shows("#avoiding", "Avoiding");
    // One click ends her typing and ticks the box.
    tab.eval("country.value = 'Belgium', country.dispatchEvent(new Event('change')), anyway.click()");
    tab.shows("#chosen", "Belgium");
    tab.fill("#story", STORY);
    tab.fill("#message", "news");
    assert_eq!(tab.eval("anyway.checked"), true);
    tab.click("#post");
    tab.shows("#items .facts", "Waived: Belgium");

    room.reply(&ids(&room.fetch("edna")["items"])[0], "Leave");
    tab.shows("#items-waived", "has waived Belgium");
    tab.shows("#ask-offer", "Replies cannot come with proof for Belgium");
    assert_eq!(tab.eval("document.getElementById('asked-anyway').textContent"), "");
    assert_eq!(tab.eval("document.getElementById('no-replies').hidden"), true);
}
