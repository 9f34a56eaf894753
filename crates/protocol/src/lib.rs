//! Alibi's protocol crate.
