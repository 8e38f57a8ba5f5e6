# Independent checks of the write path and the newer features

A model that wrote none of the code recorded what clients sent and got back while nodes failed, with [a recorder of its own](../experiments/recorder/README.md). It also read the code for weak assumptions, and tried features in pairs.

| Found | By |
|---|---|
| [A replaced disk's leases stayed live](bugs/replaced_disk_keeps_its_leases_live.md) | The record |
| [A linearizable table could lose its rules, and its keys](bugs/linearizable_table_loses_its_rules.md) | Reading |
