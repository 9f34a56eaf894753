//! Items and replies in a network of two bureaus.

use std::fs;

use crate::Newsroom;
use crate::common::own_ip;
use crate::losses::add_endpoint;

/// A country that only a [wide](with_wide_lyon) bureau touches.
pub const BESIDE_LYON: &str = "US";

pub fn with_lyon() -> Newsroom {
    with_lyon_as("")
}

pub fn with_wide_lyon() -> Newsroom {
    with_lyon_as("radius_m = 6_000_000")
}

fn with_lyon_as(site: &str) -> Newsroom {
    let (mut room, inbox) = (Newsroom::start(), format!("{}:7801", own_ip()));
    room.network.spawn("lyon", &["inbox", "--folder", "lyon", "--listen", &inbox]);
    add_endpoint(&mut room.network, "lyon", &format!("{site}\nservices.inbox.address = {inbox:?}"));
    room
}

#[test]
fn an_item_and_a_reply_outlive_their_bureau() {
    let mut room = with_lyon();
    let answered = room.seal("--message news --bureau lyon");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&answered, "before");
    let unfetched = room.seal("--message more --bureau lyon");
    assert_eq!(room.tend_outbox(), [&*unfetched]);
    let only_lyon = fs::read(room.path("ana/mailbox/bureaus.toml")).unwrap();
    room.run("admin revoke lyon").ok();
    room.network.kill("endpoint-7401");

    room.until("outbox --home ana", |told| told["items"][0]["state"]["bureau"] == "paris");
    assert_eq!(room.fetch_all("edna"), [&*answered, &unfetched]);
    room.reply(&answered, "after");
    assert_eq!(room.replies(), ["before", "after"]);

    // Had she posted only there, the others would still have to answer.
    fs::write(room.path("ana/mailbox/bureaus.toml"), only_lyon).unwrap();
    room.run("settings --home ana --bureau any").ok();
    room.network.kill("inbox");
    room.run("replies --home ana").fails(1, "");
}

fn give_up_inbox(room: &mut Newsroom, endpoint: &str) {
    let path = room.network.home_of(endpoint).join("node.toml");
    let mut settings: toml::Table = alibi_base::files::read_toml(&path).unwrap();
    let services = settings["services"].as_table_mut().unwrap();
    services.remove("inbox").unwrap();
    services
        .insert("wiki".into(), toml::Table::from_iter([("address".into(), room.network.address(7809).into())]).into());
    alibi_base::files::write_toml(&path, &settings).unwrap();
    room.network.kill(endpoint);
    room.network.start_node(endpoint);
}

#[test]
fn an_item_and_a_reply_outlive_their_bureaus_inbox() {
    let mut room = with_lyon();
    let answered = room.seal("--message news --bureau lyon");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&answered, "before");
    let unfetched = room.seal("--message more --bureau lyon");
    assert_eq!(room.tend_outbox(), [&*unfetched]);
    room.succeed("outbox --home ana --bureau any");
    give_up_inbox(&mut room, "endpoint-7401");

    room.fetch("edna");
    assert!(room.shows("site", b"file-reply-"), "the reply is at no bureau");
    room.until("outbox --home ana", |told| told["items"][0]["state"]["bureau"] == "paris");
    assert_eq!(room.fetch_all("edna"), [&*answered, &unfetched]);
    room.reply(&answered, "after");
    let told = room.succeed("replies --home ana");
    assert_eq!([0, 1].map(|it| &told["replies"][it]["reply"]["message"]), ["before", "after"]);

    give_up_inbox(&mut room, "endpoint-7400");
    assert!(room.fetch("edna")["stranded_replies"].to_string().contains("no bureau has an inbox"));
    room.run("replies --home ana").fails(1, "");
}

