//! Where landmarks would help: adds the best site until there are enough, and then moves one at a time to another, for as
//! long as that lets more of the load prove.

use alibi_world::{Client, Relay, World};
use anyhow::Context;
use rayon::prelude::*;

use crate::Arguments;
use crate::best::{Best, Landmarks, Way};
use crate::network::Network;

/// A move must win this share of the load, or it only fits the worlds' chance links.
const LEAST_GAIN: f64 = 1e-4;

/// One client's share of all the load, and her ways, the best first.
struct Demand {
    share: f64,
    ways: Vec<Way>,
}

/// Prints each change as it is found, and then a `landmarks.csv`.
pub fn choose(arguments: &Arguments) -> anyhow::Result<()> {
    let Arguments { folders, keep, add, .. } = arguments;
    let mut worlds = folders.iter().map(|folder| World::read(folder)).collect::<Result<Vec<_>, _>>()?;
    let mut sites: Vec<Relay> = worlds.first().context("name the folder of a world")?.landmarks().cloned().collect();
    let mut chosen: Vec<usize> = (0..sites.len()).collect();
    let others: Vec<_> =
        alibi_world::sites().into_iter().filter(|it| sites.iter().all(|own| own.name != it.name)).collect();
    sites.extend(others);
    worlds.iter_mut().for_each(|world| fill(world, &sites, arguments));
    let networks = worlds.iter().map(Network::new).collect::<Result<Vec<_>, _>>()?;
    let bests = Vec::from_iter(networks.iter().map(Best::new));
    let demands = Vec::from_iter(worlds.iter().zip(&bests).map(|(world, best)| demands(world, best, sites.len())));

    let worth = |present: Landmarks| {
        bests.iter().zip(&demands).map(|(best, them)| worth(best, them, &present)).sum::<f64>() / worlds.len() as f64
    };
    let most = |worths: Vec<(f64, usize)>| worths.into_iter().max_by(|a, b| a.0.total_cmp(&b.0));
    let (wanted, mut before) = (chosen.len() + add, worth(chosen.iter().copied().collect()));
    loop {
        let with = |site| (worth(chosen.iter().copied().chain([site]).collect()), site);
        let vacant = (0..sites.len()).into_par_iter().filter(|site| !chosen.contains(site));
        let Some((mut after, site)) = most(vacant.map(with).collect()) else { break };
        let mut change = format!("add {}", sites[site].name);
        if chosen.len() < wanted {
            chosen.push(site);
        } else {
            let moving =
                |seat| (worth([&chosen[..seat], &[site], &chosen[seat + 1..]].concat().into_iter().collect()), seat);
            let best = most((*keep..wanted).into_par_iter().map(moving).collect());
            let Some((worth, seat)) = best.filter(|best| best.0 - before > LEAST_GAIN) else { break };
            (after, change) = (worth, format!("{} to {}", sites[chosen[seat]].name, sites[site].name));
            chosen[seat] = site;
        }
        eprintln!("{change}: {:.2}% of the load proves, {:.2} points more", 100.0 * after, 100.0 * (after - before));
        before = after;
    }
    println!("name,lat,lon");
    chosen.iter().map(|&site| &sites[site]).for_each(|it| println!("{},{},{}", it.name, it.place.lat, it.place.lon));
    Ok(())
}

/// Keeps a world's busiest clients, and puts a landmark at every site.
fn fill(world: &mut World, sites: &[Relay], arguments: &Arguments) {
    world.relays.retain(|relay| !relay.landmark);
    world.relays.extend_from_slice(sites);
    world.clients.sort_by(|a, b| b.per_minute.total_cmp(&a.per_minute));
    world.clients.truncate(arguments.clients.unwrap_or(usize::MAX));
}

/// Each client's ways that some landmarks could open.
fn demands(world: &World, best: &Best, sites: usize) -> Vec<Demand> {
    let load: f64 = world.clients.iter().map(|client| client.per_minute).sum();
    let demand = |client: &Client| {
        let mut ways = Vec::from_iter(best.ways(client).into_iter().filter(best.opened_by(&(0..sites).collect())));
        ways.sort_by(|a, b| b.share.total_cmp(&a.share));
        Demand { share: client.per_minute / load, ways }
    };
    world.clients.par_iter().map(demand).collect()
}

/// The share of the load that would prove with these landmarks.
fn worth(best: &Best, demands: &[Demand], present: &Landmarks) -> f64 {
    let mut is_open = best.opened_by(present);
    let worth = |demand: &Demand| Some(demand.share * f64::from(demand.ways.iter().find(|way| is_open(way))?.share));
    demands.iter().filter_map(worth).sum()
}
