# Why the last joiners were last

## The problem

[On 900 nodes](where-the-time-goes.md), half of fifty joiners were ready in 11 s and the last in 28, where the limit is 6. Of 897 joiners, half took 46 s and the last 109. That run kept no phases, so we looked in two models. Both have virtual time, and neither has a busy processor or a disk.

## Admission and start-up are not the tail

In the simulator, 15 of 100 nodes in ten regions were wiped, two voters among them, and joined under writes. An image took up to 3 s. On two seeds all were admitted by 1.4 s, and had installed by 4.6 s. Each answered within 0.1 s of its install.

## Joiners waited for a donor

The second model is the transfer alone, as in its tests: an image of 306 MB, the default budgets, and 130 ms between regions. A joiner may take only an image that was begun after its admission. Two waits followed from that:

- **A.** A donor that was sending an older image said "not yet", and the joiner waited there for up to 10 s, beside idle donors. It then did the same at the next busy one.
- **B.** A node that had just joined offered only the image that it had fetched, for 10 s after its last use. That is of no use to later joiners, so new regions kept turning to the first donors.

Now a busy donor says no, and a node that has joined offers an image of its own. The table has seconds from the first start, as ranges over three seeds.

| Case | Change | Last first chunk | Half done | Last done | Images |
|---|---|---|---|---|---|
| 50 join 15 in one region, over 3 s | None | 7.5 | 5.8 | 11.3 to 11.4 | 2 |
| | A | 3.7 to 3.8 | 5.8 | **7.5 to 7.6** | 2 |
| 50 in ten regions join 15 in three, over 3 s | None | 11.1 to 12.1 | 9.4 to 10.1 | 15.3 to 16.2 | 14 to 16 |
| | A | 4.1 to 4.8 | 9.2 to 10.6 | **12.0 to 14.1** | 11 to 15 |
| 150 in ten regions join 3, over 15 s | None | 24.3 to 24.4 | 18.3 to 18.7 | 30.1 to 30.6 | 9 |
| | A | 19.6 to 23.1 | 21.1 to 21.6 | 25.9 to 29.1 | 6 to 11 |
| | B | 22.8 to 23.4 | 17.7 to 18.5 | 27.2 to 29.6 | 19 to 22 |
| | Both | 16.1 to 16.8 | 18.8 to 19.5 | **22.8 to 23.9** | 20 to 23 |
| The same, over 5 s | None | 12.4 to 15.8 | 15.8 to 18.7 | 20.4 to 21.2 | 6 |
| | Both | 12.8 to 14.8 | 15.2 to 15.4 | 20.7 to 22.0 | 8 to 11 |

B changes nothing in the first two cases. Neither changes anything for a lone donor, or for joiners that all start within a second. The cost is more images, and in the third case a later median.

## What stands in the way

- With three donors and joins over 5 s, every donor is sending at its budget, and the late ones then share links between regions. Only an image that later joiners could use too would help, and that would give them deleted values.
- **The real tail of the fifty is still not explained.** They were spread over sixty regions, so most had idle neighbours, and neither wait should have met them. We suspect donors and receivers on starved machines. Each node logs `installed a snapshot in`, with its time to find, fetch and install, and `replayed what came after`. The next run on many machines should keep those lines.
