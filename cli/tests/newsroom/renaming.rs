//! An item that is given a new id, since its sender's date was ahead of the log's.

use alibi_base::Home;
use alibi_client::{Profile, Reporter};
use alibi_newsroom::mail::{Host, Item, News, Outbox};
use alibi_newsroom::transfer::Line;

use crate::Newsroom;
use crate::common::days_ahead;

/// It never has to connect.
struct Idle;

impl Host for Idle {
    async fn connect(&self, _: &Reporter, _: Profile) -> anyhow::Result<Line> {
        unreachable!("the item is stored")
    }

    async fn stopped(&self) {
        std::future::pending().await
    }

    fn tell(&self, _: &Item, _: News<'_>) {}
}

#[test]
fn post_follows_an_item_to_which_another_program_has_given_a_new_id() {
    let mut room = Newsroom::start();
    let ahead = days_ahead(&room.path(""), 400);
    room.network.environment = Box::new(move |words| if words[0] == "post" { ahead.to_vec() } else { Vec::new() });
    let former = room.seal("--message news");
    assert_ne!(room.tend_outbox(), [&*former]);
    let (ana, runtime) =
        (Reporter::open(Home::new(room.path("ana"))).unwrap(), tokio::runtime::Runtime::new().unwrap());
    assert!(runtime.block_on(Outbox::of(&ana).deliver(former.parse().unwrap(), &Idle)).unwrap().is_some());
}
