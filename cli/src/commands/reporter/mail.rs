//! `alibi post`, `alibi outbox` and `alibi replies`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use alibi_client::{Bureaus, Client, Profile, Reporter};
use alibi_newsroom::loan;
use alibi_newsroom::mail::{
    Facts, Fallen, Fetched, Host, Item, Mailbox, News, Outbox, Reach, Reply, Shown, State, Unjudged,
};
use alibi_newsroom::transfer::{Allowance, Line};
use alibi_proof::Waiver;
use alibi_protocol::mail::ItemId;
use alibi_records::Disowned;
use alibi_records::receipts::Content;
use alibi_records::word::Fall;
use anyhow::{Context, anyhow};
use indicatif::{DecimalBytes, HumanCount};
use serde_json::json;

use super::anyway::{self, Anyway};
use super::json::Json;
use super::send_file::{Accept, Meter};
use super::way_in::WayIn;
use super::{HomeArgs, SessionArgs, running};
use crate::commands::letters::{self, files_in_words, plain, time_in_words};

const UNASKED: &str =
    "asking after stored items has stopped at your --stop-after; `alibi outbox --resume` lets it go on";
const UNJUDGED: &str = "every item is delivered, but the proofs of some that editors have may have fallen; \
                        `alibi replies --anyway` can ask without proof, and \
                        `alibi outbox --remove ITEM` ends the asking about one";

#[derive(clap::Args)]
#[command(mut_arg("story", |story| story.required(true).help("The story, whose editors get the item")))]
pub struct Post {
    /// Files, folders or pipes, of up to 7.95 GB in all
    #[arg(value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Text of up to 1 MB. With `-`, or with no path either, it is read from standard input
    #[arg(long, short, value_name = "TEXT", allow_hyphen_values = true, value_parser = letters::not_an_option)]
    message: Option<String>,
    /// Only seal it into your outbox; nothing is sent now
    #[arg(long)]
    later: bool,
    #[command(flatten)]
    input: letters::InputArgs,
    #[command(flatten)]
    anyway: Anyway,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    session: SessionArgs,
    #[command(flatten)]
    pub json: Json,
}

#[derive(clap::Args)]
pub struct Tend {
    /// Only list it; nothing is sent
    #[arg(long, conflicts_with_all = ["watch", "remove", "bureau", "resume", "anyway"])]
    list: bool,
    /// Keep going until editors have every item
    #[arg(long)]
    watch: bool,
    /// Destroy your copy and your record of this item, and send nothing; a bureau keeps what it has
    #[arg(long, value_name = "ITEM", conflicts_with_all = ["watch", "bureau", "resume", "anyway"])]
    remove: Option<String>,
    /// Have every item go to this bureau instead; or several between commas, or `any`
    #[arg(long, value_name = "NAME")]
    bureau: Option<String>,
    /// Let items, and the asking after them, go on after a stop at your --stop-after
    #[arg(long)]
    resume: bool,
    /// Let this item go as `post --anyway` would: waive what cannot be proved, and prove the rest
    #[arg(long, value_name = "ITEM")]
    anyway: Option<String>,
    #[command(flatten)]
    home: HomeArgs,
    #[command(flatten)]
    way_in: WayIn,
    #[command(flatten)]
    pub json: Json,
}

#[derive(clap::Args)]
pub struct Replies {
    /// Print only those that have just come
    #[arg(long)]
    new: bool,
    /// Also write each one there, unsealed and with its files
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    anyway: Anyway,
    #[command(flatten)]
    accept: Accept,
    #[command(flatten)]
    session: SessionArgs,
    #[command(flatten)]
    pub json: Json,
}

