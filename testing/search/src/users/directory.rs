//! The directory's users. No confirmed read may show an older snapshot, another under a known number, or an undone order.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use alibi_base::{Identity, Peer};
use alibi_directory::calls::{Feed, Follow};
use alibi_net::udp::{Inbox, Outbox, Socket};
use alibi_onion::NodeKeys;
use alibi_records::registration::{Descriptor, Endorsement, Registrar};
use alibi_records::snapshot::CircuitKey;
use alibi_rpc::Node;
use anyhow::{bail, ensure};
use rand::prelude::*;

use super::{CALL_TIME, User, any_of, caller, network};
use crate::hosts::Role;
use crate::operator::session;
use crate::record::{RECORD, count, promise};

/// Reads one replica as a bureau does for a lease, with none of a follower's own memory.
pub struct Reader {
    node: Node,
    replicas: BTreeSet<Peer>,
}

impl Reader {
    pub fn new() -> Self {
        Self { node: caller(&Role::Endpoint.issued(1)), replicas: BTreeSet::new() }
    }
}

impl User for Reader {
    const JOB: &str = "reads of the directory";
    const LONGEST_REST: Duration = Duration::from_millis(400);

    async fn work(&mut self) -> anyhow::Result<()> {
        let newest = RECORD.lock().snapshots.keys().next_back().copied().unwrap_or(0);
        let (ordered, peer) =
            (RECORD.lock().enrolled.clone(), any_of(&mut self.replicas, network().directory_peers())?);
        let follow = Follow { after: u64::MAX, wait: false, bookmark: Default::default(), mark: Default::default() };
        let (feed, _) = self.node.call(peer, &follow, CALL_TIME).await??;
        let (Feed::Whole(view), at) = (feed, peer.address) else { bail!("the view is not whole") };
        promise!(view.number() >= newest, "{at} showed snapshot {} after {newest} was confirmed", view.number());
        if let Some(id) = view.snapshot() {
            let known = RECORD.lock().snapshots.insert(id.number, id);
            promise!(known.is_none_or(|known| known == id), "{at} showed a second snapshot {}", id.number);
            known.is_none().then(|| count("snapshots"));
        }
        for (name, is_enrolled) in ordered {
            let stands = RECORD.lock().enrolled.get(&name) == Some(&is_enrolled);
            let is_listed = view.roster.members().any(|member| member.name == name);
            promise!(!stands || is_listed == is_enrolled, "{at} has undone the last order on {name}");
        }
        Ok(())
    }
}

/// Enrols editors and revokes them, from the operator's folder.
#[derive(Default)]
pub struct Clerk {
    named: u64,
}

impl User for Clerk {
    const JOB: &str = "orders";
    const LONGEST_REST: Duration = Duration::from_secs(3);

    async fn work(&mut self) -> anyhow::Result<()> {
        let enrolled = RECORD.lock().enrolled.clone().into_iter().filter_map(|(name, is)| is.then_some(name));
        if let Some(name) = enrolled.choose(&mut rand::rng()).filter(|_| rand::random()) {
            RECORD.lock().enrolled.remove(&name);
            session().revoke(&name).await?;
            RECORD.lock().enrolled.insert(name, false);
        } else {
            self.named += 1;
            let name = format!("editor-{}", self.named);
            session().add_editor(&name, None, Path::new(&name)).await?;
            RECORD.lock().enrolled.insert(name, true);
        }
        Ok(())
    }
}

/// Registers as a relay that keeps restarting would, so that new snapshots follow.
pub struct Volunteer {
    identity: Identity,
    socket: Socket,
    inbox: Inbox,
}

impl Volunteer {
    pub fn new() -> Self {
        let socket = Socket::bind(([0; 4], 0).into()).expect("a port is free");
        Self { identity: Identity::generate(), socket, inbox: Inbox::default() }
    }
}

impl User for Volunteer {
    const JOB: &str = "registrations";
    const LONGEST_REST: Duration = Duration::from_secs(3);

    async fn work(&mut self) -> anyhow::Result<()> {
        let Self { identity, socket, inbox } = self;
        let circuit_key = CircuitKey(NodeKeys::new(identity, &mut rand::rng()).circuit_key());
        let (port, endorsement) = (socket.local_addr().port(), Endorsement::new(identity, &identity.public()));
        let descriptor =
            Descriptor { port, ipv6: None, circuit_key, claimed: "50,8".parse()?, capacity: 1000, endorsement };
        let mut registrar = Registrar::new(&network(), identity.clone(), descriptor, &mut rand::rng());
        let (mut requests, mut outbox) = (registrar.poll(registrar.deadline()), Outbox::default());
        while registrar.standing().is_none() {
            requests.drain(..).for_each(|(to, request)| outbox.push(to, None, 0, &request));
            socket.send(&mut outbox);
            ensure!(socket.receive(inbox, Some(CALL_TIME))?, "no replica answers");
            for answer in inbox.datagrams() {
                requests.extend(
                    registrar.handle(answer.peer, answer.bytes, alibi_net::clock::now()).map(|it| (answer.peer, it)),
                );
            }
        }
        Ok(())
    }
}
