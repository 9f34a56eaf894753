//! Claims that the log has not yet saved. Each is signed once.
//!
//! A client that sends on without waiting for its receipts gives each claim a time by which she is to be told of it. Claims
//! gather until a request can take their run, and the notice has the rest of that time to find a reply. For any other
//! client they leave as soon as no reply is outstanding.
//!
//! A log that is slow gets no more runs than one that is prompt. The endpoint answers a repeat by saying that it still has
//! the run, and she then waits longer. After runs have come to nothing, only each one that is saved lets a further one out.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alibi_base::{Identity, Stamp};
use alibi_onion::LinkId;
use alibi_proof::{Speed, Verdict};
use alibi_protocol::{Claims, Up};
use alibi_prover::{Sealed, SignedClaim, Timed};
use alibi_records::receipts::{Body, Claim, ClaimId, MAX_CLAIMS, NotSaved, RunId, Saved};

use super::rhythm::{Overlap, Rhythm};
use crate::congestion::traffic::Traffic;
use crate::routing::circuit::Circuit;
use crate::routing::schedule::{Ride, Window};
use crate::slot::{Kept, Slot};
use crate::turn::{Action, Turn, short_ms};

/// The unsaved claims at which payload is held back. Those of round trips in flight come on top.
pub const CAPACITY: usize = 4096;
/// A run that has waited this long is behind. A change of the log's leader takes less.
const BEHIND: Duration = Duration::from_secs(5);
/// How long after its reply she is to be told of a receipt that nobody waits for. A shorter time takes more packets, which
/// costs proofs wherever relays or processors are nearly full. See `journal/claims.md`.
const TOLD_WITHIN: Duration = Duration::from_millis(2_030);
/// The least and the most of that time for which claims gather. They are then on her disk.
const GATHER: [Duration; 2] = [Duration::from_millis(1_200), Duration::from_millis(1_600)];
/// The least of it that the endpoint gets, to have the run saved in a call that it shares.
const LEEWAY: Duration = Duration::from_millis(250);
/// A run and its notice each take a cell, so on a slow link an upload's claims gather while so many leave.
const CELLS_A_RUN: u32 = 100;
/// How long claims gather while keys wait for them, and fewer than so many runs are on their way.
const PROMPT: (Duration, usize) = (Duration::from_millis(50), 2);
/// In a crowd, a run may leave this much later, and she may be told this much later. So may one with an
/// Unproved round trip after any queue. See `journal/after-the-crowd.md`.
const THRIFT: [Duration; 2] = [Duration::from_secs(1), Duration::from_millis(1_200)];
/// The same for Unproved round trips and all-clears, which a full network gives everybody at once.
const THRIFT_IN_A_CROWD: [Duration; 2] = [GATHER[1], TOLD_WITHIN];
/// So many runs of Unproved round trips fit one cell, and count as one run.
const RUNS_A_CELL: usize = 6;
/// How long saving is expected to take, until it has been timed.
const FIRST_SAVING: Duration = Duration::from_millis(300);
/// The most runs that may await the log's answer at once, beside those that her claims would fill.
const WINDOW: usize = 8;
/// A run of several claims shows that nobody waits for it, so its repeat waits at least this much longer.
const SEVERAL: usize = 3;
const UNHURRIED: Duration = Duration::from_millis(500);
/// The first two repeats, for a lost cell and a dead circuit, come as soon as an answer is unusually late. Later ones wait longer by this.
const ANSWER_WAIT: Duration = Duration::from_millis(700);
const LONGEST_ANSWER_WAIT: Duration = Duration::from_secs(4);
/// The most that a slow log adds to the wait before a repeat.
const LONGEST_LAG: Duration = Duration::from_secs(8);

/// What the client knows of a claim, beside what it signs.
#[derive(Debug, Clone, Copy)]
pub struct Mark {
    pub id: ClaimId,
    pub tag: u64,
    /// Whether it was already counted as Unproved.
    pub counted: bool,
    pub cells: u32,
}

