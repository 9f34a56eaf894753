//! Fetching replies beside another program, and up to her limit of Unproved round trips.

use std::fs;
use std::io::Read;
use std::path::PathBuf;

use alibi_base::Home;
use alibi_client::Reporter;
use alibi_newsroom::mail::Mailbox;
use rustix::fs::inotify;
use rustix::process::{Pid, Signal, kill_process};

use crate::browser::Running;
use crate::common::eventually;
use crate::link::Link;
use crate::pages::Page;
use crate::{Newsroom, files_under, noise};

/// Returns the item that the reply answers.
fn leave_a_large_reply(room: &Newsroom) -> String {
    fs::write(room.path("film"), noise(1, 20_000_000)).unwrap();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&item, "large film");
    item
}

#[test]
fn a_program_that_is_fetching_one_reply_holds_up_no_other() {
    let room = Newsroom::start();
    let item = leave_a_large_reply(&room);
    let is_fetching =
        || files_under(&room.path("ana/mailbox")).iter().any(|it| it.extension() == Some("partial".as_ref()));
    let _stopped = eventually("a command is stopped in mid-download", || {
        fs::remove_dir_all(room.path("ana/mailbox")).unwrap();
        let mut first = Running::start(&mut room.network.command(&["replies", "--home", "ana"]));
        eventually("it fetches", || {
            (is_fetching() || first.child.try_wait().unwrap().is_some()).then_some(()).ok_or(())
        });
        if first.child.try_wait().unwrap().is_none() {
            kill_process(Pid::from_child(&first.child), Signal::STOP).unwrap();
        }
        is_fetching().then_some(first).ok_or(())
    });
    room.reply(&item, "urgent");
    room.run_until("replies --home ana", |ran| ran.out.contains("urgent"));
}

#[test]
fn the_app_asks_no_more_for_replies_once_a_session_has_reached_her_limit() {
    let (room, lossy) = (Newsroom::start(), Link::start());
    leave_a_large_reply(&room);
    room.tend_outbox();
    room.run("settings --home ana --stop-after 1").ok();
    let mut ana = Page::open(lossy.attach(&mut room.network.command(&["app", "--home", "ana"])));
    ana.tab.shows("#asking", "Checking has stopped at your limit");
    lossy.cut(true);
    drop(ana);
    let mut ana = Page::open(lossy.attach(&mut room.network.command(&["app", "--home", "ana"])));
    // Another asking would begin within 5 s, and now last for 10.
    std::thread::sleep(std::time::Duration::from_secs(7));
    assert!(!ana.tab.text("#mailbox").contains("Checking…"));
    let lost = lossy.lost();
    ana.tab.click("#ask");
    eventually("it asks when she says so", || (lossy.lost() > lost).then_some(()).ok_or(()));
}

#[test]
fn checking_now_while_replies_are_being_fetched_lifts_no_later_stop() {
    let (room, lossy) = (Newsroom::start(), Link::start());
    leave_a_large_reply(&room);
    room.tend_outbox();
    room.run("settings --home ana --stop-after 1").ok();
    lossy.cut(true);
    let mut ana = Page::open(lossy.attach(&mut room.network.command(&["app", "--home", "ana"])));
    ana.tab.shows("#asked", "Checking…");
    ana.tab.click("#ask");
    ana.tab.shows("#ask:enabled", "Check now");
    let (watch, mut removed) = (inotify::init(inotify::CreateFlags::NONBLOCK).unwrap(), Vec::new());
    inotify::add_watch(&watch, room.path("ana/mailbox"), inotify::WatchFlags::DELETE).unwrap();
    lossy.cut(false);
    ana.tab.shows("#asking", "Checking has stopped at your limit");
    eventually("the asking ends", || (!ana.tab.text("#mailbox").contains("Checking…")).then_some(()).ok_or(()));
    fs::File::from(watch).read_to_end(&mut removed).ok();
    assert!(!String::from_utf8_lossy(&removed).contains("stopped"), "the stop was lifted");
}

