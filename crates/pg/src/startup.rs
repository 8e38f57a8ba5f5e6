//! Letting clients in: TLS, passwords, and the requests that cancel another connection's statement.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use meshrow_api::{ActivityKind, ApiError};
use meshrow_node::{Access, Activities, Caller, Listed, Node, Role, User, Visitor, record};
use meshrow_store::budget;
use parking_lot::Mutex;
use pgwire::api::auth::sasl::SASLAuthStartupHandler;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramAuth, gen_salted_password};
use pgwire::api::auth::{self, AuthSource, LoginInfo, Password, StartupHandler};
use pgwire::api::{
    ClientInfo, PgWireConnectionState, PidSecretKeyGenerator, RandomPidSecretKeyGenerator,
};
use pgwire::error::{ErrorInfo, PgWireError, PgWireResult};
use pgwire::messages::startup::{NegotiateProtocolVersion, SecretKey, Startup};
use pgwire::messages::{PgWireBackendMessage, PgWireFrontendMessage as Request, ProtocolVersion};
use pgwire::tokio::TlsAcceptor;
use pgwire::tokio::server::negotiate_tls;
use pgwire::tokio::tokio_rustls::rustls::ServerConfig;
use pgwire::tokio::tokio_rustls::rustls::pki_types::{CertificateDer, pem::PemObject};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use x509_cert::{Certificate, der::Decode};

use crate::error::{Error, state};
use crate::settings::Settings;
use crate::wire::Wire;

const STARTUP_TIME: Duration = Duration::from_secs(30);
const MAX_CONNECTIONS: usize = 4096;

type Sessions = Arc<Mutex<HashMap<i32, (SecretKey, Arc<Signals>)>>>;

/// How others get a session's attention.
#[derive(Default)]
pub(crate) struct Signals {
    /// Wakes a statement that is waiting. A request that finds none is lost, as in PostgreSQL.
    pub cancel: Notify,
    /// The node is stopping, or the user has been removed.
    pub close: Notify,
    pub closing: AtomicBool,
    user: Option<Arc<User>>,
}

impl Signals {
    /// Fails once a reload has removed or changed the session's access token.
    pub fn check_user(&self) -> Result<(), Error> {
        match self.user.as_ref().is_some_and(|user| user.is_removed()) {
            true => {
                Err(Error::fatal(state::SHUTDOWN, "this access token has been removed or changed"))
            }
            false => Ok(()),
        }
    }

    fn close(&self) {
        self.closing.store(true, SeqCst);
        self.close.notify_one();
    }
}

/// A client that may send statements.
pub(crate) struct Admitted {
    pub wire: Wire,
    pub settings: Settings,
    pub caller: Caller,
    pub seat: Seat,
}

/// A session's entry among those that can be cancelled.
pub(crate) struct Seat {
    pub pid: i32,
    pub signals: Arc<Signals>,
    pub listed: Listed,
    sessions: Sessions,
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.sessions.lock().remove(&self.pid);
    }
}

pub(crate) struct Door {
    /// Those that the last client met.
    terms: Mutex<Arc<Terms>>,
    salt: [u8; 16],
    keys: Arc<Keys>,
    sessions: Sessions,
    closed: AtomicBool,
}

/// A session's process id is its number among the node's activities.
struct Keys(Activities, RandomPidSecretKeyGenerator);

impl PidSecretKeyGenerator for Keys {
    fn generate(&self, client: &dyn ClientInfo) -> (i32, SecretKey) {
        (self.0.new_id(), self.1.generate(client).1)
    }
}

/// The certificate and the passwords of one reading of the settings.
struct Terms {
    access: Arc<Access>,
    tls: Option<TlsAcceptor>,
    scram: Option<ScramAuth>,
}

impl Terms {
    fn new(access: Arc<Access>, salt: [u8; 16]) -> Arc<Self> {
        let scram = (!access.is_open()).then(|| scram(&access, salt));
        Arc::new(Self { tls: access.tls().map(acceptor), scram, access })
    }
}

impl Door {
    pub fn new(node: &Node) -> anyhow::Result<Self> {
        let (salt, (secrets, sessions, closed)) = (random()?, Default::default());
        let keys = Arc::new(Keys(node.activities().clone(), secrets));
        Ok(Self { terms: Terms::new(node.access(), salt).into(), salt, keys, sessions, closed })
    }

    fn terms(&self, node: &Node) -> Arc<Terms> {
        let (mut terms, access) = (self.terms.lock(), node.access());
        if !Arc::ptr_eq(&terms.access, &access) {
            *terms = Terms::new(access, self.salt);
        }
        terms.clone()
    }

    /// Ends the sessions whose access tokens a reload has removed or changed.
    pub fn close_removed(&self) {
        for (_, signals) in self.sessions.lock().values().filter(|it| it.1.check_user().is_err()) {
            signals.close();
            signals.cancel.notify_waiters();
        }
    }

