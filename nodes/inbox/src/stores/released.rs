//! Reading the stores of earlier releases.
//!
//! Up to 0.7.0, an editor removed an item by deleting it from an inbox's own folder, which alone had a `format`. And a note
//! of removal stayed even if its item came back.

use std::io;

use alibi_protocol::upload::{FILE_PREFIX, Manifest};

use super::member::{KEPT, Member};
use super::stock::{Standing, Stock};
use crate::item::FILES;

pub const FORMAT: u32 = 1;
/// The records of those releases lack this last line, and they take it for a comment.
pub const RECORD_END: &str = "# format 2\n";
const RECORDS_TRIED: usize = 16;

/// Release 0.8.0 kept a folder here for each item, which named the log's sessions that had carried it.
pub fn remove_attempts(member: &Member) -> io::Result<()> {
    const ATTEMPTS: &str = "attempts";
    let items = member.medium.list(ATTEMPTS)?;
    items.iter().try_for_each(|item| member.medium.remove(&format!("{ATTEMPTS}/{item}")))?;
    items.first().map_or(Ok(()), |_| member.medium.remove(ATTEMPTS))
}

/// Whether one of those releases has written to this very store. A refill writes each record anew.
pub fn has_written(member: &Member, stock: &Stock) -> bool {
    let read = |name| member.read_small(&format!("{KEPT}/{name}")).ok();
    let mut records = stock.recorded.iter().take(RECORDS_TRIED).filter_map(read);
    records.any(|record| !record.ends_with(RECORD_END.as_bytes()) && toml::from_slice::<Manifest>(&record).is_ok())
}

/// Adds the items that editors have deleted from such a folder.
pub fn add_removals(member: &Member, stock: &mut Stock) -> io::Result<()> {
    if stock.standing != Standing::Released {
        return Ok(());
    }
    for name in &stock.recorded {
        let is_emptied = || match member.medium.list(&name.to_string()) {
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(true),
            inside => inside.map(|inside| !inside.iter().any(|it| it.starts_with(FILE_PREFIX))),
        };
        if !stock.present.contains(name) || name.is(FILES) && is_emptied()? {
            stock.present.remove(name);
            stock.removed.insert(name.clone());
        }
    }
    Ok(())
}

/// Leaves a store that is about to be marked with a note of each removed item, and of no other.
pub fn correct_notes(member: &Member, stock: &Stock) -> io::Result<()> {
    stock.removed.iter().try_for_each(|name| match stock.standing {
        _ if stock.has_copy(name) => member.forget_removal(name),
        Standing::Released => member.note_removal(name),
        _ => Ok(()),
    })
}
