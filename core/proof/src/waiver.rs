//! The part of her policy that a reporter has agreed to leave unproved.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Country, Policy};

/// It enters no inequality: a round trip is judged under the policy [without](Policy::without) it. The default waives nothing.
#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Waiver {
    pub never: BTreeSet<Country>,
    /// All of her own areas.
    pub areas: bool,
    pub never_twice: bool,
}

impl Waiver {
    /// The one that leaves nothing.
    pub fn of_all(policy: &Policy) -> Self {
        Self { never: policy.never.clone(), areas: !policy.areas.is_empty(), never_twice: policy.never_twice }
    }

    pub fn is_empty(&self) -> bool {
        self.parts() == 0
    }

    /// Each country is one, and so are her areas together, and never-twice.
    pub fn parts(&self) -> usize {
        self.never.len() + usize::from(self.areas) + usize::from(self.never_twice)
    }

    /// What either waives.
    #[must_use]
    pub fn and(&self, other: &Self) -> Self {
        let (areas, never_twice) = (self.areas || other.areas, self.never_twice || other.never_twice);
        Self { never: &self.never | &other.never, areas, never_twice }
    }

    /// What it waives of this policy.
    #[must_use]
    pub fn within(&self, policy: &Policy) -> Self {
        let (areas, never_twice) = (self.areas && !policy.areas.is_empty(), self.never_twice && policy.never_twice);
        Self { never: &self.never & &policy.never, areas, never_twice }
    }

    /// What a reader must be told beside any verdict under it.
    pub fn warning(&self) -> String {
        format!("WAIVED, and so not proved: {self}")
    }

    /// For an export or a report, in which it is null if it is empty.
    pub fn if_any(&self) -> Option<&Self> {
        (!self.is_empty()).then_some(self)
    }
}

impl Policy {
    #[must_use]
    pub fn without(&self, waived: &Waiver) -> Self {
        Self {
            never: &self.never - &waived.never,
            never_twice: self.never_twice && !waived.never_twice,
            alliances: if waived.never_twice { Vec::new() } else { self.alliances.clone() },
            areas: if waived.areas { Vec::new() } else { self.areas.clone() },
            margin_ppm: self.margin_ppm,
        }
    }

    /// Nothing is Proved under such a policy.
    pub fn asks_nothing(&self) -> bool {
        !self.never_once() && !self.never_twice
    }
}

/// It can identify her, as her policy can.
impl fmt::Debug for Waiver {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        alibi_base::Private(self).fmt(out)
    }
}

impl fmt::Display for Waiver {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let others = [self.areas.then_some("the policy's own areas"), self.never_twice.then_some("never-twice")];
        let parts = self.never.iter().map(Country::as_str).chain(others.into_iter().flatten());
        out.write_str(&Vec::from_iter(parts).join(", "))
    }
}
