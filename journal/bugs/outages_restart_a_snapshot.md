# Short outages restart a snapshot without end

**Found by** an independent test, run by a model.

**How it shows.** A node's link was up for 10 s and down for 6.5 s, seven times. It received over 250 MB for a backlog of 100 MB, and showed none of it.

**Cause.** The node gave a source up after about 3 s of silence, even when every peer was silent, and listed it last. Another donor then made a new image, and `Fetch::accept` dropped the old download.

**Fix.** Silence counts against a source [only while other members answer](../slow-sources.md#silence). The node now matches in its third spell of 10 s. The donor also dropped a silent client's image as soon as another node asked for a newer one. It now sets that image aside.

**Test.** `a_node_keeps_what_it_has_fetched_through_outages`, and `an_image_is_kept_through_its_clients_outage_though_another_joiner_comes`.
