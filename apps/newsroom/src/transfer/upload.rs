//! Sending a file to a bureau's inbox.
//!
//! The file and its name go in a [`keyed`](alibi_stream::keyed) stream, whose round trips are as small as her link needs.
//! The inbox alone says which pieces it
//! lacks, so an upload outlives its stream, and a restart of the sender, the endpoint or the inbox.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use alibi_base::{BadInput, Hash};
use alibi_client::{Bureaus, Consent, NoReply, Outlook, Profile, Refusal, Reporter};
use alibi_proof::{Policy, Speed, Waiver};
use alibi_protocol::mail::{Kind, Label};
use alibi_protocol::service::{Failure, UPLOAD_PORT};
use alibi_protocol::upload::{Answer, Ask, MARK, Manifest, UploadId, frame, read_frame};
use alibi_records::item::Past;
use alibi_records::receipts::{Attempts, Day, Doubt, ItemTag, NotSaved, Session, story_key};
use alibi_records::verdict::Testimony;
use alibi_records::word::Grounds;
use alibi_stream::{PIECE_BYTES, Stream, StreamError};
use anyhow::{Context, anyhow, ensure};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWriteExt, DuplexStream};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, interval, sleep, sleep_until, timeout};

use crate::disownings;
use crate::transfer::account::Own;
use crate::transfer::carrying::{News, PATIENCE};
use crate::transfer::contents::Contents;
pub use crate::transfer::headway::Progress;
use crate::transfer::headway::{Headway, SILENT, UNSAVED};
use crate::transfer::record::{self, Kept, Record};
use crate::transfer::{Account, Earlier, Line, Tally, released};
use alibi_client::retrying::FIRST_WAIT;

const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// After this long with no answer, the inbox is asked on a new connection, since this one may have died unseen.
const ANSWER_PATIENCE: Duration = Duration::from_secs(45);
/// How long to wait for the endpoint to hear that a stream is over. If it never does, the stream expires.
const CLOSE_PATIENCE: Duration = Duration::from_secs(1);
/// How long the log may take to count the earlier attempts.
const LOG_PATIENCE: Duration = Duration::from_secs(30);
const TOO_EARLY: Refusal = Refusal::NotOpened(NotSaved::BeforeFirstDay);

pub struct Upload {
    contents: Contents,
    manifest: Manifest,
    reporter: Reporter,
    service: String,
    /// All of it, waived or not.
    policy: Policy,
    tag: ItemTag,
    first_day: Day,
    waived: Waiver,
    past: Past,
    /// Her home knows of no other attempt. For an item, this process made the tag, so there is none.
    is_first: bool,
    /// With her choice of bureaus. An item of the outbox has its entry instead.
    record: Option<(Mutex<Record>, String)>,
    /// An earlier release has begun the same file, and this upload does not go on from there.
    pub starts_again: bool,
    /// Whether the inbox has yet to say what it has.
    is_unanswered: AtomicBool,
    /// Whether all that the inbox lacked has been handed to a stream.
    is_handed_over: AtomicBool,
}

/// The log refuses the item's first day, since her date was ahead of its own.
#[derive(Debug, thiserror::Error)]
#[error("{TOO_EARLY}")]
pub struct TooEarly;

/// The inbox has some of a file of which her home knows nothing, as after that is put back from a copy. Its first day must
/// then be [any](alibi_records::receipts::Session::ANY_DAY).
#[derive(Debug, thiserror::Error)]
#[error("an attempt that your home has forgotten has begun this file")]
pub struct Forgotten;

/// Holds back the bytes `from` an offset until the inbox has all before them, and a check has passed since.
pub(crate) struct Guard<C> {
    pub from: u64,
    pub check: C,
}

pub(crate) trait Check {
    fn passes(&self) -> impl Future<Output = anyhow::Result<()>>;
}

impl<C: Fn() -> F, F: Future<Output = anyhow::Result<()>>> Check for C {
    fn passes(&self) -> impl Future<Output = anyhow::Result<()>> {
        self()
    }
}

/// Why a stream ended before the file was stored.
enum Setback {
    Passing(anyhow::Error),
    Final(anyhow::Error),
}

