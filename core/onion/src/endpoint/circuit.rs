//! One circuit at an endpoint. It answers and never asks: nothing leaves twice unless the client says so.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use alibi_base::Stamp;
use rand::rngs::StdRng;

use super::job::{Job, held};
use super::notices::Notices;
use super::{Event, Handle};
use crate::channel::Channel;
use crate::client::Trip;
use crate::create::{Check, Greeting, Opened, UNCONFIRMED_TIMEOUT};
use crate::frame::{Date, Draft, Frame, MOST_QUESTIONS, Unchecked, frames};
use crate::layer::{CELL, CREATED};
use crate::leg::{Heard, Leg};
use crate::link::{Link, Signal};
use crate::message::{Chunk, Chunks};
use crate::pace::Pacer;
use crate::packet::{Cell, put};
use crate::stamping::{self, STAMPERS, Seal, Stamps};
use crate::timing::steady_us;
use crate::{CELL_BYTES, IDLE_TIMEOUT, Outgoing, RELAYS, SendError, WINDOW, control, noise};

/// What is fixed by the create.
pub struct Mode {
    pub carries_payload: bool,
    pub time_legs: bool,
    pub seals: [Option<Seal>; STAMPERS],
    /// The date less the steady clock, as the circuit began.
    pub date_lead_us: i64,
}

impl Mode {
    pub fn date(&self, now: Stamp) -> Date {
        Date::from_us((steady_us(now) + self.date_lead_us) as u64)
    }
}

/// A cell as it came.
pub struct Arrival<'a, T> {
    pub now: Stamp,
    pub handle: Handle,
    pub tag: u64,
    /// Whether the endpoint can afford to buffer more.
    pub has_room: bool,
    pub events: &'a mut VecDeque<Event<T>>,
}

struct Question {
    number: u32,
    arrived: (Stamp, Stamps),
    awaits_check: bool,
}

pub struct Circuit {
    link: Link,
    layer: Channel,
    mode: Mode,
    /// Kept until the client's first cell, in case the create comes again. Nothing else is sent before that.
    greeting: Option<Box<(Check, noise::Reply, Greeting)>>,
    heard: Stamp,
    floor: Trip,
    jobs: BTreeMap<Trip, Job>,
    job_bytes: usize,
    notices: Notices,
    /// The questions of when a cell arrived, until their answers leave.
    questions: VecDeque<Question>,
    leg: Leg,
    pacer: Pacer,
    pub outbound: control::Outbound,
    inbound: control::Inbound,
    pub destroyed: bool,
}

impl Circuit {
    pub fn new(now: Stamp, link: Link, check: Check, opened: Opened, mode: Mode, greeting: Greeting) -> Self {
        Self {
            link,
            layer: opened.layer,
            mode,
            greeting: Some(Box::new((check, opened.reply, greeting))),
            heard: now,
            floor: 0,
            jobs: BTreeMap::new(),
            job_bytes: 0,
            notices: Notices::default(),
            questions: VecDeque::new(),
            leg: Leg::default(),
            pacer: Pacer::for_cells(),
            outbound: control::Outbound::new(),
            inbound: control::Inbound::default(),
            destroyed: false,
        }
    }

    pub fn carries_payload(&self) -> bool {
        self.mode.carries_payload
    }

    pub fn buffered_bytes(&self) -> usize {
        self.job_bytes + self.outbound.buffered_bytes() + self.inbound.buffered_bytes()
    }

    pub fn expires(&self) -> Stamp {
        self.heard + if self.greeting.is_some() { UNCONFIRMED_TIMEOUT } else { IDLE_TIMEOUT }
    }

    /// When there is more to do, given that `transmit` has just run.
    pub fn deadline(&self) -> Stamp {
        let paced = self.jobs.values().any(Job::has_unsent).then(|| self.pacer.ready_at());
        let control = self.outbound.deadline().filter(|_| self.greeting.is_none());
        paced.into_iter().chain(control).fold(self.expires(), Stamp::min)
    }

