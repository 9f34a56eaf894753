//! Verdicts and certificates where her home has forgotten an attempt, or the item took another way.

use std::fs;
use std::path::PathBuf;

use alibi_base::Home;
use alibi_client::{Client, Consent, Profile, Reporter};
use alibi_newsroom::mail::{Host, Item, News, Outbox, State};
use alibi_newsroom::transfer::Line;
use alibi_newsroom::transfer::upload::{Progress, Upload};
use alibi_proof::Waiver;
use alibi_records::receipts::ItemTag;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::certificates::lose_every_attempt;
use super::common::{FAR, eventually};
use super::waiving::{Unprovable, forget, tend_unprovably, tend_unprovably_in};
use super::{Newsroom, STORY, files_under, ids, noise};

fn ana(room: &Newsroom) -> Reporter {
    Reporter::open(Home::new(room.path("ana"))).unwrap()
}

/// Sends a file as a link would have on which this country cannot be proved.
fn send_waiving(room: &Newsroom, name: &str, country: &str) {
    let ana = ana(room);
    let mut profile =
        Profile { anyway: Consent::Regions, ..ana.profile(Default::default(), Some(STORY.into())).unwrap() };
    let mut upload = Upload::prepare(&[room.path(name)], &ana, &mut profile, "inbox".into()).unwrap();
    profile.waived = Waiver { never: [country.parse().unwrap()].into(), ..Waiver::default() };
    upload.go_on_with(&profile);
    Runtime::new().unwrap().block_on(async {
        let line = Line::new(Client::start(&ana, profile).unwrap());
        upload.send(&line, |_| {}).await.unwrap();
        line.close(std::time::Duration::from_secs(60)).await.1.unwrap();
    });
}

fn records(room: &Newsroom) -> Vec<PathBuf> {
    Vec::from_iter(files_under(&room.path("ana/uploads")).into_iter().filter(|it| it.extension().unwrap() == "toml"))
}

#[test]
fn a_file_that_went_with_a_waiver_is_never_proved_whatever_her_home_remembers() {
    let room = Newsroom::start();
    for (name, never, content) in [("all", FAR.to_owned(), "not_proved"), ("some", format!("{FAR},FJ"), "not_known")] {
        room.run(&format!("settings --home ana --never {never}")).ok();
        fs::write(room.path(name), noise(1, 50_000)).unwrap();
        send_waiving(&room, name, FAR);
        let send = format!("send-file --home ana --story {STORY} --accept-proved-content {name}");

        let record = records(&room).pop().unwrap();
        fs::write(&record, [0xff; 9]).unwrap();
        room.run(&send).fails(1, record.file_name().unwrap().to_str().unwrap());
        assert_eq!(fs::read(&record).unwrap(), [0xff; 9]);

        fs::remove_file(record).unwrap();
        let told = room.until(&send, |told| told["earlier"].is_object());
        assert!(told["ok"] == false && told["content"] == content, "{told}");
        fs::remove_dir_all(room.path("ana/uploads")).unwrap();
    }
}

#[test]
fn a_file_whose_waiver_has_grown_is_one_upload_and_is_proved_for_the_rest_only_in_fibre() {
    let room = Newsroom::start();
    room.run(&format!("settings --home ana --never {FAR},FJ")).ok();
    fs::write(room.path("photo"), noise(1, 50_000)).unwrap();
    let send = format!("send-file --home ana --story {STORY} --accept-proved-content photo");
    room.succeed(&send);
    send_waiving(&room, "photo", "FJ");
    let told = room.until(&format!("{send} --anyway"), |told| told["earlier"].is_object());
    assert!(told["content"] == "waived" && told["earlier"]["sessions"].as_u64() >= Some(2), "{told}");
    room.run_until(&format!("{send} --anyway"), |ran| ran.err.contains("what was waived (in fibre)"));
    let audit = format!("audit --home edna --story {STORY} --never {FAR}");
    assert_eq!(room.until(&audit, |told| told["report"].is_object())["report"]["items"], 1);
}

/// She is cut off as soon as the inbox has answered.
struct CutOff(watch::Sender<bool>);

