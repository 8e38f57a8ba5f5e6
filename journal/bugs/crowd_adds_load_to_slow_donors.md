# A crowd of joiners adds load to donors whose link is full

**Found by** a run on 900 nodes, of commit ae4aa077. No release had it.

**How it shows.** 897 empty nodes started beside three seeds with 795 MB. The seeds and five joiners shared a machine, whose link carried about 20 MB a second. After 300 s only that machine's nodes were ready. On 0.6.0 the last had been ready in 109 s. The logs give:

| Seconds | 30 | 60 | 100 | 200 | 320 |
|---|---|---|---|---|---|
| Chains that began on that machine | 10 | 25 | 34 | 37 | 45 |
| Images that the seeds had made | 3 | 3 | 6 | 9 | 14 |

**Cause.** A donor took slow clients for proof that their links were thin, and that its own had room. Three rules of [the fix for slow sources](../slow-sources.md) acted on that:

- It took eight clients that resume, and not four. Those came from chains that had stalled.
- Once its image was too old for new clients, after 60 s, it set that aside and made another, with new clients.
- It gave a sample to a new asker each second.

Each made the clients slower, and so confirmed the guess.

**Fix.** Only a lone slow client is blamed for its rate. With two on any one image, the donor gives no samples and sets no image aside for being slow. No image takes more than four clients. A node also rests twice as long after each sample, since an idle one may share a busy one's link.

**Test.** `a_crowd_adds_no_load_to_donors_that_share_a_full_link`, in virtual time, on three seeds:

| | Clients at 30 s | At 400 s | Images | Samples, MB |
|---|---|---|---|---|
| Before | 8 to 9 | 18 to 30 | 9 to 11 | 19 to 26 |
| Now | 8 to 9 | 8 to 9 | 3 | 0 to 2 |

A first model, in which all asked at once, showed the growth only at 1 MB a second. Its link is fair, so no chain stalled and nobody asked late.

**That was not the first cause.** The link was already jammed in the first 5 s, before any of those rules can act. [The transport's own measuring did that](measuring_jams_a_full_link.md).
