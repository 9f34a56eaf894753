//! Cosigners that are not ours: `aics-witness`, whose program `$ALIBI_TEST_COSIGNER` names.

use std::io::{BufRead, BufReader, Read as _, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use alibi_logbench::{Process, REPLICAS};
use alibi_records::receipts::Day;

use super::*;

struct Cosigner {
    folder: PathBuf,
    address: SocketAddr,
    key: String,
}

impl Cosigner {
    fn new(room: &Newsroom, port: u16) -> Self {
        let (folder, ip) =
            (room.rig.path().join(format!("cosigner-{port}")), room.rig.network.directory[0].address.ip());
        std::fs::create_dir(&folder).unwrap();
        let mut new = Self { folder, address: (ip, port).into(), key: String::new() };
        let name = format!("example.org/{port}");
        let printed = new.run(&["init", "--name", &name]);
        new.key = printed.split_whitespace().find(|word| word.starts_with(&format!("{name}+"))).unwrap().into();
        new
    }

    fn command(&self, words: &[&str]) -> Command {
        let mut command = Command::new(std::env::var_os("ALIBI_TEST_COSIGNER").expect("ALIBI_TEST_COSIGNER is set"));
        command.current_dir(&self.folder).args(words);
        command
    }

    fn run(&self, words: &[&str]) -> String {
        let output = self.command(words).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    async fn serve(&self) -> Process {
        let mut command = self.command(&["serve", "--listen", &self.address.to_string()]);
        let process = Process::start(&mut command, &self.folder.join("output")).unwrap();
        eventually("the cosigner", async || TcpStream::connect(self.address).ok()).await.unwrap();
        process
    }

    /// Has it trust the origin and the key that a replica asks for, once it has refused an offer.
    async fn serve_this_log(&self, room: &Newsroom) -> Process {
        let advice = warning(room, "give its operator the origin ").await;
        let words = Vec::from_iter(advice.split([' ', '"']));
        self.run(&["add-log", "--origin", words[0], "--vkey", words[4]]);
        self.serve().await
    }

    fn holds(&self) -> Option<u64> {
        serde_json::from_str::<serde_json::Value>(&self.run(&["status", "--json"])).unwrap()["logs"][0]["size"].as_u64()
    }
}

/// Restarts the shard with these cosigners.
async fn name(room: &mut Newsroom, cosigners: &[&Cosigner]) {
    let setting = |it: &&Cosigner| format!("[[cosigner]]\nurl = 'http://{}/'\nkey = '{}'\n", it.address, it.key);
    room.rig.logs.clear();
    for number in 0..REPLICAS {
        std::fs::write(room.rig.log_home(0, number).config_path(), String::from_iter(cosigners.iter().map(setting)))
            .unwrap();
        room.rig.start_log(0, number).unwrap();
    }
    room.rig.leader(0).await.unwrap();
}

/// Waits until some replica has logged these words, and returns what follows them.
async fn warning(room: &Newsroom, words: &str) -> String {
    let output = |number| std::fs::read_to_string(room.rig.log_home(0, number).path().join("output")).unwrap();
    let logged = async || (0..REPLICAS).find_map(|it| Some(output(it).split_once(words)?.1.split_once('\n')?.0.into()));
    eventually(words, logged).await.unwrap()
}

/// A network with one saved session, and two cosigners that run and know its log.
async fn with_cosigners() -> (Newsroom, [Cosigner; 2], [Process; 2]) {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("harbour", never(&["RU"])).await, 3).await;
    let [first, second] = [1901, 1902].map(|port| Cosigner::new(&room, port));
    let stranger = first.serve().await;
    name(&mut room, &[&first, &second]).await;
    warning(&room, "it does not know this log").await;
    drop(stranger);
    let running = [first.serve_this_log(&room).await, second.serve_this_log(&room).await];
    (room, [first, second], running)
}

const AUDIT: &str = "audit --home editor --export all.jsonl --bundle all.bundle";

#[track_caller]
fn verify(room: &Newsroom, options: &str, code: i32) -> String {
    room.alibi(&format!("verify all.bundle --network editor/network.toml {options}"), code);
    room.alibi(&format!("verify all.jsonl --network editor/network.toml {options}"), code)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs an outside cosigner"]
async fn exports_carry_cosignatures_that_verify_can_require_and_a_silent_cosigner_stops_nothing() {
    let (mut room, [first, second], [_running, stopping]) = with_cosigners().await;
    // A new leader offers its tree unasked.
    name(&mut room, &[&first, &second]).await;
    eventually("an offer with no audit", async || first.holds().filter(|size| *size >= 3)).await.unwrap();

    // The replicas forget what the cosigners hold, and must then prove that a larger tree extends it.
    room.save_session(room.reporter("harbour", never(&["RU"])).await, 2).await;
    name(&mut room, &[&first, &second]).await;
    room.alibi(AUDIT, 0);
    let both = format!("--cosigner {} --cosigner {}", first.key, second.key);
    assert_says(&verify(&room, &both, 0), "5 Proved");
    assert_says(&verify(&room, &format!("{both} --cosigner {}", first.key), 2), "given twice");

    drop(stopping);
    let _never_answers = TcpListener::bind(second.address).unwrap();
    room.save_session(room.reporter("harbour", never(&["RU"])).await, 1).await;
    room.alibi(AUDIT, 0);
    assert_says(&verify(&room, &both, 1), "there is none by example.org/1902");
    assert_says(&verify(&room, &format!("{both} --cosigners-needed 1"), 0), "6 Proved");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs an outside cosigner"]
async fn a_log_that_was_rewritten_with_all_of_its_witnesses_gets_no_cosignature() {
    let (mut room, [first, _], _running) = with_cosigners().await;
    let disks = Vec::from_iter((0..REPLICAS).map(|number| room.rig.log_home(0, number).data()));
    room.rig.logs.clear();
    for disk in &disks {
        assert!(Command::new("cp").arg("-r").args([disk, &disk.with_extension("old")]).status().unwrap().success());
    }
    room.copy_disks();
    name(&mut room, &[&first]).await;
    room.save_session(room.reporter("harbour", never(&["RU"])).await, 2).await;
    room.alibi(AUDIT, 0);
    verify(&room, &format!("--cosigner {}", first.key), 0);

    room.rig.logs.clear();
    for disk in &disks {
        std::fs::remove_dir_all(disk).and_then(|()| std::fs::rename(disk.with_extension("old"), disk)).unwrap();
    }
    room.roll_back();
    room.rig.directory = room.rig.follower();
    name(&mut room, &[&first]).await;
    room.submitter = room.rig.submitter(&room.endpoint.0).await.unwrap();
    for _ in 0..2 {
        room.save_session(room.reporter("harbour", never(&["RU"])).await, 1).await;
    }
    // An editor who never saw the first history finds nothing wrong.
    std::fs::remove_dir_all(Home::new(room.rig.path().join("editor")).data()).unwrap();
    room.alibi(AUDIT, 0);
    assert_says(&verify(&room, &format!("--cosigner {}", first.key), 1), "there is none by example.org/1901");
    warning(&room, "it holds a tree that this shard does not extend").await;
}

struct Faults {
    /// Whether a cosigner's answers are lost.
    is_mute: AtomicBool,
    /// While a web server answers for it with a page of its own: the largest size that an offer has started from.
    paged: std::sync::Mutex<Option<u64>>,
}

impl Faults {
    const fn new(is_mute: bool) -> Self {
        Self { is_mute: AtomicBool::new(is_mute), paged: std::sync::Mutex::new(None) }
    }
}

/// Takes any offer that starts from the size which it `holds`, and signs nothing.
fn take_offers(listener: TcpListener, holds: &AtomicU64, faults: &Faults) {
    for mut line in listener.incoming().flatten() {
        let mut request = BufReader::new(&line);
        let head = (&mut request).lines().map_while(Result::ok).take_while(|header| !header.is_empty());
        let length = head.filter_map(|header| header.strip_prefix("content-length: ")?.parse().ok()).last();
        let offer = std::io::read_to_string(request.take(length.unwrap_or(0))).unwrap_or_default();
        let Some(new) = offer.split("\n\n").nth(1).and_then(|note| note.lines().nth(1)?.parse().ok()) else { continue };
        if let Some(largest) = &mut *faults.paged.lock().unwrap() {
            *largest = offer.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap().max(*largest);
            write!(line, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nBack soon").ok();
            continue;
        }
        let held = holds.load(Relaxed);
        let follows =
            offer.starts_with(&format!("old {held}\n")) && holds.compare_exchange(held, new, Relaxed, Relaxed).is_ok();
        if !faults.is_mute.load(Relaxed) {
            write!(line, "HTTP/1.1 {} -\r\nConnection: close\r\n\r\n{held}", if follows { 200 } else { 409 }).ok();
        }
    }
}

static NEVER: Faults = Faults::new(false);

/// A network whose cosigner has taken an offer, and the size that it holds.
async fn with_an_offer_taken(faults: &'static Faults) -> (Newsroom, std::sync::Arc<AtomicU64>) {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("old", never(&["RU"])).await, 2).await;
    let (listener, holds) = (TcpListener::bind("127.0.0.1:0").unwrap(), std::sync::Arc::new(AtomicU64::new(0)));
    let key = "example.org/cosigner+9c859227+BJq/Kt/5UWApLQ0dCIOMW7bAFE+mWlK5OvN911xSwNGD".into();
    let (cosigner, its) =
        (Cosigner { folder: PathBuf::new(), address: listener.local_addr().unwrap(), key }, holds.clone());
    std::thread::spawn(move || take_offers(listener, &its, faults));
    name(&mut room, &[&cosigner]).await;
    eventually("an offer", async || (holds.load(Relaxed) > 0).then_some(())).await.unwrap();
    (room, holds)
}

async fn prune_and_go_on(room: &Newsroom) {
    room.rig.home("operator", &room.rig.operator).unwrap();
    let folder = alibi_operator::Folder::open(&room.rig.path().join("operator")).unwrap();
    let (operator, today) = (alibi_operator::Session::open(folder).unwrap(), Day::of(std::time::SystemTime::now()));
    operator.retention().await.unwrap().prune(Day(today.0 + 1), None, |_| ()).await.unwrap();
    room.save_session(room.reporter("new", never(&["RU"])).await, 2).await;
    room.alibi("audit --home editor --story new", 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn status_names_a_cosigner_that_no_proof_can_lead_on() {
    let (room, holds) = with_an_offer_taken(&NEVER).await;
    prune_and_go_on(&room).await;
    await_later_offer(&holds).await;
    // No replica has the hashes of this tree's last tile now, as none had under 0.7.0.
    let is_named = async || {
        holds.store(1, Relaxed);
        room.alibi("audit --home editor --story new", 1);
        room.alibi("status --home operator", 1).find("[cosigner_stranded]")
    };
    eventually("its line in status", is_named).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cosigner_is_led_on_from_pruned_records_although_the_replica_that_offered_them_is_gone() {
    let (mut room, holds) = with_an_offer_taken(&NEVER).await;
    let leader = room.rig.leader(0).await.unwrap();
    room.rig.logs.remove(&(0, leader));
    prune_and_go_on(&room).await;
    await_later_offer(&holds).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cosigner_is_led_on_although_its_answer_was_lost_and_those_records_were_pruned() {
    static FAULTS: Faults = Faults::new(true);
    let (room, holds) = with_an_offer_taken(&FAULTS).await;
    let held = holds.load(Relaxed);
    room.save_session(room.reporter("old", never(&["RU"])).await, 2).await;
    prune_and_go_on(&room).await;
    assert_eq!(holds.load(Relaxed), held);
    FAULTS.is_mute.store(false, Relaxed);
    room.alibi("audit --home editor --story new", 1);
    await_later_offer(&holds).await;
}

/// No replica has the hashes of its tree's last tile, as after a prune by release 0.7.0.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_cosigner_is_led_on_from_records_that_release_0_7_pruned() {
    let (room, holds) = with_an_offer_taken(&NEVER).await;
    prune_and_go_on(&room).await;
    await_later_offer(&holds).await;
    let is_led_on = async || {
        holds.store(1, Relaxed);
        room.alibi("audit --home editor --story new", 1);
        let is_stranded = room.alibi("status --home operator", 1).contains("[cosigner_stranded]");
        (is_stranded || holds.load(Relaxed) > 1).then_some(!is_stranded)
    };
    assert!(eventually("an offer's outcome", is_led_on).await.unwrap(), "a known issue");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a known issue")]
async fn known_issue_a_cosigner_is_led_on_although_a_page_with_status_200_stood_in_for_it_during_a_prune() {
    static FAULTS: Faults = Faults::new(false);
    let (room, holds) = with_an_offer_taken(&FAULTS).await;
    *FAULTS.paged.lock().unwrap() = Some(0);
    prune_and_go_on(&room).await;
    let is_believed = async || {
        room.save_session(room.reporter("new", never(&["RU"])).await, 1).await;
        room.alibi("audit --home editor --story new", 1);
        FAULTS.paged.lock().unwrap().take_if(|old| *old > alibi_log::TILE_LEAVES)
    };
    let is_believed = eventually("an offer that starts past the pruned records", is_believed).await.is_ok();
    *FAULTS.paged.lock().unwrap() = None;
    let is_led_on = async || {
        room.save_session(room.reporter("new", never(&["RU"])).await, 1).await;
        room.alibi("audit --home editor --story new", 1);
        let is_stranded = room.alibi("status --home operator", 1).contains("[cosigner_stranded]");
        (is_stranded || holds.load(Relaxed) > alibi_log::TILE_LEAVES).then_some(!is_stranded)
    };
    assert!(eventually("an offer's outcome", is_led_on).await.unwrap(), "a known issue: believed, {is_believed}");
}

async fn await_later_offer(holds: &AtomicU64) {
    let is_led_on = async || (holds.load(Relaxed) > alibi_log::TILE_LEAVES).then_some(());
    eventually("a later offer", is_led_on).await.unwrap();
}
