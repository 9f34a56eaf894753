//! One circuit at an endpoint. It answers and never asks: nothing leaves twice unless the client says so.

use std::collections::VecDeque;
use std::time::Duration;

use alibi_base::Stamp;

use super::job::Job;
use super::jobs::Jobs;
use super::notices::Notices;
use super::{Event, Handle};
use crate::channel::{Channel, Seed};
use crate::client::Trip;
use crate::create::{Check, Greeting, Opened, UNCONFIRMED_TIMEOUT};
use crate::crowd::{Advice, Crowd, Voter};
use crate::frame::{Draft, Frame, Left, frames};
use crate::layer::{CELL, CREATED};
use crate::link::{Link, Signal};
use crate::message::{Chunk, Chunks};
use crate::pace::Pacer;
use crate::packet::{Cell, put};
use crate::question::Questions;
use crate::shape::Shape;
use crate::stamping::{Checker, Stamps};
use crate::timing::raw_us;
use crate::{CELL_BYTES, IDLE_TIMEOUT, Outgoing, SendError, WINDOW, control, early, noise};

/// What is fixed by the create.
pub struct Mode {
    pub carries_payload: bool,
    pub shape: Shape,
    pub stamps: Checker,
}

/// A cell as it came.
pub struct Arrival<'a, T> {
    pub now: Stamp,
    pub handle: Handle,
    pub tag: u64,
    /// Whether the endpoint can afford to buffer more.
    pub has_room: bool,
    pub events: &'a mut VecDeque<Event<T>>,
    pub crowd: &'a mut Crowd,
}

/// Kept until the client's first cell, in case the create comes again. Only answers to early cells are sent before that.
struct Building {
    check: Check,
    reply: noise::Reply,
    greeting: Greeting,
    early: early::Receiver,
}

pub struct Circuit {
    link: Link,
    layer: Channel,
    mode: Mode,
    building: Option<Box<Building>>,
    heard: Stamp,
    floor: Trip,
    /// No more payload passes for the round trips below this.
    stopped_below: Trip,
    jobs: Jobs,
    job_bytes: usize,
    notices: Notices,
    questions: Questions,
    owes_answer: bool,
    pacer: Pacer,
    pub voter: Voter,
    /// Whether a query has come since it last sent.
    was_queried: bool,
    pub outbound: control::Outbound,
    inbound: control::Inbound,
    pub destroyed: bool,
}

