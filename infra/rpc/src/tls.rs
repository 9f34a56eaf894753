//! TLS 1.3 with raw public keys (RFC 7250): no certificates, names or wall clocks.

use std::fmt;
use std::sync::Arc;

use alibi_base::{Identity, PublicKey, Signature};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::{CertifiedKey, Signer, SigningKey};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureAlgorithm, SignatureScheme};

/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410).
const KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
const PROTOCOL: &[u8] = b"alibi/1";
const SUPPORTED: &str = "the provider has TLS 1.3 with QUIC's initial cipher";

pub(crate) fn server(
    identity: &Identity,
    admit: impl Fn(&PublicKey) -> Result<(), crate::Error> + Send + Sync + 'static,
) -> Arc<QuicServerConfig> {
    let mut config = rustls::ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
        .with_client_cert_verifier(Arc::new(Wanted(Box::new(admit))))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own_key(identity))));
    config.alpn_protocols = vec![PROTOCOL.into()];
    // A resumed session would skip the admission check.
    config.send_tls13_tickets = 0;
    Arc::new(config.try_into().expect(SUPPORTED))
}

pub(crate) fn client(identity: &Identity, expected: PublicKey) -> Arc<QuicClientConfig> {
    let mut config = rustls::ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Wanted(Box::new(move |key| {
            (*key == expected).then_some(()).ok_or(crate::Error::WrongKey)
        }))))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own_key(identity))));
    config.alpn_protocols = vec![PROTOCOL.into()];
    config.resumption = Resumption::disabled();
    Arc::new(config.try_into().expect(SUPPORTED))
}

/// The key that the other side proved in the handshake.
pub(crate) fn peer_key(connection: &quinn::Connection) -> Option<PublicKey> {
    parse(connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?.first()?)
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

fn parse(der: &CertificateDer) -> Option<PublicKey> {
    der.strip_prefix(KEY_PREFIX)?.try_into().ok().map(PublicKey)
}

fn own_key(identity: &Identity) -> Arc<CertifiedKey> {
    let der = [KEY_PREFIX, &identity.public().0].concat();
    Arc::new(CertifiedKey::new(vec![der.into()], Arc::new(OwnKey(identity.clone()))))
}

/// Signs handshakes. What TLS signs starts with 64 spaces, which no purpose of ours does.
#[derive(Debug, Clone)]
struct OwnKey(Identity);

impl SigningKey for OwnKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&self.scheme()).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for OwnKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign_bare(message).0.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

type Check = dyn Fn(&PublicKey) -> Result<(), crate::Error> + Send + Sync;

/// Which keys the other side may have.
struct Wanted(Box<Check>);

impl fmt::Debug for Wanted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Wanted")
    }
}

impl Wanted {
    fn check(&self, der: &CertificateDer) -> Result<PublicKey, Error> {
        let key = parse(der).ok_or(CertificateError::ApplicationVerificationFailure)?;
        // The other side tells these apart by the alert that each becomes.
        match self.0(&key) {
            Ok(()) => Ok(key),
            Err(crate::Error::NotReady) => Err(CertificateError::UnknownIssuer.into()),
            Err(_) => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }
}

/// The methods that rustls asks of both sides' verifiers.
macro_rules! verify_ed25519 {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            der: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = self.check(der)?;
            match signed.signature().try_into() {
                Ok(bytes) if key.verifies_bare(message, &Signature(bytes)) => Ok(HandshakeSignatureValid::assertion()),
                _ => Err(CertificateError::BadSignature.into()),
            }
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Wanted {
    fn verify_server_cert(
        &self,
        der: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check(der).map(|_| ServerCertVerified::assertion())
    }

    verify_ed25519!();
}

impl ClientCertVerifier for Wanted {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        der: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check(der).map(|_| ClientCertVerified::assertion())
    }

    verify_ed25519!();
}
