//! The monthly cap: a count of bytes that no crash can lower.
//!
//! The file always holds a little more than has been used. It is rewritten when the true count catches up with it,
//! which is a few thousand times a month at most, and a restart goes on from the file's figure.
//!
//! Its date is the [calendar's](crate::calendar), and without one it stays in the month that it has. Two clocks may be
//! wrong alike. So it follows the date both ways, and remembers the counts of the months that it left.

use std::path::{Path, PathBuf};
use std::time::Duration;

use alibi_base::{Hash, files};
use anyhow::Context;
use serde::{Deserialize, Serialize};

const FORMAT: u32 = 1;
const WRITES_PER_CAP: u64 = 1000;
const LEAST_ADVANCE_BYTES: u64 = 16 << 10;
/// The cap may be lowered, so the file is no further ahead than this, or than the same part of the count.
const AMPLE_ADVANCE_BYTES: u64 = 100_000_000;
const MONTHS_KEPT: usize = 12;
/// A relay that runs through midnight sees the new month within this long.
const NOTICED_WITHIN: Duration = Duration::from_secs(300);
/// A date that is put right comes back to where it left, plus the time that has passed, to within this.
const PUT_RIGHT_WITHIN_S: u64 = 24 * 3600;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Record {
    format: u32,
    year: i16,
    month: i8,
    bytes: u64,
    /// How many of them were counted before the date last came to this month.
    #[serde(default)]
    brought: u64,
    /// The year, month and count of each that it left, the latest last.
    #[serde(default)]
    left: Vec<(i16, i8, u64)>,
    /// The last date that it saw in this month, and in the one that it came from, as seconds since 1970.
    #[serde(default)]
    seen_s: u64,
    #[serde(default)]
    came_from_s: u64,
    /// The date with which it last came to this month.
    #[serde(default)]
    arrived_s: u64,
    /// Whether the date fell back to this month, and did not just go on here after a leap ahead.
    #[serde(default)]
    fell: bool,
    /// Of all the rest. Releases up to 0.7 wrote none.
    checksum: Option<Hash>,
}

pub struct Month {
    path: PathBuf,
    pub cap_bytes: u64,
    pub used_bytes: u64,
    /// How many of them were counted with no date, and so may be another month's.
    undated_bytes: u64,
    saved: Record,
    starts: Duration,
    /// When the month ends, as time since 1970.
    pub ends: Duration,
}

impl Month {
    pub fn open(data: &Path, cap_gb: f64, date: impl Into<Option<Duration>>) -> anyhow::Result<Self> {
        std::fs::create_dir_all(data).with_context(|| format!("cannot make {}", data.display()))?;
        let (path, date) = (data.join("month.toml"), date.into());
        let saved = if path.try_exists()? { files::read_toml(&path)? } else { Record::at(date.unwrap_or_default())? };
        if saved.format != FORMAT {
            return Err(files::blame(&path, format!("format {} is not {FORMAT}", saved.format)).into());
        }
        if saved.checksum.is_some_and(|checksum| checksum != saved.sum()) {
            return Err(files::blame(&path, "it is damaged; delete it, which clears this month's count").into());
        }
        let (starts, ends) = saved.span().map_err(|why| files::blame(&path, why))?;
        let (used_bytes, undated_bytes) = (saved.bytes, if starts.is_zero() { saved.bytes } else { 0 });
        let mut month = Self { path, cap_bytes: (cap_gb * 1e9) as u64, used_bytes, undated_bytes, saved, starts, ends };
        month.count(0, date)?;
        Ok(month)
    }

    pub fn is_spent(&self) -> bool {
        self.used_bytes >= self.cap_bytes
    }

    /// Whether the relay may ask for the date. One that rests sends nothing while its machine's date is in this month.
    pub fn may_ask(&self, wall: Duration) -> bool {
        !self.is_spent() || !self.holds(wall)
    }

    fn holds(&self, date: Duration) -> bool {
        (self.starts..self.ends).contains(&date)
    }

    /// Counts bytes before they leave.
    pub fn count(&mut self, bytes: u64, date: impl Into<Option<Duration>>) -> anyhow::Result<()> {
        let date = date.into();
        let turns = date.is_some_and(|date| !self.holds(date));
        if let Some(date) = date {
            if turns {
                self.turn_to(date)?;
            }
            self.saved.seen_s = date.as_secs();
        }
        let bytes = if self.is_spent() { 0 } else { bytes };
        self.used_bytes += bytes;
        self.undated_bytes = if date.is_some() { 0 } else { self.undated_bytes + bytes };
        if turns || self.used_bytes > self.saved.bytes {
            let most_bytes = AMPLE_ADVANCE_BYTES.max(self.used_bytes / WRITES_PER_CAP);
            self.saved.bytes =
                self.used_bytes + (self.cap_bytes / WRITES_PER_CAP).clamp(LEAST_ADVANCE_BYTES, most_bytes);
            self.saved.checksum = Some(self.saved.sum());
            files::write_toml(&self.path, &self.saved)
                .with_context(|| format!("cannot keep the monthly cap without writing {}", self.path.display()))?;
        }
        Ok(())
    }

