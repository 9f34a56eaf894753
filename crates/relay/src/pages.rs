//! Letting go of the code that a relay needs only to start.
//!
//! The relay is a small part of one large program, and the kernel maps code in blocks around each page that is used.
//! Reading the command line and the settings thus leaves several megabytes resident that the packet loop never runs.

use rustix::mm::{Advice, madvise};

/// Unmaps all pages of code from this process. Those that it runs again come back by themselves.
pub fn release_code() -> std::io::Result<()> {
    for (start, end) in std::fs::read_to_string("/proc/self/maps")?.lines().filter_map(code_of_a_file) {
        #[expect(
            unsafe_code,
            reason = "no library offers this safely, since it would discard pages that were written"
        )]
        // SAFETY: the range maps a file and has never been writable, so each page comes back with the same bytes.
        unsafe { madvise(std::ptr::without_provenance_mut(start), end - start, Advice::LinuxDontNeed) }?;
    }
    Ok(())
}

/// The addresses in a line of the process's map, if it is read-only code from a file.
fn code_of_a_file(line: &str) -> Option<(usize, usize)> {
    let mut fields = line.split_whitespace();
    let ((start, end), access, path) = (fields.next()?.split_once('-')?, fields.next()?, fields.nth(3)?);
    let address = |text| usize::from_str_radix(text, 16).ok();
    address(start).zip(address(end)).filter(|_| access == "r-xp" && path.starts_with('/'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_code_from_files_is_released_and_it_still_runs() {
        release_code().unwrap();
        assert_eq!(code_of_a_file("5000-a000 r-xp 008a0000 fe:00 77   /opt/my tools/alibi"), Some((0x5000, 0xa000)));
        for kept in
            ["r--p 0 fe:00 77 /bin/alibi", "rwxp 0 fe:00 77 /bin/alibi", "r-xp 0 00:00 0 [vdso]", "r-xp 0 0:0 0"]
        {
            assert_eq!(code_of_a_file(&format!("5000-a000 {kept}")), None);
        }
    }
}
