//! `alibi desk`.

use std::fs::File;
use std::io::Read;
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use alibi_base::system::drive_of;
use alibi_base::{BadInput, Home, files};
use alibi_client::Reporter;
use alibi_desk::{Absence, Absent, Alert, Apart, App, Desk, Fetched, Handed, Replied, Report, Tray};
use alibi_parcel::Sources;
use alibi_web::Server;
use anyhow::Context;
use serde_json::json;

use super::letters::{self, files_in_words, plain, time_in_words};
use super::tray::{self, TrayArgs};

const PROOF_ENDS: &str = "The proof ends at the bureau. Between there and this machine everything is sealed, but nothing proves which way it goes.";

const AGAIN: &str = "run this again, or give up an item with `alibi desk dismiss`";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fetch, read and search your stories' sealed items, and write to their senders
    Desk {
        #[command(subcommand)]
        task: Task,
    },
}

#[derive(clap::Subcommand)]
pub enum Task {
    /// Serve a page on this machine that shows items as they come, takes replies, and alerts on diversions
    App {
        #[command(flatten)]
        tray: TrayArgs,
        /// The page's port on 127.0.0.1 [default: any free one]
        #[arg(long)]
        port: Option<u16>,
        /// Only print the address, and open no browser
        #[arg(long)]
        no_browser: bool,
        /// A program to run for each alert. It gets no arguments, and one line of JSON on standard input
        #[arg(long, value_name = "PATH")]
        on_alert: Option<PathBuf>,
    },
    /// Write each item of your stories, from every bureau, as a folder; exits 0 only if none is missing
    Fetch {
        #[command(flatten)]
        tray: TrayArgs,
        /// Print one JSON object on standard output, and nothing else there
        #[arg(long)]
        json: bool,
    },
    #[command(flatten)]
    Tray(tray::Task),
    /// Answer the sender of an item that you have fetched; nobody else can read it
    Reply {
        #[command(flatten)]
        editor: EditorArgs,
        /// Its id, at least the first 6 digits of that, or its folder
        item: String,
        #[command(flatten)]
        letter: LetterArgs,
    },
    /// Write first to a reporter from whom you have fetched any item of a story; nobody else can read it
    Write {
        #[command(flatten)]
        editor: EditorArgs,
        /// The story's label
        #[arg(long, value_name = "LABEL")]
        story: String,
        /// Her name, or at least 8 digits of her key
        #[arg(long, value_name = "NAME")]
        to: String,
        #[command(flatten)]
        letter: LetterArgs,
    },
    /// Write a second certificate in an item's folder, to hand on, which leaves out its sender's name
    WithoutName {
        #[command(flatten)]
        editor: EditorArgs,
        /// The item's folder
        #[arg(value_name = "DIR")]
        item: PathBuf,
    },
    /// Have `fetch` no longer fail for an item that is missing, does not open, is at risk or has a failed certificate
    Dismiss {
        #[command(flatten)]
        editor: EditorArgs,
        /// Its id, or at least the first 6 digits of that
        #[arg(value_name = "ITEM", required_unless_present = "all")]
        items: Vec<String>,
        /// Every item that the last fetch failed for
        #[arg(long, conflicts_with = "items")]
        all: bool,
    },
    /// Move your spare key to a disk that you keep elsewhere, so that your items outlive this machine
    Spare {
        #[command(flatten)]
        editor: EditorArgs,
        /// The folder that is to hold it. It is the spare's --home for `alibi desk hand-over`
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Let a story's present editors, and their spares, open every item that this key can
    HandOver {
        #[command(flatten)]
        editor: EditorArgs,
        /// The story's label
        #[arg(long, value_name = "LABEL")]
        story: String,
    },
}

#[derive(clap::Args)]
pub struct EditorArgs {
    /// The editor's folder, with identity.key and network.toml
    #[arg(long, value_name = "DIR", env = "ALIBI_HOME")]
    home: PathBuf,
}

#[derive(clap::Args)]
pub struct LetterArgs {
    /// Text of up to 1 MB, or `-` to read it from standard input
    #[arg(value_parser = letters::not_a_path)]
    text: String,
    /// Files or folders to go with it
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// The bureau at which it waits for her [default: that of her item]
    #[arg(long, value_name = "NAME")]
    bureau: Option<String>,
    #[command(flatten)]
    input: letters::InputArgs,
}

impl LetterArgs {
    fn gather(&self, home: &Home) -> Result<Sources, BadInput> {
        self.input.gather(Some(&self.text), &self.paths, &[], home)
    }
}

impl EditorArgs {
    pub fn usual_out(&self) -> PathBuf {
        self.home.join("items")
    }

