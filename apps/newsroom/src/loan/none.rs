//! A system on which the app lends nothing.

use alibi_base::{Home, Identity};
use alibi_client::Reporter;
use tokio_util::sync::CancellationToken;

pub struct Lender;

impl Lender {
    pub fn bind(_: Reporter, _: CancellationToken) -> std::io::Result<Self> {
        Ok(Self)
    }

    pub async fn serve(self) {}
}

pub fn is_lending(_: &Home) -> bool {
    false
}

pub fn key_from_app(_: &Home) -> Option<Identity> {
    None
}