impl Host for CutOff {
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        Ok(Line::when_ready(Client::start(reporter, profile)?).await?.0)
    }

    async fn stopped(&self) {
        self.0.subscribe().wait_for(|is_cut| *is_cut).await.ok();
    }

    fn tell(&self, _: &Item, news: News<'_>) {
        if let News::Progress(Progress::Held(_), line) = news {
            line.client().hush();
            self.0.send_replace(true);
        }
    }
}

/// Begins to send her one item, and returns its parcel.
fn begin(room: &Newsroom) -> PathBuf {
    let (ana, runtime, host) = (ana(room), Runtime::new().unwrap(), CutOff(watch::Sender::new(false)));
    eventually("it begins", || {
        runtime.block_on(Outbox::of(&ana).tend(None, &host)).ok();
        host.0.borrow().then_some(()).ok_or(())
    });
    files_under(&room.path("ana/outbox")).into_iter().find(|it| it.to_string_lossy().contains("/item-")).unwrap()
}

/// Has the inbox store a parcel, and dies before it can tell the log of that.
fn store_under(room: &Newsroom, parcel: PathBuf, tag: ItemTag) {
    let ana = ana(room);
    let profile = Profile { item: Some(tag), ..ana.profile(Default::default(), Some(STORY.into())).unwrap() };
    let upload = Upload::of_item(parcel, &ana, &profile, false, Default::default()).unwrap();
    let send = async { upload.send(&Line::new(Client::start(&ana, profile).unwrap()), |_| {}).await };
    Runtime::new().unwrap().block_on(send).unwrap();
}

#[test]
fn attempts_that_delivered_nothing_certify_nothing_and_no_other_command_sends_an_item() {
    let room = Newsroom::start();
    let (item, parcel) = (room.seal("-m Hello"), begin(&room));
    room.run(&format!("send-file --home ana --anyway {}", parcel.display())).fails(2, "name of a sealed item");

    // Release 0.9.0 would have sent it.
    store_under(&room, parcel, ItemTag([7; 16]));
    let told = room.fetch("edna");
    assert!(ids(&told["items"]) == [&*item] && told["items"][0]["facts"]["content"] == "not_known", "{told}");
    let verify = format!("verify edna-items/{item}/certificate.json --network edna/network.toml");
    assert_eq!(room.run(&verify).code, Some(1));
}

#[test]
fn an_item_waives_no_more_although_its_sender_died_as_it_arrived_and_her_home_was_put_back() {
    let room = Newsroom::start();
    let item = room.seal("--anyway -m Hello");
    forget(&room, || {
        let parcel = begin(&room);
        let entry: toml::Table = alibi_base::files::read_toml(&parcel.with_file_name("entry.toml")).unwrap();
        store_under(&room, parcel, entry["tag"].clone().try_into().unwrap());
    });
    assert_eq!(room.fetch("edna")["items"][0]["facts"]["content"], "proved");
    assert_eq!(tend_unprovably(&room), item);
}

/// Her laptop has no way out.
struct Offline;

impl Host for Offline {
    async fn connect(&self, _: &Reporter, _: Profile) -> anyhow::Result<Line> {
        Err(alibi_client::Refusal::NoCircuit.into())
    }

    async fn stopped(&self) {
        std::future::pending().await
    }

    fn tell(&self, _: &Item, _: News<'_>) {}
}

#[test]
fn the_program_that_posted_an_item_waives_nothing_once_a_copy_of_her_home_has_sent_it() {
    let room = Newsroom::start();
    let ana = ana(&room);
    let profile = Profile { anyway: Consent::Regions, ..ana.profile(Default::default(), Some(STORY.into())).unwrap() };
    let outbox = Outbox::of(&ana);
    let item = outbox
        .post(alibi_parcel::Sources::gather("Hello".into(), &[], &ana.home).unwrap(), &profile)
        .unwrap()
        .id
        .to_string();
    Runtime::new().unwrap().block_on(outbox.tend(None, &Offline)).unwrap();
    forget(&room, || room.tend_outbox());
    assert_eq!(room.fetch("edna")["items"][0]["facts"]["content"], "proved");
    assert_eq!(tend_unprovably_in(&outbox), item);

    // The copy may also send it before the first try has ended.
    fs::remove_dir_all(room.path("ana/outbox")).unwrap();
    outbox.post(alibi_parcel::Sources::gather("Again".into(), &[], &ana.home).unwrap(), &profile).unwrap();
    forget(&room, || room.tend_outbox());
    tend_unprovably_in(&outbox);
    assert!(matches!(outbox.list().unwrap().items[0].state, State::Waiting { .. }));
}

/// It is unprovable, and fails just after the item has got its new tag.
struct FailsOnceRenamed;

impl Host for FailsOnceRenamed {
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        match profile.item.is_some() && !profile.waived.is_empty() {
            true => Offline.connect(reporter, profile).await,
            false => Unprovable.connect(reporter, profile).await,
        }
    }

