//! What leaves a client's circuit, and in what order: requests, a question, and then whatever could not ride on them.

use alibi_base::Stamp;
use rand::Rng;

use super::flight::Flight;
use super::pairs::Departure;
use super::{ClientCircuit, State};
use crate::channel::Channel;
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
    fn send(&mut self, cell: &mut Cell, depth: usize, tag: u64, out: &mut impl FnMut(Outgoing<'_>)) -> Option<()> {
        // A forward stamp names the cell by its number, so that is the same in every layer.
        let (entry, inner) = self.layers[..=depth].split_first_mut()?;
        inner.iter_mut().for_each(|layer| layer.catch_up(entry));
        self.layers[depth].seal(&[], CELL.span(cell, depth))?;
        (0..depth).rev().try_for_each(|relay| CELL.wrap(cell, relay, &mut self.layers[relay], Note::Pass))?;
        self.entry.link.as_mut().map(|link| link.send(cell, Signal::Layers, tag, out))
    }

    fn tell_relay(&mut self, depth: usize, note: Note, out: &mut impl FnMut(Outgoing<'_>)) -> Option<()> {
        let mut cell = [0; CELL_BYTES];
        put(CELL.plaintext(&mut cell, depth), &note);
        self.send(&mut cell, depth, 0, out)
    }
}

impl ClientCircuit {
    /// Hands out every packet that is due. The caller sends them after `now`.
    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        match (&mut self.state, &mut self.onion.entry.link) {
            (State::Building(builder), _) => builder.transmit(now, &self.onion.entry, &self.onion.layers, out),
            (State::Open, Some(_)) => {
                self.send_requests(now, out);
                self.send_question(now, out);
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
        let gap_us = self.pacer.gap.as_micros() as u16;
        self.shared.echo.iter_mut().for_each(|echo| echo.freshen(now));
        for at in 0..self.flights.len() {
            while self.flights[at].may_send(&self.shared) {
                let cue_us = match &mut self.shared.echo {
                    Some(echo) => echo.take_cue(now, &mut self.pacer).map(Some),
                    None => (self.flights[at].is_probe() || self.pacer.take(now)).then_some(None),
                };
                let Some(cue_us) = cue_us else { break };
                let (mut draft, departure) = (self.draft(), Departure { at: now, cue_us });
                let Some((frame, tag)) = self.flights[at].next_cell(departure, gap_us, &mut self.shared) else { break };
                draft.push(&frame);
                self.send_draft(now, &mut draft, tag, out);
            }
        }
    }

    fn send_question(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) -> Option<()> {
        self.shared.echo.as_ref()?;
        let (unsent, needed) = (self.unsent_cells(), self.flights.iter().filter_map(Flight::needed_question).min());
        let question = self.shared.echo.as_mut()?.ask(now, &mut self.pacer, unsent, needed)?;
        let anchor = self.shared.shape.first_anchor();
        if anchor < self.shared.shape.relays() {
            return self.onion.tell_relay(anchor, Note::Question(question), out);
        }
        let mut draft = self.draft();
        draft.push(&Frame::Question(question));
        self.send_draft(now, &mut draft, 0, out);
        Some(())
    }

    fn send_pings(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        for (hop, ping) in self.pings.iter_mut().enumerate().filter(|(_, ping)| ping.wanted) {
            let value = self.rng.random();
            (ping.wanted, ping.sent) = (false, Some((value, now)));
            self.onion.tell_relay(hop, Note::Ping(value), out);
        }
    }

    fn send_the_rest(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        let asks: Vec<_> = self.flights.iter_mut().filter_map(|flight| flight.next_ask(&self.shared)).collect();
        let mut asks = asks.iter().peekable();
        while asks.peek().is_some() || self.confirm_by.is_some_and(|by| by <= now) || self.outbound.claim_cell(now) {
            let mut draft = self.draft();
            while asks.next_if(|ask| draft.try_push(ask)).is_some() {}
            self.send_draft(now, &mut draft, 0, out);
        }
    }

    fn draft(&self) -> Draft {
        Draft::new(self.shared.shape, &Frame::Floor(self.floor()))
    }

    fn send_draft(&mut self, now: Stamp, draft: &mut Draft, tag: u64, out: &mut impl FnMut(Outgoing<'_>)) {
        self.outbound.fill(draft);
        (self.confirm_by, self.last_sent) = (None, now);
        self.onion.send(&mut draft.cell, draft.depth, tag, out);
    }
}
