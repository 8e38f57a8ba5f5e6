# An image from when its member was the only voter passed decrees beside the majority

**Found by** an independent test of membership, run by a model.

**How it showed.** A fleet of two grew to five while its second node was off. The first node's disk went back to before that, and both old nodes started cut off from the rest. They passed a schema change.

**Cause.** A sole voter recovered its votes from any one other member, and that member was as old as the image.

**Fix.** A disk that is behind [its mark](known_rolled_back_disk.md) waits for the decrees that it had. With no mark, a sole voter listens for 4 s for members that it does not know.
Either way it recovers its votes from every other member, not from any one.

**Still open** if the machine has booted too, the later members are out of reach, and every member that the image knows is as old as it is. The two disks, their memories and
all that reaches them are then those of a fleet of two after a power cut, which must decide again by itself. The fork is [reported and can be mended](fork_remedy_does_nothing.md).

We looked for a rule on the other side. A sole voter could admit nobody while its other member is down, so that this member always knows that the fleet has grown.
It could then not retire that member either, so replacing the dead node of a pair would take force. And the image of a fleet of one has no such member at all.

**Cost.** A sole voter that boots with two or more other members, which is rare outside force, decides only once all have answered.

**Tests.** In the simulator, `doubles::images::a_rolled_back_sole_voter_that_is_cut_off_with_a_peer_as_old_decides_nothing` and
`a_rolled_back_sole_voter_hears_of_later_members_though_its_one_peer_is_as_old`. `known_issue_that_sole_voter_forks_the_fleet_if_its_machine_has_booted_too` is expected to fail, and shows what is open.