impl Upload {
    /// Reads the whole file, for its hash. Nothing is sent. Several paths or a folder make one tar file, and `-` is standard input.
    ///
    /// The profile is made to name the upload. If that is being resumed, it is also narrowed to the bureau at which it began.
    pub fn prepare(
        paths: &[PathBuf],
        reporter: &Reporter,
        profile: &mut Profile,
        service: String,
    ) -> anyhow::Result<Self> {
        let mut upload = Self::read(paths, reporter, profile, service)?;
        ensure!(
            Label::parse(&upload.manifest.name).is_none_or(|label| label.kind != Kind::Item),
            BadInput::new("it has the name of a sealed item, which only `alibi outbox` sends")
        );
        // Bytes that were Proved under one policy or story say nothing of another.
        let terms = (profile.policy.canonical(), profile.story.as_deref().map(story_key), &upload.service);
        let name = Hash::of("alibi record of an upload 1", &(reporter.identity.seed(), terms, &upload.manifest));
        let record = Record::open(&reporter.home, name)?;
        match record.kept() {
            Some(kept) => {
                (upload.tag, upload.first_day, upload.past) = (kept.tag, kept.first_day, kept.past);
                if profile.anyway != Consent::None {
                    upload.waived = kept.waived.clone();
                }
            }
            None => {
                // Every copy of her home comes to the same tag, and nobody without her key can check a guess at the file.
                upload.tag =
                    ItemTag(*Hash::of("alibi tag of a file 1", &name).0.first_chunk().expect("a hash is longer"));
                (upload.first_day, upload.is_first) = (Day::of(SystemTime::now()), true);
                upload.starts_again = released::has_begun(reporter, profile, &upload.service, &upload.manifest);
            }
        }
        upload.record = Some((record.into(), profile.bureaus.to_string()));
        (profile.item, profile.first_day, profile.waived) = (Some(upload.tag), upload.first_day, upload.waived.clone());
        upload.begun_at().into_iter().for_each(|bureau| profile.bureaus = Bureaus::one(&bureau));
        Ok(upload)
    }

    /// For the parcel of the item that the profile names. It `is_first` only if this process made the tag, and nothing has used it.
    pub fn of_item(
        parcel: PathBuf,
        reporter: &Reporter,
        profile: &Profile,
        is_first: bool,
        past: Past,
    ) -> anyhow::Result<Self> {
        let upload = Self::read(&[parcel], reporter, profile, alibi_protocol::mail::SERVICE.into())?;
        Ok(Self { tag: profile.item.context("it has no tag")?, first_day: profile.first_day, is_first, past, ..upload })
    }

    fn read(paths: &[PathBuf], reporter: &Reporter, profile: &Profile, service: String) -> anyhow::Result<Self> {
        let (contents, manifest) =
            Contents::read(paths, &reporter.home, &reporter.identity, &record::folder(&reporter.home)?)?;
        Ok(Self {
            contents,
            manifest,
            reporter: reporter.clone(),
            service,
            policy: profile.policy.clone(),
            tag: ItemTag([0; _]),
            first_day: Day(0),
            waived: profile.waived.clone(),
            past: Past::Nothing,
            is_first: false,
            record: None,
            starts_again: false,
            is_unanswered: true.into(),
            is_handed_over: false.into(),
        })
    }

