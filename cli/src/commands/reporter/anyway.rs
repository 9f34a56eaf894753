//! `--anyway`: her consent to waive what cannot be proved, and what she is told of it.

use alibi_proof::Waiver;
use serde_json::json;

use super::json::Json;

#[derive(clap::Args, Clone, Copy)]
pub struct Anyway {
    /// Waive as little of your policy as cannot be proved, and prove the rest. No relay or bureau is in any of your
    /// countries, but packets may cross those that are waived. It then exits 1
    #[arg(long = "anyway", id = "anyway")]
    pub is_given: bool,
}

/// Says what was waived, if anything was.
pub fn tell(waived: &Waiver, json: &Json) {
    json.note(json!({ "waived": waived.if_any() }));
    waived.if_any().into_iter().for_each(|waived| eprintln!("{}", waived.warning()));
}

/// Fails if anything was waived, although the command has `done` its work.
pub fn check(waived: &Waiver, done: &str) -> anyhow::Result<()> {
    anyhow::ensure!(waived.is_empty(), "{done}, but only by waiving {waived}");
    Ok(())
}
