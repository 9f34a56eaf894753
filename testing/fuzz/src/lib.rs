//! Fuzz targets for what Alibi reads from the network and from files. `tools/fuzz` runs them under libFuzzer.
//!
//! A target hands what parses to the code that would act on it, and panics if a rule is broken.

mod addresses;
mod call;
mod certificates;
mod checksummed;
mod directory;
mod files;
mod mail;
mod messages;
mod samples;
mod signs;

use alibi_base::codec;
use alibi_log::archiving::fuzz as archive;
use alibi_net::tcp::frame::{self, Unread};
use alibi_onion::fuzz as cells;
use alibi_protocol::service::{Exchange, Slice, Standing};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the input got past the parser.
    pub run: fn(&[u8]) -> bool,
    /// Inputs that do.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: &[Target] = &[
    Target {
        name: "cells-to-relay",
        run: |input| play(input, cells::hostile_neighbour).flatten().is_some(),
        seeds: || [script(&[vec![0], vec![0], vec![1]]), script(&[vec![0], vec![8, 0, 0, 1]])].concat(),
    },
    Target {
        name: "cells-to-endpoint",
        run: |input| play(input, cells::hostile_client).is_some(),
        seeds: || script(&[vec![1; 8], vec![2; 8]]),
    },
    Target {
        name: "cells-to-client",
        run: |input| play(input, cells::hostile_endpoint).is_some(),
        seeds: || script(&[vec![1; 8], vec![2; 8]]),
    },
    Target {
        name: "tcp-frames",
        run: tcp_frame,
        seeds: || vec![vec![0, 0, 1, 7], vec![1, 0, 0], [&[2, 0, 24][..], &[9; 24]].concat()],
    },
    Target {
        name: "http-to-proxy",
        run: alibi_newsroom::transfer::proxy::reads_as_http,
        seeds: || {
            let chunked =
                "PUT http://a:1/ HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nA: b\r\n\r\nGET";
            ["CONNECT a:1 HTTP/1.1\r\n\r\n", "PUT http://a HTTP/1.0\r\nContent-Length: 1\r\n\r\nab", chunked]
                .map(Vec::from)
                .into()
        },
    },
    Target { name: "registration", run: messages::registration, seeds: samples::registrations },
    Target { name: "addresses", run: addresses::follow, seeds: addresses::seeds },
    Target { name: "messages-to-endpoint", run: messages::to_endpoint, seeds: samples::ups },
    Target { name: "messages-to-client", run: messages::to_client, seeds: samples::downs },
    Target {
        name: "stream-to-endpoint",
        run: |input| {
            values(input).is_some_and(|all| {
                alibi_stream::fuzz::hostile_client(all.into_iter());
                true
            })
        },
        seeds: || {
            let exchange = Exchange {
                token: Default::default(),
                number: 0,
                floor: 0,
                consumed: 0,
                offset: 0,
                bytes: vec![1],
                last: false,
                room: 1024,
            };
            vec![codec::encode(&(9_u16, exchange))]
        },
    },
    Target {
        name: "stream-to-client",
        run: |input| {
            values(input).is_some_and(|all| {
                alibi_stream::fuzz::hostile_endpoint(all.into_iter());
                true
            })
        },
        seeds: || vec![codec::encode(&Slice { offset: 0, bytes: vec![1], standing: Standing::default() })],
    },
    Target { name: "calls", run: messages::calls, seeds: samples::calls },
    Target { name: "marks", run: directory::marks, seeds: directory::marks_seeds },
    Target { name: "disowned", run: directory::disowned, seeds: directory::disowned_seeds },
    Target { name: "inbox", run: files::inbox, seeds: samples::uploads },
    Target { name: "parcel", run: alibi_parcel::fuzz::hostile_sender, seeds: alibi_parcel::fuzz::seeds },
    Target { name: "mail", run: mail::asks, seeds: mail::seeds },
    Target { name: "pieces", run: files::pieces, seeds: samples::pieces },
    Target { name: "certificate", run: certificates::check, seeds: certificates::seeds },
    Target { name: "footing", run: certificates::footing, seeds: certificates::footing_seeds },
    Target { name: "shift", run: messages::shift, seeds: samples::shifts },
    Target { name: "sign", run: signs::read, seeds: signs::seeds },
    Target {
        name: "reply",
        run: mail::reply,
        seeds: || vec![b"{\"message\":\"a\",\"files\":[[\"..b\",1],[\"c\",2]]}\n123".into()],
    },
    Target { name: "export", run: files::export, seeds: samples::exports },
    Target { name: "typed", run: files::typed, seeds: samples::typed },
    Target {
        name: "place",
        run: files::place,
        seeds: || ["Portland, OR, US", "-33.9,18.4", "48°51′24.5″N 2°21′08″E"].map(Vec::from).into(),
    },
    Target { name: "geojson", run: files::geojson, seeds: || vec![samples::stored("area.json")] },
    Target { name: "settings", run: files::settings, seeds: samples::settings },
    Target { name: "stores", run: files::stores, seeds: samples::stores },
    Target { name: "checksummed", run: checksummed::records, seeds: checksummed::records_seeds },
    Target { name: "ledger", run: checksummed::ledger, seeds: checksummed::ledger_seeds },
    Target { name: "orders", run: checksummed::orders, seeds: checksummed::orders_seeds },
    Target { name: "archive", run: archive::hostile_store, seeds: archive::seeds },
];

/// A frame has one encoding, and none is waited for that is longer than a cell.
fn tcp_frame(input: &[u8]) -> bool {
    let (mut copy, mut written) = (input.to_vec(), Vec::new());
    match frame::read(&mut copy) {
        Ok((frame, length)) => {
            frame.write(&mut written);
            assert_eq!(written, input[..length]);
        }
        Err(why) => assert!(why == Unread::Malformed || input.len() < 3 + frame::LONGEST_DATAGRAM),
    }
    !written.is_empty()
}

/// The values that an input starts with, if there are any. None may stand for more than it brought.
fn values<T: Serialize + DeserializeOwned>(mut input: &[u8]) -> Option<Vec<T>> {
    let mut values = Vec::new();
    while let Ok((value, rest)) = codec::decode_prefix::<T>(input) {
        assert!(codec::encode(&value).len() <= input.len() - rest.len());
        values.push(value);
        input = rest;
    }
    Some(values).filter(|values| !values.is_empty())
}

/// Reads a byte that seeds the keys and timing, then the texts of cells.
fn play<T>(input: &[u8], peer: fn(u64, cells::Script<'_>) -> T) -> Option<T> {
    let (&seed, texts) = input.split_first()?;
    let texts = values::<Vec<u8>>(texts)?;
    Some(peer(seed.into(), &|_, step| texts.get(step as usize).cloned()))
}

fn script(texts: &[Vec<u8>]) -> Vec<Vec<u8>> {
    vec![[0].into_iter().chain(texts.iter().flat_map(codec::encode)).collect()]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_seed_gets_past_its_parser_and_no_cut_of_it_breaks_a_rule() {
        for Target { name, run, seeds } in TARGETS {
            assert!(!run(&[]), "{name}");
            for (number, seed) in seeds().iter().enumerate() {
                assert!(run(seed), "{name} {number}");
                (1..8).for_each(|eighths| _ = run(&seed[..seed.len() * eighths / 8]));
            }
        }
    }
}
