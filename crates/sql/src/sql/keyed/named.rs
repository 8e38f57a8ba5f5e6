//! The plain rows that a transaction may read or write, whatever the tables hold when it runs.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::{HashMap, HashSet};
use meshrow_core::rows::{Effect, TableId};
use meshrow_model::{ApiError, Params, Statement, Value};
use meshrow_schema::lexer::{Kind, tokenize};
use meshrow_schema::{Catalog, RANDOM_UUID};

use super::footprint::KeyHash;
use super::formula::to_model;
use super::parse::{Plan, Term, Verb, plan};
use super::run::as_sql;
use super::{Calculator, MAX_COPIES, MAX_SQL_BYTES, Rules, stored};
use crate::rows::cells::borrowed;
use crate::{Request, Schema, Script, Touch, bound};

/// Later statements count as using their whole tables.
const MAX_STATEMENTS: usize = 256;

/// A statement that does not give the first parts of its rows' keys counts as using all of its table.
#[derive(Clone, Debug, Default)]
pub struct NamedRows {
    pub(crate) tables: Vec<TableId>,
    /// Each stands for the rows whose keys begin alike.
    beginnings: HashSet<u64>,
    /// It only reads plain rows, so it comes before any write that changes those, unless that write reads what it
    /// writes. Its tables are then the linearizable ones that it writes, and it names no rows.
    pub(crate) only_reads: bool,
    /// The plain tables of such a transaction.
    pub(crate) read: Vec<TableId>,
}

impl NamedRows {
    /// For a transaction that uses a plain table. Gives nothing if it writes no table at all.
    pub fn of(request: &Request, schema: &Schema) -> Result<Option<Self>, ApiError> {
        let (catalog, routing) = (schema.catalog(), schema.routing());
        let plain = |name: &String| catalog.table(name).filter(|it| !it.is_linearizable());
        let (mut written, mut used) = (BTreeMap::new(), BTreeSet::new());
        for sql in request.sql() {
            let footprint = routing.footprint(sql)?;
            used.extend(footprint.tables.iter().filter_map(plain).map(|it| it.id));
            let table = footprint.written.as_ref().and_then(|it| catalog.table(it));
            written.extend(table.map(|it| (it.id, it.is_linearizable())));
        }
        if written.values().all(|is_linearizable| *is_linearizable) {
            let (tables, read) = (Vec::from_iter(written.into_keys()), Vec::from_iter(used));
            let named = Self { tables, read, only_reads: true, ..Self::default() };
            return Ok(Some(named).filter(|it| !it.tables.is_empty()));
        }
        let script = if let Request::Script(script) = request { Some(script) } else { None };
        let (mut named, mut lines) = (Self::default(), script.into_iter().flat_map(Script::lines));
        for (at, statement) in request.statements().enumerate() {
            let footprint = routing.footprint(&statement.sql)?;
            let fitted = match lines.next() {
                Some(line) if line.input.is_some() => None,
                Some(line) => schema.fit(statement, line.made_for.as_deref(), &line.caller).ok(),
                None => Some(std::borrow::Cow::Borrowed(statement)),
            };
            let tables = Vec::from_iter(footprint.tables.iter().filter_map(plain).map(|it| it.id));
            let keys = match fitted.filter(|_| at < MAX_STATEMENTS && !tables.is_empty()) {
                Some(statement) => routing.with_describer(|it| it.keys(catalog, &statement))?,
                None => None,
            };
            for table in tables {
                match &keys {
                    Some((keyed, keys)) if *keyed == table => named.beginnings.extend(keys),
                    _ => drop(named.beginnings.insert(KeyHash::of(table, []).0)),
                }
                named.tables.push(table);
            }
        }
        named.tables.sort_unstable();
        named.tables.dedup();
        Ok(Some(named))
    }

    pub(crate) fn name_all_that_is_read(&mut self) {
        self.beginnings.extend(self.read.iter().map(|it| KeyHash::of(*it, []).0));
    }

