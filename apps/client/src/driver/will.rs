//! Keeping a client's [standing count](crate::platform::standing_counts) true.

use alibi_records::receipts::ClaimId;

use crate::platform::standing_counts::StandingCounts;
use alibi_engine::Core;

/// What a client would leave to the next, if it were killed now.
pub(super) struct Will {
    pub counts: StandingCounts,
    /// The round trip before which its own count stands.
    before: Option<ClaimId>,
}

impl Will {
    pub fn new(counts: StandingCounts) -> Box<Self> {
        Box::new(Self { counts, before: None })
    }

    /// Call it in each turn, before any packet is handed out.
    pub fn revise(&mut self, core: &Core) {
        if core.may_transmit_payload() {
            self.before = None;
            self.counts.destroy().expect("an open file in memory can be emptied");
        } else if core.pause_before().is_some_and(|next| self.before.replace(next) != Some(next))
            && let Some(Err(why)) = core.count_so_far().map(|count| self.counts.put(&count))
        {
            tracing::debug!("a kill would leave the session with no count: {why}");
        }
    }
}
