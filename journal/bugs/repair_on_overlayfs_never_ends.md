# A repair on overlayfs never ended

**Found by** an independent test of file systems, run by a model.

**How it showed.** A node whose directory came from a container's image could not set a damaged `data.db` aside: "Invalid cross-device link", every 2 s.

**Cause.** overlayfs refuses to rename a folder of a lower layer.

**Fix.** Where a rename is refused so, the node copies, syncs and removes. Two more steps assumed that a file keeps its identity when overlayfs copies it up. The store now takes a file's
number from the open file, and the node writes `identity` anew before it links that into `set-aside/`, so that it stays the same member.

**Test.** `a_damaged_file_in_an_overlays_lower_layer_is_rebuilt_by_the_same_member`.
