//! Log replicas lose their line to the directory, and nothing else, while the operator changes who may read.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use alibi_base::{Home, Peer, files};
use alibi_log::calls::{Consistency, Cursor, Latest, Read, Refusal};
use alibi_logbench::REPLICAS;
use alibi_protocol::advice::{Heard, Timing};
use alibi_records::roster::Member;
use alibi_rpc::{Error, Node};
use tokio::net::UdpSocket;

use super::*;

const PATIENCE: Duration = Duration::from_secs(30);

/// Stands at the directory's listed address, and passes on the packets of each caller that is not cut off.
#[derive(Clone, Default)]
struct Switchboard {
    /// In the order in which they first called.
    callers: Arc<Mutex<Vec<Line>>>,
}

struct Line {
    caller: SocketAddr,
    onward: Arc<UdpSocket>,
    is_cut: bool,
}

impl Switchboard {
    /// Restarts the rig behind one. Its first callers are then the rig itself, and each log replica in turn.
    async fn install(rig: &mut Rig) -> Self {
        rig.logs.clear();
        rig.directories.clear();
        let (listed, mut moved) = (rig.network.directory[0].address, rig.network.clone());
        moved.directory[0].address.set_port(listed.port() + 1000);
        files::write_toml(&Home::new(rig.path().join("directory-0")).network_path(), &moved).unwrap();
        rig.start_directory(0).unwrap();
        let board = Self::default();
        let witnesses = moved.witnesses.iter().flat_map(|set| &set.members).map(|peer| peer.address).collect();
        let front = UdpSocket::bind(listed).await.unwrap().into();
        tokio::spawn(board.clone().run(front, moved.directory[0].address, witnesses));
        rig.directory.refresh().await.unwrap();
        for number in 0..REPLICAS {
            rig.start_log(0, number).unwrap();
            let called = async || (board.callers.lock().unwrap().len() == number + 2).then_some(());
            eventually("a replica's first call", called).await.unwrap();
        }
        rig.leader(0).await.unwrap();
        board
    }

    fn set_cut(&self, replica: usize, is_cut: bool) {
        self.callers.lock().unwrap()[replica + 1].is_cut = is_cut;
    }

    async fn run(self, front: Arc<UdpSocket>, directory: SocketAddr, witnesses: Vec<SocketAddr>) {
        let mut packet = vec![0; 1 << 16];
        while let Ok((length, caller)) = front.recv_from(&mut packet).await {
            // The directory also watches its own listed address, which it can do without. And witnesses may still answer
            // the process that had that address.
            if caller != directory
                && !witnesses.contains(&caller)
                && self.callers.lock().unwrap().iter().all(|line| line.caller != caller)
            {
                let onward = Arc::new(UdpSocket::bind((directory.ip(), 0)).await.unwrap());
                tokio::spawn(self.clone().answer(onward.clone(), front.clone(), caller));
                self.callers.lock().unwrap().push(Line { caller, onward, is_cut: false });
            }
            if let Some(onward) = self.open_line(caller) {
                onward.send_to(&packet[..length], directory).await.unwrap();
            }
        }
    }

    async fn answer(self, onward: Arc<UdpSocket>, front: Arc<UdpSocket>, caller: SocketAddr) {
        let mut packet = vec![0; 1 << 16];
        while let Ok(length) = onward.recv(&mut packet).await {
            if self.open_line(caller).is_some() {
                front.send_to(&packet[..length], caller).await.unwrap();
            }
        }
    }

    fn open_line(&self, caller: SocketAddr) -> Option<Arc<UdpSocket>> {
        let callers = self.callers.lock().unwrap();
        callers.iter().find(|line| line.caller == caller && !line.is_cut).map(|line| line.onward.clone())
    }
}

/// A reader who has kept the replicas' addresses, and so need not pass the directory.
struct Reader(Node);

impl Reader {
    fn new(identity: &Identity, toward: Peer) -> Self {
        Self(Node::caller(identity, toward.address).unwrap())
    }

