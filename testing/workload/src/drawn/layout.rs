//! Draws the tables of a shape. Figures are compared across versions, so a seed keeps its tables.

use fastrand::Rng;

use crate::Index;
use crate::dataset::UNIT_ROWS;
use crate::random::{Weighted, scatter};
use crate::values::{pick, word};

/// The bytes of a row. Every mixed shape has a table in each band.
const WIDTHS: [(usize, usize); 4] = [(50, 100), (100, 400), (400, 1500), (1500, 6000)];
const WIDE: (usize, usize) = (800, 1200);
/// What a row has besides its body and its extra columns, and what one of those has.
const FIXED_BYTES: usize = 40;
const EXTRA_BYTES: usize = 7;
/// A JSON body's fields take about this much.
pub(super) const SMALLEST_JSON: usize = 80;
const MOST_INDEXES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum KeyPart {
    Integer32,
    Integer64,
    Name,
    Uuid,
    Blob,
    /// Text that many rows share.
    Tenant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scalar {
    Integer,
    Real,
    Word,
    MostlyNull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Body {
    Text,
    Blob,
    /// With three columns generated from it, each stored or not.
    Json {
        stored: [bool; 3],
    },
}

/// How a table's rows are deleted and inserted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turnover {
    Never,
    /// By any node, under the same key.
    SameKey,
    /// By the pair's owner, under a new `generation`, which ends the key.
    NewKey,
}

#[derive(Clone, Debug)]
pub(super) struct Layout {
    pub name: String,
    pub key: Vec<KeyPart>,
    pub turnover: Turnover,
    /// Further columns that are written with the state, and with the body.
    pub extras: [Vec<Scalar>; 2],
    pub body: Body,
    pub body_bytes: usize,
    pub indexes: Vec<Index>,
    pub pairs_per_unit: u32,
    /// Its weight among the tables, for reads and writes.
    pub heat: f64,
    /// The share of its edits that change the body too.
    pub whole_share: f64,
}

/// Four to six tables. The first has the most rows, and never loses one.
pub(super) fn draw(shape: u32, wide: bool) -> Vec<Layout> {
    let rng = &mut Rng::with_seed(scatter(u64::from(shape) << 1 | u64::from(wide)));
    let count = rng.usize(4..=6);
    let [keys, bands] = [(); 2].map(|()| {
        let mut kinds: Vec<_> =
            (0..count).map(|n| if n < 4 { n } else { rng.usize(..4) }).collect();
        rng.shuffle(&mut kinds);
        kinds
    });
    let with_json = bands.iter().position(|&band| band == 2);
    let mut tables: Vec<_> = (0..count)
        .map(|n| table(rng, n, keys[n], (!wide).then_some(bands[n]), with_json == Some(n)))
        .collect();

    // Narrow tables get more of the rows, as they do in real schemas.
    let mut shares = Weighted::default();
    for (number, table) in (0..).zip(&tables) {
        shares.push(number, 1.0 / ((FIXED_BYTES + table.body_bytes) as f64).sqrt());
    }
    for _ in count..UNIT_ROWS as usize / 2 {
        tables[shares.draw(rng) as usize].pairs_per_unit += 1;
    }
    // The rows of one table with a compound key come and go, and it is not the main one.
    let compound = keys.iter().position(|&kind| kind == 3).expect("every kind of key is there");
    tables[compound].turnover = Turnover::NewKey;
    tables
        .sort_by_key(|it| (it.turnover == Turnover::NewKey, std::cmp::Reverse(it.pairs_per_unit)));
    tables[0].turnover = Turnover::Never;
    tables
}

/// A table of a wide shape has no band.
fn table(rng: &mut Rng, number: usize, key: usize, band: Option<usize>, json: bool) -> Layout {
    use KeyPart::{Blob, Integer32, Integer64, Name, Tenant, Uuid};
    let keys: [&[&[KeyPart]]; 4] = [
        &[&[Integer32], &[Integer64]],
        &[&[Name], &[Uuid]],
        &[&[Blob]],
        &[&[Tenant, Integer32], &[Tenant, Name], &[Integer32, Blob]],
    ];
    let (least, most) = band.map_or(WIDE, |band| WIDTHS[band]);
    let room = rng.usize(least..most) - FIXED_BYTES;
    let scalars = [Scalar::Integer, Scalar::Real, Scalar::Word, Scalar::MostlyNull];
    let extras = [(); 2].map(|()| {
        let count = rng.usize(..=(room / 40).min(6));
        (0..count).map(|_| pick(rng, &scalars)).collect::<Vec<_>>()
    });
    let body_bytes = room - EXTRA_BYTES * extras.iter().map(Vec::len).sum::<usize>();
    let body = match rng.u8(..4) {
        draw if json || (draw < 2 && body_bytes >= SMALLEST_JSON) => {
            Body::Json { stored: [(); 3].map(|()| rng.u8(..3) == 0) }
        }
        draw if draw % 2 == 0 => Body::Text,
        _ => Body::Blob,
    };
    let fewest_indexes = if band.is_none() { 4 } else { 3 * usize::from(json) };
    Layout {
        name: format!("{}{number}", word(rng)),
        key: pick(rng, keys[key]).to_vec(),
        turnover: Turnover::SameKey,
        extras,
        body,
        body_bytes,
        indexes: indexes(rng, body, fewest_indexes),
        pairs_per_unit: 1,
        heat: 0.25 + rng.f64(),
        whole_share: if band.is_none() { 0.8 } else { 0.1 + 0.7 * rng.f64() },
    }
}

/// The first index, if there is any, is the one that reads use.
fn indexes(rng: &mut Rng, body: Body, fewest: usize) -> Vec<Index> {
    let mut all = vec![
        Index::new("by_bucket", &["bucket"], None),
        Index::new("by_state", &["state", "score"], None),
        Index::new("by_time", &["touched_at"], None),
        Index::new("failing", &["score"], Some("state <> 'passing'")),
        Index::new("by_shard", &["score % 97", "bucket"], None),
    ];
    match body {
        Body::Text => all.push(Index::new("by_title", &["upper(substr(body, 1, 16))"], None)),
        Body::Blob => all.push(Index::new("by_head", &["substr(body, 1, 8)"], None)),
        Body::Json { .. } => all.extend([
            Index::new("by_app", &["app"], None),
            Index::new("by_zone", &["zone", "port"], None),
            Index::new("public", &["app", "state"], Some("port < 1024")),
            Index::new("by_host", &["json_extract(body, '$.host')"], Some("json_valid(body)")),
        ]),
    }
    rng.shuffle(&mut all[1..]);
    all.truncate(rng.usize(fewest..=MOST_INDEXES));
    all
}
