//! A breaking story's clients beside the others.

use serde::Serialize;

use super::WINDOW_S;
use crate::Summary;
use crate::ceiling::Ceiling;
use crate::measures::{Tally, ratio};

/// Counts are of the story's round trips from its start.
#[derive(Debug, Clone, Serialize)]
pub struct Story {
    pub at_s: f64,
    pub offered: u64,
    pub proved_saved: u64,
    pub share: Option<f64>,
    /// In the worst ten seconds, Proved and saved over the lesser of what was offered and what the relays could carry.
    pub worst_10s_of_carry: Option<f64>,
    pub best_10s_per_s: Option<f64>,
    pub worst_10s_per_s: Option<f64>,
    pub others_share_before: Option<f64>,
    pub others_share_during: Option<f64>,
    pub offered_by_second: Vec<u64>,
    pub proved_saved_by_second: Vec<u64>,
    /// What the eligible live relays could carry if they did nothing else and were never idle.
    pub carry_by_second: Vec<f64>,
}

impl Story {
    pub(super) fn new(at_s: f64, summary: &Summary, ceiling: &Ceiling) -> Self {
        let (others, story): (Vec<_>, Vec<_>) = summary.seconds.iter().map(|&[others, story]| (others, story)).unzip();
        let start = (at_s.ceil() as usize).min(story.len());
        let carry = ceiling.story_carry_per_s(story.len());
        let sum = |seconds: &[Tally]| seconds.iter().copied().sum::<Tally>();
        let during = sum(&story[start..]);
        let width = WINDOW_S.min(story.len() - start).max(1);
        let windows = || story[start..].windows(width).map(sum);
        let of_carry = windows().zip(carry[start..].windows(width)).filter_map(|(tally, carry)| {
            ratio(tally.proved_saved as f64, carry.iter().sum::<f64>().min(tally.offered as f64))
        });
        let rates = || windows().map(|tally| tally.proved_saved as f64 / width as f64);
        Self {
            at_s,
            offered: during.offered,
            proved_saved: during.proved_saved,
            share: during.share(),
            worst_10s_of_carry: of_carry.reduce(f64::min),
            best_10s_per_s: rates().reduce(f64::max),
            worst_10s_per_s: rates().reduce(f64::min),
            others_share_before: sum(&others[..start]).share(),
            others_share_during: sum(&others[start..]).share(),
            offered_by_second: story.iter().map(|second| second.offered).collect(),
            proved_saved_by_second: story.iter().map(|second| second.proved_saved).collect(),
            carry_by_second: carry.iter().map(|carry| carry.round()).collect(),
        }
    }
}
