//! Link delays from pings measured between real hosts.
//!
//! A link takes the stretch measured between the hosts nearest its ends, so that fast and slow links lie where they
//! really do and follow no formula that a planner could know.

use std::path::Path;

use alibi_atlas::Vector;
use foldhash::{HashMap, HashSet};

use crate::table::{self, Tabular};
use crate::{FIBRE_M_PER_US, Place, WorldError};

/// Hosts nearer than this say little about stretch: their ping is mostly fixed cost.
const NEAR_M: f64 = 100_000.0;
/// Links with no measurement of their own take the median stretch of pairs up to this far apart, or of all pairs.
const REGIONAL_M: f64 = 1_000_000.0;
/// A link pays at most this many times its hosts' measured excess, however much longer it is than theirs.
const MOST_EXCESS: f64 = 2.0;

pub(crate) struct Pings {
    hosts: Vec<Vector>,
    pairs: HashMap<(usize, usize), Pair>,
    /// Median stretch of regional pairs, then of all.
    usual: [f64; 2],
}

struct Pair {
    distance_m: f64,
    /// Half the ping as a length of fibre, less the distance.
    excess_m: f64,
}

struct Host(String, Place);
struct Suspect(String);
struct Ping(Option<((usize, usize), f64)>);

impl Tabular for Host {
    const COLUMNS: &str = "id,lat,lon";
    const REQUIRED: usize = 3;
    const ALLOWS_OTHERS: bool = true;
}

impl Tabular for Suspect {
    const COLUMNS: &str = "id";
    const REQUIRED: usize = 1;
    const ALLOWS_OTHERS: bool = true;
}

impl Tabular for Ping {
    const COLUMNS: &str = "src,dst,min_ms";
    const REQUIRED: usize = 3;
    const ALLOWS_OTHERS: bool = true;
}

impl Pings {
    /// Reads `hosts.csv` and `rtt.csv`, leaving out the hosts in `suspect-hosts.csv` if there is one.
    pub fn read(folder: &Path) -> Result<Self, WorldError> {
        let id = |row: &table::Row| row.text("id").map(str::to_owned).ok_or("id is empty");
        let mut hosts = table::read(&folder.join("hosts.csv"), |row| Ok(Host(id(row)?, row.place()?)))?;
        let suspects = folder.join("suspect-hosts.csv");
        if suspects.exists() {
            let listed = table::read(&suspects, |row| Ok(Suspect(id(row)?)))?;
            let listed: HashSet<_> = listed.into_iter().map(|suspect| suspect.0).collect();
            hosts.retain(|host| !listed.contains(&host.0));
        }
        let numbers: HashMap<_, _> = hosts.iter().enumerate().map(|(number, host)| (&*host.0, number)).collect();
        let path = folder.join("rtt.csv");
        let pings = table::read(&path, |row| {
            let host = |column| numbers.get(row.text(column)?).copied();
            Ok(Ping(host("src").zip(host("dst")).zip(row.delay_ms("min_ms")?)))
        })?;
        let pair = |((from, to), rtt_ms): ((usize, usize), f64)| {
            let distance_m = hosts[from].1.distance_m(hosts[to].1);
            let excess_m = (rtt_ms * 500.0 * FIBRE_M_PER_US - distance_m).max(0.0);
            (distance_m >= NEAR_M).then_some(((from, to), Pair { distance_m, excess_m }))
        };
        let pairs: HashMap<_, _> = pings.into_iter().filter_map(|ping| pair(ping.0?)).collect();
        let median = |up_to_m: f64| {
            let near = pairs.values().filter(|pair| pair.distance_m <= up_to_m);
            let mut stretches: Vec<_> = near.map(|pair| 1.0 + pair.excess_m / pair.distance_m).collect();
            stretches.sort_by(f64::total_cmp);
            stretches.get(stretches.len() / 2).copied()
        };
        let all = median(f64::INFINITY).ok_or_else(|| WorldError::in_file(&path, "no pings between distant hosts"))?;
        let usual = [median(REGIONAL_M).unwrap_or(all), all];
        Ok(Self { hosts: hosts.iter().map(|host| host.1.into()).collect(), pairs, usual })
    }

    /// The length of fibre that takes as long as this link.
    pub fn way_m(&self, from: Place, to: Place, distance_m: f64) -> f64 {
        let (from, to) = (self.nearest(from), self.nearest(to));
        match self.pairs.get(&(from, to)).or_else(|| self.pairs.get(&(to, from))) {
            Some(pair) => distance_m + pair.excess_m * (distance_m / pair.distance_m).min(MOST_EXCESS),
            None => distance_m * self.usual[usize::from(distance_m > REGIONAL_M)],
        }
    }

    fn nearest(&self, place: Place) -> usize {
        let point = Vector::from(place);
        let closeness = self.hosts.iter().map(|host| host.dot(point)).enumerate();
        closeness.max_by(|a, b| a.1.total_cmp(&b.1)).map_or(0, |(number, _)| number)
    }
}
