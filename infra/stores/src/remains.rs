//! What a bucket keeps out of its listings: objects' old versions, and the parts of uploads that never ended.
//!
//! `object_store` has no call for either, so these requests only borrow its signer.

use object_store::aws::AwsAuthorizer;
use object_store::client::{HttpRequest, HttpRequestBody};
use reqwest::{Method, StatusCode};
use serde::Deserialize;

use crate::S3;

#[derive(Clone, Copy)]
struct Kind {
    /// The query that lists them.
    listing: &'static str,
    id: &'static str,
    marker: &'static str,
    right: &'static str,
}

const VERSIONS: Kind =
    Kind { listing: "versions", id: "versionId", marker: "version-id-marker", right: "s3:ListBucketVersions" };
const UPLOADS: Kind =
    Kind { listing: "uploads", id: "uploadId", marker: "upload-id-marker", right: "s3:ListBucketMultipartUploads" };

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    version: Vec<Entry>,
    upload: Vec<Entry>,
    delete_marker: Vec<Entry>,
    is_truncated: bool,
    next_key_marker: String,
    #[serde(alias = "NextUploadIdMarker")]
    next_version_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Entry {
    key: String,
    #[serde(alias = "UploadId")]
    version_id: String,
    #[serde(default)]
    is_latest: bool,
    /// In RFC 3339.
    initiated: Option<String>,
}

impl S3 {
    /// Destroys all versions of the objects at or under a path, and all uploads to them. It takes an ordinary deletion too,
    /// since a server that keeps no versions may list none.
    pub async fn destroy_remains(&self, path: &str) -> anyhow::Result<()> {
        self.abort_uploads(path, |_| true).await?;
        // What a listing shows goes last, so whoever is cut short finds the work again, and no old version comes to light.
        let mut versions = self.list(VERSIONS, path).await?;
        versions.sort_by_key(|version| version.is_latest);
        self.delete(VERSIONS, versions).await
    }

    /// Destroys all but the latest version of an object that is written again and again.
    pub async fn destroy_old_versions(&self, key: &str) -> anyhow::Result<()> {
        let (latest, old): (Vec<_>, _) = self.list(VERSIONS, key).await?.into_iter().partition(|it| it.is_latest);
        if latest.is_empty() { Ok(()) } else { self.delete(VERSIONS, old).await }
    }

    /// Destroys the uploads at or under a path that are due, by when they began.
    pub async fn abort_uploads(&self, path: &str, is_due: impl Fn(Option<&str>) -> bool) -> anyhow::Result<()> {
        let mut uploads = self.list(UPLOADS, path).await?;
        uploads.retain(|upload| is_due(upload.initiated.as_deref()));
        self.delete(UPLOADS, uploads).await
    }

    async fn list(&self, kind: Kind, path: &str) -> anyhow::Result<Vec<Entry>> {
        let (mut entries, mut after) = (Vec::new(), None::<(String, String)>);
        loop {
            let mut query = vec![(kind.listing, ""), ("prefix", path)];
            query.extend(after.iter().flat_map(|(key, id)| [("key-marker", &**key), (kind.marker, id)]));
            let page: Page = match self.request(Method::GET, None, &query).await? {
                (StatusCode::OK, answer) => quick_xml::de::from_reader(&answer[..])?,
                // The server has no such things, or the bucket has nothing.
                (StatusCode::NOT_IMPLEMENTED | StatusCode::NOT_FOUND, _) if after.is_none() => Page::default(),
                (status, _) => {
                    anyhow::bail!("it answers {status} to a listing of {}, which takes {}", kind.listing, kind.right)
                }
            };
            let is_within =
                |it: &Entry| it.key.strip_prefix(path).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'));
            entries.extend([page.version, page.upload, page.delete_marker].into_iter().flatten().filter(is_within));
            if !page.is_truncated {
                return Ok(entries);
            }
            let next = Some((page.next_key_marker, page.next_version_id_marker));
            anyhow::ensure!(next != after, "its listing of {} never ends", kind.listing);
            after = next;
        }
    }

    async fn delete(&self, kind: Kind, entries: Vec<Entry>) -> anyhow::Result<()> {
        for Entry { key, version_id, .. } in entries {
            let (status, _) = self.request(Method::DELETE, Some(&key), &[(kind.id, &version_id)]).await?;
            let is_gone = status.is_success() || status == StatusCode::NOT_FOUND;
            anyhow::ensure!(is_gone, "it answers {status} to deleting one of the {} of {key}", kind.listing);
        }
        Ok(())
    }

    async fn request(
        &self,
        method: Method,
        key: Option<&str>,
        query: &[(&str, &str)],
    ) -> anyhow::Result<(StatusCode, bytes::Bytes)> {
        let mut url = self.url.clone();
        url.path_segments_mut().expect("it has a host").extend(key.iter().flat_map(|key| key.split('/')));
        url.query_pairs_mut().extend_pairs(query);
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        (*request.method_mut(), *request.uri_mut()) = (method, url.as_str().parse()?);
        let keys = self.objects.credentials().get_credential().await?;
        AwsAuthorizer::new(&keys, "s3", &self.region).try_authorize(&mut request, None)?;
        let answer = self.http.execute(request).await?;
        Ok((answer.status(), answer.into_body().bytes().await?))
    }
}
