//! Her town, as the home holds it for all of its commands. It is a hint for the planner, and no proof rests on it.

use std::path::PathBuf;

use alibi_base::{BadInput, Private};
use alibi_proof::{Disc, Point};
use serde::{Deserialize, Serialize};

use super::released;
use super::reporter::{Reporter, is_there, read, write};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Town {
    /// Only for showing back to her.
    pub name: Private<String>,
    pub place: Private<Point>,
}

impl Town {
    /// The planner is told the coarse centre, and never the coordinates.
    pub fn at(name: String, point: Point) -> Self {
        Self { name: name.into(), place: Disc::coarse(point).centre.into() }
    }
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Said {
    /// New each time that she sets or confirms it, so that running commands measure afresh.
    serial: u32,
    town: Option<Town>,
}

impl Reporter {
    pub fn town(&self) -> Result<Option<Town>, BadInput> {
        Ok(self.said()?.town)
    }

    /// Sets her town, or with `None` forgets it.
    pub fn set_town(&self, town: Option<Town>) -> anyhow::Result<()> {
        let _alone = self.lock()?;
        self.say(town)
    }

    /// Has every running command measure afresh from where the machine is.
    pub fn confirm(&self) -> anyhow::Result<()> {
        let _alone = self.lock()?;
        self.say(self.town()?)
    }

    /// Keeps only the town of what a release up to 0.6.0 stored of her whereabouts.
    pub(crate) fn drop_released_position(&self) -> anyhow::Result<()> {
        if released::position_files(self.home.path())?.is_empty() {
            return Ok(());
        }
        // A command that sends waits for no other.
        let lock = std::fs::File::create(self.lock_path())?;
        lock.try_lock()?;
        self.say(self.town()?)
    }

    fn say(&self, town: Option<Town>) -> anyhow::Result<()> {
        write(&self.town_path(), &Said { serial: rand::random(), town })?;
        Ok(released::position_files(self.home.path())?.into_iter().try_for_each(std::fs::remove_file)?)
    }

    fn said(&self) -> Result<Said, BadInput> {
        // It is read first, since another command removes it only once the new file is there.
        let released = (!is_there(&self.town_path())?).then(|| released::town(self.home.path())).flatten();
        if is_there(&self.town_path())? {
            return read(&self.town_path());
        }
        Ok(Said { serial: 0, town: released.map(|(name, place)| Town { name: name.into(), place: place.into() }) })
    }

    fn town_path(&self) -> PathBuf {
        self.home.path().join("town.toml")
    }
}

/// Tells a running client when another command has set or confirmed her town.
pub(crate) struct Follower {
    reporter: Reporter,
    last: Said,
}

impl Follower {
    pub fn new(reporter: Reporter) -> Result<Self, BadInput> {
        Ok(Self { last: reporter.said()?, reporter })
    }

    pub fn hint(&self) -> Option<Point> {
        self.last.town.as_ref().map(|town| *town.place)
    }

    /// Whether she has spoken since the last look. A file that cannot be read leaves the hint as it was.
    pub fn has_news(&mut self) -> bool {
        let news = self.reporter.said().ok().filter(|said| *said != self.last);
        news.map(|said| self.last = said).is_some()
    }
}
