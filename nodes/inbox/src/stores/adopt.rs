//! Recording the items in the inbox's own folder that have no record: those of releases up to 0.6.0, which kept none,
//! and those whose record a crash prevented. Nothing else in the folder changes.

use std::io;

use super::{OWN, Stores, Survey};
use crate::item::{ADOPTED, FILES, Name};
use crate::partial::MANIFEST;
use alibi_protocol::upload::{Manifest, measure};

const NOTE: &str = "This inbox found items that it had no record of, and recorded them.\n";

impl Stores {
    /// The note that stands for them is written first and recorded last, so it counts only once they all do.
    pub(super) fn adopt(&self, survey: &Survey) -> io::Result<()> {
        let (own, Ok(stock)) = (&self.0[OWN], &survey.0[OWN]) else { return Ok(()) };
        let is_unknown = |name: &&Name| (name.is_an_inboxs() || name.is(ADOPTED)) && !stock.arriving.contains(name);
        let unrecorded = stock.present.difference(&stock.recorded).filter(is_unknown).cloned();
        let (mut notes, items): (Vec<_>, Vec<_>) = unrecorded.partition(|name| name.is(ADOPTED));
        if notes.is_empty() && !items.is_empty() {
            let ((size, sha256), note) = (measure(NOTE.as_bytes())?, Name::for_adoption());
            own.medium.write_item(&note, &Manifest { name: String::new(), size, sha256 }, &mut NOTE.as_bytes())?;
            notes.push(note);
        }
        for name in items.iter().chain(&notes) {
            let manifest = match name.is(FILES) {
                true => own.read_manifest(&format!("{name}/{MANIFEST}")),
                false => own.medium.open(&name.to_string()).and_then(measure).map(|(size, sha256)| Manifest {
                    name: String::new(),
                    size,
                    sha256,
                }),
            };
            match manifest {
                Ok(manifest) => own.record(name, &manifest)?,
                Err(error) => tracing::warn!(%name, %error, "cannot record an item, so it is copied nowhere"),
            }
        }
        Ok(())
    }
}
