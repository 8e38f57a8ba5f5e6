#!/usr/bin/env bash
# Prints the milliseconds that each kind of work takes in a node over HTTP and over its PostgreSQL
# port, in PostgreSQL and in SQLite. All sync their commits, under the current directory.
# Usage: features.sh MESHROW [ROWS] [TABLES]
set -euo pipefail
meshrow=$1 rows=${2:-1000000} tables=${3:-1000} port=${PORT:-7600}
dir=$(mktemp -d -p "$PWD") bin=$(pg_config --bindir) as=() nodes=()
((EUID != 0)) || { as=(runuser -u nobody --) && chown nobody "$dir"; }
for at in $port $((port + 3)); do
    "$meshrow" node --dir "$dir/$at" --http "127.0.0.1:$at" --peer "127.0.0.1:$((at + 1))" \
        --pg "127.0.0.1:$((at + 2))" 2>"$dir/$at.log" &
    nodes+=($!)
done
control() { "${as[@]}" "$bin/pg_ctl" -D "$dir/pg" "$@" >/dev/null; }
trap 'kill "${nodes[@]}"; wait; control stop -m immediate; rm -rf "$dir"' EXIT
control init -o '-A trust -U postgres --no-sync --locale C -E UTF8'
control start -l "$dir/pg.log" -o "-p $((port + 6)) -k $dir -c max_locks_per_transaction=1000"
for at in $port $((port + 3)); do until curl -sf "127.0.0.1:$at/v1/health" >/dev/null; do sleep 0.2; done; done
sqlite3 "$dir/bare.db" 'PRAGMA journal_mode = WAL' >/dev/null

in_psql() { psql "postgresql://$1" -XqAt -v ON_ERROR_STOP=1 -f "$dir/sql"; }
run_pg() { in_psql "meshrow@127.0.0.1:$((port + 5))/meshrow"; }
run_postgres() { in_psql "postgres@127.0.0.1:$((port + 6))/postgres"; }
run_sqlite() { sqlite3 -bail "$dir/bare.db" <"$dir/sql"; }
run_http() { curl -sS --fail-with-body --fail-early -K "$dir/curl"; }

# A block becomes one request, and any other statement a request of its own.
requests() {
    awk -v url="127.0.0.1:$port/v1" -v dir="$dir" '
        function send() {
            close(body)
            printf "%surl = \"%s/%s?timeout=600\"\ndata-binary = \"@%s\"\n", sent++ ? "next\n" : "", url, route, body
        }
        { body = dir "/body." sent + 0 }
        /^BEGIN/ { block = 1; count = 0; next }
        /^COMMIT/ { printf "]" >body; block = 0; send(); next }
        { route = /^(CREATE|ALTER|DROP)/ ? "migrations" : /^SELECT/ && !block ? "queries" : "transactions" }
        block { printf "%s\"%s\"", count++ ? "," : "[", $0 >body; next }
        { printf route == "queries" ? "\"%s\"" : "[\"%s\"]", $0 >body; send() }' "$dir/sql"
}

# Times the statements on standard input, of which each has a line.
feature() {
    cat >"$dir/sql"
    requests >"$dir/curl"
    printf '%-44s' "$1"
    for system in http pg postgres sqlite; do
        local began=${EPOCHREALTIME/./}
        if "run_$system" >"$dir/out" 2>"$dir/error"; then
            printf '%10d' $(((${EPOCHREALTIME/./} - began) / 1000))
        else
            printf '%10s' failed && tail -qc 200 "$dir/out" "$dir/error" >&2
        fi
    done
    echo
}
numbers() { echo "WITH RECURSIVE n(i) AS (SELECT CAST(1 AS BIGINT) UNION ALL SELECT i + 1 FROM n WHERE i < $1)"; }
each() { seq "$1" | sed "s/.*/$2/"; }
block() { echo 'BEGIN;' && cat && echo 'COMMIT;'; }
few=$((rows / 100))

