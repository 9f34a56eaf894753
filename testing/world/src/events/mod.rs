//! What goes wrong when.

mod text;

use serde::{Deserialize, Serialize};

pub(crate) use text::Names;

use crate::{Country, Place, Policy};

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// From the start of the scored time; negative in the warm-up.
    pub at_s: f64,
    pub action: Action,
}

/// An event's target. The numbers index the world's lists.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Node {
    Relay(usize),
    Endpoint(usize),
    /// One of an endpoint's processes.
    Instance(usize, usize),
    Client(usize),
    /// That replica of every shard; or shard 0's leader.
    Log(Which),
    /// Every replica of one of the log's shards.
    Shard(usize),
    Directory(Which),
    /// Never [`Which::Leader`].
    Planner(Which),
    /// All of them.
    Witnesses,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Which {
    Number(usize),
    All,
    /// Whoever leads then. A later `start`, `resume` or `heal` means that same process.
    Leader,
}

/// `relay` and `client` index the world's lists.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum Action {
    Join {
        relay: usize,
    },
    /// Vanishes without notice.
    Leave {
        relay: usize,
    },
    /// Restarts at a new place with its disk, and says so.
    Move {
        relay: usize,
        to: Place,
    },
    /// Is at a new place at once, says nothing, and keeps its keys, address and open circuits.
    Sneak {
        relay: usize,
        to: Place,
    },
    /// From now on also answers from a second place with the same keys. Each peer reaches the nearer.
    Twin {
        relay: usize,
        at: Place,
    },
    /// Sets the delay that is added to each packet that a relay or an endpoint sends.
    Delay {
        node: Node,
        ms: f64,
    },
    /// Other traffic takes this share of its capacity.
    Congest {
        relay: usize,
        share: f64,
        for_s: f64,
    },
    /// `hijack`, and `graze`, which aims it. [`crate::Links::hijacked`] says which links it takes.
    Hijack(Hijack),
    /// Sets the factor on the sending rate of one client, or of all.
    Rate {
        client: Option<usize>,
        factor: f64,
    },
    Policy {
        client: usize,
        policy: Policy,
    },
    /// Is at a new place with a new address, and its old position still configured.
    Travel {
        client: usize,
        to: Place,
    },
    /// The reporter names the place where she truly is as her town, and measures afresh.
    Confirm {
        client: usize,
    },
    /// An endpoint or landmark reboots at a new place, with its old position still listed.
    Displace {
        node: Node,
        to: Place,
        /// Added from then on to each packet that it sends.
        ms: f64,
    },
    /// Steps or slews its wall and monotonic clocks, as a time daemon can.
    Clock {
        node: Node,
        step_ms: f64,
        slew_ppm: f64,
        /// For this long its clocks stand still, as in a paused virtual machine.
        stop_ms: f64,
    },
    /// A virtual client's clocks gain `ms` over `for_s`, as a virtual machine's do to catch up. In no time, that is a leap.
    Hurry {
        client: usize,
        ms: f64,
        for_s: f64,
    },
    /// The machine of a client, a landmark or an endpoint is suspended, with its raw clock standing still. It may wake at
    /// another place, with the same address and its old position still configured.
    Sleep {
        node: Node,
        for_s: f64,
        to: Option<Place>,
    },
    /// A copy of a landmark's or an endpoint's disk boots at another place, and has its address for a while. The
    /// original hears nothing meanwhile, and then carries on.
    Clone {
        node: Node,
        at: Place,
        for_s: f64,
    },
    /// Every node and client is paused at once.
    Freeze {
        for_s: f64,
    },
    Kill(Node),
    Start(Node),
    Pause(Node),
    Resume(Node),
    /// Kill, then start on an empty data folder.
    Wipe(Node),
    /// Copy its data folder.
    Backup(Node),
    /// Kill, then start on the last backup.
    Rollback(Node),
    /// Kill, losing whatever it had not synced. It stays down until `start`.
    PowerLoss(Node),
    /// Kill, damage some bytes in its data folder, then start.
    Corrupt(Node),
    /// Each sync of its disk takes `ms` longer.
    SlowDisk {
        node: Node,
        ms: f64,
        for_s: f64,
    },
    /// Writes to its disk fail for lack of space.
    FullDisk {
        node: Node,
        for_s: f64,
    },
    /// Cuts it off from everyone, or from one node. With `one_way`, only what `node` sends is lost.
    Cut {
        node: Node,
        from: Option<Node>,
        one_way: bool,
    },
    /// Ends its cuts, or only that from one node.
    Heal {
        node: Node,
        from: Option<Node>,
    },
}

/// A share of the directed links among clients, relays and endpoints takes the shortest way through a country.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Hijack {
    pub country: Country,
    pub share: f64,
    pub for_s: f64,
    /// Makes it a graze: it takes only links that miss the country and get at most this much longer, and never
    /// both directions of one.
    pub within_km: Option<f64>,
    /// Takes only links from this node.
    pub from: Option<Node>,
    /// Takes only links to this node.
    pub to: Option<Node>,
}
