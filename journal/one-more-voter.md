# One more voter after a power cut

[A later fix](bugs/images_of_two_voters_show_old_rows.md) leaves out as many voters as could be images.

**In short.** A node that has booted leaves one voter out of its count, since that one may be an old image. A voter that has changed its address counts only once most voters know that. The price is that a fleet needs five of seven voters back after a power cut, or all of three.

## The problem

Release 0.5.0 let any majority of booted voters answer, since that is what a power cut looks like. But one image beside voters that are as stale looks the same. Of five voters, one deleted a row with a strict write, went back to an image, and booted with the two that had missed the delete. It showed the row again. Only one disk was unsound, so that was inside the fault model.

[A clone with its machine's memory](bugs/clone_with_its_mark_still_counts_as_a_voter.md) did the like, by filling its original's seat on the small side of a cut.

## How many voters must return

A write that most voters held is safe if each majority shares a sound disk with the voters that the node has heard.

| Rule | Of 3, 5 and 7 voters, these must return | Images that it survives | Verdict |
|---|---|---|---|
| Any majority | 2, 3, 4 | None | The bug |
| Only a voter leaves out its own seat | 3, 4, 5 for voters, and 2, 3, 4 for the rest | One, if no other node is restored with it | Not built. A region that is restored with its one voter would show old rows on all its other nodes |
| **Every node leaves out one voter that is starting** | 3, 4, 5 | One voter, and any number of other nodes | Chosen |
| Every voter | 3, 5, 7 | Any minority | Not built. One dead machine among seven would keep 900 nodes from answering |

A voter that is already running has passed this rule itself, so nobody leaves it out. The rule needs no message, and no longer asks peers whether they have booted. A node of 0.5.0 keeps its old rule until it is upgraded.

**A wrong guess.** We first advised `--trust-disk` on one survivor, and then force. A test on real processes showed that force is refused while another voter still waits at its start. So health now says to trust each voter that waits, or to start an empty node in the lost one's place.

## Voters that have moved

| Option | Verdict |
|---|---|
| A mark counts only at its old address | Not built. A container that restarts with a new IP address, in a region that is cut off, would serve nothing |
| Count no voter that has moved since the last seal, unless its start says `--trust-disk` | Not built. While any member is away no seal passes, so a rolling restart at new addresses would leave no voter that counts |
| Lower such a disk from proven to vouched | Not built. Two proven members of the small side would prove it again |
| **The moved voter says that it may be a clone, until it is fresh without its own seat and has recovered its votes** | Chosen |

Freshness shows that it holds what most voters did. Recovery shows that every majority includes a voter that knows its new address. If all voters answer, they all count, so a fleet that is renumbered at once needs no operator.

The flag ends the answer about a position, where 0.5.0 does not look. It is not saved. So until the next seal, each restart of that voter needs most of the other voters again before it counts.

**Cost.** The count of fresh voters is as before, plus one byte in each answer. No path of a read or a write has changed.

## What the simulator's failures were

The last sweep of 0.5.0 left these untraced. Each replays on 2011e94c.

| Seed | Cause | Outcome |
|---|---|---|
| 7150010804, inside the model | Two of three voters booted and went on without the third. The check had overlooked one of the boots | Gone with the exception, in the rule and in the check |
| 2150020415, and 2117000027 before it | A clone passed for a move. Its original reported twice before it could be admitted again, so [a seal forgot the move](bugs/seal_forgets_a_move.md), and the grace retired the original | Fixed |
| 4150000245 | Two of three voters went back to before a decree that only they held | [A limit](limits-of-the-design.md#images-that-decide) |
| 5150010107, 5150000107 | The voters that held a seal were rolled back one after another, each while the other holders were down or out of reach. Its number was used again | The same limit |
| 5150000160 | A pair lost power, and one of them met an old clone of the other at a new address | The same limit. That is what a move looks like |

None revived a row.

## Changed tests

Tests that demanded that a bare majority serves after a power cut now bring one voter more. Five histories in `doubles::branches` need images of a bare majority to answer, so they skip the wait, as a node of 0.5.0 in effect does. Their assertions are the same.

The simulator's check after a boot lost its own exception, and so is stricter.

## New seeds

The first 1,000 new seeds had two failures, both inside the model:

| Seed | Cause | Outcome |
|---|---|---|
| 7160000046 | A moved voter's successor answered without two writes that a member had made after its retirement. Only a voter that was still starting held them, and the successor had never shown them | The check was wrong. It now excuses only the rest of an ended origin, if its holder is starting and no node that answers has it. The same gap after a boot [was a bug](bugs/image_skips_a_retired_members_last_writes.md) |
| 9160000013 | [A sole voter and its only other member wait for each other](bugs/sole_voter_waits_for_moved_member.md). 0.5.0 fails it too | Fixed |

With every change in, 6,000 more ran, of which 4,500 stage images, clones or moves. All 3,840 inside the model passed. Three of the 2,160 beyond it failed, and none revived a row:

| Seed | Cause |
|---|---|
| 5161000024 | Two voters booted from images together, and a third answered without a write that one of them had lost |
| 4161000121 | Two of three voters went back to before a decree that only they held |
| 2161000305 | A clone was started with `--trust-disk`, and a booted node counted its seat |

## Exceptions to the rule

A retired member's last writes are an exception in step 1, since they [come only with a holder's report](../docs/internals/pruning.md#late-writes). A node reports as soon as step 3 is met, and then waits for those writes before it answers.

A voter's disk that is starting at a new address may be an old clone, so it counts only if every voter has answered. Under `wait_for_voters`, a node whose own mark fits also counts such a disk if that is proven and has not booted.

If most voters boot from images, they can vouch for each other, and a sound voter may later refuse their runs. They then strand their writes and take its snapshot. Too few voters would be left to admit them as new members, so they keep their ids and votes, and start like any disk that was rolled back.
