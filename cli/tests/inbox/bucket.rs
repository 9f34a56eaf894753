//! A store in a real S3 server, SeaweedFS, whose program `$ALIBI_TEST_WEED` names.

use std::fs;

use alibi_inbox::roll::Condition::{Unread, Whole};
use rustix::process::Signal;

use crate::common::{Network, THIS_BUILD, eventually};
use crate::load::{Load, file, noise};
use crate::{PORT, await_copies, await_whole, bucket_at, call_roll, lose, site, start};

const S3_PORT: u16 = 8333;

/// The first write makes the bucket.
fn start_server(site: &mut Network) {
    let options = alibi_logbench::weed_options(&site.path(""), (site.ip, S3_PORT).into(), "inbox").unwrap();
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
    start_server(&mut site);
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
    start_server(&mut site);
    await_whole(&site, &stored);
    site.kill("a");
    ["a", "b"].into_iter().for_each(|folder| lose(&site, folder));
    start(&mut site, "a", PORT);
    await_copies(&site, &["a", "b"], &stored);
}
