//! What became of a rehearsal's round trips.

use std::collections::BTreeMap;

use alibi_judge::Report;
use alibi_world::Client;

pub const UNPROVED: &str = "Unproved";
const KINDS: [&str; 3] = ["never_once", "never_twice", "both"];
const WINDOW_S: usize = 10;

#[derive(Default)]
pub struct Tally {
    pub answers: BTreeMap<&'static str, u64>,
    pub circuits: u64,
    /// By kind of policy.
    proved: [u64; 3],
    lost: BTreeMap<String, u64>,
    /// For the other clients and then the story's, for each second: Proved, and offered.
    seconds: [Vec<[u64; 2]>; 2],
    /// Of the circuits open at the end: all, those with a landmark, and those with a hostile entry and exit.
    open: [u64; 3],
}

fn percent(part: u64, whole: u64) -> f64 {
    100.0 * part as f64 / whole as f64
}

fn share(seconds: &[[u64; 2]]) -> f64 {
    percent(seconds.iter().map(|second| second[0]).sum(), seconds.iter().map(|second| second[1]).sum())
}

impl Tally {
    /// Offers in the warm-up, at negative times, do not count.
    pub fn offered(&mut self, client: &Client, at_us: i64, outcome: Result<(), String>) {
        let Ok(second) = usize::try_from(at_us.div_euclid(1_000_000)) else { return };
        let seconds = &mut self.seconds[usize::from(client.story)];
        seconds.resize(seconds.len().max(second + 1), [0; 2]);
        seconds[second] = [seconds[second][0] + u64::from(outcome.is_ok()), seconds[second][1] + 1];
        let kind = if client.policy.never_twice { 1 + usize::from(!client.policy.never.is_empty()) } else { 0 };
        match outcome {
            Ok(()) => self.proved[kind] += 1,
            Err(why) => *self.lost.entry(why).or_default() += 1,
        }
    }

    pub fn last_circuit(&mut self, has_landmark: bool, hostile_ends: bool) {
        self.open.iter_mut().zip([true, has_landmark, hostile_ends]).for_each(|(count, is)| *count += u64::from(is));
    }

    pub fn print(&self, report: &Report) {
        let (proved, unproved) = (self.proved.iter().sum(), self.lost.get(UNPROVED).copied().unwrap_or(0));
        println!("whole run: {:?}, {} circuits", self.answers, self.circuits);
        println!("ceiling: {:.1}% of offered", percent(report.provable, report.offered));
        let (of_ceiling, of_sent) = (percent(proved, report.provable), percent(proved, proved + unproved));
        println!("proved: {of_ceiling:.1}% of the ceiling, {of_sent:.2}% of sent");
        for (kind, proved) in KINDS.iter().zip(self.proved) {
            println!("  {kind}: {:.1}% of its ceiling", percent(proved, report.by_policy[kind].provable));
        }
        self.lost
            .iter()
            .for_each(|(why, &count)| println!("  {why}: {:.2}% of offered", percent(count, report.offered)));
        let [open, with_landmark, hostile_ends] = self.open;
        println!("circuits with a landmark: {:.1}%", percent(with_landmark, open));
        let predicted = 100.0 * report.hostile_entry_and_exit_predicted.unwrap_or(0.0);
        println!("hostile entry and exit: {:.2}% ({predicted:.2}% predicted)", percent(hostile_ends, open));
        if let Some(start) = report.story.as_ref().map(|story| story.at_s.ceil() as usize) {
            let ((before, during), story) = (self.seconds[0].split_at(start), &self.seconds[1][start..]);
            let rates =
                || story.windows(WINDOW_S).map(|it| it.iter().map(|second| second[0]).sum::<u64>() / WINDOW_S as u64);
            let (worst, best) = (rates().min().unwrap_or(0), rates().max().unwrap_or(0));
            let worst_share = story.windows(WINDOW_S).map(share).fold(100.0, f64::min);
            println!("story: {:.1}% proved; worst 10 s {worst_share:.1}%; {worst} to {best} a second", share(story));
            println!("others: {:.1}% proved before, {:.1}% during", share(before), share(during));
        }
    }
}
