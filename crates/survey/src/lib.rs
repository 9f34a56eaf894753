//! Alibi's survey crate.
