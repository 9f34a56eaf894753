//! A witness's process.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use alibi_base::{BadInput, Home, Identity, Peer, PublicKey, files};
use alibi_records::Network;
use alibi_records::witness::{Answer, Standing, WitnessSet};
use alibi_rpc::{Error, Node};
use metrics::counter;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::JoinSet;

use crate::calls::{Outcome, Read, Write, Written};
use crate::client::set_of;
use crate::election::{Pledge, Vote};
use crate::notebook::Notebook;
use crate::notes::{Add, Page, Recall, Wanted};
use crate::registers::Registers;
use crate::store::{self, Store};
use crate::{GetRunning, REREAD_EVERY, Running, Superseded, joining, released};

/// Any key may connect, so each connection is kept small.
const CALLS_PER_CALLER: u32 = 64;
const DISK_ERRORS: &str = "alibi_witness_disk_errors_total";

/// A witness has no settings. Its address is in `network.toml`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {}

/// A running witness. It stops when it is dropped.
pub struct Server {
    node: Node,
    _tasks: JoinSet<()>,
}

struct Witness {
    identity: Identity,
    network: RwLock<Network>,
    store: Arc<Store<Registers>>,
    pledge: Arc<Store<Pledge>>,
    superseded: Vec<Peer>,
    notes: Arc<Notebook>,
    sealed: Arc<Notify>,
}

/// Formats a new witness, which the home's `network.toml` must name. No witness is ever formatted twice.
pub fn create(home: &Home) -> io::Result<()> {
    let set = Network::of(home).and_then(|network| set_of(&network)).map_err(io::Error::other)?;
    Store::create(&home.data(), &Registers::new(set))
}

/// For the home of a witness that has just given this answer. If that has registers and the home has none, the witness
/// runs from a copy, and the home must never start it again.
pub fn spend(home: &Home, answer: &Answer) -> io::Result<()> {
    if answer.groups.is_empty() { Ok(()) } else { Store::discard_if_blank(&home.data()) }
}

/// Runs a witness until the process ends.
pub fn run(home: &Home) -> anyhow::Result<()> {
    if home.config_path().try_exists()? {
        let Config {} = home.config()?;
    }
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let _server = Server::start(home).await?;
        std::future::pending().await
    })
}

/// One witness on a free loopback port, and a network in which `key` is the operator's and signs for every group.
pub async fn trial(folder: &Path, key: &Identity) -> anyhow::Result<(Server, Network)> {
    let (home, identity, keys) = (Home::new(folder), Identity::generate(), vec![key.public()]);
    let node = Node::bind(&identity, ([127, 0, 0, 1], 0).into())?;
    let network = Network {
        format: Network::FORMAT,
        name: "trial".into(),
        operator_keys: keys.clone(),
        snapshot_keys: keys.clone(),
        log_keys: keys,
        directory: Vec::new(),
        witnesses: Some(WitnessSet::first(key, vec![node.peer()])),
        retired: Vec::new(),
    };
    std::fs::create_dir_all(folder)?;
    files::write_toml(&home.network_path(), &network)?;
    create(&home)?;
    let witness = Witness::open(&home, identity)?;
    Ok((Server::serve(node, home, witness), network))
}

impl Server {
    pub async fn start(home: &Home) -> anyhow::Result<Self> {
        let (key, set) = (home.identity()?.public(), set_of(&Network::of(home)?)?);
        let own = set.members.iter().chain(&set.previous).find(|peer| peer.key == key);
        let own = own.ok_or(BadInput::new("network.toml does not list this witness's key under `witnesses`"))?;
        Self::start_at(home, own.address).await
    }

    /// The same on another address, to which something forwards the one in the set.
    pub async fn start_at(home: &Home, address: SocketAddr) -> anyhow::Result<Self> {
        let witness = Witness::open(home, home.identity()?)?;
        let node = Node::bind_for(&witness.identity, address, CALLS_PER_CALLER)?;
        tracing::info!(%address, "witness started");
        Ok(Self::serve(node, home.clone(), witness))
    }

    pub fn peer(&self) -> Peer {
        self.node.peer()
    }

    fn serve(node: Node, home: Home, witness: Witness) -> Self {
        counter!(DISK_ERRORS).increment(0);
        let (witness, mut tasks) = (Arc::new(witness), JoinSet::new());
        let (reader, writer) = (witness.clone(), witness.clone());
        node.serve_or_refuse(|_| true, move |_, read| reader.clone().read(read));
        node.serve_or_refuse(|_| true, move |caller, write| writer.clone().write(caller, write));
        let (adder, finder) = (witness.clone(), witness.clone());
        node.serve_or_refuse(|_| true, move |caller, add| adder.clone().add(caller, add));
        node.serve_or_refuse(|_| true, move |caller, recall| finder.clone().recall(caller, recall));
        let (voter, teller) = (witness.clone(), witness.clone());
        node.serve(|_| true, move |_, GetRunning| std::future::ready(Running::of(&teller.network.read())));
        node.serve_or_refuse(|_| true, move |caller, vote| voter.clone().vote(caller, vote));
        tasks.spawn(joining::announce(node.clone(), witness.store.clone(), witness.superseded.clone()));
        tasks.spawn(witness.notes.clone().keep_rereading());
        tasks.spawn(joining::share_notes(node.clone(), witness.store.clone(), witness.notes.clone()));
        tasks.spawn(joining::keep_in_step(
            node.clone(),
            witness.store.clone(),
            witness.notes.clone(),
            witness.sealed.clone(),
        ));
        tasks.spawn(witness.follow_keys(home));
        Self { node, _tasks: tasks }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.node.close();
    }
}

