//! While her app runs, it lends its clients to her commands, so that a command can find a circuit built and a session open.
//!
//! A client is lent whole, to one command at a time, and only for the very terms that it was started with. It is
//! lent again only if that command left nothing of its own in it. A command that finds no app runs its own client.

mod borrow;
mod lend;
mod wire;

pub use borrow::{is_lending, key_from_app};
pub use lend::Lender;
#[doc(hidden)]
pub use wire::reads_as_message;