/// Writes the item's id to standard output, and the rest to standard error.
pub async fn post(asked: &Post) -> anyhow::Result<ExitCode> {
    let ((reporter, mut profile), json) = (asked.session.profile_for(&asked.paths)?, &asked.json);
    profile.anyway = asked.anyway.is_given.into();
    let (outbox, areas) = (Outbox::of(&reporter), &asked.session.settings.policy.parts.never_area);
    let sources = asked.input.gather(asked.message.as_deref(), &asked.paths, areas, &reporter.home)?;
    let mut item = outbox.post(sources, &profile).context("nothing was posted")?;
    json.note(json!({ "item": item.id, "files": item.files, "files_bytes": item.files_bytes, "facts": null }));
    eprintln!("Sealed into your outbox: {}", files_in_words(item.files, item.files_bytes));
    // A waiver gives it another id.
    let is_id_told = asked.later || !asked.anyway.is_given;
    if is_id_told && !json.wanted {
        println!("{}", item.id);
    }
    if asked.later {
        eprintln!("It goes while `alibi app` runs, or with your next `alibi outbox`, `alibi post` or `alibi replies`.");
        return Ok(ExitCode::SUCCESS);
    }
    let terminal = Terminal::new(&asked.session.way_in)?;
    terminal.allowance.limit_to(profile.stop_after);
    // Whatever fails from here on is not bad input, which would mean that nothing was sealed.
    let delivered = outbox.deliver(item.id, &terminal).await;
    if let Some(id) = terminal.renamed.get().or((!is_id_told).then_some(item.id)) {
        item.id = id;
        json.note(json!({ "item": id }));
        (!json.wanted).then(|| println!("{id}"));
    }
    let waived = terminal.waived.take();
    anyway::tell(&waived, json);
    let facts = delivered.map_err(|why| match terminal.may_have_arrived.get() {
        true => anyhow!("the item may have arrived, and waits in your outbox, which finds out: {why:#}"),
        false => anyhow!("the item is not delivered yet, and waits in your outbox: {why:#}"),
    })?;
    let facts = facts.context("another command has taken the item out of your outbox")?;
    json.note(json!({ "facts": facts }));
    if !terminal.has_stored.get() {
        eprintln!("Your app or another command has had {:.8} stored: {}.", item.id, facts_in_words(&facts));
    }
    terminal.tend_besides(&outbox, Some(&item)).await;
    anyway::check(&waived, "delivered")?;
    anyhow::ensure!(
        asked.accept.passes(facts.all_proved, facts.content_proved),
        "delivered, but not all of it is Proved and saved"
    );
    Ok(ExitCode::SUCCESS)
}

