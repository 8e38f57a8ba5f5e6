# What became of the tests of 0.5.0

**In short.** 132 tests of 0.5.0 were gone by name. No planted bug was. Eleven had been lost, and are back. The others were renamed, or went with their mechanism. No restored test showed a fault. A model that wrote none of the code made this account, by reading each commit that removed a name.

## Tests that were gone by name

| Removed with | Tests | What became of them |
|---|---|---|
| [The audit that only detects](audit.md) | 37 | Votes, logs as proof and mending are gone. The histories of damage, ties and busy rows now end in a refusal and a choice. **Lost:** that no log has a key or value of such rows |
| [A node's memory of keys](key-memory.md) | 28 | The fleet's list and the spare file are gone. Each history of a lost disk now ends in a refusal. **Lost:** a key with a flipped bit |
| [Running only beside 0.5.0](old-releases.md) | 29 | Most run against 0.5.0, or from a fixture. **Lost:** seven of boots during an upgrade, and the upgrade that moves each node |
| [Undo](undo.md) | 18 | Follow-ups and their notes are gone. Histories with an absent member now use force. **Lost:** an edit of a row that a forced undo had restored |
| [One more voter](one-more-voter.md) | 5 | Renamed. Each brings one voter more |
| [The record of replays](replay-record.md) | 4 | Renamed, or gone since force no longer passes an absent member |
| Cursors, views, marks, history's age, joiners, datagrams and lag | 11 | Renamed, or replaced by a test of the new rule |

Four of the restored tests had to change their outcome or their steps.

- A bare majority of upgraded voters now waits, and serves with one more.
- A moved voter that is not upgraded is staged among five, since two of three no longer suffice.
- After an upgrade by moving, the format waits until the old members are retired.
- The repeat of a forced undo deletes a row that an absent member had deleted, though it was edited meanwhile, and lists it. 0.5.0 kept it.

## Tests that had been eased

| Test | Judgement | What we did |
|---|---|---|
| A link that flaps twice a second | The model rightly stopped breaking a connection at a cut of under 1 s, since the transport waits 4 s. But it was too kind: a repeat never met the next outage, and TCP never backed off | The model now does both. The longest lag is then 194 to 271 ms on four seeds, against 193 to 270 with a dead link. With outages of 500 ms, one seed had 494 |
| The checker's excuse for a refused retry | As strict. It needs a power cut, which is a new fault, and a write that shows nowhere | It had no test, and has one with four cases |
| Overlapping reads and the WAL | As strict. Its steps give 412 MiB on 0.1.0, which has no gaps, and 50 now. Reads of 30 ms would show nothing, and it keeps them near 200 | Nothing |
| Showing a large write together | Weaker, since it switched the writers' stalls off. The old form was wrong, as a node waits only a second | A second test stalls each kind of node in turn, and wants the same moment, or a wait of that whole second |
| The planted bug `trust-overrules-peers` | Weaker: only a unit test catches it | 149 random histories trusted a disk that was known to be an image, and other guards stopped it in each. It stays so |
| Greedy clients | Only the endless sort may get the documented 408 | Nothing. It runs until some limit stops it |
| The checker's planted bugs | Five seeds each, but 15 for two. Several need tuned faults or a second edit | Nothing. Timing decides, and CI must not fail by chance |
| Cutting both logs | It adds no writes any more | Nothing. The simulator has the burst |
| A snapshot of unsealed history has no deleted values | Weaker, since it first cut the logs that a joiner might replay | It cuts none, and searches every file of the joiner |
| Backups and joiners get no deleted values; going back to the previous release; wipes and retirements during an upgrade | As strict again | Nothing |
| `mask-a-branch`, `merge-a-sealed-off-branch` and `a-joiner-takes-an-older-image` | Only unit tests catch them. Histories catch the other planted bugs of snapshots again | Nothing |
| A clock after days off; a row past 1 GB | The first is fixed, and has tests. The second's test adds up sizes, since the row would take gigabytes | Nothing |

## The scripts of earlier bugs

Independent tests of earlier releases left a script for each bug. They are not in this repository. 240 ran on 0b295b3d, on three cores of a busy machine, and none found its bug. 225 passed, and these could not stage their case:

| Scripts | Why | The same history |
|---|---|---|
| [Nine that already could not at 0.5.0](checks-of-0.5.0.md#old-scripts-that-no-longer-stage-their-cases) | Mostly, both nodes of a pair vote | The tests named there, which all still exist |
| Four of undo beside an absent member | The undo is refused without force. With force added, all four pass | `two_undos_beside_an_absent_member_that_had_undone_an_update_lose_no_row` and its neighbours in `history::several` |
| [A restore deleted a sound file](bugs/restore_deletes_sound_file.md) | A node that loses `log/` keeps all its rows, and sets nothing aside | `a_restore_keeps_a_sound_file_that_has_pruned_writes_which_the_backup_lacks` |
| A lost region's DNS names | Its 90 joiners were not all healthy within a minute. On 24 cores, 0edf80d4 passes | `names_that_get_no_answer_hold_up_no_other_and_are_asked_once` |

217 of those that passed ran again on e83af2ea, and 160 of them on b1a78a7a. All passed. The other eight take minutes, or need other programs.

Five more time one node or one path. On 0b295b3d, on three cores of a machine with a load above 100, two passed and three missed their limits: many tables beside open transactions, 9,000 subscriptions, and waiting strict writes. On eight quiet cores, e83af2ea passed those three. The last is a known issue when CPU is short.

Five start a fleet of dozens of regions, and all passed: four on 0edf80d4, and the merge of many regions on b1a78a7a, in 23 s.

**Joiners on saturated cores.** Those 90 took 32 s in one run, 108 in another, and over a minute in three more. 0.5.0 took 47 s, in one run. Each node had a thirtieth of a core. The slow ones had 3 to 5 MB unread in their UDP sockets, so they worked on frames that were half a minute old. Dropping a datagram that has waited longer than its life might end that sooner. We did not try it.

## New seeds

394 tests that take seeds, or are beside those that do, ran on 0edf80d4 from seed 172671250. None showed a loss or a wrong answer. Three failed:

| Test | Cause |
|---|---|
| `random_faults_leave_claims_linearizable` | `.ci/new-seeds` drew an offset that led out of the seeds that have claims, as nine draws in ten would. It now draws a smaller one. The test passes from 17267125 |
| `nodes_converge_under_schemas_that_the_rules_would_refuse` | Every node matched, but none of the 40 histories made a generated column fail, which the test demands. It could go on until one does, as the simulator's do |
| `a_leaders_crash_pauses_claims_for_under_three_seconds` | Seed 172671527, the 278th, paused for 3.15 s. It is not traced |
