//! Giving the log an archive.

use alibi_base::{BadInput, Home, files};
use alibi_log::archiving::{Listed, Settings};
use anyhow::Context;

use crate::Folder;
use crate::homes::Program;

impl Folder {
    /// Keeps the settings for every log replica, present or future. Returns the present ones' homes.
    pub fn set_archive(&self, settings: &std::path::Path) -> anyhow::Result<Vec<Home>> {
        Settings::read(settings)?;
        let folder = self.lock()?;
        let replaced = folder.has_archive()?.then(|| std::fs::read(Settings::path_in(folder.home()))).transpose()?;
        let replaced = String::from_utf8_lossy(replaced.as_deref().unwrap_or_default());
        write_settings(folder.home(), &Listed::dated(&files::read_text(settings)?, &replaced))?;
        let homes = Vec::from_iter(folder.hosts().all()?.into_iter().filter(is_of_log));
        homes.iter().try_for_each(|home| folder.furnish_archive(home)).map(|()| homes)
    }

    pub(crate) fn has_archive(&self) -> Result<bool, BadInput> {
        let path = Settings::path_in(self.home());
        path.try_exists().map_err(|why| files::blame(&path, why))
    }

    pub(crate) fn furnish_archive(&self, home: &Home) -> anyhow::Result<()> {
        if is_of_log(home) && self.has_archive()? {
            write_settings(home, &files::read_text(&Settings::path_in(self.home()))?)?;
        }
        Ok(())
    }
}

fn is_of_log(home: &Home) -> bool {
    home.path().file_name().is_some_and(|name| name.to_string_lossy().starts_with(Program::Log.name()))
}

fn write_settings(home: &Home, text: &str) -> anyhow::Result<()> {
    let path = Settings::path_in(home);
    files::write_durably(&path, text.as_bytes()).with_context(|| format!("cannot write {}", path.display()))
}
