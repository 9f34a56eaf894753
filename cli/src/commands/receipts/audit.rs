//! `alibi audit`.

use std::io::{self, Write};
use std::ops::ControlFlow::{self, Break, Continue};
use std::path::PathBuf;
use std::time::SystemTime;

use alibi_audit::viewer::Page;
use alibi_audit::{Editor, Item, Loans, Memory, Output};
use alibi_base::{BadInput, Home, Identity};
use alibi_log::Filter;
use alibi_log::calls::Refusal;
use alibi_proof::Policy;
use alibi_records::{Disowned, Network};
use alibi_verify::{Bundle, NOT_SHOWN, Question, Report, Tolerance};

use super::{Scope, block_on, outputs, until_stopped};
use crate::commands::explain::PolicyArgs;

/// A prune can take the end of the tree that a reading has fixed. The next reading fixes a later one.
const READINGS: usize = 3;

#[derive(clap::Args)]
pub struct Audit {
    /// The editor's folder, with identity.key and network.toml
    #[arg(long, env = "ALIBI_HOME")]
    home: PathBuf,
    /// Write the receipts to this file, one JSON object a line, whether the audit passes or not
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Write a sealed bundle: the receipts, closing counts, keys, borders and report
    #[arg(long, value_name = "FILE")]
    bundle: Option<PathBuf>,
    /// Write a web page with totals, filters and a map of each receipt, to open in a browser
    #[arg(long, value_name = "FILE")]
    page: Option<PathBuf>,
    /// Pass with up to this many Unproved round trips of each kind, as in lost=2%,narrow=10. The kinds are lost,
    /// narrow, long and doubtful, and cut for sessions with no closing count. The report and the bundle show it [default: none]
    #[arg(long, value_name = "KIND=LIMIT,...")]
    tolerate: Option<Tolerance>,
    /// Pass with any number of Unproved round trips and cut sessions that exposed no content: those of files and other
    /// items, under never-once alone. The report and the bundle show it
    #[arg(long)]
    accept_proved_content: bool,
    /// Fail every receipt that rests on its reporter's own clock
    #[arg(long)]
    require_echo: bool,
    /// Let a reporter's folder read her own receipts. That goes straight to the log, and not through a circuit
    #[arg(long)]
    show_my_address: bool,
    /// Print the report as one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    scope: Scope,
    #[command(flatten)]
    policy: PolicyArgs,
}

/// `audit --json` prints its one object even if an option cannot be parsed.
pub fn tell_of_bad_option(why: &clap::Error) {
    let so_far = <crate::Cli as clap::CommandFactory>::command().ignore_errors(true).try_get_matches();
    let is_audit = so_far.is_ok_and(|words| words.subcommand_name() == Some("audit"));
    if why.use_stderr() && is_audit && std::env::args_os().any(|word| word == "--json") {
        println!("{}", failure(why.to_string().lines().next().unwrap_or_default().trim_start_matches("error: ")));
    }
}

fn failure(why: &str) -> serde_json::Value {
    serde_json::json!({"passed": false, "error": why})
}

impl Audit {
    /// Says whether the audit passed.
    pub fn run(self) -> anyhow::Result<bool> {
        let (report, out) = (self.report(), &mut io::stdout().lock());
        match (&report, self.json) {
            (Ok(report), false) => write!(out, "{report}")?,
            (Ok(report), true) => {
                println!(
                    "{}",
                    serde_json::json!({"passed": report.passed(), "report": report, "not_shown": NOT_SHOWN})
                );
            }
            (Err(why), true) => println!("{}", failure(&format!("{why:#}"))),
            (Err(_), false) => {}
        }
        Ok(report?.passed())
    }

