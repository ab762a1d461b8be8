//! Loads the certificates for carrier-facing TLS.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::TlsSettings;

pub(crate) fn load_acceptor(settings: &TlsSettings) -> anyhow::Result<TlsAcceptor> {
    let config = ServerConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(
            load_certificates(&settings.certificate_file)?,
            load_key(&settings.key_file)?,
        )
        .with_context(|| {
            format!(
                "cannot use the certificate {}",
                settings.certificate_file.display()
            )
        })?;
    Ok(Arc::new(config).into())
}

/// Builds a connector that trusts `ca_file`, and presents the gateway's certificate on request.
pub(crate) fn load_connector(
    settings: &TlsSettings,
    ca_file: &Path,
) -> anyhow::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(load_certificates(ca_file)?);
    let config = ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(
            load_certificates(&settings.certificate_file)?,
            load_key(&settings.key_file)?,
        )?;
    Ok(Arc::new(config).into())
}

fn load_certificates(path: &Path) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", path.display()))?;
    ensure!(
        !certificates.is_empty(),
        "{} contains no PEM certificate",
        path.display()
    );
    Ok(certificates)
}

fn load_key(path: &Path) -> anyhow::Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_file(path)
        .with_context(|| format!("cannot read a private key from {}", path.display()))
}
