//! Asking volunteers for an instance, once relays answer and one that she knows does not.
//!
//! Only volunteers that have answered the roll call are asked, so nobody new sees her address. A volunteer cannot make
//! up a sign, but it can keep an old one, for a host that was stolen and revoked since. So she heeds none from before the
//! newest snapshot that she has used, or from before her invitation. If she has used none, the newest among several
//! volunteers' signs stands in for it.
//!
//! A sign is good for one payload-free circuit. Her contacts, snapshot and lease then come from its instance as ever.

use std::time::Duration;

use alibi_base::{Peer, Stamp};
use alibi_onion::survey::sign::{Answer, Question};
use alibi_onion::{Outgoing, Purpose};
use alibi_protocol::{Bureau, signpost};

use crate::turn::Turn;

const ASKED_AT_ONCE: usize = 4;
/// More than her contacts have of one owner.
const SEVERAL: usize = 3;
const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Directions {
    guides: Vec<Guide>,
    rounds: u32,
    next_at: Stamp,
    /// The newest snapshot among the first several signs.
    newest_shown: Option<u64>,
}

struct Guide {
    relay: Peer,
    nonce: u64,
    /// The last in which it was asked.
    round: u32,
    step: Step,
    /// That of its latest true sign.
    snapshot: Option<u64>,
}

enum Step {
    Idle,
    Due,
    Asked,
    Answered(Vec<u8>),
    Names(Bureau),
}

impl Directions {
    /// Takes the volunteers that are there, each with its link's id. Returns an instance that she should dial now.
    pub fn advance(
        &mut self,
        present: &[(Peer, u64)],
        newest_used: u64,
        is_old: impl Fn(u64, &Bureau) -> bool,
        turn: &mut Turn,
    ) -> Option<Bureau> {
        self.check_answers(newest_used, turn);
        let floor = Some(newest_used).filter(|&number| number > 0).or(self.newest_shown);
        let found = self.guides.iter().find_map(|guide| match &guide.step {
            Step::Names(bureau) if guide.snapshot? >= floor? && !is_old(guide.snapshot?, bureau) => {
                Some(bureau.clone())
            }
            _ => None,
        });
        let is_spent = |guide: &&mut Guide| matches!(&guide.step, Step::Names(it) if Some(it) == found.as_ref());
        self.guides.iter_mut().filter(is_spent).for_each(|guide| guide.step = Step::Idle);
        if !present.is_empty() && turn.reached(self.next_at) {
            self.ask(present, turn);
        }
        found
    }

    fn check_answers(&mut self, newest_used: u64, turn: &mut Turn) {
        for guide in &mut self.guides {
            let Step::Answered(sign) = &guide.step else { continue };
            let read = signpost::read_bureau(sign, |after, head| {
                turn.shared.heads.follow(after, head).admit(head, newest_used).ok()
            });
            guide.snapshot = read.as_ref().map(|(number, _)| *number).or(guide.snapshot);
            guide.step = read.map_or(Step::Idle, |(_, bureau)| Step::Names(bureau));
        }
        let shown = self.guides.iter().filter_map(|guide| guide.snapshot);
        if self.newest_shown.is_none() && shown.clone().count() >= SEVERAL {
            self.newest_shown = shown.max();
        }
    }

    fn ask(&mut self, present: &[(Peer, u64)], turn: &mut Turn) {
        for &(relay, nonce) in present {
            if self.guides.iter().all(|guide| guide.relay.key != relay.key) {
                self.guides.push(Guide { relay, nonce, round: 0, step: Step::Idle, snapshot: None });
            }
        }
        self.next_at = turn.back_off(FIRST_WAIT, self.rounds, LONGEST_WAIT);
        self.rounds += 1;
        self.guides.sort_by_key(|guide| guide.round);
        self.guides.iter_mut().take(ASKED_AT_ONCE).for_each(|it| (it.round, it.step) = (self.rounds, Step::Due));
    }

    pub fn transmit(&mut self, out: &mut impl FnMut(Outgoing<'_>)) {
        for guide in self.guides.iter_mut().filter(|guide| matches!(guide.step, Step::Due)) {
            let bytes = &Question { relay: guide.relay.key, nonce: guide.nonce }.encode();
            out(Outgoing { to: guide.relay.address, bytes, tag: 0, purpose: Purpose::Survey });
            guide.step = Step::Asked;
        }
    }

    pub fn receive(&mut self, datagram: &[u8]) {
        if let Some(Answer { nonce, sign }) = Answer::decode(datagram)
            && let Some(guide) = self.guides.iter_mut().find(|it| it.nonce == nonce && matches!(it.step, Step::Asked))
        {
            guide.step = Step::Answered(sign.to_vec());
        }
    }
}
