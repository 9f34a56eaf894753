//! What leaves a client's circuit, and in what order: tokens, requests, and then whatever could not ride on them.

use alibi_base::Stamp;
use rand::Rng;

use super::{ClientCircuit, State};
use crate::channel::Channel;
use crate::frame::{Draft, Frame};
use crate::layer::{CELL, Note};
use crate::link::{Onward, Signal};
use crate::packet::Cell;
use crate::{CELL_BYTES, Outgoing, RELAYS};

/// A circuit's keys.
pub struct Onion {
    pub entry: Onward,
    /// One for each hop that has answered, the entry's first.
    pub layers: Vec<Channel>,
}

impl Onion {
    /// Seals the plaintext that is in place for the hop at `depth`, wraps it for each relay before, and sends it.
    fn send(
        &mut self,
        cell: &mut Cell,
        depth: usize,
        signal: Signal,
        tag: u64,
        out: &mut impl FnMut(Outgoing<'_>),
    ) -> Option<()> {
        // A forward stamp names the cell by its number, so that is the same in every layer.
        let (entry, inner) = self.layers[..=depth].split_first_mut()?;
        inner.iter_mut().for_each(|layer| layer.catch_up(entry));
        self.layers[depth].seal(&[], CELL.span(cell, depth))?;
        (0..depth).rev().try_for_each(|relay| CELL.wrap(cell, relay, &mut self.layers[relay], Note::Pass))?;
        self.entry.link.as_mut().map(|link| link.send(cell, signal, tag, out))
    }
}

impl ClientCircuit {
    /// Hands out every packet that is due. The caller sends them after `now`.
    pub fn transmit(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        match (&mut self.state, &mut self.onion.entry.link) {
            (State::Building(builder), _) => builder.transmit(now, &self.onion.entry, &self.onion.layers, out),
            (State::Open, Some(link)) => {
                self.leg.answer_bells(now, &mut self.rng, link, out);
                self.send_requests(now, out);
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
        for at in 0..self.flights.len() {
            while self.flights[at].may_send(&self.shared) && (self.flights[at].is_probe() || self.pacer.take(now)) {
                let (mut draft, trip) = (self.draft(), self.flights[at].trip);
                let Some((frame, tag)) = self.flights[at].next_cell(now, gap_us, &mut self.shared) else { break };
                draft.push(&frame);
                let signal =
                    if self.shared.time_legs { self.leg.time(now, &mut self.rng, trip) } else { Signal::Plain };
                self.send_draft(now, &mut draft, signal, tag, out);
            }
        }
    }

    fn send_pings(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        for (hop, ping) in self.pings.iter_mut().enumerate().filter(|(_, ping)| ping.wanted) {
            let (mut cell, value) = ([0; CELL_BYTES], self.rng.random());
            (ping.wanted, ping.sent) = (false, Some((value, now)));
            crate::packet::put(CELL.plaintext(&mut cell, hop), &Note::Ping(value));
            self.onion.send(&mut cell, hop, Signal::Plain, 0, out);
        }
    }

    fn send_the_rest(&mut self, now: Stamp, out: &mut impl FnMut(Outgoing<'_>)) {
        let mut asks: Vec<_> = self.flights.iter_mut().filter_map(|flight| flight.next_ask(&self.shared)).collect();
        let dates = &mut self.shared.dates;
        asks.extend(dates.due.filter(|due| *due <= now).map(|_| dates.ask(now)));
        let mut asks = asks.iter().peekable();
        while asks.peek().is_some() || self.confirm_by.is_some_and(|by| by <= now) || self.outbound.claim_cell(now) {
            let mut draft = self.draft();
            while asks.next_if(|ask| draft.try_push(ask)).is_some() {}
            self.send_draft(now, &mut draft, Signal::Plain, 0, out);
        }
    }

    fn draft(&self) -> Draft {
        let mut draft = Draft::new();
        draft.push(&Frame::Floor(self.floor()));
        draft
    }

    fn send_draft(
        &mut self,
        now: Stamp,
        draft: &mut Draft,
        signal: Signal,
        tag: u64,
        out: &mut impl FnMut(Outgoing<'_>),
    ) {
        self.outbound.fill(draft);
        (self.confirm_by, self.last_sent) = (None, now);
        self.onion.send(&mut draft.cell, RELAYS, signal, tag, out);
    }
}
