//! A store in a real S3 server, SeaweedFS, whose program `$ALIBI_TEST_WEED` names.

use std::fs;
use std::process::Command;

use alibi_inbox::roll::Condition::{Unread, Whole};
use rustix::process::Signal;

use crate::common::{Network, THIS_BUILD, eventually};
use crate::load::{Load, file, message, noise};
use crate::{PORT, await_copies, await_whole, bucket_at, call_roll, lose, site, start};

const S3_PORT: u16 = 8333;
const VERSIONED_S3_PORT: u16 = 8373;

/// The first write makes the bucket.
fn start_server(site: &mut Network, port: u16) {
    let options = alibi_logbench::weed_options(&site.path(""), (site.ip, port).into(), "inbox").unwrap();
    site.program = std::env::var_os("ALIBI_TEST_WEED").expect("ALIBI_TEST_WEED is set").into();
    site.spawn("weed", &Vec::from_iter(options.split(' ')));
    site.program = THIS_BUILD.into();
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_bucket_may_hang_or_come_back_empty_and_can_refill_both_folders() {
    let mut site = site("");
    fs::write(site.path("stores.toml"), format!("folders = ['b']\n{}", bucket_at(&site.address(S3_PORT)))).unwrap();
    // Were this proxy used, nothing would reach the bucket.
    let nowhere = format!("http://{}", site.address(9));
    site.environment = Box::new(move |arguments| match arguments[0] {
        "inbox" => vec![("http_proxy", nowhere.clone()), ("HTTP_PROXY", nowhere.clone()), ("NO_PROXY", String::new())],
        _ => Vec::new(),
    });
    start_server(&mut site, S3_PORT);
    start(&mut site, "a", PORT);
    await_whole(&site, &[]);
    // It takes three parts.
    let large = file(&site.address(PORT), noise(u64::MAX, 17_000_000)).unwrap();
    let load = Load::on(&[site.address(PORT)]);
    load.await_more();
    site.signal("weed", Signal::STOP);
    load.await_more();
    eventually("it is named", || {
        Some(call_roll(&site, &[])).filter(|it| it.stores == [Whole, Whole, Unread]).ok_or(())
    });
    site.kill("weed");
    load.await_more();
    let (mut stored, failures) = load.end();
    assert!(failures.is_empty(), "{failures:?}");
    stored.push(large);

    lose(&site, "weed");
    start_server(&mut site, S3_PORT);
    await_whole(&site, &stored);
    site.kill("a");
    ["a", "b"].into_iter().for_each(|folder| lose(&site, folder));
    start(&mut site, "a", PORT);
    await_copies(&site, &["a", "b"], &stored);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_bucket_keeps_no_version_or_part_of_what_the_inbox_or_the_archive_removes() {
    let mut site = site("");
    let (server, inbox) = (site.address(VERSIONED_S3_PORT), site.address(PORT));
    let call = |method: &str, path: &str, body: &str| {
        let escape = |byte: u8| if byte.is_ascii() { char::from(byte).into() } else { format!("%{byte:02X}") };
        let (mut curl, escaped) = (Command::new("curl"), String::from_iter(path.bytes().map(escape)));
        curl.args(["-sf", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "inbox:only-for-tests"]);
        curl.args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "-H", "Content-Type: text/xml", "-X", method]);
        curl.args(["-d", body].iter().filter(|_| !body.is_empty())).arg(format!("http://{server}/inbox{escaped}"));
        let answer = eventually(path, || curl.output().ok().filter(|it| it.status.success()).ok_or(()));
        String::from_utf8(answer.stdout).unwrap()
    };
    start_server(&mut site, VERSIONED_S3_PORT);
    call("PUT", "/trial", "trial");
    call("PUT", "?versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>");
    fs::write(site.path("stores.toml"), bucket_at(&server)).unwrap();
    start(&mut site, "a", PORT);
    await_whole(&site, &[]);
    let [note, tape, other] =
        [message(&inbox, noise(1, 9)), file(&inbox, noise(2, 9)), file(&inbox, noise(3, 9))].map(Result::unwrap);
    // As if copies had been mended, and others cut short by a crash.
    let paths = [&*note.path, &tape.path, "day/1/chunk", &other.path, "day/12/chunk"];
    for path in paths {
        call("PUT", &format!("/{path}"), "once");
        call("PUT", &format!("/{path}"), "twice");
        call("POST", &format!("/{path}?uploads="), "");
    }

    site.run(&["inbox", "remove", "--folder", "a", "--stores", "stores.toml", &note.path, &tape.path]).ok();
    let bucket = toml::from_str(bucket_at(&server).trim_start_matches("[[bucket]]")).unwrap();
    alibi_stores::Store::in_bucket(&bucket).unwrap().remove_all("day/1").unwrap();
    for (listing, tag) in [("?versions=", "<Version>"), ("?uploads=", "<Upload>")] {
        let listed = call("GET", listing, "");
        let has = |path: &str| {
            let mut entries = listed.split(tag).skip(1).filter_map(|entry| entry.split("</Key>").next());
            entries.any(|entry| entry.ends_with(&format!("<Key>{path}")))
        };
        assert_eq!(paths.map(has), [false, false, false, true, true], "{listed}");
    }
}
