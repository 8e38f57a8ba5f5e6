# A node that waited for the voters kept its leases live

**Found by** an independent test, run by a model.

**How it showed.** A machine rebooted in a region that was cut off. Its dead services stayed in DNS and HAProxy until the heal.

**Cause.** The node answered pings, so nobody suspected it. It answered no client, so its timers stood still.

**Fix.** [A node says that it waits](../members-that-wait.md), and is then a suspect like a silent one.

**Test.** `leases::a_machine_that_boots_in_a_cut_off_region_is_hidden_whatever_its_turn_as_janitor`, in the simulator.
