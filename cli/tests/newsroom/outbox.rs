//! An outbox whose files are damaged, whose options are mistyped, or whose readers change while it sends.

use std::cell::RefCell;
use std::fs::{self, File};
use std::process::Command;
use std::time::Duration;

use alibi_base::Home;
use alibi_client::{Client, Profile, Reporter};
use alibi_newsroom::mail::{Host, Item, News, Outbox};
use alibi_newsroom::transfer::Line;
use alibi_newsroom::transfer::upload::Upload;
use alibi_parcel::Parcel;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::common::gate::Gate;
use crate::common::{Ran, eventually};
use crate::losses::damage;
use crate::{Newsroom, STORY, files_under, ids, noise};

#[test]
fn no_slip_changes_an_item_and_no_damaged_item_is_delivered() {
    let room = Newsroom::start();
    let sound = room.seal("--message news");
    fs::write(room.path("ana/mailbox/bureaus.toml"), [0; 100]).unwrap();
    let before = room.succeed("outbox --home ana");
    room.run("outbox --home ana --list --bureau any").fails(2, "cannot be used with");
    room.run_until("outbox --home ana --bureau Paris", |ran| ran.err.contains("no bureau of that name")).fails(2, "");
    assert_eq!(room.succeed("outbox --home ana --list"), before);

    fs::write(room.path("film"), noise(1, 100_000)).unwrap();
    let ruined = room.seal("film");
    let copies = files_under(&room.path("ana/outbox").join(&ruined));
    damage(copies.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap());
    let told = room.until("outbox --home ana", |told| told["ok"] == true || told.to_string().contains("is damaged"));
    assert_eq!(told["ok"], false);
    assert_eq!(room.fetch_all("edna"), [sound]);

    let unsynced = room.run_on_bad_disk("post --home ana --story harbour --later film", ("FAILING_SYNC", "ana/outbox"));
    unsynced.fails(1, "nothing was posted");
    assert_eq!(room.succeed("outbox --home ana --list")["items"].as_array().unwrap().len(), 2);

    let ran = room.run_on_bad_disk(&format!("outbox --home ana --remove {ruined}"), ("FULL_DISK", "1"));
    assert!(ran.err.contains("ana/outbox\nRemoved"), "a power cut could bring it back: {ran:?}");
}

#[test]
fn an_item_that_a_release_delivered_damaged_is_not_called_stored_but_one_that_was_damaged_later_is() {
    let room = Newsroom::start();
    fs::write(room.path("film"), noise(1, 100_000)).unwrap();
    let [early, late] = [(); 2].map(|()| room.seal("film"));
    room.tend_outbox();
    let [parcel, _] = [&early, &late].map(|id| {
        let files = files_under(&room.path("ana/outbox").join(id));
        let parcel = files.into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
        damage(&parcel);
        fs::remove_file(parcel.with_file_name("checked")).ok();
        parcel
    });

    // This is how 0.7.0 sent a parcel.
    let (path, ana) = (parcel.with_file_name("entry.toml"), Reporter::open(Home::new(room.path("ana"))).unwrap());
    let mut entry: toml::Table = alibi_base::files::read_toml(&path).unwrap();
    let item = Some(entry["tag"].clone().try_into().unwrap());
    let profile = Profile { item, ..ana.profile(Default::default(), Some(STORY.into())).unwrap() };
    let upload = Upload::of_item(parcel, &ana, &profile, false, Default::default()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let line = Line::new(Client::start(&ana, profile).unwrap());
        upload.send(&line, |_| {}).await.unwrap();
        line.close(Duration::from_secs(15)).await.1.ok();
    });
    entry["stored_as"] = upload.id().to_string().into();
    alibi_base::files::write_toml(&path, &entry).unwrap();
    drop(upload);

    let told = room.until("outbox --home ana", |told| told["ok"] == true || told.to_string().contains("is damaged"));
    assert_eq!(ids(&told["items"]), [early, late]);
    assert_eq!([0, 1].map(|number| told["items"][number]["state"]["is"].clone()), ["waiting", "stored"]);
}

