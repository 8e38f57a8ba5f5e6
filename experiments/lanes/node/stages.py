#!/usr/bin/env python3
"""stages PERF_FILE THREAD [US]: one thread's samples by stage, in %, or scaled to a total of US.
A sample goes to the first stage that matches anywhere in its stack. Build with frame pointers."""

import collections
import re
import subprocess
import sys

WRITER = [
    (
        "log: write and sync",
        r"fdatasync|Log::write_batch|Log::start_sync|__libc_pwrite.*Log::sync_with|^[^;]*Log::sync_with",
    ),
    ("frames: copy, sum, diff", r"Frames as .*Base>::write"),
    (
        "commit: seal, WAL index, bookmarks",
        r"Base>::commit|FleetStateTail|put_meta|Bookmarks|Replica::begin|Replica::commit|Storage>::commit",
    ),
    ("versions: spilled runs", r"versions::spilled|versions::blocks|Versions::spill"),
    ("versions: look up, merge, save, prune", r"store::versions|RowVersions"),
    ("expressions in indexes", r"computed::Computer|Table::compute"),
    ("index entries", r"IndexChanges"),
    ("SQL: rows read by key", r"keyed::run::Run::rows"),
    ("SQL: plan, bind, evaluate, capture", r"sql::keyed|sql::capture|sql::runner"),
    ("table: find and check the leaf", r"Position::find|Editor::warm"),
    ("table: edit and balance", r"Direct::edit|Table::write"),
    (
        "decode and sort",
        r"EffectReader|replica::ordered|rows::key|Replica::merge|Replica::apply|replica::local",
    ),
    (
        "each transaction: log record, fleet state, schedule, reply",
        r"Batch|Schedule|FleetState",
    ),
]
ENGINE = [
    ("protocol", r"core::engine|core::overlay"),
    ("decrypt and encrypt", r"session::|aws_lc|chacha|aes|snow|noise"),
    ("sockets", r"recvmmsg|sendmmsg|sendto|sendmsg|__libc_recv|__send|writev"),
    ("hand to the writer", r"Run::enqueue|Run::apply"),
    ("sleep, wake, timers", r"park|epoll"),
]
CLIENTS = [
    ("sockets", r"__send|__libc_recv|writev"),
    ("JSON", r"parse_statements|reply::written"),
    ("sleep, wake, queue", r"park|epoll|Shared::submit"),
]

path, thread, *total = sys.argv[1:]
rules = WRITER if thread == "writer" else CLIENTS if "clients" in thread else ENGINE
script = ["perf", "script", "-i", path, "-F", "comm,ip,sym", "--no-inline"]
counts = collections.Counter[str]()
for sample in subprocess.run(
    script, capture_output=True, text=True, check=True
).stdout.split("\n\n"):
    name, *frames = sample.strip("\n").split("\n")
    if name.strip() == thread:
        stack = ";".join(frames)
        counts[
            next((stage for stage, rule in rules if re.search(rule, stack)), "other")
        ] += 1
scale = float(total[0]) if total else 100
for stage in [stage for stage, _ in rules] + ["other"]:
    print(f"{counts[stage] * scale / counts.total():6.2f} {stage}")
print(f"{counts.total():6} samples")
