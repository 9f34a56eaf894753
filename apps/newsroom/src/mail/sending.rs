//! One attempt to have a bureau store one item, in a session of its own.

mod shunning;

use std::time::Duration;

use alibi_protocol::mail::{self, Search};
use alibi_protocol::service::{Reply, Request};
use alibi_records::masthead::{Masthead, SignedMasthead};
use alibi_records::receipts::Attempts;
use alibi_stream::Carrier;
use anyhow::{Context, anyhow};
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::shunning::Shunned;
use super::asking::{CLOSE_PATIENCE, Counter, Spent, hang_up, is_spent, masthead};
use super::entry::Entry;
use super::{Facts, Fetched, Host, Interrupted, Mailbox, News, State, roster, unless_stopped};
use crate::transfer::upload::{Guard, Progress, Upload};
use crate::transfer::{Account, Line, Tally};
use alibi_client::{Bureaus, Profile, Refusal, Reporter, Unfinished};

/// How long a new item waits for an inbox's first word, if it may go to another bureau.
const FIRST_WORD: Duration = Duration::from_secs(15);
const BLAME_PATIENCE: Duration = Duration::from_secs(10);
const UNHEEDING_ATTEMPTS: u64 = 10;
/// After so many, each attempt waits half a minute longer than the last. Those that can be counted then last for 150 days.
const RESTLESS_ATTEMPTS: u64 = 60;

/// An attempt that ended with the item in a majority of its bureau's stores.
pub struct Sent {
    pub bureau: String,
    /// This attempt's round trips.
    pub tally: Tally,
    pub closed: Result<(), Unfinished>,
    pub earlier: Option<Attempts>,
    pub account: Account,
}

/// Why an item will not go until somebody acts.
#[derive(Debug, thiserror::Error)]
pub enum Stuck {
    #[error("the story {0:?} has no editor; check its spelling, or have the operator give it to one")]
    NoEditor(String),
    #[error("the operator has yet to sign the keys of the story's editors, with `alibi admin sign-editors`")]
    Unsigned,
    #[error("its session has stopped at your --stop-after, so it goes on only with `alibi outbox --resume`")]
    Stopped,
    #[error("its copy in your outbox is damaged, so no editor could open it; post it again, and remove this one")]
    Damaged,
    #[error("the network has no bureau {chosen}; `alibi outbox --bureau` sends it to another of: {}", known.join(", "))]
    NoBureau { chosen: String, known: Vec<String> },
}

#[derive(Debug, thiserror::Error)]
#[error("you are changing or removing it")]
pub struct Wanted;

#[derive(Debug, thiserror::Error)]
#[error("after so many attempts it is tried more rarely; `alibi outbox --resume` tries it now")]
pub struct Resting;

impl Sent {
    pub fn facts(&self) -> Facts {
        let (account, is_saved) = (&self.account, self.closed.is_ok());
        let content = account.content.given(is_saved);
        Facts {
            all_proved: is_saved && account.is_all_proved(),
            content,
            content_proved: content.is_proved(),
            unproved_round_trips: account.unproved_trips,
            is_count_whole: is_saved && account.unknown == 0,
        }
    }
}

pub struct Attempt<'a, H> {
    pub entry: &'a mut Entry,
    pub reporter: &'a Reporter,
    pub host: &'a H,
}

