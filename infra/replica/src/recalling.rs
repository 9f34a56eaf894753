//! Telling a replica whose disk and settings are both from when it was alone that its group has grown.
//!
//! Such a replica knows no other, and would lead a group of its own. It cannot take a stranger's word, but it can take
//! its own: each member gets a *ticket* from every other, and shows it to one that does not answer. The holder then
//! counts as named in the settings, so that the [recovery rule](crate::recovery) does the rest.
//!
//! Several first replicas satisfy each other, so they take the holder's word on who has [outgrown](crate::outgrowing) them.
//!
//! A ticket is void on a disk that has recorded its holder's removal, or that is of a later restore.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, Peer, PublicKey, Signature, codec, files};
use alibi_rpc::{Call, Error, Node};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tokio::time::{interval, timeout};

use crate::member::Member;
use crate::raft::Members;
use crate::recovery::{ASK_TIMEOUT, Ask};
use crate::store::record;
use crate::{History, Phase, blocking, raft};

/// A replica that knows no other waits this long at its start, in which any that can reach it shows its ticket.
const LISTEN_FIRST: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(250);
const TICKET: &str = "alibi ticket";
const DOOR: &str = "alibi door";

/// A replica's word that another was in its group.
#[derive(Clone, Serialize, Deserialize)]
struct Ticket {
    holder: Peer,
    history: History,
    signature: Signature,
    /// The secret of a key with which to get through the handshake. It allows nothing but showing a ticket.
    door: [u8; 32],
}

/// A ticket, with its holder's history and committed members.
#[derive(Serialize, Deserialize)]
struct Show(Ticket, Option<(History, Members)>);

impl Call for Show {
    const NAME: &'static str = "replica.show-ticket";
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
struct GetTicket;

impl Call for GetTicket {
    const NAME: &'static str = "replica.get-ticket";
    type Reply = Option<Ticket>;
}

impl Member {
    pub fn serve_tickets(self: &Arc<Self>) {
        let members = |member: &Self, key: &PublicKey| member.roll.member(key).is_some();
        self.serve(members, async |member, holder, GetTicket| member.ticket_for(&holder));
        let (door, member) = (self.node.derive(DOOR).public(), self.clone());
        self.node.serve(
            move |key| *key == door,
            move |_, shown: Show| {
                member.honour(&shown);
                std::future::ready(())
            },
        );
    }

    fn ticket_for(&self, holder: &PublicKey) -> Option<Ticket> {
        let (holder, history) = (self.roll.member(holder)?, self.roll.history()?);
        let signature = self.node.derive(TICKET).sign(TICKET, &codec::encode(&(holder, history)));
        Some(Ticket { holder, history, signature, door: self.node.derive(DOOR).seed() })
    }

    fn honour(&self, Show(Ticket { holder, history, signature, .. }, present): &Show) {
        let is_valid =
            self.node.derive(TICKET).public().verifies(TICKET, &codec::encode(&(holder, history)), signature)
                && Some(*history) >= self.roll.history()
                && !self.state.has_departed(&holder.key);
        if is_valid && self.roll.has_other_voters() {
            present.iter().for_each(|(history, members)| self.meet(*history, members));
            self.roll.vouch_for(&[*holder]);
        } else if is_valid && self.roll.add_hint(*holder) {
            tracing::warn!(by = %holder.address, "this replica is called back to a group that has grown since its disk");
            self.recall();
        }
    }

    pub async fn listen_if_alone(&self) {
        let mut recalled = self.recalled.subscribe();
        if self.roll.everyone().is_empty() {
            let _ = timeout(LISTEN_FIRST, recalled.changed()).await;
        }
    }

    /// Gets a ticket from every other member, and shows it to each that does not answer.
    pub async fn recall_the_silent(&self) {
        let path = self.disk.tickets();
        let kept = blocking(move || record::read::<(Peer, Ticket)>(&path)).await;
        let mut tickets = BTreeMap::from_iter(kept.map(|(tickets, _)| tickets).unwrap_or_default());
        let (mut asking, mut asked, mut shown) = (BTreeSet::new(), FuturesUnordered::new(), FuturesUnordered::new());
        let (mut looks, mut heard, mut is_kept) = (interval(LOOK_EVERY), BTreeMap::new(), true);
        looks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = looks.tick() => {}
                Some(_) = shown.next() => continue,
                Some((peer, reply)) = asked.next() => {
                    asking.remove(&peer);
                    let Ok(Some(ticket)) = reply else { continue };
                    tickets.insert(peer, ticket);
                    is_kept = self.keep(&tickets).await;
                    continue;
                }
            }
            // No disk of a group that still has its founders is from before it grew.
            if self.state.members().log_id().is_none_or(|id| id == raft::log_id(0, 0)) {
                continue;
            }
            let (others, status) = (self.roll.others(), self.status());
            tickets.retain(|peer, _| others.contains(peer));
            is_kept = is_kept || self.keep(&tickets).await;
            // Followers do not call each other, so silence tells them nothing.
            let calls_all = status.phase != Phase::Following || !status.has_quorum;
            let before =
                std::mem::replace(&mut heard, others.iter().map(|it| (*it, self.node.heard_from(*it))).collect());
            for (peer, packets) in heard.iter().map(|(peer, packets)| (*peer, *packets)) {
                let ticket = tickets.get(&peer);
                if ticket.is_none_or(|it| Some(it.history) < status.history) && asking.insert(peer) {
                    asked.push(async move { (peer, self.node.call(peer, &GetTicket, ASK_TIMEOUT).await) });
                }
                let is_silent = packets == 0 || before.get(&peer) == Some(&packets);
                shown.extend(ticket.filter(|_| calls_all).cloned().map(|ticket| async move {
                    // Its packets may be only refusals, if its service lets strangers connect.
                    if is_silent || self.node.call(peer, &Ask, ASK_TIMEOUT).await.is_err() {
                        let present = self.roll.history().map(|history| (history, self.roll.committed(history)));
                        drop(show(peer, Show(ticket, present)).await);
                    }
                }));
            }
        }
    }

    /// Returns whether they were written.
    async fn keep(&self, tickets: &BTreeMap<Peer, Ticket>) -> bool {
        let (path, mut bytes) = (self.disk.tickets(), record::header());
        tickets.iter().for_each(|ticket| record::put(&mut bytes, &ticket));
        blocking(move || files::write_durably(&path, &bytes)).await.is_ok()
    }
}

/// Each try dials afresh, since a handshake that has met silence is slow to send again.
async fn show(peer: Peer, shown: Show) -> Result<(), Error> {
    let node = Node::caller(&Identity::from_seed(shown.0.door), peer.address);
    node.map_err(|why| Error::Unreachable(why.to_string()))?.call(peer, &shown, ASK_TIMEOUT).await
}
