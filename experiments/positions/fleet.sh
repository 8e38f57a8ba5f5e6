# shellcheck shell=bash
# Sourced by the scripts here, which run from the root of a checkout after a release build.
set -euo pipefail
meshrow=${MESHROW:-target/release/meshrow}

# Starts NODES in REGIONS in the directory $dir, until the script ends.
fleet_up() {
  rm -f "${dir:?}/fleet.json"
  "$meshrow" fleet up --nodes "$1" --regions "$2" --port 0 --dir "$dir" >"$dir.log" 2>&1 &
  fleet=$!
  trap 'kill $fleet; wait' EXIT
  until [ -f "$dir/fleet.json" ]; do sleep 0.5 && kill -0 $fleet; done
}

# Runs the benchmark with these flags, and prints its main figures.
bench() {
  "$meshrow" bench --dir "$dir" --skip-load --digests --json "$@" 2>"$dir.log" |
    jq -r 'def r: . * 10 | round / 10;
      [(.checks[] | select(.passed | not) | "FAILED " + .name)] + (.figures // .invalid_figures | [
        "excess", (.lag.above_floor_ms | .p50, .p99 | r), "lag p99", (.lag.ms.p99 | r),
        "us/row", (.resources.cpu_us_per_row.median // 0 | r), "bytes/row", (.resources.peer_bytes_in_per_row.median | r),
        "ack p50", (.writes.plain_ack_ms.p50 * 100 | round / 100), "bulk edits", .writes.bulk_edits]) | join(" ")'
}

# The newest build of one of the benchmarks in crates/meshrow/benches.
built() { find target/release/deps -name "$1-*" -executable -printf '%T@ %p\n' | sort -n | tail -n 1 | cut -d' ' -f2; }
