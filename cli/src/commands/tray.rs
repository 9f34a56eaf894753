//! The commands of `alibi desk` that need only the items on her disk.

use std::path::{Path, PathBuf};

use alibi_desk::{Desk, Letter, Mark, Only, Opened, Part, Query, Row, Thread, Tray};
use alibi_protocol::mail::ItemId;
use indicatif::DecimalBytes;

use super::desk::{EditorArgs, in_words};
use super::letters::{plain, time_in_words};

#[derive(clap::Subcommand)]
pub enum Task {
    /// List or search the items that you have fetched, the newest first
    List {
        #[command(flatten)]
        tray: TrayArgs,
        /// Each must be in an item's message, files' names, sender, story or id, or in your replies to it
        #[arg(value_name = "WORD")]
        words: Vec<String>,
        /// Only this story's
        #[arg(long, value_name = "LABEL")]
        story: Option<String>,
        /// Only this reporter's: her name, or at least 8 digits of her key
        #[arg(long, value_name = "NAME")]
        from: Option<String>,
        /// Only those that you have not read
        #[arg(long, conflicts_with = "unanswered")]
        unread: bool,
        /// Only those that no editor has answered, and that you have not marked as done
        #[arg(long)]
        unanswered: bool,
        /// At most so many
        #[arg(long, value_name = "N", default_value_t = 50)]
        limit: usize,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Print an item with your replies to it, and mark it as read
    Show {
        #[command(flatten)]
        tray: TrayArgs,
        /// Its id, at least the first 6 digits of that, or its folder
        item: String,
        /// Print one JSON object
        #[arg(long)]
        json: bool,
    },
    /// Mark items as read or unread, or as done, which means that they need no answer
    Mark {
        #[command(flatten)]
        tray: TrayArgs,
        /// The mark to give
        #[arg(value_parser = ["read", "unread", "done", "not-done"])]
        mark: String,
        /// Its id, at least the first 6 digits of that, or its folder
        #[arg(value_name = "ITEM", required_unless_present = "all")]
        items: Vec<String>,
        /// Every item that you have fetched
        #[arg(long, conflicts_with = "items")]
        all: bool,
    },
    /// Destroy your copy of items and the words of your replies to them; no later fetch brings them back
    Remove {
        #[command(flatten)]
        tray: TrayArgs,
        /// Its id, at least the first 6 digits of that, or its folder. A reply's id removes only that reply's words
        #[arg(value_name = "ITEM", required = true)]
        items: Vec<String>,
    },
    /// Let the next fetch bring back an item that you removed, if a bureau still has it
    Restore {
        #[command(flatten)]
        editor: EditorArgs,
        /// Its id, or at least the first 6 digits of that
        item: String,
    },
}

#[derive(clap::Args)]
pub struct TrayArgs {
    #[command(flatten)]
    pub editor: EditorArgs,
    /// Where the items are written [default: `items` in the editor's folder]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

impl TrayArgs {
    pub fn out(&self) -> PathBuf {
        self.out.clone().unwrap_or_else(|| self.editor.usual_out())
    }

