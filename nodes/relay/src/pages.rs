//! Letting go of the parts of the program that a relay needs only to start.
//!
//! The relay is a small part of one large program, and the kernel maps a file in blocks around each page that is used.
//! Loading, and reading the command line and the settings, thus leave megabytes resident that the loop never touches.

use rustix::mm::{Advice, madvise};

/// Unmaps the unwritten pages of the program and its libraries. Those that are used again come back by themselves.
pub fn release() -> std::io::Result<()> {
    for (start, end) in unwritten(&std::fs::read_to_string("/proc/self/smaps")?) {
        #[expect(
            unsafe_code,
            reason = "no library offers this safely, since it would discard pages that were written"
        )]
        // SAFETY: the range cannot be written and holds only a file's own pages, so each comes back with the same bytes.
        unsafe { madvise(std::ptr::without_provenance_mut(start), end - start, Advice::LinuxDontNeed) }?;
    }
    Ok(())
}

/// The read-only ranges of files in which no page has been replaced by a private copy.
fn unwritten(smaps: &str) -> impl Iterator<Item = (usize, usize)> {
    let mut range = None;
    smaps.lines().filter_map(move |line| {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["Anonymous:", kib, _] => return range.take().filter(|_| kib == "0"),
            [addresses, "r--p" | "r-xp", _, _, _, path, ..] if path.starts_with('/') => {
                let address = |text| usize::from_str_radix(text, 16).ok();
                range = addresses.split_once('-').and_then(|(start, end)| address(start).zip(address(end)));
            }
            _ => {}
        }
        None
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unwritten_ranges_of_files_are_released_and_the_program_still_runs() {
        release().unwrap();
        let smaps = "1000-2000 r--p 0 fe:00 77 /bin/alibi\nRss: 4 kB\nAnonymous: 4 kB\n\
                     2000-3000 rw-p 0 fe:00 77 /bin/alibi\nAnonymous: 0 kB\n\
                     3000-4000 r-xp 0 00:00 0 [vdso]\nAnonymous: 0 kB\n\
                     4000-5000 r--p 0 00:00 0\nAnonymous: 0 kB\n\
                     5000-a000 r-xp 8000 fe:00 77   /opt/my tools/alibi\nRss: 8 kB\nAnonymous:     0 kB\n";
        assert_eq!(unwritten(smaps).collect::<Vec<_>>(), [(0x5000, 0xa000)]);
    }
}
