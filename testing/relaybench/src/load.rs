//! The load that both sides get: 400 fresh bytes each way, with every reply checked.

use std::time::{Duration, Instant};

use anyhow::ensure;
use foldhash::HashMap;
use rand::prelude::*;

pub const MESSAGE_BYTES: usize = 400;
pub type Message = [u8; MESSAGE_BYTES];

/// How long after the last request a reply may come.
const DRAIN: Duration = Duration::from_secs(2);

/// One client's open circuits to an echo service.
pub trait Circuits: Send {
    fn count(&self) -> usize;

    fn send(&mut self, circuit: usize, request: &Message) -> anyhow::Result<()>;

    /// Sends what is queued, and waits for replies or the timeout.
    fn wait(&mut self, timeout: Duration, replies: &mut Vec<(usize, Message)>) -> anyhow::Result<()>;
}

#[derive(Clone, Copy)]
pub enum Pace {
    /// Each client's requests come at random times, on random circuits, whatever is in flight.
    Poisson { per_s: f64 },
    /// Each reply is followed at once by its circuit's next request.
    Closed,
}

#[derive(Default)]
pub struct Outcome {
    pub latencies: Vec<Duration>,
    pub lost: usize,
}

pub fn run(clients: &mut [Box<dyn Circuits>], pace: Pace, time: Duration) -> anyhow::Result<Outcome> {
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            clients.iter_mut().map(|client| scope.spawn(move || drive(&mut **client, pace, time))).collect();
        threads.into_iter().try_fold(Outcome::default(), |mut all, thread| {
            let Outcome { latencies, lost } = thread.join().expect("a panic aborts")?;
            all.latencies.extend(latencies);
            all.lost += lost;
            Ok(all)
        })
    })
}

/// A message starts with the seed from which the rest is drawn.
fn message(seed: [u8; 8]) -> Message {
    let mut message = [0; MESSAGE_BYTES];
    SmallRng::seed_from_u64(u64::from_le_bytes(seed)).fill_bytes(&mut message);
    message[..seed.len()].copy_from_slice(&seed);
    message
}

fn drive(circuits: &mut dyn Circuits, pace: Pace, time: Duration) -> anyhow::Result<Outcome> {
    let (mut rng, started) = (rand::rng(), Instant::now());
    let (mut in_flight, mut latencies, mut replies) = (HashMap::default(), Vec::new(), Vec::new());
    let (mut ready, mut next) = match pace {
        Pace::Closed => (Vec::from_iter(0..circuits.count()), time),
        Pace::Poisson { .. } => (Vec::new(), Duration::ZERO),
    };
    loop {
        let now = started.elapsed();
        if now >= time && (in_flight.is_empty() || now >= time + DRAIN) {
            return Ok(Outcome { latencies, lost: in_flight.len() });
        }
        while let Pace::Poisson { per_s } = pace
            && next <= now
            && next < time
        {
            ready.push(rng.random_range(0..circuits.count()));
            next += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() / per_s);
        }
        for circuit in ready.drain(..) {
            let seed: [u8; 8] = rng.random();
            in_flight.insert((circuit, seed), started.elapsed());
            circuits.send(circuit, &message(seed))?;
        }
        let until = if now < time { next.min(time) } else { time + DRAIN };
        circuits.wait(until.saturating_sub(started.elapsed()), &mut replies)?;
        let now = started.elapsed();
        for (circuit, reply) in replies.drain(..) {
            let seed = *reply.first_chunk().expect("a message is longer than its seed");
            ensure!(reply == message(seed), "a reply is not its request");
            latencies.extend(in_flight.remove(&(circuit, seed)).map(|sent| now - sent));
            ready.extend((matches!(pace, Pace::Closed) && now < time).then_some(circuit));
        }
    }
}
