//! Finding out whether a bootstrap circuit is worth trying, and through which volunteers.
//!
//! One that fails costs seconds and some fifty packets, and a challenge costs two. After a day away most of her
//! volunteers are gone, and only those that answer are tried. In an overloaded network they answer late, and clients
//! that went on dialling would keep it overloaded. A challenge shows her address, so none is sent while circuits open
//! in time. The first go one by one, each to the entry that she would try next.

mod directions;

use std::time::Duration;

use alibi_base::{Peer, PublicKey, Stamp};
use alibi_onion::survey::{Answer, Challenge};
use alibi_onion::{LinkId, Outgoing, Purpose};
use alibi_protocol::Bureau;
use alibi_records::receipts::Link;
use rand::Rng;

use self::directions::Directions;
use crate::turn::Turn;

/// How long circuits may try before the first call. The wait between calls doubles from it.
const FIRST_WAIT: Duration = Duration::from_millis(900);
const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// How many the first call is to, and the second if none has answered. The third is then to all the rest, and later ones to two.
const FIRST_CALLED: usize = 6;
/// If one link takes longer than this, there and back, a circuit's four will not open in time.
const PROMPT: Duration = Duration::from_millis(600);
/// From the first call until a dozen more have been called, and a circuit through one that answered has had time to open.
const FAIR_TRY: Duration = Duration::from_secs(2);
const SILENT_CALLS: u32 = 8;
/// The challenges to one relay whose answers are still taken.
const AWAITED: usize = 4;

#[derive(Default)]
pub struct RollCall {
    /// The one that was called longest ago comes first.
    roll: Vec<Called>,
    /// Whether it has all her volunteers, and not only those that she has [sounded](Self::sound).
    is_whole: bool,
    /// Whether it has become so since the latest answer. Circuits that were drawn before may pass relays that are gone.
    has_news: bool,
    calls: u32,
    /// The calls since any relay last answered.
    unanswered: u32,
    first_at: Option<Stamp>,
    next_at: Option<Stamp>,
    first_answer_at: Option<Stamp>,
    /// Whether a prompt answer has come since the call before the latest.
    prompt: [bool; 2],
    /// Whether a relay answered its first challenge promptly.
    pub was_quick: bool,
    /// Whether any answer has come that was not prompt.
    pub was_late: bool,
    /// How soon an answer is prompt, on its link.
    prompt_within: Duration,
    /// How soon a [sounding](Self::sound) should be answered, and how long the latest answer took.
    usual: Duration,
    latest: Option<Duration>,
    /// It was called from another network, and begins anew.
    pub is_outdated: bool,
    directions: Option<Box<Directions>>,
}

struct Called {
    relay: Peer,
    is_last_resort: bool,
    nonce: u64,
    due: bool,
    /// The nonces of its latest challenges, and when each left. Under one nonce, a late answer could pass for a prompt one.
    challenges: Vec<(u64, Option<Stamp>)>,
    answered: bool,
}

impl RollCall {
    /// Call it while no circuit is open. Each volunteer comes with whether it is a last resort.
    pub fn advance(&mut self, volunteers: impl Iterator<Item = (Peer, bool)>, link: Link, turn: &mut Turn) {
        if self.is_outdated {
            self.end(turn);
        }
        let next_at = *self.next_at.get_or_insert_with(|| turn.after(FIRST_WAIT));
        if !turn.reached(next_at) {
            return;
        }
        self.first_at.get_or_insert(turn.now);
        self.prompt_within = PROMPT * link.first_rtts();
        // A late answer has shown why no circuit opens, and more challenges would only lengthen that queue.
        let is_queued = self.is_answered() && !self.is_clear() && self.calls < AWAITED as u32;
        let is_first = !is_queued && !std::mem::replace(&mut self.is_whole, true);
        if is_first {
            self.has_news = true;
            let unknown = Vec::from_iter(volunteers.filter(|(relay, _)| self.roll.iter().all(|it| it.relay != *relay)));
            self.roll.splice(..0, unknown.into_iter().map(|(relay, is_last)| Called::new(relay, is_last, turn)));
        }
        let strangers = match self.calls {
            _ if is_first => FIRST_CALLED,
            _ if !self.is_whole => 0,
            1 if !self.is_answered() => FIRST_CALLED,
            2 if !self.is_answered() => {
                self.roll.iter().filter(|it| it.challenges.is_empty()).count().max(FIRST_CALLED)
            }
            _ => 2 - usize::from(self.is_answered()),
        };
        let is_desperate = self.calls > 0 && !self.is_answered();
        for (answered, count) in [(false, strangers), (true, 1)] {
            let is_wanted =
                |it: &&mut Called| it.answered == answered && (answered || is_desperate || !it.is_last_resort);
            self.roll.iter_mut().filter(is_wanted).take(count).for_each(|it| it.due = true);
        }
        self.roll.iter_mut().filter(|it| it.due).for_each(|it| it.challenge(link, turn));
        self.roll.sort_by_key(|called| called.due);
        self.next_at = Some(turn.back_off(FIRST_WAIT, self.calls, LONGEST_WAIT));
        self.unanswered += 1;
        (self.calls, self.prompt) = (self.calls + 1, [false, self.prompt[0]]);
    }

    /// Whether a circuit may still wait for [one relay's answer](Self::sound), and not for the next call.
    pub fn may_sound(&self) -> bool {
        self.calls == 0 && !self.is_answered()
    }

    /// Challenges one relay ahead of the first call. Only an answer `within` this time makes the way clear.
    pub fn sound(&mut self, relay: Peer, within: Duration, turn: &mut Turn) {
        let mut called = Called { due: true, ..Called::new(relay, false, turn) };
        called.challenge(Link::Udp, turn);
        self.roll.push(called);
        self.usual = within;
    }

