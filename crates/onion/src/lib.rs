//! Alibi's onion crate.
