//! What a group that lacks replicas waits for, and what the operator can do about it.

use std::net::SocketAddr;

/// The fewest replicas that go on without one by themselves.
const FEWEST_TO_BAR: usize = 5;

/// A group's replicas, as the operator finds them.
pub struct Muster {
    pub count: usize,
    pub down: Vec<SocketAddr>,
    /// Those that have restarted, and wait to hear from one that is down.
    pub waiting: Vec<SocketAddr>,
}

impl Muster {
    fn is_majority(&self, replicas: usize) -> bool {
        2 * replicas > self.count
    }

    /// For a group that has no leader.
    pub fn why_stopped(&self) -> String {
        let (up, down) = (self.count - self.down.len(), list(&self.down, ", "));
        if !self.is_majority(up) {
            let count = self.count;
            return format!(
                "it has no quorum, since only {up} of {count} replicas answer: bring back {down}, or if no majority \
                 will return, restore the group"
            );
        }
        if self.waiting.is_empty() {
            return "it has no quorum".into();
        }
        let by_itself = match self.down.len() {
            _ if self.count < FEWEST_TO_BAR => "",
            1 => " After a minute the others drop it for good, unless it alone may hold what was witnessed.",
            _ => " If just one stays down, the others drop it for good after a minute.",
        };
        format!(
            "it has no quorum: {} restarted, and no replica can tell that its disk is not an old one before it has heard \
             from {down}. Bring back what is down, and the group goes on by itself.{by_itself} If that cannot be done, and \
             no disk of those that run was emptied or put back, run `alibi admin remove-replica {} --force`",
            list(&self.waiting, ", "),
            list(&self.down, " "),
        )
    }

    /// For a group that has a leader, if one more restart would stop it.
    pub fn warning(&self, group: &str) -> Option<String> {
        let is_last_majority = !self.is_majority((self.count - self.down.len()).saturating_sub(1));
        (is_last_majority && !self.down.is_empty())
            .then(|| format!("restart no replica of {group}, or it will stop and wait for {}", list(&self.down, ", ")))
    }
}

fn list(addresses: &[SocketAddr], between: &str) -> String {
    Vec::from_iter(addresses.iter().map(SocketAddr::to_string)).join(between)
}
