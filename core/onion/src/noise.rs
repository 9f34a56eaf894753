//! The Noise NK handshake between a client and one hop, on `snow` with the primitives that the rest of the crate uses.
//!
//! The first message is readable by whoever holds the hop's static key. The layer's key also mixes in both
//! ephemeral keys, so cells have forward secrecy.

use std::sync::Arc;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use aws_lc_rs::{agreement, digest};
use rand::prelude::*;
use ring::aead::{Aad, LessSafeKey, Nonce};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error, HandshakeState};

use crate::Direction;
use crate::channel::{Channel, Secret, TAG_BYTES, aes_gcm};

const PATTERN: &str = "Noise_NK_25519_AESGCM_SHA256";

/// What a handshake message adds to its payload: an ephemeral key and a tag. The reply has no payload.
pub const OVERHEAD_BYTES: usize = 32 + TAG_BYTES;
pub type Reply = [u8; OVERHEAD_BYTES];

/// The client's side, between its message and the hop's reply.
pub struct Initiator(Box<HandshakeState>);

impl Initiator {
    /// Writes the first message. It fails if the hop's key is not a usable point.
    pub fn start(
        rng: &mut StdRng,
        hop: &[u8; 32],
        prologue: &[u8],
        payload: &[u8],
        message: &mut [u8],
    ) -> Option<Self> {
        let mut state = builder(rng, None, prologue)?.remote_public_key(hop).ok()?.build_initiator().ok()?;
        state.write_message(payload, message).ok()?;
        Some(Self(Box::new(state)))
    }

    pub fn finish(&mut self, reply: &[u8]) -> Option<Channel> {
        self.0.read_message(reply, &mut []).ok()?;
        Some(layer(&mut self.0, Direction::Forward))
    }
}

/// The hop's side: reads a first message into `payload`, and returns the reply and the layer.
pub fn respond(
    rng: &mut StdRng,
    own: &Arc<KeyPair>,
    prologue: &[u8],
    message: &[u8],
    payload: &mut [u8],
) -> Option<(Reply, Channel)> {
    let mut state = builder(rng, Some(own), prologue)?.local_private_key(&own.secret).ok()?.build_responder().ok()?;
    state.read_message(message, payload).ok()?;
    let mut reply = [0; OVERHEAD_BYTES];
    state.write_message(&[], &mut reply).ok()?;
    Some((reply, layer(&mut state, Direction::Backward)))
}

/// An X25519 key. Making one costs about a third of an agreement, so a node makes each of its own only once.
pub struct KeyPair {
    pub secret: Secret,
    pub public: [u8; 32],
    key: agreement::PrivateKey,
}

impl KeyPair {
    pub fn new(secret: Secret) -> Arc<Self> {
        let key = agreement::PrivateKey::from_private_key(&agreement::X25519, &secret).expect("any 32 bytes are a key");
        let public = key.compute_public_key().expect("every key has a public half");
        Arc::new(Self { secret, public: public.as_ref().try_into().expect("an X25519 key"), key })
    }

    /// The secret that it shares with another's public half. `None` if that is not a usable point.
    pub fn agree(&self, other: &[u8; 32]) -> Option<Secret> {
        let other = agreement::UnparsedPublicKey::new(&agreement::X25519, other);
        agreement::agree(&self.key, other, (), |shared| shared.try_into().map_err(drop)).ok()
    }
}

/// A channel keeps its directions apart by nonce, so one of the two transport keys serves.
fn layer(state: &mut HandshakeState, sends: Direction) -> Channel {
    Channel::new(&state.dangerously_get_raw_split().0, sends)
}

fn builder<'a>(rng: &mut StdRng, own: Option<&Arc<KeyPair>>, prologue: &'a [u8]) -> Option<Builder<'a>> {
    let primitives = Primitives { seed: rng.random(), own: own.cloned() };
    Builder::with_resolver(PATTERN.parse().ok()?, Box::new(primitives)).prologue(prologue).ok()
}

struct Primitives {
    /// That of one handshake's ephemeral key.
    seed: Secret,
    own: Option<Arc<KeyPair>>,
}

impl snow::resolvers::CryptoResolver for Primitives {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Seeded(StdRng::from_seed(self.seed))))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(X25519 { pair: None, own: self.own.clone() }))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(Sha256(Vec::new())))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(AesGcm(None)))
    }
}

struct Seeded(StdRng);

impl Random for Seeded {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        self.0.fill_bytes(bytes);
        Ok(())
    }
}

struct X25519 {
    pair: Option<Arc<KeyPair>>,
    /// A hop's static key, which `snow` can name only by its secret.
    own: Option<Arc<KeyPair>>,
}

