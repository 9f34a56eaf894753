//! A segment's contexts, taken apart so that each session, policy, endpoint and relay in them is stored once.
//!
//! A whole context takes about 300 bytes, and a new one under a known session about 25.

use std::io;
use std::sync::{Arc, OnceLock};

use alibi_base::{Hash, Private, codec};
use alibi_proof::{Disc, Policy};
use alibi_records::receipts::{Anchor, Basis, Context, Hop, Session};
use foldhash::HashMap;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};

use super::places::Places;
use super::{Segment, Source, invalid};

/// How many segments' contexts readers keep in memory.
const CACHED: usize = 4;
const CHUNK_PARTS: usize = 1024;

/// Parts are numbered in the order of their file, and refer to earlier ones by number.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Part {
    Session(Box<Session>),
    Rule(Box<(Policy, Hash)>),
    Endpoint(Box<(String, Anchor)>),
    Hop(Box<Hop>),
    /// A context of a release up to 0.6.0.
    Released {
        session: u32,
        rule: u32,
        client: Private<Disc>,
        endpoint: u32,
        hops: [u32; 3],
    },
    Context {
        session: u32,
        rule: u32,
        endpoint: u32,
        hops: Box<[u32]>,
        basis: Basis,
    },
}

/// The reading side: parts by number. Clones share all but the last chunk of them.
#[derive(Clone, Default)]
pub struct Dictionary {
    chunks: Vec<Arc<Vec<Numbered>>>,
    bytes: u64,
}

#[derive(Clone)]
struct Numbered {
    part: Part,
    /// The offset at which it ends.
    end: u32,
    /// Once needed, if it is a context.
    hash: OnceLock<Hash>,
}

impl Dictionary {
    /// Reads whatever the segment has gained.
    fn catch_up(&mut self, files: &Source, segment: &Segment) -> io::Result<()> {
        self.extend(&files.read(&segment.parts_file(), self.bytes, (segment.parts_bytes - self.bytes) as usize)?)
    }

    fn extend(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (part, rest) = codec::decode_prefix(bytes).map_err(|_| invalid("contexts"))?;
            self.bytes += (bytes.len() - rest.len()) as u64;
            let numbered = Numbered { part, end: self.bytes as u32, hash: OnceLock::new() };
            match self.chunks.last_mut().filter(|chunk| chunk.len() < CHUNK_PARTS) {
                Some(chunk) => Arc::make_mut(chunk).push(numbered),
                None => self.chunks.push(vec![numbered].into()),
            }
            bytes = rest;
        }
        Ok(())
    }

    /// Each with the offset at which it ends.
    pub fn parts(&self) -> impl Iterator<Item = (&Part, u32)> {
        self.chunks.iter().flat_map(|chunk| chunk.iter()).map(|it| (&it.part, it.end))
    }

    fn get(&self, number: u32) -> io::Result<&Numbered> {
        let (chunk, place) = (number as usize / CHUNK_PARTS, number as usize % CHUNK_PARTS);
        self.chunks.get(chunk).and_then(|chunk| chunk.get(place)).ok_or_else(|| invalid("contexts"))
    }

    pub fn len(&self) -> u32 {
        self.chunks.iter().map(|chunk| chunk.len() as u32).sum()
    }

    pub fn part(&self, number: u32) -> io::Result<&Part> {
        Ok(&self.get(number)?.part)
    }

    pub fn context(&self, number: u32) -> io::Result<Context> {
        assemble(number, |number| self.part(number).cloned())
    }

    pub fn hash(&self, number: u32) -> io::Result<Hash> {
        let known = &self.get(number)?.hash;
        match known.get() {
            Some(hash) => Ok(*hash),
            None => self.context(number).map(|context| *known.get_or_init(|| context.hash())),
        }
    }

    pub fn sessions(&self) -> impl Iterator<Item = &Session> {
        self.parts().filter_map(|(part, _)| if let Part::Session(session) = part { Some(&**session) } else { None })
    }
}

/// Puts together the context of this number.
pub fn assemble(number: u32, part: impl Fn(u32) -> io::Result<Part>) -> io::Result<Context> {
    let (session, rule, endpoint, hops, basis) = match part(number)? {
        Part::Context { session, rule, endpoint, hops, basis } => (session, rule, endpoint, hops.into(), basis),
        Part::Released { session, rule, client, endpoint, hops } => {
            (session, rule, endpoint, Vec::from(hops), Basis::Position(client))
        }
        _ => return Err(invalid("contexts")),
    };
    let hop = |number| if let Part::Hop(hop) = part(number)? { Ok(*hop) } else { Err(invalid("contexts")) };
    let hops = hops.into_iter().map(hop).collect::<io::Result<_>>()?;
    match [part(session)?, part(rule)?, part(endpoint)?] {
        [Part::Session(session), Part::Rule(rule), Part::Endpoint(endpoint)] => {
            let ((policy, borders), (endpoint_name, endpoint)) = (*rule, *endpoint);
            Ok(Context { session: *session, policy, borders, endpoint_name, endpoint, hops, basis })
        }
        _ => Err(invalid("contexts")),
    }
}

