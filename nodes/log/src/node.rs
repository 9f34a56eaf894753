//! One replica's process: who may call what.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Home, Peer, PublicKey};
use alibi_directory::{Follower, ListedKeys};
use alibi_records::Network;
use alibi_records::roster::Role;
use alibi_replica::{GroupName, Options, Replica, Unavailable, Witnesses, Writer, runtime};
use alibi_rpc::{Call, Node};
use alibi_witness::{GetRunning, Running};
use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::archiving::{self, Configured};
use crate::attempts::{Census, FindAttempts, Finder, Locate, Vouch};
use crate::calendar::Calendar;
use crate::calls::{AskScope, Consistency, GetStatus, GetWitnesses, Latest, Losses, Open, Read, Submit, Trial};
use crate::check::{Checker, IN_TOUCH};
use crate::cosigning::{Cosigner, Cosigning};
use crate::gate::{Gate, is_counter};
use crate::intake::Intake;
use crate::notary::Notary;
use crate::reading::Reading;
use crate::seat::Seat;
use crate::set_aside::SetAside;
use crate::store::Limits;
use crate::{Status, keeping, obeying, upkeep};

/// How long `--create` waits to find itself in the roster.
const CREATE_TIME: Duration = Duration::from_secs(30);
/// How long a replica waits for the directory before it answers the operator without it.
const SILENT_FOR: Duration = Duration::from_millis(300);
const METRICS_INTERVAL: Duration = Duration::from_secs(1);
/// Enough for a usual batch at full speed.
const REUSED_BYTES: i32 = 4 << 20;

/// A replica's shard, address and peers are in the directory's roster.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The size at which its shard is full, if it leads.
    pub full_gb: f64,
    /// With these, a reader can check that the log was never rewritten. There are none by default, since each learns how
    /// fast the shard grows. Name some if outsiders will verify exports. See `journal/cosigners.md`.
    #[serde(rename = "cosigner", skip_serializing_if = "Vec::is_empty")]
    pub cosigners: Vec<Cosigner>,
}

impl Default for Config {
    /// A new replica copies this much in an hour at 42 MB/s, which a link of 100 ms allows.
    fn default() -> Self {
        Self { full_gb: 150.0, cosigners: Vec::new() }
    }
}

impl Config {
    fn full_bytes(home: &Home) -> Result<u64, BadInput> {
        let Self { full_gb, .. } = home.config()?;
        (full_gb > 0.0).then_some((full_gb * 1e9) as u64).ok_or(BadInput::new("node.toml: full_gb must be above 0"))
    }
}

/// Formats one replica of a new shard, whose replicas must all be in the roster.
pub fn create(home: &Home) -> anyhow::Result<()> {
    runtime(REUSED_BYTES)?.block_on(Server::create(home))
}

/// Runs a replica until the process ends.
pub fn run(home: &Home) -> anyhow::Result<()> {
    runtime(REUSED_BYTES)?.block_on(async {
        let _server = Server::start(home).await?;
        std::future::pending().await
    })
}

/// A running replica, for a program that has a runtime of its own.
pub struct Server {
    node: Node,
    /// They end when it is dropped.
    _tasks: JoinSet<()>,
}

impl Server {
    pub async fn create(home: &Home) -> anyhow::Result<()> {
        let (network, identity) = (Network::of(home)?, home.identity()?);
        let directory = Follower::of_home(&crate::shards::caller(&network, &identity)?, &network, home)?;
        let seat = timeout(CREATE_TIME, Seat::in_roster(&directory, identity.public())).await;
        let seat = seat.context("the directory is down, or has not enrolled this key as a log replica")?;
        Ok(alibi_replica::create(&home.data(), &seat.members)?)
    }

