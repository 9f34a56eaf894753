//! Alibi's plan crate.
