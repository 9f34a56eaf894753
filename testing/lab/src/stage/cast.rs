//! Every node of a run, with its key, address and host. All hosts work out the same cast.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;

use alibi_base::{BadInput, Hash, Identity, Peer, PublicKey};
use alibi_earth::NodeId;
use alibi_world::{Action, Node, Place, Which, World};
use rayon::prelude::*;

use super::addresses::{Block, MOST_SERVERS, NODE_PORT};

/// The fewest that can spare one.
const WITNESSES: usize = 4;

/// What a member is. The numbers index the world's lists, or count within a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Relay(usize),
    Endpoint(usize),
    Client(usize),
    Directory(usize),
    Log {
        shard: usize,
        replica: usize,
    },
    Planner(usize),
    Witness(usize),
    /// One host's `lab run`, which acts as the operator and as an editor.
    Runner,
}

pub struct Member {
    pub part: Part,
    pub name: String,
    pub key: PublicKey,
    pub host: usize,
    pub place: Place,
    /// The address that it starts with, and one for each time that it travels.
    pub addresses: Vec<Ipv4Addr>,
}

/// How many hosts share a run, and how many of the first of them hold nothing but replicas.
#[derive(Debug, Clone, Copy)]
pub struct Spread {
    pub hosts: usize,
    pub replica_hosts: usize,
}

pub struct Cast {
    /// By node id: relays, clients, endpoints' instances, directory replicas, log replicas, planners, runners and witnesses.
    pub members: Vec<Member>,
    secret: Hash,
    instances: usize,
    replicas: usize,
    clients: Range<NodeId>,
    pub directory: Range<NodeId>,
    pub logs: Range<NodeId>,
    planners: Range<NodeId>,
    pub witnesses: Range<NodeId>,
}

impl Cast {
    /// Every key follows from `secret`.
    pub fn new(world: &World, secret: Hash, block: &Block, spread: Spread) -> Result<Self, BadInput> {
        let run = &world.settings.infrastructure;
        let (replicas, instances) = (run.replicas, run.endpoint_instances);
        let worker = |turn: usize| spread.replica_hosts + turn % (spread.hosts - spread.replica_hosts);
        let keeper = |turn: usize| turn % if spread.replica_hosts == 0 { spread.hosts } else { spread.replica_hosts };

        let mut members = Vec::new();
        let mut add = |count: usize, member: &dyn Fn(usize) -> (Part, String, Place, usize)| {
            let first = members.len() as NodeId;
            let unkeyed = |(part, name, place, host)| Member {
                part,
                name,
                key: PublicKey([0; 32]),
                host,
                place,
                addresses: Vec::new(),
            };
            members.extend((0..count).map(member).map(unkeyed));
            first..members.len() as NodeId
        };
        let (relays, endpoints) = (&world.relays, &world.endpoints);
        add(relays.len(), &|n| (Part::Relay(n), relays[n].name.clone(), relays[n].place, worker(n)));
        let clients = add(world.clients.len(), &|n| {
            (Part::Client(n), world.clients[n].name.clone(), world.clients[n].place, worker(n))
        });
        add(endpoints.len() * instances, &|n| {
            let (index, endpoint) = (n / instances, &endpoints[n / instances]);
            (Part::Endpoint(index), format!("{}-{}", endpoint.name, n % instances), endpoint.place, worker(n))
        });
        let directory =
            add(replicas, &|n| (Part::Directory(n), format!("directory-{n}"), world.data_centre(n), keeper(n)));
        let logs = add(run.shards * replicas, &|n| {
            let (shard, replica) = (n / replicas, n % replicas);
            let name = format!("log-{shard}-{replica}");
            (Part::Log { shard, replica }, name, world.data_centre(replica), keeper(replicas + n))
        });
        // They are dealt from the last host, since the first have the busiest endpoints.
        let from_last = |turn: usize| spread.hosts - 1 - turn % (spread.hosts - spread.replica_hosts);
        let planners =
            add(run.planners, &|n| (Part::Planner(n), format!("planner-{n}"), world.data_centre(n), from_last(n)));
        add(spread.hosts, &|n| (Part::Runner, format!("runner-{n}"), world.data_centre(0), n));
        let witnesses =
            add(WITNESSES, &|n| (Part::Witness(n), format!("witness-{n}"), world.data_centre(n), from_last(n)));

        let mut cast = Self { members, secret, instances, replicas, clients, directory, logs, planners, witnesses };
        cast.address(world, block)?;
        let keys: Vec<_> =
            (0..cast.members.len() as NodeId).into_par_iter().map(|id| cast.identity(id).public()).collect();
        cast.members.iter_mut().zip(keys).for_each(|(member, key)| member.key = key);
        Ok(cast)
    }

