//! Which of an item's files belongs at a place in its folder.

use std::collections::HashMap;
use std::path::Path;

use alibi_parcel::Renamed;
use alibi_text::caseless;
use alibi_verify::Contents;

/// The item's paths by where they may lie. Drives differ in how they spell an accent, and some ignore case.
pub struct Places<'a>([HashMap<String, Vec<&'a str>>; 4]);

impl<'a> Places<'a> {
    pub fn of(contents: &'a Contents, renamed: &Renamed) -> Self {
        let mut places = Self(Default::default());
        for path in contents.iter().map(|it| &*it.path) {
            // The list of renamed files is not signed, so it cannot give away a file's own place.
            let other = renamed.place_of(path);
            let keys = [path.to_owned(), other.clone(), caseless(path), caseless(&other)];
            places.0.iter_mut().zip(keys).for_each(|(paths, key)| paths.entry(key).or_default().push(path));
        }
        places
    }

    /// The paths that fit it best.
    pub fn meant_by(&self, place: &Path) -> &[&'a str] {
        let place = Vec::from_iter(place.iter().map(|part| part.to_string_lossy())).join("/");
        let respelled = caseless(&place);
        let keys = [&place, &place, &respelled, &respelled];
        self.0.iter().zip(keys).find_map(|(paths, key)| paths.get(key)).map_or(&[], Vec::as_slice)
    }
}
