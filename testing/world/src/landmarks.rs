//! Where the cooperative's own machines stand.

use foldhash::HashSet;

use crate::{Place, Relay, table};

/// How many run unless a world says otherwise, and how many have been placed for the demand.
pub(crate) const COUNT: usize = 64;
pub(crate) const MOST: usize = 128;
/// Packets a second: a gigabit and a half of full cells.
pub(crate) const CAPACITY: u32 = 150_000;
pub(crate) const OPERATOR: &str = "cooperative";

/// Cities for landmarks. The built-in ones come first, and any first few are spread over the world. The rest are spare.
const SITES: &str = include_str!("../data/sites.csv");

/// Frankfurt, Amsterdam and Zurich; then Paris and Vienna for groups of five.
pub(crate) const DATA_CENTRES: [Place; 5] = [
    Place::new(50.11, 8.68),
    Place::new(52.37, 4.90),
    Place::new(47.38, 8.54),
    Place::new(48.86, 2.35),
    Place::new(48.21, 16.37),
];

/// A landmark at every site that the cooperative could choose.
pub fn sites() -> Vec<Relay> {
    table::parse(SITES, "sites.csv".as_ref(), |row| Relay::read(row, Relay::landmark))
        .expect("the sites are well formed")
}

/// The first `count` built-in landmarks.
pub(crate) fn built_in(count: usize) -> impl Iterator<Item = Relay> {
    sites().into_iter().take(count)
}

/// Those, and one at each spare site that a world's events name, since such a site may once have been built in.
pub(crate) fn built_in_and_named(count: usize, events: &str) -> Vec<Relay> {
    let words: HashSet<&str> = events.split(|letter: char| !letter.is_alphanumeric() && letter != '-').collect();
    let spares = sites().into_iter().skip(count);
    built_in(count).chain(spares.filter(|site| words.contains(&*site.name))).collect()
}
