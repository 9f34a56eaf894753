//! `link MBIT BUFFER_MS RTT_MS LOSS JITTER_MS STALLS_PER_S` is a last mile for `bench/links.py`. It carries any IP packets, TCP's too, between
//! two TUN devices: the reporter's is its standard input, and the network's its standard output.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use alibi_earth::{Bottleneck, Direction, HEADER_BYTES, Limits};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let numbers: Vec<f64> = std::env::args().skip(1).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let [mbit, buffer_ms, rtt_ms, loss, jitter_ms, stalls_per_s] = numbers[..] else {
        return Err("give MBIT BUFFER_MS RTT_MS LOSS JITTER_MS STALLS_PER_S".into());
    };
    let near = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let far = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let (limits, start) = (Limits { mbit: Some(mbit), buffer_ms, stalls_per_s, ..Limits::default() }, Instant::now());
    thread::scope(|scope| {
        for (direction, mut from, mut to) in [(Direction::Up, &near, &far), (Direction::Down, &far, &near)] {
            let (held, due) = mpsc::channel();
            scope.spawn(move || {
                let (mut link, mut packet) = (Bottleneck::new(limits, 0), [0; 2_048]);
                let (jitter, mut latest) = (Duration::from_secs_f64(jitter_ms / 1e3), Duration::ZERO);
                while let Ok(length @ HEADER_BYTES..) = from.read(&mut packet) {
                    let now = start.elapsed();
                    if !rand::random_bool(loss)
                        && let Some(wait_ns) = link.wait_ns(direction, length - HEADER_BYTES, now.as_nanos() as u64)
                    {
                        let at = now + Duration::from_nanos(wait_ns) + Duration::from_secs_f64(rtt_ms / 2e3);
                        // A radio keeps packets in order, and one that would wait long behind another shares its frame.
                        if at + jitter > latest {
                            latest = latest.max(at + jitter.mul_f64(-(1.0 - rand::random::<f64>()).ln()));
                        }
                        held.send((latest, packet[..length].to_vec())).expect("the writer never stops");
                    }
                }
            });
            scope.spawn(move || {
                for (at, packet) in due {
                    thread::sleep(at.saturating_sub(start.elapsed()));
                    let _lost = to.write(&packet);
                }
            });
        }
    });
    Ok(())
}
