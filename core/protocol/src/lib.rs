//! What a client and its endpoint say to each other inside a circuit, encoded with `alibi_base::wire`.
//!
//! Cells, timing and resends are the onion crate's. Control messages may be lost, so whoever asks asks again.

pub mod advice;
mod contacts;
mod control;
mod hello;
mod invitation;
pub mod mail;
mod moment;
pub mod service;
pub mod signpost;
pub mod streams;
pub mod upload;
mod vouched;

pub use contacts::{Bureau, Contact, Contacts, MixedContacts, Operators, VouchedContacts};
pub use control::{Claims, Down, Findings, Lease, LeaseRequest, Up};
pub use hello::{Dismissal, Hello, Redemption};
pub use invitation::Invitation;
pub use moment::Moment;
pub use vouched::Vouched;
