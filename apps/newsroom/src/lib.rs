//! What a reporter does with a client: sealed items and replies, files, and the proxy.
//!
//! It uses only the public API of `alibi-client`, as any other program may.

pub mod disownings;
pub mod loan;
pub mod mail;
pub mod transfer;
