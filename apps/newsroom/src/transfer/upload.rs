//! Sending a file to a bureau's inbox.
//!
//! The file and its name go in a [`keyed`](alibi_stream::keyed) stream, whose round trips are as small as her link needs.
//! The inbox alone says which pieces it
//! lacks, so an upload outlives its stream, and a restart of the sender, the endpoint or the inbox.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use alibi_base::{Hash, codec};
use alibi_protocol::service::{Failure, Reply, Request, UPLOAD_PORT};
use alibi_protocol::upload::{Answer, Ask, MARK, Manifest, Recalled, UploadId, frame, read_frame};
use alibi_records::receipts::{Attempts, ItemTag, MOST_ATTEMPTS, story_key};
use alibi_stream::{Carrier, PIECE_BYTES, Stream, StreamError};
use anyhow::{Context, anyhow};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWriteExt, DuplexStream};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::transfer::account::most_bytes;
use crate::transfer::carrying::{News, PATIENCE};
use crate::transfer::contents::Contents;
pub use crate::transfer::headway::Progress;
use crate::transfer::headway::{Headway, SILENT};
use crate::transfer::record::{self, Kept, Record};
use crate::transfer::released::Spellings;
use crate::transfer::untagged::Untagged;
use crate::transfer::{Account, Line, Tally};
use alibi_client::retrying::FIRST_WAIT;
use alibi_client::{Bureaus, NoReply, Outlook, Profile, Refusal, Reporter};

const LONGEST_WAIT: Duration = Duration::from_secs(3);
/// After this long with no answer, the inbox is asked on a new connection, since this one may have died unseen.
const ANSWER_PATIENCE: Duration = Duration::from_secs(45);
/// How long to wait for the endpoint to hear that a stream is over. If it never does, the stream expires.
const CLOSE_PATIENCE: Duration = Duration::from_secs(1);
/// How long the log may take to count the earlier attempts.
const LOG_PATIENCE: Duration = Duration::from_secs(30);
/// So many of an earlier release's uploads fit one ask.
const RECALLED_AT_ONCE: usize = 64;

