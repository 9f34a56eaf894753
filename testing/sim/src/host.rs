//! One node's machine: its clocks, and whether its program runs.

use std::sync::Arc;
use std::time::Duration;

use alibi_base::Stamp;
use alibi_directory::View;
use alibi_earth::NodeId;
use alibi_net::seam::Frame;
use alibi_records::snapshot::Delta;
use alibi_world::Place;

use crate::clock::Clock;
use crate::network::{Due, Network};
use crate::{clients, endpoints};

/// What reaches a program.
pub enum Input {
    Packet(Frame, Vec<u8>),
    /// A deadline may have come.
    Wake,
    Feed(Feed),
    Client(Box<clients::Input>),
    Endpoint(Box<endpoints::Input>),
}

/// The directory, as a quorum-confirmed read found it.
pub struct Feed {
    /// By the reader's clock.
    pub begun: Stamp,
    pub view: Arc<View>,
    /// What led to the view's snapshot.
    pub delta: Option<Arc<Delta>>,
}

pub struct Host {
    id: NodeId,
    pub clock: Clock,
    /// Where it truly is, if it is an anchor's or a client's.
    pub place: Place,
    /// No other boot of this node has the same number.
    pub boot: u32,
    /// Packets that were sent before this went to another machine with its address.
    pub addressed_since_ns: u64,
    /// Counts its program's starts, so that nothing meant for one run reaches the next.
    pub run: u32,
    pub state: State,
    /// The earliest wake-up that is queued.
    wake_ns: u64,
}

pub enum State {
    Down,
    Running,
    /// With all that has come for it meanwhile.
    Paused(Vec<Input>),
}

impl Host {
    pub fn new(id: NodeId, clock: Clock, place: Place) -> Self {
        Self { id, clock, place, boot: 0, addressed_since_ns: 0, run: 0, state: State::Down, wake_ns: u64::MAX }
    }

    pub fn start(&mut self) {
        (self.run, self.state, self.wake_ns) = (self.run + 1, State::Running, u64::MAX);
    }

    pub fn is_running(&self) -> bool {
        matches!(self.state, State::Running)
    }

    pub fn now(&self, network: &Network) -> Stamp {
        self.clock.read(network.queue.now_ns)
    }

    pub fn later(&self, wait: Duration, input: Input, network: &mut Network) {
        network.queue.after(wait, Due::Input { node: self.id, run: self.run, input });
    }

    /// Has the program woken at a deadline, or sooner. Most deadlines are put off, and those cost nothing.
    pub fn wake_by(&mut self, due: Stamp, network: &mut Network) {
        let due_ns = self.clock.when(due).max(network.queue.now_ns + 1);
        if due_ns < self.wake_ns || self.wake_ns <= network.queue.now_ns {
            self.wake_ns = due_ns;
            network.queue.at(due_ns, Due::Input { node: self.id, run: self.run, input: Input::Wake });
        }
    }

    /// Whether a wake-up is the one that it waits for, and not one that an earlier deadline replaced.
    pub fn awaits(&self, now_ns: u64) -> bool {
        self.wake_ns == now_ns
    }
}
