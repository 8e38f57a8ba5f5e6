//! Random statements give the same results with values in any spelling as plain SQLite gives with
//! those values in their stored form.

use fastrand::Rng;
use meshrow_model::{Params, Statement, Value};
use meshrow_schema::Normaliser;
use meshrow_schema::lexer::tokenize;

use crate::converted::{ID, Outcome, Typed};

/// For each typed column: values in their stored form, each with other spellings.
const COLUMNS: [(&str, &[&[&str]]); 4] = [
    (
        "at",
        &[
            &["2027-01-05 09:00:00", "2027-01-05T09:00:00Z", "2027-01-06 00:00+15"],
            &["2027-01-05 20:00:00", "2027-01-05T20:00:00.000Z", "2027-01-05 08:00:00-12:00"],
            &["2027-01-06 00:00:00", "2027-01-06", "2027-1-6"],
        ],
    ),
    ("day", &[&["2027-01-05", "2027-1-5", "2027-01-05T09:00:00Z"], &["2027-01-10", "2027-1-10"]]),
    (
        "id",
        &[
            &[ID, "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11", "a0eebc999c0b4ef8bb6d6bb9bd380a11"],
            &["b0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "{B0EEBC999C0B4EF8BB6D6BB9BD380A11}"],
        ],
    ),
    ("active", &[&["1", "true", "YES"], &["0", "f", "off"]]),
];

/// `u` has the same names with other types.
const SCHEMA: &str = "
    CREATE TABLE s (n INTEGER PRIMARY KEY, id UUID, at TIMESTAMPTZ, day DATE, active BOOLEAN, flag);
    CREATE TABLE u (m INTEGER PRIMARY KEY, id INTEGER, at DATE, day TEXT, active TEXT);
    CREATE VIEW plain AS SELECT * FROM s;
    CREATE VIEW renamed (n, x_id, x_at, x_day, x_active) AS SELECT n, id, at, day, active FROM plain";

/// `#` is the column's name, `$` a value, and a capital in brackets one of these rules. The first
/// form of each rule uses no rule that could lead back to it.
const GRAMMAR: &[(char, &[&str])] = &[
    // A value, by whichever way it comes.
    (
        'V',
        &[
            "$",
            "$",
            "([V])",
            "+[V]",
            "coalesce(NULL, [V], [V])",
            "ifnull([V], NULL)",
            "iif(1 > 0, [V], [V])",
            "CASE WHEN 0 THEN [V] ELSE [V] END",
            "CASE 1 WHEN 1 THEN [V] END",
            "(SELECT [V])",
            "(SELECT [V] AS at FROM u LIMIT 1)",
            "(VALUES ([V]))",
            "(SELECT * FROM (SELECT [V]))",
            "(SELECT id FROM (SELECT [V] id) window)",
            "(WITH b(#) AS (SELECT [V]) SELECT # FROM b)",
            "(WITH a AS (SELECT * FROM s), s AS (SELECT [V] AS #) SELECT # FROM a)",
            "(SELECT value FROM json_each(json_array([V])))",
            "likely([V] COLLATE BINARY)",
        ],
    ),
    // A value of the column `t.c`, or another in its place.
    (
        'C',
        &[
            "t.c",
            "t.c",
            "\"c\"",
            "([C])",
            "coalesce([C], [V])",
            "max([C], [V])",
            "min([V], [C], [V])",
            "nullif([C], [V])",
            "CASE WHEN t.n % 2 THEN [C] ELSE [V] END",
            "(SELECT max(#) AS # FROM s)",
            "(SELECT min(coalesce(#, [V])) FROM main.s)",
            "(SELECT x_# FROM renamed r WHERE r.n = t.n)",
        ],
    ),
    (
        'Q',
        &[
            "[C] = [V]",
            "[V] <> [C]",
            "[C] < [V]",
            "[V] <= [C]",
            "[C] IS NOT DISTINCT FROM [V]",
            "[C] IS NOT [V]",
            "[C] NOT BETWEEN [V] AND [V]",
            "[V] BETWEEN [C] AND [V]",
            "[C] IN ([V], [V])",
            "[V] NOT IN ([C], [V])",
            "[C] IN (SELECT [V] UNION SELECT [V])",
            "[C] IN (VALUES ([V]), ([V]))",
            "[C] IN (SELECT * FROM (SELECT [V] UNION ALL SELECT [V]))",
            "[V] IN (SELECT # FROM s WHERE n > 1)",
            "[V] IN (SELECT # FROM s EXCEPT SELECT [V])",
            "EXISTS (WITH list AS (VALUES ([V])) SELECT 1 WHERE [C] IN list)",
            "([C], t.n) > ([V], 2)",
            "(1, [C]) IN (SELECT 1, [V])",
            "CASE [C] WHEN [V] THEN 1 WHEN [V] THEN 0 END",
            "1 = [C] > [V]",
            "NOT [Q]",
            "[Q] AND t.n IN (SELECT id FROM u)",
            "([Q] OR [Q]) NOTNULL AND [Q]",
            "EXISTS (SELECT 1 FROM u WHERE [Q] AND m > 0)",
            "EXISTS (SELECT 1 FROM s JOIN (SELECT [V] AS #) USING (#) WHERE n = t.n)",
            "EXISTS (SELECT 1 FROM (SELECT [V] AS #) NATURAL LEFT JOIN s WHERE n = t.n AND # >= [V])",
            "EXISTS (SELECT # AS a FROM s WHERE a = [V] AND n = t.n)",
            "t.n < (SELECT count(*) AS # FROM s WHERE # = [V])",
            "t.n < (SELECT count(DISTINCT coalesce(#, [V])) FILTER (WHERE # IS NOT [V]) FROM s)",
            "t.n = (SELECT n FROM s ORDER BY coalesce(#, [V]) DESC NULLS LAST, n LIMIT 1 OFFSET 1)",
            "t.n IN (SELECT min(n) FROM s GROUP BY coalesce(#, [V]) HAVING max(#) >= [V])",
            "t.n IN (SELECT n FROM (SELECT n, lag(#, 1, [V]) OVER w AS p FROM s WINDOW w AS (ORDER BY n)) WHERE p > [V])",
            "t.n IN (WITH RECURSIVE r(i, v) AS (SELECT 0, NULL UNION ALL SELECT n, # FROM r JOIN s ON n = i + 1 WHERE v IS NOT [V]) SELECT i FROM r)",
        ],
    ),
    // The rows of `s` as `t(n, c)`.
    (
        'T',
        &[
            "(SELECT n, # AS c FROM s) t",
            "(SELECT n, x_# c FROM renamed) AS t",
            "(SELECT p.n, p.# AS c FROM u CROSS JOIN plain p ON m = 1) t",
            "(SELECT n, # AS c FROM s JOIN plain USING (n, #)) t",
            "(WITH w(n, c) AS NOT MATERIALIZED (SELECT n, # FROM s) SELECT w.* FROM w) t",
            "(SELECT n, # AS c FROM s UNION ALL SELECT 9, NULL) t",
        ],
    ),
    (
        'R',
        &[
            "SELECT n FROM [T] WHERE [Q] ORDER BY n",
            "SELECT n, [Q] FROM [T] ORDER BY 1",
            "SELECT * FROM (SELECT t.n, [Q] FROM [T]) ORDER BY 1",
            "SELECT t.n, m FROM u LEFT OUTER JOIN [T] ON [Q] ORDER BY 1, 2",
        ],
    ),
    (
        'W',
        &[
            "DELETE FROM s WHERE n IN (SELECT n FROM [T] WHERE [Q]) RETURNING n, # = [V]",
            "UPDATE s SET flag = 1, # = [C] FROM [T] WHERE t.n = s.n AND [Q]",
            "UPDATE s AS o SET (flag, #) = (SELECT [Q], [C] FROM [T] WHERE t.n = o.n)",
            "UPDATE OR IGNORE s SET flag = # > [V] WHERE n IN (SELECT id FROM u) OR # = [V]",
            "INSERT INTO s (n, #) VALUES (1, [V]), (8, [V]) ON CONFLICT (n) DO UPDATE \
             SET # = max(#, excluded.#, [V]) WHERE excluded.# <> [V]",
            "WITH b AS (SELECT [V] AS v) DELETE FROM s WHERE # < (SELECT v FROM b)",
            "REPLACE INTO s (n, #) SELECT 7, $ UNION ALL SELECT 8, $",
        ],
    ),
];

/// A statement with `$` for each value.
fn expand(rng: &mut Rng, rule: char, depth: usize) -> String {
    let forms = GRAMMAR.iter().find(|it| it.0 == rule).unwrap().1;
    let mut rest = forms[if depth == 0 { 0 } else { rng.usize(..forms.len()) }];
    let mut sql = String::new();
    while let Some((before, after)) = rest.split_once('[') {
        sql += before;
        sql += &expand(rng, after.as_bytes()[0].into(), depth.saturating_sub(1));
        rest = &after[2..];
    }
    sql + rest
}

#[derive(Clone, Copy, PartialEq)]
enum Style {
    Literal,
    Positional,
    Named,
}

/// A statement with loosely spelt values, and the same with stored ones.
fn statements(rng: &mut Rng, rule: char, style: Style) -> [Statement; 2] {
    let (column, values) = COLUMNS[rng.usize(..COLUMNS.len())];
    let depth = rng.usize(2..5);
    let shape = expand(rng, rule, depth).replace('#', column);
    let spell = |_| {
        let spellings = values[rng.usize(..values.len())];
        let stored = spellings[0].parse::<i64>().map_or(spellings[0].into(), Value::Integer);
        [spellings[rng.usize(1..spellings.len())].into(), stored]
    };
    let pairs: Vec<[Value; 2]> = shape.matches('$').map(spell).collect();
    [0, 1].map(|side| {
        let values: Vec<_> = pairs.iter().map(|pair| pair[side].clone()).collect();
        let mark = |at: usize| match (style, values.get(at)) {
            (_, None) => String::new(),
            (Style::Literal, Some(Value::Text(text))) => format!("'{text}'"),
            (Style::Literal, Some(number)) => number.to_string(),
            (Style::Positional, _) => "?".into(),
            (Style::Named, _) => format!(":p{at:04}"),
        };
        let sql: String =
            shape.split('$').enumerate().map(|(at, part)| part.to_owned() + &mark(at)).collect();
        let params = match style {
            Style::Literal => Params::default(),
            Style::Positional => Params::Positional(values),
            Style::Named => {
                Params::Named((0..).map(|at| format!("p{at:04}")).zip(values).collect())
            }
        };
        Statement::with_params(sql, params)
    })
}

fn filled() -> Typed {
    let typed = Typed::with(SCHEMA);
    for n in 1..=5 {
        let value = |(_, values): &(_, &[&[&str]])| format!("'{}'", values[n % values.len()][0]);
        let [at, day, id, active] = COLUMNS.each_ref().map(value);
        typed.node.run(&format!("INSERT INTO s VALUES ({n}, {id}, {at}, {day}, {active}, NULL)"));
    }
    typed.node.run(
        "INSERT INTO s (n) VALUES (6);
         INSERT INTO u VALUES (1, 1, '2030-01-01', 'x', 'y'), (2, 2, NULL, NULL, NULL), (3, 5, NULL, 'a', 'b')",
    );
    typed
}

/// What a statement gives and what it leaves in the table, which is then put back.
fn undone(typed: &Typed, run: impl FnOnce() -> Outcome) -> (Outcome, Vec<String>) {
    typed.node.run("BEGIN");
    let outcome = (run(), typed.node.rows("SELECT * FROM s"));
    typed.node.run("ROLLBACK");
    outcome
}

/// A refusal must be one that names the way out, and rare.
struct Refusals(usize);

impl Refusals {
    fn note(&mut self, error: &str, sql: &str) {
        assert!(error.contains("stored form"), "{sql}: {error}");
        self.0 += 1;
    }
}

#[test]
fn a_statement_gives_what_it_would_with_its_values_in_their_stored_form() {
    const SEEDS: u64 = 6_000;
    let (typed, mut refusals) = (filled(), Refusals(0));
    for seed in meshrow_seeds::seeds(0..SEEDS) {
        let mut rng = Rng::with_seed(seed);
        let style = [Style::Literal, Style::Positional, Style::Named][rng.usize(..3)];
        let [loose, stored] = statements(&mut rng, if seed % 3 == 0 { 'W' } else { 'R' }, style);
        let (wanted, table) = undone(&typed, || typed.run_as_it_is(&stored));
        let (names, rows) = wanted.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        let same = undone(&typed, || typed.run(stored.clone()));
        assert_eq!(
            same,
            (Ok((names.clone(), rows.clone())), table.clone()),
            "seed {seed}: {stored:?}"
        );
        match undone(&typed, || typed.run(loose.clone())) {
            (Ok(got), left) => {
                assert_eq!((got.1, left), (rows, table), "seed {seed}: {loose:?}");
                assert!(style == Style::Literal || got.0 == names, "seed {seed}: {:?}", got.0);
            }
            (Err(error), _) => refusals.note(&error, &loose.sql),
        }
    }
    assert!(refusals.0 < SEEDS as usize / 20, "{} were refused", refusals.0);
}

#[test]
fn a_view_gives_what_its_query_would_with_its_values_in_their_stored_form() {
    const SEEDS: u64 = 600;
    let (typed, mut refusals) = (filled(), Refusals(0));
    for seed in meshrow_seeds::seeds(0..SEEDS) {
        let [loose, stored] = statements(&mut Rng::with_seed(seed), 'R', Style::Literal);
        match typed.node.migrate(&format!("CREATE VIEW v AS {}", loose.sql)) {
            Ok(_) => {
                assert_eq!(
                    typed.node.rows("SELECT * FROM v"),
                    typed.node.rows(&stored.sql),
                    "seed {seed}: {}",
                    loose.sql
                );
                typed.node.migrate("DROP VIEW v").unwrap();
            }
            // Other programs' SQLite could not parse it.
            Err(error) if error.to_string().contains("nesting") => {}
            Err(error) => refusals.note(&error.to_string(), &loose.sql),
        }
    }
    assert!(refusals.0 < SEEDS as usize / 5, "{} were refused", refusals.0);
}

/// What a mutation puts into a statement: all kinds of token, and keywords that can be names.
const PIECES: &str = "( ) , . * ; - + ~ = == < || -> & 1 1.5e3 0x1F 'a' x'00' NULL TRUE n t s at id \
    [at] `n` \"t\" 's' main ALL AND AS ASC BETWEEN BY CASE CAST COLLATE CONFLICT CROSS CURRENT_DATE \
    DEFAULT DESC DISTINCT DO ELSE END ESCAPE EXCEPT EXISTS EXPLAIN FILTER FIRST FROM FULL GLOB GROUP \
    HAVING IGNORE IN INDEXED INNER IS ISNULL JOIN KEY LEFT LIKE LIMIT MATCH MATERIALIZED NATURAL NOT \
    NOTHING NOTNULL NULLS OFFSET ON OR ORDER OUTER OVER PARTITION RECURSIVE REPLACE RETURNING RIGHT \
    ROWS SELECT SET THEN UNION USING VALUES WHEN WHERE WINDOW WITH";

/// Either changes one token, or gives one name another throughout.
fn mutate(rng: &mut Rng, sql: &str) -> String {
    let pieces: Vec<_> = PIECES.split_whitespace().collect();
    let mut words: Vec<_> = tokenize(sql).iter().map(|token| token.text).collect();
    let (at, piece) = (rng.usize(..words.len()), pieces[rng.usize(..pieces.len())]);
    match rng.u8(..5) {
        0 => drop(words.remove(at)),
        1 => words[at] = piece,
        2 => words.insert(at + 1, piece),
        _ => {
            let name = ["t", "c", "a", "b", "p", "r", "v", "w", "o"][rng.usize(..9)];
            words.iter_mut().filter(|word| **word == name).for_each(|word| *word = piece);
        }
    }
    words.join(" ")
}

#[test]
fn whatever_sqlite_compiles_can_be_read_and_still_compiles() {
    let (typed, mut compiled) = (filled(), 0);
    let normaliser = Normaliser::new(&typed.node.catalog());
    let names = |sql: &str| {
        let prepared = typed.node.conn.prepare(sql)?;
        Ok::<_, rusqlite::Error>(prepared.column_names().map(str::to_owned).collect::<Vec<_>>())
    };
    for seed in meshrow_seeds::seeds(0..20_000) {
        let mut rng = Rng::with_seed(seed);
        let [loose, _] =
            statements(&mut rng, if seed % 3 == 0 { 'W' } else { 'R' }, Style::Literal);
        let sql = mutate(&mut rng, &loose.sql);
        let mut statement = Statement::new(&sql, []);
        normaliser.apply(&mut statement);
        let Ok(wanted) = names(&sql) else { continue };
        compiled += 1;
        assert_eq!(names(&statement.sql), Ok(wanted), "seed {seed}: {sql}");
    }
    assert!(compiled > 2_000, "only {compiled} compiled");
}