pub async fn outbox(asked: &Tend) -> anyhow::Result<ExitCode> {
    let reporter = asked.home.reporter()?;
    let outbox = Outbox::of(&reporter).taking_turns(loan::is_lending(&reporter.home));
    let sends = !asked.list && asked.remove.is_none();
    if let Some(typed) = &asked.remove {
        let removed = outbox.remove(typed)?;
        asked.json.note(json!({ "removed": removed }));
        let reach = match removed.reach {
            Reach::NeverLeft => "It has never left.",
            Reach::Begun => "Some of it had left, but nobody can open that.",
            Reach::MayHaveArrived => "It had already gone to a bureau, so its editors may still get it.",
            Reach::Fetched => "An editor has it.",
        };
        eprintln!("Removed {}. {reach}", removed.id);
    }
    let (mut waived, allowance) = (Waiver::default(), Allowance::default());
    let new_terminal = || Terminal::new(&asked.way_in).map(|it| Terminal { allowance: allowance.clone(), ..it });
    if let Some(typed) = &asked.bureau {
        let (bureaus, terminal) = (Bureaus::parse(typed, &reporter.bureaus())?, new_terminal()?);
        outbox.check_names(&bureaus, &terminal).await.context("no item was redirected")?;
        outbox.ask_before_leaving(&bureaus, &terminal).await.context("no item was redirected")?;
        waived = terminal.waived.take();
        outbox.redirect(&bureaus)?;
    }
    if asked.resume {
        outbox.resume()?;
    }
    if let Some(typed) = &asked.anyway {
        outbox.send_anyway(typed)?;
    }
    let terminal = sends.then(new_terminal).transpose()?;
    let tended = match &terminal {
        Some(terminal) if asked.watch => outbox.watch(false, terminal).await.map(|()| true),
        Some(terminal) => outbox.tend(None, terminal).await,
        None => Ok(true),
    };
    let has_stopped = sends && outbox.has_stopped_asking()?;
    let mut unjudged = None;
    if sends && tended.is_ok() && !has_stopped {
        let terminal = new_terminal()?;
        unjudged = Fetched::of(&reporter).judge(&terminal).await.err();
        waived = waived.and(&terminal.waived.take());
    }
    let waived = terminal.iter().fold(waived, |all, terminal| all.and(&terminal.waived.take()));
    let (listing, is_judged) = (outbox.list()?, unjudged.is_none());
    let disowned = listing.disowned.as_ref();
    let listed = |items: &[Item]| Vec::from_iter(items.iter().map(|item| in_json(item, disowned)));
    asked
        .json
        .note(json!({ "items": listed(&listing.items), "kept": listed(&listing.kept), "waived": waived.if_any() }));
    if !asked.json.wanted {
        listing.kept.iter().chain(&listing.items).for_each(|item| println!("{}", in_words(item, disowned)));
    }
    tell_fallen(&reporter, unjudged, &asked.json)?;
    for why in &listing.damaged {
        eprintln!("alibi: {why}; `alibi outbox --remove {:.8}` gives it up", why.id);
    }
    anyhow::ensure!(listing.damaged.is_empty(), "some items' entries cannot be read");
    if listing.items.is_empty() && listing.kept.is_empty() {
        eprintln!("The outbox is empty.");
    }
    let waiting = listing.items.iter().filter(|item| !matches!(item.state, State::Stored { .. })).count();
    let is_well = tended?;
    anyhow::ensure!(waiting == 0 || !sends, "not every item is delivered yet");
    anyhow::ensure!(!has_stopped, UNASKED);
    anyhow::ensure!(is_well, "not every bureau has said whether it still has your items");
    anyhow::ensure!(!sends || listing.items.iter().all(|item| !item.is_unjudged(disowned)), Unjudged);
    anyhow::ensure!(is_judged, UNJUDGED);
    anyway::check(&waived, "every item is delivered and asked after")?;
    Ok(ExitCode::SUCCESS)
}

pub async fn replies(asked: &Replies) -> anyhow::Result<ExitCode> {
    let reporter = asked.session.home.reporter()?;
    let (mailbox, terminal) = (Mailbox::of(&reporter), Terminal::new(&asked.session.way_in)?);
    let chosen = asked.session.settings.given(mailbox.settings().as_ref().unwrap_or(&reporter.settings))?;
    asked.out.iter().try_for_each(|out| mailbox.inspect_for(out))?;
    let mut collected = mailbox.collect(chosen, asked.session.story.clone(), asked.anyway.is_given, &terminal).await?;
    collected.waived = collected.waived.and(&terminal.waived.take());
    let mut shown = Vec::new();
    for reply in mailbox.replies()?.iter().filter(|reply| !asked.new || collected.new.contains(&reply.id)) {
        let folder = asked.out.as_ref().map(|out| mailbox.unpack(reply.id, out)).transpose();
        let (folder, is_new) =
            (folder.map_err(|why| collected.troubles.push(why)).ok().flatten(), collected.new.contains(&reply.id));
        shown.push(
            json!({ "reply": reply, "is_new": is_new, "folder": folder.as_ref().map(|it| it.to_string_lossy()) }),
        );
        if !asked.json.wanted {
            show(reply, is_new, folder);
        }
    }
    asked.json.note(json!({ "replies": shown, "unproved_trips": collected.tallies.iter().chain(&collected.idle_tallies).map(|it| it.unproved.trips).sum::<u64>() }));
    collected.tallies.iter().for_each(|tally| eprintln!("{}", running::in_words(tally)));
    for tally in collected.idle_tallies.iter().filter(|tally| tally.unproved.trips > 0) {
        eprintln!("At a bureau that had nothing for you: {}", running::in_words(tally));
    }
    anyway::tell(&collected.waived, &asked.json);
    let passed_over = Vec::from_iter(collected.passed_over.iter().map(|why| format!("{why:#}")));
    asked.json.note(json!({ "bureaus_asked": collected.asked, "passed_over": passed_over }));
    passed_over.iter().for_each(|why| eprintln!("Passed over: {why}"));
    tell_fallen(&reporter, collected.unjudged.take(), &asked.json)?;
    eprintln!("Bureaus asked: {}", collected.asked.join(", "));
    eprintln!("New replies: {}", collected.new.len());
    if terminal.has_connected.get() && !collected.has_stopped {
        terminal.tend_besides(&Outbox::of(&reporter), None).await;
    }
    let Some(last) = collected.troubles.pop() else {
        anyway::check(&collected.waived, "every bureau has answered")?;
        let is_all_proved = collected.tallies.iter().all(|tally| tally.unproved.trips == 0);
        anyhow::ensure!(!collected.may_be_exposed, "an Unproved round trip may have exposed some of it");
        anyhow::ensure!(
            asked.accept.passes(is_all_proved, true),
            "all of it came by Proved round trips, but others were Unproved"
        );
        return Ok(ExitCode::SUCCESS);
    };
    collected.troubles.iter().for_each(|why| eprintln!("alibi: {why:#}"));
    Err(last)
}

