#!/usr/bin/env bash
# Prints the rate of point reads and of one-row writes in each query mode, and the node's CPU time
# for each. Usage: cost.sh MESHROW [SECONDS]
set -euo pipefail
dir=$(mktemp -d -p /dev/shm)
url=postgresql://meshrow@127.0.0.1:7592/meshrow
"$1" node --dir "$dir/node" --http 127.0.0.1:7590 --peer 127.0.0.1:7591 --pg 127.0.0.1:7592 2>"$dir/log" &
node=$!
trap 'kill $node; wait $node || true; rm -rf "$dir"' EXIT
until psql "$url" -Xqc 'SELECT 1' &>/dev/null; do kill -0 $node && sleep 0.2; done
psql "$url" -Xq -v ON_ERROR_STOP=1 <<'SQL'
CREATE TABLE t (id BIGINT PRIMARY KEY, app TEXT, port BIGINT, meta TEXT);
SET meshrow.dialect = sqlite;
INSERT INTO t WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000)
SELECT i, 'app-' || i % 5000, i % 65536, hex(randomblob(50)) FROM n;
SQL
key='\set key random(1, 100000)'
printf '%s\n' "$key" 'SELECT app, port, meta FROM t WHERE id = :key \gset' >"$dir/read"
printf '%s\n' "$key" 'UPDATE t SET port = port + 1 WHERE id = :key' >"$dir/write"

ticks() { awk '{ print $14 + $15 }' /proc/$node/stat; }
for script in read write; do
    for mode in simple extended prepared; do
        before=$(ticks)
        count=$(pgbench -n -M $mode -c 16 -j 8 -T "${2:-4}" -f "$dir/$script" "$url" |
            awk '/actually processed/ { print $NF }')
        awk -v n="$count" -v t=$(($(ticks) - before)) -v hz="$(getconf CLK_TCK)" -v s="${2:-4}" \
            "BEGIN { printf \"$script $mode: %d a second, %.1f us\\n\", n / s, t * 1e6 / hz / n }"
    done
done
