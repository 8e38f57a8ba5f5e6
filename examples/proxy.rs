//! An HTTP proxy that routes from the Larkspan tables, and follows their changes.
//!
//! ```sh
//! cargo run --example proxy -- http://127.0.0.1:7480 127.0.0.1:8080
//! curl -H 'Host: shop.example' http://127.0.0.1:8080/cart
//! ```
//!
//! One subscription keeps the routes in memory, so a request never waits for the database, and the
//! proxy goes on routing while its node restarts.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, PoisonError, RwLock};

use anyhow::Context;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::Response;
use hyper_util::client::legacy::{Client as Upstream, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use meshrow_client::api::{ChangeKind, DEFAULT_URL};
use meshrow_client::{Client, Subscription, Update, Value};
use tokio::net::TcpListener;

/// Every route whose service has no critical check.
const HEALTHY_ROUTES: &str = "
    SELECT lower(r.hostname), r.path_prefix, s.address, s.port
    FROM routes r
    JOIN services s ON s.id = r.service_id
    LEFT JOIN health h ON h.service_id = s.id AND h.status = 'critical'
    WHERE h.service_id IS NULL";

struct Route {
    prefix: String,
    backend: String,
}

#[derive(Default)]
struct Routes {
    /// Each host's routes, by their row ids in the subscription.
    by_host: HashMap<String, BTreeMap<u64, Route>>,
    host_of: HashMap<u64, String>,
}

impl Routes {
    fn put(&mut self, row: u64, cells: &[Value]) {
        self.remove(row);
        let [host, prefix, address, port] = cells else { return };
        let backend = match address.to_string() {
            ipv6 if ipv6.contains(':') => format!("[{ipv6}]:{port}"),
            address => format!("{address}:{port}"),
        };
        let route = Route { prefix: prefix.to_string(), backend };
        self.by_host.entry(host.to_string()).or_default().insert(row, route);
        self.host_of.insert(row, host.to_string());
    }

    fn remove(&mut self, row: u64) -> Option<()> {
        let host = self.host_of.remove(&row)?;
        let routes = self.by_host.get_mut(&host)?;
        routes.remove(&row);
        if routes.is_empty() {
            self.by_host.remove(&host);
        }
        Some(())
    }

    /// The backend of the longest prefix that matches.
    fn find(&self, host: &str, path: &str) -> Option<String> {
        let matching = self.by_host.get(host)?.values().filter(|it| path.starts_with(&it.prefix));
        Some(matching.max_by_key(|route| route.prefix.len())?.backend.clone())
    }
}

struct Proxy {
    routes: RwLock<Routes>,
    upstream: Upstream<HttpConnector, Body>,
}

impl Proxy {
    /// Applies the next step. Each is one or more whole transactions, and takes effect at once.
    async fn follow(&self, subscription: &mut Subscription) -> anyhow::Result<bool> {
        let lock = || self.routes.write().unwrap_or_else(PoisonError::into_inner);
        match subscription.next().await? {
            Update::Reset { rows, .. } => {
                let mut fresh = Routes::default();
                rows.iter().for_each(|(row, cells)| fresh.put(*row, cells));
                eprintln!("loaded {} routes", rows.len());
                std::mem::swap(&mut *lock(), &mut fresh);
            }
            Update::Changes(changes) => {
                let mut routes = lock();
                for change in changes {
                    match change.kind {
                        ChangeKind::Delete => drop(routes.remove(change.row)),
                        _ => routes.put(change.row, &change.cells),
                    }
                }
            }
            Update::Interrupted(cause) => {
                eprintln!("waiting for the node: {cause}");
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn backend(&self, request: &Request) -> Option<String> {
        let host = Authority::try_from(request.headers().get(header::HOST)?.as_bytes()).ok()?;
        let routes = self.routes.read().unwrap_or_else(PoisonError::into_inner);
        routes.find(&host.host().to_ascii_lowercase(), request.uri().path())
    }
}

async fn forward(
    State(proxy): State<Arc<Proxy>>,
    mut request: Request,
) -> Result<Response, (StatusCode, &'static str)> {
    let backend = proxy.backend(&request).ok_or((StatusCode::NOT_FOUND, "no healthy route\n"))?;
    let failed = (StatusCode::BAD_GATEWAY, "the service does not answer\n");
    let path = request.uri().path_and_query().map_or("/", |path| path.as_str());
    *request.uri_mut() = format!("http://{backend}{path}").parse().map_err(|_| failed)?;
    drop_hop_headers(request.headers_mut());
    let mut response = proxy.upstream.request(request).await.map_err(|_| failed)?;
    drop_hop_headers(response.headers_mut());
    Ok(response.map(Body::new))
}

/// These describe one connection, and not the request.
fn drop_hop_headers(headers: &mut HeaderMap) {
    for name in ["connection", "keep-alive", "proxy-authorization", "te", "upgrade"] {
        headers.remove(name);
    }
}

/// Loads the routes from `node`, and then serves until the node refuses the query.
pub async fn serve(node: Client, listener: TcpListener) -> anyhow::Result<()> {
    let upstream = Upstream::builder(TokioExecutor::new()).build_http();
    let proxy = Arc::new(Proxy { routes: RwLock::default(), upstream });
    let mut subscription = node.subscribe(HEALTHY_ROUTES);
    while !proxy.follow(&mut subscription).await? {}

    let app = axum::Router::new().fallback(forward).with_state(proxy.clone());
    tokio::spawn(axum::serve(listener, app).into_future());
    loop {
        proxy.follow(&mut subscription).await?;
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let mut args = std::env::args().skip(1);
    let node = Client::new(&args.next().unwrap_or_else(|| DEFAULT_URL.into()))?;
    let address = args.next().unwrap_or_else(|| "127.0.0.1:8080".into());
    let listener = TcpListener::bind(&address).await;
    serve(node, listener.with_context(|| format!("cannot listen on {address}"))?).await
}
