//! Three relays of Alibi against three of Tor, under the same load, in turn. Run it with `bench/relay.sh`.

mod alibi;
mod load;
mod process;
mod socks;
mod tor;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::Parser;

use crate::load::{Circuits, Pace};
use crate::process::Process;

/// Each side's circuits are spread over this many clients, which each have a thread.
const CLIENTS: usize = 4;
const WARM_UP: Duration = Duration::from_millis(500);

#[derive(Parser)]
struct Options {
    /// The folder that holds tor and tor-gencert. Without it, only Alibi runs
    #[arg(long)]
    tor: Option<PathBuf>,
    /// The alibi program; give it twice to compare two builds
    #[arg(long, required = true)]
    alibi: Vec<PathBuf>,
    #[arg(long, default_value_t = 1000)]
    circuits: usize,
    /// Round trips a second to offer; 0 keeps one in flight on every circuit
    #[arg(long, value_delimiter = ',', default_value = "1000,20000,0")]
    rates: Vec<u32>,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// Also run Alibi with circuits timed by echo, and with an address for every circuit's client
    #[arg(long)]
    variants: bool,
    /// Spread Alibi's circuits over this many sets of three relays, which then mostly sleep, as in a large network
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    triples: u16,
}

/// Three relays, and open circuits through them.
trait Contender {
    /// Makes one of its settings current, and names it. `None` means that there are no more.
    fn tune(&mut self, setting: usize) -> anyhow::Result<Option<String>>;

    fn parts(&mut self) -> (&[Process], &mut [Box<dyn Circuits>]);
}

fn main() -> anyhow::Result<()> {
    let (options, folder) = (Options::parse(), tempfile::tempdir()?);
    let links = std::fs::read_to_string("/proc/net/dev")?;
    ensure!(links.matches(':').count() == 1, "this needs a network namespace with only loopback: use bench/relay.sh");

    let (mut contenders, each): (Vec<Box<dyn Contender>>, _) = (Vec::new(), options.circuits / CLIENTS);
    if let Some(programs) = &options.tor {
        contenders.push(Box::new(tor::Network::start(programs, folder.path(), each)?));
    }
    let styles = if options.variants { &alibi::Style::ALL[..] } else { &alibi::Style::ALL[..1] };
    for program in &options.alibi {
        for &style in styles {
            let name = if options.alibi.len() > 1 { program.display().to_string() } else { "Alibi".into() };
            let setup = alibi::Setup { name, program, style, triples: options.triples, circuits_each: each };
            contenders.push(Box::new(alibi::Network::start(setup, folder.path(), contenders.len() as u16)?));
        }
    }

    println!(
        "| Offered/s | Relays | Done/s | Per relay CPU-second | p50 ms | p99 ms | Lost | Resident MiB | Private MiB |"
    );
    println!("|---|---|---|---|---|---|---|---|---|");
    options.rates.iter().try_for_each(|&rate| compare(&mut contenders, rate, &options))
}

/// Prints a row for each contender's each setting: medians, with ranges.
fn compare(contenders: &mut [Box<dyn Contender>], rate: u32, options: &Options) -> anyhow::Result<()> {
    let pace = if rate == 0 { Pace::Closed } else { Pace::Poisson { per_s: f64::from(rate) / CLIENTS as f64 } };
    let mut rows: Vec<(String, Vec<[f64; 7]>)> = Vec::new();
    for _ in 0..options.runs {
        for contender in &mut *contenders {
            for setting in 0.. {
                let Some(name) = contender.tune(setting)? else { break };
                let figures = measure(&mut **contender, pace, Duration::from_secs_f64(options.seconds))?;
                match rows.iter_mut().find(|(known, _)| *known == name) {
                    Some((_, runs)) => runs.push(figures),
                    None => rows.push((name, vec![figures])),
                }
            }
        }
    }
    let offered = if rate == 0 { "saturated".into() } else { rate.to_string() };
    for (name, runs) in rows {
        let columns = [0, 0, 2, 2, 0, 1, 1].into_iter().enumerate().map(|(column, places)| {
            let mut values: Vec<f64> = runs.iter().map(|run| run[column]).collect();
            values.sort_by(f64::total_cmp);
            let [least, median, most] = [0, values.len() / 2, values.len() - 1].map(|at| values[at]);
            format!("{median:.places$} ({least:.places$} to {most:.places$})")
        });
        println!("| {offered} | {name} | {} |", columns.collect::<Vec<_>>().join(" | "));
    }
    Ok(())
}

fn measure(contender: &mut dyn Contender, pace: Pace, time: Duration) -> anyhow::Result<[f64; 7]> {
    let (relays, clients) = contender.parts();
    let cpu_s = || relays.iter().map(Process::cpu_s).sum::<anyhow::Result<f64>>();
    load::run(clients, pace, WARM_UP)?;
    let before = cpu_s()?;
    let load::Outcome { mut latencies, lost } = load::run(clients, pace, time)?;
    let (cpu_s, done) = (cpu_s()? - before, latencies.len() as f64);
    ensure!(!latencies.is_empty(), "no round trip came back");
    latencies.sort_unstable();
    let quantile_ms = |share: f64| latencies[(done * share) as usize].as_secs_f64() * 1e3;
    let largest =
        |label| relays.iter().try_fold(0.0, |most: f64, relay| relay.memory_mib(label).map(|mib| most.max(mib)));
    let (resident, private) = (largest("VmRSS:")?, largest("RssAnon:")?);
    Ok([done / time.as_secs_f64(), done / cpu_s, quantile_ms(0.5), quantile_ms(0.99), lost as f64, resident, private])
}
