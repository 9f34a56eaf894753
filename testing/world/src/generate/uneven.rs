//! The whole network, with everything in it as unequal as a real one's.

use super::builder::Builder;
use super::clients::{Crowd, USUAL_CROWD};
use super::fenwater::{hijacks, unsettle_relays};

pub(super) const CROWD: Crowd = Crowd { bureaus: 100, particular: 0.25, ..USUAL_CROWD };
/// Bureaus by their rank in fame, and how long their services take.
const SLOW_SERVICES_MS: [(usize, f64); 3] = [(8, 200.0), (16, 800.0), (32, 2_000.0)];
const VIRTUAL: f64 = 0.1;
/// The share of the quieter clients who send or fetch documents, and the bytes each way.
const WITH_DOCUMENTS: f64 = 0.002;
const DOCUMENTS: [(u32, u32); 3] = [(60_000, 200), (200, 60_000), (20_000, 200)];

pub(super) fn uneven(builder: &mut Builder) {
    with_crowd(builder, &CROWD);
}

pub(super) fn with_crowd(builder: &mut Builder, crowd: &Crowd) {
    builder.add_relays_with(Builder::tor_like_capacity);
    unsettle_relays(builder);
    builder.add_crowd(crowd);
    for (rank, service_ms) in SLOW_SERVICES_MS {
        builder.world.endpoints.get_mut(rank).into_iter().for_each(|endpoint| endpoint.service_ms = service_ms);
    }

    let rates = Vec::from_iter(builder.world.clients.iter().map(|client| client.per_minute));
    let mut by_rate = Vec::from_iter(0..rates.len());
    by_rate.sort_by(|&a, &b| rates[b].total_cmp(&rates[a]));
    let (busiest, quieter) = by_rate.split_at(rates.len() / 10);
    for (half, with_documents) in [(busiest, 0.0), (quieter, WITH_DOCUMENTS)] {
        let total: f64 = half.iter().map(|&index| rates[index]).sum();
        for &index in half {
            let is_virtual = builder.chance(VIRTUAL);
            let document = builder.chance(with_documents).then(|| builder.one_of(&DOCUMENTS));
            let client = &mut builder.world.clients[index];
            (client.per_minute, client.is_virtual) = (rates[index] / total, is_virtual);
            (client.request_bytes, client.reply_bytes) = document.unwrap_or((client.request_bytes, client.reply_bytes));
        }
    }
    builder.share_load(0, 1.0);
    hijacks(builder);
}
