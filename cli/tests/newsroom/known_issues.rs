//! Open bugs of items. Each test is expected to fail, at its last assertion.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use alibi_base::{Identity, codec, wire};
use alibi_protocol::mail::ItemId;
use alibi_protocol::service::MAX_BODY_BYTES;
use alibi_records::masthead::Masthead;
use alibi_records::roster::{Member, Role, Roster};

use crate::common::{FAR, eventually, own_ip, preload};
use crate::losses::add_endpoint;
use crate::waiving::BESIDE_BELGIUM;
use crate::{Newsroom, STORY};

/// An endpoint passes on a story's keys only if they fit in one message. Each editor has two.
#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_the_keys_of_three_hundred_editors_reach_a_reporter() {
    let [operator, directory, ana] = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
    let mut roster = Roster::default();
    for number in 0..600 {
        let key = Identity::from_seed(rand::random()).public();
        roster.insert(Member::editor(key, format!("Editor Number {number}"), None, &operator));
    }
    let asker = Member { key: ana.public(), name: "ana".into(), role: Role::Client };
    let masthead = Masthead::of(&roster, STORY.into(), asker, [0; 16]).unwrap();
    assert!(wire::write(&masthead.sign(&directory)).len() <= MAX_BODY_BYTES, "a known issue");
}

/// Stands before an inbox, and never passes on an ask that has these bytes. Tells of each such ask.
fn hang_at(listener: TcpListener, inbox: String, bytes: Vec<u8>, hung: mpsc::Sender<TcpStream>) {
    for mut near in listener.incoming().flatten() {
        let Ok(mut far) = TcpStream::connect(&inbox) else { continue };
        let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
        thread::spawn(move || io::copy(&mut from, &mut to).and_then(|_| to.shutdown(Shutdown::Write)));
        let (bytes, hung) = (bytes.clone(), hung.clone());
        thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let length @ 1.. = near.read(&mut buffer)? {
                if buffer[..length].windows(bytes.len()).any(|it| it == bytes) {
                    return hung.send(far).map_err(io::Error::other);
                }
                far.write_all(&buffer[..length])?;
            }
            far.shutdown(Shutdown::Write)
        });
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_inbox_that_hangs_holds_up_no_item_of_another_bureau() {
    let mut room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    let (inbox, front) = (format!("{}:7801", own_ip()), TcpListener::bind((own_ip(), 7801)).unwrap());
    let service = format!("services.inbox.address = '{}'", front.local_addr().unwrap());
    room.network.spawn("lyon", &["inbox", "--folder", "lyon", "--listen", &inbox]);
    let (id, (hangs, hung)) = (codec::encode(&item.parse::<ItemId>().unwrap()), mpsc::channel());
    thread::spawn(move || hang_at(front, inbox, id, hangs));
    add_endpoint(&mut room.network, "lyon", &service);

    room.network.spawn("fetch", &["desk", "fetch", "--home", "edna", "--out", "items"]);
    let (_held, began) = (eventually("Lyon is told that it was fetched", || hung.try_recv()), Instant::now());
    while !room.network.log_of("fetch").contains("from ana") {
        assert!(began.elapsed() < Duration::from_secs(20), "a known issue");
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
#[should_panic(expected = "a known issue")]
fn known_issue_an_item_goes_anyway_from_a_disk_with_no_hard_links() {
    let mut room = Newsroom::at(BESIDE_BELGIUM, "");
    let library = preload(&room.path(""), "newsroom/no_links.c").display().to_string();
    room.network.environment = Box::new(move |_| vec![("LD_PRELOAD", library.clone())]);
    let line = format!("post --home ana --story {STORY} --never BE,{FAR} --anyway --message news");
    room.network.spawn("post", &Vec::from_iter(line.split(' ')));
    let said = eventually("it is stored, or says why it waits", || match room.network.log_of("post") {
        said if said.contains("Stored") || said.contains("not permitted") => Ok(said),
        said => Err(said),
    });
    assert!(said.contains("Stored"), "a known issue: {said}");
}