    /// Takes the waiver and the first day of a file's next session. It keeps its tag, so the log counts all of them together.
    pub fn go_on_with(&mut self, profile: &Profile) {
        self.is_first &= profile.first_day != Session::ANY_DAY;
        (self.waived, self.first_day) = (profile.waived.clone(), profile.first_day);
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The bureau at which an earlier attempt began.
    pub fn begun_at(&self) -> Option<String> {
        let (record, choice) = self.record.as_ref()?;
        record.lock().kept()?.bureaus.get(choice).cloned()
    }

    /// Forgets that bureau.
    pub fn begin_elsewhere(&self) -> anyhow::Result<()> {
        self.note(|bureaus, choice| _ = bureaus.remove(choice))
    }

    fn note(&self, change: impl FnOnce(&mut BTreeMap<String, String>, &str)) -> anyhow::Result<()> {
        let Some((record, choice)) = &self.record else { return Ok(()) };
        let mut record = record.lock();
        let (mut bureaus, waived) =
            record.kept().map(|kept| (kept.bureaus.clone(), kept.waived.clone())).unwrap_or_default();
        change(&mut bureaus, choice);
        let waived = waived.and(&self.waived);
        record.keep(Kept { tag: self.tag, first_day: self.first_day, waived, past: self.past, bureaus })
    }

    fn keep_first_day(&self, first_day: Day) -> anyhow::Result<()> {
        let Some((record, _)) = &self.record else { return Ok(()) };
        let mut record = record.lock();
        record.kept().cloned().map_or(Ok(()), |kept| record.keep(Kept { first_day, ..kept }))
    }

    /// Whether the inbox may have stored the file, although it has not said so.
    pub fn may_have_arrived(&self) -> bool {
        self.is_handed_over.load(Ordering::Relaxed)
    }

    /// What the inbox calls it.
    pub fn id(&self) -> UploadId {
        self.manifest.id(&self.secret())
    }

    /// Makes the upload this reporter's own, so that nobody else can add to it or learn of it.
    fn secret(&self) -> Hash {
        secret(&self.reporter, self.tag, &self.manifest)
    }

    /// The least and the longest time that the whole file takes on this circuit, if no queue forms.
    pub fn forecast(&self, outlook: &Outlook) -> [Duration; 2] {
        [1, 0].map(|end| Duration::from_secs_f64(self.manifest.size as f64 / outlook.bytes_per_s[end].max(1) as f64))
    }

    /// Sends what the inbox lacks, and returns where it stored the file. It may be cancelled at any point.
    pub async fn send(&self, line: &Line, tell: impl FnMut(Progress)) -> anyhow::Result<String> {
        self.send_guarded(line, Guard { from: u64::MAX, check: || async { Ok(()) } }, tell).await
    }

    pub(crate) async fn send_guarded(
        &self,
        line: &Line,
        guard: Guard<impl Check>,
        mut tell: impl FnMut(Progress),
    ) -> anyhow::Result<String> {
        ensure!(line.client().item() == Some(self.tag), "the session does not name the upload");
        self.begun_at().into_iter().for_each(|bureau| line.client().keep_to(bureau));
        let (told, mut progress) = watch::channel(Progress::Held(0));
        let (mut status, mut sending) = (line.client().status(), std::pin::pin!(self.keep_trying(line, &guard, &told)));
        let (mut headway, mut looks) = (Headway::new(Instant::now()), interval(LONGEST_WAIT));
        loop {
            let news = tokio::select! {
                biased;
                Ok(()) = progress.changed() => progress.borrow().clone(),
                stored = &mut sending => return stored,
                Ok(()) = status.changed() => match headway.see(&status.borrow(), Instant::now()) {
                    Some(news) => news,
                    None => continue,
                },
                _ = looks.tick() => match line.is_log_late() {
                    true => Progress::Waiting(UNSAVED.into()),
                    false => continue,
                },
                () = sleep_until(headway.give_up_at) => {
                    return Err(anyhow!("no progress for {} s: {}", PATIENCE.as_secs(), headway.trouble));
                }
            };
            headway.hear(&news, Instant::now());
            tell(news);
        }
    }

    /// Asks about her other attempts, and for the disowned anchors. Call it once the file is stored, so that it also finds
    /// those that a copy of her home made meanwhile, and before the line is closed. `None` if no answer comes.
    pub async fn earlier(&self, line: &Line) -> Option<Earlier> {
        let asked = (!self.is_first || self.record.is_some()).then_some((self.tag, self.first_day));
        // An outbox asks again by itself. Nothing does for a file, so its verdict waits out as long an outage as its pieces do.
        let patience = if self.record.is_some() { PATIENCE } else { LOG_PATIENCE };
        let (findings, own) = timeout(patience, line.client().inquire(asked)).await.ok()??;
        let none = Grounds { anchors: Some(Default::default()), last_day: Day(0), speed: Speed::AtAnySpeed };
        // If neither her home, the inbox nor the log has a trace of another attempt, the log's doubts are about none.
        let found = findings.item.filter(|(_, attempts, _)| !self.is_first || attempts.sessions > 0);
        let (_, attempts, theirs) = found.unwrap_or((self.tag, Attempts::default(), none));
        let mut attempts = self.across_waivers(attempts, &findings.waived);
        let mut grounds = Grounds {
            anchors: theirs.anchors.map(|theirs| &theirs | &own),
            last_day: theirs.last_day.max(findings.today),
            speed: theirs.speed.min(line.client().speed().unwrap_or(theirs.speed)),
        };
        self.past.limit(&mut attempts, &mut grounds.anchors);
        let disowned = disownings::learn(&self.reporter, findings.disowned).ok()?;
        Some(Earlier { attempts, grounds, disowned })
    }

    /// A file's tag stands for its story and her whole policy, so its attempts' terms can differ only in their waivers.
    fn across_waivers(&self, attempts: Attempts, logged: &Waiver) -> Attempts {
        let Some((record, _)) = &self.record else { return attempts };
        let all = record.lock().kept().iter().fold(self.waived.and(logged), |all, kept| all.and(&kept.waived));
        under_waivers(attempts, &self.policy, &self.waived, &all)
    }

    /// Of all attempts, from this one's final tally and whether the log has its count.
    pub(crate) fn testimony(&self, tally: &Tally, is_closed: bool, earlier: Option<&Earlier>) -> Testimony {
        self.own(tally, is_closed).testimony(earlier)
    }

    /// The verdict and the count of bytes that follow from that.
    pub fn settle(&self, tally: &Tally, is_closed: bool, earlier: Option<&Earlier>) -> Account {
        Account::new(self.manifest.size, self.own(tally, is_closed), earlier, &self.waived)
    }

    fn own(&self, tally: &Tally, is_closed: bool) -> Own {
        Own { tally: *tally, is_closed, never_twice: self.policy.never_twice }
    }

    async fn keep_trying(
        &self,
        line: &Line,
        guard: &Guard<impl Check>,
        told: &watch::Sender<Progress>,
    ) -> anyhow::Result<String> {
        let mut wait = FIRST_WAIT;
        loop {
            let why = match self.try_once(line, guard, told).await {
                Ok(path) => return Ok(path),
                Err(Setback::Final(why)) => return Err(why),
                Err(Setback::Passing(_)) if line.is_over(&NoReply::Lost) => return Err(anyhow!("the client stopped")),
                Err(Setback::Passing(_)) if line.is_log_late() => anyhow!(UNSAVED),
                Err(Setback::Passing(why)) => why,
            };
            let before = told.send_replace(Progress::Waiting(why.to_string()));
            wait = if matches!(before, Progress::Waiting(_)) { LONGEST_WAIT.min(2 * wait) } else { FIRST_WAIT };
            sleep(wait).await;
        }
    }

    /// Goes as far as one stream lasts.
    async fn try_once(
        &self,
        line: &Line,
        guard: &Guard<impl Check>,
        told: &watch::Sender<Progress>,
    ) -> Result<String, Setback> {
        let (news, nudge, (ours, theirs)) = (News::of(line), Notify::new(), tokio::io::duplex(PIECE_BYTES));
        // Opening the stream is a round trip of this upload, so her home must have the tag first.
        self.note(|_, _| {}).map_err(Setback::Final)?;
        let opened = Stream::open(line.clone(), &self.service, UPLOAD_PORT).await;
        if let Some(bureau) = line.client().last_bureau() {
            let bureau = opened.is_ok().then_some(bureau).inspect(|bureau| line.client().keep_to(bureau.clone()));
            self.note(|bureaus, choice| bureaus.extend(bureau.map(|bureau| (choice.into(), bureau))))
                .map_err(Setback::Final)?;
        }
        let stream = opened?;
        let outcome = tokio::select! {
            // A stream that fails closes the pipe, and knows better why.
            biased;
            Err(why) = stream.carry_keyed(MARK, theirs, &nudge) => Err(why.into()),
            outcome = self.converse(line, ours, guard, told) => outcome,
            never = news.pass_on(stream.id(), &nudge) => never,
        };
        timeout(CLOSE_PATIENCE, stream.close(false)).await.ok();
        outcome
    }

    async fn converse(
        &self,
        line: &Line,
        mut inbox: DuplexStream,
        guard: &Guard<impl Check>,
        told: &watch::Sender<Progress>,
    ) -> Result<String, Setback> {
        // An offer is all that an empty file takes, or one whose pieces an earlier attempt has sent.
        self.is_handed_over.fetch_or(self.is_unanswered.load(Ordering::Relaxed), Ordering::Relaxed);
        inbox.write_all(&self.offer()).await?;
        let mut wait = Duration::ZERO;
        loop {
            let answer = next_answer(&mut inbox).await?;
            let has_some = matches!(answer, Answer::Stored(_) | Answer::Missing { held_bytes: 1.., .. });
            let is_first_answer =
                !matches!(answer, Answer::Checking(_)) && self.is_unanswered.swap(false, Ordering::Relaxed);
            if is_first_answer && has_some && self.is_first && self.record.is_some() && self.manifest.size > 0 {
                self.keep_first_day(Session::ANY_DAY).map_err(Setback::Final)?;
                return Err(Setback::Final(Forgotten.into()));
            }
            match answer {
                Answer::Stored(folder) => return Ok(self.manifest.path_in(&folder)),
                Answer::Checking(bytes) => {
                    // Each question costs a receipt, so a check that stands still is asked ever less often.
                    let stands_still = told.send_replace(Progress::Checking(bytes)) == Progress::Checking(bytes);
                    wait = if stands_still { (2 * wait).clamp(FIRST_WAIT, LONGEST_WAIT) } else { Duration::ZERO };
                    sleep(wait).await;
                }
                Answer::Missing { pieces, held_bytes } => {
                    self.is_handed_over.store(false, Ordering::Relaxed);
                    self.send_pieces(&mut inbox, &pieces, held_bytes, guard, told).await?;
                    if self.record.is_some() {
                        continue;
                    }
                    // An item is stored, and so can be certified, only once no copy of her home can take it for unsent.
                    line.client().note_handover().await.ok_or(NoReply::Refused(Refusal::Closed))?;
                    self.is_handed_over.store(true, Ordering::Relaxed);
                }
                other => return Err(other.into()),
            }
            inbox.write_all(&self.offer()).await?;
        }
    }

    fn offer(&self) -> Vec<u8> {
        frame(&Ask::Offer { secret: self.secret(), manifest: self.manifest.clone() })
    }

    /// A file's next offer goes right behind them.
    async fn send_pieces(
        &self,
        inbox: &mut DuplexStream,
        pieces: &[Range<u64>],
        mut held_bytes: u64,
        guard: &Guard<impl Check>,
        told: &watch::Sender<Progress>,
    ) -> Result<(), Setback> {
        let (id, count) = (self.id(), self.manifest.pieces());
        let indices = pieces.iter().flat_map(|range| range.start..range.end.min(count));
        let spans = indices.map(|index| (index, self.manifest.span(index..index + 1)));
        let (mut reader, mut writer) = tokio::io::split(inbox);
        let (mut written_bytes, mut guard) = (held_bytes, Some(guard));
        let write = async {
            for (index, span) in spans.clone() {
                if let Some(guard) = guard.take_if(|guard| span.end > guard.from) {
                    told.subscribe().wait_for(|told| *told == Progress::Held(written_bytes)).await.ok();
                    guard.check.passes().await.map_err(Setback::Final)?;
                }
                written_bytes += span.end - span.start;
                let mut bytes = vec![0; (span.end - span.start) as usize];
                let read = self.contents.read_exact_at(&mut bytes, span.start);
                read.context("cannot read the file; did it change?").map_err(Setback::Final)?;
                writer.write_all(&frame(&Ask::Piece { id, index, bytes })).await?;
            }
            if self.record.is_some() {
                self.is_handed_over.store(true, Ordering::Relaxed);
                writer.write_all(&self.offer()).await?;
            }
            Ok(())
        };
        let read = async {
            told.send_replace(Progress::Held(held_bytes));
            for (_, span) in spans.clone() {
                match next_answer(&mut reader).await? {
                    Answer::Taken => held_bytes += span.end - span.start,
                    other => return Err(Setback::from(other)),
                }
                told.send_replace(Progress::Held(held_bytes));
            }
            Ok(())
        };
        tokio::try_join!(write, read).map(drop)
    }
}

pub(crate) fn secret(reporter: &Reporter, item: ItemTag, manifest: &Manifest) -> Hash {
    Hash::of("alibi upload secret 2", &(reporter.identity.seed(), item, manifest))
}

/// What her consent lets her waive, if that would get past the refusal that is `why` the profile's session cannot begin.
pub fn waiver_after(profile: &Profile, why: &anyhow::Error) -> Option<Waiver> {
    let Some(Refusal::Plan(refusal)) = why.downcast_ref() else { return None };
    profile.waiver_after(&profile.waived, refusal)
}

/// A first day that the log will take in place of this one, which it has refused.
pub async fn earlier_day(line: &Line, refused: Day) -> anyhow::Result<Day> {
    let found = timeout(LOG_PATIENCE, line.client().inquire(None)).await.ok().flatten();
    Ok(found.context(TooEarly)?.0.today.min(Day(refused.0.saturating_sub(1))))
}

pub(crate) fn is_too_early(why: &anyhow::Error) -> bool {
    why.is::<TooEarly>() || why.downcast_ref() == Some(&NoReply::Refused(TOO_EARLY))
}

async fn next_answer(inbox: &mut (impl AsyncRead + Unpin)) -> Result<Answer, Setback> {
    Ok(timeout(ANSWER_PATIENCE, read_frame(inbox)).await.map_err(|_| Setback::Passing(anyhow!(SILENT)))??)
}

impl From<NoReply> for Setback {
    fn from(why: NoReply) -> Self {
        match why {
            NoReply::Refused(Refusal::Closed) => Self::Final(anyhow!("the client stopped")),
            NoReply::Refused(why) if why == TOO_EARLY => Self::Final(TooEarly.into()),
            NoReply::Refused(why @ Refusal::Stopped { .. }) => Self::Final(why.into()),
            NoReply::Refused(why) => Self::Passing(why.into()),
            why => Self::Passing(why.into()),
        }
    }
}

impl From<StreamError<NoReply>> for Setback {
    fn from(why: StreamError<NoReply>) -> Self {
        match why {
            StreamError::Carrier(why) => why.into(),
            StreamError::Endpoint(why @ (Failure::Unlisted { .. } | Failure::Malformed)) => Self::Final(why.into()),
            StreamError::Endpoint(why) => Self::Passing(why.into()),
            StreamError::Garbled => Self::Final(not_an_inbox()),
            StreamError::ServiceReset | StreamError::Program(_) => Self::Passing(anyhow!("the inbox broke off")),
        }
    }
}

impl From<io::Error> for Setback {
    fn from(why: io::Error) -> Self {
        match why.kind() {
            ErrorKind::InvalidData => Self::Final(not_an_inbox()),
            _ => StreamError::<NoReply>::Program(why).into(),
        }
    }
}

impl From<Answer> for Setback {
    fn from(answer: Answer) -> Self {
        match answer {
            Answer::Unknown => Self::Passing(anyhow!("the inbox has given up the upload")),
            Answer::Refused(why) => Self::Final(anyhow!("the inbox refused: {why}")),
            Answer::Damaged => {
                Self::Final(anyhow!("the inbox's copy has another hash, and was discarded; did the file change?"))
            }
            _ => Self::Final(not_an_inbox()),
        }
    }
}

fn not_an_inbox() -> anyhow::Error {
    anyhow!("the service does not answer like an inbox")
}

/// What the attempts show for one that waives `own`, if they waived `all` between them.
fn under_waivers(attempts: Attempts, policy: &Policy, own: &Waiver, all: &Waiver) -> Attempts {
    let keys_prove_the_rest = !policy.never_twice && !policy.without(all).asks_nothing();
    match attempts.doubt {
        _ if all != own => attempts.doubting(Doubt::OtherTerms),
        // No attempt waived more than this one, so each key left with a proof of all that is still asked.
        Some(Doubt::OtherTerms) if keys_prove_the_rest => Attempts { doubt: None, ..attempts },
        _ => attempts,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_went_under_another_waiver_stays_proved_only_if_this_one_has_grown_from_it() {
        let of = |codes: &[&str]| Waiver {
            never: codes.iter().map(|it| it.parse().unwrap()).collect(),
            ..Waiver::default()
        };
        let after = |doubt, own: &[&str], never_twice| {
            let (policy, own) = (Policy::new(of(&["GB", "CN", "RU"]).never, never_twice), of(own));
            under_waivers(Attempts { doubt, ..Attempts::default() }, &policy, &own, &own.and(&of(&["GB"]))).doubt
        };
        let (waivers, other) = ([&["GB"][..], &["GB", "CN"], &["CN"], &[]], Some(Doubt::OtherTerms));
        for doubt in [None, other] {
            assert_eq!(waivers.map(|own| after(doubt, own, false)), [None, None, other, other]);
        }
        assert_eq!([after(other, waivers[1], true), after(other, &["GB", "CN", "RU"], false)], [other; 2]);
        assert!(waivers.iter().all(|own| after(Some(Doubt::Loss), own, false).is_some()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_brings_no_answer_is_left_while_there_is_time_for_another() {
        let (mut ours, _silent) = tokio::io::duplex(PIECE_BYTES);
        assert!(matches!(timeout(PATIENCE / 2, next_answer(&mut ours)).await, Ok(Err(Setback::Passing(_)))));
    }
}
