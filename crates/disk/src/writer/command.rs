//! All that other threads can have the writer do between two batches.
//!
//! Each line names a command, what it takes, what it answers and the function that carries it out. An error from
//! that function is a failure of the disk. An error within its answer concerns only the work that asked.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use meshrow_core::control::MigrationRows;
use meshrow_core::fleet_state::FleetState;
use meshrow_core::ids::{HlcTimestamp, MemberId, Micros};
use meshrow_core::replica::sequel::Sequel;
use meshrow_core::rows::{TableId, Value};
use meshrow_core::transfer::Manifest;
use meshrow_core::txn::Txn;
use meshrow_log::{Position, Reader};
use meshrow_model::ApiError;
use meshrow_schema::Catalog;
use meshrow_store::{
    Arrived, Companions, DirectInstall, Durability, Exposure, Keys, Lives, Local, Original,
    Publication, Workspace,
};
use rusqlite::Connection;

use super::Writer;
use crate::client::{migration, view};
use crate::integrity::audit::message::{Key, Subject};
use crate::integrity::audit::shown::Shown;
use crate::integrity::audit::{choice, compare, message};
use crate::integrity::scrub::{self, removals};
use crate::large::peer::{self, Prepared};
use crate::large::staged::{self, Patience};
use crate::large::{Ready, Staged, Unlogged, early, indexes, originals};
use crate::snapshot::{adopt, compact, head_start, install, moment};
use crate::stranded::replay::released;
use crate::term::leader;
use crate::{Error, run};

/// A command, before it has somewhere to send its answer.
pub trait Ask {
    type Answer;

    fn answered_to(self, reply: mpsc::Sender<Self::Answer>) -> Command;

    /// For one whose answer nobody awaits.
    fn unanswered(self) -> Command
    where
        Self: Sized,
    {
        self.answered_to(mpsc::channel().0)
    }
}