    /// Only a later month that it has not seen starts from nothing. When the date leaps to one that it has, the date
    /// between was probably wrong, so what was used meanwhile counts too. So it does when a date that fell runs into one.
    fn turn_to(&mut self, wall: Duration) -> Result<(), jiff::Error> {
        let mut next = Record::at(wall)?;
        let ((starts, ends), mut left) = (next.span()?, std::mem::take(&mut self.saved.left));
        let seen = left.iter().position(|&(year, month, _)| (year, month) == (next.year, next.month));
        let Record { came_from_s, arrived_s, seen_s, .. } = self.saved;
        let expected_s = came_from_s.saturating_add(seen_s.saturating_sub(arrived_s));
        let goes_on = (starts..=wall).contains(&Duration::from_secs(came_from_s))
            && wall.as_secs().abs_diff(expected_s) <= PUT_RIGHT_WITHIN_S;
        (next.came_from_s, next.fell) = (self.saved.seen_s, starts < self.starts && !goes_on);
        next.brought = match seen.map(|index| left.remove(index).2) {
            Some(bytes) if !self.saved.fell && (self.ends..self.ends + NOTICED_WITHIN).contains(&wall) => bytes,
            Some(bytes) => bytes.saturating_add(self.used_bytes.saturating_sub(self.saved.brought)),
            None if starts < self.starts => self.used_bytes,
            None => 0,
        };
        next.brought = next.brought.max(self.undated_bytes);
        left.push((self.saved.year, self.saved.month, self.used_bytes));
        next.left = left.split_off(left.len().saturating_sub(MONTHS_KEPT));
        (self.used_bytes, self.starts, self.ends, self.saved) = (next.brought, starts, ends, next);
        Ok(())
    }
}

impl Record {
    fn at(wall: Duration) -> Result<Self, jiff::Error> {
        let date = jiff::tz::Offset::UTC.to_datetime(jiff::Timestamp::UNIX_EPOCH.checked_add(wall)?);
        Ok(Self {
            format: FORMAT,
            year: date.year(),
            month: date.month(),
            arrived_s: wall.as_secs(),
            ..Self::default()
        })
    }

    fn sum(&self) -> Hash {
        Hash::of("alibi month 1", &Self { checksum: None, ..self.clone() })
    }

