//! Measures a whole data directory, without network, as it takes a workload from a peer.
//!
//!     cargo run --release -p meshrow-store --example apply -- DIR/data.db --load
//!     cargo run --release -p meshrow-disk --example drive -- DIR
//!
//! A run changes the rows, so measure each on a fresh copy of a loaded file.

#[allow(dead_code)]
#[path = "../tests/disk/host.rs"]
mod host;
#[allow(dead_code)]
#[path = "../../store/examples/apply/meter.rs"]
mod meter;
#[allow(dead_code)]
#[path = "../../store/examples/apply/traffic.rs"]
mod traffic;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use clap::Parser;
use meshrow_core::author::Author;
use meshrow_core::control::{Control, MemberInfo};
use meshrow_core::engine::Event;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{MemberId, OriginId, TxnId};
use meshrow_core::rows::{Effect, Op, Value, encode};
use meshrow_core::txn::Txn;
use meshrow_disk::{Directory, Disk, Notice, Options};
use meshrow_workload::{Shape, Table};

use crate::host::{Host, block_on, member_info};
use crate::meter::{Meter, percentiles};
use crate::traffic::{Data, Keys};

#[derive(Parser)]
struct Args {
    dir: PathBuf,
    /// As the file was loaded. Only Larkspan's has the tables that this node's own writes need.
    #[arg(long, default_value = "larkspan")]
    shape: Shape,
    #[arg(long, default_value = "zipf")]
    keys: Keys,
    #[arg(long, default_value_t = 4_000_000)]
    rows: u64,
    #[arg(long, default_value_t = fastrand::u64(..))]
    seed: u64,
    /// Row changes a second.
    #[arg(long, default_value_t = 6000.0)]
    rate: f64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Microseconds between the peer's deliveries.
    #[arg(long, default_value_t = 2000)]
    tick: u64,
    /// The workload comes from this many further members, and not from one.
    #[arg(long, default_value_t = 0)]
    members: u16,
    /// One-row writes of this node's own, each second.
    #[arg(long, default_value_t = 0)]
    own: u32,
    /// Statements that another client runs meanwhile, a second apart.
    #[arg(long)]
    large: Vec<String>,
    /// A second peer updates this many rows of `health` in one transaction.
    #[arg(long, default_value_t = 0)]
    bulk: u32,
    /// After this many seconds.
    #[arg(long, default_value_t = 1)]
    bulk_at: u64,
    /// Those rows are spread over `routes`, as in the workload's bulk edit.
    #[arg(long)]
    scattered: bool,
}

fn main() {
    meshrow_store::configure();
    let args = Args::parse();
    Directory::lock(&args.dir).unwrap().found(member_info("a"), 1).unwrap();
    // Origins of earlier runs stand in for peers.
    let peer = Host::start(&args.dir, Options::default()).opened.origin;
    let second = Host::start(&args.dir, Options::default()).opened.origin;
    let host = Host::start(&args.dir, Options::default());
    admit_another_member(&host);
    let bulk = (args.bulk > 0).then(|| bulk_update(&host, second, args.bulk, args.scattered));
    let origins = if args.members == 0 { vec![peer] } else { start_members(&host, args.members) };
    let mut state = host.disk.with_fleet_state(FleetState::clone);
    let (clock, mut rng) = (state.clock(), fastrand::Rng::with_seed(args.seed));
    let data = Data::new(args.shape, args.rows);
    let writes = data.writes(args.keys, args.seed, args.rate);
    let tick_of = |due: Duration| {
        Duration::from_micros(args.tick) * (due.as_micros() as u64 / args.tick) as u32
    };
    let txns: Vec<_> = (clock + 1..)
        .zip(writes.take_while(|txn| txn.due.as_secs() < args.seconds))
        .map(|(time, write)| {
            let origin = origins[rng.usize(..origins.len())];
            let id = TxnId { origin, version: state.version(origin) + 1 };
            let txn = Txn::of_rows(id, time, Vec::new(), write.rows);
            state.apply(&txn);
            (tick_of(write.due), txn)
        })
        .collect();

    let (run, disk, is_over) = (&host.opened.run, &host.disk, AtomicBool::new(false));
    let (before, meter, started) = (cpu_by_thread(), Meter::start(), Instant::now());
    let (mut lags, mut commits) = (Vec::new(), 0);
    let acks = thread::scope(|scope| {
        scope.spawn(|| {
            for lot in txns.chunk_by(|a, b| a.0 == b.0) {
                thread::sleep(lot[0].0.saturating_sub(started.elapsed()));
                run.apply(lot.iter().map(|(_, txn)| txn.clone()));
            }
        });
        scope.spawn(|| run_large(disk, &args.large));
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(args.bulk_at));
            run.apply(bulk.clone());
        });
        let own = scope.spawn(|| write_own(disk, args.own, &is_over));
        while lags.len() < txns.len() {
            let done = match host.notices.recv().unwrap() {
                Notice::Event(Event::Committed(done)) => done,
                other => panic!("the disk failed, or skipped a transaction: {other:?}"),
            };
            let now = started.elapsed();
            let peers =
                done.iter().filter(|txn| ![second, host.opened.origin].contains(&txn.id().origin));
            lags.extend(peers.map(|txn| now - txns[(txn.stamp().time - clock - 1) as usize].0));
            commits += 1;
            if done.iter().any(|txn| txn.id().origin == second) {
                println!("  {:.2?} for the bulk update", now - Duration::from_secs(args.bulk_at));
            }
        }
        is_over.store(true, Relaxed);
        let rows = disk.stats().rows_applied;
        let used = cpu_by_thread().into_iter().map(|(name, after)| {
            (
                after.saturating_sub(before.get(&name).copied().unwrap_or(0)) as f64
                    / 1e3
                    / rows as f64,
                name,
            )
        });
        let used: Vec<_> =
            used.filter(|it| it.0 >= 0.1).map(|(us, name)| format!("{name} {us:.1}")).collect();
        let each_second = f64::from(commits) / started.elapsed().as_secs_f64();
        println!("{} ({}), {each_second:.0} commits/s", meter.report(rows), used.join(", "));
        own.join().unwrap()
    });
    println!("  lag {}", percentiles(lags));
    if !acks.is_empty() {
        println!("  ack {}", percentiles(acks));
    }
}

