//! An item's certificate.

use std::cell::Cell;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use alibi_base::{Hash, Home, Identity, files};
use alibi_client::{Client, Reporter};
use alibi_newsroom::transfer::Line;
use alibi_newsroom::transfer::upload::Upload;
use alibi_records::receipts::Day;
use alibi_records::receipts::tree::TreeHead;
use alibi_records::word::Fall;
use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, waitid};
use serde_json::Value;

use crate::bureaus::with_lyon;
use crate::common::gate::Gate;
use crate::common::stalls::assert_speed;
use crate::common::{LOG_PORTS, WITNESS};
use crate::{Newsroom, STORY, noise};

#[test]
fn a_certificate_is_small_and_holds_offline_for_its_own_files_alone() {
    let mut room = Newsroom::start();
    fs::create_dir(room.path("photos")).unwrap();
    (0..400).for_each(|seed| fs::write(room.path(&format!("photos/{seed}.jpg")), noise(seed, 1_000)).unwrap());
    let [one, many] = ["photos/7.jpg", "photos"].map(|path| format!("edna-items/{}", room.seal(path)));
    room.tend_outbox();
    room.fetch_all("edna");
    // A stall can leave a sender's last receipts to her next command.
    crate::common::eventually("the log has their receipts", || {
        room.tend_outbox();
        let (fetched, audit) = (room.fetch("edna"), room.until("audit --home edna", |told| told["error"].is_null()));
        let facts = Vec::from_iter(fetched["items"].as_array().unwrap().iter().map(|item| &item["facts"]));
        assert!(facts.len() == 2 && facts.iter().all(|facts| facts["content"] != "not_proved"), "{fetched}");
        if facts.iter().any(|facts| facts["content_proved"] != true) {
            return Err((fetched, audit));
        }
        let proved: u64 = facts.iter().map(|facts| facts["attempts"]["proved"].as_u64().unwrap()).sum();
        let is_alike =
            audit["report"]["items"] == 2 && (13..=audit["report"]["proved"].as_u64().unwrap()).contains(&proved);
        is_alike.then_some(()).ok_or((fetched, audit))
    });
    room.network.names().iter().for_each(|name| room.network.kill(name));

    let verify = |item: &str, file: &str| {
        room.run(&format!("verify {item}/certificate.json --network edna/network.toml --file {file}"))
    };
    for item in [&one, &many] {
        assert!(room.path(item).join("certificate.json").metadata().unwrap().len() < 32_000);
        let told = verify(item, "photos/7.jpg").ok();
        let words =
            ["\"ana\"", "\"harbour\"", "all content Proved", "bureau \"paris\"", " of at most ", "ends at the bureau"];
        assert!(words.iter().all(|words| told.contains(words)), "{told}");
    }
    verify(&one, "photos/7.jpg").fails(0, "that the operator had disowned by 2");
    fs::remove_file(room.path("edna/disowned.toml")).unwrap();
    verify(&one, "photos/7.jpg").fails(0, "whether the operator has since disowned");
    verify(&one, "photos/8.jpg").fails(1, "none of the item's files");
    verify(&one, "photos/none.jpg").fails(2, "none.jpg");
    verify(&many, &format!("{many}/files/photos/8.jpg")).ok();

    fs::rename(room.path(&one).join("files.json"), room.path(&many).join("files.json")).unwrap();
    verify(&many, "photos/7.jpg").fails(1, "not the one that its sender signed");
    verify(&one, "photos/7.jpg").ok();
    let certificate = room.path(&one).join("certificate.json");
    fs::write(&certificate, fs::read_to_string(&certificate).unwrap().replace("\"ana\"", "\"bo\"")).unwrap();
    verify(&one, "photos/7.jpg").fails(1, "The certificate FAILS");
}

