//! The part of a client that its proofs rest on: what must hold before payload leaves, and what is signed afterwards.
//!
//! ```text
//! FreshLease + OpenSession + Carrying --> Clearance --> InFlight --> Settled --> Timed --> SignedClaim
//! ```
//!
//! No other crate can make one of these but from those before it. The crate has no I/O. It leaves verdicts to
//! `alibi-proof`, and the timing of cells to `alibi-onion`. Its caller chooses relays and moments, which can cost proofs
//! and cannot make one false. The caller is trusted to pass each circuit's datagrams and events on as they came, to say
//! that a snapshot's number is on disk only once it is, and to ask for [`Timing::Own`](alibi_proof::Timing::Own)
//! only on a steady machine.

mod claim;
mod clearance;
mod counts;
mod course;
mod flight;
mod heads;
mod lease;
mod rests;
mod session;
mod tcp;

pub use claim::{Sealed, SignedClaim, Timed};
pub use clearance::{Clearance, Gate};
pub use counts::{Carrying, Counts, DEFAULT_MAX_UNPROVED};
pub use course::{Course, Tuning};
pub use flight::{InFlight, Outcome, Settled};
pub use heads::{BadHead, Heads};
pub use lease::{BadLease, FreshLease, Leases, Listing, Wish};
pub use rests::Rest;
pub use session::{Calendar, Moment, OpenSession, Session};
