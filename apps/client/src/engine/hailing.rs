//! Telling a dead entry from an overloaded network.
//!
//! In both, nothing answers. After a death she should build at once, but in an overload everybody's builds would keep it
//! going. So while her allowance holds a drawn circuit back, she *hails* its entry with one challenge, which takes two
//! packets. That relay was about to see her address anyway. See `journal/holds-after-a-death.md`.

use alibi_base::Stamp;
use alibi_onion::survey::Answer;
use alibi_records::receipts::Link;

use super::state::Core;
use crate::routing::progress::{Activity, Scouted};
use crate::turn::Turn;

impl Core {
    pub(super) fn hail(&mut self, turn: &mut Turn) -> Option<()> {
        let circuit = &self.circuits[self.control()?];
        let is_in_doubt = circuit.health.suspect() == Some(0)
            && circuit.is_worth_hurrying()
            && !self.traffic.allowance.has_met_queue(turn.now);
        if is_in_doubt && self.progress.hail.is_none() && self.way.link() == Link::Udp {
            let entry = self.progress.drawn().first()?.as_entry(self.is_ipv6_only())?;
            self.progress.hail = Some(Scouted::new(entry, Link::Udp, turn));
        }
        Some(())
    }

    /// Takes a datagram that is no circuit's.
    pub(super) fn hail_answered(&mut self, datagram: &[u8], now: Stamp) {
        if let (Some(hail), Activity::Drawn { choice, .. }) = (&mut self.progress.hail, &self.progress.activity)
            && Answer::decode(datagram).is_some_and(|answer| answer.nonce == hail.nonce)
            && let Some(sent) = hail.sent
        {
            hail.answered = true;
            if choice.is_entry_prompt(now.at_most_since(sent)) {
                self.traffic.lateness.prompt(now);
                self.traffic.heard(now);
            }
        }
    }

    /// Has her draw again, if the entry that she hailed has had ample time and has not answered.
    pub(super) fn pass_over_silent_entry(&mut self, now: Stamp) -> Option<Activity> {
        let sent = self.progress.hail.as_ref().filter(|hail| !hail.answered)?.sent?;
        let Activity::Drawn { hops, choice } = &self.progress.activity else { return None };
        (sent + 2 * choice.predicted_rtt() < now).then_some(())?;
        self.progress.chooser.as_mut()?.suspects.note(hops, 0, now);
        Some(Activity::Free)
    }
}
