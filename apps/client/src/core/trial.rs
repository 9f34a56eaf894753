//! Asking whether the log would save a claim, for a client that is to send nothing.

use std::time::Duration;

use alibi_base::Stamp;
use alibi_protocol::Up;
use alibi_records::receipts::NotSaved;

use super::Core;
use super::turn::Turn;

const ASK_EVERY: Duration = Duration::from_secs(1);

/// A trial that has not passed yet.
pub struct Trial {
    pub trouble: NotSaved,
    ask_at: Stamp,
}

impl Core {
    /// Has it not be ready until the log has passed a trial. Otherwise only an offer finds out, by opening a session.
    pub fn try_log(&mut self) {
        self.trial = Some(Trial { trouble: NotSaved::Unreachable, ask_at: Stamp::default() });
    }

    pub(super) fn ask_for_trial(&mut self, turn: &mut Turn) {
        let control = self.control();
        if let Some((trial, control)) = self.trial.as_mut().zip(control)
            && turn.reached(trial.ask_at)
        {
            self.circuits[control].say(&Up::TryLog, turn.now);
            trial.ask_at = turn.after(ASK_EVERY);
        }
    }

    pub(super) fn log_tried(&mut self, outcome: Result<(), NotSaved>) {
        self.trial = self.trial.take().zip(outcome.err()).map(|(trial, trouble)| Trial { trouble, ..trial });
    }
}
