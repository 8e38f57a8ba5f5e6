//! What tables were called, as found by going back through the changes.

use meshrow_schema::{Catalog, Names};

use crate::Node;

#[test]
fn every_earlier_name_is_found_from_any_part_of_the_history() {
    let mut rng = fastrand::Rng::with_seed(meshrow_seeds::seed(1));
    let node = Node::with("CREATE TABLE a (k INT PRIMARY KEY)");
    let (mut catalogs, mut changes) = (vec![node.catalog()], Vec::new());
    while changes.len() < 60 {
        let statement = |_| {
            let [one, other] = [(); 2].map(|()| rng.choice(["a", "A", "b", "c"]).unwrap());
            match rng.u8(..3) {
                0 => format!("CREATE TABLE IF NOT EXISTS {one} (k INT PRIMARY KEY);"),
                1 => format!("DROP TABLE IF EXISTS {one};"),
                _ => format!("ALTER TABLE {one} RENAME TO {other};"),
            }
        };
        let change = node.migrate(&String::from_iter((0..3).map(statement)));
        if let Some(change) = change.ok().filter(|it| !it.is_empty()) {
            changes.insert(0, change);
            catalogs.insert(0, node.catalog());
        }
    }
    for kept in 0..=changes.len() {
        let (names, oldest) = (Names::new(&catalogs[0], changes[..kept].to_vec()), &catalogs[kept]);
        assert_eq!(names.oldest, oldest.version);
        let is_known =
            |id: &u32| *id > oldest.last_table_id || catalogs[0].table_by_id(*id).is_some();
        for Catalog { version, tables, .. } in &catalogs[..=kept] {
            let found = names.tables.iter().filter_map(|it| Some((it.at(*version)?.into(), it.id)));
            let real =
                tables.iter().map(|it| (it.name.to_lowercase(), Some(it.id).filter(is_known)));
            let (mut found, mut real) =
                (Vec::<(String, _)>::from_iter(found), Vec::from_iter(real));
            found.sort();
            real.sort();
            assert_eq!(found, real);
        }
    }
}
