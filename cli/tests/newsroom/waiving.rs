//! Items, files and replies under a policy that has Belgium, which is too near the bureau to be proved.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::Command;

use alibi_base::Home;
use alibi_client::{Client, Profile, Refusal, Reporter};
use alibi_newsroom::mail::{Host, Item, News, Outbox, State};
use alibi_newsroom::transfer::Line;
use alibi_proof::Waiver;
use alibi_protocol::advice::{self, Cause};
use serde_json::json;

use super::common::{FAR, eventually};
use super::pages::Page;
use super::{Newsroom, STORY, ids, noise};

/// An anchor's disc there ends 2 km short of Belgium's region, which is less than a proof allows for her travel.
pub const BESIDE_BELGIUM: &str = "50.0,2.9";

struct Disk;

impl alibi_checker::Files for Disk {
    fn open(&self, path: &Path) -> io::Result<impl Read> {
        File::open(path)
    }

    fn path_below(&self, _: &Path, _: &Path) -> Vec<PathBuf> {
        Vec::new()
    }
}

/// She is on a link by which nothing can be proved.
pub struct Unprovable;

impl Host for Unprovable {
    async fn connect(&self, reporter: &Reporter, mut profile: Profile) -> anyhow::Result<Line> {
        let all = Waiver::of_all(&profile.policy);
        let refusal = advice::Refusal { waiver: Some(all.clone()), ..Cause::UncountedResends.into() };
        anyhow::ensure!(profile.item.is_none() || profile.waived == all, Refusal::Plan(refusal));
        profile.waived = all;
        Ok(Line::when_ready(Client::start(reporter, profile)?).await?.0)
    }

    async fn stopped(&self) {
        std::future::pending().await
    }

