//! Offers writes to either system in the same way, and times them.

use std::fmt;
use std::time::Duration;

use alibi_logbench::Process;
use tokio::task::JoinSet;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub enum Load {
    /// This many writes are always under way.
    Writers(usize),
    /// This many records a second, whatever the answers. A write is timed from when it was due.
    Rate(f64),
    /// The same, and the leader is killed on the way. Only the other two replicas are measured.
    LosingLeader(f64),
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Writers(count) => write!(f, "{count} at once"),
            Self::Rate(rate) => write!(f, "{rate} a second"),
            Self::LosingLeader(rate) => write!(f, "{rate} a second, leader killed"),
        }
    }
}

pub struct Measured {
    pub records: f64,
    pub writes: f64,
    pub seconds: f64,
    /// Records a second, in the slowest tenth of the time.
    pub slowest_rate: f64,
    /// Of all three replicas, and not of the writers.
    pub cpu_seconds: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub worst_ms: f64,
    /// Of the largest replica, at the end.
    pub resident_mb: u64,
}

struct Write {
    count: usize,
    took: Duration,
    /// From the start of the load.
    ended: Duration,
}

/// Each write comes with its number of records, and fails unless the answer was right.
pub async fn drive<F>(
    replicas: &[&Process],
    load: Load,
    writes: impl Iterator<Item = (usize, F)>,
) -> anyhow::Result<Measured>
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let cpu_seconds = || replicas.iter().map(|replica| replica.cpu_seconds()).sum::<std::io::Result<f64>>();
    let (mut under_way, mut times, mut records) = (JoinSet::new(), Vec::<Write>::new(), 0);
    let (cpu_before, start) = (cpu_seconds()?, Instant::now());
    for (count, write) in writes {
        let due = match load {
            Load::Writers(most) => {
                if under_way.len() >= most {
                    times.extend(under_way.join_next().await.transpose()?.transpose()?);
                }
                Instant::now()
            }
            Load::Rate(rate) | Load::LosingLeader(rate) => {
                let due = start + Duration::from_secs_f64(records as f64 / rate);
                if due > Instant::now() {
                    tokio::time::sleep_until(due).await;
                }
                due
            }
        };
        under_way
            .spawn(async move { write.await.map(|()| Write { count, took: due.elapsed(), ended: start.elapsed() }) });
        records += count;
    }
    while let Some(time) = under_way.join_next().await {
        times.push(time??);
    }
    let (seconds, cpu_seconds) = (start.elapsed().as_secs_f64(), cpu_seconds()? - cpu_before);
    let mut tenths = [0; 10];
    times
        .iter()
        .for_each(|write| tenths[(write.ended.as_secs_f64() / seconds * 10.0).min(9.0) as usize] += write.count);
    times.sort_unstable_by_key(|write| write.took);
    let [p50_ms, p99_ms, worst_ms] =
        [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100].took.as_secs_f64() * 1e3);
    let resident = replicas.iter().map(|replica| replica.resident_bytes()).collect::<Result<Vec<_>, _>>()?;
    let resident_mb = resident.into_iter().max().unwrap_or(0) / 1_000_000;
    Ok(Measured {
        records: records as f64,
        writes: times.len() as f64,
        seconds,
        slowest_rate: tenths.into_iter().min().unwrap_or(0) as f64 * 10.0 / seconds,
        cpu_seconds,
        p50_ms,
        p99_ms,
        worst_ms,
        resident_mb,
    })
}
