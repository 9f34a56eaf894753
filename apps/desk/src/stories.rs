//! What each story's reporters have sent while a desk has been watching.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use alibi_base::PublicKey;
use alibi_proof::{Borders, Waiver};
use alibi_records::receipts::{Circuits, Context, story_key};
use serde::Serialize;

const BAR_MS: u64 = 5_000;
const BARS: u64 = 60;
/// Only those that were heard of last are kept.
const MOST_STORIES: usize = 100;
const MOST_REPORTERS: usize = 8;

#[derive(Default, Serialize)]
pub struct Stories(Vec<Story>);

#[derive(Default, Serialize)]
struct Story {
    /// As it was first spelled.
    label: Option<String>,
    #[serde(skip)]
    key: Option<String>,
    heard_ms: u64,
    /// Its Proved and Unproved receipts: in all, and in each five seconds of late, by their start.
    total: [u64; 2],
    bars: BTreeMap<u64, [u64; 2]>,
    /// What was waived for any of those.
    waived: Option<Waiver>,
    reporters: Vec<Reporter>,
}

/// A reporter's latest round trip.
#[derive(Serialize)]
pub struct Reporter {
    key: PublicKey,
    name: String,
    bureau: String,
    heard_ms: u64,
    waived: Option<Waiver>,
    stages: Vec<Stage>,
}

#[derive(Serialize)]
struct Stage {
    ends: String,
    time_us: u32,
    /// Under never-once.
    limit_us: Option<u32>,
}

impl Reporter {
    pub fn new(name: String, context: &Context, times_us: &[u32], geometry: &Circuits, heard_ms: u64) -> Self {
        let terms = geometry.terms(context, Borders::current(), &context.policy).ok();
        let limit_us = |stage: usize| terms.as_ref()?.stages().get(stage)?.max_rtt_us();
        let stages = alibi_verify::stages_of(context).into_iter().zip(times_us).enumerate();
        let stages = stages.map(|(number, (ends, &time_us))| Stage { ends, time_us, limit_us: limit_us(number) });
        Self {
            key: context.session.client,
            name,
            bureau: context.endpoint_name.clone(),
            heard_ms,
            waived: context.session.waived.if_any().cloned(),
            stages: stages.collect(),
        }
    }
}

impl Stories {
    pub fn count(&mut self, label: &Option<String>, more: [u64; 2], waived: Option<&Waiver>, now_ms: u64) {
        let story = self.heard_of(label, now_ms);
        story.waived = story.waived.iter().chain(waived).cloned().reduce(|all, more| all.and(&more));
        story.bars.retain(|start_ms, _| start_ms.abs_diff(now_ms) < BARS * BAR_MS);
        for counts in [&mut story.total, story.bars.entry(now_ms - now_ms % BAR_MS).or_default()] {
            *counts = [counts[0] + more[0], counts[1] + more[1]];
        }
    }

    pub fn show(&mut self, label: &Option<String>, reporter: Reporter) {
        let reporters = &mut self.heard_of(label, reporter.heard_ms).reporters;
        reporters.retain(|other| other.key != reporter.key);
        reporters.truncate(MOST_REPORTERS - 1);
        reporters.insert(0, reporter);
    }

    fn heard_of(&mut self, label: &Option<String>, now_ms: u64) -> &mut Story {
        let key = label.as_deref().map(|label| story_key(label).into_owned());
        let place = self.0.iter().position(|story| story.key == key).unwrap_or_else(|| {
            self.0.sort_by_key(|story| Reverse(story.heard_ms));
            self.0.truncate(MOST_STORIES - 1);
            self.0.push(Story { label: label.clone(), key, ..Story::default() });
            self.0.len() - 1
        });
        self.0[place].heard_ms = now_ms;
        &mut self.0[place]
    }
}
