//! How long a cut keeps a call, on virtual time. Callers and connections are real, and the replicas only answer.

#[allow(dead_code, reason = "the tests of whole replicas use the rest")]
#[path = "../../tests/faults/network.rs"]
mod network;

use std::future::ready;
use std::net::SocketAddr;
use std::time::Duration;

use alibi_base::{Identity, Peer};
use alibi_rpc::{Call, Node};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use self::network::Links;
use crate::leadership::{Leadership, Watch};
use crate::{Group, Unavailable};

/// The most that a cut may cost. A connection takes longer than this to notice it.
const IN_TIME: Duration = Duration::from_secs(3);
const LEADER: usize = 0;

/// Is answered with the replica's number, by the leader alone if `to_leader`.
#[derive(Serialize, Deserialize)]
struct Ask {
    to_leader: bool,
}

impl Call for Ask {
    const NAME: &'static str = "test.ask";
    type Reply = Result<usize, Unavailable>;
}

struct Rig {
    links: Links,
    caller: Node,
    replicas: Vec<Node>,
    /// As they are reached through the links.
    members: Vec<Peer>,
    _leadership: watch::Sender<Leadership>,
}

impl Rig {
    async fn start() -> Self {
        // The paused clock leaps to the next timer even if a packet waits, so one is always due in a millisecond.
        tokio::spawn(async {
            loop {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        });
        let bind = || Node::bind(&Identity::generate(), SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let (links, replicas, mut members) = (Links::new(Duration::ZERO), vec![bind(), bind(), bind()], Vec::new());
        for Peer { key, address } in replicas.iter().map(Node::peer) {
            members.push(Peer { key, address: links.forward(address).await });
        }
        let leader = Some(members[LEADER]);
        let leadership =
            watch::Sender::new(Leadership { term: 1, leader, members_index: Some(0), members: members.clone() });
        for (number, replica) in replicas.iter().enumerate() {
            let answer = move |ask: Ask| match ask.to_leader && number != LEADER {
                true => Err(Unavailable::NotLeader(leader)),
                false => Ok(number),
            };
            let (fellows, leadership) = (members.clone(), leadership.subscribe());
            replica.serve(|_| true, move |_, ask| ready(answer(ask)));
            replica.serve_admitted(move |_, watch: Watch| watch.answer(leadership.clone()));
            replica.pass_on_among(move |key| fellows.iter().find(|fellow| fellow.key == *key).copied());
        }
        Self { links, caller: bind(), replicas, members, _leadership: leadership }
    }

    fn cut_caller(&self, replica: usize, outward: bool) {
        let (caller, replica) = (self.caller.peer().address, self.replicas[replica].peer().address);
        if outward { self.links.cut_link(caller, replica) } else { self.links.cut_link(replica, caller) }
    }

    fn heal(&self) {
        self.links.heal(self.caller.peer().address);
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_reaches_a_leader_that_is_cut_off_from_the_caller_within_three_seconds() {
    let (rig, write) = (Rig::start().await, Ask { to_leader: true });
    for ways in [&[true][..], &[false], &[true, false]] {
        // Either follower may be the one that is found first.
        for follower in [1, 2] {
            let group = Group::new(&rig.caller, &rig.members);
            assert_eq!(group.call(&write, 10 * IN_TIME).await, Ok(LEADER));
            for replica in [LEADER, follower] {
                ways.iter().for_each(|&outward| rig.cut_caller(replica, outward));
                assert_eq!(group.call(&write, IN_TIME).await, Ok(LEADER), "outward {ways:?}, replica {replica}");
            }
            rig.heal();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_leaves_a_replica_that_has_fallen_silent_within_three_seconds() {
    let (rig, read) = (Rig::start().await, Ask { to_leader: false });
    let group = Group::new(&rig.caller, &rig.members);
    for outward in [true, false] {
        for left in 0..3 {
            for member in &rig.members {
                while rig.caller.call(*member, &read, IN_TIME).await.is_err() {}
            }
            (0..3).filter(|&replica| replica != left).for_each(|replica| rig.cut_caller(replica, outward));
            assert_eq!(group.call_any(&read, IN_TIME).await, Ok(left), "outward {outward}");
            rig.heal();
        }
    }
}
