//! Whether this instance serves its reporters badly, so that it should advise them to use another.
//!
//! It judges by its own calls, which pass through no relay and over no reporter's link. So neither can make it seem
//! ailing. A sign of trouble only starts trials, and an instance that sees none makes none.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use alibi_base::Peer;
use alibi_directory::Examine;
use alibi_protocol::service::{Failure, Reply};
use alibi_records::DirectoryReplica;
use alibi_rpc::{GetRelease, Node, Packets};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::backend::Backend;

const TRY_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// What each look keeps of the counts, which so cover about five seconds.
const KEPT: f32 = 0.95;
/// Its link is lossy if it lost both this share of its packets and this many. It is tried from less than that.
const LOSSY: (f32, f32) = (0.04, 4.0);
const DOUBTFUL: (f32, f32) = (0.01, 0.5);

#[derive(Default)]
pub struct Ailments {
    inbox_down: AtomicBool,
    lossy: AtomicBool,
    cut_off: AtomicBool,
    service_failed: Notify,
    call_is_slow: Notify,
}

impl Ailments {
    /// Begins to watch, inside a tokio runtime.
    pub fn start(backend: &Arc<Backend>) -> Arc<Self> {
        let ailments = backend.ailments.clone();
        tokio::spawn(ailments.clone().watch_reach(backend.clone()));
        tokio::spawn(ailments.clone().watch_inboxes(backend.clone()));
        tokio::spawn(ailments.clone().watch_link(backend.node.clone(), backend.clone()));
        ailments
    }

    pub fn any(&self) -> bool {
        self.inbox_down.load(Relaxed) || self.is_lossy() || self.cut_off.load(Relaxed)
    }

    pub fn is_lossy(&self) -> bool {
        self.lossy.load(Relaxed)
    }

    pub fn doubt_inboxes(&self) {
        self.service_failed.notify_one();
    }

    pub fn doubt_reach(&self) {
        self.call_is_slow.notify_one();
    }

    /// Awaits a call to the log or the witnesses, and takes a slow one for a sign of trouble.
    pub async fn watching<T>(&self, call: impl Future<Output = T>) -> T {
        let mut call = std::pin::pin!(call);
        match timeout(alibi_log::SHARD_SILENCE, &mut call).await {
            Ok(outcome) => outcome,
            Err(_) => {
                self.doubt_reach();
                call.await
            }
        }
    }

    /// Takes the reply to a reporter's request.
    pub fn see(&self, reply: &Reply) {
        if let Reply::Failed(Failure::Unreachable | Failure::NoReply | Failure::Unanswered | Failure::NotTheInbox) =
            reply
        {
            self.doubt_inboxes();
        }
    }

    async fn watch_reach(self: Arc<Self>, backend: Arc<Backend>) {
        loop {
            if !self.cut_off.load(Relaxed) {
                self.call_is_slow.notified().await;
            }
            let is_cut_off =
                has_others(&backend) && tokio::join!(backend.lacks_log(), backend.lacks_witnesses()) != (false, false);
            note(&self.cut_off, is_cut_off, "it cannot reach the log or the witnesses");
            sleep(TRY_EVERY).await;
        }
    }

    async fn watch_inboxes(self: Arc<Self>, backend: Arc<Backend>) {
        loop {
            if !self.inbox_down.load(Relaxed) {
                self.service_failed.notified().await;
            }
            let is_down = has_others(&backend) && backend.inboxes.any_inbox_is_down().await;
            note(&self.inbox_down, is_down, "its inbox is down");
            sleep(TRY_EVERY).await;
        }
    }

