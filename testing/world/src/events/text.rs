//! An event as a row of `events.csv`.

use foldhash::HashMap;

use super::{Action, Event, Hijack, Node, Which};
use crate::settings::LONGEST_S;
use crate::table::{Cells, Row, Tabular, flag};
use crate::{Place, Policy, World};

/// The arguments that each action takes.
const ARGUMENTS: &[(&str, &str)] = &[
    ("join leave confirm kill start pause resume wipe backup rollback power_loss corrupt", ""),
    ("move sneak twin travel", "lat lon"),
    ("displace", "lat lon ms"),
    ("sleep clone", "for_s lat lon"),
    ("delay", "ms"),
    ("congest", "share for_s"),
    ("hijack", "share for_s from to"),
    ("graze", "share for_s within_km from to"),
    ("rate", "factor"),
    ("policy", "never never_twice"),
    ("clock", "step_ms slew_ppm stop_ms"),
    ("slow_disk hurry", "ms for_s"),
    ("full_disk freeze", "for_s"),
    ("cut heal", "from one_way"),
];

impl Tabular for Event {
    const COLUMNS: &str = "at_s,action,target,args";
    const REQUIRED: usize = 3;
}

/// Finds a world's nodes by name.
pub(crate) struct Names<'a> {
    world: &'a World,
    nodes: HashMap<&'a str, Node>,
}

impl<'a> Names<'a> {
    pub fn new(world: &'a World) -> Self {
        let relays = world.relays.iter().enumerate().map(|(index, relay)| (&*relay.name, Node::Relay(index)));
        let endpoints = world.endpoints.iter().enumerate().map(|(index, end)| (&*end.name, Node::Endpoint(index)));
        let clients = world.clients.iter().enumerate().map(|(index, client)| (&*client.name, Node::Client(index)));
        Self { world, nodes: relays.chain(endpoints).chain(clients).collect() }
    }

    fn node(&self, name: &str) -> Result<Node, String> {
        let run = &self.world.settings.infrastructure;
        let number = |which: &str, count: usize| {
            let number = which.parse().ok().filter(|number| *number < count);
            number.ok_or_else(|| format!("there is no `{name}`: they are numbered from 0 to {}", count - 1))
        };
        let member = |which: &str, count: usize, led: bool| match which {
            "*" => Ok(Which::All),
            "leader" if led => Ok(Which::Leader),
            _ => number(which, count).map(Which::Number),
        };
        match name.split_once(':') {
            Some(("log", which)) => member(which, run.replicas, true).map(Node::Log),
            Some(("directory", which)) => member(which, run.replicas, true).map(Node::Directory),
            Some(("planner", which)) => member(which, run.planners, false).map(Node::Planner),
            Some(("witness", "*")) => Ok(Node::Witnesses),
            Some(("shard", which)) => number(which, run.shards).map(Node::Shard),
            Some((bureau, which)) => match self.nodes.get(bureau) {
                Some(&Node::Endpoint(endpoint)) => {
                    number(which, run.endpoint_instances).map(|it| Node::Instance(endpoint, it))
                }
                _ => Err(format!("no node is named `{name}`")),
            },
            _ => self.nodes.get(name).copied().ok_or_else(|| format!("no node is named `{name}`")),
        }
    }

    pub fn event(&self, row: &Row) -> Result<Event, String> {
        let at_s = row.needed("at_s", -LONGEST_S..=LONGEST_S)?;
        let action = row.text("action").ok_or("action is empty")?.to_ascii_lowercase();
        let known = ARGUMENTS.iter().find(|(actions, _)| actions.split(' ').any(|name| name == action));
        let (_, keys) = known.ok_or_else(|| format!("unknown action `{action}`"))?;
        let pairs = row.text("args").unwrap_or_default().split_whitespace();
        let args = Row(pairs.map(|pair| pair.split_once('=').unwrap_or((pair, "true"))).collect());
        if let Some((key, _)) = args.0.iter().find(|(key, _)| !keys.split_whitespace().any(|known| known == *key)) {
            let takes = if keys.is_empty() { "none" } else { keys };
            return Err(format!("`{action}` has no argument `{key}`; it takes {takes}"));
        }
        Ok(Event { at_s, action: self.action(&action, row.text("target").ok_or("target is empty")?, &args)? })
    }

