//! A small service on the replica crate, run as its own process: a table of numbered rows.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use alibi_base::{Home, Identity, Peer, codec};
use alibi_records::Network;
use alibi_replica::{Files, GroupName, Machine, Options, Replica, Tuning, Unavailable, Witnesses};
use alibi_rpc::{Call, Node};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const SETUP_VARIABLE: &str = "TABLE_SETUP";
pub const GROUP: GroupName = GroupName::Shard(0);
pub const ROW_BYTES: usize = 200;
pub const ROWS_PER_FILE: u64 = 20_000;
/// A count that only a save by an earlier release's rules has. It stands for no stored row.
pub const OLD_ROWS: u64 = u64::MAX;
/// A table has this file once it has owned up to a loss.
pub const LOSSES: &str = "losses";

/// A row is its id, repeated, so that a reader can tell a damaged one.
pub fn row(id: u64) -> Vec<u8> {
    id.to_le_bytes().repeat(ROW_BYTES / 8)
}

pub fn operator() -> Identity {
    Identity::from_seed([200; 32])
}

pub fn signer() -> Identity {
    Identity::from_seed([201; 32])
}

#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub seed: u8,
    pub listen: SocketAddr,
    pub data: PathBuf,
    pub members: Vec<Peer>,
    /// The folder of `network.toml`.
    pub home: PathBuf,
    pub bar_after: Duration,
    /// Saves, purges and scrubs so often that a short test meets every one of them.
    pub eager: bool,
}

/// Its reply is the place of the first new row.
#[derive(Serialize, Deserialize)]
pub enum Write {
    Append(Bytes),
    DropFile(u64),
    /// Leaves a gap, and adds one row at this place.
    SkipTo(u64),
    NoteLoss,
}

impl Call for Write {
    const NAME: &'static str = "table.write";
    const MAX_REQUEST: usize = 32 << 20;
    type Reply = Result<u64, Unavailable>;
}

/// A write that is confirmed only after a round of the witnesses.
#[derive(Serialize, Deserialize)]
pub struct Witnessed(pub Write);

impl Call for Witnessed {
    const NAME: &'static str = "table.witnessed";
    type Reply = Result<u64, Unavailable>;
}

/// Asks for the number of rows, by a read that is witnessed.
#[derive(Serialize, Deserialize)]
pub struct WitnessedCount;

impl Call for WitnessedCount {
    const NAME: &'static str = "table.witnessed-count";
    type Reply = Result<u64, Unavailable>;
}

/// Asks how many rows there are.
#[derive(Serialize, Deserialize)]
pub struct Count {
    pub confirmed: bool,
}

impl Call for Count {
    const NAME: &'static str = "table.count";
    type Reply = Result<u64, Unavailable>;
}

/// Asks whether a confirmed read finds a loss on record.
#[derive(Serialize, Deserialize)]
pub struct HasLosses;

impl Call for HasLosses {
    const NAME: &'static str = "table.has-losses";
    type Reply = Result<bool, Unavailable>;
}

/// Asks for the rows of one file.
#[derive(Serialize, Deserialize)]
pub struct ReadFile(pub u64);

impl Call for ReadFile {
    const NAME: &'static str = "table.read";
    const MAX_REPLY: usize = 8 << 20;
    type Reply = Result<Result<Bytes, String>, Unavailable>;
}

struct Table {
    files: Files,
    rows: u64,
    /// After each append, a checksum of the first id of all so far.
    trail: Vec<u32>,
}

impl Table {
    /// Reads the last row, so that opening and applying can both meet damage.
    fn touch(&self) -> io::Result<()> {
        let Some(last) = self.rows.checked_sub(1).filter(|_| self.rows != OLD_ROWS) else { return Ok(()) };
        self.files.read(&file_name(last / ROWS_PER_FILE), last % ROWS_PER_FILE * ROW_BYTES as u64, ROW_BYTES).map(drop)
    }
}

pub fn file_name(file: u64) -> String {
    format!("rows-{file}")
}

impl Machine for Table {
    type Config = ();
    type Command = Write;
    type Outcome = u64;

    fn open(_: &(), saved: Option<&[u8]>, files: Files) -> io::Result<Self> {
        let (rows, trail) = saved.map_or((0, &[][..]), |blob| codec::decode_prefix(blob).unwrap());
        let table = Self { files, rows, trail: trail.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect() };
        table.touch().map(|()| table)
    }

