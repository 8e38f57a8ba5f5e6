# Every stale node asks the voters

**Found by** a model, in reading the code for work that grows when nodes are late.

**How it shows.** In calm, a voter gives its position to one node of each group each second. While many nodes are behind, or the voters lack a majority, it gives it to every node. So the voters have most to do when the fleet is already late. No answer is wrong.

**Cause.** A node that is 2.5 s stale takes its group's head to be at fault, and asks the voters itself. But most staleness is shared, and then their answers help nobody.

**This is open.** [A patch](../deputies.md#stale-nodes-ask-a-deputy) has one deputy in each group ask for the rest. It is not in the product, since tests failed beside it and were not traced in time.

**Test.** `known_issue_every_stale_node_asks_the_voters`, in the simulator.
