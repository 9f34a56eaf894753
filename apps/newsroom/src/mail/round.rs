//! One round of sending all that waits: side by side as far as there is [room](super::room), and the smallest first.
//!
//! An item that is posted meanwhile joins the round. One that stands still gives up its room. One that fails is tried
//! again only while others get on, so the round ends.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use alibi_client::{Profile, Refusal, Reporter};
use alibi_proof::{Reason, Waiver};
use alibi_protocol::mail::ItemId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::entry::{Entry, TURN_POLL};
use super::outbox::{FIRST_WAIT, LONGEST_WAIT};
use super::room::{Load, Place, Room};
use super::sending::Wanted;
use super::{Host, Interrupted, Item, News, Outbox, State, Stuck};
use crate::transfer::upload::Progress;
use crate::transfer::{Allowance, Line};

/// How long items wait for the asking after stored ones, which may find more to send.
const HEAD_START: Duration = Duration::from_secs(2);
/// How often it looks at its attempts and for new items, and for old items that wait again.
const LOOK_EVERY: Duration = TURN_POLL;
const REREAD_EVERY: Duration = Duration::from_secs(5);
/// Items that start together stay in step, and queue behind each other at each. So a room's worth start over this time.
const STARTING: Duration = Duration::from_millis(800);
/// An attempt that has told of no progress for this long stands still.
const STILL_AFTER: Duration = Duration::from_secs(5);
/// Before that it has its parcel to read through, at no less than this.
const READ_BYTES_PER_S: u64 = 20_000_000;
/// While so many stand still, no other starts on the same way.
const STILL_ON_A_WAY: usize = 2;
/// Over half of them only wait for the log's word. Each has two threads and nine files, and a system may allow 1,024.
const MOST_SESSIONS: usize = 100;

struct Queued {
    item: Item,
    failures: u32,
    failed_at: Option<Instant>,
}

impl Queued {
    fn load(&self) -> Load {
        let is_wary = self.item.terms.stop_after.is_some() || self.item.policy().is_some_and(|it| it.never_twice);
        Load::new(self.item.body_bytes, is_wary)
    }

    fn goes_like(&self, other: &Self) -> bool {
        self.item.terms == other.item.terms && self.item.begun_at == other.item.begun_at
    }

    fn fail(&mut self, now: Instant) {
        (self.failures, self.failed_at) = (self.failures + 1, Some(now));
    }

    fn is_due(&self, last_headway: Instant, now: Instant) -> bool {
        let wait = || LONGEST_WAIT.min(FIRST_WAIT.saturating_mul(2u32.saturating_pow(self.failures - 1)));
        self.failed_at.is_none_or(|at| at < last_headway && at + wait() <= now)
    }
}

/// What an attempt has last told its host.
struct Pulse {
    id: ItemId,
    headway: Option<Instant>,
    still_at: Instant,
    /// Once it has arrived: whether a queue may have held up a round trip of it.
    was_late: Option<bool>,
}

struct Running {
    queued: Queued,
    began: Instant,
    /// Until it has arrived. It then takes next to nothing of her link.
    place: Option<Place>,
    pulse: Arc<Mutex<Pulse>>,
}

enum Failure {
    Unconnected(anyhow::Error),
    Unsent(anyhow::Error),
}

pub struct Round<'a, H> {
    outbox: &'a Outbox<'a>,
    host: &'a H,
    room: Room,
    /// The smallest first.
    queue: Vec<Queued>,
    running: Vec<Running>,
    /// Those that wait for a person, or cannot be taken.
    given_up: BTreeSet<ItemId>,
    /// The stories of those. Their other items most likely cannot go either, and come last.
    stuck_stories: BTreeSet<String>,
    /// Those whose entries have lately been read.
    read: BTreeSet<ItemId>,
    read_at: Instant,
    last_arrival: Instant,
    /// When an item was last stored, or one that has not failed made progress.
    last_headway: Instant,
    error: Option<anyhow::Error>,
}

impl<'a, H: Host> Round<'a, H> {
    pub fn new(outbox: &'a Outbox<'a>, host: &'a H) -> Self {
        let ((room, queue, running, given_up, stuck_stories, read, error), now) = (Default::default(), Instant::now());
        Self {
            outbox,
            host,
            room,
            queue,
            running,
            given_up,
            stuck_stories,
            read,
            read_at: now,
            last_arrival: now,
            last_headway: now,
            error,
        }
    }