printf '%-44s%10s%10s%10s%10s\n' "$rows rows, $tables tables" HTTP 'pg port' PostgreSQL SQLite
feature 'Create two tables' <<SQL
CREATE TABLE t (id BIGINT PRIMARY KEY, app TEXT, port BIGINT, note TEXT);
CREATE TABLE r (id TEXT PRIMARY KEY, port BIGINT);
SQL
feature 'Insert all rows in order' <<<"INSERT INTO t $(numbers "$rows") SELECT i, 'app-' || (i % 5000), i % 65536, 'some forty characters that are in a row' FROM n;"
feature 'Insert them with text keys, in random order' <<<"INSERT INTO r $(numbers "$rows") SELECT 'key-' || (i * 2654435761 % 4294967296), i FROM n;"
feature 'Read them' <<<'SELECT * FROM t;'
feature 'Group and sort them' <<<'SELECT app, sum(port) FROM t GROUP BY app ORDER BY 2;'
feature 'Update them' <<<'UPDATE t SET port = port + 1;'
feature 'Upsert them' <<<"INSERT INTO t (id, port) $(numbers "$rows") SELECT i, 7 FROM n WHERE true ON CONFLICT (id) DO UPDATE SET port = excluded.port;"
feature 'Update one in a thousand, by a scan' <<<'UPDATE t SET port = 1 WHERE id % 1000 = 0;'
feature 'Index them' <<<'CREATE INDEX t_app ON t (app);'
feature 'Update the indexed column' <<<"UPDATE t SET app = 'new-' || (id % 7000);"
feature 'Add a column' <<<'ALTER TABLE t ADD COLUMN extra BIGINT DEFAULT 0;'
feature 'Drop a column' <<<'ALTER TABLE t DROP COLUMN extra;'
each $few 'SELECT * FROM t WHERE id = &;' | feature "$few reads by key"
each $few 'UPDATE t SET port = & WHERE id = &;' | feature "$few updates, each committed"
each $few 'UPDATE t SET port = & WHERE id = &;' | block | feature 'The same in one transaction'
each $few "INSERT INTO r VALUES ('a-&', &);" | block | feature "$few inserts in one transaction"
each $((10 * few)) "('b-&', &)" | paste -sd, | sed 's/.*/INSERT INTO r VALUES &;/' | feature "$((10 * few)) rows in one VALUES"
feature "Delete a list of $few keys" <<<"DELETE FROM t WHERE id IN ($(seq -s, 1 7 $((7 * few))));"
feature 'Delete half of a table' <<<'DELETE FROM t WHERE id % 2 = 0;'
feature 'Delete a whole table' <<<'DELETE FROM r;'
feature 'Insert the deleted keys again' <<<"INSERT INTO r $(numbers "$rows") SELECT 'key-' || (i * 2654435761 % 4294967296), i FROM n;"
feature 'Drop a table' <<<'DROP TABLE r;'

feature 'Create a table of 500 columns' <<<"CREATE TABLE w (id BIGINT PRIMARY KEY, $(each 500 'c& BIGINT' | paste -sd,));"
feature "Insert $few wide rows" <<<"INSERT INTO w $(numbers $few) SELECT i, $(each 500 'i + &' | paste -sd,) FROM n;"
feature 'Update one column of them' <<<'UPDATE w SET c250 = c250 + 1;'
feature 'Update all columns of them' <<<"UPDATE w SET $(each 500 'c& = c& + 1' | paste -sd,);"
each $((few / 10)) 'UPDATE w SET c9 = 0 WHERE id = &;' | block | feature "$((few / 10)) updates of one wide row"
feature 'Read them' <<<'SELECT * FROM w;'
long=$(head -c 75000 /dev/urandom | base64 -w0)
feature "Insert $((few / 10)) values of 100 KB" <<<"INSERT INTO t (id, note) $(numbers $((few / 10))) SELECT -i, '$long' || i FROM n;"
feature 'Update a column beside them' <<<'UPDATE t SET port = 5 WHERE id < 0;'

each "$tables" 'CREATE TABLE many& (id BIGINT PRIMARY KEY, a TEXT, b BIGINT);' | block | feature "Create $tables tables at once"
each 20 'CREATE TABLE more& (id BIGINT PRIMARY KEY, a TEXT);' | feature 'Create 20 more, one by one'
each "$tables" "INSERT INTO many& VALUES (1, 'a', 1);" | feature 'Insert a row into each'
each "$tables" 'UPDATE many& SET b = 2;' | block | feature 'Update each, in one transaction'
each "$tables" 'SELECT * FROM many&;' | feature 'Read each'
each 20 'UPDATE many& SET b = 3;' | sed 's/.*/BEGIN;\n&\nCOMMIT;/' | feature '20 small transaction blocks'
each 5 'ALTER TABLE many& RENAME COLUMN a TO c;' | feature 'Rename 5 columns, one by one'
each "$tables" 'DROP TABLE many&;' | block | feature 'Drop them at once'
