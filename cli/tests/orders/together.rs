//! Pairs of orders at once, from one folder and from two copies of it.

use std::{fs, thread};

use alibi_directory::{Admin, Order};
use alibi_records::roster::{Member, Role};

use crate::FOLDER;
use crate::common::{Network, PLACE};

impl Network {
    /// Returns the name of a second copy of the operator's folder.
    pub fn copy_folder(&self) -> &'static str {
        self.copy_folder_to("copy");
        "copy"
    }

    /// Starts both together, the second with that folder, and returns which exited 0 and found something to do.
    fn together(&self, one: &str, other: &str, home: &str) -> [bool; 2] {
        let commands = [one.to_owned(), format!("{other} --home {home}")];
        let ran = thread::scope(|scope| {
            commands.each_ref().map(|command| scope.spawn(|| self.say(command))).map(|it| it.join().unwrap())
        });
        assert!(ran.iter().any(|ran| ran.code == Some(0)), "{commands:?}: {ran:?}");
        ran.map(|ran| ran.code == Some(0) && !ran.out.contains("Already revoked"))
    }
}

/// Whether `end` is what the orders that exited 0 leave, in one order or the other, if each other is refused in its turn.
fn is_serial<S: Clone + PartialEq>(start: &S, orders: [Model<S>; 2], ok: [bool; 2], end: &S) -> bool {
    [[0, 1], [1, 0]].into_iter().any(|turns| {
        let step = |state: S, turn: usize| match orders[turn].1(&state) {
            after if after.is_some() == ok[turn] => Some(after.unwrap_or(state)),
            _ => None,
        };
        turns.into_iter().try_fold(start.clone(), step).as_ref() == Some(end)
    })
}

