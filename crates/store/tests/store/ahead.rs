//! Batches whose pages are written before the node's log has them.

use fastrand::Rng;
use meshrow_store::{Limits, Readers};

use crate::node::{fleet, rows, seeds, statements};
use crate::power::{T, after_cut, churn, contents, image, journals, reopen};

#[test]
fn nothing_that_is_written_ahead_shows_or_outlasts_a_crash_until_it_is_committed() {
    for seed in seeds(0..2) {
        let (rng, [mut node]) = (&mut Rng::with_seed(seed), fleet(T));
        let (dir, readers) = (node.path().with_file_name(""), Readers::open(&node.path()));
        let shown = || readers.with(|conn| Ok(rows(conn, "t"))).unwrap();
        for time in (1..12).step_by(2) {
            churn(&mut node, rng, time);
            let (before, history) = (shown(), [contents(node.db.connection())]);
            let change = statements(&["UPDATE t SET a = random()"]);
            node.db.begin().unwrap();
            node.db.run_local(&change, node.stamp(time + 1), &Limits::default()).unwrap();
            node.db.write_ahead().unwrap();
            assert!(shown() == before);
            let crashed = after_cut(&dir, &journals(&dir), &image(&dir)).unwrap();
            reopen(crashed.path(), rng, &history);

            let is_kept = time % 4 == 1;
            if is_kept { node.db.commit() } else { node.db.rollback() }.unwrap();
            assert!(shown() == node.rows("t") && (shown() != before) == is_kept);
        }
    }
}
