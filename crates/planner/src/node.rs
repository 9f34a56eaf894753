//! A running planner.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::{BadInput, Home, PublicKey};
use alibi_directory::{Fault, Finding, Follower, Update};
use alibi_plan::{Answer, Map, Planning, Request};
use alibi_records::Network;
use alibi_records::roster::Role;
use alibi_rpc::Node;
use parking_lot::RwLock;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::MissedTickBehavior;

use crate::Config;
use crate::calls::{Ask, Survey, Tell};

/// Requests that may wait for each thread. More would not be answered before their callers gave up.
const WAITING_PER_THREAD: usize = 500;
const MOST_THREADS: usize = 4;

struct Planner {
    planning: Planning,
    map: RwLock<Map>,
    threads: rayon::ThreadPool,
    waiting: Arc<Semaphore>,
}

/// Serves plans until the process is stopped.
pub fn run(home: &Home) -> anyhow::Result<()> {
    let (config, identity, network): (Config, _, _) = (home.config()?, home.identity()?, Network::of(home)?);
    let toward = network.directory.first().ok_or_else(|| BadInput::new("the network lists no directory replica"))?;
    let count = std::thread::available_parallelism()?.get().min(MOST_THREADS);
    let planner = Arc::new(Planner {
        planning: Planning::new(config),
        map: RwLock::default(),
        threads: rayon::ThreadPoolBuilder::new().num_threads(count).build()?,
        waiting: Arc::new(Semaphore::new(count * WAITING_PER_THREAD)),
    });
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        let directory = Follower::start(&Node::caller(&identity, toward.address)?, &network);
        let mut updates = directory.subscribe();
        directory.ready().await;
        let Some(&Role::Planner { address }) = directory.view().roster.role(&identity.public()) else {
            return Err(BadInput::new("the roster does not list this key as a planner's").into());
        };
        planner.reset(&directory);
        let node = Node::bind(&identity, address)?;
        planner.serve(&node, &directory);
        tracing::info!(%address, "planning");

        let mut seconds = tokio::time::interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = seconds.tick() => planner.tick(&directory),
                update = updates.recv() => planner.follow(update.unwrap_or(Update::Reset), &directory),
            }
        }
    })
}

impl Planner {
    fn serve(self: &Arc<Self>, node: &Node, directory: &Follower) {
        let allow = || {
            let directory = directory.clone();
            move |key: &PublicKey| directory.view().roster.is_node(key)
        };
        let planner = self.clone();
        node.serve(allow(), move |_, Ask(request)| planner.clone().answer(request));
        let planner = self.clone();
        node.serve(allow(), move |_, Tell(feedback)| {
            let mut map = planner.map.write();
            feedback.iter().for_each(|feedback| map.heard(feedback));
            std::future::ready(())
        });
        let (planner, start) = (self.clone(), rand::random());
        node.serve(allow(), move |surveyor, Survey(timings)| {
            planner.map.write().surveyed(&surveyor, &timings);
            metrics::counter!("alibi_planner_timings_total").increment(timings.len() as u64);
            std::future::ready(start)
        });
    }

    async fn answer(self: Arc<Self>, request: Request) -> Option<Answer> {
        let turn = self.waiting.clone().try_acquire_owned().ok()?;
        let ((reply, replied), planner) = (oneshot::channel(), self.clone());
        self.threads.spawn_fifo(move || {
            let _turn = turn;
            if !reply.is_closed() {
                drop(reply.send(planner.planning.answer(&planner.map.read(), &request, &mut rand::rng())));
            }
        });
        let answer = replied.await.ok()?;
        let kind = match answer {
            Answer::Plan(_) => "plan",
            Answer::Scout(_) => "scout",
            Answer::Refused(_) => "refused",
        };
        metrics::counter!("alibi_planner_answers_total", "answer" => kind).increment(1);
        Some(answer)
    }

    fn follow(&self, update: Update, directory: &Follower) {
        match update {
            Update::Reset => self.reset(directory),
            Update::Roster => {}
            Update::Snapshot(delta) => {
                let mut map = self.map.write();
                delta.dropped.iter().for_each(|key| map.unlist(key));
                delta.listed.iter().for_each(|entry| map.list(entry));
            }
        }
    }

    /// Matches the map to the whole directory, keeping what was measured of the nodes that are unchanged.
    fn reset(&self, directory: &Follower) {
        let (mut map, view) = (self.map.write(), directory.view());
        let gone: Vec<PublicKey> =
            map.entries().map(|entry| entry.key).filter(|key| !view.entries.contains_key(key)).collect();
        gone.iter().for_each(|key| map.unlist(key));
        view.entries.values().for_each(|entry| map.list(entry));
    }

    fn tick(&self, directory: &Follower) {
        let silent = self.map.write().tick().into_iter();
        let findings: Vec<Finding> = silent
            .map(|entry| Finding { key: entry.key, circuit_key: entry.circuit_key, fault: Fault::Silent })
            .collect();
        if !findings.is_empty() {
            let directory = directory.clone();
            tokio::spawn(async move {
                if let Err(error) = directory.report(findings).await {
                    tracing::warn!(%error, "cannot report silent relays");
                }
            });
        }
    }
}
