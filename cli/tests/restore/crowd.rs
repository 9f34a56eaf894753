//! More reporters than fit on a page of the directory's table.

use std::fs;

use alibi_base::PublicKey;
use alibi_directory::{Admin, Order};
use alibi_records::credential::Revocations;
use alibi_records::roster::{Member, Role};

use crate::common::{ANCHORS, BUREAU, FAR, Network, PLACE, eventually};

const CROWD: usize = 9000;

impl Network {
    /// Invites a crowd from a file as Windows saves one, and has the first and the last join under their own names.
    fn invite_crowd(&self, first: &str, last: &str) {
        let others = String::from_iter((2..CROWD).map(|number| format!("after {first} {number}\r\n")));
        fs::write(self.path("names"), format!("\u{feff}{first} \r\n{others}\r\n{last}")).unwrap();
        let told = self.run(&["admin", "invite", "--names", "names"]).ok();
        let lines = Vec::from_iter(told.lines().map(|line| line.split_once('\t').unwrap()));
        assert_eq!((lines.len(), lines[0].0, lines[CROWD - 1].0), (CROWD, first, last));
        for (name, invitation) in [lines[0], lines[CROWD - 1]] {
            self.run(&["join", invitation, "--home", name, "--at", PLACE, "--bureau", BUREAU, "--never", FAR]).ok();
            self.await_outcome(name, 0, "");
        }
    }

    /// Enrols and revokes as many reporters as an era takes, and returns the eras whose credentials then hold.
    #[tokio::main]
    async fn fill_an_era(&self) -> Vec<u64> {
        let (node, file) = self.caller_from(&self.path("alibi-network"));
        let member = |_| Member { key: PublicKey(rand::random()), name: "crowd".into(), role: Role::Client };
        let (admin, enrolled) = (Admin::new(&node, &file), (0..Revocations::AN_ERA).map(member).collect());
        assert!(admin.order(&Order { id: rand::random(), turn: None, enrolled, removed: Vec::new() }).await.unwrap());
        self.run(&["admin", "revoke", "crowd"]).ok();
        admin.extract(Default::default()).await.unwrap().view.revocations.eras()
    }

    fn await_outcome(&self, reporter: &str, code: i32, words: &str) {
        eventually(reporter, || match self.send(reporter, "harbour", "hello") {
            ran if ran.code == Some(code) && ran.err.contains(words) => Ok(()),
            ran => {
                assert!(code == 0 || ran.out.is_empty(), "{reporter} was answered");
                Err(ran)
            }
        });
    }
}

#[test]
fn a_crowd_outlasts_a_restore_and_no_credential_of_the_revoked_does() {
    let mut network = Network::start();
    network.invite_crowd("ana", "bo");
    // The backup mends a page of the folder's that the restore will need.
    let page = fs::read_dir(network.path("alibi-network/reporters")).unwrap().next().unwrap().unwrap();
    fs::write(page.path(), "damaged").unwrap();
    network.run(&["admin", "backup", "backup"]).ok();
    network.invite_crowd("cy", "di");
    for revoked in ["bo", "di"] {
        assert_eq!(network.run(&["admin", "revoke", revoked]).ok().trim(), format!("Revoked {revoked}: reporter"));
    }
    let members = network.run(&["admin", "members"]).ok();
    assert_eq!(members.matches("unused invitation").count(), 2 * CROWD - 4);
    assert!(fs::metadata(network.path("alibi-network/orders")).unwrap().len() < 10_000);

    network.stop("directory");
    network.restore(&["backup"]);
    network.survey(&ANCHORS);
    assert!(network.run(&["admin", "members"]).ok() == members);
    ["ana", "cy"].into_iter().for_each(|name| network.await_outcome(name, 0, ""));
    ["bo", "di"].into_iter().for_each(|name| network.await_outcome(name, 1, "revoked"));
}

#[test]
fn a_revoked_reporter_stays_out_once_her_key_has_left_the_list() {
    let network = Network::start();
    for name in ["ana", "bo"] {
        network.join(name);
        network.await_outcome(name, 0, "");
    }
    network.run(&["admin", "revoke", "bo"]).ok();
    let [first, _, last] = [(); 3].map(|()| network.fill_an_era());
    assert!(!last.contains(&first[0]));
    network.await_outcome("ana", 0, "");
    network.await_outcome("bo", 1, "revoked");
}
