# Leaving a slow source

## The problem

A transfer took any source that sent something for a good one, and any that was silent for 3 s for a dead one. Tests on real kernel queues showed four faults:
[a thin donor](bugs/node_stays_with_a_slow_donor.md), [a thin neighbour](bugs/slow_neighbour_holds_back_a_snapshot.md), [a thin joiner](bugs/slow_joiner_keeps_the_next_waiting.md) and
[short outages](bugs/outages_restart_a_snapshot.md). A rate or a silence says nothing by itself, since the fault may be in the receiver's own link. So the rule is: **leave a source only for one that has proved better.**

## Options

| Way | Verdict |
|---|---|
| A least rate | Not built. A node on a thin link would start again for ever |
| Start again at another donor, and come back if it is no quicker | Not built. Each try makes an image, and the host would have to keep two downloads and two merges |
| Ask donors for their rates | Not built. A link's rate is known only once it has been filled, and it depends on both ends |
| **A sample of filler from a rival, beside the download** | Chosen. It costs no image and loses no chunk |

A rival wins if it delivers four times the source's rate for about 2 s, and enough that a new start would halve the time that is left. The receiver asks for filler as it arrives, so a thin link is never flooded.

A sample measures only a link. So there is none while the receiver's own storing takes a quarter of its time, or while it waits for the donor to pack. The donor's own report of slow packing stays for that.

In a chain every node sees the head's rate, and all would leave at once. So a source tells a client that has all of its chunks how many turns it may take: one for each time that the source itself found nothing better, halved at each further step.

## Silence

A silent source is given up once a witness has answered, and the source has then had as long as the outage lasted, up to 8 s. A TCP connection backs off for about that long, so the first peer to answer is not the only one alive.

## Results

Real processes on a busy machine, with `tc` queues; one run each.

| Case | Before | Now |
|---|---|---|
| The donor's link falls to 2 Mbit/s, 80 MB | A fifth after 75 s | 9.4 s |
| The link of the neighbour ahead does, 60 MB | A fifth after 75 s | 12.1 s |
| A second joiner beside one at 2 Mbit/s | No byte after 75 s | 4.0 s |
| A link that is up for 10 s and down for 6.5 s, 100 MB at 50 Mbit/s | Nothing after seven spells | Done in the third |

With nothing better to turn to, one image was made and sent once. Its 25 MB need 49 s at 4 Mbit/s. It took 53 s with three donors that thin, and 61 s with the receiver's own link.

The same cost in virtual time, for 306 MB. About 3 s of each is the search and the making of the image.

| Thin links | Limit, s | Took, s | Samples, in seconds of one link |
|---|---|---|---|
| The receiver's, 2 Mbit/s | 1,224 | 1,230 | 4 |
| The receiver's, 16 Mbit/s | 153 | 159 | 4 |
| Each of a chain of eight, 2 Mbit/s | 1,224 | 1,252 | 42 |
| Each of a chain of eight, 16 Mbit/s | 153 | 186 | 60 |

## What we got wrong

- A trial in which no filler came counted as free, so the next followed at once. But on a thin link the filler was only late, and samples took a steady share of it. A late filler now starts the rest.
- Rests were capped at ten minutes, and a filler was 32 KiB. At 6 kB/s that cost minutes. Rests now grow without a limit, and start afresh when the rate changes fourfold.
- Witnesses were at first only the listed donors. A node that knew of one donor would then have waited 45 s for it after its death. We found that by reading.
- A donor took any slow client for proof that it had room for more. [On 900 nodes its own link was the thin one](bugs/crowd_adds_load_to_slow_donors.md).
- A neighbour was [no witness to a far source](bugs/node_waits_for_a_far_donor_beside_a_neighbour.md), and a member's rivals were [only the first peers that it heard](bugs/node_stays_with_a_slow_donor.md).

## What is left

- A donor cannot tell two clients with thin links from a thin link of its own. It assumes the second, so later joiners wait or go elsewhere.
- A source that gives over 8 MB/s is never left for its rate, since a sample would pass 32 MB.
- One rival is tried at a time. If the first few are all thin, the sound one is found after rests of 3, 12, 48 and 192 s.
- An outage in the second or so in which a receiver changes its source still loses the download.
