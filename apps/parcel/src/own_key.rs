//! Keeping a sender's secret key out of all that she sends. It is known by its bytes, wherever in a file they lie.

use std::io::{self, Read};

use alibi_base::{BadInput, Home, Identity, PublicKey, codec};
use memchr::memmem::Finder;

const IS_OWN_KEY: &str = "it is your secret key, or holds it, and that must never leave this machine";
const KEY_DIGITS: usize = 64;

pub struct OwnKey {
    /// The key in plain, and as a locked home stores it.
    forms: Vec<Finder<'static>>,
    longest: usize,
    /// An editor's. Her home no longer has their secrets, so each line that could be a key file's is tried.
    spares: Vec<PublicKey>,
}

impl OwnKey {
    pub fn new(key: &Identity, home: &Home) -> Self {
        let plain = key.key_file().trim().as_bytes().to_vec();
        let is_another_form = |stored: &Vec<u8>| stored.len() > plain.len() && !stored.starts_with(&plain);
        let stored = std::fs::read(home.identity_path()).ok().filter(is_another_form);
        let longest = stored.as_ref().unwrap_or(&plain).len();
        Self {
            forms: stored.iter().chain([&plain]).map(|form| Finder::new(form).into_owned()).collect(),
            longest,
            spares: Vec::new(),
        }
    }

    pub fn and_spares(self, spares: Vec<PublicKey>) -> Self {
        Self { spares, longest: self.longest.max(KEY_DIGITS + 1), ..self }
    }

    pub fn check_message(&self, message: &[u8]) -> Result<(), BadInput> {
        self.check(message).map_err(|why| BadInput(format!("the message: {why}")))
    }

    fn check(&self, bytes: &[u8]) -> io::Result<()> {
        let is_absent = self.forms.iter().all(|form| form.find(bytes).is_none()) && !self.has_spare(bytes);
        is_absent.then_some(()).ok_or_else(|| io::Error::other(IS_OWN_KEY))
    }

    fn has_spare(&self, bytes: &[u8]) -> bool {
        let key_before = |end: usize| {
            let digits =
                bytes.get(end.checked_sub(KEY_DIGITS)?..end).filter(|it| it.iter().all(u8::is_ascii_hexdigit))?;
            Some(Identity::from_seed(codec::from_hex(str::from_utf8(digits).ok()?).ok()?).public())
        };
        let ends = memchr::memchr2_iter(b'\n', b'\r', bytes).chain([bytes.len()]);
        !self.spares.is_empty() && ends.filter_map(key_before).any(|key| self.spares.contains(&key))
    }

    /// Gives the same bytes, but fails in place of those that would complete the key.
    pub fn guard(&self, bytes: impl Read) -> impl Read {
        Guarded { key: self, bytes, seam: Vec::new() }
    }
}

struct Guarded<'a, R> {
    key: &'a OwnKey,
    bytes: R,
    /// The last bytes read, in which the key may have begun.
    seam: Vec<u8>,
}

impl<R: Read> Read for Guarded<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (count, longest) = (self.bytes.read(buffer)?, self.key.longest);
        let (start, rest) = buffer[..count].split_at(longest.min(count));
        self.seam.extend(start);
        self.key.check(&self.seam).and_then(|()| self.key.check(&buffer[..count]))?;
        self.seam.extend(&rest[rest.len().saturating_sub(longest)..]);
        self.seam.drain(..self.seam.len().saturating_sub(longest));
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_form_of_the_key_is_found_however_the_reads_cut_it() {
        let (folder, key) = (tempfile::tempdir().unwrap(), Identity::from_seed(std::array::from_fn(|at| at as u8)));
        let (home, locked) = (Home::new(folder.path()), Vec::from_iter(0..=250));
        std::fs::write(home.identity_path(), &locked).unwrap();
        let spare = Identity::from_seed([7; 32]);
        let own = OwnKey::new(&key, &home).and_spares(vec![spare.public()]);
        let passes = |inside: &[u8], step: usize| {
            let bytes = [&[b'x'; 700], inside, &[b'x'; 700]].concat();
            let (mut guarded, mut buffer) = (own.guard(&bytes[..]), vec![0; step]);
            (0..bytes.len().div_ceil(step)).all(|_| guarded.read(&mut buffer).is_ok())
        };
        for form in [key.key_file().trim().as_bytes(), &locked, spare.key_file().as_bytes()] {
            assert!((1..900).all(|step| !passes(form, step) && passes(&form[1..], step)));
        }
    }
}
