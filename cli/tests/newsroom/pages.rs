//! The reporter's page and the editor's, in real browsers.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::process::Command;

use crate::browser::{Browser, Running};
use crate::common::{PLACE, THIS_BUILD, eventually};
use crate::link::Link;
use crate::{Newsroom, STORY, files_under, noise};

const MARKUP: &str = "secret-<img src=x onerror=\"window.broken=1\"></p> &amp; é";

pub struct Page {
    pub tab: Browser,
    pub url: String,
    pub program: Running,
}

impl Page {
    pub fn open(command: &mut Command) -> Self {
        let mut program = Running::start(command.env_remove("DISPLAY").env_remove("WAYLAND_DISPLAY"));
        let url = program.url();
        Self { tab: Browser::open(&url), url, program }
    }

    pub fn assert_clean(&mut self) {
        assert_eq!(self.tab.eval("document.querySelector('img[src=x]') === null && !('broken' in window)"), true);
        assert_eq!(self.tab.eval("document.body.spellcheck || document.body.translate"), false);
        self.tab.assert_clean(&self.url);
    }
}

/// A network that has only just started may forecast otherwise, so she asks again.
fn await_forecast(tab: &mut Browser, words: &str) {
    eventually(words, || {
        tab.fill("#link", "Wired");
        let told = tab.text("#forecast :is(.good, .warn, .unanswered)");
        told.contains(words).then_some(()).ok_or(told)
    });
}

