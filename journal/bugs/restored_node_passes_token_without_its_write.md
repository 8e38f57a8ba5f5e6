# A restored node passed a token without the write that it covered

**Found by** an independent check of recorded histories, run by a model.

**How it showed.** A region booted from images while it was cut off. After the heal, a query there with `after=TOKEN` was answered without a row that the token's read had seen.

**Cause.** A token names sealed history only by its prune point. A node without that seal passed if it had heard from every member since then. A rolled-back member's new run makes it look heard from, whatever came between.

**Fix.** Without the seal, every origin must reach the prune point, and every member must have reported hearing that far.

**Cost.** If a member restarted just before a seal, a token from after that seal waits for the seal itself to arrive.

**Test.** `a_restored_node_passes_no_token_whose_sealed_write_it_lacks` in the simulator.