/// The dictionaries that were read lately. A segment only grows, so none goes stale.
pub struct Dictionaries(Cache<u64, Arc<Shared>>);

#[derive(Default)]
struct Shared {
    newest: Mutex<Arc<Dictionary>>,
    places: Arc<Mutex<Places>>,
}

impl Default for Dictionaries {
    fn default() -> Self {
        Self(Cache::new(CACHED))
    }
}

impl Dictionaries {
    /// A dictionary with at least this much of the segment. It holds no lock, since its reader will wait for shared
    /// threads: one that must grow while it is in use is cloned.
    pub fn get(&self, files: impl Into<Source>, segment: &Segment) -> io::Result<Arc<Dictionary>> {
        let shared = self.shared(segment)?;
        let mut newest = shared.newest.lock();
        if newest.bytes < segment.parts_bytes {
            Arc::make_mut(&mut newest).catch_up(&files.into(), segment)?;
        }
        Ok(newest.clone())
    }

    /// What the segment's readers have found of where its sessions lie. Whoever needs more reads only the rest.
    pub fn places(&self, segment: &Segment) -> io::Result<Arc<Mutex<Places>>> {
        Ok(self.shared(segment)?.places.clone())
    }

    fn shared(&self, segment: &Segment) -> io::Result<Arc<Shared>> {
        self.0.get_or_insert_with(&segment.leaves.start, || Ok(Arc::default()))
    }

    /// For a segment that has got its index, and is read by that from now on.
    pub fn forget(&self, segment: &Segment) {
        self.0.remove(&segment.leaves.start);
    }
}

/// The writing side: numbers by content.
#[derive(Default)]
pub struct Numbering {
    /// A context is found by its own hash, and any other part by the hash of its bytes.
    numbers: HashMap<Hash, u32>,
}

impl Numbering {
    pub fn of(dictionary: &Dictionary) -> io::Result<Self> {
        let key = |(number, (part, _)): (u32, (&Part, _))| match part {
            Part::Context { .. } | Part::Released { .. } => dictionary.hash(number).map(|hash| (hash, number)),
            _ => Ok((part.hash(), number)),
        };
        Ok(Self { numbers: (0..).zip(dictionary.parts()).map(key).collect::<io::Result<_>>()? })
    }

    /// The next segment will need as much room.
    pub fn clear(&mut self) {
        self.numbers.clear();
    }

    pub fn get(&self, context: &Hash) -> Option<u32> {
        self.numbers.get(context).copied()
    }

    pub fn has(&self, session: &Session) -> bool {
        self.numbers.contains_key(&Part::Session(session.clone().into()).hash())
    }

    /// Numbers a context, and writes those of its parts that are new.
    pub fn add(&mut self, context: Context, hash: Hash, out: &mut Vec<u8>) -> u32 {
        let Context { session, policy, borders, endpoint_name, endpoint, hops, basis } = context;
        let mut shared = |part: Part| self.number(part.hash(), &part, out);
        let session = shared(Part::Session(session.into()));
        let rule = shared(Part::Rule((policy, borders).into()));
        let endpoint = shared(Part::Endpoint((endpoint_name, endpoint).into()));
        let hops: Box<[u32]> = hops.into_iter().map(|hop| shared(Part::Hop(hop.into()))).collect();
        let context = match (basis, hops.as_array()) {
            (Basis::Position(client), Some(&hops)) => Part::Released { session, rule, client, endpoint, hops },
            _ => Part::Context { session, rule, endpoint, hops, basis },
        };
        self.number(hash, &context, out)
    }

    fn number(&mut self, key: Hash, part: &Part, out: &mut Vec<u8>) -> u32 {
        let next = self.numbers.len() as u32;
        *self.numbers.entry(key).or_insert_with(|| {
            out.extend(codec::encode(part));
            next
        })
    }
}

impl Part {
    pub fn refers_to(&self) -> Vec<u32> {
        match self {
            Self::Released { session, rule, endpoint, hops, .. } => [&[*session, *rule, *endpoint][..], hops].concat(),
            Self::Context { session, rule, endpoint, hops, .. } => [&[*session, *rule, *endpoint][..], hops].concat(),
            _ => Vec::new(),
        }
    }

    fn hash(&self) -> Hash {
        Hash::of("part", self)
    }
}

#[cfg(test)]
mod tests {
    use alibi_base::PublicKey;

    use super::*;

    #[test]
    fn a_dictionary_grows_beside_its_reader_without_being_copied() {
        let hop = |number: usize| Part::Hop(Hop::Volunteer(PublicKey([(number % 251) as u8; 32])).into());
        let bytes = |numbers: std::ops::Range<usize>| Vec::from_iter(numbers.flat_map(|it| codec::encode(&hop(it))));
        let mut newest = Dictionary::default();
        newest.extend(&bytes(0..2500)).unwrap();
        let read = newest.clone();
        newest.extend(&bytes(2500..5000)).unwrap();
        assert!(std::ptr::eq(read.get(2000).unwrap(), newest.get(2000).unwrap()));
        assert!(read.get(2500).is_err() && read.parts().count() == 2500);
        assert!((0..5000).all(|number| newest.get(number as u32).unwrap().part.hash() == hop(number).hash()));
    }
}
