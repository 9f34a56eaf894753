//! The disks that a folder may hold, and what shows that one was a replica's.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use alibi_base::{BadInput, Identity, PublicKey, Signature, checksummed, files};

use crate::Source;
use crate::store::disk::GOING_ASIDE;

pub(crate) const VOUCHER: &str = "voucher";
const FORMAT: u32 = 1;
const PURPOSE: &str = "alibi replica's disk 1";

/// A replica's own, and then each that it has set aside. One that never held anything is none.
pub fn disks_in(data: &Path) -> io::Result<Vec<PathBuf>> {
    let all = [data.into()].into_iter().chain(set_aside_in(data)?);
    Ok(all.filter(|disk| !Source::is_nothing(disk)).collect())
}

/// The disks that a replica has set aside in its own.
pub fn set_aside_in(data: &Path) -> io::Result<Vec<PathBuf>> {
    files::starting_with(data, GOING_ASIDE)
}

/// Leaves the word of the group's signing key that a replica has run here. Whoever keeps only its backups cannot give that.
pub(crate) fn vouch(data: &Path, signer: &Identity) -> io::Result<()> {
    let (path, voucher) = (data.join(VOUCHER), checksummed::encode(FORMAT, &signer.sign(PURPOSE, &[])));
    match std::fs::read(&path) {
        Ok(had) if had == voucher => Ok(()),
        Err(why) if why.kind() != ErrorKind::NotFound => Err(why),
        _ => files::write_durably(&path, &voucher),
    }
}

/// Whether a replica that had one of these signing keys has run on this disk. Releases up to 0.9 left no such word.
pub fn is_vouched_for(data: &Path, signers: &[PublicKey]) -> Result<bool, BadInput> {
    let voucher: Option<Signature> = checksummed::read(FORMAT, &data.join(VOUCHER))?;
    Ok(voucher.is_some_and(|voucher| signers.iter().any(|key| key.verifies(PURPOSE, &[], &voucher))))
}
