//! Keeping an idle group's register moving, so that whoever reaches the witnesses can tell that group from a dead one.

use std::ops::Range;
use std::time::Duration;

use tokio::time::sleep;

use crate::member::Member;
use crate::state::Raft;

/// Anyone may read a register, and a steady pulse would let her tell it from a command.
const PAUSE: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(4);

impl Member {
    /// As leader, commits an empty entry whenever nothing was logged for a while.
    pub async fn keep_pulse(&self, raft: &Raft) {
        loop {
            let last = self.wal.suffix().last();
            sleep(rand::random_range(PAUSE)).await;
            let is_idle = [self.wal.suffix().last(), self.state.position()] == [last; 2];
            if is_idle && self.leads(raft) && self.can_commit_blank().await {
                let _ = self.commit_blank().await;
            }
        }
    }

    /// An entry that waits for a disk would keep a group whose disks take no write from [being read](crate::leaderless).
    async fn can_commit_blank(&self) -> bool {
        let (voters, reports) = self.ask_voters().await;
        let takers = reports.iter().filter(|(report, _)| report.takes_blanks).count();
        self.disk.takes_blanks() && 2 * (1 + takers) > voters
    }
}
