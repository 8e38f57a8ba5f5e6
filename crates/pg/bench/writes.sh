#!/usr/bin/env bash
# Prints the rate of synced one-row transactions with 1, 16 and 128 clients, in one node of three
# and in PostgreSQL, both under the current directory. Usage: writes.sh MESHROW [SECONDS]
set -euo pipefail
dir=$(mktemp -d -p "$PWD") bin=$(pg_config --bindir) as=()
((EUID != 0)) || { as=(runuser -u nobody --) && chown nobody "$dir"; }
# A fleet of one would sync twice for each write. The peers keep their data in memory, since real
# ones have disks of their own. They do take cores, so leave two spare.
peers=$(mktemp -d -p /dev/shm)
mkdir "$dir/node" && ln -s "$dir/node" "$peers/n0"
"$1" fleet up --dir "$peers" --nodes 3 --regions 1 --port 0 &>"$dir/log" &
fleet=$!
control() { "${as[@]}" "$bin/pg_ctl" -D "$dir/pg" "$@" >/dev/null; }
trap 'kill $fleet || true; wait $fleet || cat "$dir/log" >&2; control stop || true; rm -rf "$dir" "$peers"' EXIT
control init -o '-A trust -U postgres --no-sync'
control start -l "$dir/pg.log" -o "-p ${PGPORT:=7593} -k $dir -N 200"
until [[ -e $peers/fleet.json ]]; do kill -0 $fleet || exit 1; sleep 0.2; done
urls=("$(jq -r '.nodes[0].pg' "$peers/fleet.json")" "postgresql://postgres@127.0.0.1:$PGPORT/postgres")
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
