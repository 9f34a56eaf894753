//! Alibi's replica crate.
