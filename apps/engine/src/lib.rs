//! All that a reporter's client decides: it builds circuits that can prove, sends round trips, and has their receipts saved.
//!
//! It names no operating system. A host gives a [`Core`] the time, datagrams, randomness and what it had kept, and carries out its
//! [`Action`]s. What a proof rests on is left to `alibi-prover`. Each module here imports only those below it.
//!
//! | Module | Owns |
//! |---|---|
//! | `engine` | One client's wiring |
//! | `routing` | Plans, choosing, dialling, leases' renewal, and each circuit's role and health |
//! | `congestion` | What a client has measured of its path, and how fast it lets cells out |

mod attempt;
mod congestion;
mod engine;
mod event;
mod profile;
mod refusal;
pub mod retrying;
mod routing;
mod slot;
mod turn;

pub use engine::Core;
pub use event::{Event, Flow, Offer, Outlook, RestNews};
pub use profile::{Bureaus, Consent, Hiding, Profile, bureau_names};
pub use refusal::Refusal;
pub use routing::chooser;
pub use routing::dial::{outside, why_forbidden};
pub use routing::knock::Knock;
pub use routing::memories::Memories;
pub use slot::{Kept, Slot};
pub use turn::{Action, DriverState, Wiring};
