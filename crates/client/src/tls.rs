//! Which servers a client trusts.

use std::sync::{Arc, Mutex, PoisonError};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{self, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

/// The usual checks, except that a server may show a trusted authority's own certificate.
/// That is what `openssl req -x509` makes.
#[derive(Debug)]
struct Verifier {
    trust: Mutex<Trust>,
    algorithms: WebPkiSupportedAlgorithms,
}

#[derive(Debug)]
struct Trust {
    trusted: Vec<CertificateDer<'static>>,
    roots: RootCertStore,
}

/// It loads no certificate until a node shows one.
pub(crate) fn config() -> rustls::ClientConfig {
    let provider = crypto::aws_lc_rs::default_provider();
    let algorithms = provider.signature_verification_algorithms;
    let trust = Mutex::new(Trust::of(Vec::new()));
    rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("the provider supports the default versions")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { trust, algorithms }))
        .with_no_client_auth()
}

/// What is wrong and what to do about it, if `error` is a failure of TLS.
pub(crate) fn complaint(error: &(dyn std::error::Error + 'static)) -> Option<String> {
    let Some(error) = error.downcast_ref::<Error>() else {
        // The source of an `io::Error` skips the error that it wraps.
        let wrapped = error.downcast_ref::<std::io::Error>().and_then(std::io::Error::get_ref);
        return complaint(wrapped.map(|it| it as _).or(error.source())?);
    };
    Some(match error {
        Error::InvalidCertificate(CertificateError::UnknownIssuer) => {
            "its certificate is not trusted: set SSL_CERT_FILE to a file that holds it, or its \
             authority's"
                .to_owned()
        }
        Error::InvalidMessage(_) => "it does not speak TLS: try http://".to_owned(),
        other => other.to_string(),
    })
}

/// webpki finds this out after it has checked the certificate's dates.
fn is_an_authoritys(error: &Error) -> bool {
    let Error::InvalidCertificate(CertificateError::Other(other)) = error else { return false };
    other.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity)
}

impl Trust {
    fn of(trusted: Vec<CertificateDer<'static>>) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted.iter().cloned());
        Self { trusted, roots }
    }

    fn check(
        &self,
        shown: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        now: UnixTime,
        algorithms: &WebPkiSupportedAlgorithms,
    ) -> Result<ServerCertVerified, Error> {
        let (parsed, algorithms) = (ParsedCertificate::try_from(shown)?, algorithms.all);
        let is_trusted_itself = self.trusted.contains(shown);
        match verify_server_cert_signed_by_trust_anchor(
            &parsed,
            &self.roots,
            chain,
            now,
            algorithms,
        ) {
            Err(error) if is_an_authoritys(&error) && is_trusted_itself => {}
            Err(error) if is_an_authoritys(&error) => Err(CertificateError::UnknownIssuer)?,
            other => other?,
        }
        match verify_server_name(&parsed, name) {
            // OpenSSL lists no names unless it is asked to, and the user chose this very certificate.
            Err(Error::InvalidCertificate(CertificateError::NotValidForNameContext {
                presented,
                ..
            })) if presented.is_empty() && is_trusted_itself => {}
            other => other?,
        }
        Ok(ServerCertVerified::assertion())
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        shown: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let mut trust = self.trust.lock().unwrap_or_else(PoisonError::into_inner);
        trust.check(shown, chain, name, now, &self.algorithms).or_else(|_| {
            // The node's certificate may have been renewed, and the file with it.
            *trust = Trust::of(rustls_native_certs::load_native_certs().certs);
            trust.check(shown, chain, name, now, &self.algorithms)
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(message, shown, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        shown: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(message, shown, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
