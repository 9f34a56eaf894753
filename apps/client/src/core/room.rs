//! Giving back the room that a burst took. Left alone, each list would stay as large as its worst moment ever made it.

use std::time::Duration;

use alibi_base::Stamp;

use super::Core;

/// It waits for a turn that is taken anyway.
const TIDY_EVERY: Duration = Duration::from_secs(30);

impl Core {
    pub(super) fn give_back_room(&mut self, now: Stamp) {
        if now < self.tidied + TIDY_EVERY {
            return;
        }
        self.tidied = now;
        self.circuits.shrink_to_fit();
        self.waiting.shrink_to_fit();
        self.counts.give_back_room(now);
        for circuit in &mut self.circuits {
            circuit.wire.give_back_room();
            circuit.prover.iter_mut().for_each(|prover| prover.flights.shrink_to_fit());
        }
    }
}