impl X25519 {
    fn pair(&self) -> &KeyPair {
        self.pair.as_ref().expect("Noise sets a key before it uses one")
    }
}

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        size_of::<[u8; 32]>()
    }

    fn priv_len(&self) -> usize {
        size_of::<Secret>()
    }

    fn set(&mut self, secret: &[u8]) {
        self.pair = self.own.take().filter(|own| verify_slices_are_equal(&own.secret, secret).is_ok());
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), Error> {
        let mut secret = Secret::default();
        rng.try_fill_bytes(&mut secret).map(|()| self.pair = Some(KeyPair::new(secret)))
    }

    fn pubkey(&self) -> &[u8] {
        &self.pair().public
    }

    fn privkey(&self) -> &[u8] {
        &self.pair().secret
    }

    fn dh(&self, peer: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let shared = peer.first_chunk().and_then(|peer| self.pair().agree(peer)).ok_or(Error::Dh)?;
        out[..shared.len()].copy_from_slice(&shared);
        Ok(())
    }
}

struct Sha256(Vec<u8>);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        digest::SHA256.block_len()
    }

    fn hash_len(&self) -> usize {
        digest::SHA256_OUTPUT_LEN
    }

    fn reset(&mut self) {
        self.0.clear();
    }

    fn input(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn result(&mut self, out: &mut [u8]) {
        out[..self.hash_len()].copy_from_slice(digest::digest(&digest::SHA256, &self.0).as_ref());
    }
}

struct AesGcm(Option<LessSafeKey>);

impl AesGcm {
    fn keyed(&self, count: u64) -> (&LessSafeKey, Nonce) {
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&count.to_be_bytes());
        (self.0.as_ref().expect("Noise sets a key before it uses one"), Nonce::assume_unique_for_key(nonce))
    }
}

impl Cipher for AesGcm {
    fn name(&self) -> &'static str {
        "AESGCM"
    }

    fn set(&mut self, key: &Secret) {
        self.0 = Some(aes_gcm(key));
    }

    fn encrypt(&self, count: u64, clear: &[u8], text: &[u8], out: &mut [u8]) -> usize {
        let ((key, nonce), mut sealed) = (self.keyed(count), text.to_vec());
        key.seal_in_place_append_tag(nonce, Aad::from(clear), &mut sealed).expect("the message is short");
        out[..sealed.len()].copy_from_slice(&sealed);
        sealed.len()
    }

    fn decrypt(&self, count: u64, clear: &[u8], sealed: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let ((key, nonce), mut sealed) = (self.keyed(count), sealed.to_vec());
        let text = key.open_in_place(nonce, Aad::from(clear), &mut sealed).map_err(|_| Error::Decrypt)?;
        out[..text.len()].copy_from_slice(text);
        Ok(text.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_handshake_agrees_with_snows_own_primitives() {
        let secret = [3; 32];
        let theirs = Builder::new(PATTERN.parse().unwrap()).prologue(b"id").unwrap();
        let mut theirs = theirs.local_private_key(&secret).unwrap().build_responder().unwrap();
        let (mut message, mut payload, mut reply) = ([0; OVERHEAD_BYTES + 5], [0; 5], [0; OVERHEAD_BYTES]);
        let rng = &mut StdRng::seed_from_u64(1);
        let mut ours = Initiator::start(rng, &KeyPair::new(secret).public, b"id", b"hello", &mut message).unwrap();
        theirs.read_message(&message, &mut payload).unwrap();
        assert_eq!(&payload, b"hello");
        theirs.write_message(&[], &mut reply).unwrap();
        assert!(ours.finish(&[9; OVERHEAD_BYTES]).is_none(), "a forged reply fails, and spoils nothing");
        let mut span = [0; 30];
        ours.finish(&reply).unwrap().seal(&[], &mut span).unwrap();
        assert!(layer(&mut theirs, Direction::Backward).open(&[], &mut span).is_some());
    }

    #[test]
    fn a_hop_answers_snows_own_primitives_with_a_new_ephemeral_key_each_time() {
        let (own, rng) = (KeyPair::new([3; 32]), &mut StdRng::seed_from_u64(1));
        let ephemerals = [(); 2].map(|()| {
            let theirs = Builder::new(PATTERN.parse().unwrap()).prologue(b"id").unwrap();
            let mut theirs = theirs.remote_public_key(&own.public).unwrap().build_initiator().unwrap();
            let (mut message, mut payload, mut span) = ([0; OVERHEAD_BYTES + 5], [0; 5], [0; 30]);
            theirs.write_message(b"hello", &mut message).unwrap();
            assert!(respond(rng, &KeyPair::new([4; 32]), b"id", &message, &mut payload).is_none());
            let (reply, mut ours) = respond(rng, &own, b"id", &message, &mut payload).unwrap();
            assert_eq!(&payload, b"hello");
            theirs.read_message(&reply, &mut []).unwrap();
            ours.seal(&[], &mut span).unwrap();
            assert!(layer(&mut theirs, Direction::Forward).open(&[], &mut span).is_some());
            *reply.first_chunk::<32>().unwrap()
        });
        assert!(ephemerals[0] != ephemerals[1] && !ephemerals.contains(&own.public));
        assert_eq!(own.agree(&[0; 32]), None);
    }
}
