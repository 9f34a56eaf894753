//! What leaves a client's circuit, and in what order: requests, a question, and then whatever could not ride on them.

use alibi_base::Stamp;
use rand::Rng;

use super::flight::Flight;
use super::pairs::Departure;
use super::{ClientCircuit, State, Trip};
use crate::channel::Channel;
use crate::crowd::Sent;
use crate::frame::{Draft, Frame};
use crate::layer::{CELL, Note};
use crate::link::{Onward, Signal};
use crate::packet::{Cell, put};
use crate::{CELL_BYTES, Outgoing};

/// A circuit's keys.
pub struct Onion {
    pub entry: Onward,
    /// One for each hop that has answered, the entry's first.
    pub layers: Vec<Channel>,
}

impl Onion {
    /// Seals the plaintext that is in place for the hop at `depth`, wraps it for each relay before, and sends it.
    /// One of those relays may be `told` more than to pass it on.
    fn send(
        &mut self,
        cell: &mut Cell,
        depth: usize,
        told: Option<(usize, Note)>,
        tag: u64,
        out: &mut impl FnMut(Outgoing<'_>),
    ) -> Option<()> {
        // A forward stamp names the cell by its number, so that is the same in every layer.
        let (entry, inner) = self.layers[..=depth].split_first_mut()?;
        inner.iter_mut().for_each(|layer| layer.catch_up(entry));
        self.layers[depth].seal(&[], CELL.span(cell, depth))?;
        let note = |relay| told.filter(|(hop, _)| *hop == relay).map_or(Note::Pass, |(_, note)| note);
        (0..depth).rev().try_for_each(|relay| CELL.wrap(cell, relay, &mut self.layers[relay], note(relay)))?;
        self.entry.link.as_mut().map(|link| link.send(cell, Signal::Layers, tag, out))
    }

    fn tell_relay(&mut self, depth: usize, note: Note, out: &mut impl FnMut(Outgoing<'_>)) -> Option<()> {
        let mut cell = [0; CELL_BYTES];
        put(CELL.plaintext(&mut cell, depth), &note);
        self.send(&mut cell, depth, None, 0, out)
    }
}

impl ClientCircuit {
    /// Hands out every packet that is due. The caller sends them after `now`.
    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        match (self.is_open() && self.onion.entry.link.is_some(), &self.shared.echo) {
            (true, Some(_)) => self.send_echoed(now, out),
            (true, None) => self.send_requests(now, out),
            (false, _) => {}
        }
        let mut upkeep = self.upkeep;
        self.send_upkeep(now, &mut |packet| {
            upkeep = upkeep.saturating_add(1);
            out(packet);
        });
        self.upkeep = upkeep;
    }

    fn send_upkeep(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        match (&mut self.state, &mut self.onion.entry.link) {
            (State::Building(builder), _) => {
                builder.transmit(now, &self.onion.entry, &self.onion.layers, out);
                builder.transmit_early(self.shared.shape, &mut self.outbound, &self.onion.entry, out);
            }
            (State::Open, Some(_)) => {
                self.send_pings(now, out);
                self.send_the_rest(now, out);
            }
            (State::Closing, Some(link)) => {
                link.signal(Signal::Destroy, out);
                self.state = State::Closed;
            }
            _ => self.state = State::Closed,
        }
    }

    fn send_requests(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        for at in 0..self.flights.len() {
            while self.flights[at].may_send(&self.shared) && (self.flights[at].is_probe() || self.pacer.take(now)) {
                let Some((mut draft, tag)) = self.request_cell(at, Departure { at: now, cue_us: None }) else { break };
                self.send_draft(now, &mut draft, None, tag, out);
            }
        }
    }

    /// Sends the request cells that have a cue, and then the question that is due, which rides on the last if it can.
    fn send_echoed(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        let mut last = None;
        self.shared.echo.iter_mut().for_each(|echo| echo.freshen(now));
        for at in 0..self.flights.len() {
            while self.flights[at].may_send(&self.shared)
                && let Some(cue_us) = self.shared.echo.as_mut().and_then(|echo| echo.take_cue(now, &mut self.pacer))
                && let Some(cell) = self.request_cell(at, Departure { at: now, cue_us: Some(cue_us) })
            {
                if let Some((mut draft, tag)) = last.replace(cell) {
                    self.send_draft(now, &mut draft, None, tag, out);
                }
            }
        }
        let (unsent, needed) = (self.unsent_cells(), self.flights.iter().filter_map(Flight::needed_question).min());
        self.shared.echo.iter_mut().filter(|_| self.shared.payload_held && needed.is_some()).for_each(|it| it.hurry());
        let (echo, rides) = (self.shared.echo.as_mut(), last.is_some());
        let mut question = echo.and_then(|echo| echo.ask(now, &mut self.pacer, unsent, needed, rides));
        let landmark = self.shared.shape.landmarks().next();
        if let Some((mut draft, tag)) = last {
            let asking = question.take_if(|question| landmark.is_some() || draft.try_push(&Frame::Question(*question)));
            let told = landmark.zip(asking.map(|question| Note::Asking(question.number.to_be_bytes())));
            self.send_draft(now, &mut draft, told, tag, out);
        }
        // A connection's rate is measured with its questions. That of pieces leaves no room for theirs, or for a rest's.
        let has_rested = (1..Trip::MAX).contains(&self.told_below);
        let is_upkeep = has_rested && self.flights.iter().all(Flight::is_probe)
            || self.shared.echo.iter().any(|echo| echo.cues_pieces());
        self.upkeep = self.upkeep.saturating_add((question.is_some() && is_upkeep).into());
        match (question, landmark) {
            (Some(question), Some(depth)) => _ = self.onion.tell_relay(depth, Note::Question(question), out),
            (Some(question), None) => {
                let mut draft = self.draft();
                draft.push(&Frame::Question(question));
                self.send_draft(now, &mut draft, None, 0, out);
            }
            (None, _) => {}
        }
    }

    /// A flight's next cell, and its tag.
    fn request_cell(&mut self, at: usize, departure: Departure) -> Option<(Draft, u64)> {
        let (mut draft, gap_us) = (self.draft(), self.pacer.gap.as_micros() as u16);
        self.upkeep = self.upkeep.saturating_add(self.flights[at].is_probe().into());
        let (frame, tag) = self.flights[at].next_cell(departure, gap_us, &mut self.shared)?;
        draft.push(&frame);
        Some((draft, tag))
    }

    fn send_pings(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        for (hop, ping) in self.pings.iter_mut().enumerate().filter(|(_, ping)| ping.wanted) {
            let value = self.rng.random();
            ping.leave(value, now);
            self.onion.tell_relay(hop, Note::Ping(value), out);
        }
    }

    fn send_the_rest(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        let asks: Vec<_> = self.flights.iter_mut().filter_map(|flight| flight.next_ask(&self.shared)).collect();
        // It goes alone, since an endpoint reads nothing past a frame that it lacks.
        if self.stop_due().is_some_and(|due| due <= now) {
            self.stop_due = Some(now + 2 * self.shared.timeout());
            self.each_flight(|flight, shared| flight.lose_patience(now, shared));
            let mut draft = self.draft();
            draft.push(&self.stop_frame());
            self.onion.send(&mut draft.cell, draft.depth, None, 0, out);
        }
        let mut asks = asks.iter().peekable();
        while asks.peek().is_some() || self.confirm_by.is_some_and(|by| by <= now) || self.outbound.claim_cell(now) {
            let mut draft = self.draft();
            while asks.next_if(|ask| draft.try_push(ask)).is_some() {}
            self.send_draft(now, &mut draft, None, 0, out);
        }
    }

    fn draft(&self) -> Draft {
        Draft::new(self.shared.shape, &Frame::Floor(self.floor()))
    }

    fn send_draft(
        &mut self,
        now: Stamp,
        draft: &mut Draft,
        told: Option<(usize, Note)>,
        tag: u64,
        out: &mut impl FnMut(Outgoing<'_>),
    ) {
        self.outbound.fill(draft);
        if let Some(tolerance) = self.tolerance {
            let at_us = now.at_least_since(self.built).as_micros() as u32;
            draft.offer(&Frame::Sent(Sent { at_us, tolerance }));
        }
        (self.confirm_by, self.last_sent) = (None, now);
        self.onion.send(&mut draft.cell, draft.depth, told, tag, out);
    }
}