    /// Returns whether the `asking` went well, and nothing was delayed but items that are [`Stuck`].
    ///
    /// Whatever fails, every attempt is waited for, so that its session gets its count.
    pub async fn run(mut self, asking: impl Future<Output = anyhow::Result<bool>>) -> anyhow::Result<bool> {
        let (mut asking, mut asked, mut attempts) = (pin!(asking), None, FuturesUnordered::new());
        let (start_at, mut next_at) = (Instant::now() + HEAD_START, Instant::now());
        loop {
            let mut waits_for_turn = false;
            let is_due = next_at <= Instant::now() || attempts.is_empty();
            if is_due && (asked.is_some() || start_at <= Instant::now()) && !self.is_interrupted() {
                self.take_pulses();
                self.look();
                if let Some((entry, pulse)) = self.start_next(&mut waits_for_turn) {
                    attempts.push(attempt(self.outbox, entry, Watched { host: self.host, pulse }));
                    next_at = Instant::now() + LOOK_EVERY.min(STARTING / self.room.sessions() as u32);
                }
            }
            if next_at <= Instant::now() {
                next_at = Instant::now() + LOOK_EVERY;
            }
            if let Some(is_well) = asked.filter(|_| attempts.is_empty() && !waits_for_turn) {
                return self.error.map_or(Ok(is_well && self.queue.is_empty()), Err);
            }
            tokio::select! {
                biased;
                () = self.host.stopped(), if !self.is_interrupted() => self.error = Some(Interrupted.into()),
                outcome = &mut asking, if asked.is_none() => {
                    asked = Some(outcome.map_err(|why| self.note(why)).unwrap_or(false));
                    self.read.clear();
                }
                Some((item, outcome)) = attempts.next() => self.ended(item, outcome),
                () = sleep_until(next_at) => {}
            }
        }
    }

    fn is_interrupted(&self) -> bool {
        self.error.as_ref().is_some_and(|why| why.is::<Interrupted>())
    }

    fn note(&mut self, why: anyhow::Error) {
        if self.error.is_none() || why.is::<Interrupted>() {
            self.error = Some(why);
        }
    }

    fn take_pulses(&mut self) {
        let firsts = self.running.iter().filter(|it| it.queued.failures == 0);
        self.last_headway = firsts.filter_map(|it| it.pulse.lock().headway).fold(self.last_headway, Instant::max);
        for Running { place, pulse, .. } in &mut self.running {
            if let Some(was_late) = pulse.lock().was_late
                && let Some(place) = place.take()
            {
                self.room.arrived(place, was_late);
                self.last_arrival = Instant::now();
            }
        }
    }

    /// Queues the items that have come to wait.
    fn look(&mut self) {
        if self.read_at.elapsed() > REREAD_EVERY {
            (self.read, self.read_at) = (BTreeSet::new(), Instant::now());
        }
        self.read.extend(self.queue.iter().map(|it| it.item.id).chain(self.given_up.iter().copied()));
        self.read.extend(self.running.iter().map(|it| it.pulse.lock().id));
        let ids = self.outbox.ids().map_err(|why| self.note(why)).unwrap_or_default();
        let new = ids.into_iter().filter(|id| self.read.insert(*id));
        let items = new.filter_map(|id| Item::read(&self.outbox.folder.join(id.to_string())).ok());
        self.queue.extend(items.filter(is_waiting).map(|item| Queued { item, failures: 0, failed_at: None }));
        // Items of about one size keep the order in which she posted them.
        let is_last = |item: &Item| self.stuck_stories.contains(&item.story);
        self.queue.sort_by_key(|it| (is_last(&it.item), it.load().sessions, it.item.posted_ms, it.item.id));
    }

    fn start_next(&mut self, waits_for_turn: &mut bool) -> Option<(Entry, Arc<Mutex<Pulse>>)> {
        let now = Instant::now();
        let on_their_way = self.running.iter().filter(|it| it.place.is_some());
        let (moving, still): (Vec<_>, Vec<_>) = on_their_way.partition(|it| now < it.pulse.lock().still_at);
        let moving = Vec::from_iter(moving.iter().map(|it| it.queued.load()));
        let may_start = |queued: &Queued| {
            queued.is_due(self.last_headway, now)
                && self.running.len() < MOST_SESSIONS
                && self.room.fits(queued.load(), &moving)
                && still.iter().filter(|it| it.queued.goes_like(queued)).count() < STILL_ON_A_WAY
        };
        for id in Vec::from_iter(self.queue.iter().filter(|it| may_start(it)).map(|it| it.item.id)) {
            let index = self.queue.iter().position(|it| it.item.id == id)?;
            match Entry::take(&self.outbox.folder, id) {
                Ok(Some(entry)) if is_waiting(entry.item()) => {
                    let queued = Queued { item: entry.item().clone(), ..self.queue.remove(index) };
                    let reading = Duration::from_secs(queued.item.body_bytes / READ_BYTES_PER_S);
                    let (still_at, place) = (now + STILL_AFTER + reading, Some(self.room.place(queued.load())));
                    let pulse = Arc::new(Mutex::new(Pulse { id, headway: None, still_at, was_late: None }));
                    self.running.push(Running { queued, began: now, place, pulse: pulse.clone() });
                    return Some((entry, pulse));
                }
                // The program that has it may end at any time.
                Ok(None) if self.outbox.folder.join(id.to_string()).exists() => match self.outbox.takes_turns {
                    true => *waits_for_turn = true,
                    false => self.queue[index].fail(now),
                },
                Ok(_) => _ = self.queue.remove(index),
                Err(why) => {
                    self.given_up.insert(self.queue.remove(index).item.id);
                    self.note(why);
                }
            }
        }
        None
    }