#[test]
fn an_upload_goes_on_for_a_new_editor_and_starts_over_only_once_one_has_left() {
    for has_left in [false, true] {
        let mut room = Newsroom::start();
        let listed = room.move_inbox();
        let gate = Gate::start(&listed, room.inbox.clone());
        fs::write(room.path("film"), noise(1, 300_000)).unwrap();
        let item = room.seal("film");
        room.network.spawn("first", &["outbox", "--home", "ana", "--watch"]);
        room.network.await_log("first", "sealed to: edna");
        room.network.kill("first");
        let own = files_under(&room.path("ana/outbox")).into_iter().find(|it| it.to_string_lossy().contains("/item-"));
        let begun = fs::read(own.unwrap()).unwrap();

        room.add_editor("nina", STORY);
        room.network.spawn("second", &["outbox", "--home", "ana", "--watch"]);
        room.network.await_log("second", "sealed to: ");
        gate.pass(1);
        has_left.then(|| room.run("admin revoke edna").ok());
        gate.open();
        room.network.await_log("second", "Stored ");
        let [parcel, ..] = room.copies(&format!("item-{item}"));
        let edna = Home::new(room.path("edna")).identity().unwrap();
        let is_ednas = Parcel::open(File::open(&parcel).unwrap(), &edna).is_ok();
        assert_eq!([is_ednas, fs::read(parcel).unwrap() == begun], [!has_left; 2]);
        assert_eq!(room.fetch_all("nina"), [item]);
    }
}

#[test]
fn a_desk_follows_who_has_left_a_story_or_the_network() {
    let room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.tend_outbox();
    room.add_editor("bob", STORY);
    assert_eq!(room.fetch("bob")["for_others"], 1);
    room.run("admin stories bob --story mine").ok();
    assert_eq!(ids(&room.fetch("bob")["absent"]), [""; 0]);

    room.fetch_all("edna");
    room.reply(&item, "thanks");
    room.run("admin revoke ana").ok();
    let is_answered = |ran: &crate::Ran| ran.code == Some(0) || ran.err.contains("has been revoked");
    room.run_until(&format!("desk reply --home edna {item} again"), is_answered).fails(1, "");
    assert!(room.fetch("edna")["stranded_replies"][&item].is_string());
}

/// For an outbox that has nothing to connect for.
struct Idle;

impl Host for Idle {
    async fn connect(&self, _: &Reporter, _: Profile) -> anyhow::Result<Line> {
        unreachable!("another program has the only item")
    }

    async fn stopped(&self) {
        std::future::pending().await
    }

    fn tell(&self, _: &Item, _: News<'_>) {}
}

#[test]
fn a_post_with_no_answer_keeps_the_outbox_watchful_and_may_have_arrived() {
    let mut room = Newsroom::start();
    let listed = room.move_inbox();
    let gate = Gate::start(&listed, room.inbox.clone());
    fs::write(room.path("film"), noise(1, alibi_protocol::upload::PIECE_BYTES as usize)).unwrap();
    room.network.spawn("post", &["post", "--home", "ana", "--story", STORY, "film"]);
    gate.pass(1);
    gate.hold_last_offer();
    let reporter = Reporter::open(Home::new(room.path("ana"))).unwrap();
    let is_well = tokio::runtime::Runtime::new().unwrap().block_on(Outbox::of(&reporter).tend(None, &Idle)).unwrap();
    assert!(!is_well, "the app would look again only after minutes");
    room.network.signal("post", rustix::process::Signal::INT);
    room.network.await_log("post", "the item may have arrived");
}

#[test]
fn an_outbox_that_runs_on_goes_by_her_home_as_it_is_now() {
    let mut room = Newsroom::start();
    let (path, stranger) = (room.path("ana/network.toml"), alibi_base::Identity::generate().public());
    let present: alibi_records::Network = alibi_base::files::read_toml(&path).unwrap();
    let outdated = alibi_records::Network { snapshot_keys: vec![stranger], ..present.clone() };
    alibi_base::files::write_toml(&path, &outdated).unwrap();
    room.seal("--message news");
    room.network.spawn("outbox", &["outbox", "--home", "ana", "--watch"]);
    room.network.await_log("outbox", "Waiting with");
    alibi_base::files::write_toml(&path, &present).unwrap();
    room.network.await_log("outbox", "Stored");
}

#[test]
fn a_search_for_hosts_hides_from_what_any_waiting_item_forbids() {
    let room = Newsroom::start();
    room.seal("--message news --never NZ");
    let ana = Reporter::open(Home::new(room.path("ana"))).unwrap();
    let never = Outbox::of(&ana).hidden_from().unwrap().unwrap().policy.never;
    assert_eq!(never, ["NZ", crate::common::FAR].map(|code| code.parse().unwrap()).into());
}

#[test]
fn an_item_that_has_often_failed_is_still_proved() {
    let room = Newsroom::start();
    let item = room.seal("--message news");
    room.run("admin stories edna --story sport").ok();
    (0..20).for_each(|_| drop(room.run_until("outbox --home ana", |ran| ran.err.contains("has no editor"))));
    room.run(&format!("admin stories edna --story {STORY}")).ok();
    assert_eq!(room.tend_outbox(), [item]);
    let told = room.until("desk fetch --home edna --out edna-items", |told| told["items"][0]["facts"].is_object());
    assert_eq!(told["items"][0]["facts"]["content"], "proved", "{told}");
}

#[test]
fn nothing_is_posted_without_a_message_that_was_to_come_or_with_an_area_that_was_to_be_avoided() {
    let room = Newsroom::start();
    let area = r#"{"type": "Polygon", "coordinates": [[[170, -45], [173, -45], [173, -43], [170, -45]]]}"#;
    ["a.geojson", "a.qmd", "b.geojson"].iter().for_each(|name| fs::write(room.path(name), area).unwrap());
    let post = |words| room.run(&format!("post --home ana --story {STORY} --later {words}"));
    post("-m - a.qmd").fails(2, "nothing came from it");
    post("--never-area a.geojson a.qmd b.geojson").fails(2, "may be another area's file");
    post("--never-area a.geojson a.qmd b.json").fails(2, "may be another area's file");
    post("--never-area a.geojson a.qmd -- b.geojson").ok();
}

#[test]
fn an_item_whose_story_has_no_editor_holds_up_no_other() {
    let room = Newsroom::start();
    room.run(&format!("admin stories edna --story {STORY}")).ok();
    room.run("post --home ana --story mistyped --later --message first").ok();
    room.seal("--message second");
    let told = room.until("outbox --home ana", |told| told["items"][1]["state"]["is"] == "stored");
    assert_eq!(told["items"][0]["state"]["is"], "waiting");
}

/// Posts notes as the first session starts, and holds that until they are stored, or one has had its try.
struct Overtaken<'a> {
    room: &'a Newsroom,
    notes: RefCell<Vec<String>>,
    /// The items that are stored, and whether one was delayed.
    told: watch::Sender<(Vec<String>, bool)>,
}

