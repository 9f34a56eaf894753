//! Recording the items in the inbox's own folder that have no record: those of releases up to 0.6.0, which kept none,
//! and those whose record a crash prevented. Nothing else in the folder changes.

use std::io;

use super::{OWN, Stores};
use crate::item::{FILES, Name};
use crate::partial::MANIFEST;
use alibi_protocol::upload::{Manifest, measure};

const NOTE: &str = "This inbox found items that it had no record of, and recorded them.\n";

impl Stores {
    pub(super) fn adopt(&self) -> io::Result<()> {
        let own = &self.0[OWN];
        let stock = own.take_stock(true)?;
        let is_unknown = |name: &&Name| name.is_an_inboxs() && !stock.arriving.contains(name);
        let unrecorded = Vec::from_iter(stock.present.difference(&stock.recorded).filter(is_unknown));
        if !unrecorded.is_empty() {
            let (size, sha256) = measure(NOTE.as_bytes())?;
            own.put(&Name::for_adoption(), &Manifest { name: String::new(), size, sha256 }, NOTE.as_bytes())?;
        }
        for name in unrecorded {
            let manifest = match name.is(FILES) {
                true => own.read_manifest(&format!("{name}/{MANIFEST}")),
                false => own.medium.open(&name.to_string()).and_then(measure).map(|(size, sha256)| Manifest {
                    name: String::new(),
                    size,
                    sha256,
                }),
            };
            match manifest {
                Ok(manifest) => own.begin_record(name, &manifest)?()?,
                Err(error) => tracing::warn!(%name, %error, "cannot record an item, so it is copied nowhere"),
            }
        }
        Ok(())
    }
}
