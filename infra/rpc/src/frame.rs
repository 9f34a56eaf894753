//! A call's bytes on its stream: an 8-byte tag, then a message each way. A message is a `u32` length and its [bytes](wire).
//!
//! A refusal is a stream reset with a code, so it costs the server no buffer.

use alibi_base::{Hash, wire};
use bytes::Bytes;
use quinn::{ConnectionError, ReadError, ReadExactError, RecvStream, SendStream, TransportErrorCode, VarInt};
use rustls::AlertDescription;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Call, Error};

pub(crate) type Tag = [u8; 8];

/// Longer messages yield to shorter ones, so that a heartbeat never waits behind a bulk transfer.
const SHORT_MESSAGE: usize = 1024;
/// Messages this long go one after another. Side by side they would all end together, and the line would idle until their
/// reader had asked for more.
const BULK_MESSAGE: usize = 1_000_000;
/// The most that is allocated on the word of a length alone.
const FIRST_ALLOCATION: usize = 1 << 20;
/// A refusal's code is one more than its place here. QUIC itself uses 0 for a dropped stream. A caller takes a
/// code that it does not know for [`Error::Unreachable`], and so tries elsewhere.
const REFUSALS: [Error; 6] =
    [Error::Denied, Error::UnknownCall, Error::TooLarge, Error::Malformed, Error::NotReady, Error::CutOff];

pub(crate) fn tag<C: Call>() -> Tag {
    *Hash::of_parts(&[C::NAME.as_bytes()]).0.first_chunk().expect("a hash is longer than a tag")
}

pub(crate) fn encode(value: &impl Serialize, limit: usize) -> Result<Vec<u8>, Error> {
    Some(wire::write(value))
        .filter(|bytes| bytes.len() <= limit.saturating_add(wire::ROOM_FOR_EXTRAS))
        .ok_or(Error::TooLarge)
}

pub(crate) fn decode<T: DeserializeOwned>(message: Vec<u8>) -> Result<T, Error> {
    wire::read(&message).map_err(|_| Error::Malformed)
}

/// Sends one message after `prefix`, and ends the stream.
///
/// If the write fails, the stream's other direction tells why, or no one is left to tell.
pub(crate) async fn write(stream: &mut SendStream, prefix: &[u8], message: Bytes) {
    let _ = stream.set_priority(priority(message.len(), stream.id().index()));
    let header = [prefix, &(message.len() as u32).to_be_bytes()].concat();
    let _ = stream.write_all_chunks(&mut [header.into(), message]).await;
    let _ = stream.finish();
}

fn priority(bytes: usize, call_number: u64) -> i32 {
    match bytes {
        ..=SHORT_MESSAGE => 1,
        BULK_MESSAGE.. => i32::try_from(call_number).map_or(i32::MIN, |number| -1 - number),
        _ => 0,
    }
}

pub(crate) async fn read_array<const N: usize>(stream: &mut RecvStream) -> Result<[u8; N], Error> {
    let mut bytes = [0; N];
    match stream.read_exact(&mut bytes).await {
        Ok(()) => Ok(bytes),
        Err(ReadExactError::FinishedEarly(_)) => Err(Error::Unreachable("the call was abandoned".into())),
        Err(ReadExactError::ReadError(why)) => Err(read_error(why)),
    }
}

/// Reads one message and the end of the stream.
pub(crate) async fn read(stream: &mut RecvStream, limit: usize) -> Result<Vec<u8>, Error> {
    let len = u32::from_be_bytes(read_array(stream).await?) as usize;
    if len > limit.saturating_add(wire::ROOM_FOR_EXTRAS) {
        return Err(Error::TooLarge);
    }
    let mut message = Vec::with_capacity(len.min(FIRST_ALLOCATION));
    while let Some(chunk) = stream.read_chunk(usize::MAX, true).await.map_err(read_error)? {
        if message.len() + chunk.bytes.len() > len {
            return Err(Error::Malformed);
        }
        message.extend_from_slice(&chunk.bytes);
    }
    if message.len() < len {
        return Err(Error::Unreachable("the call was abandoned".into()));
    }
    Ok(message)
}

pub(crate) fn code(refusal: &Error) -> VarInt {
    VarInt::from_u32(REFUSALS.iter().position(|known| known == refusal).map_or(0, |place| place as u32 + 1))
}

fn refusal(got: VarInt) -> Option<Error> {
    REFUSALS.into_iter().find(|known| code(known) == got)
}

fn read_error(why: ReadError) -> Error {
    match why {
        ReadError::ConnectionLost(why) => why.into(),
        ReadError::Reset(code) if let Some(known) = refusal(code) => known,
        other => Error::Unreachable(other.to_string()),
    }
}

impl From<ConnectionError> for Error {
    fn from(why: ConnectionError) -> Self {
        let [unwanted_key, unknown_key] = [AlertDescription::AccessDenied, AlertDescription::UnknownCA]
            .map(|alert| TransportErrorCode::crypto(alert.into()));
        match why {
            ConnectionError::ConnectionClosed(close) if close.error_code == unwanted_key => Self::Denied,
            ConnectionError::ConnectionClosed(close) if close.error_code == unknown_key => Self::NotReady,
            ConnectionError::ApplicationClosed(close) if let Some(known) = refusal(close.error_code) => known,
            ConnectionError::TransportError(error) if error.code == unwanted_key => Self::WrongKey,
            other => Self::Unreachable(other.to_string()),
        }
    }
}
