//! Changes the schema at random on both servers, and compares its rows and what the catalog says of it.
//!
//! In a template, `«a|b»` is a choice, `#t` a table, `#c` a column and `#d` a column's definition.

use fastrand::Rng;

use super::statements::Statement;
use super::wire::Postgres;
use super::{Pair, Tally, count_and_seed};
use crate::Cluster;

/// Each line must get PostgreSQL's answer.
const CATALOG: &str = include_str!("catalog.txt");

const DEFINITIONS: &str = "«int|integer|smallint|bigint|int4» «|NOT NULL DEFAULT 7|DEFAULT -1|CHECK (k > 0)|DEFAULT 'x'|DEFAULT true»
    «real|float4|float(10)|double precision|float» «|DEFAULT 0.1|DEFAULT 3»
    «text|varchar|varchar(3)|character varying(20)|char(2)|varchar(0)» «|DEFAULT 'ab'|NOT NULL|NULL NOT NULL|DEFAULT NULL»
    boolean «|DEFAULT false|DEFAULT 'yes'|DEFAULT 1»
    «date|timestamp|timestamp(3)|timestamptz|timestamp with time zone» «|DEFAULT '2027-01-05 09:00+09'|DEFAULT 5»
    «uuid|bytea|json|jsonb» «|DEFAULT '{}'|CONSTRAINT Named CHECK (k <> 9)»
    «inet|cidr|macaddr|time|time(0)» «||DEFAULT '10.0.0.0/8'|DEFAULT '9:30'»
    «text|int|bigint|boolean|real|uuid|date|bytea»[] «|DEFAULT '{}'|DEFAULT '{1, 0}'»
    «int|smallint|bigint|real|varchar(3)|text» GENERATED ALWAYS AS («k * 100000|k + 1|k * k|abs(k) % 3|nope|k = 1») STORED
    «serial|bigserial NOT NULL|int GENERATED ALWAYS AS IDENTITY|blob|datetime|nope|numeric|oid|name|int UNIQUE|»
    int CHECK («k|k > 'x'|ifnull(k, 1) > 0|k == 1|count(*) > 0|k IN (SELECT 1)|nope > 0»)";

const CHANGES: &str = "CREATE TABLE «|IF NOT EXISTS |public.»#t (k «int|bigint|smallint» PRIMARY KEY, #c #d)
    CREATE TABLE #t (k int, #c #d, «|CONSTRAINT the_key »PRIMARY KEY («k|k|k, k|nope»))«| | |STRICT|WITHOUT ROWID»
    CREATE TABLE #t (n text DEFAULT 'n', k int, PRIMARY KEY (k, n), CHECK (k > 0 OR n <> ''))
    ALTER TABLE #t ADD «|COLUMN »#c #d
    ALTER TABLE #t ADD #c #d
    ALTER TABLE #t ADD «#c|xmin|ctid|order» #d
    ALTER TABLE #t «DROP #c|DROP COLUMN #c|RENAME #c TO #c»
    CREATE INDEX «|IF NOT EXISTS »«i|J|\"Odd one\"|a_pkey» ON #t «|USING btree »(#c«| DESC|, k»)
    DROP «INDEX i|INDEX IF EXISTS j|VIEW v|VIEW IF EXISTS v|TABLE v|VIEW a|TABLE IF EXISTS i|INDEX IF EXISTS a»
    DROP TABLE «#t|IF EXISTS #t|nope|nope»
    CREATE VIEW v AS SELECT «*|k, #c|k, k|k AS x, ifnull(k, 1) AS y|k + 1 AS next, #c» FROM #t";

const USES: &str = "INSERT INTO #t (k) VALUES («1|2|3|40000|3000000000|-1») RETURNING *
    UPDATE #t SET #c = «1|0.1|70000|'ab'|'abcd'|DEFAULT|'10.0.0.1/32'|'::FFFF:1.2.3.4/128'|'08-00-2B-01-02-03'|'9:30:00.6'» RETURNING *
    UPDATE #t SET #c = «'{1, NULL}'|'{{1},{0}}'|ARRAY[1, 2]|ARRAY['a b', '']|'{2027-1-5}'|'{'|NULL|#c» RETURNING *
    SELECT * FROM «#t|v»
    SELECT «#c::text|#c = #c|#c < #c|#c + #c|#c[1]|1 = ANY (#c)|cardinality(#c)|unnest(#c)|concat(#c)|coalesce(#c, #c)» FROM «#t|v»
    SELECT «max(#c)|sum(#c ORDER BY k)|count(DISTINCT #c)|array_agg(#c ORDER BY k)» FROM «#t|v»";

fn pick<'t>(rng: &mut Rng, choices: impl Iterator<Item = &'t str>) -> &'t str {
    rng.choice(Vec::from_iter(choices)).unwrap()
}

fn expand(rng: &mut Rng, templates: &str) -> String {
    let mut sql = pick(rng, templates.lines()).trim().to_owned();
    while let Some((before, (choices, after))) =
        sql.split_once('«').map(|it| (it.0, it.1.split_once('»').unwrap()))
    {
        sql = [before, pick(rng, choices.split('|')), after].concat();
    }
    while let Some((before, after)) = sql.split_once('#') {
        let text = match &after[..1] {
            "t" => expand(rng, "«a|A|b|\"Cap\"»"),
            "c" => expand(rng, "«x|X|y|z|\"Wide\"|time»"),
            _ => expand(rng, DEFINITIONS),
        };
        sql = [before, &text, &after[1..]].concat();
    }
    sql
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_schema_and_its_catalog_are_those_of_postgresql_or_are_refused() {
    let (count, seed) = count_and_seed();
    let (postgres, cluster) = (Postgres::start(), Cluster::empty(1, &[]));
    let mut pair =
        Pair { real: postgres.connect(), node: cluster.raw("n0"), in_transaction: false };
    let (mut rng, mut tally, mut queries) =
        (Rng::with_seed(seed), Tally::default(), CATALOG.lines().cycle());
    for _ in 0..count {
        let (sql, is_listed) = match rng.u8(..6) {
            0 => (queries.next().unwrap().to_owned(), true),
            1 | 2 => (expand(&mut rng, CHANGES), false),
            _ => (expand(&mut rng, USES), false),
        };
        let (writes, is_ordered) = (!sql.starts_with("SELECT"), sql.ends_with("ORDER BY 1, 2"));
        let statement =
            Statement { sql, parameters: rng.bool().then(Vec::new), is_listed, writes, is_ordered };
        let (real, node) = pair.run(&statement, rng.bool());
        tally.judge(&statement, real, node);
    }
    println!("seed {seed}: {:#?}", tally.counts);
    assert!(tally.faults.is_empty(), "{}", tally.faults.join("\n"));
    assert!(tally.counts["listed, the same"] > count as usize / 10);
    assert!(tally.counts["not listed, the same"] > count as usize / 10);
}
