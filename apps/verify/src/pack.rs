//! A pack: many receipts of a large bundle in one line. Each carries all its evidence, so they share most of their bytes.

use std::io::Read;

use base64::prelude::{BASE64_STANDARD, Engine};
use brotli::enc::BrotliEncoderParams;
use rayon::prelude::*;

const START: &str = "{\"brotli\":\"";
const END: &str = "\"}";
/// A pack ends with the line that brings it to this length.
const FULL_BYTES: usize = 4 << 20;
const MOST_BYTES: u64 = 32 << 20;
/// With its length, this bounds the memory that a pack of empty lines could take.
const MOST_LINES: usize = 16_384;
const QUALITY: i32 = 4;

/// The packs that hold these lines, in their order.
pub fn pack<'a>(lines: impl Iterator<Item = &'a [u8]>) -> Vec<String> {
    let mut texts = Vec::<Vec<u8>>::new();
    for line in lines {
        match texts.last_mut().filter(|text| text.len() < FULL_BYTES) {
            Some(text) => text.extend(line.iter().chain(b"\n")),
            None => texts.push([line, b"\n"].concat()),
        }
    }
    texts.par_iter().map(|text| compress(text)).collect()
}

fn compress(mut text: &[u8]) -> String {
    let (settings, mut bytes) =
        (BrotliEncoderParams { quality: QUALITY, size_hint: text.len(), ..Default::default() }, Vec::new());
    brotli::BrotliCompress(&mut text, &mut bytes, &settings).expect("both are in memory");
    [START, &BASE64_STANDARD.encode(bytes), END].concat()
}

/// The lines in a pack. `None` if this is no pack, or is damaged or too large.
pub fn unpack(line: &str) -> Option<String> {
    let (bytes, mut text) = (BASE64_STANDARD.decode(line.strip_prefix(START)?.strip_suffix(END)?).ok()?, String::new());
    brotli::Decompressor::new(&bytes[..], 1 << 16).take(MOST_BYTES + 1).read_to_string(&mut text).ok()?;
    let fits = (1..=MOST_BYTES).contains(&(text.len() as u64)) && text.lines().nth(MOST_LINES).is_none();
    fits.then_some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_come_back_in_order_and_nothing_unpacks_past_the_limit() {
        let lines = Vec::from_iter((0..2_500).map(|number| format!("{number:4000}")));
        let packs = pack(lines.iter().map(String::as_bytes));
        let text = String::from_iter(packs.iter().map(|pack| unpack(pack).unwrap()));
        assert!(packs.len() == 3 && text.lines().eq(&lines));
        let lengths = [0, MOST_BYTES, MOST_BYTES + 1];
        assert_eq!(
            lengths.map(|length| unpack(&compress(&vec![b' '; length as usize])).is_some()),
            [false, true, false]
        );
        assert_eq!(unpack(&compress(&[b'\n'; MOST_LINES + 1])), None);
    }
}