#[test]
fn a_desk_shows_no_facts_on_the_word_of_another_items_certificate_or_of_a_disowned_anchor() {
    let room = Newsroom::start();
    let [one, another] = ["one", "another"].map(|text| room.seal(&format!("--message {text}")));
    let path = |item: &str| room.path(&format!("edna-items/{item}/certificate.json"));
    let statement = |item| serde_json::from_slice::<Value>(&fs::read(path(item)).unwrap()).unwrap()["statement"].take();
    let await_facts = || {
        crate::common::eventually("both have facts", || {
            room.tend_outbox();
            let told = room.fetch("edna");
            (0..2).all(|number| told["items"][number]["facts"].is_object()).then_some(()).ok_or(told)
        })
    };
    await_facts();
    let own = statement(&one);
    fs::copy(path(&another), path(&one)).unwrap();
    await_facts();
    assert_eq!(statement(&one), own);

    room.run("admin disown tower --from 2020-01-01").ok();
    room.run("admin disown paris --from 2020-01-01").ok();
    let told = room.fetch("edna");
    for item in [&told["items"][0], &told["items"][1]] {
        assert!(item["facts"].is_null() && item["flaw"].as_str().unwrap().contains("has disowned"), "{told}");
    }
    room.run_until("desk fetch --home edna --out edna-items", |ran| ran.out.matches("certificate FAILS").count() == 2);
    room.run(&format!("verify edna-items/{one}/certificate.json --network edna/network.toml")).fails(1, "has disowned");
}

#[test]
fn a_later_attempt_reopens_a_certificate() {
    let room = Newsroom::start();
    let item = room.seal("--message news");
    let entry = room.path(&format!("ana/outbox/{item}/entry.toml"));
    let waiting = fs::read(&entry).unwrap();
    room.tend_outbox();
    let fetched = room.until("desk fetch --home edna --out edna-items", |told| {
        room.run("doctor --home ana");
        told["items"][0]["facts"]["content_proved"] == true
    });
    let attempts = |told: &Value| told["items"][0]["facts"]["attempts"]["sessions"].as_u64().unwrap();

    fs::write(entry, waiting).unwrap();
    room.tend_outbox();
    let again = attempts(&room.fetch("edna"));
    assert!(again > attempts(&fetched));
    let verified = room.run(&format!("verify edna-items/{item}/certificate.json --network edna/network.toml"));
    assert!(verified.out.contains(&format!("Attempts   {again} by")), "{verified:?}");
}

/// Restores the log from `backup` beside a blank witness.
pub fn lose_every_attempt(room: &mut Newsroom) {
    // The endpoint or her next command would bring the log any receipt that was still unsaved.
    room.network.kill("endpoint-7400");
    for file in crate::files_under(&room.path("ana/data")) {
        file.extension().filter(|it| *it == "commits").into_iter().for_each(|_| fs::remove_file(&file).unwrap());
    }
    LOG_PORTS.iter().for_each(|port| room.network.kill(&format!("log-{port}")));
    room.network.kill(WITNESS);
    let witness = Home::new(room.network.home_of(WITNESS));
    fs::remove_dir_all(witness.data()).and_then(|()| alibi_witness::create(&witness)).unwrap();
    room.network.start_node(WITNESS);
    let told = room.run_until("admin restore backup --group log-0", |ran| ran.code == Some(0)).out;
    room.network.start_listed(&told);
    room.network.start_node("endpoint-7400");
}

/// The only item's facts at the desk, once its attempts are as wanted.
fn facts_once(room: &Newsroom, is_wanted: impl Fn(&Value) -> bool) -> Value {
    let fetched = room.until("desk fetch --home edna --out edna-items", |told| {
        room.run("doctor --home ana");
        let attempts = &told["items"][0]["facts"]["attempts"];
        attempts.is_object() && is_wanted(attempts)
    });
    fetched["items"][0]["facts"].clone()
}

/// Sends the only item, and returns its sender's facts once the log has spoken.
fn send_to_the_end(room: &Newsroom, options: &str) -> Value {
    let is_final = |entry: &PathBuf| fs::read_to_string(entry).is_ok_and(|text| text.contains("is_final = true"));
    let mut told = room.until(&format!("outbox --home ana{options}"), |_| {
        crate::files_under(&room.path("ana/outbox")).iter().any(is_final)
    });
    told["items"][0]["state"]["facts"].take()
}