impl Host for Overtaken<'_> {
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        if self.notes.borrow().is_empty() {
            self.notes.replace((0..6).map(|number| self.room.seal(&format!("--message {number}"))).collect());
            let mut told = self.told.subscribe();
            let passed = told.wait_for(|(stored, is_delayed)| stored.len() == 6 || *is_delayed);
            timeout(Duration::from_secs(300), passed).await.expect("the notes wait for the film")?;
        }
        Ok(Line::when_ready(Client::start(reporter, profile)?).await?.0)
    }

    async fn stopped(&self) {
        std::future::pending().await
    }

    fn tell(&self, item: &Item, news: News<'_>) {
        self.told.send_modify(|(stored, is_delayed)| match news {
            News::Stored(_) => stored.push(item.id.to_string()),
            _ => *is_delayed |= matches!(news, News::Delayed(_)),
        });
    }
}

#[test]
fn notes_that_are_posted_behind_a_film_pass_it_and_each_item_is_stored_once() {
    let room = Newsroom::start();
    fs::write(room.path("film"), noise(1, 1_000_000)).unwrap();
    let (film, ana) = (room.seal("film"), Reporter::open(Home::new(room.path("ana"))).unwrap());
    let host = Overtaken { room: &room, notes: RefCell::default(), told: watch::Sender::default() };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("all are stored", || {
        let tended = runtime.block_on(Outbox::of(&ana).tend(None, &host));
        (host.told.borrow().0.len() >= 7).then_some(()).ok_or(tended)
    });
    let mut items = [[host.notes.take(), vec![film]].concat(), host.told.borrow().0.clone(), room.fetch_all("edna")];
    items.iter_mut().for_each(|ids| ids.sort());
    assert!(items.iter().all(|ids| *ids == items[0]), "{items:?}");
}

#[test]
fn an_outbox_goes_although_its_shell_allows_few_open_files() {
    let room = Newsroom::start();
    let note = room.seal("--message news");
    eventually("it is stored", || {
        let command = room.network.command(&["outbox", "--home", "ana"]);
        let mut shell = Command::new("sh");
        shell.args(["-c", r#"ulimit -Sn 14 && exec "$@""#, "sh"]).arg(command.get_program()).args(command.get_args());
        shell.envs(command.get_envs().filter_map(|(name, value)| Some((name, value?)))).current_dir(room.path(""));
        let ran = Ran::from(shell.output().unwrap());
        if ran.code == Some(0) { Ok(()) } else { Err(ran) }
    });
    assert_eq!(room.fetch_all("edna"), [note]);
}