    fn span(&self) -> Result<(Duration, Duration), jiff::Error> {
        let first = jiff::civil::Date::new(self.year, self.month, 1)?;
        let midnight = |day: jiff::civil::Date| {
            jiff::tz::Offset::UTC.to_timestamp(day.into()).map(|time| time.as_duration().unsigned_abs())
        };
        Ok((midnight(first)?, midnight(first.last_of_month().tomorrow()?)?))
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::Stamp;
    use alibi_records::registration::Uptime;
    use alibi_records::registration::{Answer, Request, Ticket};

    use super::*;
    use crate::calendar::Calendar;

    fn at(time: &str) -> Duration {
        time.parse::<jiff::Timestamp>().unwrap().as_duration().unsigned_abs()
    }

    #[test]
    fn a_restart_never_lowers_the_count_and_only_a_new_month_clears_it() {
        let (folder, december) = (tempfile::tempdir().unwrap(), at("2031-12-31T23:59:59Z"));
        let mut used = 0;
        for _ in 0..9 {
            let mut month = Month::open(folder.path(), 1.0, december).unwrap();
            assert!((used..=used + 10_000_000).contains(&month.used_bytes), "{} for {used}", month.used_bytes);
            (0..11).for_each(|_| month.count(10_000_000, december).unwrap());
            used += 110_000_000;
        }
        let mut month = Month::open(folder.path(), 1.0, december).unwrap();
        month.count(10_000_000, december).unwrap();
        assert!(month.is_spent());
        assert!(Month::open(folder.path(), 1.0, at("1970-01-02T00:00:00Z")).unwrap().is_spent());
        assert!(!Month::open(folder.path(), 2.0, december).unwrap().is_spent(), "a raised cap takes effect");
        month.count(5, at("2032-01-01T00:00:00Z")).unwrap();
        assert_eq!((month.used_bytes, month.ends), (5, at("2032-02-01T00:00:00Z")));
    }

    #[test]
    fn a_wrong_date_neither_clears_the_count_nor_puts_off_the_months_end() {
        let (right, january) = (at("2031-12-15T00:00:00Z"), at("2032-01-01T00:00:00Z"));
        for wrong in ["2041-12-15T00:00:00Z", "2032-01-02T00:00:00Z", "1970-01-01T00:00:00Z"].map(at) {
            let folder = tempfile::tempdir().unwrap();
            for (wall, bytes) in [(right, 400_000_000), (wrong, 100_000_000), (right, 200_000_000)] {
                Month::open(folder.path(), 1.0, wall).unwrap().count(bytes, wall).unwrap();
            }
            let mut month = Month::open(folder.path(), 1.0, right).unwrap();
            assert_eq!((month.used_bytes / 10_000_000, month.ends), (70, january), "{wrong:?}");
            month.count(0, january).unwrap();
            assert!(month.used_bytes < 110_000_000, "{wrong:?}");
        }
    }

    /// What it carries in all, with a cap of 1 GB, if it is offered 0.3 GB under the first date and plenty under the rest.
    fn carried(dates: &[&str]) -> u64 {
        let folder = tempfile::tempdir().unwrap();
        let (mut month, mut bytes) = (Month::open(folder.path(), 1.0, at(dates[0])).unwrap(), 300_000_000);
        month.count(bytes, at(dates[0])).unwrap();
        for date in &dates[1..] {
            month.count(0, at(date)).unwrap();
            while !month.is_spent() {
                month.count(100_000_000, at(date)).unwrap();
                bytes += 100_000_000;
            }
        }
        bytes
    }

    #[test]
    fn what_is_carried_under_a_date_in_the_month_before_counts_once_it_is_put_right() {
        assert_eq!(carried(&["2032-01-06T12:00:00Z", "2031-12-30T12:00:00Z", "2032-01-06T13:00:00Z"]), 1_000_000_000);
    }

    #[test]
    fn the_cap_holds_when_a_date_that_fell_behind_runs_into_the_month_again() {
        let bytes = carried(&["2032-01-06T12:00:00Z", "2031-12-31T12:00:00Z", "2032-01-01T00:00:00Z"]);
        assert_eq!(bytes, 1_000_000_000);
    }

    /// Whether a relay that last ran on that day of December is spent, once January's date has fallen back and run on.
    fn stays_spent(december: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        let open = |date| Month::open(folder.path(), 1.0, at(date)).unwrap();
        for (date, bytes) in
            [(december, 1), ("2032-01-06T12:00:00Z", 300_000_000), ("2031-12-31T12:00:00Z", 700_000_000)]
        {
            open(date).count(bytes, at(date)).unwrap();
        }
        open("2032-01-01T00:00:00Z").is_spent()
    }

    #[test]
    fn so_it_does_for_a_relay_that_ran_in_the_month_before() {
        assert!(stays_spent("2031-12-31T23:59:00Z"));
    }

    #[test]
    fn the_cap_holds_when_the_date_falls_back_into_days_on_which_the_relay_was_off() {
        assert!(stays_spent("2031-12-20T00:00:00Z"));
    }

    #[test]
    fn the_month_ends_on_time_after_days_under_a_date_in_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let open = |day| Month::open(folder.path(), 1.0, at(&format!("{day}T00:00:00Z"))).unwrap();
        for (day, bytes) in [("2031-12-10", 1), ("2032-01-10", 1), ("2032-01-15", 20_000_000), ("2031-12-15", 1 << 30)]
        {
            open(day).count(bytes, at(&format!("{day}T00:00:00Z"))).unwrap();
        }
        assert!(open("2031-12-31").is_spent() && !open("2032-01-01").is_spent());
    }

    /// A running relay with a cap of 1 GB.
    struct Relay(Month, Calendar, Stamp);

    impl Relay {
        fn start(folder: &Path) -> Self {
            Self(Month::open(folder, 1.0, None).unwrap(), Calendar::new(7), Stamp::default())
        }

        /// Has it carry so many bytes under its machine's date and the replicas', and returns whether it is then spent.
        fn carry(&mut self, bytes: u64, own: &str, replicas: &[&str]) -> bool {
            let Self(month, calendar, now) = self;
            if let Some(question) = month.may_ask(at(own)).then(|| calendar.question(*now, at(own))).flatten() {
                let nonce = Request::decode(&question).unwrap().unwrap().nonce;
                let ticket = Answer::Ticket { nonce, ticket: Ticket { position: 0, seal: [0; 16] } };
                for (port, date) in (1..).zip(replicas) {
                    let answer = ticket.encode_dated(at(date), Uptime { run: 0, ms: 0 });
                    assert!(calendar.receive(([192, 0, 2, 1], port).into(), &answer, *now, at(own)));
                    month.count(0, calendar.date(*now)).unwrap();
                }
            }
            month.count(bytes, calendar.date(*now)).unwrap();
            month.is_spent()
        }

        fn after(&mut self, hours: u64) -> &mut Self {
            self.2 = self.2 + Duration::from_secs(3600 * hours);
            self
        }
    }

