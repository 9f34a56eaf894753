//! Both ends of the calls by which an endpoint reads and changes its [marks](crate::marks).

use std::time::Duration;

use alibi_base::{Identity, PublicKey};
use alibi_records::Network;
use alibi_replica::{Group, Replica};
use alibi_rpc::Node;

use crate::calls::{ChangeMarks, GetMarks, GetOthersMarks};
use crate::marks::{Account, Change, Mark, Warrant, bureau_of};
use crate::state::{Command, State};
use crate::{Error, Follower};

const TIMEOUT: Duration = Duration::from_secs(10);

/// Anyone may call, but only an enrolled endpoint's warrant costs the group a round.
pub(crate) fn serve(node: &Node, replica: &Replica<State>) {
    let (reader, writer, hinter) = (replica.clone(), replica.clone(), replica.clone());
    node.serve(
        |_| true,
        move |caller, GetOthersMarks(warrant)| {
            let beside = |endpoint| hinter.local(|state| state.marks.beside(&endpoint, &state.view.roster));
            std::future::ready(warrant.endpoint_of(&caller).map_or(Ok(Vec::new()), beside))
        },
    );
    node.serve(
        |_| true,
        move |caller, GetMarks(warrant)| {
            let replica = reader.clone();
            async move {
                let Some(endpoint) = warrant.endpoint_of(&caller) else { return Ok(None) };
                if !replica.local(|state| state.view.roster.is_node(&endpoint))? {
                    return Ok(None);
                }
                replica.read_witnessed(|state| state.marks.of(&endpoint, &state.view.roster)).await
            }
        },
    );
    node.serve(
        |_| true,
        move |caller, ChangeMarks(warrant, change)| {
            let replica = writer.clone();
            async move {
                let Some(endpoint) = warrant.endpoint_of(&caller) else { return Ok(false) };
                let is_enrolled = || replica.local(|state| bureau_of(&endpoint, &state.view.roster).is_some());
                if is_enrolled()? {
                    replica.propose(&Command::ChangeMarks(endpoint, change)).await?;
                    replica.witnessed().await?;
                    return is_enrolled();
                }
                Ok(false)
            }
        },
    );
}

/// An endpoint's line to its marks.
pub struct Marker {
    directory: Box<dyn Fn() -> Group + Send + Sync>,
    warrant: Warrant,
}

impl Marker {
    /// For the endpoint's own process.
    pub fn of(endpoint: &Identity, follower: Follower) -> Self {
        Self::new(endpoint, endpoint.public(), move || follower.group())
    }

    /// For a command on its host, whose `node` has another key.
    pub fn for_command(endpoint: &Identity, node: &Node, network: &Network) -> Self {
        let group = Group::new(node, &network.directory_peers());
        Self::new(endpoint, node.peer().key, move || group.clone())
    }

    fn new(endpoint: &Identity, caller: PublicKey, directory: impl Fn() -> Group + Send + Sync + 'static) -> Self {
        Self { directory: Box::new(directory), warrant: Warrant::new(endpoint, &caller) }
    }

    pub async fn read(&self) -> Result<Account, Error> {
        let marks = (self.directory)().call_any(&GetMarks(self.warrant.clone()), TIMEOUT).await?;
        marks.ok_or(alibi_rpc::Error::Denied.into())
    }

    pub async fn read_others(&self) -> Result<Vec<Mark>, Error> {
        (self.directory)().call_any(&GetOthersMarks(self.warrant.clone()), TIMEOUT).await
    }

    pub async fn change(&self, change: Change) -> Result<(), Error> {
        let is_made = (self.directory)().call(&ChangeMarks(self.warrant.clone(), change), TIMEOUT).await?;
        is_made.then_some(()).ok_or(alibi_rpc::Error::Denied.into())
    }
}

#[cfg(test)]
mod tests {
    use alibi_proof::Disc;
    use alibi_records::roster::{Member, Role};
    use alibi_replica::Machine;

    use super::*;
    use crate::state::Saved;

    #[test]
    fn a_revoked_endpoints_marks_pass_to_its_own_bureau_and_outlast_a_save() {
        let (mut state, _folder) = crate::state::tests::blank();
        let [old, new, other] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
        let role = Role::Endpoint { surveyed: Disc::new("48.9,2.4".parse().unwrap(), 1000), steady: true };
        let members = [(old, "paris"), (new, "paris"), (other, "rome")];
        let enrolled = members.map(|(key, name)| Member { key, name: name.into(), role: role.clone() }).into();
        state.apply(Command::Roster { enrolled, removed: Vec::new() }).unwrap();
        let mut after = |command| {
            state.apply(command).unwrap();
            let saved: Saved = alibi_base::codec::decode_prefix(&state.save()[1..]).unwrap().0;
            [old, new, other]
                .map(|key| Some(Vec::from_iter(saved.marks.of(&key, &saved.view.roster)?.marks.iter().map(|it| it[0]))))
        };
        let add = |key, byte| Command::ChangeMarks(key, Change::Add(vec![[byte; 8]]));
        let drop = |key, byte| Command::ChangeMarks(key, Change::Drop(vec![[byte; 8]]));
        for (key, byte) in [(new, 3), (old, 2), (old, 1)] {
            after(add(key, byte));
        }
        assert_eq!(after(add(old, 2)), [Some(vec![1, 2]), Some(vec![3]), Some(vec![])]);
        assert_eq!(after(drop(new, 1))[0], Some(vec![1, 2]));
        after(Command::Roster { enrolled: Vec::new(), removed: vec![old] });
        after(drop(old, 2));
        assert_eq!(after(drop(other, 1)), [None, Some(vec![1, 2, 3]), Some(vec![])]);
        assert_eq!(after(drop(new, 1))[1], Some(vec![2, 3]));
    }
}
