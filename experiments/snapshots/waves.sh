#!/usr/bin/env bash
# Under load, a fleet of eight in two regions is joined by one node, by a new region of six, and by
# fifty nodes in ten regions. Prints the seconds that each wave took, and the eight nodes' lag.
#
#   waves.sh MESHROW DIR
#
# A call with a new DIR only loads ROWS rows into it. The next call measures, and removes it.
set -euo pipefail
meshrow=$1 dir=$2
up() {
  "$meshrow" fleet up --dir "$dir" --nodes "$@" --regions 2 >"$dir.up" 2>&1 &
  fleet=$!
  until [[ -e $dir/fleet.json ]]; do sleep 0.2 && kill -0 $fleet; done
}
down() { kill "$fleet" && wait "$fleet"; }

if [[ ! -d $dir ]]; then
  trap down EXIT
  up 2 --port "${PORT:-7480}"
  "$meshrow" bench load --dir "$dir" --rows "${ROWS:-4M}" --digests >&2
  exit
fi
trap 'down; rm -r "$dir"' EXIT
up 8

start=$(($(date +%s) + 6))
"$meshrow" bench --dir "$dir" --skip-load --start-at $start --duration "${DURATION:-55}" --digests --json \
  >"$dir.json" 2>"$dir.err" &
driver=$!
since_start() { jq -n "now - $start"; }
waves=()
wave() {
  local name=$1 count=$2 from adding=() region
  shift 2
  from=$(since_start)
  for region in "$@"; do
    "$meshrow" fleet add "$count" --region "$region" --dir "$dir" --wait 120s >/dev/null &
    adding+=($!)
  done
  wait "${adding[@]}"
  waves+=("[\"$name\", $from, $(since_start)]")
  sleep 2
}
sleep $((start + 6 - $(date +%s)))
mapfile -t regions < <(tail -n +2 "$(dirname "$0")/../../testing/geo/regions.csv" | cut -d, -f1)
wave one 1 "${regions[0]}"
wave region 6 "${regions[2]}"
wave fifty "${EACH:-5}" "${regions[@]:0:10}"
wait $driver || true

grep -h -o 'made snapshot.*' "$dir"/logs/*.log | cut -d' ' -f5- | paste -sd';'
for node in n8 n9 n14; do grep -h -o 'installed a snap.*\|replayed what.*' "$dir/logs/$node.log" | paste -sd';' || true; done
"$meshrow" verify --url "$(jq -r '.nodes[0].http' "$dir/fleet.json")" --wait 60 2>&1 | tail -n 1 || true
jq -c --argjson waves "[$(IFS=, && echo "${waves[*]}")]" '
  def round1: . * 10 | round / 10;
  (.figures // .invalid_figures).lag.seconds as $seconds
  | def lag($from; $to): [$seconds[$from | floor:$to | ceil][] | .p99? // empty] | sort
      | {median: .[length / 2 | floor], worst: .[-1]};
  {valid, failed: [.checks[] | select(.passed | not) | .name], usual_p99: lag(0; 5)}
  + ($waves | map({(.[0]): {secs: (.[2] - .[1] | round1), p99: lag(.[1]; .[2])}}) | add)' "$dir.json"