    fn ended(&mut self, item: Item, outcome: Result<(), Failure>) {
        self.take_pulses();
        let Some(index) = self.running.iter().position(|it| it.pulse.lock().id == item.id) else { return };
        let (Running { queued, began, .. }, now) = (self.running.swap_remove(index), Instant::now());
        let mut queued = Queued { item, ..queued };
        let (why, has_connected) = match outcome {
            Ok(()) => return self.last_headway = now,
            Err(Failure::Unconnected(why)) => (why, false),
            Err(Failure::Unsent(why)) => (why, true),
        };
        if why.is::<Interrupted>() {
            return self.note(why);
        }
        if has_connected || !why.is::<Wanted>() {
            self.host.tell(&queued.item, News::Delayed(&why));
        }
        // Each attempt is a session in the log, so one that waits for a person is not made often.
        if why.is::<Stuck>() {
            self.stuck_stories.insert(queued.item.story.clone());
            return self.given_up.extend(is_waiting(&queued.item).then_some(queued.item.id));
        }
        // What the network has refused one item, it would refuse each of the others after as long a wait.
        if !has_connected && why.is::<Refusal>() && self.last_arrival < began {
            for other in self
                .queue
                .iter_mut()
                .filter(|it| it.item.terms == queued.item.terms && it.item.anyway == queued.item.anyway)
            {
                let entry = Entry::take(&self.outbox.folder, other.item.id).ok().flatten();
                entry.filter(|it| is_waiting(it.item())).iter_mut().for_each(|entry| entry.note(&why));
                other.fail(now);
            }
        }
        queued.fail(now);
        self.queue.push(queued);
    }
}

fn is_waiting(item: &Item) -> bool {
    matches!(item.state, State::Waiting { .. })
}

/// Returns the item as it then is.
async fn attempt(outbox: &Outbox<'_>, mut entry: Entry, host: Watched<'_, impl Host>) -> (Item, Result<(), Failure>) {
    let reporter = outbox.reporter_now();
    let mut attempt = outbox.attempt(&mut entry, &reporter, &host);
    let outcome = match attempt.connect().await {
        Ok((line, profile)) => attempt.send(line, profile).await.map(drop).map_err(Failure::Unsent),
        Err(why) => Err(Failure::Unconnected(why)),
    };
    host.pulse.lock().id = entry.item().id;
    (entry.item().clone(), outcome)
}

/// Takes one attempt's pulse.
struct Watched<'a, H> {
    host: &'a H,
    pulse: Arc<Mutex<Pulse>>,
}

impl<H: Host> Host for Watched<'_, H> {
    fn connect(&self, reporter: &Reporter, profile: Profile) -> impl Future<Output = anyhow::Result<Line>> {
        self.host.connect(reporter, profile)
    }

    fn allowance(&self) -> Allowance {
        self.host.allowance()
    }

    fn stopped(&self) -> impl Future<Output = ()> {
        self.host.stopped()
    }

    fn tell(&self, item: &Item, news: News<'_>) {
        let (mut pulse, now) = (self.pulse.lock(), Instant::now());
        pulse.id = item.id;
        if matches!(news, News::Leaving(..) | News::Progress(Progress::Held(_) | Progress::Checking(_), _)) {
            (pulse.headway, pulse.still_at) = (Some(now), now + STILL_AFTER);
        }
        if let News::Arrived(line) = news {
            // A lossy link loses as many cells however few items it carries.
            pulse.was_late = Some(line.tally().borrow().last_reason.is_some_and(|it| it != Reason::LostCell));
        }
        drop(pulse);
        self.host.tell(item, news);
    }

    fn tell_waived(&self, waived: &Waiver) {
        self.host.tell_waived(waived);
    }
}
