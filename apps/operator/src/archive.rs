//! Giving the log an archive.

use alibi_base::{Home, files};
use alibi_log::archiving::Settings;
use anyhow::Context;

use crate::Folder;
use crate::homes::Program;

impl Folder {
    /// Keeps the settings for every log replica, present or future. Returns the present ones' homes.
    pub fn set_archive(&self, settings: &std::path::Path) -> anyhow::Result<Vec<Home>> {
        Settings::read(settings)?;
        let folder = self.lock()?;
        write_settings(folder.home(), &files::read_text(settings)?)?;
        let homes = Vec::from_iter(folder.hosts().all()?.into_iter().filter(is_of_log));
        homes.iter().try_for_each(|home| folder.furnish_archive(home)).map(|()| homes)
    }

    pub(crate) fn has_archive(&self) -> bool {
        Settings::path_in(self.home()).exists()
    }

    pub(crate) fn furnish_archive(&self, home: &Home) -> anyhow::Result<()> {
        if self.has_archive() && is_of_log(home) {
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
