//! Finding the [sighting](super::sightings) that dates a confirmation: a new one, or else the latest of her commands.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use alibi_base::{Home, codec};
use alibi_net::clock;
use alibi_proof::Point;

use super::sightings::{Floors, Reading, Sighting};
use crate::reporter::{read, write};
use crate::store::{self, Slot};
use crate::{Reporter, join};

/// Without an answer she is only asked to confirm again later.
const PATIENCE: Duration = Duration::from_secs(3);

/// Keeps what a single call was told.
pub fn keep(home: &Home, sighting: &Sighting) -> anyhow::Result<()> {
    write(&path(home), sighting)
}

/// The later of the stored sightings of two programs that share a home.
pub fn united(one: &[u8], other: &[u8]) -> Option<Vec<u8>> {
    let both = [one, other].into_iter().filter_map(|bytes| codec::decode(bytes).ok());
    Some(codec::encode(&Sighting::latest(both, &reading().ok()?.0)?))
}

fn path(home: &Home) -> PathBuf {
    home.path().join("date.toml")
}

/// With the wall clock that is in it.
pub fn reading() -> io::Result<(Reading, Duration)> {
    let wall = clock::wall();
    Ok((Reading::new(clock::boot_id()?, clock::now(), wall), wall))
}

impl Reporter {
    /// Her date, and the floors that go with it. The age of a `fixed` position decides nothing, so it calls nobody.
    pub(crate) fn dating(&self, place: Point, fixed: bool) -> anyhow::Result<(Duration, Floors)> {
        let heard = store::peek(&self.home.data(), self.identity.public(), Slot::Sightings)?;
        let known = heard.and_then(|bytes| codec::decode(&bytes).ok()).into_iter().chain(read(&path(&self.home)).ok());
        let (now, _) = reading()?;
        let mut latest = Sighting::latest(known, &now);
        if !fixed
            && latest.as_ref().is_none_or(|it| it.wants_a_call(&now))
            && let Some(fresh) = join::ask_clocks(self, place, latest.as_ref().map(|it| it.endpoint), PATIENCE)?
        {
            let fresh = fresh.after(latest.take());
            keep(&self.home, latest.insert(fresh))?;
        }
        let (now, date) = reading()?;
        Ok((date, latest.map(|it| it.floors(&now)).unwrap_or_default()))
    }
}
