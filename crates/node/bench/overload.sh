#!/usr/bin/env bash
# Prints the lag of four nodes' ordinary writes, alone and then while a fifth node's clients update
# rows as fast as it lets them. The four share two cores, so that the fifth can outrun them.
# Usage: overload.sh MESHROW [SECONDS] [ROWS_IN_A_WRITE] [CLIENTS]
set -euo pipefail
meshrow=$1 seconds=${2:-60} rows=${3:-2000} clients=${4:-32} port=${PORT:-7760}
dir=$(mktemp -d -p /dev/shm)
"$meshrow" fleet --dir "$dir/fleet" up --nodes 5 --port "$port" &>"$dir/log" &
fleet=$!
trap 'kill $fleet; wait || true; rm -rf "$dir"' EXIT
url() { echo "http://127.0.0.1:$((port + 3 * $1))"; }
metric() { curl -sf "$(url "$1")/metrics" | awk -v name="^meshrow_$2" '$1 ~ name { print $2 }'; }
for node in 0 1 2 3 4; do
    until curl -sf "$(url $node)/v1/health" >/dev/null; do kill -0 $fleet && sleep 0.2; done
done
others=$(url 1),$(url 2),$(url 3),$(url 4)
"$meshrow" bench load --url "$others" --rows 100k &>/dev/null
post() { curl -sf "$(url 0)/v1/$1" -d "[\"$2\"]" >/dev/null; }
post migrations 'CREATE TABLE flood (id INTEGER PRIMARY KEY, n INTEGER, note TEXT)'
post transactions 'INSERT INTO flood WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000) SELECT i, 0, NULL FROM n'
for node in 1 2 3 4; do
    pid=$(ss -ltnpH "sport = :$((port + 3 * node))" | grep -o 'pid=[0-9]*')
    taskset -a -p -c 0,1 "${pid#pid=}" >/dev/null
done
lag() {
    "$meshrow" bench --url "$others" --skip-load --rate 2000 --read-rate 0 --sample-every 2 \
        --no-strict --settle 300 --duration "$1" 2>&1 | grep -iE "^lag  |^ack|fail" || true
}

sleep 2
lag $((seconds / 2))
before=$(metric 0 rows_applied) floods=()
for client in $(seq "$clients"); do
    from=$((client * rows % (100000 - rows)))
    sql="UPDATE flood SET n = n + 1, note = hex(n) WHERE id > $from AND id <= $from + $rows"
    timeout $((seconds + 3)) curl -s "$(url 0)/v1/transactions#[1-10000000]" -d "[\"$sql\"]" \
        >"$dir/replies.$client" &
    floods+=($!)
done
(for _ in $(seq "$seconds"); do
    sleep 1 && echo $(($(metric 0 rows_applied) - $(metric 1 rows_applied)))
done >"$dir/backlog") &
lag "$seconds"
wait "${floods[@]}" || true
echo "flood: $((($(metric 0 rows_applied) - before) / (seconds + 3))) rows a second," \
    "$(cat "$dir"/replies.* | grep -c '"code"') refused;" \
    "a peer's largest backlog: $(sort -g "$dir/backlog" | tail -1) rows"
acknowledged=$(cat "$dir"/replies.* | grep -c '"version"') ended=$SECONDS
sum() { curl -sf "$(url "$1")/v1/queries?token=false" -d '"SELECT sum(n) FROM flood"' | grep '"row"'; }
for node in 1 2 3 4; do
    until [[ $(sum $node) == "$(sum 0)" ]]; do ((SECONDS < ended + 120)) && sleep 0.2; done
done
echo "all equal after $((SECONDS - ended)) s: $(sum 0) for $((acknowledged * rows)) acknowledged"