pub struct Upload {
    contents: Contents,
    manifest: Manifest,
    /// Makes the upload this reporter's own, so that nobody else can add to it or learn of it.
    secret: Hash,
    service: String,
    /// Her choice of bureaus and service, as her record names it.
    choice: String,
    never_twice: bool,
    record: Mutex<Record>,
    /// Whether its tag follows from the file and its terms.
    is_canonical: bool,
    /// Whether her home names an attempt before this one.
    follows_an_attempt: bool,
    spellings: Mutex<Spellings>,
    untagged: Mutex<Untagged>,
    /// What the inbox had of the file before this attempt.
    held_bytes: OnceLock<u64>,
    /// Whether all that the inbox lacked has been handed to a stream.
    is_handed_over: AtomicBool,
}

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
    /// A profile that names no item is made to name the file. If that is being resumed, the profile is also narrowed to the
    /// bureau at which it began.
    pub fn prepare(
        paths: &[PathBuf],
        reporter: &Reporter,
        profile: &mut Profile,
        service: String,
    ) -> anyhow::Result<Self> {
        let (contents, manifest, counted) =
            Contents::read(paths, &reporter.home, &reporter.identity, &record::folder(&reporter.home)?)?;
        let seed = reporter.identity.seed();
        let untagged = profile.item.is_none().then(|| Untagged::find(reporter, profile, &service, &manifest));
        let mut untagged = untagged.transpose()?.unwrap_or_default();
        // Bytes that were Proved under one policy or story say nothing of another. Under another name, or on their way to
        // another bureau, they were just as exposed.
        let [own, as_typed] = [&profile.policy.canonical(), &profile.policy].map(|policy| {
            let terms = (seed, policy, profile.story.as_deref().map(story_key), counted);
            ItemTag(*Hash::of("alibi item 1", &terms).0.first_chunk().expect("a hash is longer than a tag"))
        });
        let is_spelled =
            profile.item.is_none() && !(profile.policy.alliances.is_empty() && profile.policy.areas.is_empty());
        let item = *profile.item.get_or_insert(own);
        profile.last_attempt = record::last_attempt(&reporter.home, item)?;
        let (record, choice) = (Record::open(&reporter.home, item)?, record::choice(&service, &profile.bureaus));
        let known = record.kept().other_tags.iter().copied().chain([as_typed]);
        let spellings = is_spelled.then(|| Spellings::find(reporter, &manifest, own, known)).transpose()?;
        // An endpoint's roll does not say which of its inboxes has an item, so no two may have one name for a file.
        let fresh = || match secret(reporter, item, &manifest) {
            secret if service == alibi_protocol::mail::SERVICE => (secret, None),
            secret => (Hash::of("alibi upload to a service 1", &(secret, &service)), None),
        };
        let (secret, bureau) = untagged.resumed.take().unwrap_or_else(fresh);
        if let Some(bureau) = record.kept().bureaus.get(&choice).or(bureau.as_ref()) {
            profile.bureaus = Bureaus::one(bureau);
        }
        let follows_an_attempt = !record.kept().sessions.is_empty();
        let (record, untagged, never_twice) = (record.into(), untagged.into(), profile.policy.never_twice);
        Ok(Self {
            contents,
            manifest,
            secret,
            service,
            choice,
            never_twice,
            record,
            is_canonical: item == own,
            follows_an_attempt,
            spellings: spellings.unwrap_or_default().into(),
            untagged,
            held_bytes: OnceLock::new(),
            is_handed_over: false.into(),
        })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The bureau at which an earlier attempt began.
    pub fn begun_at(&self) -> Option<String> {
        self.record.lock().kept().bureaus.get(&self.choice).cloned()
    }

    /// Forgets that bureau.
    pub fn begin_elsewhere(&self) -> anyhow::Result<()> {
        self.record
            .lock()
            .change(|kept| _ = kept.bureaus.remove(&self.choice))
            .context("cannot record what is being sent")
    }

    /// Whether the inbox may have stored the file, although it has not said so.
    pub fn may_have_arrived(&self) -> bool {
        self.is_handed_over.load(Ordering::Relaxed)
    }

    /// What the inbox calls it.
    pub fn id(&self) -> UploadId {
        self.manifest.id(&self.secret)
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
        self.record
            .lock()
            .kept()
            .bureaus
            .get(&self.choice)
            .into_iter()
            .for_each(|it| line.client().keep_to(it.clone()));
        let (told, mut progress) = watch::channel(Progress::Held(0));
        let (mut status, mut sending) = (line.client().status(), std::pin::pin!(self.keep_trying(line, &guard, &told)));
        let mut headway = Headway::new(Instant::now());
        loop {
            let news = tokio::select! {
                biased;
                Ok(()) = progress.changed() => progress.borrow().clone(),
                stored = &mut sending => return stored,
                Ok(()) = status.changed() => match headway.see(&status.borrow(), Instant::now()) {
                    Some(news) => news,
                    None => continue,
                },
                () = sleep_until(headway.give_up_at) => {
                    return Err(anyhow!("no progress for {} s: {}", PATIENCE.as_secs(), headway.trouble));
                }
            };
            headway.hear(&news, Instant::now());
            tell(news);
        }
    }

    /// Asks the log about her other attempts at the file. Call it once the file is stored, so that it also finds those
    /// that a copy of her home made meanwhile, and before the line is closed.
    pub async fn other_attempts(&self, line: &Line) -> Option<Attempts> {
        let known = |kept: &Kept| kept.sessions.iter().copied().take(MOST_ATTEMPTS + 2).collect();
        let mut released = Attempts::default();
        let found = self.spellings.lock().found.clone();
        for (item, kept) in &found {
            let ask = async {
                loop {
                    match line.call(Request::Attempts { item: *item, known: known(kept) }).await.ok()? {
                        Reply::Done => sleep(FIRST_WAIT).await,
                        reply => return codec::decode::<Attempts>(reply.cargo()).ok(),
                    }
                }
            };
            released = released.and(timeout(LOG_PATIENCE, ask).await.ok()??);
            released.is_partial |= kept.lacks_an_attempt;
        }
        // This comes last, since it answers only for the round trips before it.
        let own = known(self.record.lock().kept());
        let needs_notes = self.service.eq_ignore_ascii_case(alibi_protocol::mail::SERVICE);
        Some(timeout(LOG_PATIENCE, line.client().attempts(own, needs_notes)).await.ok()??.and(released))
    }

    /// Whether the inbox's bytes may be the only sign of an earlier attempt. Until the log has answered, her home is believed.
    pub(crate) fn may_hide_an_attempt(&self, others: Option<Attempts>) -> bool {
        match others.filter(|it| !it.is_unanswered) {
            None => !self.follows_an_attempt && self.held_bytes.get() > Some(&0),
            answered => self.is_unexplained(answered),
        }
    }

    /// Whether the inbox had more of the file than her other attempts could have brought.
    fn is_unexplained(&self, others: Option<Attempts>) -> bool {
        let counted = others.filter(|it| !it.is_partial && !it.is_unanswered && it.unclosed == 0);
        let trips = counted.map_or(u64::MAX, |it| (it.proved + it.unproved).saturating_add(it.missing));
        let held_bytes = self.held_bytes.get().copied().unwrap_or(0);
        held_bytes.saturating_sub(most_bytes(trips)) > self.untagged.lock().total().bytes.total()
    }

    /// The count over all attempts, from this one's final tally. It holds even if her home cannot record a loss.
    pub fn settle(self, tally: &Tally, others: Option<Attempts>) -> (Account, anyhow::Result<()>) {
        let is_unexplained = self.is_unexplained(others);
        let (mut record, mut untagged) = (self.record.into_inner(), self.untagged.into_inner().total());
        // Another inbox would not know.
        let recorded = record.change(|kept| kept.lacks_an_attempt |= is_unexplained || untagged.record_lost);
        untagged.record_lost = record.kept().lacks_an_attempt;
        let account = Account::new(self.manifest.size, tally, others, &untagged, self.never_twice);
        (account, recorded.context("cannot record what was sent"))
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
        let opened = Stream::open(line.clone(), &self.service, UPLOAD_PORT).await;
        if let Some((bureau, session)) = line.client().last_sent() {
            let bureau = opened.is_ok().then_some(bureau).inspect(|bureau| line.client().keep_to(bureau.clone()));
            let recorded = self.record.lock().change(|kept| {
                kept.bureaus.extend(bureau.map(|bureau| (self.choice.clone(), bureau)));
                kept.sessions.insert(session);
                kept.is_canonical |= self.is_canonical;
            });
            recorded.context("cannot record what is being sent").map_err(Setback::Final)?;
        }
        let stream = opened?;
        let outcome = tokio::select! {
            // A stream that fails closes the pipe, and knows better why.
            biased;
            Err(why) = stream.carry_keyed(MARK, theirs, &nudge) => Err(why.into()),
            outcome = self.converse(ours, guard, told) => outcome,
            never = news.pass_on(stream.id(), &nudge) => never,
        };
        timeout(CLOSE_PATIENCE, stream.close(false)).await.ok();
        outcome
    }

    async fn converse(
        &self,
        mut inbox: DuplexStream,
        guard: &Guard<impl Check>,
        told: &watch::Sender<Progress>,
    ) -> Result<String, Setback> {
        let questions = [self.untagged.lock().questions(self.id()), self.spellings.lock().questions()].concat();
        for uploads in questions.chunks(RECALLED_AT_ONCE) {
            inbox.write_all(&frame(&Ask::Recall { sha256: self.manifest.sha256, uploads: uploads.into() })).await?;
        }
        // An offer is all that an empty file takes, or one whose pieces an earlier attempt has sent.
        self.is_handed_over.fetch_or(self.held_bytes.get().is_none(), Ordering::Relaxed);
        inbox.write_all(&self.offer()).await?;
        let mut wait = Duration::ZERO;
        loop {
            match next_answer(&mut inbox).await? {
                Answer::Recalled(uploads) => {
                    uploads.into_iter().for_each(|upload| self.hear(upload));
                    continue;
                }
                Answer::Stored(folder) => {
                    self.held_bytes.get_or_init(|| self.manifest.size);
                    return Ok(self.manifest.path_in(&folder));
                }
                Answer::Checking(bytes) => {
                    self.held_bytes.get_or_init(|| self.manifest.size);
                    // Each question costs a receipt, so a check that stands still is asked ever less often.
                    let stands_still = told.send_replace(Progress::Checking(bytes)) == Progress::Checking(bytes);
                    wait = if stands_still { (2 * wait).clamp(FIRST_WAIT, LONGEST_WAIT) } else { Duration::ZERO };
                    sleep(wait).await;
                }
                Answer::Missing { pieces, held_bytes } => {
                    self.held_bytes.get_or_init(|| held_bytes);
                    self.is_handed_over.store(false, Ordering::Relaxed);
                    self.send_pieces(&mut inbox, &pieces, held_bytes, guard, told).await?;
                    continue;
                }
                other => return Err(other.into()),
            }
            inbox.write_all(&self.offer()).await?;
        }
    }

    fn hear(&self, upload: Recalled) {
        match self.spellings.lock().hear(upload.id) {
            None => self.untagged.lock().hear(upload),
            // An inbox whose folder fails says that of whatever it may have, so it counts only for now.
            Some(_) if upload.has_more => {}
            Some(tag) => _ = self.record.lock().change(|kept| _ = kept.other_tags.insert(tag)),
        }
    }

    fn offer(&self) -> Vec<u8> {
        frame(&Ask::Offer { secret: self.secret, manifest: self.manifest.clone() })
    }

    /// The next offer goes right behind them.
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
            self.is_handed_over.store(true, Ordering::Relaxed);
            Ok(writer.write_all(&self.offer()).await?)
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

/// That of a new upload.
pub(crate) fn secret(reporter: &Reporter, item: ItemTag, manifest: &Manifest) -> Hash {
    Hash::of("alibi upload secret 2", &(reporter.identity.seed(), item, manifest))
}

async fn next_answer(inbox: &mut (impl AsyncRead + Unpin)) -> Result<Answer, Setback> {
    Ok(timeout(ANSWER_PATIENCE, read_frame(inbox)).await.map_err(|_| Setback::Passing(anyhow!(SILENT)))??)
}

impl From<NoReply> for Setback {
    fn from(why: NoReply) -> Self {
        match why {
            NoReply::Refused(Refusal::Closed) => Self::Final(anyhow!("the client stopped")),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transfer::account::Gap;

    const SIZE: u64 = 100_000;

    const ITEM: ItemTag = ItemTag([1; 16]);

    fn upload(home: &tempfile::TempDir) -> Upload {
        Upload {
            contents: Contents::default(),
            is_handed_over: false.into(),
            manifest: Manifest { name: "a".into(), size: SIZE, sha256: Hash::ZERO },
            secret: Hash::ZERO,
            service: String::new(),
            choice: String::new(),
            never_twice: false,
            record: Record::open(&alibi_base::Home::new(home.path()), ITEM).unwrap().into(),
            is_canonical: false,
            follows_an_attempt: false,
            spellings: Mutex::default(),
            untagged: Mutex::default(),
            held_bytes: OnceLock::new(),
        }
    }

    /// The gap of an attempt from this home, whose inbox held so many bytes.
    fn gap(home: &tempfile::TempDir, held_bytes: u64, log: Attempts) -> Option<Gap> {
        let upload = upload(home);
        upload.held_bytes.set(held_bytes).unwrap();
        upload.settle(&Tally::default(), Some(log)).0.gap
    }

    #[test]
    fn bytes_that_no_attempt_explains_stay_a_gap_when_later_attempts_could_explain_them() {
        let (home, later) = (tempfile::tempdir().unwrap(), Attempts { sessions: 1, proved: 4, ..Attempts::default() });
        assert_eq!(gap(&home, SIZE, later), None);
        assert_eq!(gap(&home, 1, Attempts { is_unanswered: true, ..Attempts::default() }), Some(Gap::Unanswered));
        assert_eq!(gap(&home, 1, Attempts::default()), Some(Gap::Unrecorded));
        assert_eq!(gap(&home, 0, later), Some(Gap::Unrecorded));
    }

    #[test]
    fn the_inboxs_bytes_may_hide_an_attempt_unless_the_log_explains_them_or_is_silent_beside_her_record() {
        let hides = |held_bytes, follows_an_attempt| {
            let upload = Upload { follows_an_attempt, ..upload(&tempfile::tempdir().unwrap()) };
            upload.held_bytes.set(held_bytes).unwrap();
            let log = |proved, is_unanswered| Some(Attempts { proved, is_unanswered, ..Attempts::default() });
            [None, log(4, true), log(3, false), log(4, false)].map(|log| upload.may_hide_an_attempt(log))
        };
        assert_eq!(hides(0, false), [false; 4]);
        assert_eq!(hides(SIZE, false), [true, true, true, false]);
        assert_eq!(hides(SIZE, true), [false, false, true, false]);
    }

    #[test]
    fn bytes_that_no_attempt_explains_are_a_gap_although_her_record_cannot_be_written() {
        let home = tempfile::tempdir().unwrap();
        let upload = upload(&home);
        std::fs::create_dir(home.path().join(format!("uploads/item-{ITEM}.toml"))).unwrap();
        upload.held_bytes.set(1).unwrap();
        let (account, recorded) = upload.settle(&Tally::default(), Some(Attempts::default()));
        assert!(recorded.is_err() && account.gap == Some(Gap::Unrecorded) && account.unknown == SIZE);
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_that_brings_no_answer_is_left_while_there_is_time_for_another() {
        let home = tempfile::tempdir().unwrap();
        let upload = upload(&home);
        let ((ours, _silent), told) = (tokio::io::duplex(PIECE_BYTES), watch::Sender::new(Progress::Held(0)));
        assert!(matches!(
            timeout(PATIENCE / 2, upload.converse(ours, &Guard { from: 0, check: || async { Ok(()) } }, &told)).await,
            Ok(Err(Setback::Passing(_)))
        ));
    }
}
