//! Alibi's planner crate.
