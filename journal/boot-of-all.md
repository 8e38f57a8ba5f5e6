# A boot of all machines

**In short.** A starting node asks a fixed number of peers, each with one question at a time. Being late no longer adds work.

## The problem

[On 900 nodes](where-the-time-goes.md#work-that-a-fault-brings), a boot of all machines [never ended](bugs/boot_of_all_never_ends.md). Every node asked every other for its version vector three times a second.

## What changed

| Who paid | Before | Now |
|---|---|---|
| The gate's targets | Every starting peer that answered, or asked | The voters, the region and three others. A fleet of 13 or fewer is heard in full |
| A question | Repeated each 300 ms, answered or not | One in flight. It is repeated after 5 to 20 s of silence, or within a second if it found no connection |
| A peer that has answered | Asked again each round | Three a round, and only if the answer matters. Pauses double up to 5 s |
| A slow peer | Forgotten after 4 s, so its next answer set a higher goal | It keeps its first goal |
| A look at the gate | Every origin of every target | Only what is still lacked |
| The search for a proven member | 12 dials each 300 ms | The voters and three neighbours. Two others a second while voters are lacking |
| Vouching | A vector to and from each voter each 300 ms | Small questions that only proven members answer, and then two vectors |
| Freshness after a boot | A position from every target | From three, and only while voters are lacking |
| Joiners and seeds | As for the gate | Paced in the same way |

The wait for saved claims sends nothing of its own. The claims are named in the answers above.

The pauses are 50 ms for each origin, up to those limits. A fleet of three so behaves as before, and the full pauses begin at 100 origins.

## Options that lost

| Option | Why not |
|---|---|
| Double the pause from 300 ms for an unanswered question too | A voter that takes 5 s to answer would get each question five times |
| The same pauses in every fleet | A fleet of three would wait up to 5 s for a voter that has just returned, to save a few bytes |
| Open the gate once any eight starting peers have answered | A region that restarts together would hear itself before any far peer that runs, and serve without catching up |
| Let heads ask the voters for their groups | It needs a new message. A voter now answers each node once, and two sevenths of them once more |

## Wrong guesses

- We stopped the random questions once a voter had answered. But nobody knows where to ask a voter that has moved, so others had found it only by those. Such a voter now calls every member in turn.
- Pulls pause during a snapshot, and go on with the next summary. With paced summaries a retired image began a second snapshot first, and took too long to step down. The pauses now start afresh when a snapshot ends.
- We first asked silent voters for their vectors every 5 s after the start. With voters behind links of 60 kB/s, those answers took half of each link among 100 nodes. These pauses now grow to 20 s, since a voter that is proven says so unasked.
