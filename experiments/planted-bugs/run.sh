#!/usr/bin/env bash
# Shows that each of meshrow-check's checks can fail: runs it against a node with one bug switched on.
#
#   run.sh CASES PLANTED_MESHROW MESHROW_CHECK NEW_DIR [BUG...]
#
# Each line of CASES has a bug, the check that must catch it, and the faults that it needs.
set -euo pipefail
cases=$1 planted=$2 check=$3 dir=$4
shift 4

mkdir -p "$dir"
missed=0
while read -r bug promise flags; do
  [[ -n $bug && ($# == 0 || " $* " == *" $bug "*) ]] || continue
  [[ $flags == *--duration* ]] || flags+=' --duration 0'
  # shellcheck disable=SC2086 # the flags are several words
  MESHROW_PLANT=$bug "$check" run --binary "$planted" --dir "$dir/$bug" $flags >"$dir/$bug.txt" 2>"$dir/$bug.log" </dev/null || true
  if grep -q " $promise *VIOLATED" "$dir/$bug.txt"; then
    echo "$bug: caught by $(awk '$3 == "VIOLATED" { printf "%s (%s) ", $2, $4 }' "$dir/$bug.txt")"
  else
    echo "$bug: MISSED by $promise; see $dir/$bug.txt"
    missed=1
  fi
done <"$cases"
exit $missed
