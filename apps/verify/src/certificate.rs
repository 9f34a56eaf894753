//! An item's certificate: its sender's word on its files, and the log's on every attempt to send it.
//!
//! The item's tag ties the two together. She signs it with the files' hashes, and with each session that carries them.

use std::fmt;
use std::path::Path;

use alibi_base::{BadInput, files};
use alibi_proof::{Borders, Reason, Speed};
use alibi_records::footing::Footing;
use alibi_records::item::{Listed, Statement};
use alibi_records::receipts::{Attempts, Checkpoint, Content, Cosigners, Doubt, Link};
use alibi_records::vouched::Mark;
use alibi_records::word::{Fall, SignedWord, Word, Worst, released};
use alibi_records::{Disowned, Network};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Contents;
use crate::times::{describe_stage, name_stages};

const FORMAT: u32 = 2;
const RELEASED_FORMAT: u32 = 1;

/// `files.json`: what an item holds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    pub statement: Statement,
    pub files: Vec<Listed>,
}

/// `certificate.json`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate<W = LogsWord> {
    certificate: u32,
    statement: Statement,
    log: W,
    /// `None` if no cosigner had signed.
    cosigned: Option<Footing>,
    /// A list that does not fit is left to the [`Listing`].
    files: Option<Vec<Listed>>,
}

/// A certificate's format says which it has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(untagged)]
pub enum LogsWord {
    Present(SignedWord),
    Released(released::SignedWord),
}

/// A certificate whose signatures and inequalities hold.
pub struct Certified<'a> {
    /// With any doubt that comes of comparing it with its sender's statement.
    pub word: Word,
    /// One whose tree has the item. Its cosignatures are left to [`Self::require`].
    pub checkpoint: Option<&'a Checkpoint>,
    pub is_by_retired_key: bool,
    /// `None` for the word of a release before 0.9.
    pub mark: Option<Mark>,
    certificate: &'a Certificate,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Uncertified {
    #[error("this network's log did not sign it as it stands")]
    NotTheLogs,
    #[error("it is signed by a key of the log's that was retired before its date")]
    Retired,
    #[error("its sender did not sign it as it stands")]
    NotTheSenders,
    #[error("the log's word in it is about another item")]
    OtherItem,
    #[error("the list of files is not the one that its sender signed")]
    OtherFiles,
    #[error("one of its round trips does not prove its policy: {0}")]
    Unproved(Reason),
    #[error("its checkpoint is not shown to be this log's, and to have the item")]
    NotInCheckpoint,
    #[error("it has no cosigned checkpoint; the editor's next `alibi desk fetch` adds one, if a cosigner answers")]
    NoCheckpoint,
    #[error("too few cosigners have signed its checkpoint: it lacks {0}")]
    NotCosigned(String),
    #[error(transparent)]
    Disowned(Fall),
}

impl Listing {
    pub const FILE: &str = "files.json";

    pub fn read(folder: &Path) -> Result<Self, BadInput> {
        let path = folder.join(Self::FILE);
        Self::parse(&path, &files::read_text(&path)?)
    }

    pub fn parse(path: &Path, text: &str) -> Result<Self, BadInput> {
        from_json(text).map_err(|why| files::blame(path, why))
    }
}

impl Certificate {
    pub const FILE: &str = "certificate.json";
    pub const MOST_BYTES: usize = 32_000;

    pub fn new(Listing { statement, files }: Listing, log: SignedWord) -> Self {
        Self { certificate: FORMAT, statement, log: LogsWord::Present(log), cosigned: None, files: Some(files) }
            .fitted()
    }

    pub fn with(self, footing: Footing) -> Self {
        Self { cosigned: Some(footing), ..self }.fitted()
    }

    pub fn has_checkpoint(&self) -> bool {
        self.cosigned.is_some()
    }

    fn fitted(self) -> Self {
        if self.to_json().len() < Self::MOST_BYTES { self } else { Self { files: None, ..self } }
    }

    /// It is laid out for people if that fits.
    pub fn to_json(&self) -> String {
        let readable = serde_json::to_string_pretty(self).ok().filter(|json| json.len() + 1 < Self::MOST_BYTES);
        readable.unwrap_or_else(|| serde_json::to_string(self).expect("its keys are text")) + "\n"
    }