    /// Answers the circuit's create.
    pub fn greet(&mut self, check: Check, out: &mut impl FnMut(Outgoing<'_>)) -> Option<()> {
        let (_, reply, greeting) = self.greeting.as_deref().filter(|(ours, ..)| *ours == check)?;
        let mut cell = [0; CELL_BYTES];
        put(CREATED.plaintext(&mut cell, RELAYS), greeting);
        self.layer.seal(&[], CREATED.span(&mut cell, RELAYS))?;
        CREATED.prefix(&mut cell, RELAYS).copy_from_slice(reply);
        self.link.send_created(&mut cell, out);
        Some(())
    }

    pub fn receive<T>(&mut self, cell: &mut Cell, arrival: &mut Arrival<'_, T>) -> Option<()> {
        match self.leg.hear(arrival.now, self.link.open(cell)?) {
            Heard::Layers { leg_us } => {
                self.layer.open(&[], CELL.span(cell, RELAYS))?;
                // A cell that lacks a stamp is as good as lost.
                let stamps = stamping::check(&self.mode.seals, cell)?;
                (self.heard, self.greeting) = (arrival.now, None);
                for frame in frames(CELL.plaintext(cell, RELAYS)) {
                    self.frame(frame, stamps, leg_us, arrival);
                }
            }
            Heard::Ack { trip, leg_us } => {
                let job = self.jobs.get_mut(&trip)?;
                self.notices.push(Frame::Trailer { trip, exit_rtt_us: job.acked(leg_us)? });
            }
            Heard::Destroy => self.destroyed = true,
            Heard::Nothing => {}
        }
        Some(())
    }

    fn frame<T>(
        &mut self,
        frame: Frame<'_>,
        stamps: Stamps,
        leg_us: Option<u32>,
        arrival: &mut Arrival<'_, T>,
    ) -> Option<()> {
        let (now, circuit) = (arrival.now, arrival.handle);
        match frame {
            Frame::Floor(floor) => self.raise_floor(floor),
            Frame::Request { trip, gap_us, chunk } if self.mode.carries_payload && arrival.has_room => {
                self.pacer.gap = Duration::from_micros(gap_us.into());
                self.start(trip, false, arrival.tag)?;
                let request = self.change(trip, |job| job.add((now, stamps), chunk, leg_us))??;
                arrival.events.push_back(Event::Request { circuit, trip, request });
            }
            Frame::Probe { trip } if arrival.has_room => {
                self.start(trip, true, 0)?;
                self.change(trip, |job| {
                    job.add((now, stamps), Chunk::of(&[], 0), leg_us).map(|empty| job.answer(empty))
                });
            }
            Frame::Query { trip } if trip >= self.floor => {
                let unknown = Frame::Status { trip, received: Chunks::default(), replied: false };
                self.notices.push(self.jobs.get(&trip).map_or(unknown, |job| job.status(trip)));
            }
            Frame::Resend { trip, wanted } => self.jobs.get_mut(&trip)?.resend(wanted),
            Frame::When { number, checked } => {
                self.questions.truncate(MOST_QUESTIONS - 1);
                self.questions.push_front(Question { number, arrived: (now, stamps), awaits_check: checked });
            }
            Frame::Control(fragment) if arrival.has_room => {
                arrival.events.push_back(Event::Control { circuit, message: self.inbound.add(fragment)? });
            }
            _ => {}
        }
        Some(())
    }

    fn raise_floor(&mut self, floor: Trip) {
        self.floor = self.floor.max(floor);
        while let Some(done) = self.jobs.first_entry().filter(|first| *first.key() < self.floor) {
            self.job_bytes -= done.remove().buffered_bytes();
        }
    }

    /// Makes sure of a job. One below the floor may have run and been forgotten, so it never starts.
    fn start(&mut self, trip: Trip, is_probe: bool, tag: u64) -> Option<()> {
        trip.checked_sub(self.floor).filter(|ahead| *ahead < WINDOW)?;
        let job = self.jobs.entry(trip).or_insert_with(|| {
            let job = Job::new(is_probe, tag);
            self.job_bytes += job.buffered_bytes();
            job
        });
        (job.is_probe == is_probe).then_some(())
    }

    fn change<R>(&mut self, trip: Trip, step: impl FnOnce(&mut Job) -> R) -> Option<R> {
        let job = self.jobs.get_mut(&trip)?;
        self.job_bytes -= job.buffered_bytes();
        let result = step(job);
        self.job_bytes += job.buffered_bytes();
        Some(result)
    }

    pub fn reply(&mut self, trip: Trip, reply: Vec<u8>) -> Result<(), SendError> {
        if self.change(trip, |job| job.answer(reply)) == Some(true) { Ok(()) } else { Err(SendError::NotOpen) }
    }

    pub fn say_goodbye(&mut self, reason: Vec<u8>, out: &mut impl FnMut(Outgoing<'_>)) {
        if self.greeting.is_none() {
            let mut draft = Draft::new();
            draft.push(&Frame::Close { reason });
            send(&mut self.layer, &mut self.link, &mut draft, Signal::Plain, 0, out);
        }
    }

    /// Whether a question is left, given that `transmit` has just run.
    pub fn awaits_check(&self) -> bool {
        !self.questions.is_empty()
    }

    /// Third clocks have checked this one for all that came before `checked`. With `None`, nothing waits for them.
    pub fn transmit(
        &mut self,
        now: Stamp,
        checked: Option<Stamp>,
        rng: &mut StdRng,
        out: &mut impl FnMut(Outgoing<'_>),
    ) {
        self.leg.answer_bells(now, rng, &mut self.link, out);
        if self.greeting.is_some() {
            return;
        }
        let unchecked_us = checked.map_or(0, |checked| (steady_us(now) - steady_us(checked)).max(0) as u64 + 1);
        let date = Frame::Date(self.mode.date(now), Unchecked::new(unchecked_us));
        // On a reply an answer would wait for a token, and so say less of the clocks.
        if !self.mode.time_legs {
            self.answer_questions(now, checked);
        }
        for (&trip, job) in &mut self.jobs {
            while job.has_unsent() && (job.is_probe || self.pacer.take(now)) {
                let (mut draft, holds) = (dated_draft(&date), job.holds(now, trip));
                let Some((frame, tag)) = job.next_cell(now, trip) else { break };
                draft.push(&frame);
                if let Some(holds) = holds.filter(|holds| !draft.try_push(holds)) {
                    self.notices.push(holds);
                }
                self.notices.fill(&mut draft);
                self.outbound.fill(&mut draft);
                let signal = if self.mode.time_legs { self.leg.time(now, rng, trip) } else { Signal::Plain };
                send(&mut self.layer, &mut self.link, &mut draft, signal, tag, out);
            }
        }
        self.answer_questions(now, checked);
        while !self.notices.is_empty() || self.outbound.claim_cell(now) {
            let mut draft = dated_draft(&date);
            self.notices.fill(&mut draft);
            self.outbound.fill(&mut draft);
            send(&mut self.layer, &mut self.link, &mut draft, Signal::Plain, 0, out);
        }
    }

    fn answer_questions(&mut self, now: Stamp, checked: Option<Stamp>) {
        self.questions.retain(|&Question { number, arrived, awaits_check }| {
            let waits = awaits_check && checked.is_some_and(|checked| checked.raw_ns <= arrived.0.raw_ns);
            if !waits {
                self.notices.push(Frame::Then { number, held: held(now, arrived) });
            }
            waits
        });
    }
}

fn dated_draft(date: &Frame<'_>) -> Draft {
    let mut draft = Draft::new();
    draft.push(date);
    draft
}

fn send(
    layer: &mut Channel,
    link: &mut Link,
    draft: &mut Draft,
    signal: Signal,
    tag: u64,
    out: &mut impl FnMut(Outgoing<'_>),
) {
    if layer.seal(&[], CELL.span(&mut draft.cell, RELAYS)).is_some() {
        link.send(&mut draft.cell, signal, tag, out);
    }
}
