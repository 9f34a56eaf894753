//! Where witnesses go if the operator names none.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use alibi_directory::same_site;
use alibi_proof::Point;

/// Larger sets first. Any two quorums share two witnesses, so a set of two or three could spare none, and one of five
/// no more than one of four.
const SIZES: [usize; 3] = [6, 4, 1];
/// Each has a port of its own, so that no two homes have one name.
const FIRST_PORT: u16 = 7910;

/// What is known of a network's hosts.
#[derive(Default)]
pub struct Hosts {
    pub landmarks: Vec<(IpAddr, Point)>,
    pub endpoints: Vec<(IpAddr, Point)>,
    pub replicas: Vec<IpAddr>,
}

impl Hosts {
    /// At most one at each site: on landmarks' hosts, and on replicas' only to make up a set that can spare one.
    pub fn place(&self, is_free: impl Fn(SocketAddr) -> bool) -> Vec<SocketAddr> {
        let mut landmarks = self.landmarks.clone();
        // A session's opening waits for a quorum, and replicas stand among the bureaus.
        let way_m = |from: Point| self.endpoints.iter().map(|(_, to)| from.approx_distance_m(*to) as u64).sum::<u64>();
        landmarks.sort_by_key(|(host, place)| (self.replicas.contains(host), way_m(*place)));
        let mut chosen = Vec::new();
        landmarks.iter().for_each(|(host, _)| self.choose(*host, &mut chosen));
        let most = chosen.len().max(SIZES[1]);
        self.replicas.iter().for_each(|host| self.choose(*host, &mut chosen));
        let size = SIZES.into_iter().find(|size| *size <= chosen.len().min(most)).unwrap_or_default();
        let mut taken = BTreeSet::new();
        let address = |&host: &IpAddr| {
            let mut all = (FIRST_PORT..=u16::MAX).map(|port| SocketAddr::new(host, port));
            all.find(|address| is_free(*address) && taken.insert(address.port()))
        };
        chosen[..size].iter().filter_map(address).collect()
    }

    fn choose(&self, host: IpAddr, chosen: &mut Vec<IpAddr>) {
        let place = |host| self.landmarks.iter().chain(&self.endpoints).find(|(ip, _)| *ip == host).map(|(_, at)| *at);
        let is_near = |other| place(host).zip(place(other)).is_some_and(|(one, other)| same_site(one, other));
        if !chosen.iter().any(|&other| other == host || is_near(other)) {
            chosen.push(host);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Landmarks are given by their hosts and their degrees east of the one bureau.
    fn placed(landmarks: &[(u8, f64)], replicas: &[u8]) -> Vec<String> {
        let (ip, at) = (|host| IpAddr::from([10, 0, 0, host]), |east: f64| format!("0,{east}").parse().unwrap());
        let hosts = Hosts {
            landmarks: landmarks.iter().map(|&(host, east)| (ip(host), at(east))).collect(),
            endpoints: vec![(ip(99), at(0.0))],
            replicas: replicas.iter().copied().map(ip).collect(),
        };
        let placed = hosts.place(|address| address != SocketAddr::new(ip(1), FIRST_PORT));
        placed.iter().map(|address| address.to_string().replace("10.0.0.", "")).collect()
    }

    #[test]
    fn witnesses_go_to_the_nearest_sites_and_to_replicas_only_to_make_up_four() {
        assert_eq!(placed(&[(1, 0.0)], &[1, 1, 1]), ["1:7911"]);
        assert_eq!(placed(&[], &[2, 3, 4]), ["2:7910"]);
        assert_eq!(placed(&[(5, 0.0), (6, 0.1)], &[2, 3, 4, 7]), ["5:7910", "2:7911", "3:7912", "4:7913"]);
        let sites = [(17, 7.0), (11, 1.0), (12, 2.0), (13, 3.0), (14, 4.0), (15, 5.0), (16, 6.0)];
        assert_eq!(placed(&sites[..5], &[2, 3, 4]), ["11:7910", "12:7911", "13:7912", "14:7913"]);
        assert_eq!(placed(&sites, &[11]), ["12:7910", "13:7911", "14:7912", "15:7913", "16:7914", "17:7915"]);
    }
}