/// Checks that neither its sender, the desk nor `verify` takes the only item for Proved.
#[track_caller]
fn is_in_doubt_for_a_loss(room: &Newsroom, item: &str, senders: &Value) {
    let facts = facts_once(room, |_| true);
    assert!(senders["content"] == "not_known" && senders["is_count_whole"] == false, "{senders}");
    assert!(facts["content"] == "not_known" && facts["attempts"]["doubt"] == "loss", "{facts}");
    room.run(&format!("verify edna-items/{item}/certificate.json --network edna/network.toml")).fails(1, "NOT KNOWN");
}

/// A film that is killed in mid-upload to paris, after a backup of the log.
fn killed_in_mid_upload(room: &mut Newsroom) -> (Gate, String) {
    let gate = Gate::start(&room.move_inbox(), room.inbox.clone());
    room.run("admin backup backup").ok();
    fs::write(room.path("film"), noise(1, 300_000)).unwrap();
    let item = room.seal("film --bureau paris");
    room.network.spawn("outbox", &["outbox", "--home", "ana"]);
    gate.pass(3);
    room.network.kill("outbox");
    (gate, item)
}

#[test]
fn an_item_that_is_killed_in_mid_upload_resumes_to_all_content_proved() {
    let (mut room, began) = (Newsroom::start(), Instant::now());
    let (gate, item) = killed_in_mid_upload(&mut room);
    gate.open();
    let senders = send_to_the_end(&room, "");
    assert!(senders["content"] == "proved" && senders["is_count_whole"] == false, "{senders}");
    assert_eq!(gate.levels().fallen, 0, "it has resumed");
    let facts = facts_once(&room, |_| true);
    assert!(facts["content"] == "proved" && facts["attempts"]["unclosed"].as_u64() > Some(0), "{facts}");
    let verify = format!("verify edna-items/{item}/certificate.json --network edna/network.toml --file film");
    let said = room.run(&verify).ok();
    assert_speed(began, &said, "all content Proved at any speed; at least ", "all content Proved in fibre; at least ");
}

#[test]
fn an_item_is_not_proved_if_the_log_and_the_witnesses_have_forgotten_the_attempt_that_began_it() {
    let mut room = Newsroom::start();
    let (gate, item) = killed_in_mid_upload(&mut room);
    lose_every_attempt(&mut room);
    gate.open();
    is_in_doubt_for_a_loss(&room, &item, &send_to_the_end(&room, ""));
}

/// Her home is from before the item's first attempt, so the inbox takes it for another upload.
#[test]
fn nor_is_a_small_one_that_is_sealed_anew_after_its_only_attempt_was_lost() {
    let mut room = Newsroom::start();
    room.run("admin backup backup").ok();
    let item = room.seal("--message news");
    let entry = room.path(&format!("ana/outbox/{item}/entry.toml"));
    let waiting = fs::read(&entry).unwrap();
    room.tend_outbox();
    lose_every_attempt(&mut room);
    fs::write(&entry, waiting).and_then(|()| fs::remove_file(entry.with_file_name("attempts"))).unwrap();
    is_in_doubt_for_a_loss(&room, &item, &send_to_the_end(&room, ""));
}

#[test]
fn nor_is_one_that_then_went_to_another_bureau_while_the_first_has_no_inbox() {
    let mut room = with_lyon();
    let (gate, item) = killed_in_mid_upload(&mut room);
    lose_every_attempt(&mut room);
    drop(gate);
    room.network.kill("inbox");
    is_in_doubt_for_a_loss(&room, &item, &send_to_the_end(&room, " --bureau lyon"));
}

/// Runs `outbox` until the event, and stops it in good order.
fn cut_short(room: &mut Newsroom, gate: &Gate, event: impl FnOnce(&Newsroom)) {
    room.network.spawn("outbox", &["outbox", "--home", "ana"]);
    event(room);
    room.network.signal("outbox", Signal::TERM);
    let pid = Pid::from_raw(room.network.pid("outbox").try_into().unwrap()).unwrap();
    waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT).unwrap();
    room.network.kill("outbox");
    gate.cut();
    room.run_until("doctor --home ana", |ran| ran.code == Some(0));
}