    fn report(&self) -> anyhow::Result<Report> {
        let (home, filter) = (Home::new(&self.home), self.scope.clone().filter()?);
        let policy = (self.policy.text() != Default::default()).then(|| self.policy.policy()).transpose()?;
        let (network, identity) = (Network::of(&home)?, home.identity()?);
        if network.operator_keys.contains(&identity.public()) {
            return Err(BadInput::new("the operator's key reads no receipts; use `alibi admin add-editor`").into());
        }
        if alibi_client::Reporter::is_at(&home) && !self.show_my_address {
            let why = "this is a reporter's folder, and an audit would show the cooperative her address; ask an editor \
                       to run it, or add --show-my-address";
            return Err(BadInput::new(why).into());
        }
        outputs::check_apart([&self.export, &self.bundle, &self.page].into_iter().flatten())?;
        let (mut readings, mut first) = (1..READINGS, None);
        loop {
            let memory = Memory::of(&home)?;
            match block_on(until_stopped(self.read(&network, &identity, &filter, policy.clone(), memory, first.take())))
            {
                Err(why)
                    if matches!(why.downcast_ref(), Some(Refusal::OutOfRange | Refusal::Pruned(_)))
                        && readings.next().is_some() => {}
                Err(why) => return Err(why),
                Ok(Continue(loans)) => first = Some(loans),
                Ok(Break(report)) => return Ok(report),
            }
        }
    }

    /// It continues if counts have come that it waited for, so that the log must be read again.
    async fn read(
        &self,
        network: &Network,
        identity: &Identity,
        filter: &Filter,
        policy: Option<Policy>,
        memory: Memory,
        first: Option<Loans>,
    ) -> anyhow::Result<ControlFlow<Report, Loans>> {
        let create = |path: &Option<PathBuf>| path.clone().map(Output::create).transpose();
        let mut page = create(&self.page)?.map(|out| (Page::new(policy.clone(), self.require_echo), out));
        let (mut export, bundle) = (create(&self.export)?, create(&self.bundle)?);

        let may_wait = first.is_none();
        let editor = Editor::connect(network.clone(), identity.clone()).await?.as_of(first);
        let (home, network) = (Home::new(&self.home), editor.shards().network());
        editor.shards().keep_keys(&home).await?;
        let reading = editor.begin(filter).await?;
        if editor.disowned().is_of(network) {
            editor.disowned().keep_at(&Disowned::path_beside(&home.network_path()), network)?;
        }
        if reading.scope != *filter {
            eprintln!("This key may not read {filter}. The audit covers only {}.", reading.scope);
        }
        let mut tolerance = self.tolerate.clone().unwrap_or_default();
        tolerance.accepts_proved_content = self.accept_proved_content;
        let question = Question { scope: reading.scope.clone(), policy, tolerance, requires_echo: self.require_echo };
        let begin = |out| {
            let permit = reading.permit.clone().ok_or(BadInput::new("only an editor seals a bundle; use --export"))?;
            anyhow::Ok(Bundle::begin(out, network, &question, permit))
        };
        let mut bundle = bundle.map(begin).transpose()?;
        let mut loans = Loans::at(SystemTime::now());
        let write = |items: &[Item]| {
            loans.note(items);
            let lines = if export.is_some() || bundle.is_some() { Item::lines(items)? } else { Vec::new() };
            if let Some(out) = &mut export {
                Item::export(items, &lines, out)?;
            }
            if let Some((page, _)) = &mut page {
                items.iter().for_each(|item| page.add(item));
            }
            let Some(bundle) = &mut bundle else { return Ok(()) };
            items.iter().zip(lines).try_for_each(|(item, line)| {
                bundle.add(line, item.receipt.is_some(), item.entry().circuit.context().borders)
            })
        };
        let report = editor.audit(reading, question, memory, write).await?;
        if may_wait && !loans.open().is_empty() {
            eprintln!("Waiting for sessions that a reporter's app has yet to close.");
            if loans.await_counts(&editor, &report.scope).await? {
                return Ok(Continue(loans));
            }
        }

        if let Some(export) = export {
            let export = export.without_outranked(&report.outranked)?;
            eprintln!("Wrote {} receipts to {}", report.receipts(), export.finish()?.display());
        }
        if let Some(bundle) = bundle {
            let (out, fingerprint) = bundle.seal(&report, identity)?;
            eprintln!("Wrote the bundle {}. Its fingerprint is {fingerprint}", out.finish()?.display());
        }
        if let Some((page, mut out)) = page {
            page.write(&report, &mut out)?;
            eprintln!("Wrote the page {}. Open it in a browser.", out.finish()?.display());
        }
        Ok(Break(report))
    }
}
