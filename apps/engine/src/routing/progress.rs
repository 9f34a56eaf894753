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
use crate::routing::chooser::{Choice, Chooser, Ending};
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
    /// Whether any relay answered promptly, the last time that no circuit did.
    pub kept_her_link: bool,
    /// Her challenges while a route is drawn. The first is to its entry.
    hails: Vec<Scouted>,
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
        self.spent.extend(std::mem::take(&mut self.hails).iter().map(|hail| hail.nonce));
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
            _ => &mut self.hails[..],
        };
        for Scouted { relay, nonce, sent, .. } in challenges.iter_mut().filter(|challenge| challenge.sent.is_none()) {
            let bytes = Challenge { node: relay.key, nonce: *nonce }.encode();
            out(Outgoing { to: relay.address, bytes: &bytes, tag: 0, purpose: Purpose::Survey });
            *sent = Some(now);
        }
    }

    /// Challenges the entry of the route that is drawn, which is about to see her address anyway. If that is silent, it is
    /// challenged again beside a few others, whose answers would show that the fault is its own.
    pub fn hail(&mut self, link: Link, no_queue: Duration, turn: &mut Turn) {
        let Activity::Drawn { choice: Choice { entry, .. }, .. } = self.activity else { return };
        let patience = 2 * self.usual_time(entry, link, no_queue);
        let others = match (&self.hails[..], &mut self.chooser) {
            ([], _) => Vec::new(),
            ([Scouted { sent: Some(sent), answered: false, .. }], Some(chooser)) if turn.reached(*sent + patience) => {
                chooser.witnesses()
            }
            _ => return,
        };
        for relay in [entry].into_iter().chain(others.into_iter().filter(|other| *other != entry)) {
            let nonce = turn.shared.random.random();
            turn.open(LinkId(nonce), link, relay);
            self.hails.push(Scouted { relay, nonce, sent: None, answered: false });
        }
        turn.after(patience);
    }

    /// Whether the entry of the route that is drawn has left a hail unanswered.
    pub fn is_entry_silent(&self) -> bool {
        self.hails.len() > 1 && self.hails.iter().all(|hail| hail.relay != self.hails[0].relay || !hail.answered)
    }

    /// About that of the relay's quickest answer, or else that of one from halfway along the route that is drawn.
    fn usual_time(&self, relay: Peer, link: Link, no_queue: Duration) -> Duration {
        let Activity::Drawn { choice, .. } = &self.activity else { return Duration::ZERO };
        let least = self.chooser.as_ref().and_then(|chooser| chooser.least_ping(&relay.key));
        least.map_or(choice.predicted_rtt() / 2, |least| least + no_queue) * link.first_rtts()
    }

    /// Returns whether this answers a hail in its usual time.
    pub fn hail_answered(&mut self, datagram: &[u8], link: Link, no_queue: Duration, now: Stamp) -> bool {
        let nonce = Answer::decode(datagram).map(|answer| answer.nonce);
        let Some(hail) = self.hails.iter_mut().find(|hail| Some(hail.nonce) == nonce) else { return false };
        hail.answered = true;
        let Scouted { relay, sent, .. } = *hail;
        sent.is_some_and(|sent| now < sent + self.usual_time(relay, link, no_queue))
    }

    /// Gives up the route that is drawn, as if its circuit had been built and its entry had not answered.
    pub fn give_up_entry(&mut self, now: Stamp) -> Option<Activity> {
        let (Activity::Drawn { hops, choice }, Some(chooser)) = (&self.activity, &mut self.chooser) else {
            return None;
        };
        chooser.suspects.note(hops, 0, now);
        chooser.ended(now, choice, Ending::Broken { hop: Some(0) });
        Some(Activity::Free)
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