/// Leaves her home with an item to send, and no sign of any attempt at it.
fn forget_sending(room: &Newsroom, item: &str) {
    let path = room.path(&format!("ana/outbox/{item}/entry.toml"));
    let mut entry: Value = files::read_toml(&path).unwrap();
    entry["state"] = serde_json::json!({ "is": "waiting" });
    files::write_toml(&path, &entry).and_then(|()| fs::remove_file(path.with_file_name("attempts"))).unwrap();
}

/// The log keeps the first attempt, which brought no bytes, and loses the second, which brought them all.
#[test]
fn an_item_is_not_proved_although_known_round_trips_could_have_carried_what_its_lost_attempt_did() {
    let mut room = Newsroom::start();
    let gate = Gate::start(&room.move_inbox(), room.inbox.clone());
    let item = room.seal("--message news");
    cut_short(&mut room, &gate, |room| {
        crate::common::eventually("an upload has begun", || {
            crate::files_under(&room.path("site/a/partial")).pop().ok_or(())
        });
    });
    room.run("admin backup backup").ok();
    gate.open();
    room.tend_outbox();
    lose_every_attempt(&mut room);
    forget_sending(&room, &item);
    is_in_doubt_for_a_loss(&room, &item, &send_to_the_end(&room, ""));
}

#[test]
fn an_honest_items_attempts_have_their_counts_if_her_home_forgets_one_and_the_next_is_cut_short() {
    let mut room = Newsroom::start();
    let gate = Gate::start(&room.move_inbox(), room.inbox.clone());
    fs::write(room.path("film"), noise(1, 300_000)).unwrap();
    let item = room.seal("film");
    cut_short(&mut room, &gate, |_| gate.pass(3));
    forget_sending(&room, &item);
    cut_short(&mut room, &gate, |_| gate.pass(1));
    gate.open();
    send_to_the_end(&room, "");
    let facts = facts_once(&room, |attempts| attempts["unclosed"] == 0);
    assert!(facts["content"] == "proved" && facts["attempts"]["sessions"].as_u64() >= Some(3), "{facts}");
}

