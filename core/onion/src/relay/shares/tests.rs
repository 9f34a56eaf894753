use std::net::Ipv4Addr;

use super::*;
use crate::relay::Limits;

const HONEST: u32 = 1;
const STRANGER: u32 = 2;

fn source(number: u32) -> Source {
    SocketAddr::from((Ipv4Addr::from_bits(number), 1)).into()
}

fn at(seconds: u64) -> Stamp {
    Stamp::default() + Duration::from_secs(seconds)
}

/// A full table of the real size, at second 100.
struct Table {
    now: Stamp,
    tenants: HashMap<LinkId, Tenant>,
    shares: Shares,
}

impl Table {
    /// The honest source has so many live circuits, last heard at that second. `rest` gives each other's source, and
    /// whether it is live. Those were heard at second 97.
    fn new(honest: u32, heard_s: u64, rest: impl Fn(u32) -> (u32, bool)) -> Self {
        let size = Limits::default().circuits;
        let tenant = |number: u32| {
            let ((from, is_live), heard_s) =
                if number < honest { ((HONEST, true), heard_s) } else { (rest(number), 97) };
            let id = LinkId(number.into());
            (id, Tenant { id, source: source(from), is_live, heard: at(heard_s) })
        };
        Self { now: at(100), tenants: (0..size as u32).map(tenant).collect(), shares: Shares::new(size) }
    }

    /// Whether a create gets in. They come 1 ms apart, and each stays unconfirmed.
    fn admits(&mut self, from: u32) -> bool {
        self.now = self.now + Duration::from_millis(1);
        self.shares.count(self.now, self.tenants.values().copied());
        let Some(id) = self.shares.yielding(self.now, source(from), |id| self.tenants.get(&id).copied()) else {
            return false;
        };
        let old = self.tenants.insert(id, Tenant { id, source: source(from), is_live: false, heard: self.now });
        self.shares.ended(old.unwrap());
        true
    }

    fn honest(&self) -> usize {
        self.tenants.values().filter(|it| it.is_live && it.source == source(HONEST)).count()
    }
}

#[test]
fn a_hoard_gives_way_to_everyone_else_and_never_grows() {
    for is_live in [true, false] {
        let mut table = Table::new(300, 10, |_| (STRANGER, is_live));
        assert!(!table.admits(STRANGER));
        assert!((0..1000).all(|number| table.admits(10 + number) && table.admits(HONEST)));
        assert_eq!(table.honest(), 300);
    }
}

#[test]
fn creates_forged_in_a_sources_name_or_in_many_end_none_of_its_live_circuits() {
    let mut table = Table::new(300, 10, |_| (HONEST, false));
    assert!((0..1000).all(|number| table.admits(10 + number)) && table.honest() == 300);
    let mut table = Table::new(300, 10, |number| (number, false));
    table.now = at(102);
    assert!((0..1000).all(|number| table.admits(1 << 20 | number)) && table.honest() == 300);
}

#[test]
fn a_busy_neighbour_outlasts_idle_circuits_that_came_through_many_others() {
    let mut table = Table::new(500, 100, |number| (10 + number % 200, true));
    assert!((0..200).all(|number| table.admits(1000 + number)));
    assert_eq!(table.honest(), 500);
}

#[test]
fn a_source_keeps_its_share_however_long_it_is_silent() {
    let mut table = Table::new(40, 0, |number| (10 + number / 16, true));
    assert_eq!((0..1000).filter(|number| table.admits(1 << 20 | number)).count(), 24);
    assert_eq!(table.honest(), 16);
}

#[test]
fn an_ipv6_site_is_one_source() {
    let of = |address: &str| Source::from(address.parse::<SocketAddr>().unwrap());
    assert!(
        of("[2001:db8:1:2::3]:4") == of("[2001:db8:1:ffff::]:5") && of("[2001:db8:1::]:4") != of("[2001:db8:2::]:4")
    );
    assert!(
        of("[::ffff:192.0.2.1]:1") == of("192.0.2.1:2") && of("[::ffff:192.0.2.1]:1") != of("[::ffff:192.0.2.2]:1")
    );
}

/// A middle sees only the relay before it, and must not learn more.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_a_stranger_who_comes_through_1250_relays_cannot_fill_another() {
    assert!(Table::new(0, 0, |number| (10 + number / 16, true)).admits(HONEST), "a known issue");
}
