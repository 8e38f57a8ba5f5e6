# Short outages restart a snapshot without end

**Found by** an independent test, run by a model.

**How it shows.** A node's link was up for 10 s and down for 6.5 s, seven times. It received over 250 MB for a backlog of 100 MB, and showed none of it.

**Cause.** The node gives a source up after about 3 s of silence, even when every peer is silent, and lists it last. Another donor then makes a new image, and `Fetch::accept` drops the old download.

**This is open.** No fix has been tried. Once any peer answers again, the node should ask its old source first.

**Test.** `known_issue_each_short_outage_throws_away_what_a_node_has_fetched`.
