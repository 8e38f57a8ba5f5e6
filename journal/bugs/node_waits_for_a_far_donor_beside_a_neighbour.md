# A node waits for a far donor beside a neighbour that has every row

**Found by** an independent test, run by a model. No release had it.

**How it shows.** A restarted node fetched from another region, and the regions were then cut apart. It answered nothing for 66 s, and could have waited ten minutes. 0.6.0 turned to its neighbour in 6 s.

**Cause.** [Silence counts against a source only while a witness answers](../slow-sources.md#silence). Neighbours were no witnesses to a far source, since they show nothing of the link to it. But one that can give an image makes that link needless.

**Fix.** Neighbours are called too, and each counts if it says that it is ready and fetches nothing. So a region whose nodes all fetch still keeps its download through an outage.

**Test.** `a_node_gives_up_a_silent_region_only_if_a_neighbour_could_give_an_image`.
