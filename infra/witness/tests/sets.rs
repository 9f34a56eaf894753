//! Sets of witnesses on loopback, with one that is down or on an old disk.

use std::collections::hash_map::{Entry, HashMap};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::{Home, Identity, Peer, codec, files};
use alibi_records::Network;
use alibi_records::witness::{Answer, EntryId, Epoch, GroupName, Held, Question, Register, WitnessSet};
use alibi_rpc::{Call, Node};
use alibi_witness::{Error, Proposal, Reader, Server, Topic, Witnesses, Writer, create};
use tempfile::TempDir;
use tokio::net::UdpSocket;
use tokio::time::sleep;

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);
/// For a call that must fail.
const A_WHILE: Duration = Duration::from_millis(700);
const SHARD: GroupName = GroupName::Shard(0);
const DAYS: Topic = Topic::Days(0);

fn key(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

fn operator() -> Identity {
    key(100)
}

fn log_key() -> Identity {
    key(101)
}

struct Rig {
    network: Network,
    peers: Vec<Peer>,
    servers: Vec<Option<Server>>,
    folder: TempDir,
}

impl Rig {
    /// A running set, with spare hosts.
    async fn new(size: usize) -> Self {
        // No other test takes a port on this address, and the kernel hands out none so low.
        let ip = [127, rand::random_range(128..255), rand::random(), rand::random_range(1..255)];
        let peer = |host: u8| Peer { key: key(host).public(), address: (ip, 7000 + u16::from(host)).into() };
        let peers = Vec::from_iter((0..8).map(peer));
        let network = Network {
            format: Network::FORMAT,
            name: "test".into(),
            operator_keys: vec![key(99).public(), operator().public()],
            snapshot_keys: vec![key(102).public()],
            // One that was changed, the one in use, and the spare.
            log_keys: vec![key(98).public(), log_key().public(), key(97).public()],
            directory: Vec::new(),
            witnesses: Some(WitnessSet::first(&operator(), peers[..size].into())),
            retired: Vec::new(),
        };
        let mut rig =
            Self { network, servers: peers.iter().map(|_| None).collect(), peers, folder: TempDir::new().unwrap() };
        for host in 0..size {
            rig.add(host).await;
        }
        rig
    }

    fn home(&self, host: usize) -> Home {
        Home::new(self.folder.path().join(host.to_string()))
    }

    async fn add(&mut self, host: usize) {
        let home = self.home(host);
        fs::create_dir(home.path()).unwrap();
        key(host as u8).write(&home.identity_path()).unwrap();
        files::write_toml(&home.network_path(), &self.network).unwrap();
        create(&home).unwrap();
        self.start(host).await;
    }

    /// Waits for the port, which a closed node gives up a moment later.
    async fn start(&mut self, host: usize) {
        while self.servers[host].is_none() {
            match Server::start(&self.home(host)).await {
                Err(why) if why.to_string().contains("cannot listen") => sleep(Duration::from_millis(20)).await,
                started => self.servers[host] = Some(started.unwrap()),
            }
        }
    }

    fn image(&self, host: usize) -> Vec<u8> {
        fs::read(self.home(host).data().join("registers")).unwrap()
    }

    async fn put_back(&mut self, host: usize, image: &[u8]) {
        self.servers[host] = None;
        fs::write(self.home(host).data().join("registers"), image).unwrap();
        self.start(host).await;
    }

    fn file_of_notes(&self, host: usize) -> PathBuf {
        self.home(host).data().join("notes")
    }

    async fn wipe(&mut self, host: usize) {
        self.servers[host] = None;
        // The closed witness may still be writing, so its folder is moved away whole.
        let aside = TempDir::new_in(self.folder.path()).unwrap().keep();
        fs::rename(self.home(host).data(), aside).and_then(|()| create(&self.home(host))).unwrap();
        self.start(host).await;
    }

    fn change_to(&mut self, hosts: &[usize]) {
        let members = hosts.iter().map(|&host| self.peers[host]).collect();
        self.network.witnesses = Some(self.network.witnesses.as_ref().unwrap().changed(&operator(), members));
    }

    fn client(&self) -> Witnesses {
        Witnesses::new(&Node::caller(&Identity::generate(), self.peers[0].address).unwrap(), &self.network).unwrap()
    }

    fn writer(&self) -> Writer {
        Writer::new(self.client(), SHARD, &log_key())
    }

    async fn await_serving(&self, hosts: &[usize]) {
        let client = self.client();
        let serving = async || {
            let answers = client.each(A_WHILE).await;
            let serves = |host: &usize| {
                let answer = answers.iter().find(|(peer, _)| *peer == self.peers[*host]).unwrap().1.as_ref();
                answer.is_ok_and(|it| it.standing.serves() && Some(&it.standing.set) == self.network.witnesses.as_ref())
            };
            hosts.iter().all(serves)
        };
        tokio::time::timeout(PATIENCE, async { while !serving().await {} }).await.unwrap();
    }
}

/// Swaps in a head that descends from its own beginnings, as the first of a new series.
async fn swap(writer: &Writer, known: &Held, head: &'static str, timeout: Duration) -> Result<Held, Error> {
    let (epoch, series) = (known.epoch, rand::random());
    let proposal = move || {
        let committed = Some(EntryId { term: 1, index: head.len() as u64 });
        let value = Register { epoch, voters: Vec::new(), next: Vec::new(), committed, head: head.into() };
        Proposal { value, series, number: 0 }
    };
    let check = move |held: &[Register]| held.iter().all(|it| head.as_bytes().starts_with(&it.head)).then(proposal);
    writer.swap(known, proposal(), check, timeout).await
}

async fn held(client: &Witnesses) -> Held {
    let reading = client.read_all(PATIENCE).await.unwrap();
    assert!(reading.verify(&[operator().public()]));
    reading.groups().remove(&SHARD).unwrap_or_default()
}

fn has(held: &Held, head: &str) -> bool {
    held.heads().any(|it| it == head.as_bytes())
}

#[tokio::test]
async fn no_fork_is_taken_with_one_witness_down_and_another_on_an_old_disk() {
    let (mut rig, first) = (Rig::new(4).await, Held::default());
    let (writer, empty) = (rig.writer(), rig.image(0));
    rig.servers[3] = None;
    swap(&writer, &first, "ab", PATIENCE).await.unwrap();
    rig.put_back(0, &empty).await;
    rig.servers[1] = None;
    assert!(rig.client().read_all(A_WHILE).await.is_err());
    rig.start(3).await;
    assert!(has(&held(&rig.client()).await, "ab"));
    swap(&writer, &first, "abc", PATIENCE).await.unwrap();
    rig.put_back(0, &empty).await;
    rig.start(1).await;
    for fork in ["ax", "ab", "abd"] {
        assert!(swap(&writer, &first, fork, A_WHILE).await.is_err());
    }
}

#[tokio::test]
async fn a_move_fences_the_old_epoch_and_whoever_sees_it_completes_it() {
    let (mut rig, first) = (Rig::new(4).await, Held::default());
    let (writer, client, voters) = (rig.writer(), rig.client(), rig.peers[6..].to_vec());
    rig.servers[3] = None;
    swap(&writer, &first, "ab", PATIENCE).await.unwrap();
    let images = [0, 1].map(|host| rig.image(host));
    let moved = client.move_on(&operator(), SHARD, voters.clone(), Epoch::default(), PATIENCE).await.unwrap();
    assert_eq!((moved.epoch.number(), moved.voters().len(), &moved.before[0].head[..]), (1, 2, &b"ab"[..]));
    // It is as if the move had reached only one.
    for (host, image) in images.iter().enumerate() {
        rig.put_back(host, image).await;
    }
    assert_eq!(held(&rig.client()).await, moved);
    rig.servers[2] = None;
    rig.start(3).await;
    assert!(swap(&writer, &first, "abc", A_WHILE).await.is_err());
    // Only the witness that missed the move can have taken that value, and the next restore is told of it.
    let mut before = moved.before.clone();
    for (peer, answer) in client.each(5 * A_WHILE).await.into_iter().filter(|(peer, _)| *peer != rig.peers[2]) {
        let held = answer.unwrap().held(SHARD).cloned().unwrap_or_default();
        assert!(peer == rig.peers[3] || held == moved);
        before.extend(held.before.into_iter().chain(held.now).filter(|value| value.head == b"abc"));
    }
    let again = client.move_on(&operator(), SHARD, voters, Epoch::default(), PATIENCE).await.unwrap();
    assert_eq!((again.epoch.number(), again.before.len()), (2, before.len()));
    assert!(before.iter().all(|value| again.before.contains(value)));
    swap(&writer, &again, "x", PATIENCE).await.unwrap();
}

#[tokio::test]
async fn strangers_and_changed_keys_write_nothing() {
    let (mut rig, first) = (Rig::new(1).await, Held::default());
    for signer in [key(7), key(98), key(102)] {
        assert!(swap(&Writer::new(rig.client(), SHARD, &signer), &first, "a", A_WHILE).await.is_err());
    }
    assert!(rig.client().move_on(&key(99), SHARD, Vec::new(), Epoch::default(), A_WHILE).await.is_err());
    let (client, set) = (rig.client(), rig.network.witnesses.clone().unwrap());
    rig.network.witnesses = Some(set.changed(&key(99), vec![rig.peers[1]]));
    rig.add(1).await;
    sleep(A_WHILE).await;
    let reading = client.read_all(PATIENCE).await.unwrap();
    assert_eq!((reading.groups().len(), &reading.set), (0, &set));
}

#[tokio::test]
async fn a_reading_verifies_only_as_it_was_given() {
    let reading = Rig::new(4).await.client().read_all(PATIENCE).await.unwrap();
    let [mut replayed, mut short, mut doubled, mut changed] = [(); 4].map(|()| reading.clone());
    replayed.question.nonce.0[0] ^= 1;
    short.answers.truncate(2);
    doubled.answers[0] = doubled.answers[1].clone();
    changed.answers[0].groups.push((SHARD, Held::default()));
    assert!([replayed, short, doubled, changed].iter().all(|it| !it.verify(&[operator().public()])));
    assert!(reading.verify(&[operator().public()]) && !reading.verify(&[key(7).public()]));
}

#[tokio::test]
async fn the_registers_outlive_every_first_witness_and_callers_follow() {
    let (mut rig, first) = (Rig::new(4).await, Held::default());
    let (writer, mut members) = (rig.writer(), vec![0, 1, 2, 3]);
    for (old, head) in ["a", "ab", "abc", "abcd"].into_iter().enumerate() {
        swap(&writer, &first, head, PATIENCE).await.unwrap();
        rig.servers[old] = None;
        members[old] += 4;
        rig.change_to(&members);
        rig.add(old + 4).await;
        rig.await_serving(&members).await;
        let mut answers = rig.client().each(PATIENCE).await.into_iter();
        assert!(answers.all(|(_, answer)| has(answer.unwrap().held(SHARD).unwrap(), head)));
    }
    assert!(swap(&writer, &first, "abx", A_WHILE).await.is_err());
}

#[tokio::test]
async fn a_set_of_one_serves_until_enough_of_its_successors_run() {
    let (mut rig, first) = (Rig::new(1).await, Held::default());
    rig.change_to(&[0, 1, 2, 3]);
    rig.add(1).await;
    sleep(A_WHILE).await;
    swap(&rig.writer(), &first, "a", PATIENCE).await.unwrap();
    rig.add(2).await;
    rig.add(3).await;
    rig.await_serving(&[0, 1, 2, 3]).await;
    rig.servers[0] = None;
    assert!(has(&held(&rig.client()).await, "a"));
}

#[tokio::test]
async fn a_witness_on_the_disk_that_it_had_when_alone_is_no_quorum() {
    let (mut rig, first) = (Rig::new(1).await, Held::default());
    let alone = rig.image(0);
    rig.change_to(&[0, 1, 2, 3]);
    for host in 1..4 {
        rig.add(host).await;
    }
    rig.await_serving(&[0, 1, 2, 3]).await;
    swap(&rig.writer(), &first, "a", PATIENCE).await.unwrap();
    let seen_by = rig.client();
    assert!(has(&held(&seen_by).await, "a"));
    rig.servers.fill_with(|| None);
    rig.put_back(0, &alone).await;
    assert!(seen_by.read_all(A_WHILE).await.is_err());
    let grown = seen_by.set();
    for set in [grown.changed(&operator(), rig.peers[..5].into()), grown] {
        rig.network.witnesses = Some(set);
        assert!(rig.client().read_all(A_WHILE).await.is_err());
    }
    for host in 1..4 {
        rig.start(host).await;
    }
    assert!(has(&held(&rig.client()).await, "a"));
}

#[tokio::test]
async fn a_witness_does_not_start_on_a_damaged_or_empty_disk() {
    let mut rig = Rig::new(1).await;
    let (path, mut image) = (rig.home(0).data().join("registers"), rig.image(0));
    rig.servers[0] = None;
    assert!(create(&rig.home(0)).is_err());
    *image.last_mut().unwrap() ^= 1;
    fs::write(&path, image).unwrap();
    assert!(Server::start(&rig.home(0)).await.err().unwrap().to_string().contains("damaged"));
    fs::remove_file(&path).unwrap();
    assert!(Server::start(&rig.home(0)).await.err().unwrap().to_string().contains("replace it"));
}

#[tokio::test]
async fn the_witnesses_are_in_the_file_and_in_no_invitation() {
    let rig = Rig::new(1).await;
    let without = Network { witnesses: None, ..rig.network.clone() };
    assert_eq!(Network::of(&rig.home(0)).unwrap(), rig.network);
    let Network { format, name, operator_keys, snapshot_keys, log_keys, directory, .. } = &without;
    let released = codec::encode(&(format, name, operator_keys, snapshot_keys, log_keys, directory));
    assert_eq!([&rig.network, &without].map(codec::encode), [released.clone(), released.clone()]);
    assert_eq!(codec::decode::<Network>(&released).unwrap(), without);
}

#[tokio::test]
async fn a_note_outlasts_an_old_disk_and_the_replacement_of_every_witness() {
    let (mut rig, notes) = (Rig::new(4).await, Vec::from_iter((0..40).map(|byte| vec![byte; 60_000])));
    let are_remembered = async |rig: &Rig| {
        assert!(rig.client().recall::<Vec<u8>>(DAYS, PATIENCE).await.unwrap() == notes);
        assert_eq!(rig.client().recall::<u8>(Topic::Bureaus, PATIENCE).await.unwrap().len(), 0);
    };
    let (stranger, writer) = (Writer::new(rig.client(), SHARD, &key(98)), rig.writer());
    let refused = tokio::join!(stranger.add(DAYS, &[9u8], A_WHILE), writer.add(Topic::Bureaus, &[9u8], A_WHILE));
    assert!(refused.0.is_err() && refused.1.is_err());
    rig.servers[3] = None;
    writer.add(DAYS, &notes, PATIENCE).await.unwrap();
    rig.wipe(0).await;
    rig.servers[1] = None;
    rig.start(3).await;
    are_remembered(&rig).await;

    rig.change_to(&[4, 5, 6, 7]);
    for host in 4..8 {
        rig.add(host).await;
    }
    rig.await_serving(&[4, 5, 6, 7]).await;
    rig.servers[..4].fill_with(|| None);
    are_remembered(&rig).await;
}

#[tokio::test]
async fn a_witness_gets_back_the_notes_that_it_has_lost_and_a_reader_sees_when_all_have_lost_one() {
    let mut rig = Rig::new(2).await;
    let (reader, length) = (Reader::<u8>::new(&rig.client(), DAYS), |file| fs::metadata(file).unwrap().len());
    rig.writer().add(DAYS, &[1u8], PATIENCE).await.unwrap();
    for host in 0..2 {
        rig.wipe(host).await;
        let refilled = async {
            while length(rig.file_of_notes(0)) != length(rig.file_of_notes(1)) {
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(PATIENCE, refilled).await.unwrap();
        assert_eq!(*reader.read(PATIENCE).await.unwrap(), [1].into());
    }
    rig.servers[1] = None;
    rig.wipe(0).await;
    rig.wipe(1).await;
    rig.writer().add(DAYS, &[2u8], PATIENCE).await.unwrap();
    assert_eq!(*reader.read(PATIENCE).await.unwrap(), [2].into());
}

#[tokio::test]
async fn the_witnesses_that_stay_serve_on_without_waiting_for_the_one_that_is_replaced() {
    let mut slowest = Vec::new();
    // A stall of this machine excuses one try, but never all.
    while slowest.last().is_none_or(|took| *took > Duration::from_millis(1500)) {
        assert!(slowest.len() < 4, "a round has waited {slowest:?}");
        let mut rig = Rig::new(4).await;
        let (writer, mut longest) = (rig.writer(), Duration::ZERO);
        rig.servers[0] = None;
        sleep(Duration::from_secs(2)).await;
        rig.change_to(&[1, 2, 3, 4]);
        rig.add(4).await;
        loop {
            let began = Instant::now();
            let generation = writer.read(PATIENCE).await.unwrap().set.generation;
            longest = longest.max(began.elapsed());
            if generation == 1 {
                break;
            }
        }
        slowest.push(longest);
    }
}

/// Each change seals two of the four, and so neither has a quorum.
#[tokio::test]
async fn of_two_changes_that_split_the_set_one_takes_effect() {
    let (mut rig, first) = (Rig::new(4).await, Held::default());
    let (writer, old) = (rig.writer(), rig.network.witnesses.clone().unwrap());
    swap(&writer, &first, "a", PATIENCE).await.unwrap();
    let caller = Node::caller(&Identity::generate(), rig.peers[0].address).unwrap();
    for (new, sealed) in [(4, [0, 1]), (5, [2, 3])] {
        let set = old.changed(&operator(), [0, 1, 2, new].map(|host| rig.peers[host]).into());
        for host in sealed {
            caller.call(rig.peers[host], &Seal(Question::fresh(None), Some(set.clone())), PATIENCE).await.unwrap();
        }
    }
    for new in [4, 5] {
        rig.network.witnesses = Some(old.clone());
        rig.change_to(&[0, 1, 2, new]);
        rig.add(new).await;
    }
    swap(&writer, &first, "ab", PATIENCE).await.unwrap();
    assert!(swap(&writer, &first, "x", A_WHILE).await.is_err());
}

/// An address whose packets reach this peer a quarter of a second later.
async fn far(peer: Peer) -> Peer {
    let bind = async move || Arc::new(UdpSocket::bind((peer.address.ip(), 0)).await.unwrap());
    let (front, mut backs, mut packet) = (bind().await, HashMap::new(), [0; 2048]);
    let address = front.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((length, caller)) = front.recv_from(&mut packet).await {
            if let Entry::Vacant(place) = backs.entry(caller) {
                let (front, back) = (front.clone(), place.insert(bind().await).clone());
                tokio::spawn(async move {
                    while let Ok(length) = back.recv(&mut packet).await {
                        let _ = front.send_to(&packet[..length], caller).await;
                    }
                });
            }
            let back = backs[&caller].clone();
            tokio::spawn(async move {
                sleep(Duration::from_millis(250)).await;
                back.send_to(&packet[..length], peer.address).await
            });
        }
    });
    Peer { address, ..peer }
}

/// Each new witness is near two of the four that are left.
#[tokio::test]
async fn rival_changes_are_settled_with_two_of_six_lost() {
    let (mut rig, first) = (Rig::new(6).await, Held::default());
    let writer = rig.writer();
    swap(&writer, &first, "a", PATIENCE).await.unwrap();
    rig.servers[4..].fill_with(|| None);
    for (old, new, distant) in [(4, 6, [0, 1]), (5, 7, [2, 3])] {
        let mut peers = rig.peers[..6].to_vec();
        for host in distant {
            peers[host] = far(peers[host]).await;
        }
        let before = WitnessSet::first(&operator(), peers.clone());
        peers[old] = rig.peers[new];
        rig.network.witnesses = Some(before.changed(&operator(), peers));
        rig.add(new).await;
    }
    let is_settled = async || writer.read(PATIENCE).await.unwrap().set.generation == 1;
    tokio::time::timeout(PATIENCE, async { while !is_settled().await {} }).await.unwrap();
    swap(&writer, &first, "ab", PATIENCE).await.unwrap();
}

#[tokio::test]
async fn a_witness_that_missed_a_change_joins_though_another_is_lost_since() {
    let (mut rig, first) = (Rig::new(4).await, Held::default());
    rig.servers[0] = None;
    swap(&rig.writer(), &first, "a", PATIENCE).await.unwrap();
    rig.change_to(&[0, 4, 2, 3]);
    rig.add(4).await;
    rig.await_serving(&[4, 2, 3]).await;
    (rig.servers[1], rig.servers[3]) = (None, None);
    rig.start(0).await;
    assert!(has(&held(&rig.client()).await, "a"));
}

fn flip_a_bit(path: &PathBuf) {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn a_witness_with_a_damaged_or_missing_file_of_notes_falls_silent_and_does_not_start() {
    for spoil in [flip_a_bit, |path: &PathBuf| fs::remove_file(path).unwrap()] {
        let mut rig = Rig::new(1).await;
        rig.writer().add(DAYS, &[9u8], PATIENCE).await.unwrap();
        spoil(&rig.file_of_notes(0));
        let client = rig.client();
        let answers = async || !matches!(client.each(PATIENCE).await[0].1, Err(alibi_rpc::Error::NotReady));
        tokio::time::timeout(PATIENCE, async { while answers().await {} }).await.unwrap();
        assert!(swap(&rig.writer(), &Held::default(), "a", A_WHILE).await.is_err());
        rig.servers[0] = None;
        assert!(Server::start(&rig.home(0)).await.err().unwrap().to_string().contains("replace it"));
    }
}

#[tokio::test]
async fn a_new_witness_that_cannot_copy_the_notes_seals_nobody() {
    let mut rig = Rig::new(1).await;
    let writer = rig.writer();
    writer.add(DAYS, &[9u8], PATIENCE).await.unwrap();
    let (file, link) = (rig.file_of_notes(0), rig.folder.path().join("link"));
    std::os::unix::fs::symlink(".", &link).and_then(|()| fs::rename(link, file)).unwrap();
    rig.change_to(&[1]);
    rig.add(1).await;
    sleep(A_WHILE).await;
    swap(&writer, &Held::default(), "a", PATIENCE).await.unwrap();
}

#[tokio::test]
async fn a_voter_adds_notes_under_a_signing_key_that_has_been_changed_unless_it_is_barred() {
    let (rig, voter) = (Rig::new(1).await, key(7));
    let voters = vec![Peer { key: voter.public(), ..rig.peers[7] }];
    let mut known = rig.client().move_on(&operator(), SHARD, voters, Epoch::default(), PATIENCE).await.unwrap();
    let client = Witnesses::new(&Node::caller(&voter, rig.peers[0].address).unwrap(), &rig.network).unwrap();
    let writer = Writer::new(client, SHARD, &key(98));
    writer.add(DAYS, &[9u8], PATIENCE).await.unwrap();
    known.barred.insert(voter.public());
    rig.writer().bar(&known, PATIENCE).await.unwrap();
    assert!(writer.add(DAYS, &[9u8], A_WHILE).await.is_err());
}

/// What a new witness sends to the old ones.
#[derive(serde::Serialize, serde::Deserialize)]
struct Seal(Question, Option<WitnessSet>);

impl Call for Seal {
    const NAME: &'static str = "witness.read";
    type Reply = Answer;
}
