//! Checking clients' signatures, many at a time.
//!
//! The rules are ZIP 215's, under which a batch and a single check always agree. With others, a client could craft
//! a signature that the log takes and an auditor rejects.

use alibi_base::PublicKey;
use ed25519_zebra::{Signature, batch};

use crate::Run;

/// A signature that is yet to be checked, with all that checking it needs.
#[derive(Debug, Clone)]
pub struct Unconfirmed(batch::Item);

impl Unconfirmed {
    pub fn new(client: &PublicKey, run: &Run) -> Self {
        let message = crate::run::message(&run.context, &run.body);
        Self((client.0.into(), Signature::from_bytes(&run.signature.0), &message).into())
    }
}

/// Says of each signature whether it holds. Those under one key cost less than half as much when checked together.
pub fn check_signatures(signatures: impl IntoIterator<Item = Unconfirmed>) -> Vec<bool> {
    let items: Vec<batch::Item> = signatures.into_iter().map(|signature| signature.0).collect();
    if items.len() > 1 {
        let mut all = batch::Verifier::new();
        items.iter().for_each(|item| all.queue(item.clone()));
        if all.verify(rand::rng()).is_ok() {
            return vec![true; items.len()];
        }
    }
    items.into_iter().map(|item| item.verify_single().is_ok()).collect()
}