    /// Tells every session to end once its statement has.
    pub fn close(&self) {
        self.closed.store(true, SeqCst);
        self.sessions.lock().values().for_each(|(_, signals)| signals.close());
    }

    /// Gives nothing if the client was refused, went away, or only came to cancel a statement.
    pub async fn admit(
        &self,
        node: &Node,
        socket: TcpStream,
        refusal: Option<ApiError>,
    ) -> Option<Admitted> {
        tokio::time::timeout(STARTUP_TIME, self.handshake(node, socket, refusal)).await.ok()?
    }

    async fn handshake(
        &self,
        node: &Node,
        socket: TcpStream,
        refusal: Option<ApiError>,
    ) -> Option<Admitted> {
        let (terms, from) = (self.terms(node), socket.peer_addr().ok());
        let mut client = negotiate_tls::<()>(socket, terms.tls.clone()).await.ok()??;
        let mut startup = match client.next().await?.ok()? {
            Request::Startup(startup) => startup,
            Request::CancelRequest(request) => {
                let sessions = self.sessions.lock();
                let (secret, signals) = sessions.get(&request.pid)?;
                if secret.eq_value(&request.secret_key) {
                    signals.cancel.notify_waiters();
                }
                return None;
            }
            _ => return None,
        };
        let login = async {
            if let Err(full) = refusal.map_or_else(budget::check_to_keep, Err) {
                return Err(Error::fatal(state::TOO_MANY_CONNECTIONS, full).into());
            }
            self.check_room(node, terms.tls.is_some() && !client.is_secure())?;
            if let Some(answer) = step_down(&mut startup) {
                client.send(PgWireBackendMessage::NegotiateProtocolVersion(answer)).await?;
            }
            let settings = Settings::at_startup(node.config(), &startup.parameters)?;
            node.wait_for(&settings.after, settings.timeout).await.map_err(Error::from)?;
            let reported = Arc::new(Reported(settings.reported()));
            let user = terms.access.user(&settings.user);
            if let Some(scram) = &terms.scram {
                let handler = SASLAuthStartupHandler::new(reported)
                    .with_scram(scram.clone())
                    .with_pid_secret_key_generator(self.keys.clone());
                handler.on_startup(&mut client, Request::Startup(startup)).await?;
                while !matches!(client.state(), PgWireConnectionState::ReadyForQuery) {
                    let gone = || Error::fatal(state::CONNECTION_FAILURE, "no password was sent");
                    let request = client.next().await.ok_or_else(gone)??;
                    handler.on_startup(&mut client, request).await.inspect_err(|_| {
                        record::failed_login("postgres", from, user.map(|it| it.caller.name()));
                    })?;
                }
            } else {
                auth::protocol_negotiation(&mut client, &startup).await?;
                let (pid, secret) = self.keys.generate(&client);
                client.set_pid_and_secret_key(pid, secret);
                auth::finish_authentication(&mut client, &reported).await?;
            }
            Ok::<_, PgWireError>((settings, user))
        };
        match login.await {
            Ok((settings, user)) => {
                let user = if terms.access.is_open() { None } else { Some(user?.clone()) };
                let caller = user.as_ref().map(|it| it.caller.clone()).unwrap_or_default();
                let (pid, secret) = client.pid_and_secret_key();
                let signals = Arc::new(Signals { user, ..Signals::default() });
                self.sessions.lock().insert(pid, (secret, signals.clone()));
                // The client has been told that it is in, and `close` may have just missed it.
                signals
                    .closing
                    .fetch_or(self.closed.load(SeqCst) || signals.check_user().is_err(), SeqCst);
                let (visitor, own) = (Visitor { caller: &caller, address: from }, signals.clone());
                let cancel = move || own.cancel.notify_waiters();
                let listed = node.activities().add((pid, ActivityKind::Session), visitor, cancel);
                listed.set_application(settings.application());
                let seat = Seat { pid, signals, listed, sessions: self.sessions.clone() };
                let parts = client.into_parts();
                Some(Admitted { wire: Wire::new(parts.io, parts.read_buf), settings, caller, seat })
            }
            Err(error) => {
                let mut refusal = ErrorInfo::from(error);
                refusal.severity = "FATAL".into();
                let _ = client.send(PgWireBackendMessage::ErrorResponse(refusal.into())).await;
                None
            }
        }
    }

    fn check_room(&self, node: &Node, lacks_tls: bool) -> Result<(), Error> {
        if lacks_tls {
            let message = "this node takes only TLS connections: use sslmode=require or stricter";
            return Err(Error::fatal(state::NOT_AUTHORIZED, message));
        }
        if self.sessions.lock().len() >= MAX_CONNECTIONS {
            let message = format!("a node serves at most {MAX_CONNECTIONS} PostgreSQL clients");
            return Err(Error::fatal(state::TOO_MANY_CONNECTIONS, message));
        }
        // So that a client with several hosts goes on to the next.
        Ok(node.admit_reader()?)
    }
}

