//! What becomes of a last batch that was [cut](Cut) from the log.

use std::fs;

use meshrow_core::ids::MemberId;
use meshrow_log::{Cut, Record};

use super::{Basis, keep_logged};
use crate::writer::replica::Replica;
use crate::{Directory, Error};

/// Call it once the log has been replayed. Unless the disk `is_latest`, the batch may have been
/// acknowledged: the member's writes that are whole in it are stranded, and the file stays.
pub fn judge(
    dir: &Directory,
    replica: &mut Replica,
    member: MemberId,
    is_latest: bool,
) -> Result<(), Error> {
    for cut in Cut::list(&dir.log_path()).into_iter().filter(Cut::is_new) {
        if is_latest {
            tracing::info!("cut a half-written batch, never acknowledged, from the end of the log");
            fs::remove_file(cut.path())?;
            continue;
        }
        tracing::warn!("{}", describe(&cut));
        let (fleet_state, mut records) = (&replica.fleet_state, cut.records()?);
        let is_own = |it: &Record| {
            fleet_state.origins().get(&it.id.origin).is_some_and(|it| it.member == member)
        };
        records.retain(|record| is_own(record) && !fleet_state.contains(record.id));
        let basis = Basis::new((**replica.db.catalog()).clone(), fleet_state);
        keep_logged(dir, (&basis, fleet_state), records.iter().cloned().map(Ok), |_| true)?;
        replica.begin()?;
        records.iter().try_for_each(|record| replica.save_note(&record.note))?;
        replica.commit()?;
        replica.settle()?;
        cut.keep()?;
    }
    Ok(())
}

pub fn warning(dir: &Directory) -> Option<String> {
    Cut::list(&dir.log_path()).last().map(describe)
}

fn describe(cut: &Cut) -> String {
    format!(
        "the log's last batch was unfinished or damaged, so the last writes before the power failed \
         may be lost even if they were acknowledged; what was left of them is in {}",
        cut.path().display()
    )
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use meshrow_core::author::Author;
    use meshrow_core::control::MemberInfo;
    use meshrow_core::fleet_state::FleetState;
    use meshrow_core::ids::{FleetId, OriginId};
    use meshrow_core::rows::{self, Effect, Op};
    use meshrow_log::{Log, Options};
    use meshrow_store::Database;

    use super::*;
    use crate::stranded::{FILE, open, stamps};

    #[test]
    fn the_whole_writes_of_a_cut_batch_are_stranded_unless_it_was_surely_never_acknowledged() {
        for is_latest in [false, true] {
            let temp = tempfile::tempdir().unwrap();
            let (dir, member) = (Directory::lock(&temp).unwrap(), MemberId(2));
            let address = ([127, 0, 0, 1], 1).into();
            let member_info =
                MemberInfo { name: "a".into(), region: "".into(), address, http: "".into() };
            let (mut author, mut fleet_state) = (Author::new(OriginId(1)), FleetState::default());
            fleet_state.apply(&author.clone().found(5, FleetId(1), member, member_info));
            let mut log = Log::create(&dir.log_path(), 1, Options::default()).unwrap();
            let mut written = fleet_state.clone();
            for time in [6, 7] {
                let effect =
                    Effect::new(1, Op::Delete, vec!["x".repeat(20_000).into()], Vec::new());
                let stamp = author.next_stamp(&written, time).unwrap();
                let txn = author.rows(&written, stamp, &[], rows::encode([effect]).into());
                written.apply(&txn);
                log.append(txn.id(), &txn.encoded(), &[]).unwrap();
            }
            log.sync().unwrap();
            fs::remove_file(dir.log_path().join("synced")).unwrap();
            let segment =
                fs::File::options().write(true).open(dir.log_path().join("0000000000000000.log"));
            segment.unwrap().write_all_at(&[0; 8192], 4096).unwrap();

            let (log, _) = Log::open(&dir.log_path(), Options::default()).unwrap().unwrap();
            let mut replica =
                Replica::tie(Database::open(&dir.db_path()).unwrap(), log, fleet_state).unwrap();
            judge(&dir, &mut replica, member, is_latest).unwrap();
            let stranded = open(&dir.path().join(FILE)).unwrap();
            let times: Vec<_> = stamps(&stranded, -1).unwrap().iter().map(|it| it.time).collect();
            assert_eq!(times, if is_latest { vec![] } else { vec![7] });
            assert_eq!(warning(&dir).is_none(), is_latest);
        }
    }
}
