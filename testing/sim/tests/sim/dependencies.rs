//! What a write waits for: its schema before it shows, and its copies before it is confirmed.

use meshrow_core::ids::{MILLI, SECOND};
use meshrow_sim::world::Mode;
use meshrow_sim::world::Statement::Upsert;

use crate::stage::{Stage, play};

#[test]
fn a_write_that_overtakes_the_creation_of_its_table_waits_for_it() {
    play(5, |world| {
        let (writer, late) = (1, 4);
        let cut = world.isolate(&[late]);
        while world.disk(0).schema.tables.len() == 1 {
            world.must_change_schema(0)?;
        }
        let table = *world.disk(0).schema.tables.keys().last().unwrap();
        world.until("created", |world| world.disk(writer).schema.tables.contains_key(&table))?;
        // Only the writer's own changes are pushed to the late node. It must pull the others'.
        world.network.heal(cut);
        world.network.cut([late].into(), [0, 2, 3].into(), true);
        for key in 0..100 {
            world.commit(writer, Upsert(table, key))?;
        }
        world.converge()?;
        let rows = world.disk(late).tables.rows.keys().filter(|row| row.0 == table);
        assert_eq!(rows.count(), 100);
        Ok(())
    });
}

#[test]
fn a_write_for_another_region_is_not_confirmed_by_copies_in_its_own() {
    play(4, |world| {
        let abroad = world.add_machine(&meshrow_geo::regions()[30]);
        world.start(abroad)?;
        world.run(3 * SECOND)?;
        let outcomes = ["strict: confirmed", "strict: unconfirmed"];
        world.write(0, vec![Upsert(1, 7)], Mode::Strict { other_region: true });
        world.run(900 * MILLI)?;
        assert_eq!(outcomes.map(|it| world.counts.get(it).copied()), [Some(1), None]);

        world.isolate(&[abroad]);
        world.write(0, vec![Upsert(1, 8)], Mode::Strict { other_region: true });
        world.run(4 * SECOND)?;
        assert_eq!(outcomes.map(|it| world.counts.get(it).copied()), [Some(1), Some(1)]);
        Ok(())
    });
}
