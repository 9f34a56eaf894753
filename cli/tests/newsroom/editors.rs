//! Editors who come and go.

use std::fs::File;
use std::path::Path;

use alibi_base::Home;
use alibi_directory::Admin;
use alibi_parcel::Parcel;
use alibi_records::roster::{Member, Role};

use crate::{Newsroom, STORY};

fn opens(room: &Newsroom, editor: &str, parcel: &Path) -> bool {
    Parcel::open(File::open(parcel).unwrap(), &Home::new(room.path(editor)).identity().unwrap()).is_ok()
}

#[test]
fn a_revoked_editor_gets_nothing_new_and_what_she_never_fetched_goes_to_her_successor() {
    let room = Newsroom::start();
    let unfetched = room.seal("--message first");
    room.tend_outbox();
    let sealed_before = room.seal("--message second");
    room.run("admin revoke edna").ok();
    room.run("desk fetch --home edna --out edna-items").fails(1, "");
    let has_trouble = |words: &'static str| {
        move |told: &serde_json::Value| {
            (0..2).all(|item| told["items"][item]["state"]["trouble"].to_string().contains(words))
        }
    };
    room.until("outbox --home ana", has_trouble("has no editor"));

    // Release 0.6.0 enrolled her.
    room.add_editor("nina", STORY);
    let (operator, key) =
        (Home::new(room.path("alibi-network")), Home::new(room.path("nina")).identity().unwrap().public());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let network = alibi_records::Network::of(&operator).unwrap();
        let node = alibi_rpc::Node::caller(&operator.identity().unwrap(), network.directory[0].address).unwrap();
        let nina = Member { key, name: "nina".into(), role: Role::auditor(Some(vec![STORY.into()])) };
        Admin::new(&node, &network).enrol(vec![nina]).await.unwrap();
    });
    room.until("outbox --home ana", has_trouble("sign-editors"));
    room.run_until("status", |ran| ran.out.contains("sign-editors"));
    assert!(room.run("admin sign-editors").ok().contains("nina: editor of harbour"));

    room.tend_outbox();
    assert_eq!(room.fetch_all("nina"), [&*unfetched, &sealed_before]);
    let [parcel, ..] = room.copies(&format!("item-{sealed_before}"));
    assert!(opens(&room, "nina", &parcel) && !opens(&room, "edna", &parcel) && !opens(&room, "ana", &parcel));
    assert_eq!(room.tend_outbox(), [""; 0]);
}

#[test]
fn an_editor_who_loses_a_story_while_she_writes_a_reply_cannot_store_it() {
    let room = Newsroom::start();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    let pipe = room.path("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, 0o600.into()).unwrap();
    std::thread::scope(|scope| {
        let mut reply = room.network.command(&["desk", "reply", "--home", "edna", &item, "see", "pipe"]);
        let replying = scope.spawn(move || crate::Ran::from(reply.output().unwrap()));
        // It opens once her command has checked her stories, and has begun to read.
        let mut file = File::create(&pipe).unwrap();
        room.run("admin stories edna --story sport").ok();
        std::io::Write::write_all(&mut file, b"Who is your source?").unwrap();
        drop(file);
        replying.join().unwrap().fails(1, "does not have that story");
    });
}
