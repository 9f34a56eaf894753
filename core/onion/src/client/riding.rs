//! What a client can do to have one cell serve several ends.

use std::time::Duration;

use alibi_base::Stamp;

use super::ClientCircuit;
use super::flight::Flight;

impl ClientCircuit {
    /// If a cell is about to leave for the endpoint anyway: the longest that a control message should wait for it.
    pub fn next_cell_within(&self, now: Stamp) -> Option<Duration> {
        if self.outbound.is_due(now) {
            return Some(Duration::ZERO);
        }
        (self.unsent_cells() > 0).then(|| self.pacer.ready_at().at_least_since(now) + 2 * self.cue_time())
    }

    /// Under `echo`, lets the times of a short round trip wait this long after its reply, so that the next request's cue may
    /// bring them. Its question leaves as soon as ever, so no time is the longer for it. With zero, none waits any longer.
    pub fn defer_answers(&mut self, wait: Duration) {
        self.shared.echo.iter_mut().for_each(|echo| echo.defer_answers(wait));
    }

    /// Whether any cell of a request, or a call for a resend, waits to leave.
    pub fn has_unsent(&self) -> bool {
        self.flights.iter().any(|flight| flight.unsent_cells() > 0 || flight.wants_resend())
    }

    /// Whether its round trips lack only answers to questions, whose lateness is in no time.
    pub fn awaits_only_answers(&self) -> bool {
        !self.flights.is_empty() && self.flights.iter().all(Flight::lacks_only_answers)
    }

    /// Under `echo`, sets how old a cue may be for the request that asked for it. A busy machine then asks again less often.
    pub fn set_cue_life(&mut self, life: Duration) {
        self.shared.echo.iter_mut().for_each(|echo| echo.cue_life = life);
    }
}
