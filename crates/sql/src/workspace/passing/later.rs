//! Moves a slow write to a later view.
//!
//! That view also holds peers' transactions. The slow write must see each of those whole or not at
//! all, so once it does any row again, it must do all that they have changed too.

use std::sync::Arc;

use meshrow_core::rows::EffectReader;
use xxhash_rust::xxh3::xxh3_64;

use super::access::Columns;
use super::judge::Scope;
use super::{Keys, MAX_TO_REDO};
use crate::{Commit, Error, Follower, Result, Workspace};

/// The commits since a slow write's first view.
pub(super) struct News {
    follower: Follower,
    /// Those that it has yet to deal with.
    commits: Vec<Arc<Commit>>,
    /// Rows whose changes the last view may have missed.
    unsure: Keys,
}

impl News {
    /// `follower` must be older than the first view.
    pub fn new(follower: Follower) -> Self {
        Self { follower, commits: Vec::new(), unsure: Keys::new() }
    }

    /// Opens a view, and adds to `keys` all rows that the slow write could treat otherwise there. It
    /// fails with [`Error::Blocked`] if doing rows again would not be enough.
    pub fn open(
        &mut self,
        open: &dyn Fn() -> Result<Workspace>,
        scope: &Scope,
        keys: &mut Keys,
    ) -> Result<Workspace> {
        keys.append(&mut self.unsure);
        keys.append(&mut self.take(scope)?);
        let workspace = open()?;
        self.unsure = self.take(scope)?;
        keys.extend(self.unsure.clone());
        Ok(workspace)
    }

    fn take(&mut self, Scope { plan, own }: &Scope) -> Result<Keys> {
        let commits = &mut self.commits;
        commits.extend(self.follower.between_commits(|| Ok::<_, Error>(()))?);
        if commits.iter().any(|commit| commit.anything) {
            return Err(Error::Blocked);
        }
        let (mut keys, mut key) = (Keys::new(), Vec::new());
        for rows in commits.iter().flat_map(|commit| &commit.effects) {
            let mut effects = EffectReader::new(rows);
            while let Some(effect) = effects.read()? {
                let Some(table) = plan.get(&effect.table) else { continue };
                let changed = Columns::changed_by(effect);
                table.layout.encode_key(&effect.key, &mut key);
                let is_own = || own.has(&xxh3_64(&key));
                if changed.meets(table.scanned)
                    || changed.meets(table.read_by_key) && is_own()
                    || keys.len() > 2 * MAX_TO_REDO
                {
                    return Err(Error::Blocked);
                }
                if changed.meets(table.read_by_row) {
                    keys.insert(key.clone(), (effect.table, effect.key.clone()));
                }
            }
        }
        commits.clear();
        Ok(keys)
    }
}
