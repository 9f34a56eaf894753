//! All that a reporter's client decides: it builds circuits that can prove, sends round trips, and has their receipts saved.
//!
//! It names no operating system. A host gives a [`Core`] the time, datagrams, randomness and what it had kept, and carries out its
//! [`Action`]s. What a proof rests on is left to `alibi-prover`. Each module here imports only those below it.
//!
//! A host, such as a phone's, does what `Driver` in `alibi-client` does:
//!
//! 1. It makes one [`DriverState`], and [`Core::new`] from a [`Profile`] and all that was [`Kept`]. Until its clock and its
//!    TCP have been tested on real machines, the profile's timing must be `Echo`, and [`DriverState::counts_resends`] false.
//! 2. It passes each datagram to [`Core::receive`], and each request to [`Core::offer`].
//! 3. After those, and whenever the time that it was last given has come, it calls [`Core::advance`] and then
//!    [`Core::transmit`], and sends the packets at once.
//! 4. It carries out each [`Action`]. Every offer's outcome is an [`Event`], and every cause for sending nothing a [`Refusal`].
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
pub use routing::knock::{Errand, Knock};
pub use routing::memories::Memories;
pub use slot::{Kept, Slot};
pub use turn::{Action, DriverState, Wiring};
