# A node that had left answered old rows after `wait` had succeeded

**Found by** an independent test, run by a model.

**How it showed.** A node was cut off just after its notice. The fleet retired it and deleted a row, which the node went on showing.

**Cause.** `wait` stops counting a member at the decree, and the node stopped answering only when it heard of that.

**Fix.** A node refuses reads and hides its file from the moment of its notice, until a decree calls that off.

**Cost.** Reads and subscriptions end a second or two sooner, even if the leave is then called off. A node that is cut off with its notice standing answers nothing until it reaches the voters. It cannot do better, for reads or writes: it sees the same whether or not the decree has passed. A write would be stranded if it has. A deadline in the notice would not help, since the decree may have passed in time.

**Test.** `a_node_answers_no_read_while_the_fleet_may_take_it_for_gone` in `crates/meshrow/tests/node/leaving.rs`.
