# An old image brought its own mark back

**Found by** an independent test, run by a model.

**How it showed.** `/dev/shm` was an ordinary folder, as in a bare chroot. The node went back to an image of that disk, booted cut off, and showed a row that it had shown as deleted.

**Cause.** The node took `/dev/shm` for memory by its name alone.

**Fix.** A mark counts only on a tmpfs, and names the kernel's id of the boot. Neither is enough alone. A disk can be rolled back under a running kernel, and a tmpfs can be saved and filled again. Elsewhere the node warns, and takes each start for a boot.

**The price.** Without a tmpfs, a process that restarts while it is cut off answers nothing. Its twin is a disk that was rolled back with its mark under the same kernel, in which every file is the same. Only other memory could tell them apart. A bare chroot has no other tmpfs, and we did not build a second kind of mark in System V memory, since mounting one is easy.

**The upgrade.** A mark of 0.5.0 names no boot, and still counts on a tmpfs. That starts empty, so 0.5.0 wrote the mark in this boot, unless someone copied it there. 0.5.0 would have trusted such a copy too, and the first start of this release ends that. The id lies where 0.5.0 does not look, so a node can also go back.

**Test.** `booting::marks::a_mark_vouches_for_a_disk_only_from_memory_and_only_in_its_own_boot`.
