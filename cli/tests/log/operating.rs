//! What an operator does to a log that is in use.

use std::time::SystemTime;

use alibi_base::files;
use alibi_logbench::{Process, REPLICAS};
use alibi_operator::Folder;
use alibi_records::receipts::Day;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn pruning_respects_holds_on_added_shards_and_leaves_old_proofs_standing() {
    let mut room = Newsroom::start().await;
    room.rig.home("operator", &room.rig.operator).unwrap();
    let reporter = room.save_session(room.reporter("old", never(&["RU"])).await, 2).await;
    room.alibi("retention hold case-7 --home operator --story sued --unseen", 0);
    room.rig.add_shard(1).await.unwrap();
    room.save_session(room.session(reporter.identity.clone(), 1, "sued", never(&["RU"])), 3).await;
    assert_says(&room.alibi("audit --home editor --export all.jsonl", 0), "5 Proved");

    let tomorrow = Day(Day::of(SystemTime::now()).0 + 1);
    room.alibi("retention prune --home operator --before 2140-01-01", 2);
    room.alibi("retention prune --home editor --keep-days 30", 2);
    room.alibi("retention hold case-7 --home operator --story other --unseen", 2);
    assert!(!room.alibi("retention prune --home operator --keep-days 30", 0).contains("pruned"));
    let operator = alibi_operator::Session::open(Folder::open(&room.rig.path().join("operator")).unwrap()).unwrap();
    let (operator, mut pruned) = (operator.retention().await.unwrap(), Vec::new());
    // By a date that is 31 days ahead of the replicas', `--keep-days 30` would come to this.
    operator.prune(tomorrow, Some(30), |gone| panic!("{gone}")).await.unwrap();
    let refused = operator.prune(Day(tomorrow.0 + 2), None, |gone| panic!("{gone}")).await.unwrap_err();
    assert!(matches!(refused.downcast_ref(), Some(alibi_log::calls::Refusal::InTheFuture { .. })), "{refused:#}");
    operator.prune(tomorrow, None, |gone| pruned.push((gone.shard, gone.receipts))).await.unwrap();
    assert_eq!(pruned, [(0, 2)]);

    room.save_session(room.session(reporter.identity, 0, "new", never(&["RU"])), 1).await;
    let printed = room.alibi("audit --home editor", 1);
    assert_says(&printed, "4 Proved");
    assert_says(&printed, "shard 0: 2 receipts of");
    assert!(!printed.contains("rewritten"));
    // A session that was opened today may send tomorrow and never be heard of again, but no later.
    let from = |day: Day| room.alibi(&format!("audit --home editor --from {day}"), 1);
    assert_says(&from(tomorrow), "may have opened sessions");
    assert!(!from(Day(tomorrow.0 + 1)).contains("Pruned"));
    room.alibi("verify all.jsonl --network editor/network.toml", 0);

    assert!(!room.alibi("retention release case-7 --home operator", 0).contains("case-7"));
    assert_says(&room.alibi("retention release case-7 --home operator", 0), "already released");
    room.alibi("retention release case-8 --home operator", 2);
    operator.prune(tomorrow, None, |_| ()).await.unwrap();
    assert_says(&room.alibi("retention show --home operator", 0), "shard 1: 0.0 MB, no receipts");
}

impl Newsroom {
    pub fn build_date_changer(&self) {
        let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/log/date.c");
        let built = Command::new("cc")
            .args(["-shared", "-fPIC", "-o"])
            .args([self.rig.path().join("date.so"), source])
            .status();
        assert!(built.unwrap().success());
    }

