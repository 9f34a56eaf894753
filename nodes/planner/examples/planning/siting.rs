//! Where landmarks would help: moves one at a time to another site, for as long as that lets more of the load prove.

use alibi_world::{Client, Relay, World};
use anyhow::Context;
use foldhash::HashMap;
use rayon::prelude::*;

use crate::Arguments;
use crate::best::{Best, Way};
use crate::network::Network;

/// A way must be worth this much more than one with fewer landmarks to be kept.
const NOTICEABLE: f32 = 0.02;
/// A move must win this share of the load, or it only fits the worlds' chance links.
const LEAST_GAIN: f64 = 1e-4;

/// One client's share of all the load, and the worth of each of its ways.
struct Demand {
    share: f64,
    ways: Vec<([Option<u16>; 2], f32)>,
}

/// Prints each move as it is found, and then a `landmarks.csv`.
pub fn choose(arguments: &Arguments) -> anyhow::Result<()> {
    let Arguments { folders, keep, .. } = arguments;
    let worlds = folders.iter().map(|folder| World::read(folder)).collect::<Result<Vec<_>, _>>()?;
    let mut sites: Vec<Relay> = worlds.first().context("name the folder of a world")?.landmarks().cloned().collect();
    let mut chosen: Vec<usize> = (0..sites.len()).collect();
    let others: Vec<_> =
        alibi_world::sites().into_iter().filter(|it| sites.iter().all(|own| own.name != it.name)).collect();
    sites.extend(others);
    let mut demands = Vec::new();
    for world in worlds {
        demands.extend(demands_of(world, &sites, arguments)?);
    }

    let worth_with_each = |staying: &[usize]| worth_with_each(&demands, staying, sites.len());
    loop {
        let mut moves = Vec::new();
        for seat in *keep..chosen.len() {
            let worths = worth_with_each(&[&chosen[..seat], &chosen[seat + 1..]].concat());
            moves.extend(
                worths.iter().enumerate().map(|(site, &worth)| (worth - worths[chosen[seat]], seat, site, worth)),
            );
        }
        let best = moves.into_iter().max_by(|a, b| a.0.total_cmp(&b.0));
        let Some((gain, seat, site, worth)) = best.filter(|best| best.0 > LEAST_GAIN) else { break };
        let (from, to) = (&sites[chosen[seat]].name, &sites[site].name);
        eprintln!("{from} to {to}: {:.2}% of the weighted load proves, {:.2} points more", 100.0 * worth, 100.0 * gain);
        chosen[seat] = site;
    }
    println!("name,lat,lon");
    chosen.iter().map(|&site| &sites[site]).for_each(|it| println!("{},{},{}", it.name, it.place.lat, it.place.lon));
    Ok(())
}

/// A world's busiest clients, with a landmark at every site.
fn demands_of(mut world: World, sites: &[Relay], arguments: &Arguments) -> anyhow::Result<Vec<Demand>> {
    world.relays.retain(|relay| !relay.landmark);
    world.relays.extend_from_slice(sites);
    world.clients.sort_by(|a, b| b.per_minute.total_cmp(&a.per_minute));
    world.clients.truncate(arguments.clients.unwrap_or(usize::MAX));
    let load: f64 = world.clients.iter().map(|client| client.per_minute).sum();
    let network = Network::new(&world)?;
    let best = Best::new(&network);
    let demand = |client: &Client| Demand {
        share: client.per_minute / load / arguments.folders.len() as f64,
        ways: useful(&best.ways(client)),
    };
    Ok(world.clients.par_iter().map(demand).collect())
}

/// The ways that beat those through fewer of the same landmarks, each with roughly the share that it would prove.
fn useful(ways: &[Way]) -> Vec<([Option<u16>; 2], f32)> {
    let mut worths = HashMap::<_, f32>::default();
    for &Way { landmarks: [one, other], share } in ways {
        let worth = worths.entry([one.min(other).filter(|_| one != other), one.max(other)]).or_default();
        *worth = worth.max(share);
    }
    let beats_fewer = |&(landmarks @ [one, other], worth): &([Option<u16>; 2], f32)| {
        let fewer = [None, one, other].map(|only| [None, only]).into_iter().filter(|fewer| *fewer != landmarks);
        worth > fewer.filter_map(|fewer| worths.get(&fewer).copied()).fold(0.0, f32::max) + NOTICEABLE
    };
    worths.iter().map(|(&landmarks, &worth)| (landmarks, worth)).filter(beats_fewer).collect()
}

/// For each site, the share of the load that would prove with landmarks there and at those that stay.
fn worth_with_each(demands: &[Demand], staying: &[usize], sites: usize) -> Vec<f64> {
    let stays: Vec<bool> = (0..sites).map(|site| staying.contains(&site)).collect();
    let worths = |demand: &Demand| -> Vec<f64> {
        let (mut anyway, mut with) = (0.0_f32, vec![0.0_f32; sites]);
        for &(landmarks, worth) in &demand.ways {
            match landmarks.map(|site| site.map(usize::from).filter(|&site| !stays[site])) {
                [None, None] => anyway = anyway.max(worth),
                [Some(site), None] | [None, Some(site)] => with[site] = with[site].max(worth),
                [Some(_), Some(_)] => {}
            }
        }
        with.into_iter().map(|worth| demand.share * f64::from(worth.max(anyway))).collect()
    };
    let add = |sums: Vec<f64>, more: Vec<f64>| sums.iter().zip(more).map(|(sum, more)| sum + more).collect();
    demands.par_iter().map(worths).reduce(|| vec![0.0; sites], add)
}
