//! Mutual TLS between the processes of a cluster.
//!
//! A certificate proves membership of the cluster, not a host name, so nodes can move freely.

use std::fmt::Display;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};

use crate::Error;

const NODE_NAME: &str = "kiln-node";
/// The name in a certificate that reaches only the services that a worker needs.
const WORKER_NAME: &str = "kiln-worker-only";
const WORKER_DIRECTORY: &str = "worker";
const AUTHORITY_FILE: &str = "ca.pem";
const CERTIFICATE_FILE: &str = "node.pem";
const KEY_FILE: &str = "node.key";

/// A cluster's TLS credentials.
#[derive(Clone, Debug)]
pub struct Tls {
    client: Arc<rustls::ClientConfig>,
    server: Arc<rustls::ServerConfig>,
    expiry: Option<SystemTime>,
    is_worker_only: bool,
}

fn with_path<T>(path: &Path, result: Result<T, impl Display>) -> Result<T, Error> {
    result.map_err(|cause| Error::Certificate {
        path: path.to_owned(),
        cause: cause.to_string(),
    })
}

fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    with_path(
        path,
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect),
    )
}

impl Tls {
    /// Loads `ca.pem`, `node.pem` and `node.key` from `directory`. Fails unless peers would accept
    /// the certificate now.
    pub fn load(directory: &Path) -> Result<Self, Error> {
        let (authority_path, key_path) = (directory.join(AUTHORITY_FILE), directory.join(KEY_FILE));
        let mut roots = rustls::RootCertStore::empty();
        for certificate in read_certificates(&authority_path)? {
            with_path(&authority_path, roots.add(certificate))?;
        }
        let roots = Arc::new(roots);
        let certificate_path = directory.join(CERTIFICATE_FILE);
        let chain = read_certificates(&certificate_path)?;
        let key = with_path(&key_path, PrivateKeyDer::from_pem_file(&key_path))?;

        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        provider.cipher_suites =
            vec![rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);
        let versions = [&rustls::version::TLS13];
        let verifier = rustls::server::WebPkiClientVerifier::builder_with_provider(
            roots.clone(),
            provider.clone(),
        );
        let verifier = with_path(&authority_path, verifier.build())?;
        let (leaf, intermediates) = with_path(
            &certificate_path,
            chain.split_first().ok_or("the file has no certificate"),
        )?;
        let verify_at = |time| verifier.verify_client_cert(leaf, intermediates, time);
        with_path(&certificate_path, verify_at(UnixTime::now()))?;
        // The verifier reveals `not_after` only in its error.
        let expiry = match verify_at(UnixTime::since_unix_epoch(Duration::MAX)) {
            Err(rustls::Error::InvalidCertificate(rustls::CertificateError::ExpiredContext {
                not_after,
                ..
            })) => Some(SystemTime::UNIX_EPOCH + Duration::from_secs(not_after.as_secs())),
            _ => None,
        };
        let is_worker_only = is_worker_certificate(leaf);
        let server = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&versions)
            .and_then(|builder| {
                builder
                    .with_client_cert_verifier(verifier)
                    .with_single_cert(chain.clone(), key.clone_key())
            });
        let client = rustls::ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&versions)
            .and_then(|builder| {
                builder
                    .with_root_certificates(roots)
                    .with_client_auth_cert(chain, key)
            });
        Ok(Self {
            client: Arc::new(with_path(&key_path, client)?),
            server: Arc::new(with_path(&key_path, server)?),
            expiry,
            is_worker_only,
        })
    }

    /// Returns the files that [`Self::load`] reads from `directory`.
    pub fn list_files(directory: &Path) -> [PathBuf; 3] {
        [AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE].map(|name| directory.join(name))
    }

    /// Returns whether the certificate is a worker's, with which a process cannot listen.
    pub fn is_worker_only(&self) -> bool {
        self.is_worker_only
    }

    pub(crate) fn get_expiry(&self) -> Option<SystemTime> {
        self.expiry
    }

    pub(crate) fn create_session(
        &self,
        is_client: bool,
    ) -> Result<Box<rustls::Connection>, rustls::Error> {
        let mut session: rustls::Connection = if is_client {
            let name = ServerName::try_from(NODE_NAME).expect("NODE_NAME is a valid DNS name");
            rustls::ClientConnection::new(self.client.clone(), name)?.into()
        } else {
            rustls::ServerConnection::new(self.server.clone())?.into()
        };
        session.set_buffer_limit(Some(256 << 10));
        Ok(Box::new(session))
    }
}

/// Returns whether the peer of `session` has presented a worker's certificate.
pub(crate) fn has_worker_certificate(session: &rustls::Connection) -> bool {
    (session.peer_certificates().and_then(<[_]>::first)).is_some_and(is_worker_certificate)
}

fn is_worker_certificate(leaf: &CertificateDer) -> bool {
    let name = ServerName::try_from(WORKER_NAME).expect("WORKER_NAME is a valid DNS name");
    rustls::server::ParsedCertificate::try_from(leaf)
        .is_ok_and(|leaf| rustls::client::verify_server_name(&leaf, &name).is_ok())
}

/// Writes a new authority's certificate and a node certificate and key to `directory`, and the same
/// files for workers to its subdirectory `worker`.
///
/// Existing files are never overwritten. The authority's key is discarded.
pub fn generate_certificates(directory: &Path) -> Result<(), Error> {
    use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};

    let authority = with_path(directory, create_authority())?;
    for (directory, subject, usages) in [
        (directory, NODE_NAME, vec![ServerAuth, ClientAuth]),
        (
            &directory.join(WORKER_DIRECTORY),
            WORKER_NAME,
            vec![ClientAuth],
        ),
    ] {
        with_path(directory, std::fs::create_dir_all(directory))?;
        for (name, contents) in with_path(directory, create_pem_files(&authority, subject, usages))?
        {
            let path = directory.join(name);
            let file = std::fs::File::options()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(&path);
            with_path(
                &path,
                file.and_then(|mut file| file.write_all(contents.as_bytes())),
            )?;
        }
    }
    Ok(())
}

type Authority = rcgen::CertifiedIssuer<'static, rcgen::KeyPair>;

fn create_authority() -> Result<Authority, rcgen::Error> {
    let mut parameters = rcgen::CertificateParams::default();
    parameters.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    let authority_name = format!("Kiln cluster {:016x}", rand::random::<u64>());
    parameters
        .distinguished_name
        .push(rcgen::DnType::CommonName, authority_name);
    Authority::self_signed(parameters, rcgen::KeyPair::generate()?)
}

fn create_pem_files(
    authority: &Authority,
    subject: &str,
    usages: Vec<rcgen::ExtendedKeyUsagePurpose>,
) -> Result<[(&'static str, String); 3], rcgen::Error> {
    let mut parameters = rcgen::CertificateParams::new([subject.to_owned()])?;
    parameters
        .distinguished_name
        .push(rcgen::DnType::CommonName, subject);
    parameters.extended_key_usages = usages;
    let key = rcgen::KeyPair::generate()?;
    let certificate = parameters.signed_by(&key, authority)?;
    Ok([
        (AUTHORITY_FILE, authority.pem()),
        (CERTIFICATE_FILE, certificate.pem()),
        (KEY_FILE, key.serialize_pem()),
    ])
}
