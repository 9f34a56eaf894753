//! Country codes.

use std::fmt;
use std::str::FromStr;

use alibi_base::BadInput;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// An ISO 3166 alpha-2 code, or a user-assigned one for a state that has none. Whether it has a region is for a
/// border set to say.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Country([u8; 2]);

impl Country {
    pub(crate) fn from_letters(letters: [u8; 2]) -> Option<Self> {
        letters.iter().all(u8::is_ascii_uppercase).then_some(Self(letters))
    }

    pub fn as_str(&self) -> &str {
        std::str::from_utf8(&self.0).expect("a code is ASCII")
    }
}

/// Reads exactly two capital letters. What people type goes through `alibi-places` instead.
impl FromStr for Country {
    type Err = BadInput;
    fn from_str(text: &str) -> Result<Self, BadInput> {
        let code = text.as_bytes().try_into().ok().and_then(Self::from_letters);
        code.ok_or_else(|| BadInput(format!("{text:?} is not a country code of two capital letters")))
    }
}

impl fmt::Display for Country {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.as_str())
    }
}

impl fmt::Debug for Country {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}

impl Serialize for Country {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { self.as_str().serialize(to) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for Country {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(D::Error::custom)
        } else {
            Self::from_letters(Deserialize::deserialize(from)?).ok_or_else(|| D::Error::custom("not a country code"))
        }
    }
}
