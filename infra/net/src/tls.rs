//! TLS 1.3 with raw public keys (RFC 7250): no certificates, names or wall clocks.

use std::fmt;
use std::sync::Arc;

use alibi_base::{Identity, PublicKey, Signature};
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
const SUPPORTED: &str = "the provider has TLS 1.3";

/// With no `admit`, callers show no key.
pub fn server(identity: &Identity, admit: Option<Box<Check>>) -> rustls::ServerConfig {
    let builder = rustls::ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED);
    let builder = match admit {
        Some(admit) => builder.with_client_cert_verifier(Arc::new(Wanted(admit))),
        None => builder.with_no_client_auth(),
    };
    let mut config = builder.with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own_key(identity))));
    // A resumed session would skip the admission check, and would link a reporter's connections.
    config.send_tls13_tickets = 0;
    config
}

pub fn client(identity: Option<&Identity>, expected: PublicKey) -> rustls::ClientConfig {
    let check =
        move |key: &PublicKey| (*key == expected).then_some(()).ok_or(CertificateError::ApplicationVerificationFailure);
    let builder = rustls::ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect(SUPPORTED)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Wanted(Box::new(check))));
    let mut config = match identity.map(own_key) {
        Some(key) => builder.with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(key))),
        None => builder.with_no_client_auth(),
    };
    config.resumption = Resumption::disabled();
    config
}

fn provider() -> Arc<CryptoProvider> {
    Arc::new(aws_lc_rs::default_provider())
}

/// The key in what the other side showed for a certificate.
pub fn parse(der: &CertificateDer) -> Option<PublicKey> {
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

/// Says whether the other side may have a key. Its error becomes the alert that the other side gets.
pub type Check = dyn Fn(&PublicKey) -> Result<(), CertificateError> + Send + Sync;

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
        Ok(self.0(&key).map(|()| key)?)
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