    /// Asks those that have answered for [directions]. Returns an instance that she should dial now.
    pub fn find_bureau(
        &mut self,
        newest_used: u64,
        is_old: impl Fn(u64, &Bureau) -> bool,
        turn: &mut Turn,
    ) -> Option<Bureau> {
        let present = Vec::from_iter(self.roll.iter().filter(|it| it.answered).map(|it| (it.relay, it.nonce)));
        self.directions.get_or_insert_default().advance(&present, newest_used, is_old, turn)
    }

    /// Forgets who has answered.
    pub fn end(&mut self, turn: &mut Turn) {
        let roll = std::mem::take(self).roll;
        let nonces = roll.iter().flat_map(|it| it.challenges.iter().map(|(nonce, _)| *nonce).chain([it.nonce]));
        nonces.for_each(|nonce| turn.forget(LinkId(nonce)));
    }

    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        for called in self.roll.iter_mut().filter(|called| called.due) {
            let Some((nonce, sent)) = called.challenges.last_mut() else { continue };
            let bytes = Challenge { node: called.relay.key, nonce: *nonce }.encode();
            out(Outgoing { to: called.relay.address, bytes: &bytes, tag: 0, purpose: Purpose::Survey });
            (called.due, *sent) = (false, Some(now));
        }
        self.directions.iter_mut().for_each(|directions| directions.transmit(out));
    }

    /// Returns whether it is the first answer that any relay has given, or the first to the whole roll.
    pub fn receive(&mut self, datagram: &[u8], now: Stamp) -> bool {
        self.directions.iter_mut().for_each(|directions| directions.receive(datagram));
        let (nonce, was_silent) = (Answer::decode(datagram).map(|answer| answer.nonce), !self.is_answered());
        let mut is_first = false;
        for called in &mut self.roll {
            let Some((_, sent)) = called.challenges.iter_mut().rfind(|(ours, _)| Some(*ours) == nonce) else {
                continue;
            };
            let Some(took) = sent.take().map(|sent| now.at_least_since(sent)) else { continue };
            // A queue grows or drains. A link that is merely slow takes as long each time.
            let is_steady = self.latest.replace(took).is_some_and(|before| before.abs_diff(took) < took / 4);
            let is_prompt = took < self.usual || took < self.prompt_within && (is_steady || self.usual.is_zero());
            self.prompt[0] |= is_prompt;
            self.was_late |= !is_prompt;
            self.was_quick |= is_prompt && called.challenges.len() == 1;
            (called.answered, self.unanswered) = (true, 0);
            self.first_answer_at.get_or_insert(now);
            is_first |= std::mem::take(&mut self.has_news) || was_silent;
        }
        is_first
    }

    /// Has a relay answer again, since a circuit has failed at it.
    pub fn doubt(&mut self, relay: &PublicKey) {
        self.roll.iter_mut().filter(|called| called.relay.key == *relay).for_each(|called| called.answered = false);
    }

    /// Whether nothing suggests that the network is too slow for a circuit.
    pub fn is_clear(&self) -> bool {
        self.roll.is_empty() || self.prompt.contains(&true)
    }

    /// Whether answers come late, or have yet to come and still may.
    pub fn may_meet_queues(&self) -> bool {
        !self.is_clear() && self.unanswered < AWAITED as u32
    }

    /// Whether it has gone on for long enough that silence means anything.
    pub fn has_tried(&self, now: Stamp) -> bool {
        self.first_at.is_some_and(|at| at + FAIR_TRY <= now)
    }

    /// Whether those that answered have had time for a few rounds of [directions].
    pub fn has_had_directions(&self, turn: &mut Turn) -> bool {
        self.first_answer_at.is_some_and(|at| turn.reached(at + FAIR_TRY))
    }

    /// Whether all has been silent for so long that earlier answers say nothing of her link now.
    pub fn has_fallen_silent(&self) -> bool {
        self.unanswered > SILENT_CALLS
    }

    /// Whether the first answer has only just come, after a silence. It may be a late one, or her link may be back.
    pub fn may_be_back(&self, now: Stamp) -> bool {
        !self.was_quick && self.first_answer_at.is_some_and(|at| now < at + FAIR_TRY)
    }

    pub fn is_answered(&self) -> bool {
        self.roll.iter().any(|called| called.answered)
    }

    pub fn is_present(&self, relay: &PublicKey) -> bool {
        self.roll.iter().any(|called| called.relay.key == *relay && called.answered)
    }

    /// Whether it is on the roll, and has not answered.
    pub fn is_absent(&self, relay: &PublicKey) -> bool {
        self.roll.iter().any(|called| called.relay.key == *relay && !called.answered)
    }
}

impl Called {
    fn new(relay: Peer, is_last_resort: bool, turn: &mut Turn) -> Self {
        let nonce = turn.shared.random.random();
        Self { relay, is_last_resort, nonce, due: false, challenges: Vec::new(), answered: false }
    }

    /// Readies a challenge. By TCP all go by one connection, and so under one nonce.
    fn challenge(&mut self, link: Link, turn: &mut Turn) {
        let is_new = link == Link::Udp && !self.challenges.is_empty();
        let nonce = if is_new { turn.shared.random.random() } else { self.nonce };
        if self.challenges.len() == AWAITED
            && let (oldest, _) = self.challenges.remove(0)
            && oldest != self.nonce
        {
            turn.forget(LinkId(oldest));
        }
        self.challenges.push((nonce, None));
        turn.open(LinkId(nonce), link, self.relay);
    }
}
