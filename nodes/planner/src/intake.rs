//! Letting news reach the map only once the directory has said, since it came, that its bringers are still nodes.
//!
//! No caller waits for that. A planner that is cut off from the directory plans on from what it knows.

use std::sync::Arc;
use std::time::{Duration, Instant};

use alibi_base::PublicKey;
use alibi_directory::Follower;
use tokio::sync::mpsc;
use tokio::time::sleep;

use crate::calls::News;
use crate::desk::{Desk, MOST_WAITING_NEWS, NEWS_EVERY};

/// News outlasts an election in the directory. Any older would mislead.
const KEPT_FOR: Duration = Duration::from_secs(10);
const TOO_FAST: &str = "alibi_planner_too_fast_total";

#[derive(Clone)]
pub(crate) struct Intake(mpsc::Sender<(Instant, PublicKey, News)>);

impl Intake {
    /// Call this inside a tokio runtime.
    pub fn start(desk: Arc<Desk>, directory: Follower) -> Self {
        // Prometheus sees no rise in a counter that first appears at 1.
        metrics::counter!(TOO_FAST).increment(0);
        let (intake, mut arriving) = mpsc::channel::<(Instant, PublicKey, News)>(MOST_WAITING_NEWS);
        tokio::spawn(async move {
            let mut waiting = Vec::new();
            while !waiting.is_empty() || arriving.recv_many(&mut waiting, MOST_WAITING_NEWS).await > 0 {
                let room = MOST_WAITING_NEWS - waiting.len();
                waiting.extend(std::iter::from_fn(|| arriving.try_recv().ok()).take(room));
                let (pause, is_read) = (sleep(NEWS_EVERY), directory.refresh().await.is_ok());
                waiting.retain(|(came, ..)| came.elapsed() < KEPT_FOR);
                if is_read {
                    let roster = directory.view().roster.clone();
                    waiting.retain(|(_, caller, _)| roster.is_node(caller));
                    let mut batch = Vec::from_iter(waiting.drain(..).map(|(.., news)| news));
                    batch.iter_mut().for_each(|news| news.surveys.retain(|(surveyor, _)| roster.is_node(surveyor)));
                    apply(&desk, batch);
                }
                pause.await;
            }
        });
        Self(intake)
    }

    /// Queues a caller's news, which is dropped if too much is waiting.
    pub fn take(&self, caller: PublicKey, news: News) {
        if !news.feedback.is_empty() || !news.surveys.is_empty() {
            drop(self.0.try_send((Instant::now(), caller, news)));
        }
    }
}

fn apply(desk: &Desk, batch: Vec<News>) {
    let timings = batch.iter().flat_map(|news| &news.surveys).map(|(_, some)| some.len() as u64);
    metrics::counter!("alibi_planner_timings_total").increment(timings.sum());
    desk.note(move |map| {
        for News { surveys, feedback } in &batch {
            surveys.iter().for_each(|(surveyor, timings)| map.surveyed(surveyor, timings));
            for report in feedback {
                map.heard(report);
                let outcome: &str = report.feedback.outcome.into();
                metrics::counter!("alibi_planner_circuits_total", "outcome" => outcome).increment(1);
                if let Some(alarm) = map.alarm(&report.feedback) {
                    metrics::counter!(TOO_FAST).increment(1);
                    tracing::error!("{alarm}");
                }
            }
        }
    });
}