#[test]
fn photos_posted_offline_reach_the_editor_over_a_lossy_link_and_her_reply_only_their_sender() {
    let (room, link) = (Newsroom::start(), Link::start());
    let photos =
        Vec::from_iter((0..40).map(|n| (format!("secret-photos/day{}/{n:02}.jpg", n / 20), noise(n, 100_000))));
    for (path, bytes) in &photos {
        fs::create_dir_all(room.path(path).parent().unwrap()).and_then(|()| fs::write(room.path(path), bytes)).unwrap();
    }

    let mut nia = Page::open(link.attach(&mut room.network.command(&["app", "--home", "nia"])));
    let (tab, invitation) = (&mut nia.tab, room.network.invite("nia"));
    tab.fill("#invitation", &invitation[..invitation.len() - 9]);
    tab.click("#join button");
    tab.shows("#join [role=alert]", "The invitation is cut short");
    tab.fill("#invitation", &format!("> {invitation}\n"));
    eventually("she has joined", || {
        tab.click("#join button");
        let told = tab.text("#compose h2, #join [role=alert]");
        told.contains("Write to").then_some(()).ok_or(told)
    });
    tab.fill("#town", PLACE);
    tab.click("#map [data-code=FR]");
    await_forecast(tab, "not provable");
    tab.click("#chosen [aria-label='Remove France']");
    tab.fill("#country", "Samoa");
    await_forecast(tab, "should be provable to the bureau paris");

    link.cut(true);
    let lost = link.lost();
    tab.fill("#story", STORY);
    tab.fill("#message", MARKUP);
    tab.drop_on("#drop", &[&room.path("secret-photos")]);
    tab.shows("#attached", "secret-photos · 40 files · 4.0 MB");
    tab.fill("#country", "Atlantis");
    tab.click("#post");
    tab.shows("#compose [role=alert]", "Nothing was posted: “Atlantis” is not among your countries");
    tab.fill("#country", "");
    tab.click("#post");
    tab.shows("#items .standing", "Waiting");
    tab.shows("#items", "40 files, 4.0 MB · avoiding Samoa");
    eventually("the app tries by itself", || (link.lost() > lost).then_some(()).ok_or(()));
    assert!(!room.shows("nia", b"secret-") && !room.shows("nia", &photos[0].1[..16]));
    link.cut(false);
    let lost = link.lost();
    tab.shows("#items .standing", "Delivered to paris");
    let facts = tab.text("#items .facts");
    assert!(
        facts.starts_with("As last judged")
            && facts.contains("All content Proved")
            && facts.contains("Unproved round trip"),
        "{facts}"
    );
    assert!(link.lost() >= lost + 15, "4 MB are over 3,000 packets");

    let mut edna = Page::open(&mut room.network.command(&["desk", "app", "--home", "edna"]));
    let desk = &mut edna.tab;
    desk.shows("#items button", "All content Proved");
    desk.click("#items button");
    assert_eq!(desk.text("#sender"), "nia");
    desk.shows("#message", MARKUP);
    desk.shows("#policy", "never WS");
    assert!(fs::read(desk.download("#files a").1).unwrap() == photos[0].1);
    desk.click("#files button");
    desk.shows("#verified.good", "00.jpg is exactly what nia sent");
    let item = room.path("edna/items").join(alibi_parcel::ids_in(&room.path("edna/items"), "").unwrap()[0].to_string());
    assert!(photos.iter().all(|(path, bytes)| fs::read(item.join("files").join(path)).unwrap() == *bytes));
    fs::write(item.join("files").join(&photos[0].0), noise(98, 100_000)).unwrap();
    desk.click("#files button");
    desk.shows("#verified.bad", "FAILS");
    // Her desk may renew its own copy of the certificate at any time.
    let certificate = fs::read_to_string(item.join("certificate.json")).unwrap();
    for (sender, code) in [("\"nia\"", 0), ("\"ana\"", 1)] {
        fs::write(room.path("copy.json"), certificate.replace("\"nia\"", sender)).unwrap();
        let ran = room.run(&format!("verify copy.json --network alibi-network/network.toml --file {}", photos[0].0));
        assert_eq!(ran.code, Some(code), "{ran:?}");
    }
    desk.fill("#reply", MARKUP);
    desk.choose("#attach", "map.html", MARKUP);
    eventually("the reply is stored", || {
        desk.click("#send");
        let told = desk.text("#sent.good, #sent.bad");
        told.contains("is sealed").then_some(()).ok_or(told)
    });
    edna.assert_clean();

    tab.click("#ask");
    assert_eq!((tab.text("#replies h3"), tab.text("#replies .words")), ("edna".into(), MARKUP.into()));
    let (name, saved) = tab.download("#replies a");
    assert!(name == "map.html" && fs::read_to_string(saved).unwrap() == MARKUP);
    tab.shows("#items .standing", "An editor has it");
    assert_eq!((tab.text("#items p.text"), tab.text("#items .facts")), (MARKUP.into(), facts));
    nia.assert_clean();

    // Another reporter is not given the reply, and cannot open a copy of it.
    assert_eq!(room.succeed("replies --home ana")["replies"], serde_json::json!([]));
    let mut sealed = files_under(&room.path("nia/mailbox"));
    sealed.retain(|path| path.extension().is_some_and(|ending| ending == "sealed"));
    fs::copy(&sealed[0], room.path("ana/mailbox").join(sealed[0].file_name().unwrap())).unwrap();
    room.run("replies --home ana").fails(1, "it was not sealed to this key");
    assert!(!room.shows("nia", b"secret-") && !room.shows("site", b"secret-"));
}

#[test]
fn a_locked_page_shows_nothing_and_gives_no_command_her_key() {
    let room = Newsroom::start();
    room.run("post --home ana --story unedited --later --message secret-words").ok();
    let mut ana = Page::open(&mut room.network.command(&["app", "--home", "ana"]));
    // A second app would stay unlocked.
    let mut again = Running::start(&mut room.network.command(&["app", "--home", "ana", "--no-browser"]));
    assert!(again.url() == ana.url && again.child.wait().unwrap().success());
    let tab = &mut ana.tab;
    tab.shows("#items", "has no editor");
    tab.click("#show-settings");
    for field in ["#new-passphrase", "#same-passphrase"] {
        tab.fill(field, "caf\u{e9} by the old crane");
    }
    tab.click("#protect .primary");
    tab.until("!document.getElementById('settings').open && !document.getElementById('unprotect').hidden");
    room.succeed("outbox --home ana --list");

    let source = "WebSocket = class extends WebSocket { constructor(url) { window.socket = super(url) } }";
    tab.call("Page.addScriptToEvaluateOnNewDocument", serde_json::json!({ "source": source }));
    tab.click_and_load("#lock");
    tab.fill("#passphrase", "cafe by the old crane");
    tab.click("#unlock button");
    tab.shows("#unlock [role=alert]", "That is not the passphrase");
    assert_eq!(tab.eval("document.body.textContent.includes('secret-')"), false);
    room.run("outbox --home ana --list").fails(2, "a passphrase is needed");
    tab.fill("#passphrase", "cafe\u{301} by the old crane");
    tab.click("#unlock button");
    tab.shows("#items", "secret-words");

    // As when the machine sleeps.
    tab.eval("socket.close(), window.confirm = () => true");
    tab.click("#items .again");
    tab.until("document.getElementById('message').value === 'secret-words'");
    tab.click("#items .remove");
    tab.shows("#no-items", "");
    ana.assert_clean();
    ana.tab.click_and_load("#quit");
    ana.tab.shows("#stopped", "Alibi has stopped");
    assert_eq!(ana.tab.eval("location.protocol"), "blob:", "a reload would ask whoever has taken the port");
    assert!(files_under(&room.path("ana/outbox")).is_empty());
}

