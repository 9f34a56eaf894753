//! What the page can ask.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alibi_base::BadInput;
use alibi_client::{Town, passphrase};
use alibi_newsroom::mail::{Mailbox, Outbox, Record};
use alibi_places::{countries, locate, parse_countries};
use alibi_proof::{Country, Policy};
use alibi_protocol::Invitation;
use alibi_protocol::advice::LastMile;
use alibi_protocol::mail::ItemId;
use alibi_verify::{Certificate, Listing};
use alibi_web::{Answer, assets, download, live};
use anyhow::Context;
use axum::body::Bytes;
use axum::extract::{self, DefaultBodyLimit, Path};
use axum::http::header::CONTENT_LENGTH;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use serde::Deserialize;
use tokio::task::spawn_blocking;
use tokio_util::io::SyncIoBridge;

use crate::door::Door;
use crate::forecast::{self, Forecast, avoiding};
use crate::posting::{self, Letter, MAX_LETTER_BYTES, PART_BYTES};
use crate::record;

type State = extract::State<Arc<Door>>;

const PAGE: [(&str, &str); 9] = [
    ("", include_str!("../page/app.html")),
    ("app/page/app.css", include_str!("../page/app.css")),
    ("app/page/app.js", include_str!("../page/app.js")),
    ("app/page/compose.js", include_str!("../page/compose.js")),
    ("app/page/countries.js", include_str!("../page/countries.js")),
    ("app/page/mail.js", include_str!("../page/mail.js")),
    ("app/page/map.js", include_str!("../page/map.js")),
    ("app/page/map.json", include_str!("../page/map.json")),
    ("app/page/view.js", include_str!("../page/view.js")),
];

pub fn all(door: Arc<Door>) -> Router {
    Router::new()
        .route("/live", live(door.view.subscribe()))
        .route("/countries", get(async || Json(BTreeMap::from_iter(countries()))).post(read_countries))
        .route("/join", post(join))
        .route("/unlock", post(unlock))
        .route("/lock", post(async |door: State| Answer::Ok(door.lock()?)))
        .route("/passphrase", post(set_passphrase))
        .route("/town", post(set_town))
        .route("/avoid", post(avoid))
        .route("/forecast", post(ask_forecast))
        .route("/begin", post(begin_item).layer(DefaultBodyLimit::max(MAX_LETTER_BYTES)))
        .route("/parts/{ticket}/{number}", post(add_part).layer(DefaultBodyLimit::max(PART_BYTES)))
        .route("/post", post(post_item))
        .route("/withdraw", post(withdraw_item))
        .route("/items/{id}/message", get(message))
        .route("/sent/{id}", get(open_sent))
        .route("/sent/{id}/{name}", get(sent_file))
        .route("/older", post(async |door: State| Answer::Ok(door.office().map(|office| office.show_older())?)))
        .route("/record", post(keep_record))
        .route("/remove", post(remove))
        .route("/remove-copy", post(remove_copy))
        .route("/resume", post(resume))
        .route("/anyway", post(send_anyway))
        .route("/ask-anyway", post(async |door: State| Answer::Ok(door.office()?.ask_anyway()?)))
        .route("/hurry", post(async |door: State| Answer::Ok(door.office().map(|office| office.hurry())?)))
        .route("/ask", post(async |door: State| Answer::Ok(door.office()?.ask()?)))
        .route("/find-hosts", post(find_hosts))
        .route("/replies/{id}/{number}", get(reply_file))
        .route("/quit", post(async |door: State| door.quit.cancel()))
        .with_state(door)
        .merge(assets(&PAGE))
}

async fn blocking(work: impl FnOnce() -> anyhow::Result<()> + Send + 'static) -> Answer<()> {
    Ok(spawn_blocking(work).await??)
}

#[derive(Deserialize)]
struct Joining {
    invitation: String,
    via_landmark: bool,
}

async fn join(door: State, Json(asked): Json<Joining>) -> Answer<()> {
    blocking(move || {
        let mut invitation: Invitation = asked.invitation.parse()?;
        let joined = door.office().ok().map(|office| office.reporter()).transpose()?;
        if asked.via_landmark {
            let hiding = joined.as_ref().and_then(|reporter| reporter.settings.hidden_from());
            invitation.contacts = alibi_client::find_invited_hosts(&invitation, hiding.as_ref(), joined.as_ref())?;
        }
        let key = joined.map(|reporter| reporter.identity);
        alibi_client::join_with(door.home.clone(), key, &invitation, |saved| Ok(saved.clone()), |_| Ok(()))?;
        door.open(None)
    })
    .await
}

async fn unlock(door: State, Json(typed): Json<String>) -> Answer<()> {
    blocking(move || door.open(Some(passphrase::unlock(&door.home, &typed)?))).await
}

#[derive(Deserialize)]
struct Passphrases {
    old: String,
    new: Option<String>,
}

async fn set_passphrase(door: State, Json(typed): Json<Passphrases>) -> Answer<()> {
    blocking(move || {
        let (office, home) = (door.office()?, &door.home);
        let key = if passphrase::is_locked(home) { passphrase::unlock(home, &typed.old)? } else { home.identity()? };
        passphrase::set(home, &key, typed.new.as_deref()).map(|()| office.look())
    })
    .await
}

async fn set_town(door: State, Json(typed): Json<String>) -> Answer<()> {
    blocking(move || {
        let (office, place) = (door.office()?, Some(typed.trim()).filter(|it| !it.is_empty()).map(locate).transpose()?);
        office.reporter()?.set_town(place.map(|place| Town::at(place.in_full(), place.point))).map(|()| office.look())
    })
    .await
}

