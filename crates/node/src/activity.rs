//! The queries, streams and sessions that a node is serving, so that they can be listed and cancelled.
//!
//! Each access token sees its own. An admin sees all, but others' SQL only if it may read every table.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::SystemTime;

use meshrow_api::{Activity, ActivityKind, ActivityState};
use parking_lot::Mutex;

use crate::{Caller, Role, record};

pub(crate) const CANCELLED: &str = "canceling statement due to user request";
const SQL_BYTES: usize = 1024;
const WITHHELD: &str = "<insufficient privilege>";

/// Clones share it.
#[derive(Clone, Default)]
pub struct Activities(Arc<Shared>);

#[derive(Default)]
struct Shared {
    ids: AtomicU32,
    entries: Mutex<BTreeMap<i32, Arc<Entry>>>,
}

struct Entry {
    shown: Mutex<Activity>,
    cancel: Box<dyn Fn() + Send + Sync>,
}

/// It is listed until this is dropped.
pub struct Listed {
    id: i32,
    entry: Arc<Entry>,
    all: Activities,
}

/// Whom an activity serves.
pub struct Visitor<'a> {
    pub caller: &'a Caller,
    pub address: Option<SocketAddr>,
}

fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

fn may_see(caller: &Caller, activity: &Activity) -> bool {
    caller.role() == Role::Admin || caller.name() == activity.client
}

impl Activities {
    /// A positive number that none has now.
    pub fn new_id(&self) -> i32 {
        loop {
            let id = (self.0.ids.fetch_add(1, Relaxed) % i32::MAX as u32) as i32 + 1;
            if !self.0.entries.lock().contains_key(&id) {
                return id;
            }
        }
    }

    /// `cancel` may be called on any thread, and more than once.
    pub fn add(
        &self,
        (id, kind): (i32, ActivityKind),
        Visitor { caller, address }: Visitor,
        cancel: impl Fn() + Send + Sync + 'static,
    ) -> Listed {
        let (client, began, state) = (caller.name().to_owned(), now(), ActivityState::Idle);
        let (application, sql) = Default::default();
        let shown = Activity {
            id,
            kind,
            state,
            client,
            address,
            application,
            sql,
            began,
            sql_began: began,
        };
        let entry = Arc::new(Entry { shown: shown.into(), cancel: Box::new(cancel) });
        self.0.entries.lock().insert(id, entry.clone());
        Listed { id, entry, all: self.clone() }
    }

    /// Those that the caller may see, oldest first.
    pub fn list(&self, caller: &Caller) -> Vec<Activity> {
        let entries = Vec::from_iter(self.0.entries.lock().values().cloned());
        let all = entries.iter().map(|it| it.shown.lock().clone());
        let mut all = Vec::from_iter(all.filter(|it| may_see(caller, it)));
        for other in all.iter_mut().filter(|it| !caller.reads_all() && it.client != caller.name()) {
            other.sql = WITHHELD.into();
        }
        all.sort_by_key(|it| it.began);
        all
    }

    /// Says whether the caller has such an activity to cancel.
    pub fn cancel(&self, caller: &Caller, id: i32) -> bool {
        let entry = self.0.entries.lock().get(&id).cloned();
        let Some(entry) = entry.filter(|it| may_see(caller, &it.shown.lock())) else {
            return false;
        };
        let subject = format!("{id} of {:?}", entry.shown.lock().client);
        record::asked(caller, "cancellation", Some(&subject));
        (entry.cancel)();
        true
    }
}

impl Listed {
    /// It now runs this.
    pub fn run(&self, sql: &str) {
        let shown = &mut *self.entry.shown.lock();
        shown.sql.clear();
        shown.sql.push_str(&sql[..sql.floor_char_boundary(SQL_BYTES)]);
        (shown.state, shown.sql_began) = (ActivityState::Active, now());
    }

    pub fn set_state(&self, state: ActivityState) {
        self.entry.shown.lock().state = state;
    }

    pub fn set_application(&self, name: String) {
        self.entry.shown.lock().application = name;
    }
}

impl Drop for Listed {
    fn drop(&mut self) {
        self.all.0.entries.lock().remove(&self.id);
    }
}
