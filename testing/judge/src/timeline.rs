//! Where everyone truly is at any time, by the world's events.

use alibi_world::{Action, Node, Place, World};

/// A relay at some moment. A twin counts at its first place only.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RelayState {
    pub place: Place,
    pub added_delay_us: f64,
    running: bool,
    paused: bool,
    cut_off: bool,
}

impl RelayState {
    pub fn is_live(&self) -> bool {
        self.running && !self.paused && !self.cut_off
    }
}

/// A value's changes in order of time, the first from the beginning.
#[derive(Debug, Clone)]
pub(crate) struct History<T>(Vec<(f64, T)>);

impl<T: Copy> History<T> {
    fn new(first: T) -> Self {
        Self(vec![(f64::NEG_INFINITY, first)])
    }

    fn change(&mut self, at_s: f64, change: impl FnOnce(&mut T)) {
        let mut value = self.at(at_s);
        change(&mut value);
        self.0.push((at_s, value));
    }

    pub fn at(&self, at_s: f64) -> T {
        self.0[self.0.partition_point(|(since_s, _)| *since_s <= at_s) - 1].1
    }

    pub fn values(&self) -> impl Iterator<Item = T> {
        self.0.iter().map(|(_, value)| *value)
    }
}

pub(crate) struct Timeline {
    pub relays: Vec<History<RelayState>>,
    pub endpoints: Vec<History<Place>>,
    pub clients: Vec<History<Place>>,
}

impl Timeline {
    pub fn new(world: &World) -> Self {
        let relays = world.relays.iter().map(|relay| RelayState {
            place: relay.place,
            added_delay_us: relay.added_delay_ms * 1e3,
            running: relay.starts_up,
            paused: false,
            cut_off: false,
        });
        let mut timeline = Self {
            relays: relays.map(History::new).collect(),
            endpoints: world.endpoints.iter().map(|endpoint| History::new(endpoint.place)).collect(),
            clients: world.clients.iter().map(|client| History::new(client.place)).collect(),
        };
        world.events.iter().for_each(|event| timeline.apply(event.at_s, &event.action));
        timeline
    }

    fn apply(&mut self, at_s: f64, action: &Action) {
        use {Action::*, Node::Relay};
        let mut change = |relay: usize, change: &dyn Fn(&mut RelayState)| self.relays[relay].change(at_s, change);
        match *action {
            Join { relay } | Start(Relay(relay)) | Wipe(Relay(relay)) | Rollback(Relay(relay)) => {
                change(relay, &|state| state.running = true);
            }
            Leave { relay } | Kill(Relay(relay)) | PowerLoss(Relay(relay)) => {
                change(relay, &|state| (state.running, state.paused) = (false, false));
            }
            Move { relay, to } | Displace { node: Relay(relay), to, .. } => {
                change(relay, &|state| (state.running, state.place) = (true, to));
            }
            Sneak { relay, to } | Sleep { node: Relay(relay), to: Some(to), .. } => {
                change(relay, &|state| state.place = to)
            }
            Delay { node: Relay(relay), ms } => change(relay, &|state| state.added_delay_us = ms * 1e3),
            Pause(Relay(relay)) => change(relay, &|state| state.paused = true),
            Resume(Relay(relay)) => change(relay, &|state| state.paused = false),
            Cut { node: Relay(relay), from: None, .. } => change(relay, &|state| state.cut_off = true),
            Heal { node: Relay(relay), from: None } => change(relay, &|state| state.cut_off = false),
            Displace { node: Node::Endpoint(index), to, .. }
            | Sleep { node: Node::Endpoint(index), to: Some(to), .. } => {
                self.endpoints[index].change(at_s, |place| *place = to)
            }
            Travel { client, to } | Sleep { node: Node::Client(client), to: Some(to), .. } => {
                self.clients[client].change(at_s, |place| *place = to)
            }
            _ => {}
        }
    }
}
