//! How types that are signed or kept on disk grow. Where an encoding differs from its type, a `stored` module has it.
//!
//! The encoding names no field, and a variant is known by its position. So what a later release adds is a further
//! variant there, and every earlier value keeps its bytes.

use std::marker::PhantomData;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// Reads a number, and if it is one that no earlier release wrote, what follows it.
pub fn escaped<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    from: D,
    is_escape: fn(u64) -> bool,
) -> Result<(u64, Option<T>), D::Error> {
    struct Fields<T>(fn(u64) -> bool, PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
        type Value = (u64, Option<T>);

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            f.write_str("a number, or an escape and what it announces")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
            let short = || A::Error::invalid_length(0, &self);
            let number = fields.next_element()?.ok_or_else(short)?;
            Ok((number, if self.0(number) { Some(fields.next_element()?.ok_or_else(short)?) } else { None }))
        }
    }

    from.deserialize_tuple(2, Fields(is_escape, PhantomData))
}
