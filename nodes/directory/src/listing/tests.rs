use std::sync::Arc;

use alibi_onion::NodeKeys;
use alibi_onion::survey::Pass;
use alibi_proof::{Disc, Point};
use alibi_records::registration::Endorsement;

use super::*;
use crate::surveys::{Boot, Progress};
use crate::view::Event;

const PARIS: &str = "48.86,2.35";
const LYON: &str = "45.76,4.84";

#[derive(Default)]
struct Directory {
    listing: Listing,
    view: View,
}

fn node(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

fn boot() -> Boot {
    Boot::new("one", std::time::Duration::ZERO)
}

impl Directory {
    fn application(&self, number: u8, start: u8, place: &str) -> Application {
        let key = node(number).public();
        let (claimed, endorsement) = (place.parse().unwrap(), Endorsement::new(&node(0), &key));
        let descriptor =
            Descriptor { port: 1, ipv6: None, circuit_key: CircuitKey([start; 32]), claimed, capacity: 1, endorsement };
        Application { key, ip: [192, 0, 2, 1].into(), descriptor, ticket_position: self.listing.position() }
    }

    fn register(&mut self, number: u8, start: u8, place: &str) -> Option<Standing> {
        let standing = self.listing.register(self.application(number, start, place), &self.view.roster)?;
        Some(self.declare(number).unwrap_or(standing))
    }

    /// Has an anchor's latest run say that it is in the one boot that all have, and that it has passed its trial.
    fn declare(&mut self, number: u8) -> Option<Standing> {
        let key = node(number).public();
        let (anchor, pass) =
            (self.listing.surveys.get(&key)?, Pass::of(&NodeKeys::new(&node(number), &mut rand::rng())));
        let (run, number, progress, (timings, conflicts)) =
            (anchor.run?.circuit_key, anchor.number, Progress::Tried, Default::default());
        let dispatch = Dispatch { run, boot: boot(), is_first_boot: true, pass, number, progress, timings, conflicts };
        self.listing.surveys.hear(&key, &dispatch, false);
        Some(self.listing.standing(&key, self.listing.records.get(&key)?, &self.view.roster))
    }

    fn enrol(&mut self, number: u8, role: Role) {
        let member = Member { key: node(number).public(), name: "name".into(), role };
        self.listing.enrolled(&member);
        self.listing.surveys.order(std::slice::from_ref(&member), &[(member.key, boot())], |_| true);
        Arc::make_mut(&mut self.view.roster).insert(member);
        self.declare(number);
    }

    fn find(&mut self, number: u8, start: u8, fault: Fault) {
        self.listing.note(Finding { key: node(number).public(), circuit_key: CircuitKey([start; 32]), fault });
    }

    /// Publishes what is due, and counts the entries and the anchors among them.
    fn publish(&mut self) -> (usize, u32) {
        if let Some(delta) = self.listing.next_snapshot(&self.view, self.view.number() + 1, &node(255)) {
            let previous = self.view.head.map_or(Hash::ZERO, |signed| signed.head.hash());
            let head = delta.head.verify(&[node(255).public()]).unwrap();
            assert_eq!((head.number, head.previous), (self.view.number() + 1, previous));
            self.view.apply(&Event::Snapshot(Arc::new(delta)));
            for entry in self.view.anchors.entries() {
                assert_eq!(head.check(self.view.anchors.prove(&entry.key).unwrap()), Ok(entry));
            }
        }
        (self.view.entries.len(), self.view.anchors.count())
    }
}

fn landmark(place: &str) -> Role {
    Role::Landmark { surveyed: Disc::new(place.parse::<Point>().unwrap(), 1000), steady: false }
}

#[test]
fn an_old_registration_cannot_replace_a_newer_one() {
    let mut directory = Directory::default();
    let old = directory.application(1, 1, PARIS);
    assert_eq!(directory.listing.register(old.clone(), &directory.view.roster), Some(Standing::Volunteer));
    directory.register(1, 2, LYON);
    assert_eq!(directory.listing.register(old, &directory.view.roster), None);
    directory.find(1, 1, Fault::Silent);
    assert_eq!(directory.publish(), (1, 0));
    assert_eq!(directory.view.entries[&node(1).public()].circuit_key, CircuitKey([2; 32]));
}

#[test]
fn a_silent_relay_returns_by_registering_but_one_that_was_misplaced_must_restart_or_move() {
    let mut directory = Directory::default();
    for (number, fault) in [(1, Fault::Silent), (2, Fault::Contradicted)] {
        directory.register(number, 1, PARIS);
        directory.find(number, 1, fault);
    }
    assert_eq!(directory.publish(), (0, 0));
    assert_eq!(directory.register(1, 1, PARIS), Some(Standing::Volunteer));
    assert_eq!(directory.register(2, 1, PARIS), Some(Standing::Contradicted));
    assert_eq!(directory.register(2, 2, PARIS), Some(Standing::Volunteer));
    directory.find(2, 2, Fault::Contradicted);
    let moved = Application { ip: [192, 0, 2, 2].into(), ..directory.application(2, 2, PARIS) };
    assert_eq!(directory.listing.register(moved, &directory.view.roster), Some(Standing::Volunteer));
    assert_eq!(directory.publish(), (2, 0));
}

#[test]
fn a_moved_or_contradicted_landmark_is_no_anchor_until_it_is_surveyed_again() {
    let mut directory = Directory::default();
    directory.enrol(1, landmark(PARIS));
    assert_eq!(directory.register(1, 1, PARIS), Some(Standing::Landmark));
    assert_eq!(directory.publish(), (1, 1));
    assert_eq!(directory.register(1, 2, LYON), Some(Standing::NeedsSurvey));
    assert_eq!(directory.publish(), (0, 0));
    directory.register(1, 3, PARIS);
    directory.find(1, 3, Fault::Contradicted);
    assert_eq!(directory.register(1, 4, LYON), Some(Standing::Contradicted));
    assert_eq!(directory.publish(), (0, 0));
    directory.enrol(1, landmark(LYON));
    assert_eq!(directory.publish(), (1, 1));
}

#[test]
fn a_pardon_lets_a_volunteer_back_in_without_a_restart_and_no_anchor() {
    let mut directory = Directory::default();
    directory.enrol(1, landmark(PARIS));
    for number in [1, 2] {
        directory.register(number, 1, PARIS);
        directory.find(number, 1, Fault::Contradicted);
    }
    directory.listing.pardon_volunteers(&directory.view.roster);
    let standings = [1, 2].map(|number| directory.register(number, 1, PARIS).unwrap());
    assert_eq!(standings, [Standing::Contradicted, Standing::Volunteer]);
}

#[test]
fn a_revoked_landmark_never_returns_as_a_volunteer() {
    let (mut directory, key) = (Directory::default(), node(1).public());
    directory.enrol(1, landmark(PARIS));
    directory.register(1, 1, PARIS);
    directory.listing.revoke(key);
    Arc::make_mut(&mut directory.view.roster).remove(&key);
    assert_eq!([1, 2].map(|start| directory.register(1, start, PARIS)), [Some(Standing::Revoked); 2]);
    assert_eq!(directory.publish(), (0, 0));
    directory.enrol(1, landmark(PARIS));
    assert_eq!(directory.register(1, 2, PARIS), Some(Standing::Landmark));
}

#[test]
fn one_address_holds_a_bounded_number_of_relays_and_a_ban_on_their_operator_drops_them() {
    let mut directory = Directory::default();
    let limit = MAX_VOLUNTEERS_AT_AN_ADDRESS as u8;
    (1..=limit).for_each(|number| assert_eq!(directory.register(number, 1, PARIS), Some(Standing::Volunteer)));
    assert_eq!(directory.register(limit + 1, 1, PARIS), Some(Standing::Full));
    directory.find(1, 1, Fault::Silent);
    assert_eq!(directory.register(limit + 1, 1, PARIS), Some(Standing::Volunteer));
    directory.find(2, 1, Fault::Contradicted);
    assert_eq!(directory.register(limit + 2, 1, PARIS), Some(Standing::Volunteer));
    assert_eq!(directory.publish(), (limit.into(), 0));
    directory.enrol(0, Role::Banned);
    assert_eq!(directory.publish(), (0, 0));
}

#[test]
fn a_public_relay_is_listed_with_an_ipv6_address_only_if_that_is_public_too() {
    for address in ["2001:db8::1", "::1", "fe80::1", "fd00::1", "ff02::1", "::ffff:192.0.2.7"] {
        let mut directory = Directory::default();
        let mut application = directory.application(1, 1, PARIS);
        application.descriptor.ipv6 = address.parse().ok();
        directory.listing.register(application, &directory.view.roster);
        directory.publish();
        let listed = directory.view.entries[&node(1).public()].as_entry(true);
        assert_eq!(listed.is_some(), address.starts_with("2001"), "{address}");
    }
}

#[test]
fn a_change_too_large_for_one_command_is_published_in_parts() {
    let mut directory = Directory::default();
    let mut pattern = directory.application(1, 1, PARIS);
    pattern.descriptor.ipv6 = Some("2a01:ffff:ffff:ffff:ffff:ffff:ffff:ffff".parse().unwrap());
    let count = 130_000;
    for number in 0..count as u32 {
        let (mut key, ip) = (pattern.key, IpAddr::from([0x2a01, 1, 1, 1, 1, 1, (number >> 16) as u16, number as u16]));
        key.0[..4].copy_from_slice(&number.to_be_bytes());
        directory.listing.register(Application { key, ip, ..pattern.clone() }, &directory.view.roster);
    }
    directory.enrol(2, landmark(PARIS));
    directory.register(2, 1, PARIS);
    let mut first = directory.listing.next_snapshot(&directory.view, 1, &node(255)).unwrap();
    assert!(first.listed.iter().any(Entry::is_anchor));
    first.dropped = vec![pattern.key; MAX_VOLUNTEERS];
    assert!(alibi_base::codec::encode(&first).len() < alibi_replica::MAX_COMMAND);
    assert_eq!((0..4).map(|_| directory.publish()).last(), Some((count + 1, 1)));
}
