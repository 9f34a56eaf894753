//! The outbox's own questions, and her limit of Unproved round trips.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use alibi_base::Home;
use alibi_client::{Client, Profile, Reporter};
use alibi_newsroom::mail::{Host, Item, News, Outbox, State};
use alibi_newsroom::transfer::Line;
use alibi_protocol::service::Request;
use alibi_stream::Carrier;
use rustix::process::Signal;
use tokio::time::sleep;

use crate::common::eventually;
use crate::pages::Page;
use crate::{Newsroom, ids};

/// Gives a session one Unproved round trip, and lets no other follow.
struct Unlucky<'a> {
    room: &'a Newsroom,
    has_stopped: Cell<bool>,
}

impl Host for Unlucky<'_> {
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        assert_eq!(profile.stop_after, Some(1));
        assert!(!self.has_stopped.get(), "another session begins");
        let line = Line::when_ready(Client::start(reporter, profile)?).await?.0;
        self.has_stopped.set(spoil_one(self.room, &line).await);
        Ok(line)
    }

    async fn stopped(&self) {
        std::future::pending().await
    }

    fn tell(&self, _: &Item, _: News<'_>) {}
}

/// Returns whether a round trip has been Unproved.
async fn spoil_one(room: &Newsroom, line: &Line) -> bool {
    let (mut tally, signal) = (line.tally(), |signal| room.network.signal("endpoint-7400", signal));
    let ask = async {
        loop {
            if line.call(Request::Bureaus).await.is_err() {
                sleep(Duration::from_millis(10)).await;
            }
        }
    };
    // A stall spoils only a round trip that has already left.
    let stall = async {
        for _ in 0..30 {
            for (next, after_ms) in [(Signal::STOP, 200), (Signal::CONT, 400)] {
                sleep(Duration::from_millis(after_ms)).await;
                signal(next);
            }
        }
    };
    tokio::select! {
        () = ask => {}
        () = stall => {}
        _ = tally.wait_for(|tally| tally.unproved.trips > 0) => {}
    }
    signal(Signal::CONT);
    tally.borrow().unproved.trips > 0
}

/// Gives each session an Unproved round trip, and keeps them all, each with the limit that it was given.
struct Jinxed<'a>(&'a Newsroom, RefCell<Vec<(Option<u32>, Line)>>);

impl Host for Jinxed<'_> {
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        let (most, line) = (profile.stop_after, Line::when_ready(Client::start(reporter, profile)?).await?.0);
        spoil_one(self.0, &line).await;
        self.1.borrow_mut().push((most, line.clone()));
        Ok(line)
    }

    async fn stopped(&self) {
        std::future::pending().await
    }

    fn tell(&self, _: &Item, _: News<'_>) {}
}

#[test]
fn all_the_items_of_one_command_share_her_count() {
    let room = Newsroom::start();
    (0..4).for_each(|number| drop(room.seal(&format!("--message {number} --stop-after 2"))));
    let (ana, host) = (Reporter::open(Home::new(room.path("ana"))).unwrap(), Jinxed(&room, RefCell::default()));
    let outbox = Outbox::of(&ana);
    tokio::runtime::Runtime::new().unwrap().block_on(outbox.watch(false, &host)).unwrap();
    let sessions =
        Vec::from_iter(host.1.take().into_iter().map(|(most, line)| (most, line.tally().borrow().unproved.trips)));
    assert!(sessions.iter().filter(|(_, unproved)| *unproved > 0).count() <= 2, "{sessions:?}");
    assert!(outbox.list().unwrap().items.iter().filter(|item| item.state == State::Stopped).count() >= 2);
}

#[test]
fn the_outbox_asks_after_no_more_items_once_a_session_has_reached_her_limit() {
    let room = Newsroom::start();
    room.seal("--message news --stop-after 1");
    room.succeed("outbox --home ana --resume");
    let (ana, runtime) =
        (Reporter::open(Home::new(room.path("ana"))).unwrap(), tokio::runtime::Runtime::new().unwrap());
    let (outbox, host) = (Outbox::of(&ana), Unlucky { room: &room, has_stopped: false.into() });
    eventually("a session reaches her limit", || {
        let tended = runtime.block_on(outbox.tend(None, &host));
        host.has_stopped.get().then_some(()).ok_or(tended)
    });
    // The app and `outbox --watch` do this by themselves.
    runtime.block_on(outbox.tend(None, &host)).ok();
    runtime.block_on(outbox.watch(false, &host)).unwrap();
    let ran = room.run("outbox --home ana");
    assert!(ran.code == Some(1) && ran.err.contains("--resume"), "{ran:?}");

    let mut page = Page::open(&mut room.network.command(&["app", "--home", "ana"]));
    page.tab.shows("#items .unasked", "has stopped at your limit");
    page.tab.shows("#items .resume", "Go on");
    drop(page);
    room.fetch_all("edna");
    assert_eq!(ids(&room.succeed("outbox --home ana --resume")["items"]), [""; 0]);
}
