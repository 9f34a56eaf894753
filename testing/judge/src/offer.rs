//! An offer, as the attempts at it add up.

use crate::{Outcome, Sent, Trip};

/// The round trips of one offer, in the order of sending. There is at least one.
#[derive(Clone, Copy)]
pub(crate) struct Offer<'a>(pub &'a [Trip]);

impl<'a> Offer<'a> {
    pub fn first(self) -> &'a Trip {
        &self.0[0]
    }

    pub fn attempts(self) -> impl Iterator<Item = &'a Sent> {
        self.0.iter().filter_map(|trip| trip.sent.as_ref())
    }

    /// The attempt that decides how the offer counts: one that was not Proved, if there is any.
    pub fn worst(self) -> &'a Trip {
        let ended = |outcome| self.0.iter().find(|trip| trip.outcome == outcome);
        ended(Outcome::Unproved).or_else(|| ended(Outcome::Unknown)).unwrap_or(self.first())
    }

    /// When the last of its receipts was saved.
    pub fn saved_us(self) -> Option<i64> {
        self.attempts().map(|sent| sent.saved_us).reduce(|a, b| Some(a?.max(b?))).flatten()
    }

    /// The attempt that brought the service's reply.
    pub fn answer(self) -> Option<&'a Sent> {
        self.attempts().find(|sent| sent.replied_us.is_some() && !sent.service_failed)
    }

    /// Whether payload left and no answer came.
    pub fn is_unanswered(self) -> bool {
        self.first().sent.is_some() && self.answer().is_none()
    }
}