/// A claim that the log has saved. One from before a restart has no mark.
pub type Settled = (ClaimId, Option<Mark>, Verdict, Option<Speed>);

struct Draft {
    claims: Vec<Timed>,
    marks: Vec<Mark>,
    since: Stamp,
    /// The longest that one of its offers waited before it left.
    held: Duration,
}

/// An Unproved round trip is what an editor most needs to see, and the machine may not last.
fn is_urgent(marks: &[Mark]) -> bool {
    marks.iter().any(|mark| mark.counted)
}

struct Signed {
    claim: SignedClaim,
    marks: Vec<Mark>,
    /// Whether an earlier run of the program signed it.
    is_inherited: bool,
    /// Whether the log has turned it away for a cause of its own.
    is_refused: bool,
    /// When it was signed, unless an earlier run of the program did that, or the log has ever turned it away so.
    since: Option<Stamp>,
    /// `None` if neither it nor its notice may wait.
    leisure: Option<Leisure>,
    /// Until then it takes no cell of its own, however great her hurry.
    shares_until: Stamp,
    /// When it first left.
    left: Option<Stamp>,
}

/// When a run is to leave at the latest, and when she is to be told.
#[derive(Clone, Copy)]
struct Leisure {
    leaves_by: Stamp,
    told_by: Stamp,
}

impl Signed {
    fn new(claim: SignedClaim, marks: Vec<Mark>) -> Self {
        let (since, leisure, shares_until, left) = Default::default();
        Self { claim, marks, is_inherited: false, is_refused: false, since, leisure, shares_until, left }
    }

    fn is_urgent(&self) -> bool {
        is_urgent(&self.marks)
    }

    fn is_behind(&self, now: Stamp) -> bool {
        self.since.is_some_and(|since| since + BEHIND <= now)
    }
}

struct Flying {
    signed: Signed,
    via: LinkId,
    left: Stamp,
    /// How long it and its notice may wait for cells.
    lingering: Duration,
    until: Stamp,
    /// Whether the endpoint has said that it no longer has it.
    is_answered: bool,
    /// Whether it shares the cell of the run before it, and so takes no place in the window.
    is_sharing: bool,
}

pub struct Outbox {
    drafts: Vec<Draft>,
    queued: VecDeque<Signed>,
    flying: Vec<Flying>,
    /// The claims in all three.
    claims: usize,
    /// Attempts in a row that came to nothing.
    stalls: u32,
    /// When the latest of them was counted. Runs that had left by then met the same trouble.
    stalled_at: Stamp,
    /// When the latest runs with Unproved round trips were to leave.
    urged_at: Stamp,
    /// How many runs may be on their way, until it is past any limit again.
    window: usize,
    /// How much longer the endpoint is known to take than [`Self::saving`].
    lag: Duration,
    /// Until then the log is known to run, and not to keep up.
    slow_until: Stamp,
    /// Why the latest attempt came to nothing.
    trouble: NotSaved,
    /// The time from a run's leaving to its notice. It rises faster than it falls.
    saving: Option<Duration>,
    pub rhythm: Rhythm,
    /// Whether the log has refused her opening for its item's first day. It then never opens this session.
    pub is_before_first_day: bool,
}

/// What lets claims go early.
#[derive(Clone, Copy)]
pub struct Chance {
    /// No round trip is in flight or waiting.
    pub idle: bool,
    pub closing: bool,
    /// She has lately met a queue.
    pub is_thrifty: bool,
    pub ride: Ride,
    /// That of the circuit by which they would go.
    pub rtt: Duration,
    /// The keys of an upload's pieces wait for their receipts.
    pub keys_wait: bool,
    /// The time between two of its cells, if its pace holds them back.
    pub gap: Duration,
}

