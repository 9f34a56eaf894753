//! Which of a client's claims would outlive it.

use std::collections::VecDeque;

use alibi_base::codec;
use alibi_proof::Reason;
use alibi_records::receipts::{ClaimId, Context, Run};

/// A claim that is signed and on disk, and why it has no times, if it has none.
pub(crate) type KeptClaim = (ClaimId, Option<Reason>);

/// The signed claims that the store is writing, by ticket.
#[derive(Default)]
pub(crate) struct Keeping(VecDeque<(u64, KeptClaim)>);

impl Keeping {
    /// Takes a run as it goes to the store.
    pub fn add(&mut self, ticket: u64, stored: &[u8]) {
        let Ok((context, run)) = codec::decode::<(Context, Run)>(stored) else { return };
        let session = context.session.id();
        self.0.extend(run.claims().iter().map(|it| (ticket, (ClaimId { session, seq: it.seq }, it.measured.err()))));
    }

    pub fn take(&mut self, durable: u64) -> impl Iterator<Item = KeptClaim> {
        std::iter::from_fn(move || self.0.pop_front_if(|(ticket, _)| *ticket <= durable).map(|(_, claim)| claim))
    }
}
