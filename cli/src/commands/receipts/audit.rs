//! `alibi audit`.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use alibi_audit::viewer::Page;
use alibi_audit::{Editor, Item, write_line};
use alibi_base::{BadInput, Home, files};
use alibi_records::Network;
use alibi_verify::{Bundle, NOT_SHOWN, Question, Report, Tolerance};
use tempfile::NamedTempFile;

use super::Scope;
use crate::commands::explain::PolicyArgs;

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
    /// narrow, long and doubtful. The report and the bundle show it [default: none]
    #[arg(long, value_name = "KIND=LIMIT,...")]
    tolerate: Option<Tolerance>,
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

impl Audit {
    /// Says whether the audit passed.
    pub async fn run(self) -> anyhow::Result<bool> {
        let (home, filter) = (Home::new(self.home), self.scope.filter()?);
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
        let outputs: Vec<&PathBuf> = [&self.export, &self.bundle, &self.page].into_iter().flatten().collect();
        if BTreeSet::from_iter(&outputs).len() < outputs.len() {
            return Err(BadInput::new("two of --export, --bundle and --page name the same file").into());
        }
        let mut page = self.page.map(Output::create).transpose()?.map(|out| (Page::new(policy.clone()), out));
        let mut export = self.export.map(Output::create).transpose()?;
        let bundle = self.bundle.map(Output::create).transpose()?;

        let editor = Editor::connect(network.clone(), identity.clone()).await?;
        let reading = editor.begin(&filter).await?;
        if reading.scope != filter {
            eprintln!("This key may not read {filter}. The audit covers only {}.", reading.scope);
        }
        let question = Question { scope: reading.scope.clone(), policy, tolerance: self.tolerate.unwrap_or_default() };
        let begin = |out| {
            let permit = reading.permit.clone().ok_or(BadInput::new("only an editor seals a bundle; use --export"))?;
            anyhow::Ok(Bundle::begin(out, &network, &question, permit)?)
        };
        let mut bundle = bundle.map(begin).transpose()?;
        let write = |items: &[Item]| {
            let lines = if export.is_some() || bundle.is_some() { Item::lines(items)? } else { Vec::new() };
            if let Some(out) = &mut export {
                Item::export(items, &lines, out)?;
            }
            if let Some((page, _)) = &mut page {
                items.iter().for_each(|item| page.add(item));
            }
            let Some(bundle) = &mut bundle else { return Ok(()) };
            items
                .iter()
                .zip(&lines)
                .try_for_each(|(item, line)| bundle.add(line, item.entry().circuit.context().borders))
        };
        let report = editor.audit(reading, question, &home.data().join("checkpoints.toml"), write).await?;

        if let Some(export) = export {
            eprintln!("Wrote {} receipts to {}", report.receipts(), export.finish()?.display());
        }
        if let Some(bundle) = bundle {
            let (out, fingerprint) = bundle.seal(&report, &identity)?;
            eprintln!("Wrote the bundle {}. Its fingerprint is {fingerprint}", out.finish()?.display());
        }
        if let Some((page, mut out)) = page {
            page.write(&report, &mut out)?;
            eprintln!("Wrote the page {}. Open it in a browser.", out.finish()?.display());
        }
        print(&report, self.json)?;
        Ok(report.passed())
    }
}

fn print(report: &Report, json: bool) -> io::Result<()> {
    let out = &mut io::stdout().lock();
    if json {
        write_line(out, &serde_json::json!({"passed": report.passed(), "report": report, "not_shown": NOT_SHOWN}))
    } else {
        write!(out, "{report}")
    }
}

/// A file that takes its name only once it is whole, so that a read that breaks off spoils no earlier export.
struct Output {
    path: PathBuf,
    file: BufWriter<NamedTempFile>,
}

impl Output {
    fn create(path: PathBuf) -> Result<Self, BadInput> {
        if path.exists() && !path.is_file() {
            return Err(files::blame(&path, "not a regular file"));
        }
        let folder = path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."));
        let file = NamedTempFile::new_in(folder).map_err(|why| files::blame(folder, why.kind()))?;
        Ok(Self { path, file: BufWriter::with_capacity(1 << 20, file) })
    }

    fn finish(self) -> io::Result<PathBuf> {
        let file = self.file.into_inner()?;
        file.as_file().sync_all()?;
        file.persist(&self.path)?;
        Ok(self.path)
    }
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