impl Outbox {
    pub fn new(kept: &Kept) -> Self {
        let runs = kept.iter().filter(|(slot, _)| matches!(slot, Slot::Run(_)));
        let restored = runs.filter_map(|(_, bytes)| SignedClaim::restore(bytes));
        let queued =
            VecDeque::from_iter(restored.map(|claim| Signed { is_inherited: true, ..Signed::new(claim, Vec::new()) }));
        Self {
            drafts: Vec::new(),
            claims: queued.iter().map(|signed| signed.claim.run().claims().len()).sum(),
            stalls: 0,
            stalled_at: Stamp::default(),
            urged_at: Stamp::default(),
            window: usize::MAX,
            lag: Duration::ZERO,
            slow_until: Stamp::default(),
            queued,
            flying: Vec::new(),
            saving: None,
            rhythm: Rhythm::default(),
            is_before_first_day: false,
            trouble: NotSaved::Unreachable,
        }
    }

    pub fn prefetch(&self) {
        alibi_base::prefetch(&self.drafts[..]);
        self.flying.first().into_iter().for_each(alibi_base::prefetch);
    }

    pub fn is_empty(&self) -> bool {
        self.drafts.is_empty() && self.queued.is_empty() && self.flying.is_empty()
    }

    pub fn has_inherited(&self) -> bool {
        self.queued.iter().chain(self.flying.iter().map(|flying| &flying.signed)).any(|signed| signed.is_inherited)
    }

    /// Why it has no room for claims, if it has none. A log that is down is sat out until the outbox is full. But while
    /// runs are behind for an overload, of the log or of a network that has `queued`, more payload would only add to it.
    pub fn full(&self, queued: bool, now: Stamp) -> Option<NotSaved> {
        let mut runs = self.queued.iter().chain(self.flying.iter().map(|flying| &flying.signed));
        let is_swamped = (queued || now < self.slow_until) && runs.any(|signed| signed.is_behind(now));
        (self.claims >= CAPACITY || is_swamped).then_some(self.trouble)
    }

    /// Why the latest attempt to save came to nothing.
    pub fn trouble(&self) -> NotSaved {
        self.trouble
    }

    pub fn awaits(&self, via: LinkId) -> bool {
        self.flying.iter().any(|flying| flying.via == via)
    }

    /// The claim gathers from `since`: its reply, if it had one. Its offer was `held` for so long before it left.
    pub fn push(&mut self, claim: Timed, mark: Mark, since: Stamp, held: Duration) {
        self.claims += 1;
        let has_room = |draft: &Draft| {
            draft.claims[0].context().hash() == claim.context().hash() && draft.claims.len() < MAX_CLAIMS
        };
        match self.drafts.iter_mut().find(|draft| has_room(draft)) {
            Some(draft) => {
                draft.claims.push(claim);
                draft.marks.push(mark);
                (draft.since, draft.held) = (draft.since.min(since), draft.held.max(held));
            }
            None => self.drafts.push(Draft { claims: vec![claim], marks: vec![mark], since, held }),
        }
    }

    pub fn offered(&mut self, is_message: bool, overlap: Overlap, now: Stamp) {
        self.rhythm.offered(is_message, overlap, self.claims > 0, now);
    }