    /// Whether another request may read one of its tables.
    pub(crate) fn is_read_by(&self, request: &Request, schema: &Schema) -> bool {
        let (catalog, routing) = (schema.catalog(), schema.routing());
        let is_its =
            |name: &String| catalog.table(name).is_some_and(|it| self.tables.contains(&it.id));
        request.statements().any(|it| {
            routing.touch(it) != Ok(Touch::Nothing)
                && routing.footprint(&it.sql).map_or(true, |it| it.tables.iter().any(is_its))
        })
    }

    /// Whether this may change one of them.
    pub(crate) fn meets(&self, effect: &Effect) -> bool {
        let mut hash = KeyHash::of(effect.table, []);
        self.beginnings.contains(&hash.0)
            || effect.key.iter().any(|part| {
                hash = hash.and(part.as_ref());
                self.beginnings.contains(&hash.0)
            })
    }
}

/// The table whose rows a statement names, and a hash of what is certain of each key.
pub(crate) fn keys(
    catalog: &Catalog,
    rules: &mut HashMap<TableId, Rules>,
    calculator: &mut Calculator,
    Statement { sql, params, .. }: &Statement,
) -> Option<(TableId, Vec<u64>)> {
    (sql.len() <= MAX_SQL_BYTES).then_some(())?;
    if rules.len() > MAX_COPIES {
        rules.clear();
    }
    let plan = plan(catalog, rules, calculator, as_delete(sql).as_ref().unwrap_or(sql))?;
    // The end of a lease takes whichever rows it has by then.
    let table = Some(&plan.table).filter(|it| it.leasing.is_none())?;
    let hash = |terms: &mut dyn Iterator<Item = &Term>| {
        let parts = terms.zip(&table.key).map_while(|(term, part)| {
            Some((constant(&plan, params, term)?, table.columns[part.position].affinity))
        });
        let parts = Vec::from_iter(parts);
        let parts = parts.iter().map_while(|(value, affinity)| stored(as_sql(value)?, *affinity));
        KeyHash::of(table.id, parts.map(borrowed)).0
    };
    let of_row = |row: &Vec<Term>| hash(&mut table.key.iter().map(|part| &row[part.position]));
    // No other write can name such a row before it shows, unless a block has told its client the key.
    let is_told = || tokenize(sql).iter().any(|it| it.is("RETURNING"));
    let may_meet = |row: &&Vec<Term>| {
        !table.key.iter().any(|it| is_random_uuid(&row[it.position])) || is_told()
    };
    let hashes = match &plan.verb {
        Verb::Insert(rows, _) => rows.iter().filter(may_meet).map(of_row).collect(),
        Verb::Update(key) | Verb::Delete(key) => vec![hash(&mut key.iter())],
    };
    Some((table.id, hashes))
}

fn is_random_uuid(term: &Term) -> bool {
    let Term::Formula(sql, _) = term else { return false };
    let words = |sql| tokenize(sql).into_iter().filter(|it| !it.is_any(&["SELECT", "(", ")"]));
    words(sql).map(|it| it.text).eq(words(RANDOM_UUID).map(|it| it.text))
}

/// A query with no subquery reads the rows that this would delete.
fn as_delete(sql: &str) -> Option<String> {
    let tokens = tokenize(sql);
    let (first, rest) = tokens.split_first()?;
    let (results, from) = rest.split_at(rest.iter().position(|it| it.is("FROM"))?);
    let is_simple = first.is("SELECT")
        && !results.iter().any(|it| it.kind == Kind::Parameter || it.is_any(&["SELECT", "IN"]));
    is_simple.then(|| format!("DELETE {}", &sql[from[0].offset..]))
}

