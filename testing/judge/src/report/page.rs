//! `report.html`: one page that loads nothing.

use std::collections::BTreeMap;

use super::Report;
use super::chart::{bars, escape, lines};
use super::text::percent;
use crate::measures::ratio;

const HEAD: &str = "<!doctype html>
<html lang='en'><meta charset='utf-8'><meta name='viewport' content='width=device-width'>
<meta http-equiv='Content-Security-Policy' content=\"default-src 'none'; style-src 'unsafe-inline'\">
<title>Alibi lab run</title>
<style>
body { font: 15px/1.45 system-ui, sans-serif; max-width: 1200px; margin: 2em auto; padding: 0 1em; color: #1b1f23 }
main { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(480px, 100%), 1fr)); gap: 2em; margin-top: 2em }
figure { margin: 0 } figcaption { font-weight: 600; margin-bottom: .5em } figure p { margin: 0 } span { margin-right: 1em }
th { text-align: left; font-weight: 400; color: #57606a; padding-right: 1em } figure td { white-space: nowrap }
figure table { width: 100% } .bar { width: 40% } .bar div { background: #0072b2; height: .9em }
svg path { stroke: #d8dee4 } svg text { font-size: 12px; fill: #57606a } polyline { fill: none; stroke-width: 2 }
.held { color: #00704f } .broken { color: #b3261e; font-weight: 600 }
</style>
<h1>Alibi lab run</h1>
";

pub(super) fn render(report: &Report) -> String {
    let verdict: String = match report.broken_promises.as_slice() {
        [] => "<p class='held'>Every promise held.</p>".into(),
        broken => broken.iter().map(|line| format!("<p class='broken'>{}</p>", escape(line))).collect(),
    };
    let row = |(label, value): (&str, String)| format!("<tr><th>{label}</th><td>{}</td></tr>\n", escape(&value));
    let headlines: String = report.headlines().into_iter().map(row).collect();
    format!("{HEAD}{verdict}\n<table>{headlines}</table>\n<main>{}</main></html>\n", charts(report).concat())
}

fn charts(report: &Report) -> Vec<String> {
    let counts = |counts: &[u64]| counts.iter().map(|&count| count as f64).collect::<Vec<_>>();
    let (offered, proved) = (counts(&report.offered_by_second), counts(&report.proved_saved_by_second));
    let shares = proved.iter().zip(&offered).map(|(proved, offered)| 100.0 * proved / offered).collect();
    let ceiling = vec![100.0 * report.provable as f64 / report.offered as f64; offered.len()];
    let share = |label: &str, share: Option<f64>| (label.to_owned(), share.unwrap_or(0.0), percent(share));
    let of = |label: &str, part: u64, whole: u64| share(label, ratio(part as f64, whole as f64));
    let kinds = report.by_policy.iter().filter(|(_, kind)| kind.offered > 0).flat_map(|(name, kind)| {
        let name = name.replace('_', "-");
        [of(&name, kind.proved_saved, kind.offered), of(&format!("{name}: ceiling"), kind.provable, kind.offered)]
    });
    let worst = &report.worst_served;
    let by_client = worst.share_by_percentile.iter().map(|share| 100.0 * share).collect();
    let losers = worst.clients.iter().map(|client| of(&client.name, client.proved_saved, client.offered));
    let spread = vec![
        share("Hops on the busiest operator", report.busiest_operator.as_ref().map(|busiest| busiest.share)),
        share("Hops on landmarks", report.landmark_share),
        share("Circuits with a hostile entry and exit", report.hostile_entry_and_exit_share),
        share("The same, as capacity predicts", report.hostile_entry_and_exit_predicted),
    ];
    let mut charts = vec![
        lines("Proved and saved, % of offered", " s", &[("Proved and saved", shares), ("Ceiling of the run", ceiling)]),
        lines("Round trips a second", " s", &[("Proved and saved", proved), ("Offered", offered)]),
        bars("Proved share by kind of policy", Some(1.0), kinds.collect()),
        lines("Proved %, by percentile of the clients who sent", "", &[("Worst-served first", by_client)]),
        bars("Proved share of the clients who lost most", Some(1.0), losers.collect()),
        bars("Who carries the traffic", None, spread),
        reasons("Why round trips were refused", &report.refusal_reasons),
        reasons("Why round trips were Unproved", &report.unproved_reasons),
    ];
    charts.extend(report.story.iter().map(|story| {
        let series = [
            ("Proved and saved", counts(&story.proved_saved_by_second)),
            ("Offered", counts(&story.offered_by_second)),
            ("What the relays could carry", story.carry_by_second.clone()),
        ];
        lines("The story's round trips a second", " s", &series)
    }));
    charts
}

fn reasons(title: &str, counts: &BTreeMap<String, u64>) -> String {
    let mut rows: Vec<_> =
        counts.iter().map(|(name, count)| (name.clone(), *count as f64, count.to_string())).collect();
    rows.sort_by(|a, b| b.1.total_cmp(&a.1));
    bars(title, None, rows)
}
