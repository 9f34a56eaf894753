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
use crate::timing::{elapsed_us, hold_us};

/// The most exchanges of each kind that may be open. One that is pushed out is never timed, which is a flaw.
const MAX_OPEN: usize = 1024;

#[derive(Default)]
pub struct Leg {
    /// Doorbells to answer, with their arrivals.
    bells: Vec<(Nonce, Stamp)>,
    /// Each with the time for which this end held its doorbell.
    tokens: Exchanges<u32>,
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
            // The relay's figure can only raise the time. It includes this end's delay in answering, which is no way.
            Signal::Bound { token, waited_us } => {
                let worse = |(held_us, leg_us): (u32, u32)| leg_us.max(waited_us.saturating_sub(held_us));
                Heard::Layers { leg_us: self.tokens.finish(now, token).map(worse) }
            }
            Signal::Ack { echo } => {
                self.echoes.finish(now, echo).map_or(Heard::Nothing, |(trip, leg_us)| Heard::Ack { trip, leg_us })
            }
            Signal::Doorbell { bell } if self.bells.len() < MAX_OPEN => {
                self.bells.push((bell, now));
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
        for (bell, rung) in self.bells.drain(..) {
            link.signal(Signal::Token { bell, token: self.tokens.start(now, rng, hold_us(now, rung)) }, out);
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Direction, LinkId};

    #[test]
    fn an_ends_delay_with_a_doorbell_comes_off_the_relays_figure_and_never_off_its_own() {
        let at = |us| Stamp::default() + Duration::from_micros(us);
        let mut link = Link::new(LinkId(1), ([10, 0, 0, 1], 1).into(), &[0; 32], [0; 16], Direction::Forward);
        for (waited_us, expected_us) in [(9_000, 4_000), (6_000, 2_001), (0, 2_001)] {
            let mut leg = Leg::default();
            leg.hear(at(0), Signal::Doorbell { bell: Nonce::default() });
            leg.answer_bells(at(5_000), &mut StdRng::seed_from_u64(1), &mut link, &mut |_| {});
            let heard = leg.hear(at(7_000), Signal::Bound { token: leg.tokens.0[0].0, waited_us });
            assert!(matches!(heard, Heard::Layers { leg_us } if leg_us == Some(expected_us)));
        }
    }
}
