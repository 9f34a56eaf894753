//! Ending a back-off that an outage caused, once the outage is over.

use alibi_base::Stamp;

use super::Core;
use super::progress::Activity;

impl Core {
    /// A bootstrap circuit that answers when nothing did shows that the network is back, unless it was only queueing.
    pub(super) fn mind_comeback(&mut self, now: Stamp) {
        let answering = self.circuits.iter().find(|it| it.is_open() && !it.health.is_silent());
        if std::mem::replace(&mut self.is_cut_off, answering.is_none())
            && answering.is_some_and(|circuit| circuit.prover.is_none())
            && !self.allowance.has_met_queue(now)
            && self.progress.chooser().is_some_and(|chooser| chooser.reconnected(now))
        {
            self.progress.refusal = None;
            if matches!(self.progress.activity, Activity::Until(_)) {
                self.progress.enter(Activity::Free);
            }
        }
    }
}
