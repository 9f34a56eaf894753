//! Which of a bureau's instances [watch](alibi_onion::watch) each other: each is watched by the next in order of keys.

use std::sync::Arc;

use alibi_base::{PublicKey, Stamp};
use alibi_directory::View;
use alibi_onion::watch::{Pulse, Vigil};
use alibi_onion::{NodeKeys, Outgoing};
use parking_lot::Mutex;

/// One thread's part in that. Another instance's beats all bear one id, and so come to one thread.
pub struct Peers {
    /// It names the circuits of all threads.
    pub pulse: Arc<Mutex<Pulse>>,
    /// Whether this is the thread that sends it.
    pub beats: bool,
    /// Until another instance is listed, no turn needs to look at either.
    has_had_peers: bool,
    pub vigil: Vigil,
}

impl Peers {
    pub fn new(keys: &NodeKeys) -> Self {
        let pulse = Arc::new(Pulse::new(keys.clone()).into());
        Self { pulse, beats: true, has_had_peers: false, vigil: Vigil::new(keys.clone()) }
    }

    pub fn follow(&mut self, own: &PublicKey, view: &View) {
        let name = view.anchors.get(own).and_then(|entry| entry.endpoint_name());
        let instances = view.anchors.entries().filter(|entry| name.is_some() && entry.endpoint_name() == name);
        let others = instances.filter(|entry| entry.key != *own).collect::<Vec<_>>();
        self.has_had_peers |= !others.is_empty();
        self.vigil.listen_to(others.iter().map(|entry| &entry.circuit_key.0));
        if self.beats {
            let next = others.iter().min_by_key(|entry| (entry.key < *own, entry.key));
            self.pulse.lock().set_watcher(next.map(|entry| (entry.circuit_key.0, entry.address)));
        }
    }

    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        if !self.has_had_peers {
            return;
        }
        if self.beats {
            self.pulse.lock().transmit(now, out);
        }
        if self.vigil.transmit(now, out) {
            tracing::warn!("another instance of this bureau has fallen silent; warning its clients");
        }
    }

    pub fn deadline(&self) -> Option<Stamp> {
        self.has_had_peers.then_some(())?;
        let beat = self.beats.then(|| self.pulse.lock().deadline()).flatten();
        beat.into_iter().chain(self.vigil.deadline()).min()
    }
}