#[test]
fn replies_are_found_at_a_bureau_that_her_home_does_not_know_of() {
    let mut room = with_lyon();
    room.seal("--message news");
    room.tend_outbox();
    let list = room.path("ana/mailbox/bureaus.toml");
    let (copy, item) = (fs::read(&list).unwrap(), room.seal("--message more --bureau lyon"));
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&item, "thanks");
    fs::write(&list, &copy).unwrap();
    assert_eq!(room.replies(), ["thanks"]);

    // One that was left elsewhere also comes to the item's bureau.
    room.reply(&item, "again --bureau paris");
    room.fetch_all("edna");
    assert_eq!(room.succeed("replies --home ana --bureau lyon")["replies"][1]["reply"]["message"], "again");
    room.network.kill("inbox");
    fs::remove_dir_all(room.path("site")).unwrap();
    room.start_inbox();
    room.fetch_all("edna");
    assert!(room.shows("site", b"file-reply-"), "it is not stored again where it was confirmed");

    // A bureau that has nothing new for her has no part in her story's audit.
    fs::write(&list, &copy).unwrap();
    room.until("replies --home ana --story asking", |told| told["bureaus_asked"][1] == "lyon");
    room.add_editor("nina", "asking");
    room.run_until("audit --home nina --story asking --export asking.jsonl", |_| room.path("asking.jsonl").exists());
    let receipts = fs::read_to_string(room.path("asking.jsonl")).unwrap();
    assert!(receipts.contains("\"paris\"") && !receipts.contains("\"lyon\""));

    room.tend_outbox();
    fs::write(list, copy).unwrap();
    room.network.kill("endpoint-7401");
    fs::remove_file(room.path("ana/found.toml")).ok();
    let waiting = room.seal("--message later");
    room.run_until("replies --home ana --via-landmark", |ran| {
        assert_ne!(ran.code, Some(0), "her home cannot know that lyon has no reply: {ran:?}");
        ran.err.contains("cannot ask the bureau lyon: relays answer but the bureau does not")
            && room.shows("site", format!("file-item-{waiting}").as_bytes())
    });
    room.succeed("replies --home ana --bureau paris");
    assert!(!room.path("ana/found.toml").exists(), "a landmark has seen her address");
}

#[test]
fn a_reply_from_a_bureau_that_she_never_posted_to_is_in_her_storys_audit() {
    let room = with_lyon();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&item, "thanks --bureau lyon");
    room.until("replies --home ana --story asking", |told| told["replies"][0]["reply"]["message"] == "thanks");
    room.add_editor("nina", "asking");
    let names_lyon = || fs::read_to_string(room.path("asking.jsonl")).is_ok_and(|it| it.contains("\"lyon\""));
    room.run_until("audit --home nina --story asking --export asking.jsonl", |_| names_lyon());
}

fn tell_her_of_apia(room: &Newsroom) {
    let path = room.path("ana/contacts.toml");
    let mut contacts: toml::Table = alibi_base::files::read_toml(&path).unwrap();
    let mut apia: alibi_protocol::Bureau = contacts["bureaus"][0].clone().try_into().unwrap();
    (apia.name, apia.place.centre) = ("apia".into(), "-13.83,-171.76".parse().unwrap());
    apia.peer.key = alibi_base::Identity::generate().public();
    contacts["bureaus"].as_array_mut().unwrap().push(toml::Value::try_from(apia).unwrap());
    alibi_base::files::write_toml(&path, &contacts).unwrap();
}

fn add_apia(room: &Newsroom) {
    let site =
        format!("steady = true\nname = 'apia'\naddress = {:?}\nplace = '-13.83,-171.76'", room.network.address(7401));
    fs::write(room.path("more.toml"), format!("[[endpoint]]\n{site}\nservices.inbox.address = {:?}", room.inbox))
        .unwrap();
    room.run("admin add more.toml").ok();
}

#[test]
fn no_bureau_in_a_forbidden_country_is_called_for_replies() {
    let room = Newsroom::start();
    add_apia(&room);
    // It does not run, so a call would show as a failure.
    assert_eq!(room.succeed("replies --home ana")["passed_over"], serde_json::json!([]));
}

#[test]
fn a_reply_to_an_item_whose_bureau_has_left_is_confirmed_only_once_all_the_others_have_it() {
    let (mut room, inbox) = (with_lyon(), format!("{}:7803", own_ip()));
    room.network.spawn("nice", &["inbox", "--folder", "nice", "--listen", &inbox]);
    add_endpoint(&mut room.network, "nice", &format!("services.inbox.address = {inbox:?}"));
    let item = room.seal("--message news --bureau lyon");
    room.tend_outbox();
    room.fetch_all("edna");
    room.run("admin revoke lyon").ok();
    room.reply(&item, "thanks");
    assert!(["nice", "site"].iter().all(|stores| room.shows(stores, b"file-reply-")));
}

