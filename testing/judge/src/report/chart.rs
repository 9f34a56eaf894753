//! Charts as plain SVG and HTML, with no script.

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 200.0;
const COLOURS: [&str; 3] = ["#0072b2", "#d55e00", "#009e73"];
/// A longer series is averaged down to about this many points.
const MOST_POINTS: usize = 600;

pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

fn figure(title: &str, body: &str) -> String {
    format!("<figure><figcaption>{}</figcaption>{body}</figure>\n", escape(title))
}

/// Series of values at 0, 1, 2... along `x_unit`. A value that is not a number is left out.
pub(super) fn lines(title: &str, x_unit: &str, series: &[(&str, Vec<f64>)]) -> String {
    let last = series.iter().map(|(_, values)| values.len()).max().unwrap_or(0).max(2) - 1;
    let highest = series.iter().flat_map(|(_, values)| values).copied().fold(1.0, f64::max);
    let step = 10f64.powf((highest / 4.0).log10().floor());
    let top = (highest / 4.0 / step).ceil() * step * 4.0;
    let mut svg = format!("<svg viewBox='-56 -10 {} {}' role='img'>", WIDTH + 90.0, HEIGHT + 36.0);
    for part in [0.0, 0.25, 0.5, 0.75, 1.0] {
        let (x, y) = (WIDTH * part, HEIGHT * (1.0 - part));
        let (value, along) = ((top * part * 100.0).round() / 100.0, (last as f64 * part * 10.0).round() / 10.0);
        svg += &format!("<path d='M0 {y}H{WIDTH}'/><text x='-6' y='{}' text-anchor='end'>{value}</text>", y + 4.0);
        svg += &format!("<text x='{x}' y='{}' text-anchor='middle'>{along}{x_unit}</text>", HEIGHT + 20.0);
    }
    let mut legend = String::new();
    for ((name, values), colour) in series.iter().zip(COLOURS) {
        let stride = values.len().div_ceil(MOST_POINTS).max(1);
        let means = values.chunks(stride).map(|chunk| chunk.iter().sum::<f64>() / chunk.len() as f64).enumerate();
        let points: String = (means.filter(|(_, mean)| mean.is_finite()))
            .map(|(at, mean)| {
                format!("{:.1},{:.1} ", WIDTH * (at * stride) as f64 / last as f64, HEIGHT * (1.0 - mean / top))
            })
            .collect();
        svg += &format!("<polyline points='{points}' stroke='{colour}'/>");
        legend += &format!("<span><b style='color:{colour}'>■</b> {}</span> ", escape(name));
    }
    figure(title, &format!("{svg}</svg><p>{legend}</p>"))
}

/// Rows of a label, a value and that value in words. A bar is full at `full`, or else at the largest value.
pub(super) fn bars(title: &str, full: Option<f64>, rows: Vec<(String, f64, String)>) -> String {
    let full = full.unwrap_or_else(|| rows.iter().map(|row| row.1).fold(f64::MIN_POSITIVE, f64::max));
    let row = |(label, value, words): &(String, f64, String)| {
        let (label, width) = (escape(label), 100.0 * value / full);
        format!("<tr><th>{label}</th><td class='bar'><div style='width:{width:.1}%'></div></td><td>{words}</td></tr>")
    };
    let table = format!("<table>{}</table>", rows.iter().map(row).collect::<String>());
    figure(title, if rows.is_empty() { "<p>None.</p>" } else { &table })
}
