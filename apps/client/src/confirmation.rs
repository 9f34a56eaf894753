//! Her position as the home holds it, which is the same for all of its commands.
//!
//! Whichever command sees it expire renames its file after the cause, which takes no room on the disk. Only her next
//! confirmation writes the file again.

pub(crate) mod dating;
pub(crate) mod sightings;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use alibi_base::{BadInput, PublicKey, codec, files};
use alibi_net::clock;
use alibi_proof::Disc;
use anyhow::Context;
use serde::{Deserialize, Serialize};

use self::sightings::Floors;
use crate::machine::{self, Uptime};
use crate::position::{LIFETIME, LONG_SUSPEND};
use crate::reporter::{read, write};
use crate::store::{self, Slot};
use crate::{Expiry, Link, Position, Reporter};

const STANDING: &str = "position.toml";
/// The cause goes between these.
const EXPIRED: (&str, &str) = ("position.expired.", ".toml");

/// A position as she gave it, and the state of the machine at that moment.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Confirmation {
    name: String,
    fixed: bool,
    serial: u32,
    /// The wall clock, in seconds. Releases before 0.4.0 did not store it.
    date_s: Option<u64>,
    /// What earlier programs stored in place of `floors`.
    #[serde(default, skip_serializing, rename = "date_leads")]
    _date_leads: Vec<(PublicKey, i64)>,
    #[serde(default)]
    floors: Floors,
    disc: Disc,
    link: Link,
    uptime: Uptime,
}

impl Confirmation {
    /// The position on a machine that is in this state.
    fn position(&self, link: &Link, uptime: &Uptime) -> Position {
        let (fixed, date) = (self.fixed, self.date_s.map(Duration::from_secs));
        let by_date = date.map_or(Duration::ZERO, |date| clock::wall().saturating_sub(date));
        let (age, asleep) = uptime.since(&self.uptime);
        let age = age.map(|age| age.max(by_date));
        let expired = match age {
            _ if self.link.is_left_for(link) => Some(Expiry::NetworkChanged),
            _ if asleep >= LONG_SUSPEND => Some(Expiry::Suspended),
            None => (!fixed).then_some(Expiry::Suspended),
            Some(age) => (!fixed && age >= LIFETIME).then_some(Expiry::TooOld),
        };
        let floors = Some(self.floors.clone());
        let (disc, age) = (self.disc.into(), age.unwrap_or_default());
        Position { disc, fixed, link: self.link.clone(), age, date, floors, serial: self.serial.into(), expired }
    }
}

impl Reporter {
    /// Records her word that she is in this disc now. `name` is only for showing back to her.
    pub fn set_position(&self, disc: Disc, name: String, fixed: bool) -> anyhow::Result<()> {
        let dating = self.dating(disc.centre, fixed)?;
        let _alone = self.lock()?;
        self.write_position(disc, name, fixed, dating)
    }

    /// Records her word that she is still where she last said. A fixed position stays so.
    pub fn confirm(&self, fixed: bool) -> anyhow::Result<()> {
        // A call on a bureau must keep no other command waiting for the lock.
        let (last, _) = self.confirmation()?;
        let dating = self.dating(last.disc.centre, last.fixed || fixed)?;
        let _alone = self.lock()?;
        let (last, _) = self.confirmation()?;
        self.write_position(last.disc, last.name, last.fixed || fixed, dating)
    }

    fn write_position(&self, disc: Disc, name: String, fixed: bool, dating: (Duration, Floors)) -> anyhow::Result<()> {
        let (date, floors) = dating;
        let link = machine::settled_link(&self.contacts).context("this machine's routes cannot be read")?;
        anyhow::ensure!(link.source.is_some(), "this machine is offline; set your position once it is connected");
        let confirmation = Confirmation {
            name,
            fixed,
            serial: rand::random(),
            date_s: Some(date.as_secs()),
            _date_leads: Vec::new(),
            floors,
            disc,
            link,
            uptime: Uptime::now()?,
        };
        let expired = expired_files(self.home.path())?;
        write(&self.position_path(), &confirmation)?;
        Ok(expired.into_iter().try_for_each(|(path, _)| fs::remove_file(path))?)
    }

