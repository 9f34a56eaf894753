//! The hellos that have opened payload circuits, so that a relay which plays one again opens none.
//!
//! A create names its endpoint's circuit key, so no hello outlives the process. One that is played again after it was
//! forgotten here gets no reply that a relay could read, and can only have the log store an opening twice.

use std::collections::HashSet;

use alibi_onion::Binding;

/// It remembers at least this many, and at most twice as many, in 4.5 MiB.
const GENERATION: usize = 200_000;

#[derive(Default)]
pub struct Greeted {
    newer: HashSet<[u8; 8]>,
    older: HashSet<[u8; 8]>,
}

impl Greeted {
    /// Notes a hello, and returns whether it is new.
    pub fn note(&mut self, binding: &Binding) -> bool {
        if self.newer.len() == GENERATION {
            self.older = std::mem::take(&mut self.newer);
        }
        let name = *binding.0.first_chunk().expect("a hash is longer");
        !self.older.contains(&name) && self.newer.insert(name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hello_is_known_for_a_whole_generation_and_memory_is_bounded() {
        let mut greeted = Greeted::default();
        let mut note = |number: usize| greeted.note(&Binding::of("a binding", &number));
        assert!((0..2 * GENERATION + 1).all(&mut note));
        assert!(!(GENERATION..2 * GENERATION + 1).any(&mut note));
        assert_eq!(greeted.newer.len() + greeted.older.len(), GENERATION + 1);
    }
}
