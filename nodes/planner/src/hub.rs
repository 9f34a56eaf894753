//! Passing on to the other planners what this one was told.
//!
//! If each node called each planner, the calls would grow with the square of the network. So would the feedback that
//! planners hear, if all of it were passed on.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::PublicKey;
use alibi_directory::Follower;
use alibi_protocol::advice::Timing;
use alibi_rpc::Node;
use foldhash::HashMap;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::Report;
use crate::calling::TIMEOUT;
use crate::calls::News;
use crate::planners::HUBS;

const PASS_EVERY: Duration = Duration::from_millis(100);
/// More timings and feedback than this in one batch are dropped.
const MOST_WAITING: usize = 50_000;
/// The most feedback that one hub passes on in a second. Together they still cover each of 200,000 relays, and so the
/// largest directory, more than once a minute.
const FEEDBACK_PER_S: f32 = 500.0;

/// Cuts what some hubs were told over some time to a fair sample, if it is more than they pass on.
pub fn sample_feedback(feedback: &mut Vec<Report>, time: Duration, hubs: usize, random: &mut impl Rng) {
    let most = (FEEDBACK_PER_S * time.as_secs_f32()) as usize * hubs.min(HUBS);
    if feedback.len() > most {
        *feedback = feedback.partial_shuffle(random, most).0.to_vec();
    }
}

pub(crate) struct Hub {
    /// A number that this planner drew when it started.
    pub start: u64,
    /// With how many items it holds.
    waiting: Mutex<(News, usize)>,
    /// The other planners' numbers.
    starts: Mutex<HashMap<PublicKey, u64>>,
}

impl Hub {
    /// Call this inside a tokio runtime.
    pub fn start(node: Node, directory: Follower) -> Arc<Self> {
        let hub = Arc::new(Self { start: rand::random(), waiting: Mutex::default(), starts: Mutex::default() });
        tokio::spawn(hub.clone().pass_on(node, directory));
        hub
    }

    pub fn timings(&self, surveyor: PublicKey, timings: &[Timing]) {
        self.add(timings.len(), |news| news.surveys.push((surveyor, timings.to_vec())));
    }

    pub fn feedback(&self, feedback: &[Report]) {
        self.add(feedback.len(), |news| news.feedback.extend_from_slice(feedback));
    }

    /// A number that changes whenever any planner starts.
    pub fn all_starts(&self) -> u64 {
        self.starts.lock().values().fold(self.start, |all, start| all ^ start)
    }

    fn add(&self, items: usize, add: impl FnOnce(&mut News)) {
        let (news, count) = &mut *self.waiting.lock();
        if items > 0 && *count + items <= MOST_WAITING {
            *count += items;
            add(news);
        }
    }

    async fn pass_on(self: Arc<Self>, node: Node, directory: Follower) -> ! {
        loop {
            tokio::time::sleep(PASS_EVERY).await;
            let (mut news, 1..) = std::mem::take(&mut *self.waiting.lock()) else { continue };
            sample_feedback(&mut news.feedback, PASS_EVERY, 1, &mut rand::rng());
            let (news, planners) = (Arc::new(news), directory.view().roster.planners());
            for planner in planners.into_iter().filter(|planner| planner.key != node.peer().key) {
                let (hub, node, news) = (self.clone(), node.clone(), news.clone());
                tokio::spawn(async move {
                    if let Ok(start) = node.call(planner, &*news, TIMEOUT).await {
                        hub.starts.lock().insert(planner.key, start);
                    }
                });
            }
        }
    }
}
