//! Each finished day's root, which the witnesses keep for good.
//!
//! A head is small, so its old days share a [`Span`]. These tell just which of those days a shard lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alibi_records::receipts::Day;
use alibi_records::receipts::tree::Nodes;
use alibi_witness::{Topic, Witnesses, Writer};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Loss;
use crate::days::{Print, Span};
use crate::keeping::has;
use crate::reading::Reading;
use crate::store::{ReadError, View};

const LOOK_EVERY: Duration = Duration::from_secs(2);
const WITNESS_TIME: Duration = Duration::from_secs(5);

/// A tree grew from one to the other by records of one day. That is true of it whatever became of the shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stretch {
    day: Day,
    /// `None` for the empty tree.
    from: Option<Print>,
    to: Print,
}

/// Those that end after this leaf, and that a segment of another day has followed.
pub fn finished(view: &mut View, after: u64) -> Result<Vec<Stretch>, ReadError> {
    let ends =
        view.segments().windows(2).filter(|pair| pair[0].day != pair[1].day).map(|pair| (pair[0].day, pair[0].end()));
    let (ends, mut stretches) = (Vec::from_iter(ends), Vec::new());
    let mut print = |size| view.root(0..size).map(|root| Print::new(size, root));
    for (place, &(day, end)) in ends.iter().enumerate().filter(|(_, (_, end))| *end > after) {
        let from = place.checked_sub(1).map(|before| print(ends[before].1)).transpose()?;
        stretches.push(Stretch { day, from, to: print(end)? });
    }
    Ok(stretches)
}

pub fn by_end(stretches: impl IntoIterator<Item = Stretch>) -> BTreeMap<Print, Stretch> {
    stretches.into_iter().map(|stretch| (stretch.to, stretch)).collect()
}

/// Those days of a span that it lacks, of which the shard lacks a record. If the stretches do not show that, it is all.
pub fn narrowed(span: &Span, stretches: &BTreeMap<Print, Stretch>, view: &mut View) -> Vec<Loss> {
    let (mut tree, mut days) = (span.tree, BTreeSet::new());
    while let Some(print) = tree.filter(|_| !has(view, &Span { tree, ..*span })) {
        let Some(stretch) = stretches.get(&print).filter(|it| it.from.is_none_or(|from| from.size < print.size)) else {
            return vec![span.days()];
        };
        days.insert(stretch.day);
        tree = stretch.from;
    }
    match days.is_empty() {
        // It may have lost other records than its tree shows.
        true => vec![span.days()],
        false => days.range(span.first..=span.last).map(|&day| Loss { from: Some(day), to: day }).collect(),
    }
}

impl Reading {
    /// As leader, gives the witnesses each day once it is finished. They keep each note once.
    pub async fn note_days(self: Arc<Self>, witnesses: Writer) {
        let (mut noted, mut seen) = (0, None);
        loop {
            sleep(LOOK_EVERY).await;
            let Ok(term) = self.replica.leading() else { continue };
            let Ok((segments, size)) = self.replica.local(|log| (log.segments().len(), log.tree().size)) else {
                continue;
            };
            if seen != Some((term, segments)) {
                noted = if seen.is_some_and(|(last, _)| last == term) { noted } else { 0 };
                if let Ok(Ok(stretches)) = self.with_view(size, move |view| finished(view, noted)).await
                    && witnesses.add(Topic::Days(self.shard), &stretches, WITNESS_TIME).await.is_ok()
                {
                    (noted, seen) = (stretches.last().map_or(noted, |last| last.to.size), Some((term, segments)));
                }
            }
        }
    }

    /// The days of these spans, which the shard lacks. It asks the witnesses only about spans of several days.
    pub async fn days_of(&self, witnesses: &Witnesses, spans: Vec<Span>, size: u64) -> Vec<Loss> {
        let all = Vec::from_iter(spans.iter().map(Span::days));
        let is_joined = |span: &Span| span.first < span.last && span.tree.is_some();
        if !spans.iter().any(is_joined) {
            return all;
        }
        let stretches = witnesses.recall::<Stretch>(Topic::Days(self.shard), WITNESS_TIME).await.unwrap_or_default();
        let stretches = by_end(stretches);
        let narrow = move |view: &mut View| {
            let days = |span| if is_joined(span) { narrowed(span, &stretches, view) } else { vec![Span::days(span)] };
            Ok(spans.iter().flat_map(days).collect())
        };
        self.with_view(size, narrow).await.ok().and_then(Result::ok).unwrap_or(all)
    }
}
