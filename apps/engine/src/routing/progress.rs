//! How far a client has got toward its next circuit, and what it remembers of earlier goals.

use std::time::Duration;

use alibi_base::{Hash, Peer, Stamp};
use alibi_onion::survey::{Answer, Challenge};
use alibi_onion::{LinkId, Outgoing, Purpose};
use alibi_protocol::advice::{Goal, Request};
use alibi_records::receipts::Link;
use alibi_records::snapshot::Entry;
use rand::{CryptoRng, Rng};

use super::memories::Memories;
use crate::Refusal;
use crate::routing::chooser::{Choice, Chooser};
use crate::slot::Slot;
use crate::turn::{Action, Turn, micros};

#[derive(Default)]
pub enum Activity {
    /// The chooser's next step is due.
    #[default]
    Free,
    Until(Stamp),
    Asking {
        request: Box<Request>,
        nonce: u32,
        asks: u8,
        until: Stamp,
    },
    Scouting {
        challenges: Vec<Scouted>,
        until: Stamp,
    },
    /// Waiting for the endpoint's entry.
    Drawn {
        hops: Vec<Entry>,
        choice: Choice,
    },
    /// A circuit is `Trying`.
    Built,
}

/// A client builds one circuit from memory alone, before any lease has told her whether her endpoint's key still holds.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
pub enum HeadStart {
    #[default]
    Unused,
    /// She has it again after each rest.
    Rested,
    Taken(LinkId),
}

pub struct Scouted {
    pub relay: Peer,
    pub nonce: u64,
    pub sent: Option<Stamp>,
    pub answered: bool,
}

#[derive(Default)]
pub struct Progress {
    pub chooser: Option<Box<Chooser>>,
    /// Under which its memory is kept.
    name: Option<Hash>,
    pub activity: Activity,
    pub memories: Memories,
    /// The endpoint has asked for no request before this.
    pub ask_at: Stamp,
    /// When the request that awaits its answer first left.
    pub asked_at: Option<Stamp>,
    /// Holds until a circuit is drawn.
    pub refusal: Option<Refusal>,
    pub head_start: HeadStart,
    /// Whether a circuit has passed since her destination was last kept.
    pub has_arrived: bool,
    /// The challenge to the entry of the route that is drawn, if she has sent one.
    hail: Option<Scouted>,
    /// The nonces of scouting that is over.
    spent: Vec<u64>,
}

impl Progress {
    pub fn new(memories: Memories) -> Self {
        Self { memories, ..Self::default() }
    }

    /// Takes up a goal, with the guards and plan that were kept for it.
    pub fn pursue(&mut self, goal: Goal, random: &mut impl CryptoRng) {
        let (name, memory) = self.memories.take(&goal);
        (self.name, self.chooser) = (Some(name), Some(Box::new(Chooser::new(goal, memory, random))));
    }

    /// Tells the driver of the challenges whose answers it need no longer pass on.
    pub fn release_challenges(&mut self, turn: &mut Turn) {
        self.spent.drain(..).for_each(|nonce| turn.forget(LinkId(nonce)));
    }

    /// Drops the goal. The caller has stopped its circuit.
    pub fn restart(&mut self) {
        self.enter(Activity::Free);
        if let Some((name, chooser)) = self.name.zip(self.chooser.take()) {
            self.memories.put(name, chooser.memory().clone());
        }
        self.refusal = None;
    }

    pub fn enter(&mut self, activity: Activity) {
        self.spent.extend(self.hail.take().map(|hail| hail.nonce));
        if let Activity::Scouting { challenges, .. } = std::mem::replace(&mut self.activity, activity) {
            self.spent.extend(challenges.iter().map(|challenge| challenge.nonce));
        }
    }

    pub fn chooser(&mut self) -> Option<&mut Chooser> {
        self.chooser.as_deref_mut()
    }

    pub fn goal(&self) -> Option<&Goal> {
        self.chooser.as_deref().map(Chooser::goal)
    }

    /// The relays of a circuit that waits to be built.
    pub fn drawn(&self) -> &[Entry] {
        if let Activity::Drawn { hops, .. } = &self.activity { &hops[..] } else { &[] }
    }

    /// Lets a request whose circuit is gone be made again at once.
    pub fn rerouted(&mut self) {
        self.ask_anew(Stamp::default());
    }

    /// Has the request be made again at this time, with no try counted against it.
    pub fn ask_anew(&mut self, at: Stamp) {
        if let Activity::Asking { asks, until, .. } = &mut self.activity {
            (*asks, *until) = (0, at);
        }
    }

    pub fn awaits(&self, nonce: u32) -> bool {
        matches!(self.activity, Activity::Asking { nonce: ours, .. } if ours == nonce)
    }

    pub fn send_challenges(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        let challenges = match &mut self.activity {
            Activity::Scouting { challenges, .. } => &mut challenges[..],
            _ => self.hail.as_mut_slice(),
        };
        for Scouted { relay, nonce, sent, .. } in challenges.iter_mut().filter(|challenge| challenge.sent.is_none()) {
            let bytes = Challenge { node: relay.key, nonce: *nonce }.encode();
            out(Outgoing { to: relay.address, bytes: &bytes, tag: 0, purpose: Purpose::Survey });
            *sent = Some(now);
        }
    }

    /// Challenges the entry of the route that is drawn, once. It is about to see her address anyway.
    pub fn hail(&mut self, link: Link, turn: &mut Turn) {
        if let (Activity::Drawn { choice, .. }, None) = (&self.activity, &self.hail) {
            let (relay, nonce) = (choice.entry, turn.shared.random.random());
            turn.open(LinkId(nonce), link, relay);
            self.hail = Some(Scouted { relay, nonce, sent: None, answered: false });
        }
    }

    /// Whether this is that entry's answer, and has come about as soon as its quickest, or else as one from halfway along the
    /// route should.
    pub fn is_prompt_hail(&self, datagram: &[u8], link: Link, no_queue: Duration, now: Stamp) -> bool {
        let (Activity::Drawn { choice, .. }, Some(hail)) = (&self.activity, &self.hail) else { return false };
        let least = self.chooser.as_ref().and_then(|chooser| chooser.least_ping(&hail.relay.key));
        let usual = least.map_or(choice.predicted_rtt() / 2, |least| least + no_queue);
        Answer::decode(datagram).is_some_and(|answer| answer.nonce == hail.nonce)
            && hail.sent.is_some_and(|sent| now < sent + usual * link.first_rtts())
    }

    pub fn scout_answered(&mut self, datagram: &[u8], link: Link, now: Stamp) {
        if let (Activity::Scouting { challenges, .. }, Some(chooser)) = (&mut self.activity, &mut self.chooser)
            && let Some(answer) = Answer::decode(datagram)
            && let Some(challenge) = challenges.iter_mut().find(|challenge| challenge.nonce == answer.nonce)
            && let Some(sent) = challenge.sent
        {
            challenge.answered = true;
            chooser.scouted(challenge.relay.address, micros(now.at_most_since(sent) / link.first_rtts()));
        }
    }

    pub fn keep(&self, with_plan: bool, turn: &mut Turn) {
        let memory = self.chooser.as_ref().map(|chooser| chooser.memory());
        let guards = memory.filter(|_| !with_plan).map(|memory| memory.without_plan());
        let in_hand = self.name.zip(guards.as_ref().or(memory));
        turn.act(Action::Write(Slot::Choices, Some(self.memories.encode(in_hand))));
    }
}
