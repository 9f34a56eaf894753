//! The seam at which a test makes a relay misbehave. The product's own relay passes everything through.

use std::net::SocketAddr;

use alibi_base::Stamp;
use alibi_onion::relay::{Application, Host, Passing};
use alibi_onion::survey::Load;
use alibi_onion::{Incoming, Outgoing, Relay, client::Cause};

use crate::uplink::Uplink;

/// Sees all that a relay's owner could see, and can do all that they could do.
pub trait Hook {
    /// Whether it does nothing, so that cells may go round it.
    const IS_IDLE: bool = false;

    /// Sees a datagram before the relay does, and says whether the relay gets it.
    fn incoming(&mut self, _now: Stamp, _packet: &mut Incoming<'_>) -> bool {
        true
    }

    /// Sees a cell between the relay's two links, and says whether it goes on.
    fn passing(&mut self, _now: Stamp, _cell: Passing<'_>) -> bool {
        true
    }

    /// Sends a datagram that the relay has made.
    fn outgoing(&mut self, _now: Stamp, packet: Outgoing<'_>, send: &mut impl FnMut(Outgoing<'_>)) {
        send(packet);
    }

    /// Sees what a surveyor will be told.
    fn load(&mut self, _load: &mut Load) {}

    /// The latest time for the next [`Self::tick`].
    fn deadline(&self) -> Option<Stamp> {
        None
    }

    /// Runs after every batch of datagrams, before their answers leave.
    fn tick(&mut self, _now: Stamp, _controls: &mut Controls<'_>) {}
}

pub struct Honest;

impl Hook for Honest {
    const IS_IDLE: bool = true;
}

/// What a hook can do of its own accord. None of it passes the hook again.
pub struct Controls<'a> {
    pub(crate) relay: &'a mut Relay,
    pub(crate) uplink: &'a mut Uplink,
}

impl Controls<'_> {
    /// Sends a datagram as it is.
    pub fn send(&mut self, packet: Outgoing<'_>) {
        self.uplink.send(packet);
    }

    /// Sends any layers on one of the relay's circuits, properly sealed for the neighbour.
    pub fn inject(&mut self, cell: Passing<'_>) {
        self.relay.inject(self.uplink.now, cell, self.uplink);
    }
}

/// The uplink, as the relay sees it through a hook.
pub(crate) struct Hooked<'a, H> {
    pub uplink: &'a mut Uplink,
    pub hook: &'a mut H,
}

impl<H: Hook> Host for Hooked<'_, H> {
    fn send(&mut self, packet: Outgoing<'_>) {
        self.hook.outgoing(self.uplink.now, packet, &mut |packet| self.uplink.send(packet));
    }

    fn must_wait(&mut self, now: Stamp, next: SocketAddr) -> bool {
        self.uplink.must_wait(now, next)
    }

    fn admit(&mut self, now: Stamp, application: &Application) -> Result<(), Cause> {
        self.uplink.admit(now, application)
    }

    fn load(&mut self, now: Stamp) -> Load {
        let mut load = self.uplink.load(now);
        self.hook.load(&mut load);
        load
    }

    fn sheds(&mut self, now: Stamp, circuits: usize, tolerant: bool) -> bool {
        self.uplink.sheds(now, circuits, tolerant)
    }

    fn passing(&mut self, cell: Passing<'_>) -> bool {
        self.hook.passing(self.uplink.now, cell)
    }
}
