//! Alibi's judge crate.