    /// Signs the drafts that are due.
    pub fn sign(&mut self, identity: &Identity, chance: Chance, turn: &mut Turn) {
        let gathering = TOLD_WITHIN.saturating_sub(chance.rtt + LEEWAY).clamp(GATHER[0], GATHER[1]);
        let prompt = (chance.gap * CELLS_A_RUN).clamp(PROMPT.0, gathering);
        let (gather, riding) = match chance {
            Chance { idle: true, closing, keys_wait, .. } if closing || keys_wait || self.rhythm.awaits_receipts() => {
                (Duration::ZERO, Duration::ZERO)
            }
            Chance { keys_wait: true, .. } if self.queued.len() + self.flying.len() < PROMPT.1 => {
                (prompt, Duration::ZERO)
            }
            _ => (gathering, self.rhythm.riding(gathering)),
        };
        let (urgent_from, turn_began) = (self.urged_at + prompt, turn.now);
        let window = |draft: &Draft| {
            // An offer that waited has done its gathering, but a backlog's claims still share one run.
            let gather = if chance.idle { gather.saturating_sub(draft.held) } else { gather };
            let closes = draft.since + if draft.claims.len() < MAX_CLAIMS { gather } else { Duration::ZERO };
            match is_urgent(&draft.marks) {
                // An upload's cells are full, so it is no use riding on one.
                true if chance.keys_wait => Window { opens: urgent_from, closes: closes.min(urgent_from) },
                true => Window::until(turn_began),
                false => Window { opens: draft.since + gather.saturating_sub(riding), closes },
            }
        };
        while let Some(index) = self.drafts.iter().position(|draft| window(draft).is_due(chance.ride, turn)) {
            // It joins no waiting run: an old disk could send that one too, and the log knows a retry only by its run.
            let draft = self.drafts.remove(index);
            let (shares_until, told_within) = match is_urgent(&draft.marks) {
                true => (self.urge(chance, turn.now), Duration::ZERO),
                false => (Stamp::default(), TOLD_WITHIN.saturating_sub(draft.held)),
            };
            let leaves_by = window(&draft).closes.max(shares_until);
            let leisure = Some(Leisure { leaves_by, told_by: draft.since + told_within });
            let signed = Signed::new(SignedClaim::of(identity, draft.claims), draft.marks);
            self.queue(Signed { leisure, shares_until, ..signed }, turn);
        }
        if chance.closing {
            self.queued.iter_mut().for_each(|signed| (signed.leisure, signed.shares_until) = Default::default());
        }
    }

    /// When a run with an Unproved round trip is to leave. One queue spoils many. Each is signed at once, so that a kill does
    /// not lose it, but only the first leaves at once, and the rest share a cell.
    fn urge(&mut self, chance: Chance, now: Stamp) -> Stamp {
        if !chance.is_thrifty || chance.keys_wait {
            self.urged_at = now;
        } else if self.urged_at < now {
            self.urged_at = now.max(self.urged_at + THRIFT[0]);
        }
        self.urged_at
    }

    /// Sends an opening ahead of all else. It stays off the disk: while it is unsaved, no payload rests on it.
    pub fn open_session(&mut self, opening: SignedClaim) {
        self.queued.push_front(Signed::new(opening, Vec::new()));
    }

    pub fn close_session(&mut self, count: SignedClaim, turn: &mut Turn) {
        self.queue(Signed::new(count, Vec::new()), turn);
    }

    pub fn all_clear(&mut self, all_clear: SignedClaim, turn: &mut Turn) {
        let leisure = Some(Leisure { leaves_by: turn.now, told_by: turn.now });
        self.queue(Signed { leisure, ..Signed::new(all_clear, Vec::new()) }, turn);
    }

    /// Sends a shift or an outage ahead of all else.
    pub fn alert(&mut self, word: SignedClaim, turn: &mut Turn) {
        self.queue(Signed::new(word, Vec::new()), turn);
        self.queued.rotate_right(1);
        // Its wait is its circuit's fault, and no sign that the log is behind.
        self.queued[0].since = None;
    }

    fn queue(&mut self, signed: Signed, turn: &mut Turn) {
        turn.act(Action::Write(Slot::Run(signed.claim.id()), Some(signed.claim.encode())));
        self.queued.push_back(Signed { since: Some(turn.now), ..signed });
    }

    /// Queues again the runs whose answers are overdue, and returns whether that has happened twice in a row.
    pub fn expire(&mut self, turn: &mut Turn) -> bool {
        let (mut stalled, lag) = (false, self.lag);
        let is_overdue = |flying: &mut Flying| turn.reached(flying.until + lag * u32::from(!flying.is_answered));
        for Flying { signed, left, .. } in self.flying.extract_if(.., is_overdue) {
            stalled |= left >= self.stalled_at;
            // A run that the log cannot take yet must hold up no other.
            if signed.is_refused { self.queued.push_back(signed) } else { self.queued.push_front(signed) }
        }
        if stalled {
            (self.stalls, self.stalled_at) = (self.stalls + 1, turn.now);
        }
        if stalled && self.stalls > 1 {
            self.window = 1;
        }
        stalled && self.stalls > 1
    }

