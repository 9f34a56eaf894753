//! Starting an endpoint's process.

use std::sync::Arc;
use std::thread;

use alibi_base::Home;
use alibi_directory::{Follower, Marker};
use alibi_log::{Census, Inquiries, Submitter, Witnesses};
use alibi_net::udp::{self, Lane};
use alibi_net::{clock, suspend};
use alibi_onion::watch::Pulse;
use alibi_onion::{LinkId, NodeKeys};
use alibi_planner::Planners;
use alibi_records::Network;
use alibi_records::registration::{Descriptor, Endorsement, Registrar};
use alibi_records::snapshot::CircuitKey;
use alibi_rpc::Node;
use alibi_stream::Streams;
use anyhow::Context;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;

use crate::ailments::Ailments;
use crate::backend::Backend;
use crate::{Config, checkup, worker};

/// One thread for calls to the cooperative keeps up with about this many that carry circuits.
const WORKERS_FOR_EACH_CALLER: usize = 4;

/// Runs an endpoint until the process ends.
pub fn run(home: &Home) -> anyhow::Result<()> {
    let (config, network, identity) = (home.config::<Config>()?, Network::of(home)?, home.identity()?);
    let threads = config.threads.map_or_else(thread::available_parallelism, Ok)?.get();
    let lanes = Lane::bind(config.listen, threads, LinkId::OFFSET)
        .with_context(|| format!("cannot listen on {}", config.listen))?;
    if let Some(doubt) = udp::wrong_host(config.listen, lanes[0].socket().local_addr()) {
        tracing::warn!("{doubt}");
    }
    let (started, keys) = (clock::now(), NodeKeys::new(&identity, &mut rand::rng()));
    let descriptor = Descriptor {
        port: lanes[0].socket().local_addr().port(),
        ipv6: None,
        circuit_key: CircuitKey(keys.circuit_key()),
        claimed: config.position,
        capacity: u32::MAX,
        endorsement: Endorsement::new(&identity, &identity.public()),
    };
    let runtime = match threads.div_ceil(WORKERS_FOR_EACH_CALLER) {
        1 => Builder::new_current_thread().enable_all().build(),
        callers => Builder::new_multi_thread().worker_threads(callers).enable_all().build(),
    }?;
    let ended = runtime.block_on(async {
        let node = Node::caller(&identity, config.listen)?;
        let directory = Follower::of_surveyor(&node, &network, home)?;
        let mut registrar = Registrar::new(&network, identity.clone(), descriptor, &mut rand::rng());
        let hold = registrar.hold();
        let confirmation = hold.confirmation.clone();
        alibi_survey::start(home, node.clone(), directory.clone(), hold, keys.clone())?;
        tokio::spawn(alibi_log::pass_on_marks(home.data(), directory.clone()));
        let witnesses = Witnesses::new(&node, &network)?.following(home);
        let inquiries = Inquiries::new(Census::new(node.clone(), home.clone(), directory.clone(), witnesses.clone()));
        let marker = Marker::of(&identity, witnesses.clone(), directory.clone());
        let stored = crate::stored::Stored::start(home, &config.services, marker);
        let backend = Arc::new(Backend {
            node: node.clone(),
            witnesses: witnesses.clone(),
            ailments: Arc::default(),
            key: identity.public(),
            circuit_key: keys.circuit_key(),
            started,
            log: Submitter::new(node.clone(), directory.clone(), witnesses.clone()).of_home(home),
            saving_time: metrics::histogram!("alibi_endpoint_saving_seconds"),
            planners: Planners::new(node.clone(), directory.clone()),
            directory,
            streams: Streams::new(Handle::current()),
            inboxes: crate::inboxes::Trials::new(&config.services, stored.clone()),
            stored,
            inquiries,
            senders: Default::default(),
            failed_setups: Default::default(),
            pulse: Arc::new(Pulse::new(keys.clone()).into()),
            replicas: network.directory.clone().into(),
            registrar: Mutex::new(registrar),
            confirmation,
            summary: Arc::default(),
        });
        checkup::serve(&node, backend.clone(), config.services.clone());
        crate::running::serve(&node, &network, backend.clone(), &config.services);
        crate::newsroom::serve(&node, backend.clone(), &config.services);
        let follower = backend.clone();
        network.follow_file(home, move |network| {
            follower.replicas.write().clone_from(&network.directory);
            follower.registrar.lock().turn_to(network);
        })?;
        tokio::spawn(crate::flood::watch(backend.clone()));
        let ailments = Ailments::start(&backend);
        let mut workers = JoinSet::new();
        for lane in lanes {
            let (backend, keys, config) = (backend.clone(), keys.clone(), config.clone());
            let ailments = ailments.clone();
            workers.spawn_blocking(move || worker::run(backend, ailments, keys, &lane, &config));
        }
        tracing::info!(address = %config.listen, threads, "endpoint started");
        workers.join_next().await.context("no thread carries circuits")???;
        tracing::warn!("the machine was suspended, so the endpoint starts afresh");
        Err(suspend::start_afresh()).context("cannot start afresh")
    });
    runtime.shutdown_background();
    ended
}
