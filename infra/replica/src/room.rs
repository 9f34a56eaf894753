//! Keeping the reserve of a majority's disks. A follower takes whatever it is sent, so the leader must hold back.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alibi_rpc::next_beat;
use tokio::time::Instant;

use crate::member::Member;
use crate::state::Raft;

const ASK_EVERY: Duration = Duration::from_millis(500);
/// A follower that misses a question or two still counts.
const ANSWER_LASTS: Duration = Duration::from_secs(3);

impl Member {
    pub async fn watch_room(&self, raft: &Raft) {
        let mut answers = BTreeMap::new();
        loop {
            let (voters, reports) = if self.leads(raft) { self.ask_voters().await } else { (0, Vec::new()) };
            answers.extend(reports.iter().map(|(report, peer)| (peer.key, (report.takes_commands, Instant::now()))));
            answers.retain(|_, (_, at)| at.elapsed() < ANSWER_LASTS);
            let with_room = answers.values().filter(|(has_room, _)| *has_room).count();
            let is_short = with_room < answers.len() && 2 * (1 + with_room) <= voters;
            self.fitness.followers_lack_room.store(is_short, Relaxed);
            next_beat(ASK_EVERY).await;
        }
    }
}