    /// Queues again the runs whose circuit is gone.
    pub fn reroute(&mut self, via: LinkId) {
        for Flying { signed, .. } in self.flying.extract_if(.., |flying| flying.via == via) {
            self.queued.push_front(signed);
        }
    }

    /// Sends the runs that wait, once any of them is due.
    pub fn send(&mut self, circuit: &mut Circuit, traffic: &mut Traffic, turn: &mut Turn) {
        if self.queued.is_empty() {
            return;
        }
        let (ride, now) = (circuit.ride(turn.now), turn.now);
        let (is_thrifty, is_full) = (traffic.is_thrifty(now), traffic.door.is_in_a_crowd(now));
        let is_unhurried = (self.rhythm.sends_on(now) || is_full) && self.stalls == 0;
        let thrift = |signed: &Signed| match signed.marks.iter().all(|mark| mark.counted) {
            true if is_full => THRIFT_IN_A_CROWD,
            is_all_doubt if is_full || is_thrifty && (is_all_doubt || signed.is_urgent()) => THRIFT,
            _ => [Duration::ZERO; 2],
        };
        let leisure = |signed: &Signed| signed.leisure.filter(|_| is_unhurried);
        let leaves_by = |it: &Signed| leisure(it).map_or(now.max(it.shares_until), |its| its.leaves_by + thrift(it)[0]);
        let window = Window::until(self.queued.iter().map(leaves_by).min().unwrap_or(now));
        if !window.is_due(ride, turn) {
            return;
        }
        let (before, most) = (self.flying.len(), self.window.min(WINDOW + self.claims / MAX_CLAIMS));
        let (wait, mut carried, mut room) = (window.wait(ride, now), circuit.carried, 0);
        while let Some(signed) = self.queued.pop_front_if(|signed| {
            let is_free =
                ride.is_leaving() && self.flying.len() == before || matches!(signed.claim.run().body, Body::Shift(_));
            room > 0 && signed.is_urgent()
                || self.flying.iter().filter(|it| !it.is_sharing).count() < most
                    && (is_free || traffic.budget.take_for_claim(turn))
        }) {
            let (sealed, is_sharing) = (signed.claim.context(), room > 0 && signed.is_urgent());
            room = if is_sharing { room - 1 } else { (RUNS_A_CELL - 1) * usize::from(signed.is_urgent()) };
            let is_known = [circuit.carried, carried.replace(sealed.hash())].contains(&Some(sealed.hash()));
            let arrives = now + wait / 2 + circuit.rtt();
            let notice_within = leisure(&signed)
                .map_or(Duration::ZERO, |it| (it.told_by + thrift(&signed)[1]).at_least_since(arrives).max(LEEWAY));
            let claims = Claims {
                context: (!is_known).then(|| Box::new(sealed.context().clone())),
                run: signed.claim.run().clone(),
                notice_within_ms: short_ms(notice_within),
            };
            circuit.say(&Up::Claims(claims), now + wait);
            let lingering = wait + notice_within;
            let unhurried = if signed.claim.run().claims().len() >= SEVERAL { UNHURRIED } else { Duration::ZERO };
            let usual = self.saving.unwrap_or(FIRST_SAVING) + circuit.wire.timeout() + lingering.max(unhurried);
            let until = turn.after(usual + (ANSWER_WAIT * self.stalls.saturating_sub(1)).min(LONGEST_ANSWER_WAIT));
            self.flying.push(Flying {
                signed: Signed { is_refused: false, leisure: None, left: signed.left.or(Some(now)), ..signed },
                via: circuit.id(),
                left: now,
                lingering,
                until,
                is_answered: false,
                is_sharing,
            });
        }
    }

    fn take(&mut self, id: RunId) -> Option<Signed> {
        match self.flying.iter().position(|flying| flying.signed.claim.id() == id) {
            Some(index) => Some(self.flying.swap_remove(index).signed),
            None => self.queued.remove(self.queued.iter().position(|signed| signed.claim.id() == id)?),
        }
    }