/// A command, in which NAME stands for its subject, and what it makes of that, unless it is refused.
type Model<S> = (&'static str, fn(&S) -> Option<S>);

/// Runs each pair of `orders` on a subject of its own, which `prepare` puts into the state `start`.
fn each_pair<S: Clone + PartialEq + std::fmt::Debug>(
    network: &Network,
    (kind, start): (&str, S),
    orders: &[Model<S>],
    prepare: impl Fn(&str, u16),
    look: impl Fn(&str) -> S,
) {
    let pairs = orders.iter().enumerate().flat_map(|(n, one)| orders[n..].iter().map(move |other| (one, other)));
    for (number, ((one, other), home)) in (0..).zip(pairs.flat_map(|pair| [(pair, FOLDER), (pair, "copy")])) {
        let name = format!("{kind}-{number}");
        prepare(&name, number);
        let ok = network.together(&one.0.replace("NAME", &name), &other.0.replace("NAME", &name), home);
        let end = look(&name);
        assert!(is_serial(&start, [*one, *other], ok, &end), "{}, {} in {home}: {ok:?}, {end:?}", one.0, other.0);
    }
}

#[test]
fn each_pair_of_orders_about_a_member_ends_as_if_one_came_first() {
    let network = Network::start();
    network.copy_folder();
    let editors: [Model<Option<char>>; 3] = [
        ("admin revoke NAME", |story| story.map(|_| None)),
        ("admin stories NAME --story b", |story| story.map(|_| Some('b'))),
        ("admin stories NAME --story c", |story| story.map(|_| Some('c'))),
    ];
    let add = |name: &str, _| drop(network.say(&format!("admin add-editor {name} --story a --out {name}")).ok());
    each_pair(&network, ("editor", Some('a')), &editors, add, |name| network.called(name).pop()?.pop());

    // Whether it is steady, and whether its disc is wide.
    let landmarks: [Model<Option<(bool, bool)>>; 3] = [
        ("admin revoke NAME", |it| it.map(|_| None)),
        ("admin resurvey NAME 48.8566,2.3522 --steady true", |it| it.map(|(_, wide)| Some((true, wide)))),
        ("admin resurvey NAME 48.8566,2.3522 --radius-m 5000", |it| it.map(|(steady, _)| Some((steady, true)))),
    ];
    let add = |name: &str, number| drop(network.say(&network.landmark(name, 7310 + number)).ok());
    each_pair(&network, ("mast", Some((false, false))), &landmarks, add, |name| {
        let steady = network.called(name).pop()?.contains("steady");
        Some((steady, network.say(&format!("admin resurvey {name} {PLACE}")).ok().contains("5000 m")))
    });
}

#[test]
fn each_pair_of_orders_about_a_hold_ends_as_if_one_came_first() {
    let mut network = Network::start();
    let told = network.say(&network.shard(7110)).ok();
    network.start_listed(&told);
    network.copy_folder();
    let look = |name: &str| {
        let story = |home| {
            let shown = network.say(&format!("retention show --home {home}")).ok();
            shown.lines().find(|line| line.contains(&format!("{name:?}")))?.chars().nth_back(1)
        };
        assert_eq!(story(FOLDER), story("copy"));
        story(FOLDER)
    };
    let [a, b, release, prune]: [Model<Option<char>>; 4] = [
        ("retention hold NAME --story a --unseen", |story| story.is_none_or(|it| it == 'a').then_some(Some('a'))),
        ("retention hold NAME --story b --unseen", |story| story.is_none_or(|it| it == 'b').then_some(Some('b'))),
        ("retention release NAME", |story| story.map(|_| None)),
        ("retention prune --keep-days 365", |story| Some(*story)),
    ];
    each_pair(&network, ("new", None), &[a, b], |_, _| (), look);
    let hold = |name: &str, _| drop(network.say(&a.0.replace("NAME", name)).ok());
    each_pair(&network, ("held", Some('a')), &[a, prune], hold, look);
    for (number, other) in [a, b, prune, prune, prune, prune].into_iter().enumerate() {
        let name = format!("released-{number}");
        hold(&name, 0);
        let ok = network.together(&release.0.replace("NAME", &name), &other.0.replace("NAME", &name), "copy");
        assert!(is_serial(&Some('a'), [release, other], ok, &look(&name)), "{}: {ok:?}", other.0);
    }
}

#[test]
fn shards_and_replicas_that_are_added_together_each_get_a_place() {
    let network = Network::start();
    for (port, home) in [(7110, network.copy_folder()), (7120, FOLDER)] {
        assert_eq!(network.together(&network.shard(port), &network.shard(port + 1), home), [true; 2]);
    }
    let members = network.say("admin members").ok();
    assert_eq!([1, 2, 3, 4].map(|shard| members.matches(&format!("replica of log-{shard}")).count()), [1; 4]);
    let same = network.shard(7130);
    assert_ne!(network.together(&same, &same, "copy"), [true; 2]);

    let (before, beside) = (network.keys(), network.address(7000));
    let add = |port| format!("admin add-replica {beside} --new {} --wait-s 0", network.address(port));
    thread::scope(|scope| {
        for command in [add(7010), add(7020)] {
            scope.spawn(|| network.say(&{ command }).fails(1, "has not caught up"));
        }
        network.say("admin change-keys").ok();
    });
    assert_eq!(
        (network.keys().directory.len(), network.keys().operator_keys.len()),
        (5, before.operator_keys.len() + 1)
    );
}

#[test]
fn a_replica_that_is_removed_while_a_command_waits_for_it_stays_out() {
    let mut network = Network::start();
    let (beside, new) = (network.address(7000), network.address(7010));
    network.spawn("adding", &["admin", "add-replica", &beside, "--new", &new]);
    crate::common::eventually("it waits", || network.say("status").out.find(&new).ok_or(()));
    network.say(&format!("admin remove-replica {new}")).ok();
    crate::common::eventually("it gives up", || network.log_of("adding").find("has removed").ok_or(()));
    assert!(!network.await_status("directory").contains(&new));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_comes_late_or_after_a_joining_does_nothing() {
    let network = Network::start();
    let (keys, identity) = (network.keys(), alibi_base::Home::new(network.path(FOLDER)).identity().unwrap());
    let admin = Admin::new(&alibi_rpc::Node::caller(&identity, keys.directory[0].address).unwrap(), &keys);
    let order = async |enrolled, removed| Order {
        id: rand::random(),
        turn: Some(admin.ledger().await.unwrap().0.turn),
        enrolled,
        removed,
    };
    network.add_editor("eve");
    let eve = vec![Member { key: network.key_in("eve"), name: "eve".into(), role: Role::auditor(None) }];
    let (repeated, delayed) = (order(eve.clone(), Vec::new()).await, order(eve, Vec::new()).await);
    assert!(admin.order(&repeated).await.unwrap());
    network.say("admin revoke eve").ok();
    assert_eq!([admin.order(&repeated).await, admin.order(&delayed).await], [Ok(true), Ok(false)]);
    assert_eq!(network.called("eve"), [""; 0]);

    let invitation = network.invite("ana");
    let revocation = order(Vec::new(), vec![network.called("ana")[0][..64].parse().unwrap()]).await;
    network.run(&["join", &invitation, "--home", "ana"]).ok();
    assert!(!admin.order(&revocation).await.unwrap());
}

#[test]
fn no_order_needs_a_tidy_folder_or_a_listed_relay() {
    let network = Network::start();
    network.join("ana");
    network.prove("ana", "harbour", "hello");
    ["hosts/packed.tgz", &format!("hosts/{}/notes", network.ip)]
        .iter()
        .for_each(|name| fs::write(network.path(FOLDER).join(name), "").unwrap());
    network.say(&format!("admin resurvey tower {PLACE}")).ok();
    network.say("admin change-keys").ok();
    let (old, member) = (network.address(7100), network.address(7101));
    network.say(&format!("admin replace-replica {old} --new {member}")).fails(2, "already");
    network.say(&format!("admin add-replica {old} --new {member} --wait-s {}", u64::MAX)).fails(2, "--wait-s");

    // A banned relay is not listed, and nor is one that is down.
    let ban = format!("admin ban {:.12}", network.key_in("volunteer-0"));
    network.say(&ban).ok();
    network.await_status("5 volunteer relays");
    network.say(&ban).ok();
}

#[test]
fn a_copy_of_the_folder_that_missed_a_change_of_keys_hands_out_none_and_revokes_nobody() {
    let network = Network::start();
    let (copy, landmark) = (network.copy_folder(), network.landmark("far", 7310));
    network.say("admin change-keys").ok();
    for command in ["admin add-editor eve --all-stories --out eve", "admin invite ana", &landmark, "admin change-keys"]
    {
        network.say(&format!("{command} --home {copy}")).fails(2, "another copy of this folder has changed the keys");
    }
    let (listed, [old, new]) = (network.path(copy).join("network.toml"), [7004, 7014].map(|it| network.address(it)));
    let before = std::fs::read(&listed).unwrap();
    for command in ["add-replica", "replace-replica"] {
        let ran = network.say(&format!("admin {command} {old} --new {new} --wait-s 0 --home {copy}"));
        ran.fails(2, "another copy of this folder has changed the keys");
    }
    network.say(&format!("admin remove-replica {old} --home {copy}")).fails(2, "has changed the keys");
    assert_eq!(std::fs::read(&listed).unwrap(), before);
    network.say(&format!("admin revoke tower --home {copy}")).fails(2, "has changed the keys");

    let [keys, public] = ["keys", "network.toml"].map(|name| network.path(FOLDER).join(name));
    let copied = std::process::Command::new("cp").arg("-r").args([keys, public, network.path(copy)]).status();
    assert!(copied.unwrap().success());
    network.say(&format!("admin add-editor eve --all-stories --out eve --home {copy}")).ok();
    assert!(alibi_records::Network::of(&alibi_base::Home::new(network.path("eve"))).unwrap() == network.keys());
}
