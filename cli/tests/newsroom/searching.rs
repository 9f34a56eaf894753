//! Names and words as people type them, and the desk's page while a reply is under way or has failed.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::{FAR, PLACE, eventually};
use crate::desk_page::send;
use crate::tray::{lists, open_desk};
use crate::{Newsroom, STORY, ids};

#[test]
fn names_and_words_match_in_any_spelling_and_only_what_was_sent_is_remembered() {
    let room = Newsroom::start();
    let invitation = room.run("admin invite Zoe\u{308}").ok();
    let pasted = format!("Hello,\n{invitation}\n\nSent from my phone");
    eventually("she joins", || {
        match room.network.run(&["join", &pasted, "--home", "zoe", "--at", PLACE, "--never", FAR]) {
            ran if ran.code == Some(0) => Ok(()),
            ran => Err(ran),
        }
    });
    fs::write(room.path("a\u{f1}o.txt"), "scan").unwrap();
    let port = room.seal("--message Diyarbakır-Łódź-O’Brien a\u{f1}o.txt");
    let hers = room.run(&format!("post --home zoe --story {STORY} --later --message قُتِلَ")).ok().trim().to_owned();
    room.tend_outbox();
    room.succeed("outbox --home zoe");
    let is_proved = |told: &Value| [0, 1].iter().all(|it| told["items"][it]["facts"]["content"] == "proved");
    room.until("desk fetch --home edna", is_proved);
    let found = |arguments: &str| ids(&room.list("edna", arguments)["items"]);
    for words in ["DİYARBAKIR", "lodz", "o'brien", "AN\u{303}O", &port[..6], "--from ANA"] {
        assert_eq!(found(words), [&*port], "{words}");
    }
    for words in ["قتل", "--from Zo\u{eb}", "--from zoe"] {
        assert_eq!(found(words), [&*hers], "{words}");
    }
    assert_eq!([found(&port[..5]), found(&port[1..])].concat(), Vec::<String>::new());
    let write = |name| format!("desk write --home edna --story {STORY} --to {name} Call");
    room.run(&write("Zoe")).fails(2, "its reporters are");
    room.run_until(&write("ZO\u{cb}"), |ran| ran.code == Some(0));

    let folder = format!("edna/items/{port}");
    let respelled = format!("{folder}/files/AN\u{303}O.txt");
    let verify = format!("verify {folder}/certificate.json --network edna/network.toml --file {respelled}");
    for (text, code) in [("scan", 0), ("scam", 1)] {
        fs::write(room.path(&respelled), text).unwrap();
        assert_eq!(room.run(&verify).code, Some(code));
    }

    fs::write(room.path(&folder).join("message.txt"), "forged").unwrap();
    let mut edna = open_desk(&room, "edna");
    edna.tab.fill("#search", "forged");
    lists(&mut edna.tab, &[&port]);
    fs::rename(room.path(&folder), room.path("moved")).unwrap();
    room.fetch_to_tray("edna");
    for (words, found) in [("forged ", &[][..]), ("lodz", &[&port])] {
        edna.tab.fill("#search", words);
        lists(&mut edna.tab, found);
    }

    edna.tab.fill("#search", "");
    lists(&mut edna.tab, &[&hers, &port]);
    edna.tab.resize(1280, 420);
    edna.tab.shows("#lone-key", "key");
    let heights =
        "['lone-key', 'items'].map((id) => document.getElementById(id)).map((it) => it.scrollHeight > it.clientHeight)";
    assert_eq!(edna.tab.eval(heights), json!([false, true]), "only the list gives way");
}

#[test]
fn words_typed_during_a_send_stay_in_their_box_and_a_reply_that_failed_is_marked_and_called_unsent() {
    let mut room = Newsroom::start();
    room.network.join("bea");
    let beas = room.run(&format!("post --home bea --story {STORY} --later --message one")).ok().trim().to_owned();
    let anas = room.seal("--message two");
    room.succeed("outbox --home bea");
    room.tend_outbox();
    let mut edna = open_desk(&room, "edna");
    let tab = &mut edna.tab;
    lists(tab, &[&anas, &beas]);
    tab.press("j");
    tab.shows("#message", "two");
    tab.press("r");
    tab.write("Thanks");
    room.network.signal("inbox", Signal::STOP);
    tab.press("Ctrl+Enter");
    tab.shows("#sent", "Sealing and sending");
    // A browser takes the focus from a disabled control when it next draws.
    tab.eval("new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn)))");
    tab.press("j e r k");
    room.network.signal("inbox", Signal::CONT);
    let rest = if tab.text("#sent.good, #sent.bad").contains("is not sent yet") { "jerk" } else { "Thanksjerk" };
    tab.press("s");
    assert_eq!(tab.eval("[document.activeElement.value, sender.textContent]"), json!([format!("{rest}s"), "ana"]));
    assert!(room.list("edna", "")["items"].as_array().unwrap().iter().all(|it| it["is_done"] == false));
    tab.fill("#reply", "Thanks");
    send(tab);

    room.network.kill("inbox");
    tab.press("Escape j");
    tab.shows("#message", "one");
    tab.fill("#reply", "Leave");
    tab.eval(&format!("send.click(), document.querySelector('#items [value=\"{anas}\"]').click()"));
    tab.shows("#failure", "Your words to bea were not confirmed");
    tab.eval("window.onbeforeunload = null");
    tab.go(&edna.url);
    let row = format!("#items [value='{beas}']");
    tab.shows(&row, "Reply not confirmed");
    assert!(!tab.text(&format!("#items [value='{anas}']")).contains("not confirmed"));
    tab.click(&row);
    tab.shows("#replied", "Leave");
    let shown: Value = serde_json::from_str(&room.run(&format!("desk show --home edna {anas} --json")).ok()).unwrap();
    let stale = json!(json!([shown["thread"]["replies"][0]["id"], false]).to_string());
    let how = format!("{{ method: 'POST', headers: {{ 'content-type': 'application/json' }}, body: {stale} }}");
    let told = tab.eval(&format!("fetch('forget', {how}).then((answer) => answer.text())"));
    assert!(told.as_str().unwrap().contains("the reporter gets it"), "{told}");
    tab.eval("window.confirm = (words) => (window.asked = words)");
    tab.click("#replied .mine button");
    assert!(tab.eval("asked").as_str().unwrap().contains("It was not sent"));
    tab.until("!items.textContent.includes('not confirmed')");
}
