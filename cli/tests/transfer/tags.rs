//! A file to which release 0.7.0 gave several tags.

use std::fs;
use std::time::Duration;

use alibi_base::Home;
use alibi_client::{Client, Profile, Reporter, Settings};
use alibi_newsroom::transfer::Line;
use alibi_newsroom::transfer::upload::Upload;
use alibi_proof::{Disc, Policy};
use alibi_records::receipts::ItemTag;

use crate::REPORTER;
use crate::files::Bureau;

#[test]
fn the_attempts_under_every_earlier_tag_count() {
    let (bureau, runtime) = (Bureau::start(), tokio::runtime::Runtime::new().unwrap());
    let paths = [bureau.network.path("note")];
    fs::write(&paths[0], "a note").unwrap();
    let reporter = Reporter::open(Home::new(bureau.network.path(REPORTER))).unwrap();
    let policy = Policy { areas: vec![Disc::new("-41,175".parse().unwrap(), 1_000)], ..Policy::default() };
    let usual = reporter.profile(Settings { policy: Some(policy), ..Settings::default() }, None).unwrap();
    let count_earlier = async |item| {
        let mut profile = Profile { item, ..usual.clone() };
        let upload = Upload::prepare(&paths, &reporter, &mut profile, "inbox".into()).unwrap();
        let line = Line::new(Client::start(&reporter, profile).unwrap());
        upload.send(&line, |_| {}).await.unwrap();
        let sessions = upload.other_attempts(&line).await.unwrap().sessions;
        line.close(Duration::from_secs(60)).await.1.unwrap();
        sessions
    };
    let tags = [Some(ItemTag([1; _])), Some(ItemTag([2; _])), None];
    assert_eq!(tags.map(|tag| runtime.block_on(count_earlier(tag))), [0, 0, 2]);
}