#[test]
fn files_of_many_parts_are_posted_whole_or_not_at_all() {
    let (room, films) = (Newsroom::start(), [("long", noise(1, 19_000_000)), ("short", noise(2, 3_000_000))]);
    let write = |name: &str, bytes: &[u8]| fs::write(room.path(name), bytes).unwrap();
    films.iter().for_each(|(name, bytes)| write(name, bytes));
    write("gone", b"soon");
    let mut ana = Page::open(&mut room.network.command(&["app", "--home", "ana"]));
    let tab = &mut ana.tab;
    tab.fill("#story", STORY);
    tab.drop_on("#drop", &[&room.path("long"), &room.path("gone"), &room.path("short")]);
    tab.shows("#attached", "short");
    fs::remove_file(room.path("gone")).unwrap();
    tab.click("#post");
    tab.shows("#compose [role=alert]", "Nothing was posted: “gone” has changed or cannot be read");
    assert!(files_under(&room.path("ana/outbox")).is_empty());

    tab.click("#attached [aria-label^='Remove gone']");
    tab.click("#post");
    tab.shows("#items .standing", "Delivered to paris");
    let item = room.path("edna-items").join(&room.fetch_all("edna")[0]);
    assert!(films.iter().all(|(name, bytes)| fs::read(item.join("files").join(name)).unwrap() == *bytes));
}

fn app_in(home: &tempfile::TempDir) -> Running {
    Running::start(Command::new(THIS_BUILD).args(["app", "--no-browser", "--home"]).arg(home.path()))
}

fn take_the_port(url: &str) {
    let stranger = eventually("the port is free", || TcpListener::bind(url.split('/').nth(2).unwrap()));
    std::thread::spawn(move || {
        for mut asker in stranger.incoming().flatten() {
            let answer = b"HTTP/1.1 200 OK\r\ncontent-type: text/html\r\ncontent-length: 8\r\n\r\nimpostor";
            std::thread::spawn(move || asker.read(&mut [0; 4096]).and_then(|_| asker.write_all(answer)));
        }
    });
}

#[test]
fn a_restored_tab_shows_no_page_of_whoever_has_taken_the_port() {
    let home = tempfile::tempdir().unwrap();
    let mut app = app_in(&home);
    let url = app.url();
    let mut tab = Browser::open(&url);
    tab.until("navigator.serviceWorker.getRegistration().then((it) => it?.active?.state === 'activated')");
    tab.go(&url);
    tab.shows("#join", "");
    tab.go("data:text/plain,unloaded");
    drop(app);
    take_the_port(&url);
    tab.call("Page.navigate", serde_json::json!({ "url": url }));
    tab.await_address("blob:");
    tab.shows("#stopped", "Alibi has stopped");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_old_address_shows_no_strangers_page_in_a_browser_that_has_forgotten_it() {
    let url = app_in(&tempfile::tempdir().unwrap()).url();
    take_the_port(&url);
    assert_ne!(Browser::open(&url).text("body"), "impostor", "a known issue");
}
