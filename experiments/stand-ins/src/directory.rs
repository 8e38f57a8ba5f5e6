//! Prepares the real node's directory while that node is not running.

use std::path::Path;

use meshrow_core::author::Author;
use meshrow_core::control::{Control, Decree, MemberInfo};
use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{Address, MemberId, OriginId};
use meshrow_core::rows::{Op, encode};
use meshrow_core::txn::Txn;
use meshrow_disk::{Directory, Options};
use meshrow_workload::{Shape, TableInfo};

use crate::fleet::wall;
use crate::host::Host;
use crate::workload::{ROWS, effect, hosts};

pub fn real_node() -> MemberInfo {
    let (region, address) = (meshrow_geo::regions()[0].name.into(), ([127, 0, 0, 1], 7481).into());
    MemberInfo { name: "n0".into(), region, address, http: String::new() }
}

fn start(dir: &Path) -> Host {
    let host = Host::open(dir, Options::default());
    host.author(Control::Start { member: host.opened.member, member_info: real_node() });
    host
}

fn apply(host: &Host, txns: Vec<Txn>) {
    let last = txns.last().cloned();
    host.opened.run.apply(txns);
    host.expect(|it| {
        matches!(it, Event::Committed(it) if it.last() == last.as_ref()).then_some(())
    });
}

pub fn load(dir: &Path) {
    Directory::lock(dir).unwrap().found(real_node(), 1).unwrap();
    // An earlier run stands in for the peer that wrote the rows.
    let origin = start(dir).opened.origin;
    let (host, shape) = (start(dir), Shape::Larkspan.workload(ROWS, ROWS, hosts(900)));
    let tables = shape.tables();
    tables.iter().flat_map(TableInfo::create).for_each(|ddl| host.change_schema(&ddl));
    let mut state = host.disk.with_fleet_state(FleetState::clone);
    for (number, table) in tables.iter().enumerate() {
        let insert = |row| {
            let mut key = shape.loaded_row(number, row);
            let cells = (table.key_len..).zip(key.split_off(table.key_len)).collect();
            effect(number, Op::Insert, key, cells)
        };
        for first in (0..table.rows).step_by(20_000) {
            let lots = (first..table.rows.min(first + 20_000)).step_by(500).map(|first| {
                let rows = encode((first..table.rows.min(first + 500)).map(insert));
                let id = meshrow_core::ids::TxnId { origin, version: state.version(origin) + 1 };
                let txn = Txn::of_rows(id, wall().max(state.clock() + 1), Vec::new(), rows.into());
                state.apply(&txn);
                txn
            });
            apply(&host, lots.collect());
        }
    }
}

/// Admits and starts members 1 and up. Gives the fleet state after that, and each one's identity.
pub fn admit(dir: &Path, roster: &[(Address, String)]) -> (FleetState, Vec<(MemberId, Author)>) {
    let host = start(dir);
    let (mut state, mut txns) = (host.disk.with_fleet_state(FleetState::clone), Vec::new());
    let mut members = vec![(host.opened.member, Author::new(host.opened.origin))];
    for (number, (address, region)) in roster.iter().cloned().enumerate().skip(1) {
        let (member, origin) = (MemberId(fastrand::u64(..)), OriginId(fastrand::u64(..)));
        let member_info =
            MemberInfo { name: format!("n{number}"), region, address, http: "".into() };
        members.push((member, Author::new(origin)));
        let join = Control::Join { member, member_info: member_info.clone() };
        for (by, draft) in [(0, join), (number, Control::Start { member, member_info })] {
            let txn = members[by].1.control(&state, wall(), draft).expect("it can join and start");
            state.apply(&txn);
            txns.push(txn);
        }
    }
    // As the sole voter, the real node would go on asking every member for its lost votes.
    let voters = members.iter().skip(20).step_by(15).take(5).map(|it| it.0).collect();
    let decree =
        Control::Decree { number: state.decree_number() + 1, decree: Decree::Voters(voters) };
    txns.push(members[0].1.control(&state, wall(), decree).expect("it can seat voters"));
    state.apply(&txns[txns.len() - 1]);
    apply(&host, txns);
    (state, members)
}
