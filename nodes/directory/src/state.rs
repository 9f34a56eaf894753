//! The state that the replicas agree on, and the commands that change it.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use alibi_base::{Hash, Peer, PublicKey, codec};
use alibi_records::registration::Standing;
use alibi_records::roster::{Member, Role};
use alibi_records::snapshot::Delta;
use alibi_replica::{Files, Machine};
use serde::{Deserialize, Serialize};

use crate::calls::Feed;
use crate::history::History;
use crate::listing::{Application, Listing};
use crate::memory::Memory;
use crate::view::Event;
use crate::{Finding, Learned, Recalled, View};

const FORMAT: u8 = 2;
/// The same without the memory of anchors' timings.
const FIRST_FORMAT: u8 = 1;
/// A follower that has missed more events than this gets the whole view.
const RECENT_EVENTS: usize = 256;

pub struct State {
    pub view: View,
    pub listing: Listing,
    memory: Memory,
    pub history: History,
    /// Whether the founding members were enrolled.
    pub founded: bool,
    /// The events that led to the view, the newest last.
    recent: VecDeque<Event>,
}

#[derive(Serialize, Deserialize)]
pub enum Command {
    /// Enrols the first members, once.
    Found(Vec<Member>),
    Roster {
        enrolled: Vec<Member>,
        removed: Vec<PublicKey>,
    },
    Redeem {
        invitation: PublicKey,
        client: PublicKey,
    },
    Register(Vec<Application>),
    Report(Vec<Finding>),
    /// Signed by the leader. It counts only if it follows the newest snapshot.
    Publish(Box<Delta>),
    Remember {
        anchor: PublicKey,
        learned: Learned,
    },
}

impl Machine for State {
    type Config = ();
    type Command = Command;
    /// The applicants' standings, for [`Command::Register`].
    type Outcome = Vec<Option<Standing>>;

    fn open((): &(), saved: Option<&[u8]>, files: Files) -> io::Result<Self> {
        let ((view, listing, founded), memory) = match saved {
            None => Default::default(),
            Some([FORMAT, state @ ..]) => codec::decode(state).map_err(io::Error::other)?,
            Some([FIRST_FORMAT, state @ ..]) => (codec::decode(state).map_err(io::Error::other)?, Memory::default()),
            Some(_) => return Err(io::Error::other(format!("the directory's state is not in format {FORMAT}"))),
        };
        Ok(Self { view, listing, memory, founded, history: History(files), recent: VecDeque::new() })
    }

    fn apply(&mut self, command: Command) -> io::Result<Self::Outcome> {
        match command {
            Command::Found(enrolled) if !self.founded => {
                self.founded = true;
                self.record(Event::Roster { enrolled, removed: Vec::new() });
            }
            Command::Found(_) => {}
            Command::Roster { enrolled, removed } => {
                self.forget_timings(&enrolled, &removed);
                removed.iter().filter(|key| self.view.roster.is_node(key)).for_each(|key| self.listing.forget(*key));
                enrolled.iter().for_each(|member| self.listing.enrolled(member));
                self.record(Event::Roster { enrolled, removed });
            }
            Command::Redeem { invitation, client } => self.redeem(invitation, client),
            Command::Register(applications) => {
                return Ok(applications.into_iter().map(|one| self.listing.register(one, &self.view.roster)).collect());
            }
            Command::Report(findings) => findings.into_iter().for_each(|finding| self.listing.note(finding)),
            Command::Publish(delta) => self.publish(Arc::from(delta))?,
            // One that is unlisted may not be at its surveyed place.
            Command::Remember { anchor, learned } if self.listing.lists(&anchor, &self.view.roster) => {
                self.memory.learn(anchor, learned);
            }
            Command::Remember { .. } => {}
        }
        Ok(Vec::new())
    }

    fn save(&self) -> Vec<u8> {
        codec::encode(&(FORMAT, &self.view, &self.listing, self.founded, &self.memory))
    }
}

impl State {
    /// A survey starts an anchor's timings afresh. If it only confirms the old place, anchors that are unlisted keep
    /// their times to it, which may be all that shows that they have moved.
    fn forget_timings(&mut self, enrolled: &[Member], removed: &[PublicKey]) {
        let roster = &self.view.roster;
        let surveys = enrolled.iter().map(|member| (&member.key, member.role.surveyed()));
        for (key, place) in surveys.chain(removed.iter().map(|key| (key, None))) {
            if let Some(before) = roster.surveyed(key) {
                self.memory.forget(key, |other| place == Some(before) && !self.listing.lists(other, roster));
            }
        }
    }

    pub fn recall(&self, anchor: &PublicKey) -> Recalled {
        let witness = |(&key, &rtt_us)| Some((Peer { key, address: self.listing.last_run(&key)?.0 }, rtt_us));
        Recalled {
            epoch: self.memory.epoch(),
            rtts_us: self.memory.of(anchor).filter_map(witness).collect(),
            last_run: self.listing.last_run(anchor).map(|(_, run)| run),
        }
    }

    fn redeem(&mut self, invitation: PublicKey, client: PublicKey) {
        let roster = &self.view.roster;
        if let (Some(Member { role: Role::Invitation, name, .. }), None) =
            (roster.get(&invitation), roster.get(&client))
        {
            let member = Member { key: client, name: name.clone(), role: Role::Client };
            self.record(Event::Roster { enrolled: vec![member], removed: vec![invitation] });
        }
    }

    fn publish(&mut self, delta: Arc<Delta>) -> io::Result<()> {
        if delta.head.head.previous != self.view.head.map_or(Hash::ZERO, |signed| signed.head.hash()) {
            return Ok(());
        }
        self.record(Event::Snapshot(delta.clone()));
        self.history.append(&delta, &self.view.anchors)
    }

    fn record(&mut self, event: Event) {
        self.view.apply(&event);
        if self.recent.len() == RECENT_EVENTS {
            self.recent.pop_front();
        }
        self.recent.push_back(event);
    }

    /// What brings a follower from a position to the present.
    pub fn feed(&self, after: u64, with_people: bool) -> Feed {
        let missed = self.view.position.checked_sub(after).filter(|_| after > 0);
        match missed.and_then(|missed| self.recent.len().checked_sub(usize::try_from(missed).ok()?)) {
            Some(seen) if with_people => Feed::Events(self.recent.range(seen..).cloned().collect()),
            Some(seen) => Feed::Events(self.recent.range(seen..).map(Event::without_people).collect()),
            None if with_people => Feed::Whole(Box::new(self.view.clone())),
            None => Feed::Whole(Box::new(self.view.without_people())),
        }
    }
}
