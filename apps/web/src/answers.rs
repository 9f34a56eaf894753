//! What a route answers, beside JSON.

use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::io::AsyncRead;
use tokio_util::io::ReaderStream;

pub type Answer<T> = Result<T, Failure>;

/// Any error. In the page, `call` throws its words.
pub struct Failure(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (StatusCode::UNPROCESSABLE_ENTITY, format!("{:#}", self.0)).into_response()
    }
}

/// Bytes that the browser saves under this name, and never shows or runs, whatever they are.
pub fn download(name: &str, bytes: impl AsyncRead + Send + 'static) -> Response {
    let name = utf8_percent_encode(name, NON_ALPHANUMERIC);
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename*=UTF-8''{name}")),
        (header::CONTENT_SECURITY_POLICY, "sandbox allow-downloads".to_owned()),
    ];
    (headers, Body::from_stream(ReaderStream::with_capacity(bytes, 1 << 16))).into_response()
}