impl Circuit {
    pub fn new(
        now: Stamp,
        link: Link,
        check: Check,
        opened: Opened,
        mode: Mode,
        greeting: Greeting,
        nonce: Seed,
    ) -> Self {
        Self {
            link,
            layer: opened.layer,
            mode,
            building: Some(Box::new(Building {
                check,
                reply: opened.reply,
                greeting,
                early: early::Receiver::new(nonce),
            })),
            heard: now,
            floor: 0,
            stopped_below: 0,
            jobs: Jobs::default(),
            job_bytes: 0,
            notices: Notices::default(),
            questions: Questions::default(),
            owes_answer: false,
            pacer: Pacer::for_cells(),
            voter: Voter::default(),
            was_queried: false,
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
        self.heard + if self.building.is_some() { UNCONFIRMED_TIMEOUT } else { IDLE_TIMEOUT }
    }

    /// When there is more to do, given that `transmit` has just run.
    pub fn deadline(&self) -> Stamp {
        let paced = self.jobs.any_unsent().then(|| self.pacer.ready_at());
        let control = self.outbound.deadline().filter(|_| self.building.as_ref().is_none_or(|it| it.early.owes_cell()));
        paced.into_iter().chain(control).fold(self.expires(), Stamp::min)
    }

    /// Answers the circuit's create.
    pub fn greet(&mut self, check: Check, out: &mut impl FnMut(Outgoing<'_>)) -> Option<()> {
        let Building { reply, greeting, .. } = self.building.as_deref().filter(|ours| ours.check == check)?;
        let (mut cell, depth) = ([0; CELL_BYTES], self.mode.shape.relays());
        put(CREATED.plaintext(&mut cell, depth), greeting);
        self.layer.seal(&[], CREATED.span(&mut cell, depth))?;
        CREATED.prefix(&mut cell, depth).copy_from_slice(reply);
        self.link.send_created(&mut cell, out);
        Some(())
    }

    pub fn receive<T>(&mut self, cell: &mut Cell, arrival: &mut Arrival<'_, T>) -> Option<()> {
        if self.link.open(cell)? == Signal::Destroy {
            self.destroyed = true;
            return Some(());
        }
        let depth = self.mode.shape.relays();
        self.layer.open(&[], CELL.span(cell, depth))?;
        // A cell that lacks a stamp is as good as lost.
        let stamps = self.mode.stamps.check(cell)?;
        (self.heard, self.building) = (arrival.now, None);
        for frame in frames(CELL.plaintext(cell, depth)) {
            self.frame(frame, stamps, arrival);
        }
        Some(())
    }

    /// Whoever later learns an identity key could read the early cells of a circuit to it, so such a circuit takes none.
    pub fn receive_early<T>(&mut self, cell: &mut Cell, arrival: &mut Arrival<'_, T>) -> Option<()> {
        let building = self.building.as_mut().filter(|_| self.mode.carries_payload)?;
        let text = building.early.open(cell, self.mode.shape.relays())?;
        for frame in frames(text).filter(|frame| matches!(frame, Frame::Control(_))) {
            self.frame(frame, Stamps::default(), arrival);
        }
        Some(())
    }

    fn frame<T>(&mut self, frame: Frame<'_>, stamps: Stamps, arrival: &mut Arrival<'_, T>) -> Option<()> {
        let (now, circuit, shape) = (arrival.now, arrival.handle, self.mode.shape);
        match frame {
            Frame::Floor(floor) => self.raise_floor(floor),
            Frame::Stop => self.stop_below(Trip::MAX),
            Frame::StopBelow(trip) => self.stop_below(trip),
            Frame::Request { trip, .. } | Frame::Resend { trip, .. } if trip < self.stopped_below => {}
            Frame::Request { trip, gap_us, chunk } if self.mode.carries_payload && arrival.has_room => {
                self.pacer.gap = Duration::from_micros(gap_us.into());
                self.start(trip, false, arrival.tag)?;
                let request = self.change(trip, |job| job.add((now, stamps), chunk))??;
                arrival.events.push_back(Event::Request { circuit, trip, request });
            }
            Frame::Probe { trip } if arrival.has_room => {
                self.start(trip, true, 0)?;
                self.change(trip, |job| {
                    job.add((now, stamps), Chunk::of(&[], 0, shape)).map(|empty| job.answer(empty))
                });
            }
            Frame::Query { trip } if trip >= self.floor => {
                self.was_queried = true;
                let unknown = Frame::Status { trip, received: Chunks::default(), replied: false };
                self.notices.push(self.jobs.get(trip).map_or(unknown, |job| job.status(trip)));
            }
            Frame::Resend { trip, wanted } => self.jobs.get(trip)?.resend(wanted),
            Frame::Question(question) => {
                self.questions.note(now, question);
                self.owes_answer |= question.wants_answer;
            }
            Frame::Sent(sent) => arrival.crowd.hear(&mut self.voter, sent, now),
            Frame::Control(fragment) if arrival.has_room => {
                arrival.events.push_back(Event::Control { circuit, message: self.inbound.add(fragment)? });
            }
            _ => {}
        }
        Some(())
    }

    fn stop_below(&mut self, trip: Trip) {
        self.stopped_below = self.stopped_below.max(trip);
        self.jobs.iter_mut().filter(|(its, job)| *its < trip && !job.is_probe).for_each(|(_, job)| job.stop());
    }

    fn raise_floor(&mut self, floor: Trip) {
        self.floor = self.floor.max(floor);
        self.job_bytes -= self.jobs.forget_below(self.floor);
    }

    /// Makes sure of a job. One below the floor may have run and been forgotten, so it never starts.
    fn start(&mut self, trip: Trip, is_probe: bool, tag: u64) -> Option<()> {
        trip.checked_sub(self.floor).filter(|ahead| *ahead < WINDOW)?;
        let job = self.jobs.get_or_insert(trip, || {
            let job = Job::new(is_probe, tag, self.mode.shape);
            self.job_bytes += job.buffered_bytes();
            job
        });
        (job.is_probe == is_probe).then_some(())
    }

    fn change<R>(&mut self, trip: Trip, step: impl FnOnce(&mut Job) -> R) -> Option<R> {
        let job = self.jobs.get(trip)?;
        self.job_bytes -= job.buffered_bytes();
        let result = step(job);
        self.job_bytes += job.buffered_bytes();
        Some(result)
    }

    pub fn reply(&mut self, trip: Trip, reply: Vec<u8>) -> Result<(), SendError> {
        if self.change(trip, |job| job.answer(reply)) == Some(true) { Ok(()) } else { Err(SendError::NotOpen) }
    }

    pub fn say_goodbye(&mut self, reason: Vec<u8>, out: &mut impl FnMut(Outgoing<'_>)) {
        if self.building.is_none() {
            // It pairs with nothing, and any time before its leaving is true.
            let mut draft = Draft::new(self.mode.shape, &Left::from_us(raw_us(self.heard)));
            draft.push(&Frame::Close { reason });
            send(&mut self.layer, &mut self.link, &mut draft, 0, out);
        }
    }

    pub fn transmit(&mut self, now: Stamp, advice: Advice, out: &mut impl FnMut(Outgoing<'_>)) {
        let (shape, left) = (self.mode.shape, Left::from_us(raw_us(now)));
        if let Some(building) = &mut self.building {
            while building.early.owes_cell() && self.outbound.claim_cell(now) {
                let mut draft = Draft::new(shape, &left);
                self.outbound.fill(&mut draft);
                building.early.answer();
                send(&mut self.layer, &mut self.link, &mut draft, 0, out);
            }
            return;
        }
        let mut answer = std::mem::take(&mut self.owes_answer).then(|| Frame::Answer(self.questions.answer(now)));
        for (trip, job) in self.jobs.iter_mut() {
            while job.has_unsent() && (job.is_probe || self.pacer.take(now)) {
                let (mut draft, holds) = (Draft::new(shape, &left), job.holds(now, trip));
                let Some((frame, tag)) = job.next_cell(now, trip) else { break };
                draft.push(&frame);
                holds.into_iter().filter(|holds| !draft.try_push(holds)).for_each(|holds| self.notices.push(holds));
                answer.take_if(|answer| draft.try_push(answer));
                self.notices.fill(&mut draft);
                self.outbound.fill(&mut draft);
                draft.offer(&Frame::Advice(advice));
                send(&mut self.layer, &mut self.link, &mut draft, tag, out);
            }
        }
        let was_queried = std::mem::take(&mut self.was_queried);
        while answer.is_some() || !self.notices.is_empty() || self.outbound.claim_cell(now) {
            let mut draft = Draft::new(shape, &left);
            match answer.take() {
                Some(answer) => draft.push(&answer),
                // She asks after each late reply, so a status that put replies off would bring ever more queries.
                None if was_queried => {}
                // A reply that came close behind it would queue on her link.
                None => self.pacer.owe(now, self.pacer.gap),
            }
            self.notices.fill(&mut draft);
            self.outbound.fill(&mut draft);
            draft.offer(&Frame::Advice(advice));
            send(&mut self.layer, &mut self.link, &mut draft, 0, out);
        }
    }
}

fn send(layer: &mut Channel, link: &mut Link, draft: &mut Draft, tag: u64, out: &mut impl FnMut(Outgoing<'_>)) {
    if layer.seal(&[], CELL.span(&mut draft.cell, draft.depth)).is_some() {
        link.send(&mut draft.cell, Signal::Layers, tag, out);
    }
}
