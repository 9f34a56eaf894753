//! Getting round a link that is cut.
//!
//! A replica may be sound, and lead, while some callers cannot reach it. A caller whose call meets silence pings by
//! the way that it took, and a moment later by the others. Only if another answers first does the call move. A replica
//! that is merely slow is slow by every way, so no call is repeated for that.

use std::future::ready;
use std::time::Duration;

use alibi_base::Peer;
use alibi_rpc::{Call, Error, GetRelease, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::sleep;

const QUIET: Duration = Duration::from_millis(200);
const HEAD_START: Duration = Duration::from_millis(200);
const PING_TIMEOUT: Duration = Duration::from_millis(1500);

/// To a replica, straight or by way of another.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Way {
    pub to: Peer,
    pub helper: Option<Peer>,
}

impl Way {
    pub fn straight(to: Peer) -> Self {
        Self { to, helper: None }
    }

    pub fn through(member: Peer, to: Peer) -> Self {
        Self { to, helper: (member != to).then_some(member) }
    }

    pub async fn call<C: Call>(self, node: &Node, call: &C, timeout: Duration) -> Result<C::Reply, Error> {
        match self.helper {
            Some(helper) => node.call_through(helper, self.to.key, call, timeout).await,
            None => node.call(self.to, call, timeout).await,
        }
    }

    /// Returns once this way is silent and another is not.
    pub async fn give_up(self, node: &Node, ways: impl Fn() -> Vec<Self>) -> Self {
        let ping = async |way: Self| way.call(node, &GetRelease, PING_TIMEOUT).await.ok().map(|_| way);
        let first = self.helper.unwrap_or(self.to);
        let heard = || node.heard_from(first);
        loop {
            let before = heard();
            sleep(QUIET.max(node.acknowledges_within(first).unwrap_or_default())).await;
            if heard() != before {
                continue;
            }
            let any_other = async {
                sleep(HEAD_START).await;
                let pings: FuturesUnordered<_> = ways().into_iter().filter(|way| *way != self).map(ping).collect();
                pings.filter_map(ready).next().await
            };
            tokio::select! {
                biased;
                Some(_) = ping(self) => {}
                Some(other) = any_other => return other,
                else => {}
            }
        }
    }
}

/// The way to the leader that a caller last found, so that later calls need not look for it.
#[derive(Default)]
pub(crate) struct Detour(Mutex<Option<Way>>);

impl Detour {
    pub fn way_to(&self, leader: Peer) -> Way {
        self.0.lock().filter(|way| way.to == leader).unwrap_or(Way::straight(leader))
    }

    pub fn take(&self, way: Way) {
        if self.0.lock().replace(way) != Some(way)
            && let Some(helper) = way.helper
        {
            tracing::warn!(leader = %way.to.address, through = %helper.address, "cannot reach a leader directly");
        }
    }

    pub fn end(&self, to: Peer) {
        self.0.lock().take_if(|way| way.to == to);
    }
}

#[cfg(test)]
mod tests;
