//! Alibi's directory crate.
