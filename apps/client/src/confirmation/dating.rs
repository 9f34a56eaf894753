//! Gathering the [sightings](super::sightings) that date a confirmation: those of her commands, and if need be a new one.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use alibi_base::{Home, codec};
use alibi_net::clock;
use alibi_proof::Point;

use super::sightings::{Floors, Reading, Sighting, Sightings, Told};
use crate::machine::Uptime;
use crate::reporter::{read, write};
use crate::store::{self, Slot};
use crate::{Reporter, join};

/// Without an answer she is only asked to confirm again later.
const PATIENCE: Duration = Duration::from_secs(3);

/// Keeps what a single call was told.
pub fn keep(home: &Home, told: Told) -> anyhow::Result<Sighting> {
    let sighting = Sighting::new(told, reading()?.0);
    write(&path(home), &sighting).map(|()| sighting)
}

/// The stored sightings of two programs that share a home, as one list.
pub fn united(one: &[u8], other: &[u8]) -> Option<Vec<u8>> {
    let (one, mut all): (Sightings, Sightings) = (codec::decode(one).ok()?, codec::decode(other).ok()?);
    all.merge_all(one, &reading().ok()?.0);
    Some(codec::encode(&all))
}

fn path(home: &Home) -> PathBuf {
    home.path().join("date.toml")
}

/// With the wall clock that is in it.
fn reading() -> io::Result<(Reading, Duration)> {
    let wall = clock::wall();
    Ok((Reading::new(Uptime::now()?.boot, clock::now(), wall), wall))
}

impl Reporter {
    /// Her date, and the floors that go with it. The age of a `fixed` position decides nothing, so it calls nobody.
    pub(crate) fn dating(&self, place: Point, fixed: bool) -> anyhow::Result<(Duration, Floors)> {
        let heard = store::peek(&self.home.data(), self.identity.public(), Slot::Sightings)?;
        let mut sightings: Sightings = heard.and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default();
        let (now, _) = reading()?;
        if let Ok(called) = read(&path(&self.home)) {
            sightings.merge(called, &now);
        }
        if !fixed
            && sightings.wants_a_call(&now)
            && let Some(told) = join::ask_date(self, place, sightings.latest(), PATIENCE)?
        {
            sightings.note(keep(&self.home, told)?);
        }
        let (now, date) = reading()?;
        Ok((date, sightings.floors(&now)))
    }
}
