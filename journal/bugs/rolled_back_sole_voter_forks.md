# An image from when its member was the only voter passed decrees beside the majority

**Found by** an independent test of membership, run by a model.

**How it showed.** A fleet of two grew to five while its second node was off. The first node's disk went back to before that, and both old nodes started cut off from the rest. They passed a schema change.

**Cause.** A sole voter recovered its votes from any one other member, and that member was as old as the image.

**Fix.** A disk that is behind [its mark](known_rolled_back_disk.md) waits for the decrees that it had. With no mark, a sole voter listens for 4 s for members that it does not know,
and recovers its votes from every other member. That still forked the fleet after a real boot, so it now also looks for two signs that it ran on after its disk ends:

- A peer holds transactions of its member that the disk lacks. A sole voter decides only in runs that its peer has heard from, so this catches every image of a stopped node.
- Its disk ends in the middle of a run, and a peer was stopped or killed and not seen to return. No one power cut did that, and the peer cannot say what the voter did meanwhile.

After either it votes again only as one of several voters, or on an operator's word. The doubt is saved with the vote. Kept in memory, it would be gone after one restart, since the disk has by then caught up with its peer.

**Still open** if there is no sign: the image is of a running voter, nothing that the voter wrote after it reached the peer, and the peer then lost power or was cut off. The two disks, their memories
and all that reaches them are then those of a pair after a power cut of both machines, or of the voter's. The image of a fleet of one has no peer to show anything. The fork is [reported and can be mended](fork_remedy_does_nothing.md).

| Tried | Why it lost |
|---|---|
| A sole voter decides after a boot only if it had stopped cleanly, and proves by its peer's promise that it has not run since | We wrote it, and it leaves only the fleet of one open. But every power cut of a pair, and every killed container, then stops joins, schema changes and pruning until an operator comes. A fleet is promised to return from those by itself |
| A sole voter admits nobody while its other member is down | It could then not retire that member either, so replacing the dead node of a pair would take force |
| The pair writes a heartbeat, so that any image lacks something | It narrows the case to one beat, for writes on every idle pair, and does not close it |

**Cost.** A pair needs `--trust-disk` once before it decides again, if its voter is restored from an image, or loses power while the other node is stopped or restarted. Rows are served meanwhile, and status says what to do.
Each clean stop, each boot and the start after either write the `vote` file once.

**Why that cost stays.** The voter and its peer cannot tell these two histories apart, and only the first is safe:

1. The voter loses power. The peer finds it silent, and is restarted. The voter boots.
2. The voter is imaged and cut off. The peer finds it silent, and is restarted. The voter admits three members and changes the schema. Its image boots, out of their reach.

The peer could note that the voter fell silent first, and that would end the wait in both. Nothing else would do as proof: a machine without power and one that is cut off are equally silent.

**Tests.** In the simulator, `doubles::images::a_rolled_back_sole_voter_that_is_cut_off_with_a_peer_as_old_decides_nothing` and `voters_that_were_shut_down_in_any_order_need_no_operator`.
On real processes, `images::a_pair_decides_after_a_shutdown_or_a_power_cut_but_not_from_an_image_that_outlived_its_peer`.
`known_issue_that_sole_voter_forks_the_fleet_if_both_look_as_after_a_power_cut` is expected to fail, and shows what is open.
`known_issue_a_pair_stops_deciding_if_its_voter_loses_power_and_the_other_node_restarts` shows the cost, and the first test has the second history as `StoppedApart`.
