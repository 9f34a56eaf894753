//! Telling a bucket's own answers from those of whatever stands before it, such as a page about maintenance.
//!
//! `object_store` goes by the status alone. It would read such a page as an empty listing, an object or a write that was done.

use async_trait::async_trait;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use quick_xml::events::Event;
use reqwest::header::{CONTENT_TYPE, ETAG, LAST_MODIFIED};
use reqwest::{Method, StatusCode};

/// An answer that no S3 server gives to that request.
#[derive(Debug, thiserror::Error)]
#[error("something other than an S3 server answers in its place, with status {0}")]
pub(crate) struct Foreign(StatusCode);

/// A client that passes on a success or a "not found" only in the form that S3 gives it.
#[derive(Debug)]
pub(crate) struct OnlyS3(pub reqwest::Client);

/// What a request's success must look like.
#[derive(Clone, Copy)]
enum Form {
    Object,
    Nothing,
    /// XML whose outermost element's name starts so.
    Document(&'static str),
}

impl Form {
    fn of(request: &HttpRequest) -> Self {
        let asks = |name| request.uri().query().into_iter().flat_map(|it| it.split('&')).any(|it| it.starts_with(name));
        match *request.method() {
            Method::GET if ["list-type", "versions", "uploads"].into_iter().any(asks) => Self::Document("List"),
            Method::GET | Method::HEAD => Self::Object,
            Method::POST if asks("uploads") => Self::Document("InitiateMultipartUpload"),
            Method::POST if asks("uploadId") => Self::Document("CompleteMultipartUpload"),
            Method::POST => Self::Document("Delete"),
            _ => Self::Nothing,
        }
    }
}

#[async_trait]
impl HttpService for OnlyS3 {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let form = Form::of(&request);
        let answer = self.0.call(request).await?;
        let (status, headers) = (answer.status(), answer.headers());
        let foreign = || HttpError::new(HttpErrorKind::Decode, Foreign(status));
        let is_absent = status == StatusCode::NOT_FOUND;
        if !status.is_success() && !is_absent {
            return Ok(answer);
        }
        if !is_absent && matches!(form, Form::Object) {
            let is_dated = headers.contains_key(ETAG) || headers.contains_key(LAST_MODIFIED);
            return is_dated.then_some(answer).ok_or_else(foreign);
        }
        // An answer to HEAD has no body to go by.
        let is_text = headers.get(CONTENT_TYPE).is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
        let (head, body) = answer.into_parts();
        let body = body.bytes().await?;
        let fits = match form {
            _ if is_absent => body.is_empty() && !is_text || has_root(&body, "Error"),
            Form::Document(root) => has_root(&body, root),
            // Some servers call even an empty answer a page.
            _ => {
                body.trim_ascii().is_empty()
                    && (!is_text || status == StatusCode::NO_CONTENT || head.headers.contains_key(ETAG))
            }
        };
        fits.then(|| HttpResponse::from_parts(head, body.into())).ok_or_else(foreign)
    }
}

fn has_root(xml: &[u8], start: &str) -> bool {
    let mut reader = quick_xml::Reader::from_reader(xml);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => return root.local_name().as_ref().starts_with(start),
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};

    use crate::{Failure, Store};

    /// A bucket in whose place this answers every request.
    fn behind(status: u16, headers: &'static str, body: &'static str) -> Store {
        let server = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("endpoint = 'http://{}'", server.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut line in server.incoming().flatten() {
                let head =
                    Vec::from_iter(BufReader::new(&line).lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
                let (length, body) = (body.len(), if head[0].starts_with("HEAD") { "" } else { body });
                write!(
                    line,
                    "HTTP/1.1 {status} X\r\nConnection: close\r\n{headers}Content-Length: {length}\r\n\r\n{body}"
                )
                .unwrap();
            }
        });
        let text = endpoint + "\nname = 'n'\naccess_key_id = 'a'\nsecret_access_key = 's'";
        Store::in_bucket(&toml::from_str(&text).unwrap()).unwrap()
    }

    #[test]
    fn a_page_in_a_buckets_place_shows_nothing_and_does_nothing() {
        const PAGE: &str = "<html><body><h1>We will be back soon.</h1></body></html>";
        const HTML: &str = "Content-Type: text/html\r\n";
        let tagged = "Content-Type: text/html\r\nETag: \"1\"\r\n";
        for (status, headers, body) in
            [(200, HTML, PAGE), (200, tagged, PAGE), (404, HTML, PAGE), (200, "", "{\"ok\":true}"), (200, "", "")]
        {
            let store = behind(status, headers, body);
            let calls = [
                store.list("a").map(drop),
                store.folders("a").map(drop),
                store.read("a", 16).map(drop),
                store.write("a", Vec::new()),
                store.remove_all("a"),
            ];
            for (number, outcome) in calls.into_iter().enumerate() {
                let failure = Failure::of(&outcome.expect_err(&format!("call {number} at {status} {body}")));
                assert!(!failure.shows_a_loss(), "call {number} at {status} {body}");
            }
            assert!(store.lapses() > 0);
        }
    }

    #[test]
    fn a_write_is_taken_whatever_type_its_empty_answer_has() {
        behind(200, "Content-Type: text/html\r\nETag: \"1\"\r\n", "").write("a", Vec::new()).unwrap();
    }

    #[test]
    fn a_buckets_own_word_of_absence_is_taken() {
        let store = behind(404, "", "<?xml version=\"1.0\"?>\n<Error><Code>NoSuchKey</Code></Error>");
        assert_eq!(
            [store.read("a", 1).err(), store.version("a").err()].map(|it| Failure::of(&it.unwrap())),
            [Failure::Absent; 2]
        );
        assert_eq!(store.lapses(), 0);
    }
}