fn tell_fallen(reporter: &Reporter, unjudged: Option<anyhow::Error>, json: &Json) -> anyhow::Result<()> {
    let fallen = Fetched::of(reporter).fallen()?;
    let unjudged = unjudged.map(|why| format!("{why:#}")).inspect(|why| eprintln!("alibi: {why}"));
    json.note(json!({ "fallen": fallen, "unjudged": unjudged }));
    for Fallen { id, posted_ms, is_certain } in fallen {
        let which = format!("{id:.8}, which you sent at {}", time_in_words(posted_ms));
        eprintln!(
            "{} `alibi outbox --remove {id:.8}` ends this notice, and destroys any copy or record that you keep.",
            fall_in_words(&which, is_certain)
        );
    }
    Ok(())
}

fn fall_in_words(item: &str, is_certain: bool) -> String {
    let (timed, have) = if is_certain { ("timed", "have") } else { ("may have timed", "may have") };
    format!("The operator has disowned a machine that {timed} {item}, so its proofs {have} fallen.")
}

/// Every line of the editor's is set in, so none can pass for a heading.
fn show(reply: &Reply, is_new: bool, folder: Option<PathBuf>) {
    let (editor, time, mark) =
        (plain(&reply.editor), time_in_words(reply.written_ms), if is_new { " (new)" } else { "" });
    let item = reply.item.map_or(String::new(), |item| format!("item {item} of "));
    println!("From {editor}, {time}, on {item}{:?}{mark}", reply.story);
    reply.message.lines().for_each(|line| println!("  | {}", plain(line)));
    reply.files.iter().for_each(|file| println!("  {} ({})", file.path, DecimalBytes(file.size)));
    match folder {
        Some(folder) => println!("  Written to {}", folder.display()),
        None if reply.files.is_empty() => {}
        None => println!("  `alibi replies --out DIR` writes its files."),
    }
}

pub fn in_json(item: &Item, disowned: Option<&Disowned>) -> serde_json::Value {
    let Item { id, story, posted_ms, files, files_bytes, is_unasked, .. } = item;
    let state = item.state_to_show(disowned);
    json!({
        "id": id, "story": story, "posted_ms": posted_ms, "files": files, "files_bytes": files_bytes, "state": state,
        "is_unasked": is_unasked, "anyway": item.anyway, "waived": item.waived().if_any(), "would_waive": item.would_waive(),
    })
}

