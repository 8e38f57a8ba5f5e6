//! Compares the bytes that each node returns for every table or, on request, their own digests.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use meshrow_api::Digest;
use meshrow_workload::Workload;
use tokio::time::{Instant, sleep, timeout};

use super::{Check, Problems};
use crate::fleet::{Fleet, Member, System};
use crate::http::{self, Endpoint, Route};

const NODES_AT_ONCE: usize = 8;
const SCAN_TIMEOUT: Duration = Duration::from_secs(600);

/// Scans until the nodes agree or a scan that began after `deadline` finds that they do not.
/// Also returns when the last scan began.
pub(crate) async fn identical(
    fleet: &Arc<Fleet>,
    data: &dyn Workload,
    digests: bool,
    deadline: Instant,
) -> (Check, Instant) {
    let scans = scans(fleet.system, data);
    loop {
        let began = Instant::now();
        let found = if digests {
            digest_differences(fleet, &scans).await
        } else {
            differences(fleet, &scans).await
        };
        let check = Check::new("identical", found);
        if check.passed || began >= deadline {
            return (check, began);
        }
        sleep(Duration::from_millis(500).min(deadline - began)).await;
    }
}

async fn differences(fleet: &Arc<Fleet>, scans: &[(String, String)]) -> Result<Problems> {
    let mut problems = Problems::default();
    for (table, sql) in scans {
        let scan = |node: usize| {
            let (fleet, table, sql) = (fleet.clone(), table.clone(), sql.clone());
            tokio::spawn(async move {
                let hash =
                    timeout(SCAN_TIMEOUT, hash_reply(&fleet.members[node].http, &sql)).await?;
                hash.with_context(|| format!("could not scan {table} on {}", fleet.name(node)))
            })
        };
        let hashes = stream::iter(0..fleet.members.len()).map(scan).buffered(NODES_AT_ONCE);
        let hashes: Vec<u64> = hashes.map(|joined| joined?).try_collect().await?;
        problems.extend(odd_ones_out(fleet, table, hashes));
    }
    Ok(problems)
}

async fn digest_differences(fleet: &Fleet, scans: &[(String, String)]) -> Result<Problems> {
    let digest = async |member: &Member| {
        let reply = async { member.http.insist(Route::Digest, Bytes::new()).await?.ok() };
        let reply = reply.await.with_context(|| format!("no digest from {}", member.host.name))?;
        anyhow::Ok(serde_json::from_slice::<Digest>(&reply)?)
    };
    let digests = try_join_all(fleet.members.iter().map(digest)).await?;
    let mut problems = Problems::default();
    problems.extend(odd_ones_out(
        fleet,
        "the schema",
        digests.iter().map(|it| &it.schema).collect(),
    ));
    // The same tables as a scan covers: other clients may still be writing to theirs.
    for (table, _) in scans {
        let hash = |digest: &Digest| Some(digest.tables.get(table)?.hash.clone());
        let hashes = digests.iter().map(hash).collect::<Option<Vec<_>>>();
        problems.extend(odd_ones_out(
            fleet,
            table,
            hashes.with_context(|| format!("a node lacks {table}"))?,
        ));
    }
    Ok(problems)
}

/// Names the nodes whose hash is not the most common one.
fn odd_ones_out<T: Ord>(fleet: &Fleet, what: &str, hashes: Vec<T>) -> Vec<String> {
    let mut groups: BTreeMap<T, Vec<&str>> = BTreeMap::new();
    for (node, hash) in hashes.into_iter().enumerate() {
        groups.entry(hash).or_default().push(fleet.name(node));
    }
    let mut groups: Vec<_> = groups.into_values().collect();
    groups.sort_by_key(Vec::len);
    let usual = groups.pop().unwrap_or_default();
    let differs = |name| format!("{what} on {name} differs from that on {}", usual[0]);
    groups.into_iter().flatten().map(differs).collect()
}

/// Each table's name and scan. Meshrow promises one order of rows even without `ORDER BY`;
/// Corrosion does not.
fn scans(system: System, data: &dyn Workload) -> Vec<(String, String)> {
    let workload = data.tables().into_iter().map(|table| {
        // A blob's JSON is an array of numbers, about twice as long and far slower.
        let shown =
            |it: &String| if table.blobs.contains(it) { format!("hex({it})") } else { it.clone() };
        let columns: Vec<_> = table.columns.iter().chain(&table.generated).map(shown).collect();
        (table.name.clone(), columns.join(", "), table.key().join(", "))
    });
    let marks = ("bench_marks".to_owned(), "id, node".to_owned(), "id".to_owned());
    let scan = |(table, columns, key)| {
        let order =
            if system == System::Meshrow { String::new() } else { format!(" ORDER BY {key}") };
        let sql = format!("SELECT {columns} FROM {table}{order}");
        (table, sql)
    };
    workload.chain([marks]).map(scan).collect()
}

/// Hashes a query's reply as it streams in, except the last line, which holds the query's time.
async fn hash_reply(endpoint: &Endpoint, sql: &str) -> Result<u64> {
    let mut response = endpoint.open(Route::Scan, http::json(&sql)).await?;
    if !response.status().is_success() {
        anyhow::bail!("{}", http::collect(response).await?.describe());
    }
    let (mut hasher, mut last_line) = (DefaultHasher::new(), Vec::new());
    while let Some(frame) = response.frame().await {
        let Ok(data) = frame?.into_data() else { continue };
        last_line.extend_from_slice(&data);
        if let Some(end) = last_line.trim_ascii_end().iter().rposition(|&byte| byte == b'\n') {
            hasher.write(last_line.drain(..=end).as_slice());
        }
    }
    http::rows(&last_line)?;
    Ok(hasher.finish())
}