    fn tell(&self, _: &Item, _: News<'_>) {}
}

/// Tends her outbox on such a link, until its one item is stored or is held for its certificate. Returns its id.
pub fn tend_unprovably(room: &Newsroom) -> String {
    let ana = Reporter::open(Home::new(room.path("ana"))).unwrap();
    tend_unprovably_in(&Outbox::of(&ana))
}

pub fn tend_unprovably_in(outbox: &Outbox) -> String {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("it goes again, or is held", || {
        runtime.block_on(outbox.tend(None, &Unprovable)).unwrap();
        let item = outbox.list().unwrap().items.pop().ok_or(None)?;
        match &item.state {
            State::Stored { .. } if !item.waived().is_empty() => Ok(item.id.to_string()),
            State::Waiting { trouble: Some(why) } if why.contains("post it anew") => Ok(item.id.to_string()),
            other => Err(Some(other.clone())),
        }
    })
}

/// Puts her outbox back as it was before this work.
pub fn forget<T>(room: &Newsroom, work: impl FnOnce() -> T) -> T {
    let [outbox, copy] = ["ana/outbox", "before"].map(|name| room.path(name));
    assert!(Command::new("cp").arg("-a").args([&outbox, &copy]).status().unwrap().success());
    let done = work();
    fs::remove_dir_all(&outbox).and_then(|()| fs::rename(copy, outbox)).unwrap();
    done
}

/// What `verify.html` adds to "It holds".
fn caveat(room: &Newsroom, name: &str) -> String {
    let (file, network) = (room.path(name), Some(room.path("edna/network.toml")));
    let (given, fingerprint, permit_from, disowned, cosigners, trust_retired) = Default::default();
    let request = alibi_checker::Request {
        file,
        given,
        network,
        fingerprint,
        permit_from,
        disowned,
        vouched: None,
        cosigners,
        trust_retired,
    };
    let finding = request.check(&Disk, &mut io::sink()).unwrap();
    assert!(finding.passes);
    finding.caveat.unwrap_or_default()
}

#[test]
fn an_item_waits_for_her_consent_and_then_proves_the_rest_and_all_that_shows_it_says_so() {
    let room = Newsroom::at(BESIDE_BELGIUM, "");
    let waived = json!({ "never": ["BE"], "areas": false, "never_twice": false });
    room.run(&format!("settings --home ana --never BE,{FAR}")).ok();
    fs::write(room.path("photo"), noise(1, 50_000)).unwrap();
    let posted = room.seal("-m Hello photo");
    let told = room.until("outbox --home ana", |told| told["items"][0]["would_waive"] == waived);
    assert!(ids(&told["items"]) == [&*posted] && room.fetch("edna")["items"] == json!([]));

    room.run(&format!("outbox --home ana --anyway {posted}")).fails(1, "waiving BE");
    let told = room.until("outbox --home ana", |told| told["items"][0]["state"]["is"] == "stored");
    let (item, facts) = (ids(&told["items"]).remove(0), &told["items"][0]["state"]["facts"]);
    assert!(item != posted && told["items"][0]["waived"] == waived);
    assert_eq!([&facts["content"], &facts["content_proved"]], [&json!("waived"), &json!(false)]);

    assert_eq!(room.fetch_all("edna"), [&*item]);
    let verify = format!("verify edna-items/{item}/certificate.json --network edna/network.toml --file photo");
    let verified = room.run(&verify);
    assert!(verified.code == Some(1) && verified.out.contains("FAILS for what was waived: BE"), "{verified:?}");
    let audit = |never| room.run(&format!("audit --home edna --story {STORY} --never {never} --accept-proved-content"));
    let saving = format!("{FAR} --bundle bundle --export export --page page");
    assert!(audit(&*saving).ok().contains("says nothing of what was waived: BE"));
    assert!(caveat(&room, "bundle").ends_with("waived: BE.") && caveat(&room, "export").ends_with("not proved: BE."));
    let page = fs::read_to_string(room.path("page")).unwrap();
    assert!(page.contains("waived: BE\",\"findings") && page.contains("\"waived\":\"WAIVED, and so not proved: BE"));
    assert!(audit("BE").out.contains("Audit FAILED"));

    room.reply(&item, "Leave");
    room.until("replies --home ana", |told| told["ok"] == false && told["replies"] == json!([]));
    let told = room.until("replies --home ana --anyway", |told| told["replies"][0]["reply"]["message"] == "Leave");
    assert_eq!([&told["ok"], &told["waived"]], [&json!(false), &waived]);
}

#[test]
fn with_nothing_left_to_prove_an_item_and_a_file_still_arrive_and_count_as_exposed() {
    let room = Newsroom::at(BESIDE_BELGIUM, "");
    let bytes = noise(2, 300_000);
    fs::write(room.path("photo"), &bytes).unwrap();
    let post = format!("post --home ana --story {STORY} --never BE --anyway --accept-proved-content photo");
    let ran = room.run(&post);
    let item = ran.out.trim().to_owned();
    ran.fails(1, "only by waiving BE");
    let told = room.fetch("edna");
    assert!(ids(&told["items"]) == [&*item] && told["items"][0]["facts"]["content"] == "not_proved", "{told}");
    assert!(fs::read(room.path(&format!("edna-items/{item}/files/photo"))).unwrap() == bytes);

    for (never, content) in [("BE".to_owned(), "not_proved"), (format!("BE,{FAR}"), "waived")] {
        let send = format!("send-file --home ana --never {never} --accept-proved-content photo");
        let told = room.until(&format!("{send} --anyway"), |told| told["content"] == content);
        assert_eq!([&told["ok"], &told["waived"]["never"]], [&json!(false), &json!(["BE"])]);
        room.run(&send).fails(1, "nothing was sent");
    }
}

#[test]
fn a_file_that_went_under_a_waiver_is_not_called_proved_for_going_again_without_one() {
    let room = Newsroom::start();
    fs::write(room.path("photo"), noise(3, 20_000)).unwrap();
    let send = "send-file --home ana --accept-proved-content photo";
    room.succeed(send);
    // As a slower link would have left it.
    let mut files = room.path("ana/uploads").read_dir().unwrap().map(|it| it.unwrap().path());
    let record = files.find(|path| path.extension().is_some_and(|it| it == "toml")).unwrap();
    let waived = format!("\n[waived]\nnever = [{FAR:?}]\nareas = false\nnever_twice = false\n");
    fs::write(&record, fs::read_to_string(&record).unwrap() + &waived).unwrap();
    for _ in 0..2 {
        let told = room.until(send, |told| told["earlier"].is_object());
        let facts = [&told["ok"], &told["content"], &told["earlier"]["doubt"]];
        assert_eq!(facts, [&json!(false), &json!("not_known"), &json!("other_terms")]);
    }
}

#[test]
fn an_item_that_a_crash_left_sealed_to_nobody_still_owns_to_what_had_gone() {
    let room = Newsroom::at(BESIDE_BELGIUM, "");
    let entry =
        room.path(&format!("ana/outbox/{}/entry.toml", room.seal(&format!("--never BE,{FAR} --anyway -m Hello"))));
    fs::write(&entry, "begun_at = 'another'\n".to_owned() + &fs::read_to_string(&entry).unwrap()).unwrap();
    let told = room.until("outbox --home ana", |told| told["items"][0]["state"]["is"] == "stored");
    assert_eq!(told["items"][0]["state"]["facts"]["is_count_whole"], false);
    let facts = &room.fetch("edna")["items"][0]["facts"];
    assert!(facts["content"] == "waived" && facts["attempts"]["is_partial"] == true, "{facts}");
}

#[test]
fn an_item_that_an_editor_has_goes_again_only_under_the_policy_of_its_certificate() {
    let mut room = Newsroom::start();
    let item = room.seal("--anyway -m Hello");
    room.tend_outbox();
    assert_eq!(room.fetch_all("edna"), [&*item]);
    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site")).unwrap();
    room.start_inbox();

    assert_eq!(tend_unprovably(&room), item);
    assert_eq!(room.tend_outbox(), [&*item]);
    assert_eq!(room.fetch_all("edna"), [&*item]);
}

#[test]
fn a_home_that_was_put_back_waives_nothing_of_an_item_that_has_arrived_since() {
    let room = Newsroom::start();
    let item = room.seal("--anyway -m Hello");
    forget(&room, || room.tend_outbox());
    assert_eq!(room.fetch_all("edna"), [&*item]);

    assert_eq!(tend_unprovably(&room), item);
    assert_eq!(room.fetch_all("edna"), [&*item]);
}

#[test]
fn a_home_that_was_put_back_neither_waives_afresh_nor_proves_an_item_that_has_gone_with_a_waiver_since() {
    let room = Newsroom::start();
    let item = room.seal("--anyway -m Hello");
    assert_ne!(forget(&room, || tend_unprovably(&room)), item);

    assert_eq!(tend_unprovably(&room), item);
    let told = room.until("outbox --home ana", |told| told["items"][0]["state"]["is"] == "stored");
    assert_eq!(told["items"][0]["state"]["facts"]["content_proved"], false);
    let told = room.fetch("edna");
    let proved = told["items"].as_array().unwrap().iter().map(|it| &it["facts"]["content_proved"]);
    assert_eq!(Vec::from_iter(proved), [false, false]);
}

#[test]
fn a_home_that_was_put_back_owns_to_an_attempt_that_only_the_log_remembers() {
    let room = Newsroom::start();
    room.run("post --home ana --story docks --later --anyway -m Hello").ok();
    forget(&room, || room.run_until("outbox --home ana", |ran| ran.err.contains("has no editor")));
    room.add_editor("dora", "docks");
    tend_unprovably(&room);
    assert_eq!(room.fetch("dora")["items"][0]["facts"]["attempts"]["is_partial"], true);
}

#[test]
fn every_command_that_waives_in_asking_after_an_item_says_so() {
    let room = Newsroom::at(BESIDE_BELGIUM, "");
    room.run(&format!("settings --home ana --never BE,{FAR}")).ok();
    room.seal("--anyway -m Hello");
    room.until("outbox --home ana", |told| told["items"][0]["state"]["is"] == "stored");
    let asks_anyway = || {
        let told = room.until("outbox --home ana", |told| told["waived"]["never"] == json!(["BE"]));
        assert_eq!(told["ok"], false);
    };
    asks_anyway();
    let post = format!("post --home ana --story {STORY} --never {FAR} --accept-proved-content -m Other");
    room.run_until(&post, |ran| ran.code == Some(0) && ran.err.contains("Asking about your items has waived BE"));

    // Only the asking for disowned anchors is left, and her consent has ended with its item.
    room.add_editor("eric", STORY);
    room.fetch("edna");
    room.until("outbox --home ana", |told| told["items"] == json!([]) && told["kept"] == json!([]));
    let told = room.until("outbox --home ana", |told| told["unjudged"].is_string() || told["waived"].is_object());
    assert!(told["ok"] == false && told["waived"].is_null(), "{told}");
}

#[test]
fn her_page_takes_consent_for_one_item_at_a_time_and_neither_page_calls_it_proved_without_the_waiver() {
    let room = Newsroom::at(BESIDE_BELGIUM, "");
    room.run(&format!("settings --home ana --never BE,{FAR}")).ok();
    let mut ana = Page::open(&mut room.network.command(&["app", "--home", "ana"]));
    let (tab, is_ticked) = (&mut ana.tab, "document.getElementById('anyway').checked");
    tab.click("#anyway");
    assert_eq!(tab.eval(is_ticked), true);
    tab.reload();
    tab.until(&format!("document.getElementById('compose')?.checkVisibility() && !{is_ticked}"));
    tab.click("#anyway");
    tab.fill("#country", "NZ");
    tab.until(&format!("!{is_ticked}"));

    tab.fill("#story", STORY);
    tab.fill("#message", "first");
    tab.click("#anyway");
    tab.click("#post");
    tab.shows("#items .facts", "Waived: Belgium. The rest Proved");
    assert_eq!(tab.eval(is_ticked), false);
    for message in ["second", "third"] {
        tab.fill("#message", message);
        tab.click("#post");
        tab.shows("#items", message);
    }
    tab.until("document.querySelectorAll('#items .anyway').length === 2");
    tab.eval("window.asked = [], window.confirm = (words) => asked.push(words)");
    tab.double_click("#items .anyway", "document.querySelectorAll('#items .facts').length === 2");
    assert_eq!(tab.eval("asked.map((words) => words.includes('without proof for Belgium?'))"), json!([true]));

    let mut edna = Page::open(&mut room.network.command(&["desk", "app", "--home", "edna"]));
    let desk = &mut edna.tab;
    desk.until("document.querySelectorAll('#items .waived').length === 2");
    desk.click("#items button");
    desk.shows("#message", "third");
    desk.shows("#facts", "Waived: Belgium. The rest Proved");
    desk.shows("#before", "Waived: Belgium");
    desk.shows("#waiver", "without proof for Belgium");
    assert!(!desk.text("body").contains("All content Proved") && !desk.text("#items").contains("second"));
    assert!(room.run("desk list --home edna third").ok().contains("WAIVED, and so not proved: BE"));
    desk.fill("#reply", "Leave");
    crate::desk_page::send(desk);

    tab.click("#ask");
    tab.shows("#ask-offer", "Belgium");
    assert_eq!(tab.eval("replies.textContent === '' && document.getElementById('no-replies').hidden"), true);
    assert_eq!(tab.eval("document.getElementById('asked-anyway').textContent"), "");
    eventually("the reply comes", || {
        tab.click("#ask-anyway");
        tab.until("!document.getElementById('ask-offer').hidden || replies.textContent !== ''");
        tab.eval("replies.textContent.includes('Leave')").as_bool().unwrap().then_some(()).ok_or(())
    });
    tab.shows("#asked-anyway", "waived Belgium");
    assert!(!tab.text("#items").contains("All content Proved"));

    eventually("the live view names the waiver", || {
        room.run(&format!("send --home ana --story {STORY} --anyway hello"));
        let live = desk.text("body");
        (live.contains("Waived in some: Belgium") && desk.text("#stories").contains("Waived: Belgium"))
            .then_some(())
            .ok_or(live)
    });
    ana.assert_clean();
    edna.assert_clean();
}
