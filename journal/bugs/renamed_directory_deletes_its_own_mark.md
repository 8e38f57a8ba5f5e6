# A node in a renamed directory lost its mark

**Found by** an independent test, run by a model.

**How it showed.** It had been stopped for an hour. Out of reach of most voters, it then answered nothing.

**Cause.** An earlier fix removed a fleet's marks an hour after all of its known directories had gone. A renamed one looked gone.

**A failed attempt.** A start spared its own fleet's marks. The case still failed, most likely since any other fleet's start on that machine removed them.

**Fix.** The earlier fix is undone.

**Cost.** The marks of nodes that are gone [stay for a month](marks_outlive_their_nodes.md) again.

**Test.** None of its own, since the code is gone. `a_starting_node_removes_month_old_marks_unless_their_nodes_run` covers the rule that stays.
