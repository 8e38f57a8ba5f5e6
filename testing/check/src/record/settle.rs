//! With writes paused, compares the nodes until they give the same bytes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use serde_json::Value;
use tokio::{task::JoinSet, time::sleep};

use super::{Node, Recorder};
use crate::{
    history::{Contents, Event, Failure, Id, NodeId, SECOND, Scan, Settle, Time},
    http::{self, Http},
    workload::{Probe, TABLES, hash},
};

/// Past the promised 30 s, so that the history tells a slow fleet from a stuck one.
const GIVE_UP: Time = 60 * SECOND;
const MOST_CONTENTS: usize = 3;

type Hashes = BTreeMap<NodeId, Result<u64, Failure>>;

pub async fn run(recorder: &Recorder, nodes: &[Arc<Node>], last: bool) -> bool {
    let began = recorder.log.now();
    let probe = vec![recorder.workload.probe((0, u32::MAX), 0)];
    let mut queries = probe.clone();
    queries
        .extend(TABLES.map(|table| format!("SELECT * FROM {}{table}", recorder.workload.prefix)));

    let mut scans: Vec<Scan> = Vec::new();
    let mut scanned = Vec::new();
    let identical = loop {
        let out_of_time = recorder.log.now() > began + GIVE_UP;
        // A scan is dear, so it waits until a cheap query gets one answer, and one that is news.
        let cheap =
            hashes(&recorder.http.with_patience(Duration::from_secs(5)), nodes, &probe).await;
        let answers = answers(&cheap);
        if out_of_time || (agree(&cheap) && answers != scanned) {
            let sent = recorder.log.now();
            let hashes = hashes(&recorder.http, nodes, &queries).await;
            let (agreed, all) = (agree(&hashes), hashes.values().all(Result::is_ok));
            let complete = self::answers(&hashes).len() >= answers.len();
            scanned = if agreed && complete { answers } else { Vec::new() };
            scans.push(Scan { sent, hashes });
            if out_of_time || (agreed && all) {
                break agreed && all;
            }
        }
        sleep(Duration::from_millis(250)).await;
    };
    if last {
        record_contents(recorder, nodes, &queries, &scans[scans.len() - 1].hashes).await;
    }
    recorder.log.add(Event::Settle(Settle { began, scans }));
    identical
}

fn answers(hashes: &Hashes) -> Vec<(NodeId, u64)> {
    hashes.iter().filter_map(|(&node, hash)| Some((node, *hash.as_ref().ok()?))).collect()
}

fn agree(hashes: &Hashes) -> bool {
    answers(hashes).windows(2).all(|pair| pair[0].1 == pair[1].1)
}

async fn hashes(http: &Http, nodes: &[Arc<Node>], queries: &[String]) -> Hashes {
    let mut tasks = JoinSet::new();
    for node in nodes {
        let (http, node, queries) = (http.clone(), node.clone(), queries.to_vec());
        tasks.spawn(async move {
            (node.id, ask(&http, &node, &queries).await.map(|texts| hash(&texts)))
        });
    }
    tasks.join_all().await.into_iter().collect()
}

async fn ask(http: &Http, node: &Node, queries: &[String]) -> Result<Vec<String>, Failure> {
    let mut texts = Vec::new();
    for sql in queries {
        texts.push(http.query_text(&node.target.url, "", sql).await?);
    }
    Ok(texts)
}

async fn record_contents(
    recorder: &Recorder,
    nodes: &[Arc<Node>],
    queries: &[String],
    hashes: &Hashes,
) {
    let mut recorded = Vec::new();
    for node in nodes {
        let Ok(hash) = hashes[&node.id] else { continue };
        if recorded.contains(&hash) || recorded.len() == MOST_CONTENTS {
            continue;
        }
        let texts = ask(&recorder.http, node, queries).await;
        if let Ok(contents) =
            texts.and_then(|texts| contents(node.id, &texts, recorder.load.large_rows))
        {
            recorder.log.add(Event::Contents(contents));
            recorded.push(hash);
        }
    }
}

/// `texts` holds the replies to the probe and then to a scan of each of [`TABLES`].
fn contents(node: NodeId, texts: &[String], large_rows: u32) -> Result<Contents, Failure> {
    let tables: Vec<_> = texts.iter().map(|text| http::rows(text)).collect::<Result<_, _>>()?;
    let [probe, opened, closed, _, _, large, _, _] = &tables[..] else {
        unreachable!("eight queries were sent")
    };
    let probe = Probe::parse(probe.first().and_then(|row| row[0].as_str()).unwrap_or_default())?;
    let id = |cell: &Value| cell.as_u64().map(|id| id as Id);
    // A lone statement's last row is in `opened`, under a negative stream.
    let (lone, opened): (Vec<_>, Vec<_>) =
        opened.iter().partition(|row| row[0].as_i64().is_some_and(|stream| stream < 0));
    let lone = lone.iter().map(|row| (id(&row[1]).unwrap_or(0), id(&row[1])));
    let mut sizes = BTreeMap::new();
    large.iter().for_each(|row| *sizes.entry(id(&row[0]).unwrap_or(0)).or_insert(0) += 1);
    Ok(Contents {
        node,
        opened: opened.iter().map(|row| id(&row[1]).unwrap_or(0)).collect(),
        closed: closed
            .iter()
            .map(|row| (id(&row[1]).unwrap_or(0), id(&row[2])))
            .chain(lone)
            .collect(),
        large: sizes.into_iter().map(|(id, rows)| (id, rows, large_rows)).collect(),
        schema: probe.schema(),
        contest: probe.contest,
        once: probe.once,
    })
}
