//! An end's timing of its own leg, for never-twice.
//!
//! Each timed cell on the leg is inside an exchange that starts and finishes at this end, and that the relay
//! cannot finish before it has an unpredictable value from the start. A cell going out carries an echo, which the
//! relay's ack repeats. A cell coming in repeats a token, which this end sent in answer to a doorbell.

use std::collections::VecDeque;

use alibi_base::Stamp;
use rand::prelude::*;

use crate::Outgoing;
use crate::client::Trip;
use crate::link::{Link, Nonce, Signal};
use crate::timing::elapsed_us;

/// The most exchanges of each kind that may be open. One that is pushed out is never timed, which is a flaw.
const MAX_OPEN: usize = 1024;

#[derive(Default)]
pub struct Leg {
    bells: Vec<Nonce>,
    tokens: Exchanges<()>,
    echoes: Exchanges<Trip>,
}

/// What a cell's signal meant.
pub enum Heard {
    /// The cell has layers. If it came with a token, this is the leg's RTT.
    Layers {
        leg_us: Option<u32>,
    },
    Ack {
        trip: Trip,
        leg_us: u32,
    },
    Destroy,
    Nothing,
}

impl Leg {
    pub fn hear(&mut self, now: Stamp, signal: Signal) -> Heard {
        match signal {
            Signal::Plain | Signal::Timed { .. } => Heard::Layers { leg_us: None },
            // The relay's figure can only raise the time.
            Signal::Bound { token, waited_us } => {
                Heard::Layers { leg_us: self.tokens.finish(now, token).map(|((), leg_us)| leg_us.max(waited_us)) }
            }
            Signal::Ack { echo } => {
                self.echoes.finish(now, echo).map_or(Heard::Nothing, |(trip, leg_us)| Heard::Ack { trip, leg_us })
            }
            Signal::Doorbell { bell } if self.bells.len() < MAX_OPEN => {
                self.bells.push(bell);
                Heard::Nothing
            }
            Signal::Destroy => Heard::Destroy,
            Signal::Doorbell { .. } | Signal::Token { .. } => Heard::Nothing,
        }
    }

    pub fn is_rung(&self) -> bool {
        !self.bells.is_empty()
    }

    pub fn answer_bells(&mut self, now: Stamp, rng: &mut StdRng, link: &mut Link, out: &mut impl FnMut(Outgoing<'_>)) {
        for bell in self.bells.drain(..) {
            link.signal(Signal::Token { bell, token: self.tokens.start(now, rng, ()) }, out);
        }
    }

    /// The signal for a timed cell that is about to leave.
    pub fn time(&mut self, now: Stamp, rng: &mut StdRng, trip: Trip) -> Signal {
        Signal::Timed { echo: self.echoes.start(now, rng, trip) }
    }
}

#[derive(Default)]
struct Exchanges<T>(VecDeque<(Nonce, Stamp, T)>);

impl<T> Exchanges<T> {
    fn start(&mut self, now: Stamp, rng: &mut StdRng, about: T) -> Nonce {
        if self.0.len() == MAX_OPEN {
            self.0.pop_front();
        }
        let nonce = rng.random();
        self.0.push_back((nonce, now, about));
        nonce
    }

    /// A value finishes one exchange only.
    fn finish(&mut self, now: Stamp, nonce: Nonce) -> Option<(T, u32)> {
        let (_, started, about) = self.0.remove(self.0.iter().rposition(|(open, ..)| *open == nonce)?)?;
        Some((about, elapsed_us(now, started)))
    }
}
