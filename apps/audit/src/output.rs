//! The files that an audit writes.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::PathBuf;

use alibi_base::{BadInput, files};
use alibi_records::receipts::ClaimId;
use tempfile::NamedTempFile;

/// A file that takes its name only once it is whole, so that a read that breaks off spoils no earlier export.
pub struct Output {
    path: PathBuf,
    file: BufWriter<NamedTempFile>,
}

impl Output {
    pub fn create(path: PathBuf) -> Result<Self, BadInput> {
        if path.exists() && !path.is_file() {
            return Err(files::blame(&path, "not a regular file"));
        }
        let folder = files::folder_of(&path);
        let file = files::draft_beside(&path).map_err(|why| files::blame(folder, why.kind()))?;
        Ok(Self { path, file: BufWriter::with_capacity(1 << 20, file) })
    }

    /// Leaves out of an export so many of the first lines of each of these round trips.
    pub fn without_outranked(self, outranked: &BTreeMap<ClaimId, usize>) -> anyhow::Result<Self> {
        if outranked.is_empty() {
            return Ok(self);
        }
        let mut left: BTreeMap<String, usize> = outranked.iter().map(|(id, count)| (id.to_string(), *count)).collect();
        let mut kept = Self::create(self.path)?;
        for line in BufReader::new(self.file.into_inner()?.reopen()?).lines() {
            let line = line?;
            let receipt: serde_json::Value = serde_json::from_str(&line)?;
            match receipt["id"].as_str().and_then(|id| left.get_mut(id)) {
                Some(count @ 1..) => *count -= 1,
                _ => writeln!(kept, "{line}")?,
            }
        }
        Ok(kept)
    }

    pub fn finish(self) -> io::Result<PathBuf> {
        let file = self.file.into_inner()?;
        file.as_file().sync_all()?;
        files::put_in_place(file, &self.path)?;
        Ok(self.path)
    }
}

impl Write for Output {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