    /// Her position and its name. If this finds that it has expired, it has for every command.
    pub fn position(&self) -> Result<(Position, String), BadInput> {
        let (confirmation, recorded) = self.confirmation()?;
        let link = self.contacts.an_address().map(machine::toward).map(machine::link).transpose();
        let link = link.map_err(|why| BadInput(format!("this machine's routes cannot be read: {why}")))?;
        let mut position = confirmation.position(&link.unwrap_or_default(), &Uptime::now().map_err(BadInput::new)?);
        let (data, slot) = (self.home.data(), Slot::Expiry(position.serial));
        let seen = store::peek(&data, self.identity.public(), slot).map_err(|why| files::blame(&data, why))?;
        position.expired = recorded.or(seen.and_then(|cause| codec::decode(&cause).ok())).or(position.expired);
        if let (None, Some(cause)) = (recorded, position.expired) {
            self.record_expiry(position.serial, cause);
        }
        Ok((position, confirmation.name))
    }

    /// What she last said, and why that has expired, if it is on record.
    fn confirmation(&self) -> Result<(Confirmation, Option<Expiry>), BadInput> {
        let look = || {
            if self.position_path().exists() {
                return Ok((read(&self.position_path())?, None));
            }
            let expired = expired_files(self.home.path()).map_err(|why| files::blame(self.home.path(), why))?;
            let (path, cause) = expired.last().ok_or_else(|| {
                BadInput::new("your position is not set; run `alibi position CITY` or `alibi position LAT,LON`")
            })?;
            Ok((read(path)?, Some(*cause)))
        };
        // Another command may have been renaming or replacing it.
        look().or_else(|_: BadInput| look())
    }

    /// Ends the position with this serial, if it is still hers.
    fn record_expiry(&self, serial: u64, cause: Expiry) {
        let (standing, home) = (self.position_path(), self.home.path());
        if read::<Confirmation>(&standing).is_ok_and(|it| u64::from(it.serial) == serial) {
            let expired = home.join(format!("{}{cause:?}{}", EXPIRED.0, EXPIRED.1));
            match fs::rename(standing, expired).and_then(|()| fs::File::open(home)?.sync_all()) {
                Err(why) if why.kind() != io::ErrorKind::NotFound => {
                    tracing::warn!("your position's expiry cannot be recorded in {}: {why}", home.display());
                }
                _ => {}
            }
        }
    }

    fn position_path(&self) -> PathBuf {
        self.home.path().join(STANDING)
    }
}

/// The latest comes last. There is more than one only if a confirmation was cut short.
fn expired_files(home: &Path) -> io::Result<Vec<(PathBuf, Expiry)>> {
    let cause = |path: &Path| {
        let name = path.file_name()?.to_str()?.strip_prefix(EXPIRED.0)?.strip_suffix(EXPIRED.1)?;
        toml::Value::from(name).try_into().ok()
    };
    let mut found = Vec::new();
    for entry in fs::read_dir(home)? {
        let path = entry?.path();
        found.extend(cause(&path).map(|cause| (path, cause)));
    }
    found.sort_by_cached_key(|(path, _)| path.metadata().and_then(|facts| facts.modified()).ok());
    Ok(found)
}

/// Keeps a running client to the home's position.
pub(crate) struct Follower {
    reporter: Reporter,
    path: PathBuf,
    /// The file as it was when it was last read.
    read: Option<Version>,
}

type Version = Option<(u64, i64, i64)>;

impl Follower {
    pub fn new(reporter: Reporter) -> Self {
        Self { path: reporter.position_path(), reporter, read: None }
    }

    fn version(&self) -> Version {
        self.path.metadata().ok().map(|facts| (facts.ino(), facts.ctime(), facts.ctime_nsec()))
    }

    /// The position, if its file has changed since the last look.
    pub fn news(&mut self) -> Option<Result<Position, BadInput>> {
        let version = Some(self.version());
        (std::mem::replace(&mut self.read, version) != version).then(|| Ok(self.reporter.position()?.0))
    }

    pub fn record_expiry(&self, serial: u64, cause: Expiry) {
        self.reporter.record_expiry(serial, cause);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fixed_position_outlives_a_restart_but_not_a_sleep_after_it() {
        let at = |boot: &str, asleep_s| Uptime { boot: boot.into(), up_s: 40_000, asleep_s, raw_s: None };
        let (name, _date_leads, floors, link) = Default::default();
        let (disc, uptime) = (Disc::coarse("52.23,21.01".parse().unwrap()), at("first", 30_000));
        let fixed =
            Confirmation { name, fixed: true, serial: 1, date_s: None, _date_leads, floors, disc, link, uptime };
        let expired = [0, 300].map(|asleep_s| fixed.position(&fixed.link, &at("second", asleep_s)).expired);
        assert_eq!(expired, [None, Some(Expiry::Suspended)]);
    }
}