    /// Stops the log, and starts those shards with a date that many days ahead.
    pub async fn only_shards(&mut self, shards: &[u16], days_ahead: u16) {
        self.rig.logs.clear();
        for &shard in shards {
            for number in 0..REPLICAS {
                let (mut command, home) = (self.rig.command(), self.rig.log_home(shard, number));
                command.args(["log", "--home"]).arg(home.path());
                command.env("LD_PRELOAD", self.rig.path().join("date.so")).env("DAYS_AHEAD", days_ahead.to_string());
                let process = Process::start(&mut command, &home.path().join("output")).unwrap();
                self.rig.logs.insert((shard, number), process);
            }
            self.rig.leader(shard).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prune_keeps_the_rest_of_a_held_session_in_a_shard_that_stood_in() {
    let mut room = Newsroom::start().await;
    room.build_date_changer();
    room.rig.home("operator", &room.rig.operator).unwrap();
    room.rig.add_shard(1).await.unwrap();
    room.submitter = room.rig.submitter(&room.endpoint.0).await.unwrap();

    // Midnight may pass during the test.
    let today = Day::of(SystemTime::now());
    let dates = format!("--story sued --from {today} --to {}", Day(today.0 + 1));
    let mut reporter = room.reporter("sued", never(&["RU"])).await;
    room.save(&reporter.open()).await;
    room.save(&reporter.run(room.snapshot, [true; 2])).await;
    room.only_shards(&[1], 2).await;
    room.save(&reporter.run(room.snapshot, [true; 3])).await;
    room.save(&reporter.close()).await;
    room.only_shards(&[0, 1], 5).await;
    room.save_session(room.session(reporter.identity.clone(), 1, "sued", never(&["RU"])), 7).await;

    let audit = format!("audit --home editor {dates}");
    assert_says(&room.alibi(&audit, 0), "5 Proved");
    room.alibi(&format!("retention hold case --home operator {dates}"), 0);
    room.only_shards(&[0, 1], 9).await;
    let operator = Folder::open(&room.rig.path().join("operator")).unwrap();
    let (operator, mut pruned) = (alibi_operator::Session::open(operator).unwrap(), 0);
    operator.retention().await.unwrap().prune(Day(today.0 + 9), None, |gone| pruned += gone.receipts).await.unwrap();
    assert_eq!(pruned, 7, "only the later session goes");
    assert_says(&room.alibi(&audit, 0), "5 Proved");
}

#[tokio::test(flavor = "multi_thread")]
async fn receipts_outlive_a_change_of_the_logs_key() {
    let mut room = Newsroom::start().await;
    room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
    room.alibi("audit --home editor --export old.jsonl", 0);

    let new_key = Identity::generate();
    room.rig.network.log_keys.push(new_key.public());
    for number in 0..REPLICAS {
        let home = room.rig.log_home(0, number);
        room.rig.logs.remove(&(0, number));
        new_key.write(&home.signing_key_path()).unwrap();
        files::write_toml(&home.network_path(), &room.rig.network).unwrap();
        room.rig.start_log(0, number).unwrap();
        room.save_session(room.reporter("story", never(&["RU"])).await, 1).await;
        room.rig.leader(0).await.unwrap();
    }
    assert_says(&room.alibi("audit --home editor", 1), "is network.toml up to date?");
    room.rig.home("editor", &room.editor).unwrap();
    assert_says(&room.alibi("audit --home editor --export new.jsonl", 0), "4 Proved");
    room.alibi("verify old.jsonl --network editor/network.toml", 0);
    room.alibi("verify new.jsonl --network editor/network.toml", 0);

    let (key, today) = (room.rig.network.log_keys[0], alibi_records::receipts::Day::of(std::time::SystemTime::now()).0);
    for (last_day, code, words) in [(today, 0, "has since been retired"), (today - 2, 1, "was retired after")] {
        room.rig.network.retired =
            vec![alibi_records::Retired { key, last_day: alibi_records::receipts::Day(last_day) }];
        room.rig.home("editor", &room.editor).unwrap();
        assert_says(&room.alibi("verify old.jsonl --network editor/network.toml", 1), words);
        assert_says(&room.alibi("verify old.jsonl --network editor/network.toml --trust-retired", code), words);
        assert_says(&room.alibi("audit --home editor", 0), "4 Proved");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_story_that_is_held_with_no_last_day_passes_its_audit_after_a_prune() {
    let mut room = Newsroom::start().await;
    room.rig.home("operator", &room.rig.operator).unwrap();
    let reporter = room.save_session(room.reporter("old", never(&["RU"])).await, 2).await;
    room.rig.add_shard(1).await.unwrap();
    room.save_session(room.session(reporter.identity, 1, "sued", never(&["RU"])), 3).await;
    room.alibi("retention hold case-7 --home operator --story sued", 0);
    room.alibi("audit --home editor --story sued", 0);

    let tomorrow = Day(Day::of(std::time::SystemTime::now()).0 + 1);
    let operator = alibi_operator::Session::open(Folder::open(&room.rig.path().join("operator")).unwrap()).unwrap();
    operator.retention().await.unwrap().prune(tomorrow, None, |_| ()).await.unwrap();
    assert_says(&room.alibi("audit --home editor --story sued", 0), "3 Proved");
    // Nothing shows what a later hold would have kept.
    room.alibi("retention hold case-8 --home operator --story old --unseen", 0);
    assert_says(&room.alibi("audit --home editor --story sued --story old", 1), "were pruned");
}
