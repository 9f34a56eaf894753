//! `alibi desk app`, in a browser.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use alibi_base::{Home, Identity};
use alibi_records::Network;
use rustix::process::Signal;

use crate::browser::{Browser, Running};
use crate::common::eventually;
use crate::pages::Page;
use crate::{Newsroom, files_under, noise};

const NAME: &str = "<img src=x> 100% #1?.html";
const MESSAGE: &str = "<img/src=x>";

/// Sends the reply until it is stored, since a stall can make any one try fail.
pub fn send(page: &mut Browser) -> String {
    eventually("the reply is stored", || {
        page.click("#send");
        let told = page.text("#sent.good, #sent.bad");
        told.contains("is sealed").then(|| told.clone()).ok_or(told)
    })
}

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
    send(&mut page);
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
    page.eval("story.add(new Option('sport')), story.value = 'sport', story.dispatchEvent(new Event('change'))");
    assert_eq!(page.eval("document.getElementById('missing').children.length"), 0);
    page.fill("#story", "harbour");
    page.click("#missing button");
    page.until("document.getElementById('missing').children.length === 0");
}

/// Passes connections on to the inbox. While the result is set, its word that it has stored a reply is lost.
fn lose_answers(listed: &str, inbox: String) -> Arc<AtomicBool> {
    let (listener, loses) = (TcpListener::bind(listed).unwrap(), Arc::new(AtomicBool::new(true)));
    let pass = |mut from: TcpStream, mut to: TcpStream, loses: Arc<AtomicBool>| {
        let mut bytes = [0; 1 << 16];
        while let Ok(count @ 1..) = from.read(&mut bytes)
            && !(loses.load(Relaxed) && bytes[..count].windows(6).any(|it| it == b"reply-"))
            && to.write_all(&bytes[..count]).is_ok()
        {}
        to.shutdown(Shutdown::Write).ok();
    };
    let shared = loses.clone();
    std::thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&inbox) else { continue };
            for ends in [[&near, &far], [&far, &near]] {
                let ([from, to], loses) = (ends.map(|end| end.try_clone().unwrap()), shared.clone());
                std::thread::spawn(move || pass(from, to, loses));
            }
        }
    });
    loses
}

#[test]
fn a_reply_arrives_once_despite_a_lost_answer_a_second_click_or_a_reload() {
    let mut room = Newsroom::start();
    room.seal("--message news");
    room.tend_outbox();
    let listed = room.move_inbox();
    let loses = lose_answers(&listed, room.inbox.clone());
    let mut edna = Page::open(&mut room.network.command(&["desk", "app", "--home", "edna"]));
    let page = &mut edna.tab;
    page.click("#items button");
    page.fill("#reply", "first");
    page.click("#send");
    page.shows("#sent.bad", "may have arrived");
    loses.store(false, Relaxed);
    send(page);
    page.click("#send");
    assert!(page.text("#sent").contains("is sealed"));
    page.shows("#replied", "You replied on");

    fs::write(room.path("map"), "draft").unwrap();
    page.pick_file("#attach", &room.path("map"));
    page.shows("#attached", "5 bytes");
    let edited = fs::File::create(room.path("map")).unwrap();
    (&edited).write_all(b"the final").and_then(|()| edited.set_modified(std::time::UNIX_EPOCH)).unwrap();
    page.fill("#reply", "second");
    page.click("#send");
    page.shows("#sent.bad", "an attachment has changed");
    page.pick_file("#attach", &room.path("map"));
    page.until("document.getElementById('attached').textContent === 'map · 9 bytes×'");

    room.network.signal("inbox", Signal::STOP);
    page.click("#send");
    let kept = || alibi_parcel::ids_in(&room.path("edna/data/desk/replies"), "").unwrap().len();
    eventually("it is sealed", || (kept() == 2).then_some(()).ok_or_else(kept));
    assert_eq!(page.eval("dispatchEvent(new Event('beforeunload', { cancelable: true }))"), false);
    page.eval("window.onbeforeunload = null");
    page.go(&edna.url);
    page.click("#items button");
    page.shows("#replied", "if you send the same again she gets it once");
    room.network.signal("inbox", Signal::CONT);
    page.until("document.querySelectorAll('#replied .mine:not(:has(.warn))').length === 2");
    page.fill("#reply", "second");
    page.pick_file("#attach", &room.path("map"));
    page.shows("#attached", "9 bytes");
    assert!(send(page).contains("Your earlier try had arrived"));

    // Once the page has said that it is stored, the same words are meant again.
    page.fill("#reply", "third");
    send(page);
    page.fill("#reply", "third");
    page.lose_answers(&["/reply"]);
    page.click("#send");
    page.shows("#sent.bad", "did not answer");
    page.lose_answers(&[]);
    send(page);
    assert_eq!(room.replies(), ["first", "second", "third", "third"]);

    // The program does not know that the page has shown the last, so a command must say that it sent nothing new.
    let item = &room.fetch_all("edna")[0];
    let told = room.run_until(&format!("desk reply --home edna {item} third"), |ran| ran.code == Some(0));
    assert!(told.out.contains("had arrived earlier"), "{told:?}");
}

