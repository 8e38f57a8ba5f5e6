//! Random queries with views, subqueries, unions and totals in them. Each has one right result.

use meshrow_api::{Statement, Value};

use crate::random::{COLUMNS, Random, TABLES};

/// Goes on from the schema in `random`. Every view has the same columns as the tables.
pub const SCHEMA: &str = "
    CREATE INDEX b_by_b ON b (b_id);
    CREATE INDEX b_by_n ON b (n);
    CREATE INDEX c_by_n ON c (n);
    CREATE VIEW outer_join AS SELECT a.id, b.b_id, a.tag, b.n FROM a LEFT JOIN b ON b.id = a.b_id;
    CREATE VIEW renamed (n, tag, b_id, id) AS SELECT * FROM (SELECT n, tag, id, b_id FROM outer_join);
    CREATE VIEW lonely AS SELECT * FROM b WHERE NOT EXISTS (SELECT 1 FROM a WHERE a.b_id = b.id);
    CREATE VIEW twice AS SELECT * FROM b UNION ALL SELECT b.id, b.tag, c.b_id, b.b_id FROM b JOIN c ON c.b_id = b.id;
    CREATE VIEW mixed AS SELECT id, b_id, tag, n FROM a UNION ALL SELECT id, b_id, tag, n FROM d;
    CREATE VIEW counted AS SELECT b_id AS id, b_id, 'x' AS tag, count(*) AS n FROM a GROUP BY b_id;
    CREATE VIEW first_two AS SELECT * FROM b ORDER BY id LIMIT 2";

const VIEWS: &[&str] =
    &["v", "outer_join", "renamed", "lonely", "twice", "mixed", "counted", "first_two"];

pub struct Nested<'a> {
    random: &'a mut Random,
    aliases: usize,
    params: Vec<Value>,
}

