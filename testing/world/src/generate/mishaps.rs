//! What befalls links, relays, clients and endpoints.

use super::builder::Builder;
use crate::{Action, Countries, Country, Hijack, Node, Policy, Town, Which};

/// Each client that is killed or paused, or whose clock is changed, costs the lab a process.
const MOST_CLIENT_MISHAPS: usize = 200;
/// The most that chrony slews a clock by default.
const FASTEST_SLEW_PPM: f64 = 83_333.0;
/// A landmark is paused at most about this often and for at most this long: within one round trip.
const STUTTER_EVERY_S: f64 = 0.4;
const LONGEST_STUTTER_MS: f64 = 12.0;

impl Builder {
    pub fn hijack(&mut self, at_s: f64, country: Country, share: f64, for_s: f64, within_km: Option<f64>) {
        self.at(at_s, Action::Hijack(Hijack { country, share, for_s, within_km, from: None, to: None }));
    }

    /// A new hijack or graze every second or so, through each of the countries in turn.
    pub fn constant_hijacks(&mut self, through: Countries, share: f64, grazes: f64) {
        let turns = Vec::from(through).into_iter().cycle();
        for (at_s, country) in self.beats(0.0, 1.5).zip(turns) {
            let within_km = self.chance(grazes).then(|| self.one_of(&[1_000.0, 3_000.0, 8_000.0, 16_000.0]));
            // A graze leaves most of the links that it draws alone, so it draws more.
            self.hijack(
                at_s,
                country,
                if within_km.is_some() { (5.0 * share).min(1.0) } else { share },
                2.0,
                within_km,
            );
        }
    }

    /// Lets half the clients go on sending through a spoilt circuit, so that much payload is truly detoured.
    pub fn vary_patience(&mut self) {
        for client in 0..self.world.clients.len() {
            self.world.clients[client].max_unproved = Some(self.one_of(&[0, 1, 3, 3, 20, 100, 100, 100]));
        }
    }

    /// Makes two clients in five virtual, and has one in seven name no town.
    pub fn vary_machines(&mut self) {
        for (number, client) in self.world.clients.iter_mut().enumerate() {
            client.is_virtual = number % 5 % 2 == 1;
            client.town = if number % 7 == 6 { Town::Unset } else { client.town };
        }
    }

    /// A share of the relays is congested, paused, restarted or cut off for a while.
    pub fn relay_mishaps(&mut self, share: f64) {
        let reliable = self.reliable_relays();
        for _ in 0..(reliable.len() as f64 * share).ceil() as usize {
            let (relay, at_s, for_s) = (self.one_of(&reliable), self.any_time(), self.between(0.5..5.0));
            match self.one_of(&[true, false, false]) {
                true => self.at(at_s, Action::Congest { relay, share: 0.98, for_s }),
                false => self.interrupt(Node::Relay(relay), at_s, for_s),
            }
        }
    }

    /// Kills, pauses or cuts off a node, and later undoes that.
    pub fn interrupt(&mut self, node: Node, at_s: f64, for_s: f64) {
        let (fault, undo) = match self.one_of(&[0, 1, 2]) {
            0 => (Action::Kill(node), Action::Start(node)),
            1 => (Action::Pause(node), Action::Resume(node)),
            _ => (Action::Cut { node, from: None, one_way: self.chance(0.3) }, Action::Heal { node, from: None }),
        };
        self.at(at_s, fault);
        self.at(at_s + for_s, undo);
    }

    /// The busiest clients, a share of all, each meet one mishap.
    pub fn client_mishaps(&mut self, share: f64) {
        let mut busiest: Vec<_> = (0..self.world.clients.len()).collect();
        busiest.sort_by(|&a, &b| self.world.clients[b].per_minute.total_cmp(&self.world.clients[a].per_minute));
        busiest.truncate(((busiest.len() as f64 * share).ceil() as usize).min(MOST_CLIENT_MISHAPS));
        for (turn, client) in busiest.into_iter().enumerate() {
            let (node, row) = (Node::Client(client), self.world.clients[client].clone());
            let (at_s, for_s) = (0.6 * self.any_time(), self.between(0.1..0.3) * self.duration_s());
            match turn % 7 {
                0 => {
                    self.at(at_s, Action::Backup(node));
                    self.at(at_s + for_s, Action::Rollback(node));
                }
                // Flies into a country that she avoids and says so, or drives out of town and never does.
                1 | 4 => {
                    let flies = !row.policy.never.is_empty() && turn % 7 == 1;
                    let to = if flies { self.city_in(row.policy.never) } else { self.near(row.place, 60.0..900.0) };
                    self.at(at_s, Action::Travel { client, to });
                    if flies {
                        self.at(at_s + for_s, Action::Confirm { client });
                    }
                }
                2 => self.skew_clock(node, at_s),
                3 => self.interrupt(node, at_s, for_s),
                5 => self.at(at_s, Action::Wipe(node)),
                _ => {
                    let other = self.between(0.0..self.world.clients.len() as f64) as usize;
                    let policy = Policy { never_twice: self.chance(0.3), ..self.world.clients[other].policy };
                    self.at(at_s, Action::Policy { client, policy });
                }
            }
        }
    }

    pub fn skew_clock(&mut self, node: Node, at_s: f64) {
        let (step_ms, slew_ppm) =
            (self.one_of(&[0.0, -3_600_000.0, 40_000.0]), self.one_of(&[-1.0, 1.0]) * FASTEST_SLEW_PPM);
        self.at(at_s, Action::Clock { node, step_ms, slew_ppm, stop_ms: 0.0 });
    }

    /// Adds the landmarks. They are paused again and again, their clocks are slewed, and some are restarted.
    pub fn landmark_mishaps(&mut self) {
        let first = self.world.relays.len();
        self.add_landmarks();
        for node in (first..self.world.relays.len()).map(Node::Relay) {
            let (slewed_s, restarted_s) = (self.any_time() / 2.0, self.any_time());
            self.skew_clock(node, slewed_s);
            if self.chance(0.25) {
                self.at(restarted_s, Action::Kill(node));
                self.at(restarted_s + 0.2, Action::Start(node));
            }
            let first_s = self.between(0.0..STUTTER_EVERY_S);
            for at_s in self.beats(first_s, STUTTER_EVERY_S) {
                let pause_ms = self.between(1.0..LONGEST_STUTTER_MS).round();
                if self.chance(0.25) {
                    self.at(at_s, Action::Pause(node));
                    self.at(at_s + pause_ms / 1e3, Action::Resume(node));
                }
            }
        }
    }

    /// The endpoints' clocks go wrong, the least busy one is interrupted, and so are the planners, all at once.
    pub fn service_mishaps(&mut self) {
        let endpoints = self.world.endpoints.len();
        for endpoint in 0..endpoints - 1 {
            let at_s = self.any_time();
            self.skew_clock(Node::Endpoint(endpoint), at_s);
        }
        for node in [Node::Endpoint(endpoints - 1), Node::Planner(Which::All)] {
            let (at_s, for_s) = (0.7 * self.any_time(), self.between(1.0..4.0));
            self.interrupt(node, at_s, for_s);
        }
    }
}
