//! Telling a reporter who edits a story and what became of her attempts, and passing editors' asks on to the inbox.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use alibi_base::{Hash, PublicKey, codec};
use alibi_directory::Follower;
use alibi_directory::desk::{AskInbox, GetMasthead};
use alibi_inbox::Name;
use alibi_log::FindAttempts;
use alibi_protocol::mail::{self, Answer, Ask};
use alibi_protocol::service::{Failure, MAX_BODY_BYTES, Reply, Request};
use alibi_records::receipts::check_story;
use alibi_records::roster::Role;
use alibi_rpc::Node;

use crate::backend::Backend;
use crate::config::Service;
use crate::connecting::connect_inbox;
use crate::stored::Stored;

pub async fn masthead(directory: Follower, call: GetMasthead) -> Reply {
    if check_story(&call.story).is_err() {
        return Reply::Failed(Failure::Malformed);
    }
    match directory.masthead(&call).await.ok().flatten().map(|signed| codec::encode(&signed)) {
        Some(body) if body.len() <= MAX_BODY_BYTES => Reply::Body(body),
        Some(_) => Reply::Failed(Failure::ReplyTooLarge),
        None => Reply::Failed(Failure::NoDirectory),
    }
}

/// By a confirmed read that begins after the request came.
pub async fn bureaus(directory: Follower) -> Reply {
    if directory.refresh().await.is_err() {
        return Reply::Failed(Failure::NoDirectory);
    }
    let view = directory.view();
    let instances = view.roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. }));
    let placed = instances.filter_map(|node| Some((&node.name, view.roster.surveyed(&node.key)?)));
    let disowned = BTreeMap::from_iter(view.roster.members().filter_map(|member| match member.role {
        Role::Disowned { from } => Some((member.key, from)),
        _ => None,
    }));
    let disownings = (!disowned.is_empty()).then(|| Hash::of("alibi disownings 1", &disowned));
    Reply::Body(codec::encode(&(Vec::<(_, alibi_proof::Disc)>::from_iter(placed), disownings)))
}

pub async fn attempts(backend: Arc<Backend>, client: PublicKey, request: Request) -> Reply {
    let log = &backend.log;
    let found = match request {
        Request::Attempts { item, mut known } => {
            let question = FindAttempts { client, item, own: None };
            known.extend(backend.noted_attempts(&question, false).await.unwrap_or_default());
            log.attempts(question, &known, None).await.map(|it| codec::encode(&it))
        }
        Request::Disowned { item } => log.attempts_if_disowned(client, item).await.map(|it| codec::encode(&it)),
        _ => return Reply::Failed(Failure::Malformed),
    };
    found.map_or(Reply::Done, Reply::Body)
}

/// Answers the directory's replicas, each of which has checked that its caller may ask that.
pub fn serve(node: &Node, backend: Arc<Backend>, services: &BTreeMap<String, Service>) {
    let inbox = services.get(mail::SERVICE).filter(|it| it.is_inbox(mail::SERVICE)).map(|it| it.address.clone());
    let stored = backend.stored.clone();
    let is_replica = move |key: &PublicKey| backend.is_replica(key);
    node.serve(is_replica, move |_, AskInbox { ask, .. }| {
        let (inbox, stored) = (inbox.clone(), stored.clone());
        async move {
            let Some(inbox) = inbox else { return Ok(Some(Answer::Failed(mail::Failure::NoInbox))) };
            Ok(Some(pass_on(&inbox, &stored, &ask).await.unwrap_or(Answer::Failed(mail::Failure::InboxDown))))
        }
    });
}

/// What an editor stores is on the roll before she hears of it, as a reporter's item is.
async fn pass_on(inbox: &str, stored: &Arc<Stored>, ask: &Ask) -> io::Result<Answer> {
    let answer = alibi_inbox::mail::ask_for_editor(connect_inbox(inbox).await.map_err(io::Error::other)?, ask).await?;
    if let Answer::Stored(path) = &answer {
        stored.note(vec![Name::at(path).ok_or(io::ErrorKind::InvalidData)?]).await?;
    }
    Ok(answer)
}