/// The value of a term, if neither a row nor the time bears on it.
fn constant(plan: &Plan, params: &Params, term: &Term) -> Option<Value> {
    match term {
        Term::Parameter(at) => plan.parameter(params, *at).cloned(),
        Term::Literal(value) => to_model(bound(value)),
        Term::AsBlob(term) => {
            constant(plan, params, term).filter(|it| matches!(it, Value::Blob(_)))
        }
        Term::Call(function, terms) => {
            let arguments = terms.iter().map(|it| constant(plan, params, it));
            let arguments = arguments.collect::<Option<Vec<_>>>()?;
            function.call(&arguments.iter().map(as_sql).collect::<Option<Vec<_>>>()?)
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use meshrow_core::rows::{self, Op, encode};

    use super::*;
    use crate::{Error, Holds};

    fn schema() -> Arc<Schema> {
        let ddl = [
            "CREATE TABLE t (k INT PRIMARY KEY, n)",
            "CREATE TABLE pairs (a INT, b TEXT, n, PRIMARY KEY (a, b))",
            "CREATE TABLE c (k INT PRIMARY KEY, n) WITH (consistency = 'linearizable')",
            "CREATE TABLE log (k INT PRIMARY KEY)",
        ];
        let change = meshrow_schema::plan(&Catalog::default(), &ddl).unwrap();
        let conn = rusqlite::Connection::open_in_memory().unwrap();
        Schema::new(meshrow_schema::apply(&conn, &change).unwrap())
    }

    /// The rows, out of `t` 1 and 2 and `pairs` 1a, 1b and 2a, whose writes wait for a claim with this statement.
    fn held_by(statement: impl Into<Statement>) -> String {
        let schema = schema();
        let given = vec!["DELETE FROM c".into(), "DELETE FROM log".into(), statement.into()];
        let named = NamedRows::of(&Request::Statements(given.into()), &schema).unwrap().unwrap();
        let holds = Holds::default();
        let hold = holds.for_claim(named);
        assert!(hold.poll(std::task::Waker::noop()).is_ready());
        let waits = |name: &&str| {
            let (number, text) = name.split_at(1);
            let mut key = vec![rows::Value::Integer(number.parse().unwrap())];
            key.extend((!text.is_empty()).then(|| rows::Value::Text(text.into())));
            let table = schema.catalog().table(["t", "pairs"][text.len()]).unwrap().id;
            let effects = encode([Effect::new(table, Op::Delete, key, Vec::new())]);
            matches!(holds.admit(&effects, None, &schema), Err(Error::Blocked))
        };
        Vec::from_iter(["1", "2", "1a", "1b", "2a"].into_iter().filter(waits)).join(" ")
    }

    #[test]
    fn a_claim_that_names_its_rows_holds_up_no_write_to_others() {
        for (sql, held) in [
            ("UPDATE t SET n = n + 1 WHERE k = 1", "1"),
            ("INSERT INTO t (n, k) VALUES (random(), 2) ON CONFLICT DO NOTHING", "2"),
            ("SELECT n, count(*) FROM t WHERE k = 2 AND n > 0", "2"),
            ("DELETE FROM pairs WHERE b = 'b' AND a = 1", "1b"),
            ("DELETE FROM pairs WHERE a = 1", "1a 1b"),
            ("INSERT INTO pairs VALUES (2, hex(random()), 0), (1, 'a', 0)", "1a 2a"),
            (
                "UPDATE t SET n = (SELECT n FROM pairs WHERE a = 1 AND b = 'a') WHERE k = 1",
                "1 1a 1b 2a",
            ),
        ] {
            assert_eq!(held_by(sql), held, "{sql}");
        }
        assert_eq!(held_by(&*format!("INSERT INTO t VALUES ({RANDOM_UUID}, 0), (2, 0)")), "2");
        assert_eq!(held_by(Statement::new("DELETE FROM t WHERE k = ?", [Value::Integer(2)])), "2");
    }

    #[test]
    fn a_claim_that_only_reads_plain_rows_holds_up_just_the_writes_that_read_its_table() {
        let (schema, holds) = (schema(), Holds::default());
        let request = |sql: &str| Request::Statements(vec![sql.into()].into());
        let claim = request("INSERT INTO c SELECT * FROM t");
        let hold = holds.for_claim(NamedRows::of(&claim, &schema).unwrap().unwrap());
        assert!(hold.poll(std::task::Waker::noop()).is_ready());
        let table = schema.catalog().table("t").unwrap().id;
        let effects = encode([Effect::new(table, Op::Delete, vec![1.into()], Vec::new())]);
        let waits = |sql, rows: &[u8]| holds.admit(rows, Some(&request(sql)), &schema).is_err();
        assert!(waits("DELETE FROM t WHERE k NOT IN (SELECT k FROM c)", &effects));
        assert!(!waits("DELETE FROM t AS c", &effects) && !waits("SELECT * FROM c", &[]));
    }

    #[test]
    fn a_claim_that_only_reads_plain_rows_goes_beside_a_slow_write_that_writes_none_of_them() {
        let schema = schema();
        let [t, c, log] = ["t", "c", "log"].map(|it| schema.catalog().table(it).unwrap().id);
        let request = Request::Statements(vec!["INSERT INTO c SELECT * FROM t".into()].into());
        let rows = NamedRows::of(&request, &schema).unwrap().unwrap();
        let is_granted = |it: &crate::Hold| it.poll(std::task::Waker::noop()).is_ready();
        let effects = encode([Effect::new(t, Op::Delete, vec![1.into()], Vec::new())]);
        // Whether the claim goes, whether it may come first, and whether it holds up a write to `t`.
        for (used, written, expected) in [
            (vec![c, t, log], log, [true, false, true]),
            (vec![t, log], log, [true, false, false]),
            (vec![t], t, [true, true, false]),
            (vec![c, t], t, [false, true, false]),
        ] {
            let holds = Holds::default();
            let slow = holds.for_slow_write();
            slow.turn_to(used, vec![written]);
            assert!(is_granted(&slow));
            let claim = holds.for_claim(rows.clone());
            let (goes, may_precede) = (is_granted(&claim), claim.may_precede_a_slow_write());
            assert_eq!(
                [goes, may_precede, holds.admit(&effects, None, &schema).is_err()],
                expected
            );
        }

        // Claims do not keep it from starting.
        let holds = Holds::default();
        let (first, slow) = (holds.for_claim(rows.clone()), holds.for_slow_write());
        slow.turn_to(vec![c, log], vec![log]);
        let second = holds.for_claim(rows);
        assert!(is_granted(&first) && !is_granted(&slow) && !is_granted(&second));
        drop(first);
        assert!(is_granted(&slow) && is_granted(&second));
    }

    /// Otherwise claims on two tables could take turns at keeping it out.
    #[test]
    fn once_a_write_has_waited_no_later_claim_goes_before_it() {
        let (schema, holds) = (schema(), Holds::default());
        let claim = |sql: &str| {
            let request = Request::Statements(vec!["DELETE FROM c".into(), sql.into()].into());
            holds.for_claim(NamedRows::of(&request, &schema).unwrap().unwrap())
        };
        let is_granted = |it: &crate::Hold| it.poll(std::task::Waker::noop()).is_ready();
        let delete = |name| {
            Effect::new(
                schema.catalog().table(name).unwrap().id,
                Op::Delete,
                vec![1.into()],
                vec![],
            )
        };
        let (first, write) = (claim("DELETE FROM t"), encode(["t", "log"].map(delete)));
        assert!(is_granted(&first) && holds.admit(&write, None, &schema).is_err());
        let second = claim("DELETE FROM log");
        assert!(!is_granted(&second) && first.yield_to_writes() && !is_granted(&second));
        holds.admit(&write, None, &schema).unwrap();
        drop(first);
        assert!(is_granted(&second));
    }

    #[test]
    fn any_other_holds_its_whole_table() {
        for sql in [
            "UPDATE t SET n = 0 WHERE n = 1",
            "UPDATE t SET n = 0 WHERE k = 1 OR k = 2",
            "UPDATE t SET n = 0 WHERE k = '2'",
            "UPDATE t SET k = 2 WHERE k = 1",
            "UPDATE t SET n = (SELECT n FROM t WHERE k = 2) WHERE k = 1",
            "UPDATE c SET n = (SELECT max(n) FROM t) WHERE k = 1",
            "INSERT INTO t VALUES (random(), 0)",
            &format!("INSERT INTO t VALUES ({RANDOM_UUID}, 0) RETURNING k"),
            &format!("INSERT INTO t VALUES (length({RANDOM_UUID}), 0)"),
            "SELECT (SELECT n FROM t WHERE k = 2) FROM t WHERE k = 1",
            "SELECT n FROM t WHERE k = 1 UNION SELECT n FROM t",
        ] {
            assert_eq!(held_by(sql), "1 2", "{sql}");
        }
    }
}
