//! Messages between programs of different releases.
//!
//! A message is a value in the [one encoding](crate::codec), and then any number of *extras*: a number and its bytes.
//! A reader skips an even number that it does not know, and refuses the whole message for an odd one.
//!
//! A value's shape never changes once it is released. A later release adds an extra, or a new kind at the end of a message's
//! own enum, which an older reader declines. Whatever bears on a proof must be odd, a new kind, or inside signed bytes.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::{self, Malformed};
use crate::planted::{Fault, planted};

/// What a reader allows beyond a message's own limit, for the extras of later releases.
pub const ROOM_FOR_EXTRAS: usize = 256;

/// An optional field of a message.
pub trait Extra: Serialize + DeserializeOwned {
    /// Unique among one message's extras, and odd if a reader must not act without understanding it.
    const NUMBER: u32;
}

pub fn write<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    write_before(value, 0)
}

fn write_before<T: Serialize + ?Sized>(value: &T, more: usize) -> Vec<u8> {
    let mut message = codec::encode_before(value, more);
    if planted(Fault::LaterRelease) {
        append(&mut message, 1_000, &"news");
    }
    message
}

pub fn write_with<E: Extra>(value: &impl Serialize, extra: Option<&E>) -> Vec<u8> {
    // Its number and its length take a byte or two each.
    let mut message = write_before(value, extra.map_or(0, |extra| length(extra) + 4));
    extra.into_iter().for_each(|extra| append(&mut message, E::NUMBER, extra));
    message
}

/// A message of a kind that no release has, if this build is to speak as a later one.
pub fn planted_kind() -> Option<Vec<u8>> {
    planted(Fault::LaterRelease).then(|| write(&(1_000_u32, "news")))
}

/// Reads a message of which this release knows no extra.
pub fn read<T: DeserializeOwned>(message: &[u8]) -> Result<T, Malformed> {
    read_knowing(message, None).map(|(value, _)| value)
}

pub fn read_with<T: DeserializeOwned, E: Extra>(message: &[u8]) -> Result<(T, Option<E>), Malformed> {
    let (value, extra) = read_knowing(message, Some(E::NUMBER))?;
    Ok((value, extra.map(codec::decode).transpose()?))
}

/// Which variant of its enum a message is, even if this release knows no such.
pub fn kind(message: &[u8]) -> Result<u32, Malformed> {
    codec::decode_prefix(message).map(|(kind, _)| kind)
}

fn append(message: &mut Vec<u8>, number: u32, extra: &impl Serialize) {
    codec::encode_into(message, &(number, length(extra), extra));
}

fn length(extra: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(extra, postcard::ser_flavors::Size::default()).expect("our types encode infallibly")
}

fn read_knowing<T: DeserializeOwned>(message: &[u8], known: Option<u32>) -> Result<(T, Option<&[u8]>), Malformed> {
    let ((value, mut rest), mut found) = (codec::decode_prefix(message)?, None);
    while !rest.is_empty() {
        let ((number, length), after): ((u32, usize), _) = codec::decode_prefix(rest)?;
        let bytes;
        (bytes, rest) = after.split_at_checked(length).ok_or(Malformed)?;
        // No extra has the number 0, so that padding is not taken for one.
        let is_refused =
            if Some(number) == known { found.replace(bytes).is_some() } else { number % 2 == 1 || number == 0 };
        if is_refused {
            return Err(Malformed);
        }
    }
    Ok((value, found))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Field<const N: u32>(u64);

    impl<const N: u32> Extra for Field<N> {
        const NUMBER: u32 = N;
    }

    #[test]
    fn a_message_with_no_extra_costs_no_byte() {
        assert_eq!(write_with::<Field<2>>(&(7_u8, "text"), None), codec::encode(&(7_u8, "text")));
        assert_eq!(read_with::<u8, Field<2>>(&write(&7_u8)), Ok((7, None)));
    }

    #[test]
    fn an_older_reader_skips_an_even_extra_and_refuses_an_odd_one() {
        assert_eq!(read(&write_with(&7_u8, Some(&Field::<2>(300)))), Ok(7_u8));
        assert_eq!(read::<u8>(&write_with(&7_u8, Some(&Field::<3>(300)))), Err(Malformed));
    }

    #[test]
    fn a_known_extra_is_found_among_unknown_ones_but_not_twice() {
        let mut message = write_with(&7_u8, Some(&Field::<2>(1)));
        append(&mut message, 3, &Field::<3>(300));
        append(&mut message, 4, &"later");
        assert_eq!(read_with(&message), Ok((7_u8, Some(Field::<3>(300)))));
        append(&mut message, 3, &Field::<3>(301));
        assert_eq!(read_with::<u8, Field<3>>(&message), Err(Malformed));
    }

    #[test]
    fn an_extra_that_is_cut_short_spoils_its_message() {
        let message = write_with(&7_u8, Some(&Field::<2>(300)));
        assert!((2..message.len()).all(|length| read::<u8>(&message[..length]).is_err()));
        assert_eq!(read::<u8>(&[7, 0, 0]), Err(Malformed));
    }
}
