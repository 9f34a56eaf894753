//! Alibi's log crate.