fn in_words(item: &Item, disowned: Option<&Disowned>) -> String {
    let state = match &item.state_to_show(disowned) {
        Shown::Waiting { trouble: None } => {
            "waiting: it goes with `alibi outbox`, or while `alibi app` runs".to_owned()
        }
        Shown::Waiting { trouble: Some(why) } if item.would_waive().is_some() => {
            format!("waiting: {why}. For this item, that is `alibi outbox --anyway {:.8}`", item.id)
        }
        Shown::Waiting { trouble: Some(why) } => format!("waiting: {why}"),
        Shown::Stopped => "stopped at your --stop-after; `alibi outbox --resume` lets it go on".to_owned(),
        Shown::Stored { keeping: Some(why), .. } => format!("an editor has it, but {why}"),
        Shown::Stored { bureau, facts, .. } => {
            let stop = if item.is_unasked { format!("; {UNASKED}") } else { String::new() };
            format!("stored at {bureau}, for an editor to fetch; as last judged, {}{stop}", facts_in_words(facts))
        }
    };
    let (time, files) = (time_in_words(item.posted_ms), files_in_words(item.files, item.files_bytes));
    let waived = item.waived().if_any().map(|it| format!("\n  {}", it.warning())).unwrap_or_default();
    format!("{}  {time}  {:?}  {files}\n  {}{waived}", item.id, item.story, plain(&state))
}

pub fn facts_in_words(facts: &Facts) -> String {
    let content = match facts.content {
        Content::Proved => "all of its content went",
        Content::Waived => "EXCEPT for what was waived, all of its content went",
        Content::NotKnown => "not all of its content is known to have gone",
        Content::NotProved => "not all of its content went",
    };
    let (bound, count) = (if facts.is_count_whole { "" } else { "at least " }, HumanCount(facts.unproved_round_trips));
    let speed = if facts.content >= Content::Waived { format!(" ({})", facts.speed) } else { String::new() };
    format!("{content} by Proved round trips{speed}; Unproved round trips: {bound}{count}")
}

/// Tells of the outbox's work on standard error.
struct Terminal<'a> {
    way_in: &'a WayIn,
    allowance: Allowance,
    /// Of the items that are leaving, by size. Only the largest's is shown.
    meters: RefCell<BTreeMap<(u64, ItemId), Meter>>,
    last_delays: RefCell<BTreeMap<ItemId, String>>,
    has_connected: Cell<bool>,
    /// How long its latest connection took.
    took: Cell<Duration>,
    has_done_its_own: Cell<bool>,
    has_stored: Cell<bool>,
    may_have_arrived: Cell<bool>,
    /// The id that an item was last given.
    renamed: Cell<Option<ItemId>>,
    /// Of the items that were renamed or have begun to leave, and of all asking.
    waived: RefCell<Waiver>,
}

impl<'a> Terminal<'a> {
    fn new(way_in: &'a WayIn) -> anyhow::Result<Self> {
        crate::signals::stop_signal().map(|_| Self {
            way_in,
            allowance: Allowance::default(),
            meters: RefCell::default(),
            last_delays: RefCell::default(),
            has_connected: Cell::default(),
            took: Cell::default(),
            has_done_its_own: Cell::default(),
            has_stored: Cell::default(),
            may_have_arrived: Cell::default(),
            renamed: Cell::default(),
            waived: RefCell::default(),
        })
    }

    /// Any command that has got through sends what waits. That is not its own job, so it does not fail for it.
    async fn tend_besides(&self, outbox: &Outbox<'_>, done: Option<&Item>) {
        if self.allowance.is_spent(None) {
            return;
        }
        self.has_done_its_own.set(true);
        if let Err(why) = outbox.tend(done.map(|item| item.id), self).await {
            eprintln!("alibi: the rest of your outbox waits: {why:#}");
        }
    }
}