    pub fn open(&self) -> Result<(Desk, Home), BadInput> {
        let home = Home::new(&self.home);
        if Reporter::is_at(&home) {
            return Err(files::blame(
                &self.home,
                "it is a reporter's folder, and a desk would show her address to the cooperative",
            ));
        }
        Ok((Desk::open(&home)?, home))
    }
}

pub fn run(Command::Desk { task }: Command) -> anyhow::Result<ExitCode> {
    #[cfg(unix)]
    super::raise_file_limit();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    match task {
        Task::App { tray, port, no_browser, on_alert } => {
            let program = on_alert.as_deref().map(runnable).transpose()?;
            let app = App::open(tray.editor.open()?.1, tray.out())?;
            let server = runtime.block_on(Server::bind(port.unwrap_or(0)))?;
            let _shown = (!no_browser).then(|| alibi_web::show_in_browser(&server.url()));
            runtime.block_on(serve(app, server, program.as_deref()))?;
        }
        Task::Fetch { tray, json } => runtime.block_on(fetch(&tray.editor, &tray.out(), json))?,
        Task::Tray(task) => tray::run(task)?,
        Task::Reply { editor, item, letter } => {
            let ((desk, home), bureau) = (editor.open()?, letter.bureau.as_deref());
            tell_replied(&desk, runtime.block_on(desk.reply(&item, letter.gather(&home)?, bureau))?)?;
        }
        Task::Write { editor, story, to, letter } => {
            let ((desk, home), bureau) = (editor.open()?, letter.bureau.as_deref());
            let item = Tray::new(&desk, editor.usual_out()).latest_of(&to, &story)?;
            tell_replied(&desk, runtime.block_on(desk.write_first(item.id, letter.gather(&home)?, bureau))?)?;
        }
        Task::WithoutName { editor, item } => {
            println!("{}", runtime.block_on(editor.open()?.0.certify_without_name(&item))?.display());
            eprintln!(
                "It still shows her key, which all her certificates share, the story, the days, her policy, the \
                 landmarks on her way, and the files' names. Read it before you hand it on."
            );
        }
        Task::Dismiss { editor, items, all: _ } => {
            runtime.block_on(editor.open()?.0.dismiss(&items))?.iter().for_each(|id| println!("Dismissed {id}."));
        }
        Task::Spare { editor, out } => runtime.block_on(move_spare(&editor, &out))?,
        Task::HandOver { editor, story } => runtime.block_on(hand_over(&editor, &story))?,
    }
    Ok(ExitCode::SUCCESS)
}

fn tell_replied(desk: &Desk, replied: Replied) -> anyhow::Result<()> {
    let (sender, bureau) = (plain(&replied.item.sender), plain(&replied.bureau));
    println!("The reply is sealed to {sender} alone, and stored at the bureau {bureau} for her to fetch.");
    if replied.had_arrived {
        println!("The same reply had arrived earlier, and she gets it once. To repeat it, give this command again.");
    }
    desk.note_told(&[replied.id]).context("the reply is stored, but your folder cannot note that")?;
    eprintln!("{PROOF_ENDS}");
    Ok(())
}

async fn move_spare(editor: &EditorArgs, out: &Path) -> anyhow::Result<()> {
    let desk = editor.open()?.0;
    let Apart { key, is_signed, unreached, troubles } = desk.move_spare(out).await?;
    println!(
        "Your spare is in {}, and nowhere in your own folder. Keep it offline, away from this machine.",
        out.display()
    );
    if !is_signed {
        println!("It is a new key. It counts once the operator has run:");
        println!("  {}", desk.signing_command(&key));
    }
    if drive_of(out)? == drive_of(&editor.home)? {
        eprintln!(
            "That folder is on the same disk as your own. Move it off now: senders drop their copies once it counts."
        );
    }
    for story in unreached {
        let order = format!("alibi admin stories {key:.16} --story {story:?}");
        eprintln!(
            "{}",
            plain(&format!(
                "It gets the items of {story:?} at your first fetch after the operator has also run `{order}`."
            ))
        );
    }
    troubles.iter().for_each(|why| eprintln!("alibi: {why:#}"));
    anyhow::ensure!(troubles.is_empty(), "it may not open every item yet; {AGAIN}");
    Ok(())
}

async fn hand_over(editor: &EditorArgs, story: &str) -> anyhow::Result<()> {
    let (names, Handed { items, closed, lacking, has_one_key, troubles }) = editor.open()?.0.hand_over(story).await?;
    println!("Items of {story:?} that are handed over to {}: {}", plain(&names.join(", ")), items.len());
    closed.iter().for_each(|id| println!("{id}  This key cannot open it, and so cannot hand it over."));
    lacking.iter().for_each(|(id, why)| println!("{id}  NOT HANDED OVER. {why}."));
    if has_one_key {
        eprintln!("Without you and your spare, the story has only one key. Have its editor run `alibi desk spare`.");
    }
    troubles.iter().for_each(|why| eprintln!("alibi: {why:#}"));
    anyhow::ensure!(troubles.is_empty() && lacking.is_empty(), "not every item is handed over; {AGAIN}");
    Ok(())
}

/// A program that cannot be run must not wait for the first diversion to say so.
fn runnable(path: &Path) -> Result<PathBuf, BadInput> {
    let blame = |why| files::blame(path, format!("{why}; --on-alert takes one program's path, without arguments"));
    if !alibi_base::system::is_program(path).map_err(blame)? {
        return Err(files::blame(path, "it is not a program that can be run"));
    }
    let mut start = Vec::new();
    // A program need not be readable.
    File::open(path).and_then(|file| file.take(256).read_to_end(&mut start)).ok();
    if let Some(line) = start.strip_prefix(b"#!").and_then(|rest| rest.split(|byte| *byte == b'\n').next()) {
        if line.ends_with(b"\r") {
            return Err(files::blame(path, "it cannot be run with Windows line endings; save it with Unix ones"));
        }
        let interpreter = line.split(u8::is_ascii_whitespace).find(|word| !word.is_empty()).unwrap_or_default();
        if !Path::new(&*String::from_utf8_lossy(interpreter)).is_file() {
            return Err(files::blame(path, "this machine lacks the program that its first line names"));
        }
    }
    std::path::absolute(path).map_err(blame)
}

async fn serve(app: App, server: Server, on_alert: Option<&Path>) -> anyhow::Result<()> {
    println!("{}", server.url());
    eprintln!("Open that address in a browser, and keep it to yourself. Ctrl-C stops the page and its alerts.");
    let tell = |Alert { sender, story, bureau, day, words, .. }: &Alert| {
        let story = story.as_deref().unwrap_or_default();
        // Whoever read the address may have closed the pipe.
        writeln!(stdout(), "{}", plain(&format!("ALERT  {day}  from {sender}  {story:?}  to {bureau}: {words}"))).ok();
    };
    app.run(server, on_alert, tell).await
}

async fn fetch(editor: &EditorArgs, out: &Path, json: bool) -> anyhow::Result<()> {
    let tell = |fetched: &Fetched| _ = (!json).then(|| println!("{}", in_words(fetched)));
    let report = async { editor.open()?.0.fetch(out, tell).await }.await;
    if json {
        println!("{}", report.as_ref().map_or_else(|why| json!({ "ok": false, "error": format!("{why:#}") }), in_json));
    }
    let report = report?;
    if !json {
        let changed = report.items.iter().filter(|it| it.is_changed || !it.is_new && it.flaw.is_some());
        changed.for_each(|fetched| println!("{}", in_words(fetched)));
        report.absent.iter().for_each(|absent| println!("{}", absence_in_words(absent)));
        report.unfetched.iter().for_each(|it| println!("{}  NOT FETCHED {}", it.id, plain(&format!("{:#}", it.why))));
        report
            .at_risk
            .iter()
            .for_each(|it| println!("{}  AT RISK  {}", it.id, plain(&format!("{:?}: {}", it.story, it.risk))));
        for (id, why) in &report.stranded {
            println!("{id}  If she has not fetched your reply, she never will: {why}");
        }
    }
    let new = report.items.iter().filter(|fetched| fetched.is_new).count();
    eprintln!("Items in {}: {new} new, and {} from before.", out.display(), report.items.len() - new);
    report.lone_key.iter().for_each(|note| eprintln!("{}", plain(note)));
    eprintln!("{PROOF_ENDS}");
    report.troubles.iter().for_each(|why| eprintln!("alibi: {why:#}"));
    if report.absent.iter().any(|absent| absent.absence == Absence::Missing) {
        eprintln!(
            "A missing item comes again when its sender's outbox next runs, unless another editor had fetched it: ask her. \
             `alibi desk dismiss ITEM` gives one up."
        );
    }
    if !(report.unfetched.is_empty() && report.at_risk.is_empty() && report.flawed.is_empty()) {
        eprintln!(
            "`alibi desk dismiss ITEM` gives up an item that is not fetched, is at risk or FAILS, and `--all` gives up each."
        );
    }
    anyhow::ensure!(report.is_whole(), "you may not have every item, or one is at risk or has lost its proof");
    Ok(())
}

pub fn in_words(Fetched { item, facts, flaw, .. }: &Fetched) -> String {
    let (time, files) = (time_in_words(item.written_ms), files_in_words(item.files, item.files_bytes));
    let lack = flaw.as_deref().unwrap_or("NO certificate");
    let facts = facts.as_ref().map_or(lack.into(), |it| {
        let waived = it.waived.as_ref().map(|waiver| format!("; {}", waiver.warning())).unwrap_or_default();
        alibi_verify::describe_facts(it.content, it.speed, &it.attempts) + &waived
    });
    plain(&format!("{}  from {}  {time}  {:?}  {files}, at {}: {facts}", item.id, item.sender, item.story, item.bureau))
}

fn absence_in_words(Absent { id, story, sender, sender_key, bureau, day, absence }: &Absent) -> String {
    let sender = sender.clone().unwrap_or_else(|| format!("the former reporter {sender_key:.12}"));
    let (word, fate) = match absence {
        Absence::Missing => ("MISSING", "no store has it"),
        Absence::FetchedBefore => ("gone", "the bureau has removed it since an editor fetched it"),
    };
    plain(&format!(
        "{id}  {word}  from {sender}  {story:?}: the log shows it as delivered to {bureau} on {day}, and {fate}"
    ))
}

fn in_json(report: &Report) -> serde_json::Value {
    let unfetched = report.unfetched.iter().map(|it| json!({ "id": it.id, "why": format!("{:#}", it.why) }));
    json!({
        "ok": report.is_whole(),
        "items": report.items,
        "absent": report.absent,
        "unfetched": Vec::from_iter(unfetched),
        "at_risk": report.at_risk,
        "for_others": report.for_others,
        "lone_key": report.lone_key,
        "stranded_replies": report.stranded,
        "troubles": Vec::from_iter(report.troubles.iter().map(|why| format!("{why:#}"))),
        "not_shown": PROOF_ENDS,
    })
}
