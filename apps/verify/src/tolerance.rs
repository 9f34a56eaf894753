//! How many Unproved round trips of each kind, and how many sessions that were cut short, an editor has said that she will accept.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use alibi_base::BadInput;
use serde::{Deserialize, Serialize};

use crate::Miss;

const MILLION: u32 = 1_000_000;
const CUT: &str = "cut";

/// The default accepts none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tolerance {
    #[serde(flatten)]
    limits: BTreeMap<Miss, Limit>,
    /// For sessions with no closing count.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    cut: Option<Limit>,
    /// Those that exposed no content are accepted, and count toward no limit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accepts_proved_content: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Limit {
    Count(u64),
    /// Of all the receipts that are audited, or all the sessions.
    PerMillion(u32),
}

impl Tolerance {
    pub fn is_none(&self) -> bool {
        *self == Self::default()
    }

    pub fn allows(&self, kind: Miss, count: u64, receipts: u64) -> bool {
        Limit::allows(self.limits.get(&kind).copied(), count, receipts)
    }

    pub fn allows_cut(&self, count: u64, sessions: u64) -> bool {
        Limit::allows(self.cut, count, sessions)
    }
}

impl Limit {
    fn allows(limit: Option<Self>, count: u64, of: u64) -> bool {
        match limit.unwrap_or(Self::Count(0)) {
            Self::Count(most) => count <= most,
            Self::PerMillion(share) => u128::from(count) * u128::from(MILLION) <= u128::from(of) * u128::from(share),
        }
    }
}

/// As in `lost=2%,narrow=10,cut=1`.
impl FromStr for Tolerance {
    type Err = BadInput;

    fn from_str(text: &str) -> Result<Self, BadInput> {
        let mut tolerance = Self::default();
        for part in text.split(',') {
            let (kind, limit) = read_part(part).ok_or_else(|| {
                let kinds = Miss::ALL.map(Miss::name).join(", ");
                BadInput(format!("{part:?} is not like lost=2% or narrow=10; the kinds are {kinds}, {CUT}"))
            })?;
            let before = match kind {
                Some(kind) => tolerance.limits.insert(kind, limit),
                None => tolerance.cut.replace(limit),
            };
            if before.is_some() {
                return Err(BadInput(format!("{} is given twice", kind.map_or(CUT, Miss::name))));
            }
        }
        Ok(tolerance)
    }
}

/// The kind is `None` for sessions that were cut short.
fn read_part(part: &str) -> Option<(Option<Miss>, Limit)> {
    let (kind, limit) = part.split_once('=')?;
    let mut kinds = Miss::ALL.map(Some).into_iter().chain([None]);
    let kind = kinds.find(|known| known.map_or(CUT, Miss::name).eq_ignore_ascii_case(kind.trim()))?;
    let Some(percent) = limit.trim().strip_suffix('%') else {
        return Some((kind, Limit::Count(limit.trim().parse().ok()?)));
    };
    let percent = percent.trim().parse().ok().filter(|percent: &f64| (0.0..=100.0).contains(percent))?;
    Some((kind, Limit::PerMillion((percent * 1e4).round() as u32)))
}

impl fmt::Display for Tolerance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let part = |(kind, limit): (&str, Limit)| match limit {
            Limit::Count(most) => format!("{kind}={most}"),
            Limit::PerMillion(share) => format!("{kind}={}%", f64::from(share) / 1e4),
        };
        let keyed = self.accepts_proved_content.then(|| "any that exposed no content".into());
        let limits = self.limits.iter().map(|(kind, limit)| (kind.name(), *limit));
        f.write_str(
            &limits.chain(self.cut.map(|limit| (CUT, limit))).map(part).chain(keyed).collect::<Vec<_>>().join(", "),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tolerance_allows_what_it_states_and_no_more() {
        let tolerance: Tolerance = "Narrow = 3, lost=0.5%".parse().unwrap();
        assert_eq!(tolerance.to_string(), "lost=0.5%, narrow=3");
        assert!(tolerance.allows(Miss::Lost, 5, 1000) && !tolerance.allows(Miss::Lost, 5, 999));
        assert!(tolerance.allows(Miss::Narrow, 3, 3) && !tolerance.allows(Miss::Narrow, 4, 1000));
        assert!(!tolerance.allows(Miss::Long, 1, u64::MAX));
        assert!(!tolerance.allows_cut(1, 1000));
        let cut: Tolerance = "cut=2,lost=1".parse().unwrap();
        assert!(cut.allows_cut(2, 2) && !cut.allows_cut(3, 1000) && cut.to_string() == "lost=1, cut=2");
        assert_eq!(serde_json::from_str::<Tolerance>(&serde_json::to_string(&cut).unwrap()).unwrap(), cut);
        for bad in [
            "",
            "2%",
            "lost",
            "lost=0.5",
            "lost=101%",
            "lost=-1",
            "lost=NaN%",
            "slow=1",
            "lost=1,lost=2",
            "cut=1,cut=1",
        ] {
            assert!(bad.parse::<Tolerance>().is_err(), "{bad}");
        }
    }
}