    pub async fn start(home: &Home) -> anyhow::Result<Self> {
        let (signing_key, full_bytes) = (home.signing_key()?, Config::full_bytes(home)?);
        let cosigning = Cosigning::new(home.config::<Config>()?.cosigners, home)?;
        let (configured, listed) = (Configured::of(home)?, archiving::Listed::of(home)?);
        if !Network::of(home)?.log_keys.contains(&signing_key.public()) {
            return Err(BadInput::new("signing.key is not one of network.toml's log_keys").into());
        }
        let operator =
            Network::of(home)?.operator_keys.pop().ok_or(BadInput::new("network.toml lists no operator key"))?;
        let (network, identity, mut early) = (Network::of(home)?, home.identity()?, None);
        let signing_keys = crate::signing_keys::keep(home, &signing_key, &network);
        let (caller, key) = (crate::shards::caller(&network, &identity)?, identity.public());
        let directory = Follower::of_home(&caller, &network, home)?;
        tracing::info!(%key, "waiting for the directory to list this key as a log replica");
        let Seat { shard, own, members } = match timeout(SILENT_FOR, Seat::in_roster(&directory, key)).await {
            Ok(seat) => seat,
            Err(_) => {
                early = answer_early(home, operator);
                let witnesses = Witnesses::new(&caller, &network)?.following(home);
                tokio::select! {
                    seat = Seat::in_roster(&directory, key) => seat,
                    seat = Seat::in_register(&witnesses, key) => seat,
                }
            }
        };
        let node = early.filter(|(bound, _)| *bound == own).map_or_else(|| bind(home, own), |(_, node)| Ok(node))?;
        crate::signing_keys::serve(&node, &network, &directory, &signing_keys);
        let (running, lines) =
            (Running { signs_with: Some(signing_key.public()), ..Running::of(&network) }, cosigning.clone());
        node.serve_admitted(move |_, GetRunning| {
            std::future::ready(Running { refusals: lines.refusals(), ..running.clone() })
        });
        let (witnesses, group) = (Witnesses::new(&node, &network)?.following(home), GroupName::Shard(shard));
        let (data, signer) = (home.data(), signing_key.clone());
        let options = Options { data, members, operator, group, witnesses: witnesses.clone(), signer };
        let replica = Replica::start(&node, options, Limits::FORMAT_1).await?;
        replica.set_cut_off(true);
        let calendar =
            Calendar::new(&node, replica.clone(), with_role(&directory, |it| matches!(it, Role::Log { .. })));
        let archive = configured.as_ref().map(|it| it.archive.clone());
        let log = Arc::new(Reading::new(
            shard,
            network,
            (signing_key, signing_keys),
            directory.clone(),
            replica,
            calendar,
            archive,
        ));
        let mut tasks = JoinSet::new();
        tasks.spawn(log.clone().follow_operator());
        tasks.spawn(log.clone().answer_for_deposits());
        tasks.spawn(log.clone().give_back_ledger());
        // It recovers with its shard meanwhile, and serves nobody. A closed directory gives it deposits, but no roster.
        Seat::in_roster(&directory, key).await;
        // A later change of leader then needs no directory.
        while directory.ledger().await.is_err() {
            tokio::time::sleep(SILENT_FOR).await;
        }
        tasks.spawn(log.clone().follow_ledger());
        tasks.spawn(keeping::keep_to_ledger(log.clone()));
        let Reading { replica, calendar, .. } = &*log;
        let intake = Intake::start(Checker::new(shard, directory.clone()), replica.clone(), calendar.clone());
        tasks.spawn(calendar.clone().keep());
        tasks.spawn(upkeep::note_date(replica.clone(), calendar.clone()));
        tasks.spawn(intake.clone().watch_directory());
        tasks.spawn(intake.clone().compare_snapshots());
        tasks.spawn(upkeep::run(replica.clone(), directory.clone()));
        let is_replica = with_role(&directory, |it| matches!(it, Role::Log { .. }));
        archiving::serve(&node, &log, &witnesses, configured, is_replica).map(|keeper| tasks.spawn(keeper.keep()));
        tasks.spawn(upkeep::report_size(log.clone(), own.key, full_bytes));
        cosigning.clone().serve(&node, log.clone(), with_role(&directory, |it| matches!(it, Role::Log { .. })));
        tasks.spawn(cosigning.clone().keep_offering(log.clone()));
        tasks.spawn(publish_metrics(log.clone(), intake.clone()));
        tasks.spawn(log.clone().settle_doubts());
        tasks.spawn(log.clone().note_days(Writer::new(witnesses.clone(), group, &log.signing_key)));
        listed.map(|it| tasks.spawn(it.note(log.clone(), witnesses.clone())));
        tasks.spawn(SetAside::tend(node.clone(), log.clone(), home.data()));
        let named = witnesses.clone();
        serve_through(true, &node, &log, move |log, _, _, days: Losses| log.losses(named.clone(), days));
        let census = Census::new(node.clone(), home.clone(), directory.clone(), witnesses.clone());
        let notary = Notary::new(witnesses.clone(), &log.signing_key);
        tasks.spawn(notary.clone().keep_paying());
        serve_evidence(&node, &log, census, notary);
        let [gate, inquirer] =
            [(); 2].map(|()| Gate { own: key, directory: directory.clone(), admits_counters: false });
        node.inquire_about_strangers(move |key| inquirer.clone().inquire(key));
        let (it, reading, named) = (intake.clone(), log.clone(), witnesses.clone());
        let is_endpoint = with_role(&directory, |role| matches!(role, Role::Endpoint { .. }));
        node.serve(is_endpoint, move |endpoint, call: Open| {
            it.clone().open(reading.clone(), endpoint, call, named.set())
        });
        // The set is public, and signed.
        node.serve(move |key| gate.has_heard_of(key), move |_, GetWitnesses| std::future::ready(Ok(witnesses.set())));
        serve(&node, log, cosigning, intake);
        node.ready_when(move || directory.is_fresher_than(IN_TOUCH));
        tracing::info!(shard, address = %own.address, "serving");
        Ok(Self { node, _tasks: tasks })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.node.close();
    }
}

fn bind(home: &Home, own: Peer) -> anyhow::Result<Node> {
    let node = Node::bind(&home.identity()?, own.address)?;
    node.ready_when(|| false);
    Ok(node)
}

