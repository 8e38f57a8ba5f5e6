# A repeat cannot finish once a member has left

**Found by** an independent test, run by a model.

**How it showed.** An undo ran while a member was cut off. The log moved on, that member returned, and another left. Every repeat then got `unknown_outcome` and "Ask again to finish it". Version 0.4.0 answered 200.

**Cause.** Before a repeat puts an edit back, it looks through the writes that may have beaten it. Those of a former member are gone once they leave the log. That counted as a passing failure.

The fleet also forgets when a closed origin last wrote. So even a member that had written nothing seemed to have writes up to its end.

**First fixed in part.** An undo that awaits a repeat now reads its whole log, and notes the times in which each origin wrote none of its rows. Each repeat adds to that note. So does each seal that closes an origin, with the time since its last write. A repeat does not look those times up.

**Cost.** An undo that stays unfinished reads the log once more, and syncs its note twice more. The writer looks at each transaction to see if it is a seal.

**What that left.** A repeat still needs a member's history if that wrote one of those rows, or wrote anything that no try of the undo found in the log, such as after the latest try. It then gets `token_expired`, and the edits stay overwritten.

| Option | Why it lost |
|---|---|
| Go on by values | It [revived deleted rows](repeat_goes_by_values_without_force.md). A lost write of the undo's own value leaves the same tables as a write to another row |
| Ask the rows' versions | They are pruned soon after the absent member returns |
| Look through the log before each cut | Not tried. Each cut would wait for it, and it misses what comes in a snapshot |

**Fix.** [Undo was rebuilt](../undo.md), and the first fix went. An undo is refused before any row changes, so only a forced one needs to be run again.

**Tests.** `it_needs_force_too_once_that_writes_member_has_left`.
