//! Alibi's world crate.
