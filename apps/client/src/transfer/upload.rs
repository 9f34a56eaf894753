//! Sending a file to a bureau's inbox.
//!
//! Each piece is a message by itself, and the inbox alone says which it lacks. So an upload needs no stream, and
//! outlives a restart of the sender, the endpoint or the inbox.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use crate::{NoReply, Outlook, Profile, Reporter};
use alibi_base::{BadInput, Hash, codec, files};
use alibi_inbox::upload::{Answer, Ask, MAX_FILE_BYTES, Manifest, measure};
use alibi_protocol::service::{Failure, Reply, Request};
use anyhow::{Context, anyhow, bail};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::transfer::ledger::Ledger;
use crate::transfer::{Account, Line, Tally, pace};

/// How long an upload waits without progress before it leaves the rest to another attempt.
const PATIENCE: Duration = Duration::from_secs(120);
const FIRST_WAIT: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(3);

pub struct Upload {
    file: File,
    manifest: Manifest,
    /// Makes the upload this reporter's own, so that nobody else can add to it or learn of it.
    secret: Hash,
    service: String,
    ledger: Ledger,
    has_heard: bool,
}

/// What an upload says as it goes.
pub enum Progress<'a> {
    /// The inbox has this many of the file's bytes.
    Held(u64),
    /// The inbox has them all, and is checking the hash.
    Checking,
    /// It will try again.
    Waiting(&'a anyhow::Error),
}

/// Why an ask had no answer.
enum Setback {
    Lost,
    Passing(anyhow::Error),
    Final(anyhow::Error),
}