    fn action(&self, action: &str, target: &str, args: &Row) -> Result<Action, String> {
        let wrong = |kind: &str| Err(format!("`{action}` applies to {kind}, and `{target}` is not one"));
        let node = || self.node(target);
        let relay = || match node()? {
            Node::Relay(relay) => Ok(relay),
            _ => wrong("a relay"),
        };
        let volunteer = || if self.world.relays[relay()?].landmark { wrong("a volunteer's relay") } else { relay() };
        let client = || match node()? {
            Node::Client(client) => Ok(client),
            _ => wrong("a client"),
        };
        let anchor = || match node()? {
            node @ Node::Endpoint(_) => Ok(node),
            node @ Node::Relay(relay) if self.world.relays[relay].landmark => Ok(node),
            _ => wrong("an endpoint or a landmark").map(Node::Relay),
        };
        let other = |key| args.text(key).map(|name| self.node(name)).transpose();
        let share = || args.needed("share", 0.0..=1.0);
        let for_s = || args.within("for_s", 0.0..=f64::MAX).map(|given| given.unwrap_or(LONGEST_S).min(LONGEST_S));
        let ms = || args.delay_ms("ms")?.ok_or_else(|| "ms is missing".to_owned());
        if matches!(action, "cut" | "heal")
            && [Some(node()?), other("from")?].iter().any(|it| matches!(it, Some(Node::Instance(..))))
        {
            return Err(format!("`{action}` applies to a whole endpoint, and not to one instance"));
        }
        let virtual_client = || match client()? {
            client if self.world.clients[client].is_virtual => Ok(client),
            _ => Err(format!("`{target}` states that her clock is steady; only a `virtual` client's stops or hurries")),
        };
        if args.text("stop_ms").is_some_and(|ms| ms != "0") {
            match node()? {
                Node::Client(_) => _ = virtual_client()?,
                Node::Endpoint(_) => {}
                _ => _ = relay()?,
            }
        }
        Ok(match action {
            "join" => Action::Join { relay: relay()? },
            "leave" => Action::Leave { relay: relay()? },
            "move" => Action::Move { relay: relay()?, to: args.place()? },
            "sneak" => Action::Sneak { relay: volunteer()?, to: args.place()? },
            "twin" => Action::Twin { relay: volunteer()?, at: args.place()? },
            "delay" => match node()? {
                node @ (Node::Relay(_) | Node::Endpoint(_)) => Action::Delay { node, ms: ms()? },
                _ => return Err(format!("`delay` applies to a relay or an endpoint, and `{target}` is not one")),
            },
            "congest" => Action::Congest { relay: relay()?, share: share()?, for_s: for_s()? },
            "hijack" | "graze" => Action::Hijack(Hijack {
                country: target.parse().map_err(|why| format!("{why}"))?,
                share: share()?,
                for_s: for_s()?,
                within_km: (action == "graze").then(|| args.needed("within_km", 0.0..=40_000.0)).transpose()?,
                from: other("from")?,
                to: other("to")?,
            }),
            "rate" => Action::Rate {
                client: (target != "*").then(client).transpose()?,
                factor: args.needed("factor", 0.0..=1e6)?,
            },
            "policy" => Action::Policy { client: client()?, policy: Policy::read(args)? },
            "travel" => Action::Travel { client: client()?, to: args.place()? },
            "confirm" => Action::Confirm { client: client()? },
            "displace" => {
                Action::Displace { node: anchor()?, to: args.place()?, ms: args.delay_ms("ms")?.unwrap_or(0.0) }
            }
            "clone" => Action::Clone { node: anchor()?, at: args.place()?, for_s: for_s()? },
            "sleep" => Action::Sleep {
                node: client().map(Node::Client).or_else(|_| anchor())?,
                for_s: args.needed("for_s", 0.0..=LONGEST_S)?,
                to: args.text("lat").or(args.text("lon")).map(|_| args.place()).transpose()?,
            },
            "clock" => Action::Clock {
                node: node()?,
                step_ms: args.within("step_ms", -1e13..=1e13)?.unwrap_or(0.0),
                slew_ppm: args.within("slew_ppm", -999_999.0..=1e6)?.unwrap_or(0.0),
                stop_ms: args.within("stop_ms", 0.0..=60_000.0)?.unwrap_or(0.0),
            },
            "hurry" => {
                Action::Hurry { client: virtual_client()?, ms: ms()?, for_s: args.needed("for_s", 0.0..=LONGEST_S)? }
            }
            "freeze" if target == "*" => Action::Freeze { for_s: args.needed("for_s", 0.0..=LONGEST_S)? },
            "freeze" => return Err("`freeze` applies to `*`; `pause` stops one node".into()),
            "kill" => Action::Kill(node()?),
            "start" => Action::Start(node()?),
            "pause" => Action::Pause(node()?),
            "resume" => Action::Resume(node()?),
            "wipe" => Action::Wipe(node()?),
            "backup" => Action::Backup(node()?),
            "rollback" => Action::Rollback(node()?),
            "power_loss" => Action::PowerLoss(node()?),
            "corrupt" => Action::Corrupt(node()?),
            "slow_disk" => Action::SlowDisk { node: node()?, ms: ms()?, for_s: for_s()? },
            "full_disk" => Action::FullDisk { node: node()?, for_s: for_s()? },
            "cut" => Action::Cut { node: node()?, from: other("from")?, one_way: flag(args, "one_way")? },
            "heal" => Action::Heal { node: node()?, from: other("from")? },
            _ => unreachable!("`{action}` is listed in ARGUMENTS and not parsed"),
        })
    }
}

