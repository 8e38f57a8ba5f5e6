# A node ignored the order to give way while stamps were ahead

**Found by** an independent test, run by a model.

**How it showed.** A wrong clock had moved stamps two hours ahead, and the fleet then forked. The operator retired the losing side by force, three times. One of its nodes stayed there until it was restarted.

**Cause.** A node obeys only an order that is later than its own side's last retirement. It compared the order's time of day with the retirement's stamp.

**Fix.** A retirement counts as no later than the time of day at which the node learned of it, plus the second by which right clocks may differ.

**Test.** `images::an_order_to_give_way_is_obeyed_while_stamps_are_ahead`.