impl Witness {
    fn open(home: &Home, identity: Identity) -> anyhow::Result<Self> {
        let (network, superseded, data) = (Network::of(home)?.into(), Superseded::of(home)?.witnesses, home.data());
        let store = Store::open(&data)?;
        let (pledge, notes) =
            store::with_all_files(&data, || Ok((Store::open_pledge(&data)?, Notebook::open(&data)?)))?;
        released::forget_attempts(&data)?;
        Ok(Self { identity, network, store, pledge, superseded, notes, sealed: Arc::default() })
    }

    /// Every answer rests on this, so a witness with any damaged file gives none.
    async fn with<T>(&self, work: impl FnOnce(&mut Registers) -> T) -> Result<T, Error> {
        self.notes.check().map_err(unwritten)?;
        self.store.with(work).await.map_err(unwritten)
    }

    async fn read(self: Arc<Self>, Read { question, seal }: Read) -> Result<Answer, Error> {
        let read = self.with(|registers| {
            seal.into_iter().for_each(|set| registers.seal(set, &self.network.read()));
            if !registers.standing.serves() {
                self.sealed.notify_one();
            }
            (registers.standing.clone(), registers.read(question.only))
        });
        let (standing, groups) = read.await?;
        counter!("alibi_witness_reads_total").increment(1);
        Ok(Answer::new(&self.identity, &question, standing, groups))
    }

    async fn write(self: Arc<Self>, caller: PublicKey, write: Write) -> Result<Written, Error> {
        let group = write.group;
        let written = self.with(|registers| {
            let standing = registers.standing.clone();
            let outcome =
                if standing.serves() { registers.write(caller, write, &self.network.read()) } else { Outcome::Denied };
            Written { standing, outcome, held: registers.read(Some(group)).pop().map(|(_, held)| held) }
        });
        let written = written.await?;
        counter!("alibi_witness_writes_total", "outcome" => <&str>::from(&written.outcome)).increment(1);
        Ok(written)
    }

    /// The standing is read last, so whoever seals this witness after a write that counts will find that write.
    async fn add(self: Arc<Self>, caller: PublicKey, Add { pass, batch }: Add) -> Result<(Standing, bool), Error> {
        let is_allowed = self.with(|it| it.allows(caller, batch.topic.group(), pass, &self.network.read())).await?;
        if is_allowed {
            self.notes.clone().add(vec![batch]).await.map_err(unwritten)?;
        }
        Ok((self.standing().await?, is_allowed))
    }

    /// The standing is read first, so an answer that counts has all that this witness had to copy.
    async fn recall(
        self: Arc<Self>,
        caller: PublicKey,
        Recall { wanted, from }: Recall,
    ) -> Result<(Standing, Page), Error> {
        let standing = self.standing().await?;
        let topic = match wanted {
            Wanted::Topic(topic) => Some(topic),
            Wanted::All(set) if set.has(&caller) && (set == standing.set || self.may_follow(&standing.set, &set)) => {
                None
            }
            Wanted::All(_) => return Err(Error::Denied),
        };
        Ok((standing, self.notes.clone().page(topic, from).await.map_err(unwritten)?))
    }

    async fn vote(self: Arc<Self>, caller: PublicKey, vote: Vote) -> Result<Pledge, Error> {
        if !vote.own.has(&caller) || !self.may_follow(&self.standing().await?.set, &vote.own) {
            return Err(Error::Denied);
        }
        let pledged = self.pledge.with(|pledge| {
            pledge.take(vote);
            pledge.clone()
        });
        pledged.await.map_err(unwritten)
    }

    fn may_follow(&self, own: &WitnessSet, set: &WitnessSet) -> bool {
        set.founded == own.founded && set.age() >= own.age() && set.is_named_by(&self.network.read())
    }

    async fn standing(&self) -> Result<Standing, Error> {
        self.with(|registers| registers.standing.clone()).await
    }

    async fn follow_keys(self: Arc<Self>, home: Home) {
        loop {
            alibi_rpc::next_beat(REREAD_EVERY).await;
            if let Ok(network) = Network::of(&home) {
                *self.network.write() = network;
            }
        }
    }
}

fn unwritten(error: io::Error) -> Error {
    tracing::error!(%error, "cannot use its disk, and so gives no answer");
    counter!(DISK_ERRORS).increment(1);
    Error::NotReady
}