impl Event {
    pub(crate) fn cells(&self, world: &World) -> Cells {
        let name = |node: &Node| world.name(*node);
        let relay = |index: &usize| world.name(Node::Relay(*index));
        let client = |index: &usize| world.name(Node::Client(*index));
        let place = |place: &Place| format!("lat={} lon={}", place.lat, place.lon);
        let other =
            |key: &str, node: &Option<Node>| node.map_or(String::new(), |node| format!(" {key}={}", name(&node)));
        let none = String::new;
        let (action, target, args) = match &self.action {
            Action::Join { relay: index } => ("join", relay(index), none()),
            Action::Leave { relay: index } => ("leave", relay(index), none()),
            Action::Move { relay: index, to } => ("move", relay(index), place(to)),
            Action::Sneak { relay: index, to } => ("sneak", relay(index), place(to)),
            Action::Twin { relay: index, at } => ("twin", relay(index), place(at)),
            Action::Delay { node, ms } => ("delay", name(node), format!("ms={ms}")),
            Action::Congest { relay: index, share, for_s } => {
                ("congest", relay(index), format!("share={share} for_s={for_s}"))
            }
            Action::Hijack(Hijack { country, share, for_s, within_km, from, to }) => {
                let (action, within) = within_km.map_or(("hijack", none()), |km| ("graze", format!(" within_km={km}")));
                let aim = other("from", from) + &other("to", to);
                (action, country.to_string(), format!("share={share} for_s={for_s}{within}{aim}"))
            }
            Action::Rate { client: index, factor } => {
                ("rate", index.as_ref().map_or("*".into(), client), format!("factor={factor}"))
            }
            Action::Policy { client: index, policy: Policy { never, never_twice } } => {
                let never = never.to_string().replace(' ', "+");
                ("policy", client(index), format!("never={never} never_twice={never_twice}"))
            }
            Action::Travel { client: index, to } => ("travel", client(index), place(to)),
            Action::Confirm { client: index } => ("confirm", client(index), none()),
            Action::Displace { node, to, ms } => ("displace", name(node), format!("{} ms={ms}", place(to))),
            Action::Clock { node, step_ms, slew_ppm, stop_ms } => {
                ("clock", name(node), format!("step_ms={step_ms} slew_ppm={slew_ppm} stop_ms={stop_ms}"))
            }
            Action::Hurry { client: index, ms, for_s } => ("hurry", client(index), format!("ms={ms} for_s={for_s}")),
            Action::Sleep { node, for_s, to } => {
                ("sleep", name(node), format!("for_s={for_s} {}", to.as_ref().map_or(none(), place)))
            }
            Action::Clone { node, at, for_s } => ("clone", name(node), format!("for_s={for_s} {}", place(at))),
            Action::Freeze { for_s } => ("freeze", "*".into(), format!("for_s={for_s}")),
            Action::Kill(node) => ("kill", name(node), none()),
            Action::Start(node) => ("start", name(node), none()),
            Action::Pause(node) => ("pause", name(node), none()),
            Action::Resume(node) => ("resume", name(node), none()),
            Action::Wipe(node) => ("wipe", name(node), none()),
            Action::Backup(node) => ("backup", name(node), none()),
            Action::Rollback(node) => ("rollback", name(node), none()),
            Action::PowerLoss(node) => ("power_loss", name(node), none()),
            Action::Corrupt(node) => ("corrupt", name(node), none()),
            Action::SlowDisk { node, ms, for_s } => ("slow_disk", name(node), format!("ms={ms} for_s={for_s}")),
            Action::FullDisk { node, for_s } => ("full_disk", name(node), format!("for_s={for_s}")),
            Action::Cut { node, from, one_way } => {
                ("cut", name(node), other("from", from) + if *one_way { " one_way=true" } else { "" })
            }
            Action::Heal { node, from } => ("heal", name(node), other("from", from)),
        };
        vec![self.at_s.to_string(), action.into(), target, args.trim().into()]
    }
}
