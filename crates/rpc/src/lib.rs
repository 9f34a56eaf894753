//! Alibi's rpc crate.
