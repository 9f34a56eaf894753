//! Telling a reporter who edits a story and what became of her attempts, and passing editors' asks on to the inbox.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use alibi_base::{PublicKey, wire};
use alibi_directory::Follower;
use alibi_directory::desk::{AskInbox, GetMasthead};
use alibi_inbox::Name;
use alibi_protocol::Findings;
use alibi_protocol::mail::{self, Answer, Ask};
use alibi_protocol::service::{Failure, MAX_BODY_BYTES, Reply};
use alibi_records::Disowned;
use alibi_records::receipts::{Day, ItemTag, SessionId, check_story};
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
    match directory.masthead(&call).await.ok().flatten().map(|signed| wire::write(&signed)) {
        Some(body) if body.len() <= MAX_BODY_BYTES => Reply::Body(body),
        Some(_) => Reply::Failed(Failure::ReplyTooLarge),
        None => Reply::Failed(Failure::NoDirectory),
    }
}

/// By a confirmed read that begins after the request came.
pub async fn bureaus(directory: Follower) -> Reply {
    let Ok(disowned) = disowned(&directory).await else { return Reply::Failed(Failure::NoDirectory) };
    let view = directory.view();
    let instances = view.roster.nodes().filter(|node| matches!(node.role, Role::Endpoint { .. }));
    let placed = instances.filter_map(|node| Some((&node.name, view.roster.surveyed(&node.key)?)));
    Reply::Body(wire::write(&(Vec::<(_, alibi_proof::Disc)>::from_iter(placed), disowned)))
}

pub async fn word(backend: Arc<Backend>, client: PublicKey, item: ItemTag, first_day: Day) -> Reply {
    let word = backend.inquiries.word(client, item, first_day).await;
    word.map_or(Reply::Failed(Failure::NoReply), |word| Reply::Body(wire::write(&word)))
}

/// `None` if she must ask again.
pub async fn findings(
    backend: &Backend,
    client: PublicKey,
    item: Option<(ItemTag, Day)>,
    running: Option<SessionId>,
) -> Option<Findings> {
    let (item, is_delivered, waived) = match item {
        Some((tag, first_day)) => {
            let trace = backend.inquiries.attempts(client, tag, first_day, running).await?;
            (Some((tag, trace.total(), trace.grounds())), trace.is_delivered, trace.waived().clone())
        }
        None => Default::default(),
    };
    let disowned = disowned(&backend.directory).await.ok()?;
    Some(Findings {
        item,
        is_delivered,
        waived,
        disowned,
        today: Day::of(std::time::UNIX_EPOCH + alibi_net::clock::wall()),
    })
}

/// By a confirmed read that begins now.
async fn disowned(directory: &Follower) -> Result<Option<Disowned>, alibi_directory::Error> {
    directory.refresh().await?;
    let has_any = directory.view().roster.members().any(|member| matches!(member.role, Role::Disowned { .. }));
    if has_any { directory.disowned().await.map(Some) } else { Ok(None) }
}

/// Answers the directory's replicas, each of which has checked that its caller may ask that.
pub fn serve(node: &Node, backend: Arc<Backend>, services: &BTreeMap<String, Service>) {
    let inbox = services.get(mail::SERVICE).cloned();
    let stored = backend.stored.clone();
    let is_replica = move |key: &PublicKey| backend.is_replica(key);
    node.serve(is_replica, move |_, AskInbox { ask, .. }| {
        let (inbox, stored) = (inbox.clone(), stored.clone());
        async move { Ok(Some(ask_inbox(inbox.as_ref(), &stored, &ask).await)) }
    });
}

/// With an editor's rights, of the service that has the inbox's name.
pub async fn ask_inbox(service: Option<&Service>, stored: &Arc<Stored>, ask: &Ask) -> Answer {
    let Some(inbox) = service.filter(|it| it.is_inbox(mail::SERVICE)) else {
        return Answer::Failed(mail::Failure::NoInbox);
    };
    pass_on(&inbox.address, stored, ask).await.unwrap_or(Answer::Failed(mail::Failure::InboxDown))
}

/// What an editor stores is on the roll before she hears of it, as a reporter's item is.
async fn pass_on(inbox: &str, stored: &Arc<Stored>, ask: &Ask) -> io::Result<Answer> {
    let answer = alibi_inbox::mail::ask_for_editor(connect_inbox(inbox).await.map_err(io::Error::other)?, ask).await?;
    if let Answer::Stored(path) = &answer {
        stored.note(vec![Name::at(path).ok_or(io::ErrorKind::InvalidData)?]).await?;
    }
    Ok(answer)
}
