//! TLS for QUIC, in which both sides show a key.

use std::sync::Arc;

use alibi_base::{Identity, PublicKey};
use alibi_net::tls;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::CertificateError;
use rustls::pki_types::CertificateDer;

const PROTOCOL: &[u8] = b"alibi/1";
const SUPPORTED: &str = "the provider has TLS 1.3 with QUIC's initial cipher";

pub(crate) fn server(
    identity: &Identity,
    admit: impl Fn(&PublicKey) -> Result<(), crate::Error> + Send + Sync + 'static,
) -> Arc<QuicServerConfig> {
    // The other side tells these apart by the alert that each becomes.
    let alert = |error| match error {
        crate::Error::NotReady => CertificateError::UnknownIssuer,
        _ => CertificateError::ApplicationVerificationFailure,
    };
    let mut config = tls::server(identity, Some(Box::new(move |key| admit(key).map_err(alert))));
    config.alpn_protocols = vec![PROTOCOL.into()];
    Arc::new(config.try_into().expect(SUPPORTED))
}

pub(crate) fn client(identity: &Identity, expected: PublicKey) -> Arc<QuicClientConfig> {
    let mut config = tls::client(Some(identity), expected);
    config.alpn_protocols = vec![PROTOCOL.into()];
    Arc::new(config.try_into().expect(SUPPORTED))
}

/// The key that the other side proved in the handshake.
pub(crate) fn peer_key(connection: &quinn::Connection) -> Option<PublicKey> {
    tls::parse(connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.first()?)
}