    /// `None` for a file of another kind.
    pub fn read(bytes: &[u8]) -> Result<Option<Self>, BadInput> {
        let Ok(text) = str::from_utf8(bytes) else { return Ok(None) };
        let format = from_json::<serde_json::Value>(text).ok().and_then(|json| json.get("certificate").cloned());
        let read = |format| match format {
            _ if format == FORMAT => Self::read_as(text, LogsWord::Present),
            _ if format == RELEASED_FORMAT => Self::read_as(text, LogsWord::Released),
            _ => Err(BadInput(format!("this version reads only certificates of formats up to {FORMAT}"))),
        };
        format.map(read).transpose()
    }

    fn read_as<W: DeserializeOwned>(text: &str, kind: fn(W) -> LogsWord) -> Result<Self, BadInput> {
        let Certificate::<W> { certificate, statement, log, cosigned, files } = from_json(text)?;
        Ok(Self { certificate, statement, log: kind(log), cosigned, files })
    }

    pub fn check(&self, network: &Network, disowned: Option<&Disowned>) -> Result<Certified<'_>, Uncertified> {
        let statement = &self.statement;
        let signed_in = |network: &Network| match &self.log {
            LogsWord::Present(signed) => signed.verify(network).map(|word| held_to(statement, word.clone())),
            LogsWord::Released(signed) => signed.verify(network).filter(|_| statement.origin.is_none()),
        };
        let word = signed_in(network).ok_or(Uncertified::NotTheLogs)?;
        let is_by_retired_key = network.has_retired_keys() && signed_in(&network.unretired()).is_none();
        let latest_day = word.given_on.max(word.first_day).max(word.last_day);
        if is_by_retired_key && signed_in(&network.as_on(latest_day)).is_none() {
            return Err(Uncertified::Retired);
        }
        if !statement.is_signed() {
            return Err(Uncertified::NotTheSenders);
        }
        if (word.sender, word.item, word.story.as_ref()) != (statement.sender, statement.item, Some(&statement.story)) {
            return Err(Uncertified::OtherItem);
        }
        if self.files.as_ref().is_some_and(|files| !statement.lists(files)) {
            return Err(Uncertified::OtherFiles);
        }
        word.circuits.iter().try_for_each(|worst| judge(&word, worst)).map_err(Uncertified::Unproved)?;
        let checkpoint = self.cosigned.as_ref().map(|it| it.check(&word, network).ok_or(Uncertified::NotInCheckpoint));
        let checkpoint = checkpoint.transpose()?;
        let mark = if let LogsWord::Present(signed) = &self.log { signed.mark(network) } else { None };
        heed_disowned(&word, disowned).map(|()| Certified {
            word,
            checkpoint,
            is_by_retired_key,
            mark,
            certificate: self,
        })
    }
}

/// The log knows an item's policy and first day only from the sessions that it has. Its sender's statement has the last word.
fn held_to(statement: &Statement, mut word: Word) -> Word {
    if word.since > statement.first_day() {
        (word.attempts, word.rests_on) = (word.attempts.doubting(Doubt::Loss), None);
    }
    if let Some(origin) = &statement.origin {
        if !origin.has_policy(&word.policy) || origin.waived != word.waived {
            word.attempts = word.attempts.doubting(Doubt::OtherTerms);
        }
        word.waived = word.waived.and(&origin.waived);
        origin.past.limit(&mut word.attempts, &mut word.rests_on);
    }
    word
}

/// Fails if the log's word rests on an anchor that the operator has disowned, perhaps after the word was given.
pub fn heed_disowned(word: &Word, disowned: Option<&Disowned>) -> Result<(), Uncertified> {
    disowned.and_then(|list| word.grounds().fall(list)).map_or(Ok(()), |fall| Err(Uncertified::Disowned(fall)))
}

/// Redoes the inequality, under the borders of its day and under the newest.
fn judge(word: &Word, Worst { way, slowest, lease_age_ms, .. }: &Worst) -> Result<(), Reason> {
    for borders in [Borders::by_hash(&way.borders).ok_or(Reason::UnknownBorders)?, Borders::current()] {
        let terms = way.terms(borders, &word.policy)?;
        slowest.iter().find_map(|timings| terms.judge(timings, *lease_age_ms).reason()).map_or(Ok(()), Err)?;
    }
    Ok(())
}

fn from_json<T: DeserializeOwned>(text: &str) -> Result<T, BadInput> {
    serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(BadInput::new)
}

