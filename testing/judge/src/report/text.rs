//! The report's headline figures in words.

use std::collections::BTreeMap;
use std::fmt;

use super::waits::Aftermath;
use super::{Kind, Report};

pub(super) fn percent(share: Option<f64>) -> String {
    share.map_or("n/a".into(), |share| format!("{:.1}%", share * 100.0))
}

fn fine_percent(share: Option<f64>) -> String {
    share.map_or("n/a".into(), |share| format!("{:.3}%", share * 100.0))
}

fn commonest(reasons: &BTreeMap<String, u64>) -> String {
    let mut reasons: Vec<_> = reasons.iter().collect();
    reasons.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
    let named = reasons.iter().take(4).map(|(name, count)| format!("{count} {name}"));
    named.reduce(|list, next| list + ", " + &next).unwrap_or("none".into())
}

fn amount(value: Option<f64>, unit: &str) -> String {
    value.map_or("n/a".into(), |value| format!("{value:.1} {unit}"))
}

impl Report {
    /// Labels and values.
    pub(super) fn headlines(&self) -> Vec<(&'static str, String)> {
        let ms = |value| amount(value, "ms");
        let Self { offered, refused, unproved, unknown, proved_saved, proved_saved_per_s: rate, provable, .. } = self;
        let (ceiling, sent) = (percent(self.share_of_ceiling), percent(self.share_of_sent));
        let (staged, waits) = (percent(self.share_of_staged_ceiling), &self.waits);
        let (hostile, predicted) = (self.hostile_entry_and_exit_share, self.hostile_entry_and_exit_predicted);
        let mut lines = vec![
            ("Offered", format!("{offered}: {refused} refused, {unproved} Unproved, {unknown} unknown")),
            ("Proved and saved", format!("{proved_saved} ({rate:.0}/s): {sent} of those sent")),
            (
                "Ceilings",
                format!("{staged} of {} in stages, {ceiling} of {provable} with one RTT", self.provable_staged),
            ),
            (
                "Share of offered",
                format!("{}; worst 10 s {}", percent(self.share_of_offered), percent(self.worst_10s_share)),
            ),
            (
                "Countries",
                format!(
                    "{} of those offered are proved; {} offers only in part",
                    percent(self.share_of_countries),
                    self.waived
                ),
            ),
            (
                "Reply overhead",
                format!(
                    "p50 {}, p99 {}; with no cell lost, p99 {}",
                    ms(self.reply_overhead_p50_ms),
                    ms(self.reply_overhead_p99_ms),
                    ms(waits.lossless_overhead_p99_ms)
                ),
            ),
            ("Held", format!("p99 {}; {} of offers Busy", ms(waits.held_p99_ms), fine_percent(waits.busy_share))),
            (
                "Unanswered",
                format!("{} of those sent; {} sent again", fine_percent(waits.unanswered_share), waits.retried),
            ),
            ("Reply to saved", format!("p50 {}, p99 {}", ms(self.saved_p50_ms), ms(self.saved_p99_ms))),
            (
                "Longest gaps",
                format!("saving {}, replies {}", ms(self.longest_saving_gap_ms), ms(self.longest_reply_stall_ms)),
            ),
            (
                "CPU a round trip",
                format!("{}; {} relay processes", amount(self.cpu_us_per_round_trip, "µs"), self.relay_processes),
            ),
            ("Circuit switches", format!("{:.0} a minute", self.circuit_switches_per_minute)),
            (
                "Busiest operator",
                format!("{} of hops", percent(self.busiest_operator.as_ref().map(|busiest| busiest.share))),
            ),
            (
                "Hostile both ends",
                format!("{} of circuits; capacity predicts {}", percent(hostile), percent(predicted)),
            ),
            ("Sent unproved", format!("{} bytes", self.unproved_bytes)),
        ];
        let kinds = [("Never-once", "never_once"), ("Never-twice", "never_twice"), ("Both policies", "both")];
        let kinds = kinds.map(|(label, key)| (label, &self.by_policy[key])).map(|(label, kind)| {
            let Kind { offered, proved_saved, provable_staged, reasons, .. } = kind;
            let (refused, unproved) = (commonest(&reasons.refusal_reasons), commonest(&reasons.unproved_reasons));
            let share =
                format!("{proved_saved} of {offered} offered ({}), ceiling {provable_staged}", percent(kind.share));
            (label, format!("{share}; refused: {refused}; Unproved: {unproved}"))
        });
        lines.splice(2..2, kinds);
        if self.assumed_links > 0 {
            lines.insert(
                0,
                ("Assumed", format!("all figures rest on the stretches given to {} links", self.assumed_links)),
            );
        }
        lines.extend(waits.faults.iter().map(|fault| {
            let (p99, p999) = (ms(fault.offer_to_saved_p99_ms), ms(fault.offer_to_saved_p999_ms));
            let Aftermath { at_s, struck, clients, offered, refused, unanswered, .. } = fault;
            let hit = format!("{clients} clients offered {offered}, {refused} refused, {unanswered} unanswered");
            ("Fault", format!("{struck} at {at_s} s: {hit}; offer to saved p99 {p99}, p99.9 {p999}"))
        }));
        if let Some(story) = &self.story {
            let (worst, before, during) =
                (story.worst_10s_of_carry, story.others_share_before, story.others_share_during);
            let (proved, offered) = (story.proved_saved, story.offered);
            lines.push((
                "Story",
                format!("{proved} of {offered} Proved; worst 10 s {} of what relays carry", percent(worst)),
            ));
            lines.push(("Other clients", format!("{} before, {} during", percent(before), percent(during))));
        }
        let lost = match (self.lost_receipts, self.unread_receipts) {
            (lost, 0) => lost.to_string(),
            (lost, unread) => format!("{unread} unread, and so up to {}", lost + unread),
        };
        lines.push(("Whole run", format!("{}, {lost} lost receipts", self.whole_run)));
        lines
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.headlines().iter().try_for_each(|(label, value)| writeln!(f, "{label:<18} {value}"))?;
        self.broken_promises.iter().try_for_each(|broken| writeln!(f, "BROKEN {broken}"))?;
        if self.broken_promises.is_empty() { writeln!(f, "Every promise held.") } else { Ok(()) }
    }
}
