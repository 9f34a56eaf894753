//! A store in an S3 bucket.

use std::io::{self, Cursor, ErrorKind, Read};
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use serde::Deserialize;
use tokio::runtime::{Builder, Runtime};

use super::medium::Medium;
use crate::item::{FILES, Name};
use crate::partial::MANIFEST;
use alibi_protocol::upload::Manifest;

/// A large item is written and read in parts of this size. S3 wants at least 5 MiB.
const PART_BYTES: u64 = 8 << 20;
const RETRIES: usize = 2;
const RETRY_WITHIN: Duration = Duration::from_secs(5);
const TRIAL: &str = "trial";

/// Nothing has a default that leads elsewhere: the client asks neither the environment nor a cloud's metadata service.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    endpoint: String,
    name: String,
    region: Option<String>,
    access_key_id: String,
    secret_access_key: String,
}

pub struct Bucket {
    place: String,
    client: AmazonS3,
    /// There until it is dropped.
    runtime: Option<Runtime>,
}

impl Bucket {
    pub fn new(settings: Settings) -> anyhow::Result<Self> {
        let endpoint = settings.endpoint.trim_end_matches('/');
        let is_url = ["http://", "https://"].iter().any(|scheme| endpoint.starts_with(scheme));
        anyhow::ensure!(is_url, "the endpoint {endpoint:?} must start with http:// or https://");
        // Naming a proxy that serves no host keeps out the environment's, which could carry items off the site.
        let options =
            ClientOptions::new().with_allow_http(true).with_proxy_url(endpoint).with_proxy_excludes("*,0.0.0.0/0,::/0");
        let place = format!("{endpoint}/{}", settings.name);
        let client = AmazonS3Builder::new()
            .with_client_options(options)
            .with_endpoint(endpoint)
            .with_bucket_name(settings.name)
            .with_region(settings.region.as_deref().unwrap_or("us-east-1"))
            .with_access_key_id(settings.access_key_id)
            .with_secret_access_key(settings.secret_access_key)
            .with_retry(RetryConfig { max_retries: RETRIES, retry_timeout: RETRY_WITHIN, ..RetryConfig::default() })
            .build()
            .with_context(|| place.clone())?;
        Ok(Self { place, client, runtime: Some(Builder::new_multi_thread().worker_threads(1).enable_all().build()?) })
    }

    fn call<T>(&self, call: impl Future<Output = object_store::Result<T>>) -> io::Result<T> {
        self.runtime.as_ref().expect("it is not dropped").block_on(call).map_err(|error| match error {
            object_store::Error::NotFound { .. } => io::Error::new(ErrorKind::NotFound, error),
            error => io::Error::other(error),
        })
    }

    fn write_in_parts(&self, path: &str, source: &mut dyn Read) -> io::Result<()> {
        let mut next = || {
            let mut part = Vec::new();
            (&mut *source).take(PART_BYTES).read_to_end(&mut part).map(|_| part)
        };
        let mut part = next()?;
        if (part.len() as u64) < PART_BYTES {
            return self.write(path, &part);
        }
        let mut upload = self.call(self.client.put_multipart(&key(path)?))?;
        let write = || {
            while !part.is_empty() {
                self.call(upload.put_part(part.into()))?;
                part = next()?;
            }
            self.call(upload.complete()).map(drop)
        };
        write().inspect_err(|_| drop(self.call(upload.abort())))
    }
}

impl Drop for Bucket {
    /// A plain drop would panic inside another runtime.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Medium for Bucket {
    fn place(&self) -> String {
        self.place.clone()
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let found = self.call(self.client.list_with_delimiter(Some(&key(path)?)))?;
        let paths = found.objects.into_iter().map(|object| object.location).chain(found.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    fn open(&self, path: &str) -> io::Result<Box<dyn Read + '_>> {
        let key = key(path)?;
        let unread = 0..self.call(self.client.head(&key))?.size;
        Ok(Box::new(Parts { bucket: self, key, unread, part: Cursor::default() }))
    }

    fn read_span(&self, path: &str, span: Range<u64>) -> io::Result<Vec<u8>> {
        let (mut bytes, key) = (vec![0; (span.end - span.start) as usize], key(path)?);
        Parts { bucket: self, key, unread: span, part: Cursor::default() }.read_exact(&mut bytes).map(|()| bytes)
    }

    fn write(&self, path: &str, bytes: &[u8]) -> io::Result<()> {
        self.call(self.client.put(&key(path)?, bytes.to_vec().into())).map(drop)
    }

    fn write_item(&self, name: &Name, manifest: &Manifest, source: &mut dyn Read) -> io::Result<()> {
        self.write_in_parts(&name.path(manifest), source)?;
        if name.is(FILES) {
            self.write(&format!("{name}/{MANIFEST}"), toml::to_string(manifest).map_err(io::Error::other)?.as_bytes())?;
        }
        Ok(())
    }

    fn try_writing(&self) -> io::Result<()> {
        self.write(TRIAL, TRIAL.as_bytes())
    }
}

fn key(path: &str) -> io::Result<Path> {
    Path::parse(path).map_err(io::Error::other)
}

struct Parts<'a> {
    bucket: &'a Bucket,
    key: Path,
    unread: Range<u64>,
    part: Cursor<Vec<u8>>,
}

impl Read for Parts<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.part.position() == self.part.get_ref().len() as u64 && !self.unread.is_empty() {
            let span = self.unread.start..self.unread.end.min(self.unread.start + PART_BYTES);
            self.part = Cursor::new(self.bucket.call(self.bucket.client.get_range(&self.key, span.clone()))?.into());
            self.unread.start = span.end;
        }
        self.part.read(buffer)
    }
}