impl Certified<'_> {
    pub fn require(self, cosigners: &Cosigners) -> Result<Self, Uncertified> {
        if cosigners.are_needed() {
            cosigners.check(self.checkpoint.ok_or(Uncertified::NoCheckpoint)?).map_err(Uncertified::NotCosigned)?;
        }
        Ok(self)
    }

    /// `folder` has the list, if the certificate lacks it.
    pub fn contents(&self, folder: &Path) -> Result<Result<Contents, Uncertified>, BadInput> {
        self.contents_by(|| Listing::read(folder))
    }

    pub fn contents_by(
        &self,
        read: impl FnOnce() -> Result<Listing, BadInput>,
    ) -> Result<Result<Contents, Uncertified>, BadInput> {
        let Certificate { statement, files, .. } = self.certificate;
        let files = files.clone().map_or_else(|| read().map(|listing| listing.files), Ok)?;
        Ok(if statement.lists(&files) { Ok(Contents(files)) } else { Err(Uncertified::OtherFiles) })
    }
}

/// Both facts about an item, in a few words.
pub fn describe_facts(content: Content, speed: Speed, attempts: &Attempts) -> String {
    let content = match content {
        Content::Proved => &format!("all content Proved {speed}"),
        Content::Waived => &format!("all content Proved {speed} EXCEPT for what was waived"),
        Content::NotKnown => "content NOT KNOWN to be Proved",
        Content::NotProved => "content NOT all Proved",
    };
    let bound = if attempts.is_counted() { "" } else { "at least " };
    format!("{content}; {bound}{} round trips Unproved", attempts.unproved)
}

impl fmt::Display for Certified<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Word { sender, first_day, last_day, given_on, policy, attempts, .. } = &self.word;
        let name = self.word.sender_name.as_ref().map_or("not named".into(), |name| format!("{name:?}"));
        writeln!(f, "Sender     {name}, with the key {sender}")?;
        writeln!(f, "Story      {:?}", self.certificate.statement.story)?;
        writeln!(f, "Files      {}, counting the message", self.certificate.statement.files)?;
        writeln!(f, "Sent       {first_day} to {last_day}")?;
        let proved = if policy.asks_nothing() { "nothing is left".into() } else { alibi_places::describe(policy) };
        writeln!(f, "Policy     {}", proved.replace(char::is_control, " "))?;
        if let Some(waived) = self.word.waived.if_any() {
            writeln!(f, "           {}", waived.warning())?;
        }
        writeln!(f, "Attempts   {} by {given_on}, with {} round trips Proved", attempts.sessions, attempts.proved)?;
        if matches!(self.certificate.log, LogsWord::Released(_)) {
            writeln!(
                f,
                "           It is of format {RELEASED_FORMAT}, and covers only the attempts that were on record then"
            )?;
        }
        if self.is_by_retired_key {
            writeln!(f, "Signed     by a key that has since been retired, and whoever has that could have forged it")?;
            writeln!(
                f,
                "           The editor's next `alibi desk fetch` renews it, if the log still has its receipts"
            )?;
        }
        writeln!(f, "Verdict    {}", describe_facts(self.word.content(), self.word.speed(), attempts))?;
        if let Some(doubt) = attempts.doubt.filter(|_| !attempts.is_exposed) {
            writeln!(f, "           That is because {doubt}")?;
        }
        for Worst { way, receipts, slowest, .. } in &self.word.circuits {
            let (timing, link) = (way.timing.name(), if way.link == Link::Tcp { ", over TCP" } else { "" });
            writeln!(
                f,
                "\nThe worst of {receipts} Proved to the bureau {:?}, under {timing} timing{link}:",
                way.bureau
            )?;
            let names = name_stages(way.anchors.iter().map(|(key, _)| *key).take(way.anchors.len() - 1));
            let terms = way.terms(Borders::current(), policy).expect("it was checked");
            for (number, ((name, stage), timings)) in names.iter().zip(terms.stages()).zip(slowest).enumerate() {
                writeln!(f, "  {}", describe_stage(name, stage, timings.stages[number]))?;
            }
        }
        if self.word.left_out > 0 {
            writeln!(f, "\n{} more were Proved on other circuits, which an audit's export shows.", self.word.left_out)?;
        }
        writeln!(
            f,
            "\nThe proof ends at the bureau. It shows nothing of the item's way from there, or that nobody copied a packet."
        )
    }
}

#[cfg(test)]
mod tests;
