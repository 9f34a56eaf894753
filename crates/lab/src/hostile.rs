//! Hostile relays.
use crate::stage::Stage;
#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long)]
    home: std::path::PathBuf,
}
pub(crate) fn arguments(_: &Stage, _: usize) -> Vec<String> {
    vec![]
}
pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    alibi_relay::run(&alibi_base::Home::new(arguments.home))
}
