//! Times the judge and the ceiling on a built-in world, with made-up round trips and no network:
//! `cargo run --release -p alibi-judge --example judging_speed -- WORLD SCALE SECONDS [PINGS_DIR]`.
//!
//! Each client keeps three random relays for half a minute, which makes longer and more varied routes than a real run.

use std::error::Error;
use std::sync::Arc;
use std::time::Instant;

use alibi_judge::{Costs, Judge, Outcome, Report, Sent, Trip, TripId};
use alibi_world::{Options, draw, generate};

const CIRCUIT_LIFE_S: u64 = 30;

fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [name, scale, seconds, pings @ ..] = args.as_slice() else { return Err("expected WORLD SCALE SECONDS".into()) };
    let (duration_s, pings) = (Some(seconds.parse()?), pings.first().map(Into::into));
    let started = Instant::now();
    let world = Arc::new(generate(name, &Options { scale: scale.parse()?, duration_s, pings, ..Options::default() })?);
    println!("generated in {:.1?}", started.elapsed());

    let (mut judge, mut counts) = (Judge::new(world.clone()), vec![0; world.clients.len()]);
    let started = Instant::now();
    for second in 0..seconds.parse::<u64>()? {
        for (index, client) in world.clients.iter().enumerate() {
            let session = index as u64;
            let relay = |hop| (draw([session, second / CIRCUIT_LIFE_S, hop]) * world.relays.len() as f64) as usize;
            let relays = [0, 1, 2].map(relay);
            let [entry, middle, exit] = relays.map(|relay| world.relays[relay].place);
            let places = [client.place, entry, middle, exit, world.endpoints[client.endpoint.unwrap()].place];
            for _ in 0..(client.per_minute / 60.0 + draw([session, second])) as u32 {
                let at_us = second as i64 * 1_000_000;
                let sent = Sent {
                    id: TripId { session: session.into(), seq: counts[index] },
                    shard: 0,
                    relays: relays.into(),
                    endpoint: client.endpoint,
                    snapshot: second,
                    sent_us: at_us,
                    last_payload_us: at_us,
                    replied_us: Some(at_us),
                    legs: places.windows(2).map(|ends| vec![ends.to_vec()]).collect(),
                    ..Sent::default()
                };
                counts[index] += 1;
                let offered = Trip::offered(index, client.policy, at_us);
                judge.offer(&[Trip { outcome: Outcome::Unknown, sent: Some(sent), ..offered }]);
            }
        }
    }
    let (summary, trips) = (judge.finish(), counts.iter().sum::<u64>() as f64);
    println!("judged {trips} round trips, {:.0} a second", trips / started.elapsed().as_secs_f64());

    let started = Instant::now();
    let report = Report::new(&world, &summary, Costs::default())?;
    println!("ceiling {:.1}% in {:.1?}", 100.0 * report.provable as f64 / trips, started.elapsed());
    for (name, kind) in &report.by_policy {
        println!("  {name}: {} of {}, and {} in stages", kind.provable, kind.offered, kind.provable_staged);
    }
    Ok(())
}
