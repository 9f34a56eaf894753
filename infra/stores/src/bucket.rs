//! Opening an S3 bucket, and calling it from a thread that may block.

use std::io::{self, ErrorKind};
use std::time::Duration;

use alibi_base::BadInput;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ClientOptions, RetryConfig};
use serde::Deserialize;
use tokio::runtime::{Builder, Runtime};

const RETRIES: usize = 2;
const RETRY_WITHIN: Duration = Duration::from_secs(5);

/// Nothing has a default that leads elsewhere: the client asks neither the environment nor a cloud's metadata service.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bucket {
    endpoint: String,
    name: String,
    region: Option<String>,
    access_key_id: String,
    secret_access_key: String,
    /// The operator's word that its server has a write on disk before it answers. No S3 call shows that.
    #[serde(default)]
    pub syncs: bool,
}

impl Bucket {
    pub fn place(&self) -> String {
        format!("{}/{}", self.endpoint.trim_end_matches('/'), self.name)
    }

    pub(crate) fn server(&self) -> String {
        self.endpoint.split('/').nth(2).unwrap_or_default().to_ascii_lowercase()
    }

    /// This bucket, if the other's endpoint leads to the same server.
    pub(crate) fn by_way_of(&self, other: &Self) -> Self {
        Self { endpoint: other.endpoint.clone(), ..self.clone() }
    }

    /// Nothing is sent yet.
    pub fn open(&self) -> Result<AmazonS3, BadInput> {
        self.open_with(ClientOptions::new())
    }

    pub(crate) fn open_with(&self, options: ClientOptions) -> Result<AmazonS3, BadInput> {
        let endpoint = self.endpoint.trim_end_matches('/');
        if !["http://", "https://"].iter().any(|scheme| endpoint.starts_with(scheme)) {
            return Err(BadInput(format!("the endpoint {endpoint:?} must start with http:// or https://")));
        }
        let region = self.region.as_deref().unwrap_or("us-east-1");
        // These go into a request's address and headers, where the client would panic at any other character.
        let sent =
            [("endpoint", endpoint), ("name", &self.name), ("region", region), ("access_key_id", &self.access_key_id)];
        let is_plain = |text: &str| text.chars().all(|c| c.is_ascii_graphic() && !"\"<>\\^`{|}?#".contains(c));
        if let Some((field, _)) = sent.iter().find(|(_, text)| text.is_empty() || !is_plain(text)) {
            return Err(BadInput(format!("a bucket's {field} is empty, or has a space or another odd character")));
        }
        // Naming a proxy that serves no host keeps out the environment's, which could carry items off the site.
        let options = options.with_allow_http(true).with_proxy_url(endpoint).with_proxy_excludes("*,0.0.0.0/0,::/0");
        AmazonS3Builder::new()
            .with_client_options(options)
            .with_endpoint(endpoint)
            .with_bucket_name(&self.name)
            .with_region(region)
            .with_access_key_id(&self.access_key_id)
            .with_secret_access_key(&self.secret_access_key)
            .with_retry(RetryConfig { max_retries: RETRIES, retry_timeout: RETRY_WITHIN, ..RetryConfig::default() })
            .build()
            .map_err(|why| BadInput(format!("{}: {why}", self.place())))
    }
}

/// One store's own threads, so that a store which hangs uses up nobody else's.
pub struct Caller(Option<Runtime>);

impl Caller {
    pub fn new() -> io::Result<Self> {
        Ok(Self(Some(Builder::new_multi_thread().worker_threads(1).enable_all().build()?)))
    }

    /// Blocks. It fails with `NotFound` only if the store answers that nothing is there.
    pub fn call<T>(&self, call: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        self.wait_for(call).map_err(plainly)
    }

    pub(crate) fn wait_for<T>(&self, work: impl Future<Output = T>) -> T {
        self.0.as_ref().expect("it is not dropped").block_on(work)
    }
}

impl Drop for Caller {
    /// A plain drop would panic inside another runtime.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

pub(crate) fn plainly(error: object_store::Error) -> io::Error {
    match error {
        object_store::Error::NotFound { .. } => io::Error::new(ErrorKind::NotFound, error),
        error => io::Error::other(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Without its endpoint or a key, `object_store` would ask Amazon or a metadata service. Nothing is sent here.
    #[test]
    fn a_bucket_that_lacks_its_endpoint_or_a_key_is_refused() {
        let lines = ["endpoint = 'http://127.0.0.1:9'", "name = 'n'", "access_key_id = 'a'", "secret_access_key = 's'"];
        let opens = |text: String| toml::from_str::<Bucket>(&text).is_ok_and(|bucket| bucket.open().is_ok());
        assert!(opens(lines.join("\n")));
        for line in lines {
            assert!(!opens(lines.join("\n").replace(line, "")), "{line}");
        }
        for (sound, odd) in [("'http://127.0.0.1:9'", "''"), ("'a'", "''"), ("'a'", "\"a\\n\""), ("'n'", "'n n'")] {
            assert!(!opens(lines.join("\n").replace(sound, odd)), "{odd}");
        }
    }
}
