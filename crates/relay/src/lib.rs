//! Alibi's relay crate.