    async fn stopped(&self) {
        std::future::pending().await
    }

    fn tell(&self, _: &Item, _: News<'_>) {}
}

#[test]
fn an_item_that_got_a_waiver_stays_once_an_older_copy_of_her_home_has_sent_it() {
    let room = Newsroom::start();
    let (item, ana) = (room.seal("--anyway -m Hello"), ana(&room));
    let [outbox, aside] = ["ana/outbox", "renamed"].map(|name| room.path(name));
    forget(&room, || {
        eventually("it gets a new tag", || {
            Runtime::new().unwrap().block_on(Outbox::of(&ana).tend(None, &FailsOnceRenamed)).unwrap();
            (!outbox.join(&item).exists()).then_some(()).ok_or(())
        });
        fs::rename(&outbox, &aside).and_then(|()| fs::create_dir(&outbox)).unwrap();
    });
    room.tend_outbox();
    assert_eq!(room.fetch("edna")["items"][0]["facts"]["content"], "proved");
    fs::remove_dir_all(&outbox).and_then(|()| fs::rename(aside, &outbox)).unwrap();
    tend_unprovably(&room);
    assert!(matches!(Outbox::of(&ana).list().unwrap().items[0].state, State::Waiting { .. }));
}

#[test]
fn a_damaged_list_of_disowned_anchors_is_not_taken_for_none() {
    let room = Newsroom::start();
    room.seal("-m Hello");
    room.tend_outbox();
    room.run("admin disown tower --from 2020-01-01").ok();
    let list = room.path("ana/disowned.toml");
    room.run_until("outbox --home ana", |_| list.exists());
    fs::write(&list, fs::read_to_string(&list).unwrap().replace("2020", "2021")).unwrap();
    ["sent --home ana", "outbox --home ana --list"].iter().for_each(|line| room.run(line).fails(1, "disowned.toml"));
    room.run_until("outbox --home ana", |ran| !ran.err.contains("disowned.toml"));
    room.run("sent --home ana").ok();
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_file_whose_waived_attempt_everyone_has_forgotten_is_not_proved() {
    let mut room = Newsroom::start();
    room.run("admin backup backup").ok();
    fs::write(room.path("photo"), "news").unwrap();
    send_waiving(&room, "photo", FAR);
    room.network.kill("inbox");
    ["site", "ana/uploads"].iter().for_each(|folder| fs::remove_dir_all(room.path(folder)).unwrap());
    room.start_inbox();
    lose_every_attempt(&mut room);
    let told = room.until(&format!("send-file --home ana --story {STORY} photo"), |told| told["earlier"].is_object());
    // After a stall the verdict is that of a second attempt, which the loss puts in doubt.
    assert!(told["content"] != "proved" && told["earlier"]["sessions"] == 0, "a known issue: {told}");
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_item_that_is_sealed_after_a_loss_on_its_day_is_proved() {
    let mut room = Newsroom::start();
    room.run("admin backup backup").ok();
    room.succeed("send lost --home ana");
    lose_every_attempt(&mut room);
    room.seal("-m Hello");
    room.tend_outbox();
    let told = room.until("desk fetch --home edna --out edna-items", |told| told["items"][0]["facts"].is_object());
    assert_eq!(told["items"][0]["facts"]["content"], "proved", "a known issue");
}
