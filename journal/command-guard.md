# A guard for the commands that we run

`lock`, `lease run` and `template` each ran the user's command in a way of their own. Independent tests, run by models, showed six faults in that: a job in another process group outlived its lock, so did one that drained after SIGTERM, a stopped `meshrow lock` killed nothing, a prompt kept a lock for good, `nohup` was undone, and a reload that had timed out went on.

## Knowing every descendant

These were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| A process group, as before, or a crate that wraps one | `timeout`, `setsid` and any shell with job control leave it |
| A cgroup | Exact, but an ordinary user or a container seldom may create one |
| A PID namespace | It needs privileges, and changes what the command sees |
| The subcommand as a subreaper | A stopped or killed subcommand kills nothing. A template's daemons would become its children |
| **A second process as a subreaper** | Chosen |

The guard is this program under another name, so that `pkill -9 meshrow` leaves it to do its work. It finds descendants in `/proc`, but that list can miss one that forks meanwhile. So the list only says whom to kill, and the proof of an end is that `wait` finds no child.

A deadline is a time on the monotonic clock and not a span, so a message that is delayed extends nothing. `meshrow lock` is a subreaper too, and kills all if the guard dies. If the command changes its user, only the fence protects, as `known_issue_a_job_runs_on_if_the_shell_above_its_guard_is_killed_too` shows.

**When both are killed.** Hiding the guard's name was not enough: `pidof`, `killall PATH` and `start-stop-daemon --exec` go by the program's file. These were weighed by reading.

| Option | Why not |
|---|---|
| A signal on the parent's death | It reaches the command alone, and none of its children |
| Run the guard from a copy in memory | It costs the program's size for each lock, and hardened systems forbid it |
| A shell beside the guard that kills its session | It misses `setsid`, and under two locks one such shell kills the other |
| **A shell above the guard, as a subreaper** | Chosen |

The guard forks, and the parent becomes the shell. So the command's environment does not pass through a shell. It costs one more process for each lock. If that shell gets SIGKILL too, only the fence protects.

**The terminal.** A lock's command gets its own session. In the terminal's foreground group it would get Ctrl-C twice, and Ctrl-Z would stop it with the lock held. With SIGTTIN ignored, programs that set their own handler would still stop. The price is that `/dev/tty` cannot be opened.

**What a command leaves behind.** Under a lock it is waited for, as with `flock`. To kill it would cut off work that the user began on purpose. A reload may leave a daemon, since HAProxy starts that way. At first the guard also killed a service whose `lease run` had been killed. That would fail requests for a TTL, since the rows stay that long, so a command with no deadline runs on, as before.

**Cost.** One more process for each command, check and reload.

## How long a waiter waits

`--wait 2` should end after two seconds. But only a waiter that has watched a whole TTL may take over, so a plain bound leaves a dead holder's lock taken for all who wait less.

| Option | Why not |
|---|---|
| Leave a watcher in the background | A service manager kills it with the command |
| Add up short watches in the row | An hourly job with `--wait 2` would need 1,800 runs for the longest TTL |
| **Record the leader's time at each renewal, as a hint** | Chosen |

A waiter gives up at its limit unless the renewal seems overdue, and then watches for a whole TTL. A wrong clock changes only how long it waits.
