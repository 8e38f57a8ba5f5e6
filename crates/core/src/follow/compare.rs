//! Makes a follower's table equal to its upstream's, by descending both [`Tree`]s where they differ.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use super::answers::ASKED;
use super::tree::{LEVELS, Table, Tree};
use super::wire::{Answer, Ask, Malformed};
use crate::rows::{Effect, EffectWriter, Op};

/// If the leaves that differ have more rows, they are fetched whole. That bounds the follower's memory.
const MOST_COMPARED_ROWS: usize = 1 << 20;

/// A follower's table that nobody reads yet.
pub trait Draft: Table {
    fn write(&mut self, effects: Vec<u8>) -> Result<(), Self::Error>;
}

fn numbered((first, hashes): &(u32, Bytes)) -> impl Iterator<Item = (u32, u128)> {
    let hashes = hashes.as_chunks().0.iter().map(|it| u128::from_le_bytes(*it));
    (0..).map(|at| first.wrapping_add(at)).zip(hashes)
}

/// The follower's side. `tree` is that of `draft`, and `top` is the answer to [`Ask::Top`]. After an
/// error the draft is neither table, but it is as good a start for another comparison.
pub fn compare<D: Draft<Error: From<Malformed>>>(
    draft: &mut D,
    tree: &Tree,
    top: Answer,
    mut ask: impl FnMut(Ask) -> Result<Answer, D::Error>,
) -> Result<(), D::Error> {
    let Answer::Hashes(top) = top else { return Err(Malformed.into()) };
    let mut children_of = |level: usize, nodes: &[u32]| -> Result<_, D::Error> {
        match ask(Ask::Children { level: level as u8, nodes: nodes.to_vec() })? {
            Answer::Hashes(lists) if lists.len() == nodes.len() => Ok(lists),
            _ => Err(Malformed.into()),
        }
    };
    // Each side's nodes that the other lacks.
    let mut own = Vec::from_iter(0..tree.hashes(LEVELS - 1).len() as u32);
    let (mut theirs, mut listed) = (Vec::new(), top);
    for level in (0..LEVELS).rev() {
        let hash = |node: &u32| tree.hashes(level)[*node as usize];
        let mut unmatched = HashSet::from_iter(own.iter().map(hash));
        let all = listed.iter().flat_map(numbered);
        theirs = all.filter(|(_, hash)| !unmatched.remove(hash)).map(|it| it.0).collect();
        own.retain(|node| unmatched.contains(&hash(node)));
        if level > 0 {
            own = own.iter().flat_map(|it| tree.children(level, *it)).map(|it| it as u32).collect();
            listed.clear();
            for nodes in theirs.chunks(ASKED) {
                listed.extend(children_of(level, nodes)?);
            }
        }
    }

    // The rows of those leaves, and whether the upstream has each.
    let (shape, mut buffer, mut kept) = (draft.shape().clone(), Vec::new(), HashMap::default());
    if own.iter().map(|it| tree.children(0, *it).len()).sum::<usize>() <= MOST_COMPARED_ROWS {
        tree.read(draft, &own, |_, _, row| {
            kept.insert(shape.hash(row, &mut buffer).0, false);
            true
        })?;
    }
    let (has_rows, mut rows) = (!kept.is_empty(), Vec::new());
    for leaves in theirs.chunks(ASKED).filter(|_| has_rows) {
        for (leaf, list) in leaves.iter().zip(children_of(0, leaves)?) {
            let is_new =
                |(_, hash): &(u32, u128)| kept.get_mut(hash).map(|it| *it = true).is_none();
            rows.extend(numbered(&list).filter(is_new).map(|it| (*leaf, it.0 as u8)));
        }
    }

    // Deletes come first, since a changed row is among both.
    for leaves in own.chunks(ASKED) {
        let (mut writer, mut effects) = (EffectWriter::default(), Vec::new());
        tree.read(draft, leaves, |_, _, row| {
            if kept.get(&shape.hash(row, &mut buffer).0) != Some(&true) {
                let delete = Effect::new(shape.table, Op::Delete, shape.key(row), Vec::new());
                writer.write(delete, &mut effects);
            }
            true
        })?;
        if !effects.is_empty() {
            draft.write(effects)?;
        }
    }
    match has_rows {
        true => fetch(draft, &rows, |rows| ask(Ask::Rows(rows))),
        false => fetch(draft, &theirs, |leaves| ask(Ask::Leaves(leaves))),
    }
}

fn fetch<D: Draft<Error: From<Malformed>>, T: Clone>(
    draft: &mut D,
    mut wanted: &[T],
    mut ask: impl FnMut(Vec<T>) -> Result<Answer, D::Error>,
) -> Result<(), D::Error> {
    while !wanted.is_empty() {
        let asked = &wanted[..wanted.len().min(ASKED)];
        match ask(asked.to_vec())? {
            Answer::Rows { count, effects } if (1..=asked.len()).contains(&(count as usize)) => {
                draft.write(effects.into())?;
                wanted = &wanted[count as usize..];
            }
            _ => return Err(Malformed.into()),
        }
    }
    Ok(())
}
