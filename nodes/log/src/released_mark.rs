//! What a shard lost before it had witnesses, by the marks that release 0.6 kept of it.
//!
//! The directory had one, and each endpoint wrote its own before it called a run saved.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_base::{Hash, Peer, codec};
use alibi_directory::Follower;
use alibi_records::receipts::Day;
use alibi_records::receipts::tree::Nodes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::days::{Print, Span};
use crate::store::{ReadError, View};
use crate::{Filter, Loss};

const RETRY: Duration = Duration::from_millis(200);

#[derive(Serialize, Deserialize)]
pub struct ReleasedMark {
    spans: Vec<Span>,
    losses: Vec<Loss>,
    date: Option<Day>,
    seats: (Option<u64>, Option<u64>, Vec<Peer>),
}

/// Gives the directory the marks in an endpoint's `data` folder.
pub async fn pass_on_marks(data: PathBuf, directory: Follower) {
    for (shard, mark) in spawn_blocking(move || marks_in(&data.join("marks"))).await.unwrap_or_default() {
        while directory.keep_released_mark(shard, codec::encode(&mark)).await.is_err() {
            tokio::time::sleep(RETRY).await;
        }
    }
}

/// The file `N` has one mark of shard `N`, and `N.latest` those since.
fn marks_in(folder: &Path) -> Vec<(u16, ReleasedMark)> {
    let of_file = |path: PathBuf| {
        let shard: u16 = path.file_stem()?.to_str()?.parse().ok()?;
        let marks = if path.extension().is_some() { read(&path)? } else { vec![read(&path)?] };
        Some(marks.into_iter().map(move |mark| (shard, mark)))
    };
    folder.read_dir().into_iter().flatten().flatten().filter_map(|file| of_file(file.path())).flatten().collect()
}

/// A damaged file counts as none, since it would fail the audits of a sound log.
fn read<T: Serialize + DeserializeOwned>(path: &Path) -> Option<T> {
    let ((value, sum), _) = codec::decode_prefix::<(T, Hash)>(&fs::read(path).ok()?).ok()?;
    (Hash::of("alibi tidemark", &value) == sum).then_some(value)
}

impl ReleasedMark {
    /// The days of which a log of this size lacks records that the mark knew of. It may leave out all but these `days`.
    pub fn losses(self, days: &Filter, size: u64, view: &mut View) -> Result<Vec<Loss>, ReadError> {
        let mut losses = self.losses;
        for span in self.spans {
            if span.days().touches(days) && !holds(&span, size, view)? {
                losses.push(span.days());
            }
        }
        Ok(losses)
    }
}

fn holds(span: &Span, size: u64, view: &mut View) -> Result<bool, ReadError> {
    let Some(tree) = span.tree.filter(|tree| tree.size <= size) else { return Ok(false) };
    match view.root(0..tree.size) {
        // Its records are gone by order, and audits of their day fail for that.
        Err(ReadError::Pruned(gone)) => Ok(gone.day == span.last && tree.size <= gone.leaves.end),
        root => Ok(Print::new(tree.size, root?) == tree),
    }
}