/// The app asks as the command does: one bureau after another, here `lyon` first.
#[test]
fn a_large_reply_holds_back_no_short_one_at_another_bureau() {
    let room = crate::bureaus::with_lyon();
    fs::write(room.path("film"), noise(1, 4_000_000)).unwrap();
    let [far, near] = ["lyon", "paris"].map(|bureau| room.seal(&format!("--message news --bureau {bureau}")));
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&far, "large film");
    room.reply(&near, "urgent");
    let [short, large] = eventually("one asking brings both", || {
        let (ran, mut came) = (room.run("replies --home ana"), Vec::new());
        for path in files_under(&room.path("ana/mailbox")).iter().filter(|it| it.extension() == Some("sealed".as_ref()))
        {
            came.push(path.metadata().unwrap());
            fs::remove_file(path).unwrap();
        }
        came.sort_by_key(fs::Metadata::len);
        <[_; 2]>::try_from(came).or(Err(ran))
    });
    assert!(short.modified().unwrap() < large.modified().unwrap());
}

fn in_her_mailbox(room: &Newsroom, ending: &str) -> Result<PathBuf, ()> {
    files_under(&room.path("ana/mailbox")).into_iter().find(|it| it.extension() == Some(ending.as_ref())).ok_or(())
}

/// Starts `replies`, and holds its download of a large reply until that is due to give way.
fn hold_a_download(room: &mut Newsroom, link: &Link, meanwhile: impl FnOnce(&mut Newsroom)) -> Running {
    leave_a_large_reply(room);
    let mut replies = room.network.command(&["replies", "--home", "ana"]);
    let fetching = Running::start(link.attach(&mut replies).stderr(fs::File::create(room.path("said")).unwrap()));
    eventually("the download begins", || in_her_mailbox(room, "partial"));
    room.network.signal("inbox", Signal::STOP);
    meanwhile(room);
    // A download gives way once it has lasted for so long.
    std::thread::sleep(std::time::Duration::from_secs(30));
    room.network.signal("inbox", Signal::CONT);
    fetching
}

#[test]
fn a_long_download_gives_way_to_a_short_reply_that_has_come_at_another_bureau() {
    let (mut room, lossy) = (crate::bureaus::with_lyon(), Link::start());
    let far = room.seal("--message news --bureau lyon");
    let _fetching = hold_a_download(&mut room, &lossy, |room| room.reply(&far, "urgent"));
    assert!(eventually("a reply comes", || in_her_mailbox(&room, "sealed")).metadata().unwrap().len() < 1_000_000);
}

#[test]
fn a_bureau_that_fails_while_a_download_gives_way_to_it_fails_the_command() {
    let (mut room, link) = (crate::bureaus::with_lyon(), Link::start());
    room.seal("--message news --bureau lyon");
    let mut fetching = hold_a_download(&mut room, &link, |room| room.network.kill("lyon"));
    let (code, said) = (fetching.child.wait().unwrap().code(), fs::read_to_string(room.path("said")).unwrap());
    assert!(code != Some(0) && said.contains("cannot ask the bureau lyon again"), "{code:?}: {said}");
    assert!(in_her_mailbox(&room, "sealed").is_ok(), "the download did not go on: {said}");
}

#[test]
fn trying_an_item_now_lifts_no_stop_of_replies() {
    let (room, link) = (Newsroom::start(), Link::start());
    room.seal("--message sent");
    room.tend_outbox();
    room.seal("--message waiting");
    let stop = room.path("ana/mailbox/stopped");
    fs::write(&stop, "").unwrap();
    link.cut(true);
    let mut ana = Page::open(link.attach(&mut room.network.command(&["app", "--home", "ana"])));
    ana.tab.shows("#asking", "Checking has stopped at your limit");
    assert!(stop.exists());
    ana.tab.click("#items .hurry");
    for _ in 0..600 {
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert!(stop.exists(), "the stop is lifted");
    }
}

#[test]
fn the_page_shows_what_replies_avoid_once_she_has_removed_her_last_country() {
    let room = Newsroom::start();
    let item = room.seal("--message news --never NZ");
    room.tend_outbox();
    room.run(&format!("outbox --home ana --remove {item}")).ok();
    let mut page = Page::open(&mut room.network.command(&["app", "--home", "ana"]));
    page.tab.click("#chosen [aria-label='Remove Samoa']");
    let ana = eventually("she has no policy", || {
        Reporter::open(Home::new(room.path("ana"))).ok().filter(|ana| ana.settings.policy.is_none()).ok_or(())
    });
    assert!(Mailbox::of(&ana).settings().unwrap().policy.is_some());
    page.tab.shows("#replies-policy", "New Zealand");
    page.tab.fill("#country", "Samoa");
    page.tab.until("document.getElementById('replies-policy').hidden");
}