    #[test]
    fn the_cap_holds_when_the_date_falls_back_to_just_after_the_relay_was_switched_off() {
        let folder = tempfile::tempdir().unwrap();
        let run = |bytes, own, truth| Relay::start(folder.path()).carry(bytes, own, &[truth; 3]);
        run(1, "2031-12-31T00:00:00Z", "2031-12-31T00:00:00Z");
        assert!(!run(300_000_000, "2032-01-06T12:00:00Z", "2032-01-06T12:00:00Z"));
        assert!(run(700_000_000, "2031-12-31T12:00:00Z", "2032-01-06T13:00:00Z"));
        assert!(run(0, "2032-01-01T00:00:00Z", "2032-01-07T01:00:00Z"));
    }

    #[test]
    fn the_month_ends_on_time_after_a_start_under_a_date_in_the_next_whether_it_was_new_or_off_for_days() {
        for (replicas, is_new) in [(3, false), (3, true), (1, false), (1, true)] {
            let folder = tempfile::tempdir().unwrap();
            let run = |bytes, own: &str, truth: &str| {
                let [own, truth] = [own, truth].map(|day| format!("2031-{day}T00:00:00Z"));
                Relay::start(folder.path()).carry(bytes, &own, &vec![&*truth; replicas])
            };
            assert!(is_new || !run(1, "03-10", "03-10"));
            run(1, "04-13", "03-13");
            assert!(run(1 << 30, "03-13", "03-13") && run(0, "03-31", "03-31") && !run(0, "04-01", "04-01"));
        }
    }

    #[test]
    fn no_one_clock_clears_the_count_and_the_month_ends_on_time_with_the_directory_down() {
        let (right, wrong) = ("2031-03-31T00:00:00Z", "2031-04-13T00:00:00Z");
        for clock in 0..4 {
            let (folder, mut dates) = (tempfile::tempdir().unwrap(), [right; 4]);
            assert!(Relay::start(folder.path()).carry(1 << 30, right, &dates[1..]));
            dates[clock] = wrong;
            let mut relay = Relay(Month::open(folder.path(), 2.0, None).unwrap(), Calendar::new(7), Stamp::default());
            assert!(relay.carry(1 << 30, dates[0], &dates[1..]), "clock {clock}");
            assert!(relay.after(23).carry(0, wrong, &[]) && !relay.after(1).carry(0, right, &[]), "clock {clock}");
        }
    }

    #[test]
    fn what_it_carried_before_it_learned_the_date_counts_in_that_month() {
        let (folder, [march, april]) = (tempfile::tempdir().unwrap(), ["2031-03-30T00:00:00Z", "2031-04-02T00:00:00Z"]);
        Relay::start(folder.path()).carry(300_000_000, march, &[march]);
        let mut relay = Relay::start(folder.path());
        relay.carry(600_000_000, april, &[]);
        relay.after(1).carry(0, april, &[april]);
        assert_eq!((relay.0.used_bytes, relay.0.ends), (600_000_000, at("2031-05-01T00:00:00Z")));
    }

    #[test]
    fn a_month_that_an_earlier_release_left_in_the_future_ends_with_this_one() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("month.toml"), "format = 1\nyear = 2041\nmonth = 1\nbytes = 9").unwrap();
        let month = Month::open(folder.path(), 1.0, at("2031-12-15T00:00:00Z")).unwrap();
        assert_eq!((month.used_bytes, month.ends), (9, at("2032-01-01T00:00:00Z")));
    }

    #[test]
    fn an_unknown_format_is_an_error() {
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("month.toml"), "format = 2\nyear = 2031\nmonth = 1\nbytes = 0").unwrap();
        let error = Month::open(folder.path(), 1.0, Duration::ZERO).err().unwrap().to_string();
        assert!(error.contains("month.toml: format 2 is not 1"), "{error}");
    }

    #[test]
    fn a_lower_cap_is_not_charged_for_the_higher_one() {
        let (folder, now) = (tempfile::tempdir().unwrap(), at("2031-12-15T00:00:00Z"));
        Month::open(folder.path(), 500_000.0, now).unwrap().count(5_000, now).unwrap();
        assert!(Month::open(folder.path(), 500.0, now).unwrap().used_bytes <= 500_005_000);
    }

    #[test]
    fn a_flipped_bit_does_not_lower_the_count() {
        let (folder, now) = (tempfile::tempdir().unwrap(), at("2031-12-15T00:00:00Z"));
        Month::open(folder.path(), 1.0, now).unwrap().count(900_000_000, now).unwrap();
        let path = folder.path().join("month.toml");
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("bytes = 9", "bytes = 1")).unwrap();
        let is_lower = Month::open(folder.path(), 1.0, now).is_ok_and(|month| month.used_bytes < 900_000_000);
        assert!(!is_lower);
    }
}
