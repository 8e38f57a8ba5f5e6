#!/usr/bin/env bash
# Prints the rate of synced one-row transactions with 1, 16 and 128 clients, in a node and in
# PostgreSQL, both under the current directory. Usage: writes.sh MESHROW [SECONDS]
set -euo pipefail
dir=$(mktemp -d -p "$PWD") bin=$(pg_config --bindir) as=()
((EUID != 0)) || { as=(runuser -u nobody --) && chown nobody "$dir"; }
"$1" node --dir "$dir/node" --http 127.0.0.1:7590 --peer 127.0.0.1:7591 --pg 127.0.0.1:7592 2>"$dir/log" &
node=$!
control() { "${as[@]}" "$bin/pg_ctl" -D "$dir/pg" "$@" >/dev/null; }
trap 'kill $node; wait $node || true; control stop; rm -rf "$dir"' EXIT
control init -o '-A trust -U postgres'
control start -l "$dir/pg.log" -o "-p 7593 -k $dir -N 200"
urls=(postgresql://meshrow@127.0.0.1:7592/meshrow postgresql://postgres@127.0.0.1:7593/postgres)
until psql "${urls[0]}" -Xqc 'SELECT 1' &>/dev/null; do kill -0 $node && sleep 0.2; done
for url in "${urls[@]}"; do
    psql "$url" -Xq -v ON_ERROR_STOP=1 <<'SQL'
CREATE TABLE t (id BIGINT PRIMARY KEY, port BIGINT);
INSERT INTO t WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000)
SELECT i, 0 FROM n;
SQL
done
printf '%s\n' '\set key random(1, 100000)' 'UPDATE t SET port = port + 1 WHERE id = :key' >"$dir/write"
for clients in 1 16 128; do
    for url in "${urls[@]}"; do
        pgbench -n -M prepared -c $clients -j 8 -T "${2:-4}" -f "$dir/write" "$url" |
            awk -v what="$clients clients, ${url##*/}" '/^tps/ { printf "%s: %d a second\n", what, $3 }'
    done
done
