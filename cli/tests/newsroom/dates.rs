//! No date is stored on the word of one replica's clock.

use std::time::SystemTime;

use alibi_records::receipts::Day;
use serde_json::json;

use super::bureaus::with_lyon;
use super::common::{DIRECTORY_PORTS, days_ahead};

#[test]
fn an_audit_names_a_lost_bureau_that_was_revoked_while_the_leaders_date_was_slow() {
    let mut room = with_lyon();
    room.succeed("send news --home ana --story harbour --bureau paris");
    let replicas = DIRECTORY_PORTS.map(|port| format!("directory-{port}"));
    let restart = |room: &mut super::Newsroom, days: [i16; 3]| {
        for (name, days) in std::iter::zip(&replicas, days) {
            let date = days_ahead(&room.path(""), days);
            room.network.kill(name);
            room.network.environment =
                Box::new(move |words| if words[0] == "directory" { date.to_vec() } else { Vec::new() });
            room.network.start_node(name);
        }
    };
    // Whichever leads is wrong, and no two agree.
    restart(&mut room, [-3, -5, -7]);
    room.network.kill("endpoint-7401");
    room.run_until("admin revoke lyon", |ran| ran.code == Some(0));
    let audit = format!("audit --home edna --from {}", Day::of(SystemTime::now()));
    // A leader looks twice a second.
    std::thread::sleep(std::time::Duration::from_secs(3));
    restart(&mut room, [0; 3]);
    let told = room.until(&audit, |told| told["report"].is_object());
    assert!(told["report"]["unheard_bureaus"].as_array().is_some_and(|it| it.contains(&json!("lyon"))), "{told}");
}
