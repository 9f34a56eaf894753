//! What a connection carries inside TLS: a kind, a length of two bytes, and that many bytes.

use alibi_base::{Delivery, Span};

/// A cell.
pub const LONGEST_DATAGRAM: usize = 1200;
const HEADER_BYTES: usize = 3;
const REPORT_BYTES: usize = 24;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Frame<Bytes> {
    Datagram(Bytes),
    Ask,
    /// What its sender's kernel said, after an ask had been read.
    Report(Delivery),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unread {
    Incomplete,
    Malformed,
}

impl<Bytes: AsRef<[u8]>> Frame<Bytes> {
    pub fn write(&self, out: &mut Vec<u8>) {
        let mut put = |kind: u8, body: &[u8]| {
            out.push(kind);
            out.extend_from_slice(&(body.len() as u16).to_be_bytes());
            out.extend_from_slice(body);
        };
        match self {
            Self::Datagram(bytes) => put(0, bytes.as_ref()),
            Self::Ask => put(1, &[]),
            Self::Report(it) => {
                put(2, [it.acknowledged, it.resent.start, it.resent.end].map(u64::to_be_bytes).as_flattened())
            }
        }
    }
}

/// The first frame, and its length.
pub fn read(input: &mut [u8]) -> Result<(Frame<&mut [u8]>, usize), Unread> {
    let (&mut [kind, high, low], rest) = input.split_first_chunk_mut::<HEADER_BYTES>().ok_or(Unread::Incomplete)?;
    let length = usize::from(u16::from_be_bytes([high, low]));
    let body = rest.get_mut(..length).ok_or(Unread::Incomplete);
    let frame = match (kind, length) {
        (0, 1..=LONGEST_DATAGRAM) => Frame::Datagram(body?),
        (1, 0) => Frame::Ask,
        (2, REPORT_BYTES) => {
            let (numbers, _) = body?.as_chunks();
            let [acknowledged, start, end] = [0, 1, 2].map(|place| u64::from_be_bytes(numbers[place]));
            Frame::Report(Delivery { acknowledged, resent: Span { start, end } })
        }
        _ => return Err(Unread::Malformed),
    };
    Ok((frame, HEADER_BYTES + length))
}
