//! The one binary encoding (postcard) for packets, signed bytes and stored records, and hex for people.

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize};

use crate::BadInput;

pub use hex::encode as to_hex;

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("malformed message")]
pub struct Malformed;

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_before(value, 0)
}

/// The same, with room for so many more bytes.
pub(crate) fn encode_before<T: Serialize + ?Sized>(value: &T, more: usize) -> Vec<u8> {
    // Most values are short, and a vector that grew to hold one would be moved several times.
    match postcard::to_slice(value, &mut [0; 1_280]) {
        Ok(bytes) => {
            let mut encoded = Vec::with_capacity(bytes.len() + more);
            encoded.extend_from_slice(bytes);
            encoded
        }
        Err(_) => postcard::to_stdvec(value).expect("our types encode infallibly"),
    }
}

/// Appends a value's encoding.
pub fn encode_into<T: Serialize + ?Sized>(bytes: &mut Vec<u8>, value: &T) {
    postcard::to_io(value, bytes).expect("our types encode infallibly");
}

/// Decodes exactly one value; trailing bytes are an error.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Malformed),
    }
}

/// Decodes one value, and returns what follows it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed)
}

/// Whether these bytes lack only their end to be a value.
pub fn is_start_of<T: DeserializeOwned>(bytes: &[u8]) -> bool {
    matches!(postcard::from_bytes::<T>(bytes), Err(postcard::Error::DeserializeUnexpectedEnd))
}

pub fn from_hex<const N: usize>(text: &str) -> Result<[u8; N], BadInput> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text, &mut bytes).map_err(|why| BadInput(format!("expected {} hex digits: {why}", 2 * N)))?;
    Ok(bytes)
}

#[doc(hidden)]
pub fn deserialize_array<'de, D: Deserializer<'de>, const N: usize>(from: D) -> Result<[u8; N], D::Error> {
    if from.is_human_readable() {
        from_hex(&String::deserialize(from)?).map_err(D::Error::custom)
    } else {
        serde_bytes::ByteArray::deserialize(from).map(serde_bytes::ByteArray::into_array)
    }
}