/// A fleet's only member syncs its tables at each commit as well as its log, which no other node does.
fn admit_another_member(host: &Host) {
    let member_info = MemberInfo { address: "127.0.0.1:2".parse().unwrap(), ..member_info("b") };
    host.author(Control::Join { member: MemberId(2), member_info });
    assert_eq!(host.disk.with_fleet_state(|fleet_state| fleet_state.members().count()), 2);
}

/// Gives their origins, each of which has written something.
fn start_members(host: &Host, count: u16) -> Vec<OriginId> {
    let (mut state, mut txns) = (host.disk.with_fleet_state(FleetState::clone), Vec::new());
    let mut start = |number: u16| {
        let (member, origin) = (MemberId(fastrand::u64(..)), OriginId(fastrand::u64(..)));
        let address = ([127, 0, 0, 2], number).into();
        let member_info = MemberInfo { address, ..member_info(&format!("n{number}")) };
        let join = Control::Join { member, member_info: member_info.clone() };
        let start = Control::Start { member, member_info };
        for (by, draft) in [(host.opened.origin, join), (origin, start)] {
            txns.extend(
                Author::new(by).control(&state, 0, draft).inspect(|it| _ = state.apply(it)),
            );
        }
        let gone =
            encode([Effect::new(Table::Services as u32 + 1, Op::Delete, vec!["".into()], vec![])]);
        let stamp = Author::new(origin).next_stamp(&state, 0).unwrap();
        txns.push(Author::new(origin).rows(&state, stamp, &[], gone.into()));
        state.apply(&txns[txns.len() - 1]);
        origin
    };
    let origins = (1..=count).map(&mut start).collect();
    let last = txns.last().cloned();
    host.opened.run.apply(txns);
    host.expect(|event| {
        matches!(event, Event::Committed(it) if it.last() == last.as_ref()).then_some(())
    });
    origins
}

fn bulk_update(host: &Host, origin: OriginId, rows: u32, is_scattered: bool) -> Txn {
    let (table, select) = match is_scattered {
        true => {
            (Table::Routes, "SELECT hostname, path_prefix FROM routes ORDER BY random() LIMIT ?")
        }
        false => (Table::Health, "SELECT service_id, check_name FROM health LIMIT ?"),
    };
    let value: Value = if is_scattered { 7.into() } else { 0.5.into() };
    let effect = |row: &rusqlite::Row| {
        let key = vec![row.get::<_, String>(0)?.into(), row.get::<_, String>(1)?.into()];
        Ok(Effect::new(table as u32 + 1, Op::Update, key, vec![(3, value.clone())]))
    };
    let read = |conn: &rusqlite::Connection| {
        Ok(encode(conn.prepare(select)?.query_map([rows], effect)?.map(Result::unwrap)))
    };
    let effects = host.readers().with(read).unwrap();
    let (held, clock) = host.disk.with_fleet_state(|it| (it.version(origin), it.clock()));
    let id = TxnId { origin, version: held + 1 };
    Txn::of_rows(id, clock + 1, Vec::new(), effects.into())
}

/// Gives the time from when each write was due until it was acknowledged.
fn write_own(disk: &Disk, rate: u32, is_over: &AtomicBool) -> Vec<Duration> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    thread::scope(|scope| {
        let (send, mut sent) = tokio::sync::mpsc::unbounded_channel();
        scope.spawn(move || {
            let mut due = Instant::now();
            while rate > 0 && !is_over.load(Relaxed) {
                due += Duration::from_secs(2).mul_f64(fastrand::f64()) / rate;
                thread::sleep(due.saturating_duration_since(Instant::now()));
                let sql = "UPDATE services SET weight = weight % 100 + 1 \
                           WHERE id = (SELECT min(id) FROM services)";
                send.send((due, disk.write(vec![sql.into()], None))).unwrap();
            }
        });
        runtime.block_on(async {
            let mut acks = Vec::new();
            while let Some((due, write)) = sent.recv().await {
                write.await.unwrap();
                acks.push(due.elapsed());
            }
            acks
        })
    })
}

fn run_large(disk: &Disk, statements: &[String]) {
    for sql in statements {
        thread::sleep(Duration::from_secs(1));
        let started = Instant::now();
        block_on(disk.write(vec![sql.as_str().into()], None)).unwrap();
        println!("  {:.2?} for {sql}", started.elapsed());
    }
}

/// In nanoseconds, by the threads' names.
fn cpu_by_thread() -> BTreeMap<String, u64> {
    let mut used = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task").expect("this needs Linux").flatten() {
        let read = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let time = read("schedstat").split(' ').next().and_then(|it| it.parse().ok());
        *used.entry(read("comm").trim().to_owned()).or_default() += time.unwrap_or(0_u64);
    }
    used
}