    fn open(&self) -> anyhow::Result<(Desk, Tray)> {
        let (desk, out) = (self.editor.open()?.0, self.out());
        let why = "there is no such folder; give the --out that you gave `alibi desk fetch`";
        anyhow::ensure!(out.is_dir(), alibi_base::files::blame(&out, why));
        Ok((desk.clone(), Tray::new(&desk, out)))
    }
}

pub fn run(task: Task) -> anyhow::Result<()> {
    match task {
        Task::List { tray, words, story, from, unread, unanswered, limit, json } => {
            let only = unread.then_some(Only::Unread).or(unanswered.then_some(Only::Unanswered));
            let words = Vec::from_iter(words.iter().map(|word| format!("\"{word}\""))).join(" ");
            let query = Query { words, story, sender: from, only, most: Some(limit), ..Query::default() };
            let rows = tray.open()?.1.list(&query)?;
            if json {
                println!("{}", serde_json::to_string(&rows)?);
            } else {
                rows.items.iter().for_each(|row| println!("{}\n  | {}", heading(row), plain(&row.preview)));
            }
            let (shown, all) = (rows.items.len(), rows.matching);
            eprintln!("Items: {shown} of {all}. Unread: {}. Unanswered: {}.", rows.unread, rows.unanswered);
        }
        Task::Show { tray, item, json } => {
            let (desk, tray) = tray.open()?;
            let id = tray.pick(&item)?;
            let opened = tray.open(id)?;
            if json {
                println!("{}", serde_json::to_string(&opened)?);
            } else {
                show(&opened);
            }
            opened.flaw.map_or(Ok(()), |flaw| Err(anyhow::anyhow!("on this computer, {flaw}")))?;
            desk.mark(&[id], Mark::Read)?;
            let Thread { before, replies, after, .. } = opened.thread;
            let others = before.into_iter().chain(after).filter_map(|part| match part {
                Part::Letter(letter) => Some(letter),
                Part::Item(_) => None,
            });
            if let Some(flaw) = replies.into_iter().chain(others).find_map(|letter| letter.flaw) {
                anyhow::bail!("your copy of a reply cannot be read: {flaw}");
            }
        }
        Task::Mark { tray, mark, items, all } => {
            let (desk, tray) = tray.open()?;
            let ids = match all {
                true => tray.matching(&Query::default(), None)?,
                false => items.iter().map(|typed| tray.pick(typed)).collect::<Result<_, _>>()?,
            };
            desk.mark(&ids, serde_json::from_value(mark.replace('-', "_").into())?)?;
            eprintln!("Items marked as {mark}: {}", ids.len());
        }
        Task::Remove { tray, items } => {
            let (desk, out) = (tray.editor.open()?.0, tray.out());
            let pick = |typed: &String| {
                let named = match Some(Path::new(typed)).filter(|folder| folder.is_dir()) {
                    Some(folder) => Tray::new(&desk, alibi_base::files::folder_of(folder).into()),
                    None => tray.open()?.1,
                };
                anyhow::Ok((named.pick_item_or_reply(typed)?, named))
            };
            for (id, named) in items.iter().map(pick).collect::<Result<Vec<(ItemId, _)>, _>>()? {
                named.remove(id)?;
                if out.join(id.to_string()).try_exists()? {
                    Tray::new(&desk, out.clone()).remove(id)?;
                }
                println!("Removed {id}.");
            }
            eprintln!("A bureau keeps what it has, and so does every other editor.");
        }
        Task::Restore { editor, item } => {
            println!("Your next fetch brings back {}, if a bureau still has it.", editor.open()?.0.restore(&item)?);
        }
    }
    Ok(())
}

fn heading(row: &Row) -> String {
    let marks = [
        (!row.is_read).then(|| "unread".into()),
        row.is_unanswered.then(|| "unanswered".into()),
        row.has_replied.then(|| "you have answered".into()),
        (!row.answered_by.is_empty()).then(|| format!("answered by {}", plain(&row.answered_by.join(", ")))),
        row.has_unsent.then(|| "a reply of yours is NOT confirmed".into()),
        row.is_done.then(|| "done".into()),
    ];
    format!("{}\n  {}", in_words(&row.fetched), Vec::<String>::from_iter(marks.into_iter().flatten()).join("; "))
}

/// Every line of a message is set in, so none can pass for a heading.
fn show(Opened { item, message, files, policy, thread, .. }: &Opened) {
    println!("{}", heading(item));
    policy.iter().for_each(|policy| println!("  The sender's policy: {}", plain(policy)));
    message.lines().for_each(|line| println!("  | {}", plain(line)));
    for file in files {
        let flaw = file.flaw.as_ref().map_or(String::new(), |flaw| format!(", which {flaw}"));
        println!("  {} ({}){flaw}", plain(&file.path), DecimalBytes(file.size));
    }
    thread.replies.iter().for_each(show_letter);
    for (title, parts) in [("Earlier", &thread.before), ("Later", &thread.after)] {
        (!parts.is_empty()).then(|| println!("\n{title} on this story:"));
        for part in parts {
            match part {
                Part::Item(row) => println!("{}\n  | {}", heading(row), plain(&row.preview)),
                Part::Letter(letter) => show_letter(letter),
            }
        }
    }
}

fn show_letter(Letter { id, answers, written_ms, was_stored, words, flaw }: &Letter) {
    let kind = answers.map_or("You wrote first".into(), |item| format!("You answered {item:.8}"));
    let doubt = if *was_stored { "" } else { "; no bureau has confirmed it" };
    println!("{id}  {kind}  {}{doubt}", time_in_words(*written_ms));
    flaw.iter().for_each(|flaw| println!("  Your copy of the words cannot be read: {}", plain(flaw)));
    for words in words.iter() {
        words.message.lines().for_each(|line| println!("  > {}", plain(line)));
        words.files.iter().for_each(|(name, size)| println!("  {} ({})", plain(name), DecimalBytes(*size)));
    }
}