async fn read_countries(Json(typed): Json<String>) -> Answer<Json<BTreeSet<Country>>> {
    Ok(Json(parse_countries(&typed)?))
}

#[derive(Deserialize)]
struct Change {
    countries: BTreeSet<Country>,
    avoids: bool,
}

async fn avoid(door: State, Json(Change { countries, avoids }): Json<Change>) -> Answer<()> {
    blocking(move || {
        let office = door.office()?;
        office.reporter()?.change_settings(|saved| {
            let before = saved.policy.clone().unwrap_or_default().never;
            let mut settings = avoiding(if avoids { &before | &countries } else { &before - &countries }, saved);
            settings.policy.take_if(|policy| *policy == Policy::default());
            settings.policy.iter().try_for_each(|policy| policy.check().map(drop)).map_err(BadInput::new)?;
            Ok(settings)
        })?;
        office.look();
        Ok(())
    })
    .await
}

#[derive(Deserialize)]
struct Outlook {
    never: BTreeSet<Country>,
    link: LastMile,
}

async fn ask_forecast(door: State, Json(asked): Json<Outlook>) -> Answer<Json<Option<Forecast>>> {
    Ok(Json(forecast::ask(&door.office()?.reporter()?, asked.never, asked.link).await?))
}

async fn begin_item(door: State, Json(letter): Json<Letter>) -> Answer<Json<u32>> {
    Ok(Json(posting::begin(&door.office()?, letter)?))
}

async fn add_part(door: State, Path((ticket, number)): Path<(u32, u64)>, part: Bytes) -> Answer<()> {
    Ok(posting::add(&*door.office()?, ticket, number, part).await?)
}

async fn post_item(door: State, Json(ticket): Json<u32>) -> Answer<Json<ItemId>> {
    Ok(Json(posting::finish(&*door.office()?, ticket).await?))
}

async fn withdraw_item(door: State, Json(ticket): Json<u32>) -> Answer<Json<Option<ItemId>>> {
    Ok(Json(posting::withdraw(&*door.office()?, ticket).await))
}

async fn message(door: State, Path(id): Path<ItemId>) -> Answer<Json<String>> {
    Ok(Json(Outbox::of(&door.office()?.reporter()?).message(id)?))
}

async fn remove(door: State, Json(id): Json<ItemId>) -> Answer<()> {
    let office = door.office()?;
    office.change_outbox(move |outbox| outbox.remove(&id.to_string()).map(drop)).await?;
    office.show(|view| view.fetched.retain(|item| item.id != id));
    Ok(())
}

/// An item, as the page showed it when she was asked.
#[derive(Deserialize)]
struct Seen {
    id: ItemId,
    has_left: bool,
}

async fn remove_copy(door: State, Json(Seen { id, has_left }): Json<Seen>) -> Answer<()> {
    Ok(door.office()?.change_outbox(move |outbox| outbox.remove_copy(id, has_left).map(drop)).await?)
}

async fn open_sent(door: State, Path(id): Path<ItemId>) -> Answer<Json<record::Opened>> {
    Ok(Json(record::open(&door.office()?.reporter()?, id)?))
}

async fn sent_file(door: State, Path((id, name)): Path<(ItemId, String)>) -> Answer<Response> {
    let recorded = record::find(&door.office()?.reporter()?, id)?;
    let text = match &*name {
        Certificate::FILE => recorded.certificate().map(|certificate| certificate.to_json()),
        Listing::FILE => Some(serde_json::to_string_pretty(recorded.listing())?),
        _ => None,
    };
    Ok(download(&name, std::io::Cursor::new(text.context("your record has no such file")?)))
}

async fn keep_record(door: State, Json(is_kept): Json<bool>) -> Answer<()> {
    let office = door.office()?;
    blocking(move || {
        Record::of(&office.reporter()?).keep(is_kept)?;
        office.show(|view| view.fetched.retain(|_| is_kept));
        office.look();
        Ok(())
    })
    .await
}

async fn resume(door: State, Json(id): Json<ItemId>) -> Answer<()> {
    Ok(door.office()?.change_outbox(move |outbox| outbox.resume_one(id)).await?)
}

async fn send_anyway(door: State, Json(id): Json<ItemId>) -> Answer<()> {
    Ok(door.office()?.change_outbox(move |outbox| outbox.send_anyway(&id.to_string()).map(drop)).await?)
}

async fn find_hosts(door: State) -> Answer<()> {
    let office = door.office()?;
    blocking(move || {
        let reporter = office.reporter()?;
        reporter.find_hosts(Outbox::of(&reporter).hidden_from()?.as_ref()).map(|()| office.hurry())
    })
    .await
}

/// The file goes from its seal to the browser, and touches no disk on the way.
async fn reply_file(door: State, Path((id, number)): Path<(ItemId, usize)>) -> Answer<Response> {
    let reporter = door.office()?.reporter()?;
    let parcel = Mailbox::of(&reporter).parcel(id)?;
    let file = parcel.cover().contents.files().get(number).context("the reply has no such file")?.clone();
    let (sealed, opened) = tokio::io::duplex(1 << 16);
    // By its length, the browser can tell a file that was cut short.
    let answer = ([(CONTENT_LENGTH, file.size)], download(file.path.rsplit('/').next().unwrap_or_default(), opened));
    let mut out = SyncIoBridge::new(sealed);
    spawn_blocking(move || Mailbox::of(&reporter).write_file(id, &file.path, &mut out));
    Ok(answer.into_response())
}
