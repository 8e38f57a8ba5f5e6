use meshrow_core::ids::{MILLI, SECOND};

use crate::fleet::Fleet;

#[test]
fn a_write_reaches_every_node() {
    for (nodes, regions) in [(1, 1), (2, 1), (2, 2), (3, 3), (30, 10), (120, 1), (120, 20)] {
        let mut fleet = Fleet::new(nodes, regions);
        for node in 0..nodes {
            fleet.write(node);
            fleet.run(3 * MILLI);
        }
        fleet.run(SECOND);
        assert!(fleet.nodes.iter().all(|node| node.got.len() == nodes), "{nodes} in {regions}");
    }
}
