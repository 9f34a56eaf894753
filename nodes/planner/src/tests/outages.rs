//! What a client is told to waive while an anchor is down.

use alibi_protocol::advice::{Purpose, Refusal};
use alibi_records::roster::{Member, Role, Roster};

use super::*;

const NAIROBI: (f64, f64) = (-1.29, 36.82);

#[test]
fn nothing_is_to_be_waived_while_an_enrolled_bureau_that_could_prove_is_down() {
    let places = (0..12).map(|number| volunteer(number, [MADRID, PARIS, NAIROBI][number as usize % 3]));
    let [paris, nairobi] = [endpoint(100, "paris", PARIS), endpoint(ENDPOINT, "nairobi", NAIROBI)];
    let mut map = map_of(&Vec::from_iter(places.chain([nairobi, landmark(200, MADRID)])));
    let refusal = |map: &Map, never: &[&str]| -> Refusal {
        let request = Request::new(goal(MADRID, never, false));
        let request = Request { purpose: Purpose::SendAnyway, any_bureau: true, may_scout: false, ..request };
        match Planning::new(Settings::default()).answer(map, &request, &mut StdRng::seed_from_u64(1)) {
            Answer::Refused(refusal) => refusal,
            other => panic!("{other:?}"),
        }
    };
    let waiver = |refusal: Refusal| refusal.waiver.map(|it| it.to_string());
    assert_eq!(waiver(refusal(&map, &["EG"])).unwrap(), "EG");

    let (mut roster, role) = (Roster::default(), Role::Endpoint { surveyed: paris.disc(), steady: true });
    roster.insert(Member { key: paris.key, name: "paris".into(), role });
    map.enrol(&roster);
    assert!(refusal(&map, &["EG"]).is_for_outage());
    // What even that bureau could not prove is waived all the same, and no more.
    assert_eq!(waiver(refusal(&map, &["PT"])).unwrap(), "PT");
    assert_eq!(waiver(refusal(&map, &["EG", "PT"])).unwrap(), "PT");

    map.enrol(&Roster::default());
    assert_eq!(waiver(refusal(&map, &["EG"])).unwrap(), "EG");
}
