//! Who is answered, and what a browser may do with the answer.
//!
//! Any user of the machine can connect to the port, and any web site can have her browser do so. Neither knows the
//! secret, which begins every path. It is not a cookie, since a browser gives a cookie to every port of its host,
//! another user's among them. `Host` and `Origin` shut out a web site that has somehow learnt the secret.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;

/// The page loads nothing from elsewhere, and no script of its own can turn a string into markup.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types keeper";

const HEADERS: [(&str, &str); 6] = [
    ("content-security-policy", POLICY),
    ("x-content-type-options", "nosniff"),
    ("referrer-policy", "same-origin"),
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
];

pub struct Guard {
    pub host: String,
    pub secret: String,
    /// By this the page's worker knows this program's answers.
    pub watchword: String,
}

impl Guard {
    fn admits(&self, request: &Request) -> bool {
        let headers = request.headers();
        let given = request.uri().path().split('/').nth(1).unwrap_or_default();
        bool::from(given.as_bytes().ct_eq(self.secret.as_bytes()))
            && headers.get(header::HOST).is_some_and(|host| *host == self.host)
            && headers.get(header::ORIGIN).is_none_or(|origin| *origin == format!("http://{}", self.host))
    }
}

pub async fn guard(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let mut response = if guard.admits(&request) {
        ([("x-watchword", guard.watchword.clone())], next.run(request).await).into_response()
    } else {
        (StatusCode::FORBIDDEN, "Open the whole address that Alibi printed when it started.\n").into_response()
    };
    for (name, value) in HEADERS {
        response.headers_mut().append(name, HeaderValue::from_static(value));
    }
    response
}