    async fn watch_link(self: Arc<Self>, node: Node, backend: Arc<Backend>) {
        let mut losses = Losses::default();
        let gauges = [("inbox_down", &self.inbox_down), ("lossy", &self.lossy), ("cut_off", &self.cut_off)]
            .map(|(cause, has)| (metrics::gauge!("alibi_endpoint_ailing", "cause" => cause), has));
        loop {
            alibi_rpc::next_beat(LOOK_EVERY).await;
            losses.look(node.packets());
            note(&self.lossy, losses.exceed(LOSSY), "it loses packets");
            gauges.iter().for_each(|(gauge, has)| gauge.set(u8::from(has.load(Relaxed))));
            if losses.exceed(DOUBTFUL) && has_others(&backend) {
                // Once its reporters have left, its own calls are too few to show whether it has mended.
                for replica in backend.replicas.read().iter().map(DirectoryReplica::peer) {
                    let node = node.clone();
                    tokio::spawn(async move { node.call(replica, &GetRelease, Examine::TRYING).await });
                }
            }
        }
    }
}

/// Whether reporters have anywhere else to go.
fn has_others(backend: &Backend) -> bool {
    backend.directory.view().anchors.entries().any(|it| it.key != backend.key && it.endpoint_name().is_some())
}

fn note(ailment: &AtomicBool, has: bool, why: &str) {
    match (ailment.swap(has, Relaxed), has) {
        (false, true) => tracing::warn!("this instance advises reporters to use another, since {why}"),
        (true, false) => tracing::info!("this instance no longer finds that {why}"),
        _ => {}
    }
}

/// What it has lately sent to each host, and lost.
#[derive(Default)]
struct Losses {
    at_last_look: HashMap<Peer, Packets>,
    hosts: HashMap<IpAddr, (f32, f32)>,
}

impl Losses {
    fn look(&mut self, connections: HashMap<Peer, Packets>) {
        self.hosts.values_mut().for_each(|(sent, lost)| (*sent, *lost) = (KEPT * *sent, KEPT * *lost));
        for (peer, now) in &connections {
            // What a new connection has lost was sent before its peer was up.
            let before = self.at_last_look.get(peer).filter(|before| before.sent <= now.sent).unwrap_or(now);
            let (sent, lost) = self.hosts.entry(peer.address.ip()).or_default();
            *sent += (now.sent - before.sent) as f32;
            *lost += now.lost.saturating_sub(before.lost) as f32;
        }
        self.at_last_look = connections;
    }

    /// The worst host is left out, since the fault may be at that end.
    fn exceed(&self, (share, count): (f32, f32)) -> bool {
        let worst = self.hosts.iter().max_by(|(_, one), (_, other)| one.1.total_cmp(&other.1)).map(|(host, _)| host);
        let rest = self.hosts.iter().filter(|(host, _)| Some(*host) != worst);
        let (sent, lost) = rest.fold((0.0, 0.0), |sum, (_, (sent, lost))| (sum.0 + sent, sum.1 + lost));
        lost >= count.max(share * sent)
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::PublicKey;

    use super::*;

    /// Whether it seems lossy at each of 120 looks. In the first 40, each host loses one packet in so many.
    fn lossy(one_in: [u64; 5]) -> Vec<bool> {
        let mut losses = Losses::default();
        Vec::from_iter((0..120).map(|look| {
            let connection = |(host, one_in): (u8, u64)| {
                let peer = Peer { key: PublicKey([host; 32]), address: ([192, 0, 2, host], 7400).into() };
                (peer, Packets { sent: 3 * look, lost: 3 * look.min(40) / one_in })
            };
            losses.look((1..).zip(one_in).map(connection).collect());
            losses.exceed(LOSSY)
        }))
    }

    #[test]
    fn loss_toward_every_host_shows_within_two_seconds_and_is_forgotten_after_it_ends() {
        let lossy = lossy([7; 5]);
        assert!(!lossy[8..40].contains(&false) && !lossy[80..].contains(&true));
    }

    #[test]
    fn neither_one_lossy_host_nor_slight_loss_makes_it_ail() {
        assert!(!lossy([2, 1000, 1000, 1000, 1000]).contains(&true));
        assert!(!lossy([100; 5]).contains(&true));
    }
}