macro_rules! commands {
    ($($(#[$doc:meta])* $name:ident $(($($part:ident: $kind:ty),+))? -> $answer:ty = $function:path;)*) => {
        pub enum Command {
            $($name(Box<$name>, mpsc::Sender<$answer>),)*
        }

        impl Command {
            pub fn run(self, writer: &mut Writer) -> Result<(), Error> {
                match self {
                    $(Self::$name(command, reply) => {
                        let $name $(($($part),+))? = *command;
                        _ = reply.send($function(writer $($(, $part)+)?)?);
                    })*
                }
                Ok(())
            }
        }

        $(
            $(#[$doc])*
            pub struct $name $(($(pub $kind),+))?;

            impl Ask for $name {
                type Answer = $answer;

                fn answered_to(self, reply: mpsc::Sender<$answer>) -> Command {
                    Command::$name(Box::new(self), reply)
                }
            }
        )*
    };
}

type Outcome<T> = Result<T, Error>;

commands! {
    // These only read.
    Look -> Glance = look;
    Freeze -> Connection = install::freeze;
    TakeStill -> (meshrow_store::Result<Exposure>, FleetState, Position) = moment::take_still;
    OpenView(workspace: Workspace) -> meshrow_store::Result<Option<view::Opened>> = view::show;
    ShowToLeader(workspace: Box<Workspace>) -> meshrow_store::Result<Option<Box<Workspace>>> = leader::show;
    ReadLives(keys: Keys) -> meshrow_store::Result<Lives> = leader::lives;
    WatchFiles -> (Reader, Companions) = removals::files;
    WeighChange(change: Vec<u8>) -> bool = early::is_heavy;
    ReadOriginals(keys: Vec<(TableId, Vec<Value>)>) -> meshrow_store::Result<Vec<Original>> = originals::read;
    ShowRows(subject: Subject, keys: Vec<Key>, with_rows: bool) -> Option<Vec<Shown>> = message::show_rows;
    ShowWholeRow(subject: Subject, key: Key) -> Option<Vec<Shown>> = message::show_whole_row;
    ShowBeside(subject: Subject, keys: Vec<Key>, answers: Vec<Vec<Shown>>) -> Option<compare::Heard> = compare::beside;
    FindOldReplays(writes: Vec<HlcTimestamp>) -> HashSet<HlcTimestamp> = released::find_by_keys;
    StampMigration(local: Local) -> Result<MigrationRows, ApiError> = migration::stamp;

    // These change rows that the log does not have, so each spoils the shadows that are being made.
    AdoptSnapshot(pages: DirectInstall, donor: FleetState, recent: Vec<Txn>) -> Outcome<()> = adopt::take_pages;
    MergeSnapshot(ready: Ready, image: Manifest, sequel: Sequel, recent: Vec<Txn>) -> Outcome<()> = install::go_live;
    ReplaceBySnapshot(ready: Ready, recent: Vec<Txn>) -> Outcome<()> = install::replace;
    ReplaceRows(subject: Subject, rows: Vec<(Key, Shown)>, displaced: PathBuf) -> Outcome<u64> = choice::take;
    ReplaySetAside -> () = run::replay_set_aside;

    // These move pages, and leave the rows as they are.
    ShowIndexes(ready: Ready, began: Unlogged) -> Outcome<bool> = indexes::show;
    ShowCompacted(ready: Ready, began: Unlogged) -> Outcome<()> = compact::take_over;

    // These prepare for one of those, or for a large transaction's batch.
    BeginAdoption -> Option<DirectInstall> = adopt::begin_install;
    BeginEarlyPublication(file: Arrived) -> Option<Publication> = head_start::begin;
    BeginPublication(staged: Staged, how: Durability, patience: Patience) -> Outcome<(Option<Publication>, Staged)> = staged::begin;
    TakePrepared(prepared: Option<Prepared>) -> () = peer::take_prepared;
    EndIndexBuild(names: String, took: Duration, outcome: Outcome<bool>) -> () = indexes::end_build;

    // These steer pruning.
    AllowPruning(may: bool) -> () = allow_pruning;
    LimitPruning -> Arc<Micros> = originals::limit_pruning;
    LiftPruningLimit(limit: Arc<Micros>) -> () = originals::lift_limit;

    // These tend the files.
    /// Only waits for the publisher, as the writer does before every command.
    Drain -> () = Writer::drain;
    Settle -> () = settle;
    CutWal(waited: Duration) -> bool = compact::cut;
    GiveBackRoom(waited: Duration) -> bool = compact::give_back_room;
    NoteChecked -> () = scrub::note_checked;
    ShowFile -> () = run::show_file;
    HideFile -> () = run::hide_file;

    // These end something.
    RefuseWaitingWrites -> () = refuse_waiting_writes;
    /// Under this id, or else a new one.
    GoOnAs(member: Option<MemberId>) -> () = run::go_on_as;
    FailWithoutLog(error: Error) -> () = removals::fail_without_log;
}

/// What the node holds between two batches.
pub struct Glance {
    pub fleet_state: FleetState,
    pub catalog: Arc<Catalog>,
    pub log: Reader,
    /// Where the log ends, and how much of it the tables have.
    pub end: Position,
    pub applied: Position,
    pub pruned: Micros,
    pub unlogged: Unlogged,
}

fn look(Writer { replica, shared, .. }: &mut Writer) -> Result<Glance, Error> {
    Ok(Glance {
        fleet_state: replica.fleet_state.clone(),
        catalog: replica.db.catalog().clone(),
        log: replica.log.reader().clone(),
        end: replica.log.end(),
        applied: replica.applied(),
        pruned: replica.db.pruned(),
        unlogged: Unlogged::so_far(shared),
    })
}

fn settle(writer: &mut Writer) -> Result<(), Error> {
    writer.replica.settle()
}

fn allow_pruning(writer: &mut Writer, may: bool) -> Result<(), Error> {
    writer.may_prune = may;
    Ok(())
}

fn refuse_waiting_writes(writer: &mut Writer) -> Result<(), Error> {
    let mut queue = writer.shared.queue.lock();
    let refusal = queue.refusal();
    queue.refuse_all(&refusal);
    Ok(())
}
