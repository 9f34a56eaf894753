use alibi_base::Identity;
use alibi_records::credential::Admission;
use alibi_records::roster::Roster;
use alibi_replica::Machine;
use rand::prelude::*;

use super::*;
use crate::calls::Feed;
use crate::state::tests::blank;
use crate::state::{Command, State};
use crate::{Listing, Order, View};

fn key(number: usize) -> PublicKey {
    PublicKey(Hash::of("key", &number).0)
}

fn member(number: usize, role: Role) -> Member {
    Member { key: key(number), name: format!("reporter-{number}"), role }
}

fn order(enrolled: Vec<Member>, removed: Vec<PublicKey>) -> Order {
    Order { id: rand::random(), turn: None, enrolled, removed }
}

fn reopened(state: &State) -> State {
    State::open(&(), Some(&state.save()), state.files.clone()).unwrap()
}

fn rows(state: &State) -> BTreeMap<PublicKey, Member> {
    state.reporters.table().members().map(|member| (member.key, member)).collect()
}

#[test]
fn neither_a_save_nor_a_followers_view_grows_with_the_reporters() {
    const ALL: usize = LARGEST_PAGE + FULL_PAGE;
    let (mut state, _folder) = blank();
    let invited = (0..ALL).map(|number| member(number, Role::Invitation)).collect();
    state.apply(Command::Order(order(invited, Vec::new()), Vec::new())).unwrap();
    let position = state.view.position;
    for number in 0..2 * FULL_PAGE + 3 {
        state.apply(Command::Join { invitation: key(number), client: key(ALL + number) }).unwrap();
        assert!(number > 100 || !state.has_news(position));
    }
    state.apply(Command::Order(order(Vec::new(), vec![key(ALL), key(ALL - 1)]), Vec::new())).unwrap();
    assert!(state.has_news(state.view.position - 1));
    assert!(state.save().len() < 2000 && codec::encode(&state.feed(0, true)).len() < 100);

    let again = reopened(&state);
    assert!(rows(&again) == rows(&state) && again.reporters.table().joinings() == state.reporters.table().joinings());
    assert_eq!((again.head(), again.member(&key(ALL))), (state.head(), None));
    let (reporters, invitations) = (2 * FULL_PAGE + 2, ALL - 2 * FULL_PAGE - 4);
    assert_eq!(again.reporters.table().headcount(), Headcount { reporters, invitations });
}

#[test]
fn replicas_that_were_upgraded_from_saves_of_different_moments_agree() {
    let [ana, bo, cy] = [1, 2, 3].map(|number| member(number, Role::Client));
    let upgraded = |members: &[&Member], logged: Option<Order>| {
        let ((new, _folder), mut roster) = (blank(), Roster::default());
        members.iter().for_each(|&member| roster.insert(member.clone()));
        let View { head, anchors, entries, .. } = View::default();
        let position = 2 - logged.iter().count() as u64;
        let save = codec::encode(&(1_u8, position, roster, head, anchors, entries, Listing::default(), true));
        let mut state = State::open(&(), Some(&save), new.files).unwrap();
        let more = order((10..10 + FULL_PAGE).map(|number| member(number, Role::Invitation)).collect(), vec![cy.key]);
        for command in logged.map(Command::ReleasedOrder).into_iter().chain([Command::Order(more, Vec::new())]) {
            state.apply(command).unwrap();
        }
        assert_eq!([&ana, &bo, &cy].map(|it| state.is_client(&it.key)), [true, false, false]);
        assert_eq!((state.reporters.book().sealed.len(), state.view.roster.members().count()), (1, 0));
        (state.reporters.book().clone(), state.view.revocations)
    };
    assert_eq!(upgraded(&[&ana, &bo, &cy], Some(order(Vec::new(), vec![bo.key]))), upgraded(&[&ana, &cy], None));
}

/// Every key keeps every credential that it could ever have been given, and shows them all after each step.
#[test]
fn whatever_is_ordered_or_lost_a_follower_admits_exactly_the_enrolled_reporters() {
    const KEYS: usize = 6;
    let signer = Identity::from_seed([1; 32]);
    for seed in 0..20 {
        let ((mut state, _folder), random) = (blank(), &mut StdRng::seed_from_u64(seed));
        let (mut view, mut held) = (View::default(), BTreeMap::new());
        for step in 0..200 {
            let roles = [Role::Client, Role::Client, Role::Invitation, Role::auditor(None), Role::Banned];
            let [one, other, third] = [(); 3].map(|()| random.random_range(0..KEYS));
            let enrolled = [one, other].map(|number| member(number, roles.choose(random).unwrap().clone()));
            let command = match random.random_range(0..20) {
                0 => Command::GoneBack(state.view.position + 1000),
                1 => Command::Confirm(order(Vec::new(), Vec::new())),
                2..10 => Command::Join { invitation: key(one), client: key(other) },
                kind => Command::Order(order(enrolled[..kind % 3].into(), vec![key(third)]), Vec::new()),
            };
            state.apply(command).unwrap();
            if random.random_ratio(1, 10) {
                state = reopened(&state);
            }
            match state.feed(view.position, true) {
                Feed::Events(events) => events.iter().for_each(|event| view.apply(event)),
                Feed::Whole(whole) => view = *whole,
            }
            assert!(view.roster.members().all(|it| !it.role.is_reporter() && !rows(&state).contains_key(&it.key)));
            for key in (0..KEYS).map(key) {
                let era = state.view.revocations.era();
                if state.is_client(&key) {
                    held.entry((key, era)).or_insert_with(|| Admission::issue(&key, era, &signer));
                }
                let holds = held.range((key, 0)..=(key, era)).any(|(_, hers)| view.revocations.covers(hers));
                assert_eq!(holds && !view.revocations.has(&key), state.is_client(&key), "seed {seed}, step {step}");
            }
        }
    }
}

#[test]
fn a_search_finds_a_reporter_who_joins_during_it() {
    let [laptop, invitation, client] = [100, 200, 10].map(|first| PublicKey([first; 32]));
    let hers = [(laptop, Role::Client), (invitation, Role::Invitation)];
    let hers = hers.map(|(key, role)| Member { key, name: "ana".into(), role });
    let ((mut state, _folder), mut parts) = (blank(), 0);
    state.apply(Command::Order(order(hers.into(), Vec::new()), Vec::new())).unwrap();
    let lend = |read: &mut dyn FnMut(&Table)| {
        parts += 1;
        if parts == 128 {
            state.apply(Command::Join { invitation, client })?;
        }
        read(state.reporters.table());
        io::Result::Ok(())
    };
    let found = Table::search(lend, |_, name| name == "ana").unwrap();
    assert_eq!(Vec::from_iter(found.iter().map(|member| member.key)), [client, laptop]);
}
