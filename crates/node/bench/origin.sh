#!/usr/bin/env bash
# Prints the CPU time for a row change of its own, on one busy origin among three nodes.
# Usage: origin.sh MESHROW [ROWS] [RATE] [NODE_FLAGS...]
set -euo pipefail
meshrow=$1 rows=${2:-4M} rate=${3:-29000} port=${PORT:-7700}
dir=$(mktemp -d -p /dev/shm)
"$meshrow" fleet --dir "$dir/fleet" up --regions 1 --port "$port" -- "${@:4}" &>"$dir/log" &
fleet=$!
trap 'kill $fleet; wait || true; rm -rf "$dir"' EXIT
for node in 0 3 6; do
    until curl -sf "127.0.0.1:$((port + node))/v1/health" >/dev/null; do kill -0 $fleet && sleep 0.2; done
done
"$meshrow" bench --url "http://127.0.0.1:$port" --rows "$rows" --rate "$rate" --duration 5 --warmup 1 \
    --read-rate 0 --sample-every 0 --no-strict --digests 2>&1 | grep -iE '^cpu for|fail|changes a second;'