impl<H: Host> Attempt<'_, H> {
    /// If all the bureaus that she chose for it have left the network, it goes to those that she has saved since.
    pub async fn connect(&mut self) -> anyhow::Result<(Line, Profile)> {
        let connected = match self.connect_when_worthwhile().await {
            Err(why) if roster::may_have_left(&why) => self.connect_elsewhere(why).await,
            connected => connected,
        };
        if connected.as_ref().is_err_and(|why| why.is::<Spent>()) {
            self.entry.change(|item| item.state = State::Stopped)?;
            return Err(Stuck::Stopped.into());
        }
        connected.inspect_err(|why| self.note(why))
    }

    /// Only so many attempts at an item can be counted. So one that keeps failing makes the next only once a session that
    /// names no item has found an editor, and an inbox that can store. If it still fails, it rests ever longer.
    async fn connect_when_worthwhile(&self) -> anyhow::Result<(Line, Profile)> {
        let item = self.entry.item();
        if self.entry.attempts() < UNHEEDING_ATTEMPTS {
            return self.connect_as_chosen(true).await;
        }
        if self.entry.since_attempt().is_some_and(|time| time < rest_after(self.entry.attempts())) {
            return Err(Resting.into());
        }
        let look = async |line: Line| {
            editors(&line, self.reporter, &item.story).await?;
            // Only an inbox answers this, and only an inbox takes an empty message for a trial.
            Counter::visit(&line, async |counter: &mut Counter| counter.list(Search::Items(Vec::new())).await).await?;
            match line.call(Request::Message { service: mail::SERVICE.into(), body: Vec::new() }).await? {
                Reply::Failed(why) => Err(why.into()),
                _ => Ok(()),
            }
        };
        let (line, profile) = self.connect_as_chosen(false).await?;
        let found = unless_stopped(self.host, unless_wanted(self.entry.wanted(), look(line.clone()))).await;
        if found.is_err() {
            self.blame_inbox(&line).await;
        }
        hang_up(&line, profile.stop_after).await.and(found)?;
        self.connect_as_chosen(true).await
    }

    async fn connect_elsewhere(&mut self, why: anyhow::Error) -> anyhow::Result<(Line, Profile)> {
        let profile = self.entry.item().profile(self.reporter, None)?;
        let Bureaus::Named(chosen) = profile.bureaus.clone() else { return Err(why) };
        let known = match unless_wanted(self.entry.wanted(), roster::learn(self.reporter, profile, self.host)).await {
            Ok(known) if !chosen.iter().any(|name| known.contains(name)) => known.names(),
            Err(stop) if stop.is::<Interrupted>() || stop.is::<Wanted>() || stop.is::<Spent>() => return Err(stop),
            _ => return Err(why),
        };
        let saved = Bureaus::parse(self.reporter.settings.bureau.as_deref().unwrap_or("any"), &known)?;
        // A name that was never a bureau's is a slip, and says nothing of where she would have it go.
        let is_slip =
            !self.entry.item().has_left() && matches!(why.downcast_ref(), Some(Refusal::UnknownBureau { .. }));
        if is_slip || !known.iter().any(|name| saved.allows(name)) {
            return Err(Stuck::NoBureau { chosen: Bureaus::Named(chosen).to_string(), known }.into());
        }
        self.entry.change(|item| (item.terms.bureau, item.begun_at) = (Some(saved.to_string()), None))?;
        self.connect_as_chosen(true).await
    }

    /// To the bureau at which the item began, or else to any that she chose. Those whose inboxes have failed it come last.
    async fn connect_as_chosen(&self, is_attempt: bool) -> anyhow::Result<(Line, Profile)> {
        let item = self.entry.item();
        let connect = async |profile| {
            let profile = Profile {
                story: is_attempt.then(|| item.story.clone()),
                item: is_attempt.then_some(item.tag),
                ..profile
            };
            let line = unless_wanted(self.entry.wanted(), self.host.connect(self.reporter, profile.clone()));
            unless_stopped(self.host, line).await.map(|line| (line, profile))
        };
        let chosen = item.profile(self.reporter, None)?;
        let begun_at = item.begun_at.as_deref().filter(|_| !chosen.bureaus.is_one());
        let (shunned, mut first) = (Shunned::by(self.entry), Vec::new());
        first.extend(begun_at.filter(|it| !shunned.names.contains(*it)).map(Bureaus::one));
        first.extend(shunned.names.first().and_then(|_| shunned.others(self.reporter, &chosen)));
        for bureaus in first {
            match connect(Profile { bureaus, ..chosen.clone() }).await {
                Err(why) if !why.is::<Wanted>() && !why.is::<Interrupted>() => {}
                connected => return connected,
            }
        }
        connect(chosen).await.inspect(|_| shunned.forget())
    }

    fn may_leave(&self, bureau: &str) -> bool {
        let (chosen, shunned) = (self.entry.item().profile(self.reporter, None), Shunned::by(self.entry).and(bureau));
        chosen.is_ok_and(|chosen| shunned.others(self.reporter, &chosen).is_some())
    }

    /// A failure is the inbox's if its bureau still answers. Her own link's must not cost her what she has uploaded.
    async fn blame_inbox(&self, line: &Line) {
        let has_choice = self.entry.item().profile(self.reporter, None).is_ok_and(|it| !it.bureaus.is_one());
        let Some(bureau) = line.client().last_bureau().filter(|_| has_choice) else { return };
        let answer = unless_stopped(self.host, unless_wanted(self.entry.wanted(), roster::ask(line)));
        if let Ok(Ok(_)) = timeout(BLAME_PATIENCE, answer).await {
            Shunned::by(self.entry).and(&bureau).save();
        }
    }

    /// The entry says "stored" last, so a crash before the log has heard of the delivery leads to another attempt.
    ///
    /// A certificate rests on the counts of all attempts. So this one gives none if the inbox had bytes that none explains.
    pub async fn send(mut self, line: Line, profile: Profile) -> anyhow::Result<Sent> {
        let (host, stop_after) = (self.host, profile.stop_after);
        self.entry.note_attempt();
        let stored = unless_wanted(self.entry.wanted(), self.upload(&line, profile)).await;
        let mut earlier = None;
        if let Ok((upload, _)) = &stored {
            line.client().withhold_count(upload.may_hide_an_attempt(None));
            line.client().note_delivery();
            earlier = unless_stopped(host, async { Ok(upload.other_attempts(&line).await) }).await.ok().flatten();
            line.client().withhold_count(upload.may_hide_an_attempt(earlier));
        }
        line.client().hush();
        let has_stopped = || stored.is_err() && is_spent(&line, stop_after);
        // She may end the program while it waits for the log.
        if has_stopped() {
            self.entry.change(|item| item.state = State::Stopped).ok();
        }
        let (tally, closed) = line.close(CLOSE_PATIENCE).await;
        if has_stopped() {
            self.entry.change(|item| item.state = State::Stopped)?;
            return Err(Stuck::Stopped.into());
        }
        let (upload, bureau) = stored.inspect_err(|why| self.note(why))?;
        let stored_as = Some(upload.id());
        self.entry.note_checked();
        let sent = Sent { account: upload.settle(&tally, earlier).0, bureau, tally, closed, earlier };
        self.entry.change(|item| {
            item.state = State::Stored { bureau: sent.bureau.clone(), facts: sent.facts(), undisowned: None };
            item.stored_as = stored_as;
        })?;
        host.tell(self.entry.item(), News::Stored(&sent));
        Ok(sent)
    }

    /// Every attempt asks who the editors are, and again just before the cover goes, so nothing leaves that a revoked one could open.
    async fn upload(&mut self, line: &Line, mut profile: Profile) -> anyhow::Result<(Upload, String)> {
        let (signed, masthead) =
            unless_stopped(self.host, editors(line, self.reporter, &self.entry.item().story)).await?;
        let (bureau, mailbox) =
            (line.client().last_bureau().context("no bureau has answered")?, Mailbox::of(self.reporter));
        line.client().keep_to(bureau.clone());
        profile.bureaus = Bureaus::one(&bureau);
        // The next step replaces the policy that those notes need.
        Fetched::of(self.reporter).note_released().ok();
        mailbox.expect_replies_at(&bureau, &profile.policy)?;
        self.entry.address(self.reporter, signed, masthead.keys(), mailbox.key().shelf())?;
        let is_hasty = self.entry.item().begun_at.is_none() && self.may_leave(&bureau);
        self.entry.change(|item| item.begun_at = Some(bureau.clone()))?;
        let (parcel, reporter) = (self.entry.parcel(), self.reporter.clone());
        let check = self.entry.checker(reporter.clone());
        // Damage from before the hashing fails the check, and any since then fails the inbox's.
        let prepare = move || {
            let upload = Upload::prepare(&[parcel], &reporter, &mut profile, mail::SERVICE.into())?;
            check().map(|()| upload)
        };
        let upload = unless_stopped(self.host, async { spawn_blocking(prepare).await? }).await?;
        let item = self.entry.item();
        self.host.tell(item, News::Leaving(&masthead, upload.manifest().size));
        let are_editors_still = || async {
            let editors = super::asking::masthead(line, self.reporter, &item.story).await?.1.keys();
            let remain = item.sealed_to.iter().all(|key| editors.contains(key));
            anyhow::ensure!(remain, "an editor has left its story, so it is sealed afresh");
            Ok(())
        };
        let heard = Notify::new();
        let tell = |progress| {
            if !matches!(progress, Progress::Waiting(_)) {
                heard.notify_one();
            }
            if upload.may_hide_an_attempt(None) {
                line.client().withhold_count(true);
            }
            self.host.tell(item, News::Progress(progress, line))
        };
        let guard = Guard { from: item.body_bytes, check: are_editors_still };
        let sent = tokio::select! {
            biased;
            sent = unless_stopped(self.host, upload.send_guarded(line, guard, tell)) => sent,
            Err(_) = timeout(FIRST_WORD, heard.notified()), if is_hasty => {
                Err(anyhow!("no answer comes from the inbox of {bureau}"))
            }
        };
        if sent.is_err() {
            self.blame_inbox(line).await;
        }
        if sent.is_err() && upload.may_have_arrived() {
            self.host.tell(item, News::MayHaveArrived);
        }
        sent.map(|_| (upload, bureau))
    }

    /// The note is only for her to read, so a home that cannot be written may lose it.
    pub fn note(&mut self, why: &anyhow::Error) {
        if !why.is::<Interrupted>() && !why.is::<Wanted>() && !why.is::<Resting>() {
            self.entry.change(|item| item.state = State::Waiting { trouble: Some(format!("{why:#}")) }).ok();
        }
    }
}

fn rest_after(attempts: u64) -> Duration {
    Duration::from_secs(30 * attempts.saturating_sub(RESTLESS_ATTEMPTS))
}

async fn editors(line: &Line, reporter: &Reporter, story: &str) -> anyhow::Result<(SignedMasthead, Masthead)> {
    let (signed, masthead) = masthead(line, reporter, story).await?;
    if masthead.editors.is_empty() {
        return Err(if masthead.unsigned > 0 { Stuck::Unsigned } else { Stuck::NoEditor(masthead.story) }.into());
    }
    Ok((signed, masthead))
}

async fn unless_wanted<T>(
    wanted: impl Future<Output = ()>,
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    tokio::select! {
        biased;
        done = work => done,
        () = wanted => Err(Wanted.into()),
    }
}