impl Nested<'_> {
    pub fn query(random: &mut Random) -> Statement {
        let mut nested = Nested { random, aliases: 0, params: Vec::new() };
        let sql = nested.statement();
        Statement::new(sql, nested.params)
    }

    /// One whose values depend on the order in which SQLite meets the rows.
    pub fn order_dependent_query(random: &mut Random) -> Statement {
        let mut nested = Nested { random, aliases: 0, params: Vec::new() };
        let (body, own) = nested.body(&[], 1);
        let (x, y, z) = (nested.column(&own), nested.column(&own), nested.column(&own));
        let sql = match nested.odds(6) {
            0 => format!("SELECT {y}, group_concat({x}) {body} GROUP BY {y}"),
            1 => format!("SELECT group_concat(quote({x})) {body} GROUP BY {y} ORDER BY {y} DESC"),
            2 => format!("SELECT {x}, max({z}) {body} GROUP BY {y}"),
            3 => format!("SELECT min({x}), {y} {body} GROUP BY {y}, {z}"),
            4 => format!(
                "SELECT * FROM (SELECT {y} g, group_concat({x}) l {body} GROUP BY g) WHERE l <> ''"
            ),
            _ => format!(
                "SELECT id, (SELECT group_concat(n) FROM b WHERE b_id = o.id) FROM (SELECT {x} id {body}) o"
            ),
        };
        Statement::new(sql, nested.params)
    }

    fn odds(&mut self, out_of: u8) -> u8 {
        self.random.0.u8(..out_of)
    }

    fn statement(&mut self) -> String {
        let (body, own) = self.body(&[], 2);
        let (x, y, z) = (self.column(&own), self.column(&own), self.column(&own));
        // Of equal values that are spelt differently, SQLite may show any.
        let (whole, other) = (format!("CAST({x} AS INTEGER)"), format!("CAST({z} AS REAL) / 4"));
        match self.odds(20) {
            0 => format!(
                "SELECT count(*), count({x}), sum({whole}), total({other}), avg({whole}) {body}"
            ),
            1 => format!("SELECT min({whole}), max({other}), max(quote({y})) {body}"),
            2 => format!(
                "SELECT quote({y}) AS g, count(*) + 1, min({whole}) {body} GROUP BY g ORDER BY 2"
            ),
            3 => {
                format!("SELECT count(*) AS many, sum({other}) {body} GROUP BY {y} HAVING many > 1")
            }
            4 => format!("SELECT count(DISTINCT {x}), count(*) {body} GROUP BY {y}, {z}"),
            5 => format!(
                "SELECT count(*) FILTER (WHERE {x} > 1), total({y}) {body} HAVING count(*) <> 2"
            ),
            6 => format!("SELECT DISTINCT quote({x}), {y} IS NULL {body}"),
            7 | 8 => {
                let (second, more) = self.body(&[], 1);
                let order = self.random.pick(&["", "", "ORDER BY 1", "UNION ALL SELECT 7"]);
                format!(
                    "SELECT {x} {body} UNION ALL SELECT {} {second} {order}",
                    self.column(&more)
                )
            }
            9 | 10 => {
                format!("SELECT {x}, (SELECT count(*) {}) {body}", self.correlated(&own, 1).0)
            }
            11 => format!("SELECT (SELECT count({x})) {body}"),
            12 => format!(
                "WITH w (p, q) AS (SELECT {x}, {y} {body}) SELECT p, b.n FROM w LEFT JOIN b ON b.id = w.q"
            ),
            13 => {
                let (joins, filter) = body.rsplit_once(" WHERE /* 0 */").unwrap();
                format!(
                    "SELECT {x}, value {joins}, json_each(json_array(quote({y}), 1)) WHERE {filter}"
                )
            }
            14 => format!("SELECT {x}, {y} {body} ORDER BY {z}"),
            15 | 16 => format!("SELECT * {body}"),
            _ => format!("SELECT {x}, {y} {body}"),
        }
    }

    fn column(&mut self, aliases: &[String]) -> String {
        format!("{}.{}", aliases[self.random.0.usize(..aliases.len())], self.random.pick(COLUMNS))
    }

    /// Mostly between columns that compare alike.
    fn link(&mut self, own: &[String], others: &[String]) -> String {
        let [own, other] = [own, others].map(|aliases| match self.odds(4) {
            0 => self.column(aliases),
            _ => format!(
                "{}.{}",
                aliases[self.random.0.usize(..aliases.len())],
                self.random.pick(&["id", "b_id"])
            ),
        });
        format!("{own} = {other}")
    }

    fn source(&mut self, depth: u8) -> (String, String) {
        let rows = match self.odds(10) {
            0..=2 => self.random.pick(VIEWS).into(),
            3 if depth > 0 => {
                let (body, own) = self.body(&[], depth - 1);
                let items = ["id", "b_id", "tag", "n"]
                    .map(|name| format!("{} AS {name}", self.column(&own)));
                format!("(SELECT {} {body})", items.join(", "))
            }
            4..=6 => self.random.pick(&["a", "b"]).into(),
            _ => self.random.pick(TABLES).to_owned(),
        };
        self.aliases += 1;
        (format!("{rows} t{}", self.aliases), format!("t{}", self.aliases))
    }

    /// From `FROM` to the end of `WHERE`, and its aliases.
    fn body(&mut self, outer: &[String], depth: u8) -> (String, Vec<String>) {
        let number = self.aliases;
        let (first, alias) = self.source(depth);
        let (mut sql, mut own) = (format!("FROM {first}"), vec![alias]);
        for _ in 0..[0, 0, 1, 1, 2][usize::from(self.odds(3 + depth))] {
            let (source, alias) = self.source(depth);
            let (join, link) = (
                self.random.pick(&["JOIN", "LEFT JOIN"]),
                self.link(std::slice::from_ref(&alias), &own),
            );
            own.push(alias);
            sql += &format!(" {join} {source} ON {link}");
            if self.odds(4) == 0 {
                sql += &format!(" AND {}", self.term(&own, depth));
            }
        }
        let mut terms = vec![if outer.is_empty() { "1".into() } else { self.link(&own, outer) }];
        terms.extend((0..self.odds(2 + depth / 2)).map(|_| self.term(&own, depth)));
        (format!("{sql} WHERE /* {number} */ {}", terms.join(" AND ")), own)
    }

    fn correlated(&mut self, outer: &[String], depth: u8) -> (String, Vec<String>) {
        self.body(outer, depth.saturating_sub(1))
    }

    fn term(&mut self, own: &[String], depth: u8) -> String {
        let (x, not) = (self.column(own), self.random.pick(&["", "NOT"]));
        let value = self.random.literal(x.split('.').next_back().unwrap());
        match self.odds(if depth == 0 { 4 } else { 11 }) {
            0 => format!("{x} IS {not} NULL"),
            1 => format!("{x} = {value}"),
            2 => format!("{x} > {value}"),
            3 => {
                self.params.push(self.random.0.i64(0..4).into());
                format!("{x} {} ?{}", self.random.pick(&["=", "<>"]), self.params.len())
            }
            4..=6 => format!("{not} EXISTS (SELECT 1 {})", self.correlated(own, depth).0),
            7 => format!("(SELECT count(*) {} AND {x} = {value})", self.correlated(own, depth).0),
            _ => {
                let (body, inner) = self.body(&[], depth - 1);
                let link = self.link(own, &inner);
                let (outer, listed) = link.split_once(" = ").unwrap();
                format!("{outer} {not} IN (SELECT {listed} {body})")
            }
        }
    }
}