    fn apply(&mut self, command: Write) -> io::Result<u64> {
        self.touch()?;
        let first = self.rows;
        match command {
            Write::DropFile(file) => self.files.remove(&file_name(file)),
            Write::NoteLoss => _ = self.files.append(LOSSES, &[1]),
            Write::SkipTo(place) => {
                self.files.append(&file_name(place / ROWS_PER_FILE), &row(0));
                self.rows = place + 1;
            }
            Write::Append(rows) => {
                let before = self.trail.last().copied().unwrap_or(0).to_le_bytes();
                self.trail.push(crc32fast::hash(&[&before, &rows[..rows.len().min(8)]].concat()));
                for row in rows.chunks(ROW_BYTES) {
                    self.files.append(&file_name(self.rows / ROWS_PER_FILE), row);
                    self.rows += 1;
                }
            }
        }
        Ok(first)
    }

    fn save(&self) -> Vec<u8> {
        codec::encode(&self.rows).into_iter().chain(self.trail.iter().flat_map(|link| link.to_le_bytes())).collect()
    }

    fn head(&self) -> Vec<u8> {
        codec::encode(&(self.trail.len(), self.trail.last()))
    }

    fn descends_from(&self, head: &[u8]) -> io::Result<bool> {
        let (links, last): (usize, Option<u32>) = codec::decode(head).unwrap();
        Ok(self.trail.get(..links).is_some_and(|then| then.last().copied() == last))
    }

    fn own_up(&self, head: &[u8]) -> io::Result<Option<Write>> {
        Ok((!self.descends_from(head)? && self.files.len(LOSSES) == 0).then_some(Write::NoteLoss))
    }

    fn doubt(&self) -> Option<Write> {
        Some(Write::NoteLoss)
    }
}

/// The harness runs this test binary again, with this test's name, to get a replica that it can kill and pause.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a replica's process, started by the other tests"]
async fn process() {
    let Ok(setup) = std::env::var(SETUP_VARIABLE) else { return };
    let setup: Setup = serde_json::from_str(&setup).unwrap();
    tracing_subscriber::fmt().with_ansi(false).with_env_filter("alibi_replica=info").with_writer(io::stderr).init();
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort()
    }));
    // The harness holds the other end, so this process never outlives it.
    std::thread::spawn(|| std::process::exit(io::stdin().lines().count() as i32));

    let eager = Tuning {
        save_after_bytes: 200 << 10,
        save_after: Duration::from_millis(500),
        keep_least_bytes: 100 << 10,
        keep_most_bytes: 1 << 20,
        scrub_pause: Duration::from_secs(1),
        ..Tuning::default()
    };
    let tuning = Tuning { bar_after: setup.bar_after, ..if setup.eager { eager } else { Tuning::default() } };
    let node = Node::bind(&Identity::from_seed([setup.seed; 32]), setup.listen).unwrap();
    let home = Home::new(setup.home);
    let witnesses = Witnesses::new(&node, &Network::of(&home).unwrap()).unwrap().following(&home);
    let (data, members, operator) = (setup.data, setup.members, operator().public());
    let options = Options { data, members, operator, group: GROUP, witnesses, signer: signer() };
    serve(&node, Replica::start_tuned(&node, options, tuning, ()).await.unwrap());
    std::future::pending().await
}

fn serve(node: &Node, replica: Replica<Table>) {
    let (writer, counter) = (replica.clone(), replica.clone());
    node.serve(
        |_| true,
        move |_, write: Write| {
            let replica = writer.clone();
            async move {
                match write {
                    Write::DropFile(_) => replica.propose_to_free(&write).await,
                    _ => replica.propose(&write).await,
                }
            }
        },
    );
    let (careful_writer, careful_counter) = (replica.clone(), replica.clone());
    node.serve_admitted(move |_, Witnessed(write)| {
        let replica = careful_writer.clone();
        async move {
            let place = replica.propose(&write).await?;
            replica.witnessed().await.map(|()| place)
        }
    });
    let asked = counter.clone();
    node.serve_admitted(move |_, HasLosses| {
        let replica = asked.clone();
        async move { replica.read(|table| table.files.len(LOSSES) > 0).await }
    });
    node.serve_admitted(move |_, WitnessedCount| {
        let replica = careful_counter.clone();
        async move { replica.read_witnessed(|table| table.rows).await }
    });
    node.serve_admitted(move |_, Count { confirmed }| {
        let replica = counter.clone();
        async move { if confirmed { replica.read(|table| table.rows).await } else { replica.local(|table| table.rows) } }
    });
    node.serve_admitted(move |_, ReadFile(file)| {
        let (replica, name) = (replica.clone(), file_name(file));
        async move {
            let files = replica.read(|table| table.files.clone()).await?;
            let read = tokio::task::spawn_blocking(move || files.read(&name, 0, files.len(&name) as usize));
            Ok(replica.unless_reads_hang(read).await?.unwrap().map(Bytes::from).map_err(|why| why.to_string()))
        }
    });
}