/// Answers a client that asks for version 3.1, which was never defined, with 3.0. `pgwire` would name
/// 3.2, and no answer may be later than the request.
fn step_down(startup: &mut Startup) -> Option<NegotiateProtocolVersion> {
    ((startup.protocol_number_major, startup.protocol_number_minor) == (3, 1)).then(|| {
        startup.protocol_number_minor = 0;
        let unknown = startup.parameters.extract_if(.., |name, _| name.starts_with("_pq_."));
        let unknown = unknown.map(|(name, _)| name).collect();
        NegotiateProtocolVersion::new(ProtocolVersion::PROTOCOL3_0.into(), unknown)
    })
}

impl From<Error> for PgWireError {
    fn from(error: Error) -> Self {
        Self::UserError(Box::new(ErrorInfo::new("FATAL".into(), error.state.into(), error.message)))
    }
}

struct Reported(HashMap<String, String>);

impl auth::ServerParameterProvider for Reported {
    fn server_parameters<C: ClientInfo>(&self, _: &C) -> Option<HashMap<String, String>> {
        Some(self.0.clone())
    }
}

/// The tokens file: a user's password is the access token beside that name.
struct Passwords {
    access: Arc<Access>,
    salt: [u8; 16],
}

impl std::fmt::Debug for Passwords {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("Passwords")
    }
}

#[async_trait::async_trait]
impl AuthSource for Passwords {
    async fn get_password(&self, login: &LoginInfo) -> PgWireResult<Password> {
        // An unknown name fails just as a wrong password does, and so does one that may run no SQL.
        let user = self.access.user(login.user().unwrap_or_default());
        let token = match user.filter(|it| it.caller.role() >= Role::Read) {
            Some(user) => user.access_token.clone(),
            None => format!("{:?}", random()?),
        };
        let salted = gen_salted_password(&token, &self.salt, SCRAM_ITERATIONS)?;
        Ok(Password::new(Some(self.salt.into()), salted))
    }
}

fn random() -> std::io::Result<[u8; 16]> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes).map_err(|error| std::io::Error::other(error.to_string()))?;
    Ok(bytes)
}

fn scram(access: &Arc<Access>, salt: [u8; 16]) -> ScramAuth {
    let mut scram = ScramAuth::new(Arc::new(Passwords { access: access.clone(), salt }));
    if access.tls().is_some()
        && let Err(error) = bind_to(access.chain().as_bytes(), &mut scram)
    {
        tracing::info!(%error, "PostgreSQL clients cannot use channel binding");
    }
    scram
}

/// libpq takes channel binding whenever it is offered, and hashes the certificate as its signature
/// does. So it is offered only for the signatures whose hash `pgwire` gets right.
fn bind_to(chain: &[u8], scram: &mut ScramAuth) -> anyhow::Result<()> {
    const SIGNATURES: [&str; 9] = [
        // RSA with MD5, SHA-1, SHA-256, SHA-384 and SHA-512.
        "1.2.840.113549.1.1.4",
        "1.2.840.113549.1.1.5",
        "1.2.840.113549.1.1.11",
        "1.2.840.113549.1.1.12",
        "1.2.840.113549.1.1.13",
        // ECDSA with the last four.
        "1.2.840.10045.4.1",
        "1.2.840.10045.4.3.2",
        "1.2.840.10045.4.3.3",
        "1.2.840.10045.4.3.4",
    ];
    const RSA_PSS: &str = "1.2.840.113549.1.1.10";
    /// The identifier of SHA-256. The parameters of RSA-PSS name their hash after two short headers.
    const SHA_256: [u8; 11] = [6, 9, 0x60, 0x86, 0x48, 1, 0x65, 3, 4, 2, 1];
    let certificate = Certificate::from_der(&CertificateDer::from_pem_slice(chain)?)?;
    let signature = certificate.signature_algorithm();
    let algorithm = signature.oid.to_string();
    let hash = signature.parameters.as_ref().and_then(|it| it.value().get(4..4 + SHA_256.len()));
    anyhow::ensure!(
        SIGNATURES.contains(&&*algorithm) || algorithm == RSA_PSS && hash == Some(&SHA_256),
        "the certificate is signed with the algorithm {algorithm}"
    );
    Ok(scram.configure_certificate(chain)?)
}

fn acceptor(config: Arc<ServerConfig>) -> TlsAcceptor {
    let mut config = Arc::unwrap_or_clone(config);
    config.alpn_protocols = vec![b"postgresql".to_vec()];
    Arc::new(config).into()
}
