//! Makes a follower's table equal to its upstream's, by descending both [`Tree`]s where they differ.

use bytes::Bytes;
use foldhash::{HashMap, HashSet};

use super::tree::{LEVELS, Table, Tree};
use super::wire::{Answer, Ask, Malformed};
use crate::rows::{Effect, EffectWriter, Op};

/// The nodes in one question.
const ASKED: usize = 4096;
/// An answer has no more leaves once its rows are this long.
const ANSWER_BYTES: usize = 2 << 20;
/// If the leaves that differ have more rows, they are fetched whole. That bounds the follower's memory.
const MOST_COMPARED_ROWS: usize = 1 << 20;

/// A follower's table that nobody reads yet.
pub trait Draft: Table {
    fn write(&mut self, effects: Vec<u8>) -> Result<(), Self::Error>;
}

fn packed(hashes: &[u128]) -> Bytes {
    hashes.iter().flat_map(|it| it.to_le_bytes()).collect()
}

/// The upstream's side. `tree` must have been made from `table`.
pub fn answer<T: Table<Error: From<Malformed>>>(
    table: &mut T,
    tree: &Tree,
    ask: &Ask,
) -> Result<Answer, T::Error> {
    let check = |level: usize, nodes: &[u32]| {
        let fits = level < LEVELS
            && nodes.len() <= ASKED
            && nodes.is_sorted_by(|a, b| a < b)
            && nodes.last().is_none_or(|last| (*last as usize) < tree.hashes(level).len());
        fits.then_some(()).ok_or(Malformed)
    };
    let shape = table.shape().clone();
    match ask {
        Ask::Top => Ok(Answer::Hashes(vec![(0, packed(tree.hashes(LEVELS - 1)))])),
        Ask::Children { level: 0, nodes } => {
            check(0, nodes)?;
            let (mut hashes, mut buffer) = (vec![Vec::new(); nodes.len()], Vec::new());
            tree.read(table, nodes, |index, _, row| {
                hashes[index].push(shape.hash(row, &mut buffer).0);
                true
            })?;
            Ok(Answer::Hashes(hashes.iter().map(|it| (0, packed(it))).collect()))
        }
        Ask::Children { level, nodes } => {
            let level = usize::from(*level);
            check(level, nodes)?;
            let children = nodes.iter().map(|node| tree.children(level, *node));
            let hashes = children.map(|it| (it.start as u32, packed(&tree.hashes(level - 1)[it])));
            Ok(Answer::Hashes(hashes.collect()))
        }
        Ask::Rows(wanted) => {
            let nodes = Vec::from_iter(wanted.iter().map(|it| it.0));
            check(0, &nodes)?;
            let (mut writer, mut effects, mut leaves) = (EffectWriter::default(), Vec::new(), 0);
            tree.read(table, &nodes, |index, at, row| {
                if at == 0 && effects.len() >= ANSWER_BYTES {
                    return false;
                }
                let rows = &wanted[index].1;
                if rows.is_empty() || rows.binary_search(&at).is_ok() {
                    writer.write(shape.insert(row), &mut effects);
                }
                leaves = index as u32 + 1;
                true
            })?;
            Ok(Answer::Rows { leaves, effects: effects.into() })
        }
    }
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
    let mut wanted = Vec::new();
    for leaves in theirs.chunks(ASKED) {
        if kept.is_empty() {
            wanted.extend(leaves.iter().map(|leaf| (*leaf, Vec::new())));
            continue;
        }
        for (leaf, list) in leaves.iter().zip(children_of(0, leaves)?) {
            let is_new =
                |(_, hash): &(u32, u128)| kept.get_mut(hash).map(|it| *it = true).is_none();
            let rows = Vec::from_iter(numbered(&list).filter(is_new).map(|it| it.0 as u8));
            wanted.extend((!rows.is_empty()).then_some((*leaf, rows)));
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
    let mut wanted = &wanted[..];
    while !wanted.is_empty() {
        let asked = &wanted[..wanted.len().min(ASKED)];
        match ask(Ask::Rows(asked.to_vec()))? {
            Answer::Rows { leaves, effects } if (1..=asked.len()).contains(&(leaves as usize)) => {
                draft.write(effects.into())?;
                wanted = &wanted[leaves as usize..];
            }
            _ => return Err(Malformed.into()),
        }
    }
    Ok(())
}
