//! What a shard lost before it had witnesses, by the last mark that release 0.6 kept of it in the directory.

use alibi_base::codec;
use alibi_records::receipts::tree::Nodes;
use serde::Deserialize;

use crate::Loss;
use crate::days::{Print, Span};
use crate::store::{ReadError, View};

/// The start of what was stored. The shard's date and replicas came after it.
#[derive(Deserialize)]
pub struct ReleasedMark {
    spans: Vec<Span>,
    losses: Vec<Loss>,
}

impl ReleasedMark {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode_prefix(bytes).ok().map(|(mark, _)| mark)
    }

    /// The days of which a log of this size lacks records that the mark knew of.
    pub fn losses(self, size: u64, view: &mut View) -> Result<Vec<Loss>, ReadError> {
        let mut losses = self.losses;
        for span in self.spans {
            if !holds(&span, size, view)? {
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
