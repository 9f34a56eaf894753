//! Alibi's endpoint crate.