impl Upload {
    /// Reads the whole file, for its hash. Nothing is sent.
    pub fn prepare(path: &Path, reporter: &Reporter, profile: &Profile, service: String) -> anyhow::Result<Self> {
        let (file, manifest) = read(path)?;
        // Bytes that were Proved under one policy or story say nothing of another, which starts a new upload.
        let terms = (&profile.endpoint, &service, &profile.policy, &profile.story);
        let secret = Hash::of("alibi upload secret", &(reporter.identity.seed(), terms, &manifest));
        let ledger = Ledger::open(&reporter.home.path().join("uploads"), manifest.id(&secret))?;
        Ok(Self { file, manifest, secret, service, ledger, has_heard: false })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// The least and the longest time that the whole file takes on this circuit, if no queue forms.
    pub fn forecast(&self, outlook: &Outlook) -> [Duration; 2] {
        pace::forecast(outlook, self.manifest.size)
    }

    /// Sends what the inbox lacks, and returns where it stored the file. It may be cancelled at any point.
    pub async fn send(&mut self, line: &Line, mut tell: impl FnMut(Progress<'_>)) -> anyhow::Result<String> {
        let (mut most_held, mut give_up, mut wait) = (0, Instant::now() + PATIENCE, FIRST_WAIT);
        loop {
            let offer = Ask::Offer { secret: self.secret, manifest: self.manifest.clone() };
            let setback = match self.ask(line, &offer)?.await {
                Ok(Answer::Stored(path)) => {
                    self.hear(self.manifest.size);
                    return Ok(path);
                }
                Ok(Answer::Checking) => {
                    tell(Progress::Checking);
                    give_up = Instant::now() + PATIENCE;
                    sleep(FIRST_WAIT).await;
                    continue;
                }
                Ok(Answer::Missing { pieces, mut held_bytes }) => {
                    self.hear(held_bytes);
                    tell(Progress::Held(held_bytes));
                    let taken = |bytes| {
                        held_bytes += bytes;
                        tell(Progress::Held(held_bytes));
                    };
                    let outcome = self.send_pieces(line, pieces, taken).await?;
                    if held_bytes > most_held {
                        (most_held, give_up, wait) = (held_bytes, Instant::now() + PATIENCE, FIRST_WAIT);
                        if outcome.is_none() {
                            continue;
                        }
                    }
                    outcome.unwrap_or(Setback::Lost)
                }
                Ok(Answer::Damaged) => {
                    bail!("the inbox's copy has another hash, and was discarded; did the file change?")
                }
                Ok(_) => bail!(not_an_inbox()),
                Err(setback) => setback,
            };
            let why = match setback {
                Setback::Final(why) => return Err(why),
                Setback::Passing(why) => why,
                Setback::Lost => NoReply::Lost.into(),
            };
            if Instant::now() > give_up {
                return Err(why.context(format!("no progress for {} s", PATIENCE.as_secs())));
            }
            tell(Progress::Waiting(&why));
            sleep(wait).await;
            wait = LONGEST_WAIT.min(2 * wait);
        }
    }

    /// Records the session's final tally, and returns the count over all attempts.
    pub fn settle(self, tally: &Tally) -> anyhow::Result<Account> {
        self.ledger.settle(tally).context("cannot record what was sent")
    }

    fn hear(&mut self, held_bytes: u64) {
        if !std::mem::replace(&mut self.has_heard, true) {
            self.ledger.found(held_bytes);
        }
    }

    /// Sends each piece once, unless a setback ends that early. Lost pieces are left to the next offer.
    async fn send_pieces(
        &mut self,
        line: &Line,
        pieces: Vec<Range<u64>>,
        mut taken: impl FnMut(u64),
    ) -> anyhow::Result<Option<Setback>> {
        let (id, count) = (self.manifest.id(&self.secret), self.manifest.pieces());
        let mut pieces = pieces.into_iter().flat_map(|range| range.start..range.end.min(count));
        let (mut flying, mut setback, mut next) = (JoinSet::new(), None, pieces.next());
        while next.is_some() || !flying.is_empty() {
            let span = self.manifest.span(next.map_or(0..0, |index| index..index + 1));
            let length = span.end - span.start;
            tokio::select! {
                biased;
                Some(ended) = flying.join_next() => match ended? {
                    (length, Ok(Answer::Taken)) => taken(length),
                    (_, Err(Setback::Lost)) => {}
                    (_, Ok(_)) => next = None,
                    (_, Err(why)) => (next, setback) = (None, Some(why)),
                },
                turn = line.turn(length as usize), if next.is_some() => {
                    let index = std::mem::replace(&mut next, pieces.next()).expect("there was a next piece");
                    let mut bytes = vec![0; length as usize];
                    self.file.read_exact_at(&mut bytes, span.start).context("cannot read the file; did it change?")?;
                    let answer = self.ask(line, &Ask::Piece { id, index, bytes })?;
                    flying.spawn(async move {
                        let _turn = turn;
                        (length, answer.await)
                    });
                }
            }
        }
        Ok(setback)
    }

    /// The only way by which bytes leave.
    fn ask(&mut self, line: &Line, ask: &Ask) -> anyhow::Result<impl Future<Output = Result<Answer, Setback>> + use<>> {
        let (body, tally) = (ask.encode(), *line.tally().borrow());
        self.ledger.clear(body.len() as u64, &tally).context("cannot record what is being sent")?;
        let (reply, line) = (line.attempt(Request::Message { service: self.service.clone(), body }), line.clone());
        Ok(async move {
            match reply.await {
                Ok(Reply::Body(body)) => match codec::decode(&body).map_err(|_| Setback::Final(not_an_inbox()))? {
                    Answer::Refused(why) => Err(Setback::Final(anyhow!("the inbox refused: {why}"))),
                    answer => Ok(answer),
                },
                Ok(Reply::Failed(why @ (Failure::Unreachable | Failure::NoReply | Failure::Busy))) => {
                    Err(Setback::Passing(why.into()))
                }
                Ok(Reply::Failed(why)) => Err(Setback::Final(why.into())),
                Ok(_) => Err(Setback::Final(not_an_inbox())),
                Err(why) if line.is_over(&why) => Err(Setback::Final(anyhow!("the client stopped"))),
                Err(NoReply::Lost) => Err(Setback::Lost),
                Err(NoReply::Refused(why)) => Err(Setback::Passing(why.into())),
            }
        })
    }
}

fn not_an_inbox() -> anyhow::Error {
    anyhow!("the service does not answer like an inbox")
}

fn read(path: &Path) -> Result<(File, Manifest), BadInput> {
    let blame = |why| files::blame(path, why);
    let metadata = path.metadata().map_err(blame)?;
    if !metadata.is_file() {
        return Err(files::blame(path, "it is not a plain file; pack a folder into an archive first"));
    }
    if metadata.len() > MAX_FILE_BYTES {
        return Err(files::blame(path, format!("a file holds at most {MAX_FILE_BYTES} bytes; split it")));
    }
    let file = File::open(path).map_err(blame)?;
    let (size, sha256) = measure(&file).map_err(blame)?;
    Ok((file, Manifest { name: path.file_name().unwrap_or_default().to_string_lossy().into_owned(), size, sha256 }))
}
