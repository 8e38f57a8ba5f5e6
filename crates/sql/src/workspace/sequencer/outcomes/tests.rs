use meshrow_core::ids::SECOND;
use meshrow_model::StatementResult;
use rusqlite::params_from_iter;

use super::*;
use crate::sql::forwarded::Json;

const NOW: Micros = 10 * BARE_KEY_LIFE;
const SECRET: Secret = [7; 32];

/// A table of outcomes, for which each bundle has a new leader.
struct Fleet(Connection, Catalog);

impl Fleet {
    fn new() -> Self {
        let table = "CREATE TABLE t (k INT PRIMARY KEY) WITH (consistency = 'linearizable')";
        let (conn, catalog) =
            (Connection::open_in_memory().unwrap(), Catalog::from_ddl(&[table]).unwrap());
        conn.execute_batch(&catalog.table(OUTCOMES).unwrap().sql).unwrap();
        Self(conn, catalog)
    }

    fn leader(&self, now: Micros) -> Outcomes {
        let mut outcomes = Outcomes::default();
        outcomes.begin_bundle(&self.0, &self.1, (now, true)).unwrap();
        outcomes
    }

    fn bundle(&self, now: Micros, new: &[(Key, Outcome)]) {
        let mut leader = self.leader(now);
        new.iter().for_each(|(key, it)| _ = leader.save((key, Some(&SECRET)), it, 1).unwrap());
        for effect in leader.finish_bundle(&self.0, &self.1, false).unwrap() {
            let sql = match effect.op {
                Op::Insert => "INSERT INTO meshrow_outcomes VALUES (?, ?, ?)",
                Op::Update => "UPDATE meshrow_outcomes SET outcome = ?2 WHERE n = ?1",
                _ => "DELETE FROM meshrow_outcomes WHERE n = ?",
            };
            let value = |it: &Value| match it {
                Value::Integer(n) => rusqlite::types::Value::Integer(*n),
                Value::Blob(bytes) => bytes.clone().into(),
                other => panic!("{other:?}"),
            };
            let values = effect.key.iter().chain(effect.cells.iter().map(|it| &it.1));
            assert_eq!(self.0.execute(sql, params_from_iter(values.map(value))), Ok(1));
        }
    }

    /// Saves an outcome as 0.6.0 did.
    fn put_released(&self, n: i64, key: &Key, ran: Micros, outcome: &Outcome) {
        let row = (n, key.name, postcard::to_stdvec(&(key.statements, ran, outcome)).unwrap());
        self.0.execute("INSERT INTO meshrow_outcomes VALUES (?, ?, ?)", row).unwrap();
    }

    /// The column that a repeat is shown, or its error. A new key gets "new".
    fn repeat(&self, key: &Key, secret: Secret, now: Micros) -> String {
        let found = self.leader(now).find(&self.0, &self.1, (key, Some(&secret))).unwrap();
        found.map_or("new".into(), |it| {
            it.results.map_or_else(|it| it.0.error, |it| it.0[0].columns.concat())
        })
    }

    fn count(&self, condition: &str) -> i64 {
        let select = format!("SELECT count(*) FROM meshrow_outcomes WHERE {condition}");
        self.0.query_row(&select, [], |row| row.get(0)).unwrap()
    }
}

fn key(name: &str, made: Option<Micros>) -> Key {
    Key { name: Key::name_of(name), statements: [0; 8], made }
}

fn returning(column: &str) -> Outcome {
    let result = StatementResult { columns: vec![column.into()], ..Default::default() };
    Outcome { txn: None, results: Ok(Json(vec![result])) }
}

#[test]
fn a_key_is_refused_while_there_is_no_table_to_remember_it_in() {
    let mut fleet = Fleet::new();
    fleet.1.tables.retain(|it| it.name != OUTCOMES);
    assert!(fleet.repeat(&key("a", None), SECRET, NOW).contains("cannot be remembered"));
}

#[test]
fn a_key_that_0_6_0_may_have_dropped_is_refused() {
    let fleet = Fleet::new();
    fleet.put_released(KEPT + 1, &key("oldest", None), NOW, &returning("a"));
    for _ in 0..2 {
        let repeat = |made| fleet.repeat(&key("other", made), SECRET, NOW + 5 * SECOND);
        assert!(repeat(Some(NOW - SECOND)).contains("older than all"));
        assert_eq!([Some(NOW + 2 * SECOND), None].map(repeat), ["new"; 2]);
        fleet.bundle(NOW, &[(key("later", None), returning("a"))]);
    }
}

#[test]
fn no_dropped_key_is_taken_for_a_new_one_whatever_the_leaders_clocks_show() {
    for (made, ran) in [(Some(NOW), NOW), (Some(NOW), NOW / 2), (None, NOW)] {
        let (fleet, old) = (Fleet::new(), key("old", made));
        fleet.bundle(ran, &[(old, returning("a"))]);
        fleet.put_released(KEPT + 1, &key("filler", None), 1, &returning("a"));
        fleet.bundle(ran, &[(key("later", made), returning("a"))]);
        assert_eq!(fleet.count("n = 1"), 0);
        assert!(fleet.repeat(&old, SECRET, NOW + BARE_KEY_LIFE - 1).contains(KEY_NOT_RUN));
        let here = claimed(&fleet.0, &fleet.1, "old", made).unwrap();
        assert_eq!(here == Claimed::Perhaps, made.is_some());
        let fresh = key("fresh", made.map(|_| NOW + 2 * SECOND));
        assert_eq!(fleet.repeat(&fresh, SECRET, NOW + BARE_KEY_LIFE), "new");
    }
}

#[test]
fn values_are_shown_only_to_their_own_retry_and_are_erased_after_ten_minutes() {
    let (fleet, old, new) = (Fleet::new(), key("old", None), key("new", None));
    let value = "password".repeat(20);
    fleet.put_released(1, &old, NOW, &returning(&value));
    fleet.bundle(NOW, &[(new, returning(&value))]);
    let last_moment = NOW + VALUES_LIFE - 1;
    fleet.bundle(last_moment, &[]);
    assert_eq!(fleet.count("instr(outcome, CAST('password' AS BLOB))"), 1);
    assert_eq!([old, new].map(|it| fleet.repeat(&it, SECRET, last_moment)), [&*value; 2]);
    assert!(fleet.repeat(&new, [8; 32], NOW).contains("committed already"));
    fleet.bundle(last_moment + 1, &[]);
    assert_eq!(fleet.count("length(outcome) > 100"), 0);
    assert!(
        [old, new].iter().all(|it| fleet.repeat(it, SECRET, NOW).contains("committed already"))
    );
}

#[test]
fn only_a_verdict_uses_up_a_key() {
    for (code, expected) in
        [(Code::NotReady, "new"), (Code::Timeout, "new"), (Code::Constraint, "no")]
    {
        let (fleet, refusal) = (Fleet::new(), Outcome::refused(ApiError::new(code, "no")));
        let (old, new) = (key("old", None), key("new", None));
        fleet.put_released(1, &old, NOW, &refusal);
        fleet.bundle(NOW, &[(new, refusal)]);
        assert_eq!([old, new].map(|it| fleet.repeat(&it, SECRET, NOW)), [expected; 2]);
        fleet.bundle(NOW, &[(old, returning("ran"))]);
        assert_eq!(fleet.repeat(&old, SECRET, NOW), "ran");
    }
}
