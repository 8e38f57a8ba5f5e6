//! The example proxy, between a client and two services.

#[allow(dead_code, reason = "the example's `main` is not called here")]
#[path = "../../../../examples/proxy.rs"]
mod example;

use meshrow_client::Client;
use serde_json::json;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::harness::{Http, TestFleet, eventually};

fn listen(runtime: &Runtime) -> (TcpListener, u16) {
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let port = listener.local_addr().unwrap().port();
    (listener, port)
}

#[test]
fn the_proxy_follows_routes_and_health_and_outlasts_its_node() {
    let (fleet, runtime) = (TestFleet::up(2, 1), Runtime::new().unwrap());
    let writer = fleet.n(0);
    writer.migrate(meshrow_workload::SCHEMA).ok();
    for name in ["blue", "green"] {
        let (listener, port) = listen(&runtime);
        let service =
            axum::Router::new().fallback(async move |uri: axum::http::Uri| format!("{name} {uri}"));
        runtime.spawn(axum::serve(listener, service).into_future());
        writer.write(&format!("INSERT INTO services VALUES ('{name}', '', '', '', '127.0.0.1', {port}, 1, NULL, 0)")).ok();
    }
    let routes = [("/", "blue"), ("/api", "green")].map(|(prefix, service)| {
        format!("INSERT INTO routes VALUES ('shop.example', '{prefix}', '{service}', 0, NULL, 0)")
    });
    fleet.n(1).rows_after(&writer.post("/v1/transactions", json!(routes)).token(), "SELECT 1");

    let (listener, port) = listen(&runtime);
    runtime.spawn(example::serve(Client::new(&fleet.n(1).url).unwrap(), listener));
    let proxy = Http::new(&format!("http://127.0.0.1:{port}"));
    let get = |path: &str| {
        let request =
            proxy.agent.get(format!("{}{path}", proxy.url)).header("Host", "Shop.example:80");
        request.call().unwrap().body_mut().read_to_string().unwrap()
    };
    assert_eq!((get("/cart?a=1"), get("/api/x")), ("blue /cart?a=1".into(), "green /api/x".into()));
    assert_eq!(proxy.get("/").status, 404);

    writer.write("INSERT INTO health VALUES ('green', 'http', 'critical', NULL, NULL, 0)").ok();
    eventually("the failing service is left out", || get("/api/x") == "blue /api/x");

    fleet.kill("n1").unwrap();
    writer.write("UPDATE health SET status = 'passing'").ok();
    assert_eq!(get("/api/x"), "blue /api/x");
    fleet.start("n1").unwrap();
    eventually("the service is back", || get("/api/x") == "green /api/x");
}