#[test]
fn a_desk_says_what_it_cannot_know_or_has_been_changed_on_its_disk_and_loses_no_draft_when_it_stops() {
    let mut room = Newsroom::start();
    room.network.kill("inbox");
    let mut edna = Page::open(&mut room.network.command(&["desk", "app", "--home", "edna"]));
    let page = &mut edna.tab;
    assert_eq!(page.text("#aside:not(:empty)"), "Whether any item has come is not known.");
    room.start_inbox();
    ["a", "b", "c"].iter().for_each(|name| fs::write(room.path(name), "scan").unwrap());
    let ids = ["--message sailed a b c", "--message sank"].map(|arguments| room.seal(arguments));
    let [one, other] = ids.each_ref().map(|id| room.path("edna/items").join(id));
    let open = |page: &mut Browser, which: usize| page.click(&format!("#items [value='{}']", ids[which]));
    room.tend_outbox();
    page.until("document.querySelectorAll('#items .good').length === 2");
    room.network.kill("inbox");

    open(page, 0);
    page.shows("#message", "sailed");
    page.fill("#reply", "to the first");
    fs::write(one.join("files/a"), "scam").and_then(|()| fs::remove_file(one.join("files/b"))).unwrap();
    page.click("#files a");
    page.shows("#verified.bad", "a was not saved: on this computer, it has been changed");
    assert_eq!(page.eval(&format!("fetch('items/{}/file/files%2Fa').then((answer) => answer.ok)", ids[0])), false);
    fs::write(one.join("message.txt"), "failed").unwrap();
    open(page, 0);
    page.shows("#altered", "its message has been changed, and 1 file of it is no longer as it was sent");
    page.shows("#files :nth-child(2) .bad", "is gone");
    assert!(!page.text("#item").contains("failed"));
    assert_eq!(fs::read(page.download("#files li:last-child a").1).unwrap(), b"scan");
    for name in ["message.txt", "files.json"] {
        fs::copy(other.join(name), one.join(name)).unwrap();
    }
    open(page, 0);
    page.shows("#altered", "its list of files has been changed");
    assert!(!page.text("#letter").contains("sank"));

    fs::remove_dir_all(&one).unwrap();
    page.eval("document.querySelector('#items [aria-current=true]')?.click()");
    page.shows("#altered", "its folder is gone");
    room.start_inbox();
    page.click("#fetch");
    page.shows("#message", "sailed");
    page.until("document.getElementById('altered').textContent === ''");

    open(page, 1);
    page.fill("#reply", "to the second");
    drop(edna.program);
    page.await_address("blob:");
    page.shows("#stopped", "Alibi has stopped");
    let kept = page.until("document.readyState === 'complete' && document.body.textContent").to_string();
    let parts = [&ids[0][..6], "to the first", &ids[1][..6], "to the second"].map(|part| kept.find(part).expect(part));
    assert!(parts.is_sorted(), "{kept}");
}

#[test]
fn a_running_desk_takes_a_new_network_file_and_lists_two_spellings_of_a_story_as_one() {
    let room = Newsroom::start();
    room.add_editor("nina", "caf\u{e9}");
    let post =
        |story: &str| _ = room.network.run(&["post", "--home", "ana", "--later", "-m", "news", "--story", story]).ok();
    ["caf\u{e9}", "cafe\u{301}"].into_iter().for_each(post);
    room.tend_outbox();
    let (path, network) = (room.path("nina/network.toml"), Network::of(&Home::new(room.path("nina"))).unwrap());
    let (current, other) = (fs::read_to_string(&path).unwrap(), || Identity::generate().public().to_string());
    let outdated =
        network.snapshot_keys.iter().fold(current.clone(), |text, key| text.replace(&key.to_string(), &other()));
    fs::write(&path, outdated).unwrap();
    let mut nina = Page::open(&mut room.network.command(&["desk", "app", "--home", "nina"]));
    nina.tab.shows("#troubles", "You may not have every item");
    alibi_base::files::write_durably(&path, current.as_bytes()).unwrap();
    nina.tab.until("document.querySelectorAll('#items button').length === 2");
    assert_eq!(nina.tab.eval("document.getElementById('story').length"), 2);

    nina.tab.shows("#watching", "Watching");
    ["caf\u{e9}  ", "cafe\u{301}"].into_iter().for_each(post);
    room.tend_outbox();
    nina.tab.until("document.querySelectorAll('#items button').length === 4");
    nina.tab.shows("#stories", "ana to paris");
    assert_eq!(nina.tab.eval("document.getElementById('stories').children.length"), 1);
}

#[test]
fn the_notice_of_a_damaged_memory_outlasts_later_fetches() {
    let room = Newsroom::start();
    room.fetch_all("edna");
    fs::write(room.path("edna/data/desk/memory.json"), [0; 300]).unwrap();
    let mut edna = Page::open(&mut room.network.command(&["desk", "app", "--home", "edna"]));
    // Only a fetch with no trouble of its own says this.
    edna.tab.shows("#checked", "Checked at");
    assert_eq!(edna.tab.eval("document.getElementById('troubles').textContent.includes('damaged-memory.json')"), true);
}
