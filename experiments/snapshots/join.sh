#!/usr/bin/env bash
# Empty nodes join under load, while each healthy node has cores of its own. Prints one line of JSON.
#
#   join.sh MESHROW DIR HEALTHY AWAY REGIONS CORES [NODE_FLAG...]
#
# It uses the cores that it is started on, which must be a single range: CORES for each healthy node,
# the last two for the driver, and the rest for the joiners. A new DIR is first loaded with ROWS rows.
# More than half of the voters must be among the healthy nodes, so use waves.sh for many joiners.
# With CHECK, the path of meshrow-check, the promises are checked too.
set -euo pipefail
meshrow=$1 dir=$2 healthy=$3 away=$4 regions=$5 cores=$6
shift 6
nodes=$((healthy + away)) duration=${DURATION:-40}
IFS=- read -r first last < <(taskset -cp $$ | sed 's/.*: //')

up() {
  "$meshrow" fleet up --dir "$dir" --nodes "$1" --regions "$regions" --port "${PORT:-7480}" -- "${@:2}" >"$dir.up" 2>&1 &
  fleet=$!
  until [[ -e $dir/fleet.json ]]; do sleep 0.2 && kill -0 $fleet; done
}
down() { kill "$fleet" && wait "$fleet"; }
trap down EXIT

if [[ ! -d $dir ]]; then
  up "$healthy"
  "$meshrow" bench load --dir "$dir" --rows "${ROWS:-4M}" --digests >&2
  down
fi
up $nodes "$@"
for ((n = 0; n < healthy; n++)); do
  from=$((first + n * cores))
  taskset -acp $from-$((from + cores - 1)) "$(jq ".nodes[$n].pid" "$dir/fleet.json")"
done >/dev/null
taskset -acp $((first + healthy * cores))-$((last - 2)) $fleet >/dev/null
taskset -cp $((last - 1))-"$last" $$ >/dev/null

if [[ -n ${CHECK:-} ]]; then
  urls=$(jq -r "[.nodes[:$((healthy + 1))][] | .name + \"=\" + .http] | join(\",\")" "$dir/fleet.json")
  "$CHECK" record --url "$urls" --rate 50 --read-rate 50 --large-rows 0 --schema-rate 0 \
    --duration $((duration + 5)) --out "$dir.history" >/dev/null &
  recorder=$!
  sleep 3
fi
"$meshrow" bench empty --dir "$dir" --skip-load --away "$away" --back-at 15 --duration "$duration" --digests --json \
  >"$dir.json" 2>"$dir.err" || true
if [[ -n ${CHECK:-} ]]; then
  wait "$recorder"
  "$CHECK" check "$dir.history" --replaced "n$healthy" --require whole,ordered,converges,same-winner,no-stale-answers | tail -n 14 >&2 || true
fi
jq -c '{valid, failed: [.checks[] | select(.passed | not) | .name]} + ((.figures // .invalid_figures).catch_up | {
  secs: [.away_secs[]], memory_mb: [.away_memory_mb.max, .home_memory_mb.max], images: .snapshots_made, longest_ack_ms,
  lag_p99: [.usual, .during | .lag_ms.p99], read_p99: [.usual, .during | .read_ms.p99]})' "$dir.json"
