//! A running planner.

use std::sync::Arc;
use std::time::Duration;

use crate::{Briefing, Map, Planning};
use alibi_base::{BadInput, Home, PublicKey};
use alibi_directory::{Fault, Finding, Follower, Update};
use alibi_protocol::advice::Answer;
use alibi_records::Network;
use alibi_records::roster::Role;
use alibi_rpc::Node;
use parking_lot::Mutex;
use tokio::time::MissedTickBehavior;

use crate::Config;
use crate::calls::{Ask, GetAlarms, News, ReadsDirectory, Survey, Tell};
use crate::desk::Desk;
use crate::hub::Hub;
use crate::intake::Intake;

/// Landmarks are many, and each makes few calls at once.
const CALLS_PER_LANDMARK: u32 = 32;
/// Enough for the tables that are made again every second.
const REUSED_BYTES: i32 = 1 << 20;
/// Several times as long as a read takes.
const CUT_OFF_AFTER: Duration = Duration::from_secs(10);

/// The briefing is a copy, so that no call waits for the map.
struct Planner(Arc<Desk>, Arc<Mutex<Briefing>>);

/// Serves plans until the process is stopped.
pub fn run(home: &Home) -> anyhow::Result<()> {
    let (config, identity, network): (Config, _, _) = (home.config()?, home.identity()?, Network::of(home)?);
    let toward = network.directory.first().ok_or_else(|| BadInput::new("the network lists no directory replica"))?;
    alibi_net::memory::return_freed(REUSED_BYTES);
    let planner = Planner(Desk::start(Planning::new(config))?, Arc::default());
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(async {
        let directory = Follower::of_surveyor(&Node::caller(&identity, toward.address)?, &network, home)?;
        let mut updates = directory.subscribe();
        directory.ready().await;
        let Some(&Role::Planner { address }) = directory.view().roster.role(&identity.public()) else {
            return Err(BadInput::new("the roster does not list this key as a planner's").into());
        };
        planner.reset(&directory);
        let (node, roster) = (Node::bind_for(&identity, address, CALLS_PER_LANDMARK)?, directory.clone());
        node.allow_many_calls(move |key| !matches!(roster.view().roster.role(key), Some(Role::Landmark { .. })));
        planner.serve(&node, &directory);
        let (is_operator, follower) = (directory.is_operator(&network), directory.clone());
        node.serve(is_operator.clone(), move |_, ReadsDirectory| {
            std::future::ready(follower.is_fresher_than(CUT_OFF_AFTER))
        });
        let desk = planner.0.clone();
        node.serve(is_operator.clone(), move |_, GetAlarms| {
            let desk = desk.clone();
            async {
                tokio::task::spawn_blocking(move || desk.change(|map| map.alarms())).await.expect("it does not panic")
            }
        });
        let desk = planner.0.clone();
        node.serve(is_operator, move |_, siting| desk.clone().gains(siting));
        tracing::info!(%address, "planning");

        // This loop runs on the main thread, which serves no calls, so it may wait for the map.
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
    fn serve(&self, node: &Node, directory: &Follower) {
        let allow = || {
            let directory = directory.clone();
            move |key: &PublicKey| directory.view().roster.is_node(key)
        };
        let desk = self.0.clone();
        node.serve(allow(), move |_, ask: Ask| answer(desk.clone(), ask));
        let all = Hub::start(node.clone(), directory.clone());
        let news = Intake::start(self.0.clone(), directory.clone());
        let (intake, hub) = (news.clone(), all.clone());
        node.serve(allow(), move |caller, Tell(feedback)| {
            hub.feedback(&feedback);
            intake.take(caller, News { surveys: Vec::new(), feedback });
            std::future::ready(())
        });
        let (intake, hub, briefing) = (news.clone(), all.clone(), self.1.clone());
        node.serve(allow(), move |surveyor, Survey(timings)| {
            hub.timings(surveyor, &timings);
            intake.take(surveyor, News { surveys: vec![(surveyor, timings)], feedback: Vec::new() });
            std::future::ready((hub.all_starts(), briefing.lock().part_for(surveyor)))
        });
        node.serve(allow(), move |caller, passed_on: News| {
            news.take(caller, passed_on);
            std::future::ready(all.start)
        });
    }

    fn follow(&self, update: Update, directory: &Follower) {
        match update {
            Update::Reset => self.reset(directory),
            Update::Roster => self.0.change(|map| map.enrol(&directory.view().roster)),
            Update::Snapshot(delta) => self.0.change(|map| {
                delta.dropped.iter().for_each(|key| map.unlist(key));
                delta.listed.iter().for_each(|entry| map.list(entry));
            }),
        }
    }

    /// Matches the map to the whole directory, keeping what was measured of the nodes that are unchanged.
    fn reset(&self, directory: &Follower) {
        self.0.change(|map| {
            let view = directory.view();
            let gone: Vec<PublicKey> =
                map.entries().map(|entry| entry.key).filter(|key| !view.entries.contains_key(key)).collect();
            gone.iter().for_each(|key| map.unlist(key));
            view.entries.values().for_each(|entry| map.list(entry));
            map.enrol(&view.roster);
        });
    }

    fn tick(&self, directory: &Follower) {
        metrics::gauge!("alibi_planner_waiting_requests").set(self.0.waiting_requests() as f64);
        metrics::gauge!("alibi_planner_cut_off").set(u8::from(!directory.is_fresher_than(CUT_OFF_AFTER)));
        let (silent, briefing) = self.0.change(|map: &mut Map| (map.tick(), map.briefing()));
        *self.1.lock() = briefing;
        let findings: Vec<Finding> = silent
            .into_iter()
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

async fn answer(desk: Arc<Desk>, Ask(request, lot): Ask) -> (Answer, Duration) {
    let answer = desk.answer(request, lot).await;
    let kind = match answer.0 {
        Answer::Plan(_) | Answer::PlanTo(..) => "plan",
        Answer::Scout(_) => "scout",
        Answer::Refused(_) => "refused",
        Answer::Forecast(_) => "forecast",
        Answer::Later { .. } => "busy",
    };
    metrics::counter!("alibi_planner_answers_total", "answer" => kind).increment(1);
    answer
}
