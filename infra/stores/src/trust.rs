//! Which certificates a bucket's server may show.

use std::sync::Arc;

use alibi_base::BadInput;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

/// Takes a certificate that one of these has signed, or that is one of them.
///
/// rustls alone refuses the second if it calls itself an authority, as one from `openssl req -x509` does.
#[derive(Debug)]
struct Trusted {
    certificates: Vec<CertificateDer<'static>>,
    authorities: RootCertStore,
    algorithms: WebPkiSupportedAlgorithms,
}

/// Trusts the certificates in a PEM text, or else the host's, which may be none.
pub(crate) fn config(pem: Option<&str>) -> Result<ClientConfig, BadInput> {
    let trusted =
        Trusted::new(pem.map_or_else(|| Ok(rustls_native_certs::load_native_certs().certs), certificates_in)?);
    let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().map_err(BadInput::new)?;
    Ok(builder.dangerous().with_custom_certificate_verifier(Arc::new(trusted)).with_no_client_auth())
}

fn certificates_in(pem: &str) -> Result<Vec<CertificateDer<'static>>, BadInput> {
    let unindented = Vec::from_iter(pem.lines().map(str::trim)).join("\n");
    let read = CertificateDer::pem_slice_iter(unindented.as_bytes()).collect::<Result<Vec<_>, _>>();
    let read = read.ok().filter(|all| !all.is_empty());
    read.ok_or(BadInput::new("a bucket's certificate must be the text of a PEM file, from BEGIN to END"))
}

impl Trusted {
    fn new(certificates: Vec<CertificateDer<'static>>) -> Self {
        let mut authorities = RootCertStore::empty();
        authorities.add_parsable_certificates(certificates.iter().cloned());
        Self { certificates, authorities, algorithms: aws_lc_rs::default_provider().signature_verification_algorithms }
    }
}

impl ServerCertVerifier for Trusted {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let parsed = ParsedCertificate::try_from(own)?;
        if !self.certificates.iter().any(|trusted| trusted[..] == own[..]) {
            verify_server_cert_signed_by_trust_anchor(
                &parsed,
                &self.authorities,
                intermediates,
                now,
                self.algorithms.all,
            )?;
        }
        verify_server_name(&parsed, name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signed, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signed, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For `localhost`, from `openssl req -x509`.
    const SELF_SIGNED: &str = "
        -----BEGIN CERTIFICATE-----
        MIIBljCCATugAwIBAgIUYy3iDS5awL/E4coA7iQBaZxulaYwCgYIKoZIzj0EAwIw
        FDESMBAGA1UEAwwJbG9jYWxob3N0MCAXDTI3MDExMDAxNDMzOFoYDzIxMjYxMjE3
        MDE0MzM4WjAUMRIwEAYDVQQDDAlsb2NhbGhvc3QwWTATBgcqhkjOPQIBBggqhkjO
        PQMBBwNCAASTzBNGqphRrokYn+qARJpmJY9OSbx5px/rew9TGY2KfN6um6sOVThl
        ai1uMCuW59Fs9BBv/ejHZNaBlpS36czAo2kwZzAdBgNVHQ4EFgQU25UN+f6OGe7J
        Ux104X27zZiq+7MwHwYDVR0jBBgwFoAU25UN+f6OGe7JUx104X27zZiq+7MwDwYD
        VR0TAQH/BAUwAwEB/zAUBgNVHREEDTALgglsb2NhbGhvc3QwCgYIKoZIzj0EAwID
        SQAwRgIhAP/ov4TtuFwogFMlA1MqvEtaUH2xqw461/gV7R1SXsXRAiEAw96EJd31
        iNBxG8+nn76f/Yz3Ml6g7XjDrMxMrKiGjyY=
        -----END CERTIFICATE-----";

    #[test]
    fn a_self_signed_certificate_passes_once_it_is_trusted_and_only_for_its_own_name() {
        let own = certificates_in(SELF_SIGNED).unwrap();
        let passes = |trusted: &[CertificateDer<'static>], name: &str| {
            let name = name.try_into().unwrap();
            Trusted::new(trusted.into()).verify_server_cert(&own[0], &[], &name, &[], UnixTime::now()).is_ok()
        };
        assert!(passes(&own, "localhost"));
        assert!(!passes(&own, "example.org") && !passes(&[], "localhost"));
        assert!(config(Some("/etc/alibi/s3.crt")).is_err());
    }
}
