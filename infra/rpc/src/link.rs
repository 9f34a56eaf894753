//! An outgoing connection, and the pings that show whether its peer is still there.
//!
//! Most connections are idle, and a ping wakes both ends. So QUIC's own keep-alives are off. A node looks at all of its
//! connections on one beat, and pings often only where a call waits or something is amiss.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quinn::Connection;

use crate::transport::REPLIES_WINDOW;

const BEAT: Duration = Duration::from_secs(1);
/// A connection ends once its peer has owed an answer for so many beats.
const SILENT_BEATS: u32 = 4;
/// An idle connection is pinged once in so many, which also keeps its way through a firewall open.
const IDLE_BEATS: u32 = 5;

pub(crate) struct Link {
    pub connection: Connection,
    waiting: AtomicU32,
    has_fallen_silent: AtomicBool,
}

/// A call that should soon hear of its peer's death.
pub(crate) struct Waiting<'a>(&'a Link);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.waiting.fetch_sub(1, Relaxed);
    }
}

impl Link {
    pub fn wait(&self) -> Waiting<'_> {
        self.waiting.fetch_add(1, Relaxed);
        Waiting(self)
    }

    fn is_idle(&self) -> bool {
        self.waiting.load(Relaxed) == 0
    }

    pub fn has_fallen_silent(&self) -> bool {
        self.has_fallen_silent.load(Relaxed)
    }

    pub fn heard(&self) -> u64 {
        self.connection.stats().udp_rx.datagrams
    }
}

/// All of a node's links that are still in use.
#[derive(Default)]
pub(crate) struct Links(Mutex<Vec<(Weak<Link>, Vitals)>>);

impl Links {
    pub fn add(&self, connection: Connection) -> Arc<Link> {
        let link = Arc::new(Link { connection, waiting: AtomicU32::new(0), has_fallen_silent: AtomicBool::new(false) });
        self.0.lock().push((Arc::downgrade(&link), Vitals::default()));
        link
    }

    pub async fn keep_alive(links: Weak<Self>) {
        for beat in (0..IDLE_BEATS).cycle() {
            crate::next_beat(BEAT).await;
            let Some(links) = links.upgrade() else { return };
            links.look(beat == 0);
        }
    }

    /// Peers often fail together, so trouble with one has all pinged.
    fn look(&self, is_round: bool) {
        let (mut links, mut is_amiss) = (self.0.lock(), false);
        links.retain_mut(|(link, vitals)| {
            let Some(link) = link.upgrade() else { return false };
            vitals.see(link.heard(), !link.is_idle());
            if vitals.owed >= SILENT_BEATS {
                link.has_fallen_silent.store(true, Relaxed);
                link.connection.close(0u32.into(), b"silent");
            }
            let is_open = link.connection.close_reason().is_none();
            is_amiss |= !is_open || vitals.is_pinged && vitals.owed > 0;
            is_open
        });
        for (link, vitals) in links.iter_mut() {
            let Some(link) = link.upgrade() else { continue };
            vitals.is_pinged = vitals.is_quiet && (is_round || is_amiss || vitals.owed > 0 || !link.is_idle());
            if vitals.is_pinged {
                // Quinn has no call for a ping, but word of a wider window must be acknowledged too. It needs no free stream.
                vitals.pings += 1;
                link.connection.set_receive_window(REPLIES_WINDOW.saturating_add(vitals.pings).into());
            }
        }
    }
}

#[derive(Default)]
struct Vitals {
    heard: u64,
    /// Whether the last beat brought nothing but the answer to a ping.
    is_quiet: bool,
    is_pinged: bool,
    /// The beats in a row for which the peer has owed an answer.
    owed: u32,
    pings: u32,
}

impl Vitals {
    fn see(&mut self, heard: u64, is_awaited: bool) {
        let news = heard - std::mem::replace(&mut self.heard, heard);
        self.is_quiet = news <= u64::from(self.is_pinged);
        self.owed = if news == 0 && (is_awaited || self.is_pinged) { self.owed + 1 } else { 0 };
    }
}