#[test]
fn a_bureau_that_she_has_posted_to_and_now_forbids_is_named_and_not_called() {
    let room = Newsroom::start();
    room.seal("--message news");
    room.tend_outbox();
    let list = room.path("ana/mailbox/bureaus.toml");
    fs::write(&list, fs::read_to_string(&list).unwrap().replace("paris", "apia")).unwrap();
    tell_her_of_apia(&room);
    add_apia(&room);
    let told = room.succeed("replies --home ana");
    assert!(told["passed_over"][0].to_string().contains("apia is in a region that you forbid"), "{told}");
}

#[test]
fn a_sender_who_forbids_her_saved_bureau_learns_of_a_disowning_at_another() {
    let room = with_lyon();
    let item = room.seal("--message news");
    room.tend_outbox();
    room.fetch_all("edna");
    assert_eq!(room.tend_outbox(), [""; 0]);
    room.succeed("send note --home ana");
    tell_her_of_apia(&room);
    for change in ["--never NZ", "--bureau apia", "--never WS"] {
        room.run(&format!("settings --home ana {change}")).ok();
    }
    room.run("admin disown paris --from 2020-01-01").ok();
    room.until("outbox --home ana", |told| crate::ids(&told["fallen"]) == [&*item]);
}

#[test]
fn an_item_that_meets_a_dead_inbox_goes_to_another_bureau() {
    let mut room = with_lyon();
    // Only a bureau that she knows of can be tried.
    room.succeed("send note --home ana --bureau lyon");
    let is_lyon_best = room.succeed("send note --home ana --bureau any")["bureau"] == "lyon";
    room.network.kill(if is_lyon_best { "lyon" } else { "inbox" });
    let item = room.seal("--message news --bureau any");
    room.network.spawn("outbox", &["outbox", "--home", "ana", "--watch"]);
    let (stores, name) = (if is_lyon_best { "site" } else { "lyon" }, format!("file-item-{item}"));
    crate::eventually("the other bureau has it", || room.shows(stores, name.as_bytes()).then_some(()).ok_or(()));
}

#[test]
fn an_item_leaves_the_bureau_that_it_began_at_if_that_refuses_it() {
    let mut room = with_lyon();
    room.succeed("send note --home ana --bureau lyon");
    room.network.kill("lyon");
    let entry = room.path(&format!("ana/outbox/{}/entry.toml", room.seal("--message news --bureau lyon")));
    room.network.spawn("outbox", &["outbox", "--home", "ana", "--watch"]);
    crate::eventually("it has begun", || fs::read_to_string(&entry).unwrap().find("begun_at").ok_or(()));
    room.network.kill("outbox");
    give_up_inbox(&mut room, "endpoint-7401");
    room.until("outbox --home ana --bureau any", |told| told["items"][0]["state"]["bureau"] == "paris");
}

#[test]
fn a_reply_follows_an_item_that_she_has_moved_to_another_bureau() {
    let room = with_lyon();
    let at_paris = || {
        let told = room.succeed("replies --home ana --bureau paris");
        Vec::from_iter(told["replies"].as_array().unwrap().iter().map(|it| it["reply"]["message"].to_string()))
    };
    let item = room.seal("--message news --bureau lyon");
    room.tend_outbox();
    room.fetch_all("edna");
    room.reply(&item, "before");
    room.run_until("outbox --home ana --bureau paris", |ran| ran.code == Some(0));
    // A stall can leave the word of its delivery to her next command.
    room.succeed("send note --home ana");
    room.fetch_all("edna");
    room.reply(&item, "after");
    assert_eq!(at_paris(), ["\"before\"", "\"after\""]);

    // Release 0.7.0 reads a reply's address only if that names a bureau.
    for reply in fs::read_dir(room.path("edna/data/desk/replies")).unwrap().flatten().filter(|it| it.path().is_dir()) {
        let address: serde_json::Value =
            serde_json::from_slice(&fs::read(reply.path().join("address.json")).unwrap()).unwrap();
        assert_eq!(address["bureau"], "lyon");
    }
}

#[test]
fn a_post_does_not_wait_for_the_dead_bureau_of_an_older_item() {
    let mut room = with_lyon();
    let older = room.seal("--message news --bureau lyon");
    assert_eq!(room.tend_outbox(), [&*older]);
    room.network.kill("endpoint-7401");
    let told = room.run("post --home ana --story harbour --bureau paris --accept-proved-content --message more");
    assert!(told.code == Some(0) && told.err.contains("`alibi outbox` waits longer"), "{told:?}");
}