#[test]
fn a_certificate_waits_for_every_shard_and_for_no_bureau() {
    let mut room = with_lyon();
    let item = room.seal("--message news --bureau paris");
    room.tend_outbox();
    facts_once(&room, |_| true);
    let forget = |room: &Newsroom| fs::remove_file(room.path(&format!("edna-items/{item}/certificate.json"))).unwrap();
    forget(&room);
    ["inbox", "lyon"].iter().for_each(|name| room.network.kill(name));
    assert_eq!(facts_once(&room, |_| true)["content"], "proved");

    fs::write(room.path("more.toml"), format!("log_shards = [[{:?}]]", room.network.address(7110))).unwrap();
    let added = room.run("admin add more.toml").ok();
    room.network.start_listed(&added);
    room.run_until("status", |ran| ran.out.contains("of 2 shards"));
    let ana = Reporter::open(Home::new(room.path("ana"))).unwrap();
    let entry: Value = files::read_toml(&room.path(&format!("ana/outbox/{item}/entry.toml"))).unwrap();
    let (tag, runtime) = (entry["tag"].as_str().unwrap().parse().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let client = Client::start(&ana, ana.profile(Default::default(), None).unwrap()).unwrap();
    let inquire = |patience| {
        let inquiry = async { tokio::time::timeout(patience, client.inquire(Some((tag, Default::default())))).await };
        runtime.block_on(inquiry).ok().flatten().ok_or(())
    };
    crate::common::eventually("both shards answer", || inquire(Duration::from_secs(30)));
    room.network.kill("log-7110");
    // An answer to a repeat of the last inquiry may be on its way.
    crate::common::eventually("no answer comes", || inquire(Duration::from_secs(3)).err().ok_or(()));
}

#[test]
fn an_item_or_a_file_from_a_machine_whose_date_is_ahead_gets_a_tag_that_the_log_takes() {
    let mut room = Newsroom::start();
    let ahead = crate::common::days_ahead(&room.path(""), 400);
    room.network.environment = Box::new(move |words| if words.contains(&"ana") { ahead.to_vec() } else { Vec::new() });
    fs::write(room.path("note"), "news").unwrap();
    let posted = room.run(&format!("post --home ana --story {STORY} note"));
    let ids = Vec::from_iter(posted.out.lines());
    assert!(ids.len() == 2 && posted.err.contains("date is ahead of the log's"), "{posted:?}");
    assert_eq!(room.tend_outbox(), [ids[1]]);
    assert_eq!(room.fetch_all("edna"), [ids[1]]);
    room.run(&format!("verify edna-items/{}/certificate.json --network edna/network.toml --file note", ids[1])).ok();
    assert_eq!(room.tend_outbox(), [""; 0]);
    room.run_until("audit --home edna --accept-proved-content", |ran| ran.code == Some(0));

    for earlier in [0, 1] {
        let told = room.until("send-file note --home ana", |told| told["stored_as"].is_string());
        assert!(told["content"] == "proved" && told["earlier"]["sessions"].as_u64() >= Some(earlier), "{told}");
    }
}

#[test]
fn a_bureau_whose_date_is_behind_hides_no_disowning_from_an_items_sender() {
    let mut room = Newsroom::start();
    let behind = crate::common::days_ahead(&room.path(""), -400);
    room.network.kill("endpoint-7400");
    room.network.environment = Box::new(move |words| if words[0] == "endpoint" { behind.to_vec() } else { Vec::new() });
    room.network.start_node("endpoint-7400");
    room.run(&format!("post --home ana --story {STORY} --bureau paris --message news"));
    // A day to spare, since midnight may have passed.
    let yesterday = Day::of(SystemTime::now() - Duration::from_secs(24 * 3600));
    room.run(&format!("admin disown paris --from {yesterday}")).ok();
    room.fetch("edna");
    fs::copy(room.path("edna/disowned.toml"), room.path("ana/disowned.toml")).unwrap();
    let told = room.until("outbox --home ana --list", |_| true);
    assert_eq!(told["items"][0]["state"]["facts"]["content"], "not_proved", "{told}");
}

#[test]
fn an_item_whose_entry_is_given_another_policy_does_not_go() {
    let room = Newsroom::start();
    let entry = room.path(&format!("ana/outbox/{}/entry.toml", room.seal("--message news --never NZ")));
    fs::write(&entry, fs::read_to_string(&entry).unwrap().replace("\"NZ\"", "\"FJ\"")).unwrap();
    room.run("outbox --home ana").fails(1, "is damaged");
}

#[test]
fn a_sender_learns_that_an_anchor_which_timed_her_item_or_an_earlier_attempt_is_disowned() {
    let mut room = Newsroom::start();
    // After a reboot, the bureau's disc rests on the landmark.
    room.network.kill("endpoint-7400");
    room.network.environment = Box::new(|_| vec![(alibi_survey::REBOOTS_VARIABLE, "1".into())]);
    room.network.start_node("endpoint-7400");
    room.network.await_status("has a proved disc");
    fs::write(room.path("note"), "news").unwrap();
    let send = || room.until("send-file note --home ana", |told| told["saved"] == true && told["earlier"].is_object());
    send();
    room.seal("note");
    room.tend_outbox();
    let (runtime, ana) =
        (tokio::runtime::Runtime::new().unwrap(), Reporter::open(Home::new(room.path("ana"))).unwrap());
    let mut profile = ana.profile(Default::default(), Some("under way".into())).unwrap();
    let upload = Upload::prepare(&[room.path("note")], &ana, &mut profile, "inbox".into()).unwrap();
    let line = runtime.block_on(async {
        let line = Line::new(Client::start(&ana, profile).unwrap());
        upload.send(&line, |_| {}).await.unwrap();
        line.tally().wait_for(|tally| tally.proved.trips > 0).await.unwrap();
        line
    });
    room.run("admin resurvey paris").ok();
    room.run("admin disown tower --from 2020-01-01").ok();
    room.until("outbox --home ana", |told| told["items"][0]["state"]["facts"]["content"] == "not_proved");
    let again = send();
    assert!(again["ok"] == false && again["content"] == "not_proved", "{again}");
    let told = crate::common::eventually("the log's count", || runtime.block_on(upload.earlier(&line)).ok_or(()));
    assert!(matches!(told.fall(), Some(Fall::Certain(_))), "the attempt in hand counts too: {told:?}");

    crate::disownings::withdraw_the_disowning(&room);
    room.until("outbox --home ana", |told| {
        told["items"][0]["state"]["facts"]["content"].as_str().is_some_and(|it| it != "not_proved")
    });
}

/// Signs a checkpoint that extends the last. The log's own tests use a real one.
struct Cosigner(Identity, Cell<Option<TreeHead>>);

impl Cosigner {
    fn id(&self) -> [u8; 4] {
        *Hash::of_parts(&[b"example.org\n\x04", &self.0.public().0]).0.first_chunk().unwrap()
    }

    fn key(&self) -> String {
        let key = BASE64_STANDARD.encode([&[4][..], &self.0.public().0].concat());
        format!("example.org+{:08x}+{key}", u32::from_be_bytes(self.id()))
    }

    fn answer(&self, mut connection: &TcpStream) -> Option<()> {
        let (mut request, mut offer) = (BufReader::new(connection), String::new());
        let head = Vec::from_iter((&mut request).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok())?;
        request.take(length).read_to_string(&mut offer).ok()?;
        let (proof, checkpoint) = offer.split_once("\n\n")?;
        let hash = |line| Hash(BASE64_STANDARD.decode::<&str>(line).unwrap().try_into().unwrap());
        let tree = TreeHead { size: checkpoint.lines().nth(1)?.parse().ok()?, root: hash(checkpoint.lines().nth(2)?) };
        let held = self.1.get().map_or(0, |held| held.size);
        if proof.lines().next()? != format!("old {held}") {
            return write!(connection, "HTTP/1.1 409 Conflict\r\nconnection: close\r\n\r\n{held}\n").ok();
        }
        self.1
            .get()
            .is_none_or(|held| tree.extends(&held, &Vec::from_iter(proof.lines().skip(1).map(hash))))
            .then_some(())?;
        self.1.set(Some(tree).filter(|tree| tree.size > 0));
        let signature =
            self.0.sign_bare(format!("cosignature/v1\ntime 0\n{}\n", offer.split("\n\n").nth(1)?).as_bytes());
        let signature = BASE64_STANDARD.encode([&self.id()[..], &[0; 8], &signature.0].concat());
        write!(connection, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n\u{2014} example.org {signature}\n").ok()
    }
}

#[test]
fn a_certificate_gains_a_cosigned_checkpoint_once_a_cosigner_answers_and_verify_can_require_it() {
    let mut room = Newsroom::start();
    let ([ours, other], address) =
        ([1, 2].map(|seed| Cosigner(Identity::from_seed([seed; 32]), Cell::default())), room.network.address(7850));
    for name in room.network.names().into_iter().filter(|name| name.starts_with("log-")) {
        let (path, key) = (room.network.home_of(&name).join("node.toml"), ours.key());
        let settings = fs::read_to_string(&path).unwrap_or_default();
        fs::write(path, format!("{settings}\n[[cosigner]]\nurl = 'http://{address}'\nkey = '{key}'\n")).unwrap();
        room.network.kill(&name);
        room.network.start_node(&name);
    }
    let [one, another] = ["one", "another"].map(|text| room.seal(&format!("--message {text}")));
    let path = |item: &str| format!("edna-items/{item}/certificate.json");
    let (key, other) = (format!(" --cosigner {}", ours.key()), format!(" --cosigner {}", other.key()));
    let verify = |item, options: &str| room.run(&format!("verify {} --network edna/network.toml{options}", path(item)));
    // The log has only just restarted, so her last receipts may be left to her next command.
    crate::common::eventually("a certificate holds", || {
        room.tend_outbox();
        room.fetch_all("edna");
        let ran = verify(&one, "");
        (ran.code == Some(0)).then_some(()).ok_or(ran)
    });
    verify(&one, &key).fails(1, "no cosigned checkpoint");

    let listener = TcpListener::bind(address).unwrap();
    std::thread::spawn(move || listener.incoming().flatten().for_each(|connection| _ = ours.answer(&connection)));
    crate::common::eventually("both are cosigned", || {
        room.fetch("edna");
        let told = [&one, &another].map(|item| verify(item, &key));
        told.iter().all(|ran| ran.out.contains("Enough of your cosigners")).then_some(()).ok_or(told)
    });
    verify(&one, &format!("{key}{other} --cosigners-needed 1")).ok();
    verify(&one, &format!("{key}{other}")).fails(1, "too few cosigners");

    let read = |item| serde_json::from_slice::<Value>(&fs::read(room.path(&path(item))).unwrap()).unwrap();
    let mut mixed = read(&one);
    mixed["cosigned"] = read(&another)["cosigned"].take();
    fs::write(room.path(&path(&one)), mixed.to_string()).unwrap();
    verify(&one, &key).fails(1, "to have the item");

    // A second cosigner, which is slow, signs too. The certificate that it replaces is kept.
    let (second, address) = (Cosigner(Identity::from_seed([3; 32]), Cell::default()), room.network.address(7851));
    let (both, before) = (format!("{key} --cosigner {}", second.key()), fs::read(room.path(&path(&another))).unwrap());
    let added = format!("\n[[cosigner]]\nurl = 'http://{address}'\nkey = '{}'\n", second.key());
    let listener = TcpListener::bind(address).unwrap();
    std::thread::spawn(move || {
        for connection in listener.incoming().flatten() {
            std::thread::sleep(std::time::Duration::from_millis(4500));
            second.answer(&connection);
        }
    });
    let logs = Vec::from_iter(room.network.names().into_iter().filter(|name| name.starts_with("log-")));
    let settings = Vec::from_iter(
        logs.iter().map(|name| fs::read_to_string(room.network.home_of(name).join("node.toml")).unwrap()),
    );
    for (name, settings) in logs.iter().zip(&settings) {
        fs::write(room.network.home_of(name).join("node.toml"), format!("{settings}{added}")).unwrap();
        room.network.kill(name);
        room.network.start_node(name);
    }
    crate::common::eventually("it has both signatures", || {
        room.fetch("edna");
        let ran = room.run(&format!("verify {} --network edna/network.toml{both}", path(&another)));
        ran.out.contains("Enough of your cosigners").then_some(()).ok_or(ran)
    });
    assert!(crate::files_under(&room.path("edna-items")).iter().any(|path| fs::read(path).unwrap() == before));
    for (name, settings) in logs.iter().zip(settings) {
        fs::write(room.network.home_of(name).join("node.toml"), settings).unwrap();
    }

    // All that the cosigner has seen is pruned, and no replica remembers anything but by its disk.
    room.prune_the_whole_log();
    for name in room.network.names().into_iter().filter(|name| name.starts_with("log-")) {
        room.network.kill(&name);
        room.network.start_node(&name);
    }
    let later = room.seal("--message later");
    crate::common::eventually("a later item is cosigned", || {
        room.tend_outbox();
        room.fetch("edna");
        let ran = room.run(&format!("verify {} --network edna/network.toml{key}", path(&later)));
        ran.out.contains("Enough of your cosigners").then_some(()).ok_or(ran)
    });

    fs::write(room.path("more.toml"), format!("log_shards = [[{:?}]]", room.network.address(7110))).unwrap();
    room.run("admin add more.toml").ok();
    let settings = fs::read_to_string(room.network.home_of("log-7110").join("node.toml")).unwrap();
    assert_eq!(settings.matches("example.org+").count(), 1, "a new shard has the cosigner too");
}