    fn address(&mut self, world: &World, block: &Block) -> Result<(), BadInput> {
        let (mut servers, mut clients) = (block.servers(), block.clients());
        let travellers = world.events.iter().filter_map(|event| match event.action {
            Action::Travel { client, .. } => Some(self.clients.start as usize + client),
            _ => None,
        });
        for id in (0..self.members.len()).chain(travellers) {
            let member = &mut self.members[id];
            let address = if matches!(member.part, Part::Client(_)) { clients.next() } else { servers.next() };
            let too_many = || BadInput(format!("the lab has addresses for {MOST_SERVERS} nodes and 8 million clients"));
            member.addresses.push(address.ok_or_else(too_many)?);
        }
        Ok(())
    }

    pub fn member(&self, id: NodeId) -> &Member {
        &self.members[id as usize]
    }

    pub fn on_host(&self, host: usize) -> impl Iterator<Item = (NodeId, &Member)> {
        (0..).zip(&self.members).filter(move |(_, member)| member.host == host)
    }

    pub fn relay(&self, index: usize) -> NodeId {
        index as NodeId
    }

    pub fn client(&self, index: usize) -> NodeId {
        self.clients.start + index as NodeId
    }

    /// The endpoint that a member belongs to, and which of its instances it is.
    pub fn instance(&self, id: NodeId) -> Option<(usize, usize)> {
        let Part::Endpoint(index) = self.member(id).part else { return None };
        Some((index, (id - self.clients.end) as usize % self.instances))
    }

    pub fn runner(&self, host: usize) -> NodeId {
        self.planners.end + host as NodeId
    }

    /// What the world calls this member alone: one instance is not its whole bureau.
    pub fn node(&self, id: NodeId) -> Option<Node> {
        self.instance(id).map(|(endpoint, instance)| Node::Instance(endpoint, instance)).or(self.member(id).part.node())
    }

    /// The members that an event's target may stand for. For a leader, these are all its group's replicas.
    pub fn named(&self, node: Node) -> Vec<NodeId> {
        let group = |ids: Range<NodeId>, size: usize, which| match which {
            Which::Number(number) => ids.skip(number).step_by(size).collect(),
            Which::All => ids.collect(),
            Which::Leader => ids.take(size).collect(),
        };
        match node {
            Node::Relay(index) => vec![self.relay(index)],
            Node::Client(index) => vec![self.client(index)],
            Node::Endpoint(index) => (self.clients.end..).skip(index * self.instances).take(self.instances).collect(),
            Node::Instance(index, instance) => vec![self.named(Node::Endpoint(index))[instance]],
            Node::Shard(shard) => self.logs.clone().skip(shard * self.replicas).take(self.replicas).collect(),
            Node::Directory(which) => group(self.directory.clone(), self.replicas, which),
            Node::Log(which) => group(self.logs.clone(), self.replicas, which),
            Node::Planner(which) => group(self.planners.clone(), self.planners.len(), which),
            Node::Witnesses => self.witnesses.clone().collect(),
        }
    }

    pub fn identity(&self, id: NodeId) -> Identity {
        self.shared_key(&format!("node {id}"))
    }

    /// A key that belongs to no one member: the operator's, a group's, or a relay operator's.
    pub fn shared_key(&self, name: &str) -> Identity {
        Identity::from_seed(Hash::of_parts(&[&self.secret.0, name.as_bytes()]).0)
    }
}

impl Member {
    pub fn at(&self, port: u16) -> SocketAddr {
        (self.addresses[0], port).into()
    }

    pub fn peer(&self) -> Peer {
        Peer { key: self.key, address: self.at(NODE_PORT) }
    }
}

impl Part {
    /// What the world calls it.
    pub fn node(self) -> Option<Node> {
        Some(match self {
            Self::Relay(index) => Node::Relay(index),
            Self::Endpoint(index) => Node::Endpoint(index),
            Self::Client(index) => Node::Client(index),
            Self::Directory(replica) => Node::Directory(Which::Number(replica)),
            Self::Log { replica, .. } => Node::Log(Which::Number(replica)),
            Self::Planner(number) => Node::Planner(Which::Number(number)),
            Self::Witness(_) => Node::Witnesses,
            Self::Runner => return None,
        })
    }

    /// Its role, as the report's costs and the node commands name it.
    pub fn role(self) -> &'static str {
        match self {
            Self::Relay(_) => "relay",
            Self::Endpoint(_) => "endpoint",
            Self::Client(_) => "client",
            Self::Directory(_) => "directory",
            Self::Log { .. } => "log",
            Self::Planner(_) => "planner",
            Self::Witness(_) => "witness",
            Self::Runner => "lab",
        }
    }

    pub fn is_replica(self) -> bool {
        matches!(self, Self::Directory(_) | Self::Log { .. })
    }
}