/// A restore is run just when the directory is down, and must hear of a sound disk. That has this replica's address,
/// which behind NAT is not the one that the node listens on.
fn answer_early(home: &Home, operator: PublicKey) -> Option<(Peer, Node)> {
    let (disk, key) = (alibi_replica::examine(&home.data()).ok()?, home.identity().ok()?.public());
    let own = *disk.members.iter().find(|peer| peer.key == key)?;
    let node = bind(home, own).ok()?;
    ListedKeys::serve(&node, &Network::of(home).ok()?, |_| false);
    alibi_replica::answer_while_waiting(&node, disk, operator);
    Some((own, node))
}

fn serve(node: &Node, log: Arc<Reading>, cosigning: Arc<Cosigning>, intake: Intake) {
    let endpoint = || with_role(&log.directory, |role| matches!(role, Role::Endpoint { .. }));
    ListedKeys::serve(node, &log.network, log.is_operator());
    let operator = log.is_operator();

    let it = intake.clone();
    node.serve(endpoint(), move |_, call: Submit| it.clone().submit(call));
    let it = intake.clone();
    node.serve(endpoint(), move |_, call: Trial| it.clone().try_saving(call));
    let finder = Finder::new(log.clone());
    let it = finder.clone();
    serve_readers(node, &log, move |_, reader, role, call: Locate| it.clone().locate(reader, role, call));
    node.serve(with_role(&log.directory, is_counter), move |_, call: FindAttempts| finder.clone().find(call));
    serve_through(true, node, &log, move |log, _, role, Latest| cosigning.clone().latest(log, role));
    serve_through(true, node, &log, |log, _, _, call: Consistency| log.consistency(call));
    serve_readers::<Read, _>(node, &log, Reading::read);
    serve_readers(node, &log, crate::deliveries::read);
    serve_readers(node, &log, crate::activity::read);
    obeying::serve(node, &log, operator.clone());
    node.serve(operator, move |_, _: GetStatus| std::future::ready(status(&log, &intake)));
}

/// The calls whose answers a reader keeps as evidence.
fn serve_evidence(node: &Node, log: &Arc<Reading>, census: Census, notary: Arc<Notary>) {
    let it = notary.clone();
    serve_through(true, node, log, move |log, reader, role, call: Vouch| {
        let (census, notary) = (census.clone(), it.clone());
        async move {
            let reply = census.vouch(log.clone(), reader, role, call).await;
            if let Ok(Ok(Some(word))) = &reply {
                notary.note(Vec::from_iter(word.mark(&log.network))).await;
            }
            reply
        }
    });
    serve_readers(node, log, move |log, reader, role, call: AskScope| {
        let (notary, in_force) = (notary.clone(), log.network.unretired());
        async move {
            let checkpoints = call.checkpoints.clone();
            let reply = log.scope(reader, role, call).await;
            if let Ok(Ok((scope, permit))) = &reply {
                let of_permit = permit.as_ref().and_then(|permit| permit.mark(scope, &in_force));
                notary.note(checkpoints.iter().filter_map(|it| it.mark(&in_force)).chain(of_permit).collect()).await;
            }
            reply
        }
    });
}

fn with_role(directory: &Follower, allowed: fn(&Role) -> bool) -> impl Fn(&PublicKey) -> bool + use<> {
    let directory = directory.clone();
    move |key| directory.view().roster.role(key).is_some_and(allowed)
}

fn serve_readers<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
    node: &Node,
    log: &Arc<Reading>,
    handler: impl Fn(Arc<Reading>, PublicKey, Role, C) -> F + Clone + Send + Sync + 'static,
) {
    serve_through(false, node, log, handler);
}

/// Strangers are turned away before their requests are read, and a read of the directory has the last word.
fn serve_through<C: Call, F: Future<Output = C::Reply> + Send + 'static>(
    admits_counters: bool,
    node: &Node,
    log: &Arc<Reading>,
    handler: impl Fn(Arc<Reading>, PublicKey, Role, C) -> F + Clone + Send + Sync + 'static,
) {
    let (gate, it) = (Gate { own: node.peer().key, directory: log.directory.clone(), admits_counters }, log.clone());
    let first = gate.clone();
    node.serve_or_refuse(
        move |key| first.has_heard_of(key),
        move |reader, call| {
            let (gate, log, handler) = (gate.clone(), it.clone(), handler.clone());
            async move { Ok(handler(log, reader, gate.admit(&reader).await?, call).await) }
        },
    );
}

fn status(log: &Reading, intake: &Intake) -> Result<Status, Unavailable> {
    log.replica.local(|state| Status {
        shard: log.shard,
        totals: state.totals().clone(),
        stored_bytes: state.stored_bytes(),
        not_saved: intake.not_saved(),
        has_gone_back: state.has_gone_back(),
        is_resuming: state.resuming().is_some(),
    })
}

async fn publish_metrics(log: Arc<Reading>, intake: Intake) {
    loop {
        alibi_rpc::next_beat(METRICS_INTERVAL).await;
        status(&log, &intake).iter().for_each(Status::publish);
        metrics::gauge!("alibi_log_waiting_runs").set(intake.waiting_runs() as f64);
    }
}
