//! What a token covers, as far as the history shows.

use super::{Holder, Model, Txn, View, seconds};
use crate::history::{Boundary, Id, Route};

impl Model {
    /// An answer that the token of `id` covers: its own if it changed nothing, or else its
    /// node's last before it. Only a plain insert need not cover what its node had applied.
    pub fn found_by(&self, id: Id) -> Option<&View> {
        if let Some(&(node, at)) = self.answers.get(&id) {
            return Some(&self.views[node][at]);
        }
        let txn = self.txn(id).filter(|txn| txn.attempts[0].route != Route::Statement)?;
        let before = self.view_before(txn.node, txn.sent);
        before.filter(|view| view.life.is_some() && view.life == txn.life)
    }

    /// The boundary of a live query that gave this token, if one did.
    pub fn boundary_of(&self, id: Id) -> Option<&Boundary> {
        Some(&self.boundaries[*self.steps.get(&id)?])
    }

    /// The newest transactions of each stream that the token of `id` covers.
    pub fn covered_by(&self, id: Id) -> impl Iterator<Item = &Txn> {
        let results = self.txn(id).and_then(|txn| txn.results.as_ref());
        let cells = results.and_then(|it| it.found).into_iter().flat_map(|(a, b)| [a, b]);
        let deleted = results.into_iter().flat_map(|it| it.deleted.iter().copied());
        let listed = self.found_by(id).into_iter().flat_map(View::listed);
        let added = self.boundary_of(id).into_iter().flat_map(|it| &it.added).map(|row| row.0);
        let all = [id].into_iter().chain(cells).chain(deleted).chain(listed).chain(added);
        all.filter_map(|id| self.txn(id))
    }

    /// Names something that the token of `id` covers, and the holder lacks.
    pub fn uncovered(&self, holder: &dyn Holder, id: Id) -> Option<String> {
        let txn = self.covered_by(id).find(|txn| !holder.holds(txn));
        let found = self.found_by(id).filter(|view| view.id == Some(id));
        let change =
            found.and_then(|view| view.schema().changes.get(holder.schema().changes.len()));
        let mut removed = self.boundary_of(id).into_iter().flat_map(|it| &it.removed);
        let kept = removed.find(|row| holder.once().contains(row));
        txn.map(|txn| self.describe(txn.id))
            .or(change.map(|id| format!("schema change {id}")))
            .or(kept.map(|row| format!("the delete of row {row}")))
    }

    /// Names the write, the answer or the boundary that gave a token.
    pub fn describe_source(&self, id: Id) -> String {
        if let Some(Boundary { node, at, .. }) = self.boundary_of(id) {
            return format!("{}'s boundary at {}", self.names[*node], seconds(*at));
        }
        match self.answers.get(&id) {
            Some(&(node, at)) => self.views[node][at].describe(self),
            None => self.describe(id),
        }
    }
}
