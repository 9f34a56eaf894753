//! `alibi sent`.

use std::path::PathBuf;
use std::process::ExitCode;

use alibi_newsroom::disownings;
use alibi_newsroom::mail::{Outbox, Record, Recorded, Shown};
use serde_json::json;

use super::HomeArgs;
use super::json::Json;
use super::mail::{facts_in_words, in_json};
use crate::commands::letters::{files_in_words, plain, time_in_words};

const SHOWN: &str = "Whoever has your home and its key can read this record, and its certificates prove that you sent each item. \
                     `alibi lock` seals it, and `alibi sent --keep-none` destroys it.";

#[derive(clap::Args)]
pub struct Sent {
    /// Also write each one there, unsealed: its message, its list of files and its certificate
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Destroy the record, and keep none from now on
    #[arg(long, conflicts_with_all = ["out", "keep"])]
    keep_none: bool,
    /// Keep a record again
    #[arg(long)]
    keep: bool,
    #[command(flatten)]
    home: HomeArgs,
    #[command(flatten)]
    pub json: Json,
}

/// It uses no network.
pub fn run(asked: &Sent) -> anyhow::Result<ExitCode> {
    let reporter = asked.home.reporter()?;
    let record = Record::of(&reporter);
    if asked.keep || asked.keep_none {
        record.keep(asked.keep)?;
    }
    if asked.keep_none {
        for item in Outbox::of(&reporter).list()?.kept {
            let id = item.id;
            eprintln!(
                "Your outbox still has all of {id:.8}, which an editor has. `alibi outbox --remove {id:.8}` destroys that copy."
            );
        }
    }
    let (mut listed, mut is_whole, disowned) = (Vec::new(), true, disownings::known(&reporter)?);
    for slip in record.slips()?.iter().rev() {
        let opened = record.open(slip).inspect_err(|why| eprintln!("alibi: {why:#}"));
        is_whole &= opened.is_ok();
        let Ok(recorded @ Recorded { item, message, .. }) = &opened else { continue };
        let folder = asked.out.as_ref().map(|out| recorded.write_out(out)).transpose()?;
        let has_certificate = recorded.certificate().is_some();
        let mut told = in_json(item, disowned.as_ref());
        (told["message"], told["has_certificate"]) = (json!(message), json!(has_certificate));
        listed.push(told);
        if asked.json.wanted {
            continue;
        }
        let (time, files) = (time_in_words(item.posted_ms), files_in_words(item.files, item.files_bytes));
        println!("{}  {time}  {:?}  {files}", item.id, item.story);
        if let Shown::Stored { bureau, facts, .. } = item.state_to_show(disowned.as_ref()) {
            println!("  {}", plain(&format!("stored at {bureau}; {}", facts_in_words(&facts))));
        }
        item.waived().if_any().iter().for_each(|waiver| println!("  {}", waiver.warning()));
        message.lines().for_each(|line| println!("  | {}", plain(line)));
        match folder {
            _ if !has_certificate && slip.is_open() => println!("  `alibi replies` asks for its certificate."),
            _ if !has_certificate => println!("  The log has no certificate for it."),
            Some(folder) => println!("  Written to {}, with its certificate", folder.display()),
            None => {}
        }
    }
    asked.json.note(json!({ "is_kept": record.is_kept(), "items": listed }));
    eprintln!("{}", if record.is_kept() { SHOWN } else { "You keep no record. `alibi sent --keep` begins one." });
    anyhow::ensure!(is_whole, "some of the record is damaged; `alibi outbox --remove ITEM` gives an item up");
    Ok(ExitCode::SUCCESS)
}
