//! Alibi's proof crate.
