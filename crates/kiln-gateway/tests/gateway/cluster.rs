//! Starts the controller and gateways on threads.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use kiln_gateway::{Listeners, Settings, TlsSettings};
use kiln_net::{ClusterAccess, Node, NodeHandle, NodeOptions};
use kiln_protocol::node::{ClusterId, Member, Role};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::controller::{ControllerState, run_controller};

pub const TIMEOUT: Duration = Duration::from_secs(30);
pub const APOLOGY_SAMPLE: u8 = 0x33;
const CLUSTERS_PER_CORE: usize = 6;

pub trait ByteStream: Read + Write {}
impl<T: Read + Write> ByteStream for T {}

#[track_caller]
pub fn wait_until(mut is_satisfied: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied() {
        assert!(
            Instant::now() < deadline,
            "the condition was false for {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// The clusters that may run at once. They run in real time, and one takes up to 3% of a core.
static CLUSTER_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(CLUSTERS_PER_CORE * std::thread::available_parallelism().unwrap().get())
});

pub struct Gateway {
    pub name: String,
    pub twilio_address: SocketAddr,
    pub sip_address: SocketAddr,
    pub sip_tls_address: SocketAddr,
    pub node: NodeHandle,
    pub thread: JoinHandle<()>,
}

pub struct Cluster {
    /// The zone of the nodes that start next.
    pub zone: u32,
    pub settings: Settings,
    pub overflow: kiln_gateway::OverflowSetup,
    state: Arc<Mutex<ControllerState>>,
    seeds: Vec<Member>,
    /// Refuses a draining gateway of another test, whose controller had the same port.
    id: ClusterId,
    pub nodes: Vec<NodeHandle>,
    _permit: SemaphorePermit<'static>,
}

impl Cluster {
    pub fn start() -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .build()
            .unwrap();
        let permit = runtime.block_on(CLUSTER_PERMITS.acquire()).unwrap();
        let mut settings = Settings::default();
        // Loading the ring's filter takes a kernel-wide lock, which a hundred gateways on busy CPUs
        // would wait for. `packet_paths` tests these two.
        (settings.sip.packet_ring, settings.sip.raw_socket) = (false, false);
        let mut cluster = Self {
            zone: 0,
            settings,
            overflow: Default::default(),
            state: Arc::default(),
            seeds: Vec::new(),
            id: ClusterId {
                archive_location: rand::random::<u64>().to_string(),
                archive_id: None,
            },
            nodes: Vec::new(),
            _permit: permit,
        };
        let (node, state) = (cluster.start_node(Role::Controller), cluster.state.clone());
        std::thread::spawn(|| run_controller(node, state));
        cluster
    }

    pub fn start_gateway(&mut self) -> Gateway {
        // Each gateway has its own loopback address, so no other test can take a reserved port.
        static NEXT_HOST: AtomicU8 = AtomicU8::new(1);
        let any_port =
            SocketAddr::from(([127, 0, 77, NEXT_HOST.fetch_add(1, Ordering::Relaxed)], 0));
        let reservations = [(); 3].map(|()| TcpListener::bind(any_port).unwrap());
        let [twilio_address, sip_address, sip_tls_address] =
            reservations.map(|listener| listener.local_addr().unwrap());
        let listeners = Listeners {
            twilio: Some(twilio_address),
            sip: Some(sip_address),
            sip_tls: Some(sip_tls_address),
        };
        let (node, settings) = (self.start_node(Role::Gateway), self.settings.clone());
        let overflow = self.overflow.clone();
        let gateway = Gateway {
            name: node.member().name.clone(),
            twilio_address,
            sip_address,
            sip_tls_address,
            node: node.handle(),
            thread: std::thread::spawn(|| {
                kiln_gateway::run(
                    settings,
                    node,
                    listeners,
                    kiln_gateway::FailurePrompts {
                        apology: vec![[APOLOGY_SAMPLE; 160]; 2],
                        ..Default::default()
                    },
                    overflow,
                )
                .unwrap()
            }),
        };
        wait_until(|| gateway.node.get_status().is_ready);
        gateway
    }

    pub fn lock_controller(&self) -> MutexGuard<'_, ControllerState> {
        self.state.lock().unwrap()
    }

    #[track_caller]
    pub fn wait_for_controller(&self, is_satisfied: impl Fn(&ControllerState) -> bool) {
        wait_until(|| is_satisfied(&self.lock_controller()));
    }

    pub fn start_node(&mut self, role: Role) -> Node {
        let node = Node::start(NodeOptions {
            member: Member {
                name: format!("node-{}", self.seeds.len()),
                role: role.into(),
                zone: self.zone,
                ..Default::default()
            },
            // A finished test's gateway keeps reconnecting to its controller's port, so the carriers'
            // listeners on 127.0.0.1 must not share this IP address.
            listen: Some(([127, 0, 76, 1], 0).into()),
            cluster: ClusterAccess {
                seeds: self.seeds.clone(),
                id: Some(self.id.clone()),
                ..Default::default()
            },
            ..Default::default()
        })
        .unwrap();
        self.seeds.push(node.member().clone());
        self.nodes.push(node.handle());
        node
    }
}

impl Drop for Cluster {
    /// The controller ends the gateways' calls. They would otherwise use CPU for a drain's 20 s.
    fn drop(&mut self) {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        state.has_test_ended = true;
        self.nodes[1..].iter().for_each(NodeHandle::request_drain);
    }
}

/// A self-signed certificate for `localhost`.
pub struct Certificate {
    pub settings: TlsSettings,
    pub certified_key: rcgen::CertifiedKey<rcgen::KeyPair>,
    _directory: tempfile::TempDir,
}

impl Certificate {
    pub fn generate() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let certified_key = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let settings = TlsSettings {
            certificate_file: directory.path().join("certificate.pem"),
            key_file: directory.path().join("key.pem"),
        };
        std::fs::write(&settings.certificate_file, certified_key.cert.pem()).unwrap();
        std::fs::write(
            &settings.key_file,
            certified_key.signing_key.serialize_pem(),
        )
        .unwrap();
        Self {
            settings,
            certified_key,
            _directory: directory,
        }
    }
}

/// Connects over TCP, and with TLS if there is a `certificate` to trust.
pub fn connect_stream(
    address: SocketAddr,
    certificate: Option<&Certificate>,
) -> Box<dyn ByteStream> {
    let stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let Some(certificate) = certificate else {
        return Box::new(stream);
    };
    let mut roots = RootCertStore::empty();
    roots
        .add(certificate.certified_key.cert.der().clone())
        .unwrap();
    let builder =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let config = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    Box::new(StreamOwned::new(
        ClientConnection::new(config.into(), "localhost".try_into().unwrap()).unwrap(),
        stream,
    ))
}
