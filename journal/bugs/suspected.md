# Suspected faults

These come from reading the code, or were seen once or twice. None has a test or a fix.

| Kind | What may happen | More |
|---|---|---|
| Hang | A cloud disk with a cap on operations stopped commits for 10 s in 0.2.0. [The remedy](../capped-disk.md) has run only on an imitated one. | [writer](../writer.md) |
| Hang | The checker's promise of local answers has failed on starved machines. | [checker](../checker.md) |
| Delay | On starved cores, two plain writes took 6 s. Each ended just after a large transaction of its own node. | [checks](../independent-checks.md#every-run) |
| Hang | On starved cores, schema changes under load were refused for 15 s after a fleet-wide power cut, in two runs of two. | [checks](../checks-of-0.6.0.md#what-failed-and-why) |
| Hang | On a full Btrfs, a running node with peers stopped answering reads in three of six trials, until there was room. A large subscription may never start under load. | [disk use](../disk-use.md) |
| Hang | A key of 60 MB makes a node drop frames for its peers. The rows still spread. | |
| Hang | In a simulated burst of 100,000 rows a second, lag stayed over 2 s once a cut between two regions had left a hole in the stream. | [fleet size](../fleet-size.md#what-is-left) |
| Hang | If some member is always silent while others are being retired, pruning never advances. | [churn](../churn.md) |
| Hang | Beyond the fault model, a node may take over 30 s after a heal to give up its state. It waits 8 s to learn that peers refuse what it holds, and then 10 s for a silent author. Seed 4000730001 of dbeb48fc takes 36 s. | [starting](../starting.md) |
| Delay | While the sides of a partition merged on a starved machine, acknowledgements took 1.1 to 2.0 s at p99. At commit 1135f295 they took 0.3 to 1.1 s. The throttle changed in between, and is the suspect. | [timelines](../catch-up-timelines.md#old-against-new) |
| Waste | 13 of 900 nodes took a snapshot during a retry loop, though they had never been away. | [bad hour](../bad-hour-again.md#no-stampede) |
| Delay | Beside two slow writes, a PostgreSQL block with a slow statement took 0.5 to 0.6 s to commit, and 0.05 to 0.18 s before it reused its effects. It seems to wait for one of them to end. | [running once](../running-once.md) |
| Hang | After a flood, a node whose storage recovered behind a one-way link got no new rows until the heal. | [one-way links](lost_push_on_one_way_link_stalls_origin.md) |
| Delay | After a heal, one node of a side got the rows without a snapshot while its neighbour merged one. A test fails now and then for that. | [checks](../checks-of-0.6.0.md#a-test-that-fails-now-and-then) |
| Check | Seed 2700001006 of 87f87ec2 fails `NoStaleAnswers`. One of three voters boots without writes that only a second and its clone held, and seems to count another old clone's answer. The check counts the booting voter as an image and discounts the clones, which is two of three unsound. So it seems to ask more than the fault model. The check is unchanged. | [starting](../starting.md) |
| Delay | Beside one node's load of 10 MB on a link of 10 Mbit/s, some other origins' writes were 35 s late, in one run on starved cores. | [thin links](../thin-links-in-large-fleets.md#what-is-left) |
| Status | A node that had just joined failed health for a moment when nine more joined, since the voters' seats were empty again. It was seen once. | |
| Status | A link that was far too thin for the writes was not named within 30 s, in three runs of ten on a busy machine. | [thin links](../thin-links-in-large-fleets.md#what-is-left) |
| Delay | While booted voters wait for an absent one, `/v1/schema?agreed=true` without a timeout took over 40 s to be refused in half of the tries, and otherwise 10 s. It seems to take a voter for one whose disk is slow. | [checks](../release-checks.md#every-run) |
