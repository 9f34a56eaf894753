//! Alibi's audit crate.