    fn forget(&mut self, id: RunId, turn: &mut Turn) -> Option<Signed> {
        let signed = self.take(id)?;
        (self.claims, self.stalls) = (self.claims - signed.claim.run().claims().len(), 0);
        self.window = self.window.saturating_add(1);
        turn.act(Action::Write(Slot::Run(id), None));
        Some(signed)
    }

    /// Takes the log's answer, and returns the run's context and claims unless they were settled before.
    pub fn saved(&mut self, saved: &Saved, turn: &mut Turn) -> Option<(Arc<Sealed>, Vec<Settled>)> {
        if let Some(flying) = self.flying.iter().find(|flying| flying.signed.claim.id() == saved.run()) {
            // After a repeat, the answer may be to either.
            let usual = self.saving.unwrap_or(FIRST_SAVING);
            let whole = turn.now.at_most_since(flying.left);
            let took = if self.stalls > 0 {
                usual * 5 / 4
            } else {
                usual.clamp(whole.saturating_sub(flying.lingering), whole)
            };
            let usual = self.saving.unwrap_or(took);
            self.lag = self
                .lag
                .min(2 * turn.now.at_least_since(flying.signed.left.unwrap_or(flying.left) + flying.lingering + usual));
            self.saving =
                Some(if took > usual { (usual + took) / 2 } else { (usual * 7 + took) / 8 }.min(LONGEST_ANSWER_WAIT));
        }
        let signed = self.forget(saved.run(), turn)?;
        if signed.is_behind(turn.now) {
            self.slow_until = turn.now + 2 * BEHIND;
        }
        let (context, run, marks) = (signed.claim.context().clone(), signed.claim.run(), &signed.marks);
        self.trouble = NotSaved::Unreachable;
        let session = marks.first().map_or_else(|| context.context().session.id(), |mark| mark.id.session);
        let settle = |(claim, &verdict): (&Claim, &Verdict)| {
            let id = ClaimId { session, seq: claim.seq };
            (
                id,
                marks.iter().find(|mark| mark.id.seq == id.seq).copied(),
                verdict,
                verdict.is_proved().then(|| context.speed(claim)),
            )
        };
        let settled = run.claims().iter().zip(saved.verdicts()).map(settle).collect();
        Some((context, settled))
    }

    /// Takes the endpoint's word that it still has a run which she has repeated.
    pub fn still_saving(&mut self, id: RunId, now: Stamp) {
        if let Some(left) = self.flying.iter().find(|it| it.signed.claim.id() == id).and_then(|it| it.signed.left) {
            (self.lag, self.stalls) = (self.lag.max(2 * now.at_least_since(left)).min(LONGEST_LAG), 0);
        }
    }

    /// Takes the log's refusal. Unless more can be done at once, the run is sent again when its wait is over.
    pub fn not_saved(&mut self, id: RunId, why: NotSaved, turn: &mut Turn) {
        if why == NotSaved::NeedContext {
            if let Some(signed) = self.take(id) {
                self.queued.push_front(signed);
            }
        } else if why == NotSaved::BeforeFirstDay {
            self.is_before_first_day |= self.forget(id, turn).is_some();
        } else if why.is_final() {
            tracing::error!("the log will never take a run of claims: {why}");
            self.forget(id, turn);
            self.trouble = why;
        } else {
            self.trouble = why;
            if why == NotSaved::Busy {
                self.slow_until = turn.now + 2 * BEHIND;
            }
            if let Some(flying) = self.flying.iter_mut().find(|flying| flying.signed.claim.id() == id) {
                flying.is_answered = true;
                flying.signed.is_refused =
                    !matches!(why, NotSaved::Unreachable | NotSaved::Busy | NotSaved::DiskFull | NotSaved::Unwitnessed);
                flying.signed.since.take_if(|_| flying.signed.is_refused);
            }
        }
    }
}
