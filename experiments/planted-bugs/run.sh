#!/usr/bin/env bash
# Shows that each of meshrow-check's checks can fail: runs it against a node with one bug switched on.
#
#   run.sh PLANTED_MESHROW MESHROW_CHECK NEW_DIR [BUG...]
set -euo pipefail
planted=$1 check=$2 dir=$3
shift 3

# A bug, the check that must catch it, and the faults that it needs.
cases='
saved               saved            --passing kill,fleet-restart --lasting wipe
strict              strict           --passing loss --lasting destroy-after-strict --faults 1 --regions 5 --duration 30
strict-one-copy     strict           --passing isolate-pair --lasting wipe
whole               whole            --passing loss --lasting wipe --read-rate 1000
forward             forward          --passing loss --lasting wipe
ordered             ordered          --passing loss --lasting wipe
converges           converges        --passing loss --lasting wipe --faults 1
converges-no-repair converges        --passing isolate,split --lasting retire-stopped
same-winner         same-winner      --passing split --lasting wipe
stays-deleted       stays-deleted    --passing isolate --lasting wipe
one-schema          one-schema       --passing split --lasting wipe --schema-rate 8 --duration 40
local               local            --passing isolate --lasting wipe
no-stale-answers    no-stale-answers --passing loss --lasting rolled-back-disk --read-rate 1000
'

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
done <<<"$cases"
exit $missed
