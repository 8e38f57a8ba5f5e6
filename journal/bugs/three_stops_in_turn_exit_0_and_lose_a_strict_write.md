# Three cut-off nodes stopped in turn, and a strict write was lost

An independent test of recorded histories, run by a model, staged [this fault](cut_off_three_stop_with_0.md) too. Its case holds with that fix.