    /// How many records of a story are among the log's first two.
    async fn records(&self, replica: Peer, story: &str) -> Result<Result<usize, Refusal>, Error> {
        let filter = Arc::new(Filter { stories: Some([story.to_owned()].into()), ..Filter::default() });
        let read = Read { filter, size: 2, cursor: Cursor::default() };
        Ok(self.0.call(replica, &read, PATIENCE).await?.unwrap().map(|page| page.records.len()))
    }

    /// Makes every call that a reader has, and returns the error that each one ended in.
    async fn errors(&self, replica: Peer) -> [Option<Error>; 3] {
        let consistency = Consistency { old: 1, new: 2 };
        let (page, latest, consistency) = tokio::join!(
            self.records(replica, "secret"),
            self.0.call(replica, &Latest, PATIENCE),
            self.0.call(replica, &consistency, PATIENCE),
        );
        [page.err(), latest.err(), consistency.err()]
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_is_cut_off_from_the_directory_saves_receipts_and_shows_them_to_nobody() {
    let mut room = Newsroom::start().await;
    let client = room.rig.enrol("reporter", Role::Client).await.unwrap();
    let [revoked, narrowed] = [(); 2].map(|()| Identity::generate());
    let editor = |identity: &Identity, stories| Member {
        key: identity.public(),
        name: "editor".into(),
        role: Role::auditor(stories),
    };
    room.rig.admin().enrol(vec![editor(&revoked, None), editor(&narrowed, None)]).await.unwrap();
    let board = Switchboard::install(&mut room.rig).await;
    let replicas = [0, 1, 2].map(|number| room.rig.log_peer(0, number).unwrap());
    let reader = |identity| Reader::new(identity, replicas[0]);
    let session = || room.session(client.clone(), 0, "secret", never(&["RU"]));
    room.save_session(session(), 1).await;
    for replica in replicas {
        assert_eq!(reader(&revoked).records(replica, "secret").await, Ok(Ok(2)));
    }

    (0..REPLICAS).for_each(|number| board.set_cut(number, true));
    let admin = room.rig.admin();
    admin.remove(vec![revoked.public()]).await.unwrap();
    admin.enrol(vec![editor(&narrowed, Some(vec!["other".into()]))]).await.unwrap();
    let newcomer = room.rig.enrol("newcomer", Role::auditor(None)).await.unwrap();
    let (revoked, narrowed, newcomer) = (reader(&revoked), reader(&narrowed), reader(&newcomer));
    let errors = tokio::join!(revoked.errors(replicas[0]), narrowed.errors(replicas[1]));
    assert_eq!([errors.0, errors.1].concat(), vec![Some(Error::CutOff); 6]);
    room.save_session(session(), 2).await;
    let not_denied = async || newcomer.records(replicas[0], "secret").await.err().filter(|why| *why != Error::Denied);
    assert_eq!(eventually("a replica to doubt its roster", not_denied).await.unwrap(), Error::NotReady);

    // An audit finds the one replica that is back, whichever it tries first.
    board.set_cut(2, false);
    assert_says(&room.alibi("audit --home editor", 0), "3 Proved");

    (0..REPLICAS).for_each(|number| board.set_cut(number, false));
    for replica in replicas {
        let served = async || newcomer.records(replica, "secret").await.ok();
        assert_eq!(eventually("a replica to recover", served).await.unwrap(), Ok(2));
        assert_eq!(revoked.errors(replica).await.to_vec(), vec![Some(Error::Denied); 3]);
        assert_eq!(narrowed.records(replica, "secret").await, Ok(Err(Refusal::NotYourStory("secret".into()))));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_the_directory_and_every_witness_go_back_a_replica_that_saw_more_shows_nobody_a_receipt() {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("secret", never(&["RU"])).await, 1).await;
    let before = room.rig.enrol("revoked before", Role::auditor(None)).await.unwrap();
    let after = room.rig.enrol("revoked after", Role::auditor(None)).await.unwrap();
    room.copy_disks();
    // Each is an event, so the old disk stays behind after one of its own.
    for _ in 0..4 {
        room.rig.admin().remove(vec![before.public()]).await.unwrap();
    }
    let replica = room.rig.log_peer(0, 0).unwrap();
    let [kept, before, revoked] = [&room.editor, &before, &after].map(|editor| Reader::new(editor, replica));
    let served = async || kept.records(replica, "secret").await.ok();
    assert_eq!(eventually("a read", served).await.unwrap(), Ok(2));

    room.roll_back();
    room.rig.admin().remove(vec![after.public()]).await.unwrap();
    for reader in [&kept, &revoked] {
        assert_eq!(reader.records(replica, "secret").await, Err(Error::CutOff));
    }
    assert!(matches!(before.records(replica, "secret").await, Err(Error::Denied | Error::NotReady)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_shard_takes_no_receipt_of_a_revoked_reporter() {
    let mut room = Newsroom::start().await;
    let client = room.rig.enrol("reporter", Role::Client).await.unwrap();
    let board = Switchboard::install(&mut room.rig).await;
    let session = || room.session(client.clone(), 0, "secret", never(&["RU"]));
    room.save_session(session(), 1).await;
    // Whichever of them leads has then heard of her, and of the snapshot.
    for replica in [0, 1, 2].map(|number| room.rig.log_peer(0, number).unwrap()) {
        assert_eq!(Reader::new(&room.editor, replica).records(replica, "secret").await, Ok(Ok(2)));
    }

    (0..REPLICAS).for_each(|number| board.set_cut(number, true));
    room.rig.admin().remove(vec![client.public()]).await.unwrap();
    // The endpoint hears of it.
    room.rig.directory.refresh().await.unwrap();
    assert_eq!(room.submit(&session().open()).await, Err(NotSaved::NotEnrolled));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_planner_takes_no_timings_of_a_revoked_node() {
    let mut room = Newsroom::start().await;
    let address = SocketAddr::new(room.rig.network.directory[0].address.ip(), 7999);
    let planner = room.rig.enrol("planner", Role::Planner { address }).await.unwrap();
    let board = Switchboard::install(&mut room.rig).await;
    room.rig.home("planner", &planner).unwrap();
    let mut command = tokio::process::Command::from(room.rig.command());
    command.args(["planner", "--home", "planner", "--metrics", &address.to_string()]);
    let _planner = command.kill_on_drop(true).spawn().unwrap();
    let (node, directory) = (Node::caller(&room.endpoint.0, address).unwrap(), room.rig.directory.clone());
    let taken = async move |timings: usize| {
        let timing = Timing { node: (&planner.public()).into(), heard: Heard::Nothing };
        alibi_planner::Planners::new(node.clone(), directory.clone()).survey(vec![timing; timings]).await;
        let (mut stream, mut metrics) = (std::net::TcpStream::connect(address).ok()?, String::new());
        std::io::Write::write_all(&mut stream, b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
        std::io::Read::read_to_string(&mut stream, &mut metrics).ok()?;
        metrics.lines().find_map(|line| line.strip_prefix("alibi_planner_timings_total ")?.parse::<usize>().ok())
    };
    eventually("a timing to be taken", async || taken(1).await.filter(|count| *count > 0)).await.unwrap();

    board.callers.lock().unwrap()[1..].iter_mut().for_each(|line| line.is_cut = true);
    room.rig.admin().remove(vec![room.endpoint.0.public()]).await.unwrap();
    for is_cut in [true, false] {
        board.callers.lock().unwrap()[1..].iter_mut().for_each(|line| line.is_cut = is_cut);
        for _ in 0..8 {
            assert!(taken(10_000).await.unwrap() < 10_000);
            tokio::time::sleep(alibi_planner::NEWS_EVERY).await;
        }
    }
}
