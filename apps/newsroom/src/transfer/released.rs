//! The records that releases up to 0.8.0 kept of a file. They are only looked for, to tell her that it starts again.

use alibi_base::Hash;
use alibi_client::{Profile, Reporter};
use alibi_protocol::upload::Manifest;
use alibi_records::receipts::story_key;

/// Whether one of them has sent this file, or begun to, under these terms.
pub fn has_begun(reporter: &Reporter, profile: &Profile, service: &str, manifest: &Manifest) -> bool {
    let (seed, story) = (reporter.identity.seed(), profile.story.as_deref().map(story_key));
    let tagged = [&profile.policy.canonical(), &profile.policy]
        .map(|policy| format!("item-{:.32}", Hash::of("alibi item 1", &(seed, policy, &story, manifest.sha256))));
    // Up to 0.6.0 a session named no item.
    let terms = (profile.bureaus.to_string(), service, &profile.policy, &profile.story);
    let untagged = manifest.id(&Hash::of("alibi upload secret", &(seed, terms, manifest))).to_string();
    let folder = reporter.home.path().join(super::record::FOLDER);
    tagged.iter().chain([&untagged]).any(|name| folder.join(format!("{name}.toml")).exists())
}