impl Host for Terminal<'_> {
    async fn connect(&self, reporter: &Reporter, profile: Profile) -> anyhow::Result<Line> {
        if self.has_done_its_own.get() && self.has_connected.get() {
            return super::errands::connect(reporter, profile, self.took.get()).await;
        }
        let began = Instant::now();
        let reach = async |reporter: &Reporter, profile| {
            match running::reach(Client::start(reporter, profile)?).await {
                // Once one bureau has answered, another's silence is no reason to show a landmark her address.
                Err(why) if !self.has_connected.get() => Err(why),
                outcome => Ok(outcome),
            }
        };
        let (line, _) = self.way_in.enter_unattended(reporter.clone(), profile, reach).await??;
        self.has_connected.set(true);
        self.took.set(began.elapsed());
        Ok(line)
    }

    fn allowance(&self) -> Allowance {
        self.allowance.clone()
    }

    async fn stopped(&self) {
        crate::signals::stop_signal().expect("it has listened before").await;
    }

    fn tell_waived(&self, waived: &Waiver) {
        eprintln!("Asking about your items has waived {waived}.");
        self.waived.replace_with(|all| all.and(waived));
    }

    fn tell(&self, item: &Item, news: News<'_>) {
        let (id, mut meters) = (item.id, self.meters.borrow_mut());
        if !matches!(news, News::Progress(..)) {
            meters.retain(|(_, of), _| *of != id && !matches!(news, News::Renamed(former) if former == *of));
        }
        if matches!(news, News::Leaving(..) | News::Renamed(_)) {
            self.waived.replace_with(|all| all.and(&item.waived()));
        }
        match news {
            News::Leaving(masthead, size) => {
                let sealed_to = masthead.editors.iter().filter(|card| item.sealed_to.contains(&card.key));
                eprintln!(
                    "Sending {id:.8}, sealed to: {}",
                    Vec::from_iter(sealed_to.map(|card| &*card.name)).join(", ")
                );
                if masthead.unsigned > 0 {
                    eprintln!(
                        "{} more of the story's editors cannot open it: the operator has not signed their keys.",
                        masthead.unsigned
                    );
                }
                meters.insert((size, id), Meter::new(size));
            }
            News::Progress(progress, line) => {
                if let Some(mut largest) = meters.last_entry().filter(|it| it.key().1 == id) {
                    largest.get_mut().show(progress, line);
                }
            }
            News::Stored(sent) => {
                self.has_stored.set(true);
                sent.closed.as_ref().inspect_err(|unfinished| eprintln!("alibi: {unfinished}")).ok();
                eprintln!("{}", running::in_words(&sent.tally));
                sent.account.gap.iter().for_each(|gap| eprintln!("{gap}, so more may have gone Unproved."));
                sent.account.doubt.iter().for_each(|doubt| eprintln!("Its verdict is in doubt, since {doubt}."));
                eprintln!("Stored {id:.8} at the bureau {}: {}.", sent.bureau, facts_in_words(&sent.facts()));
            }
            News::Arrived(_) => {}
            News::MayHaveArrived => self.may_have_arrived.set(true),
            News::Delayed(why) => {
                let how =
                    item.would_waive().map(|_| format!(". For this item, that is `alibi outbox --anyway {id:.8}`"));
                let said = format!("Waiting with {id:.8}: {why:#}{}", how.unwrap_or_default());
                if self.last_delays.borrow_mut().insert(id, said.clone()).as_ref() != Some(&said) {
                    eprintln!("{said}");
                }
            }
            News::Lost => eprintln!("Its bureau no longer has {id:.8}, or has it only damaged, so it goes again."),
            News::Orphaned => eprintln!("No present editor of its story can open {id:.8}, so it goes again."),
            News::Disowned(fall) => {
                eprintln!("{}", fall_in_words(&format!("{id:.8}"), matches!(fall, Fall::Certain(_))))
            }
            News::Renamed(former) => {
                self.renamed.set(Some(id));
                match item.waived().if_any() {
                    Some(waived) => eprintln!("The item {former:.8} is now {id}, and goes anyway, waiving {waived}."),
                    None => {
                        eprintln!("This machine's date is ahead of the log's, so the item {former:.8} is now {id}.")
                    }
                }
            }
            News::Kept(why) => eprintln!("An editor has {id:.8}, but {why}."),
            News::Fetched => eprintln!("An editor has {id:.8}, and two keys can open it, so it leaves your outbox."),
        }
    }
}
