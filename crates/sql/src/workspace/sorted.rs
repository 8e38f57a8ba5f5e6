//! Puts each statement's effects in the order of their keys, in which every node merges them quickest.
//!
//! SQL promises no order within a statement. Statements keep theirs, unless the caller lets their inserts
//! [mingle](Statements::Mingled). Effects on one key always keep their order.

use std::path::Path;
use std::sync::Arc;

use meshrow_core::rows::{Effect, EffectReader, EffectWriter, Op, put_alone};
use meshrow_core::threshold::{self, Threshold};
use meshrow_pages::{Sorter, Sorting};

use crate::rows::layout::Layout;
use crate::{Local, Result, Spool, file};

/// Fewer effects gain little.
const LEAST_EFFECTS: Threshold<u64> = threshold::Path::Sorting.at(4096, 2);
/// Longer ones have pages of their own, and would take the sorter's memory.
const MOST_EFFECT_BYTES: usize = 64 << 10;
const MEMORY_BYTES: usize = 16 << 20;

/// Whether it must stay known which statement made which effect.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Statements {
    Apart,
    /// Inserts into one table that follow each other count as one statement, so [`Local::ends`] is left empty.
    Mingled,
}

/// The effects of a workspace must not yet say what their node knew. Says `true` only if no two have one key.
pub(super) fn sort(
    local: &mut Local,
    statements: Statements,
    layouts: &[Arc<Layout>],
    most_bytes: usize,
    dir: &Path,
) -> Result<bool> {
    let are_distinct = sort_groups(local, statements, layouts, most_bytes, dir)?;
    if statements == Statements::Mingled {
        local.ends.clear();
    }
    Ok(are_distinct)
}

fn sort_groups(
    local: &mut Local,
    statements: Statements,
    layouts: &[Arc<Layout>],
    most_bytes: usize,
    dir: &Path,
) -> Result<bool> {
    if local.row_count < LEAST_EFFECTS.get() {
        return Ok(false);
    }
    let mut keys_ascend = true;
    let (mut last, mut is_sorted, mut longest) = ((0, Vec::new()), true, 0);
    for_each(local, statements, layouts, |group, key, _, len| {
        keys_ascend &= *last.1 < *key;
        is_sorted &= keys_ascend || (last.0, &last.1[..]) <= (group, key);
        (last.0, longest) = (group, len.max(longest));
        key.clone_into(&mut last.1);
        Ok(())
    })?;
    if is_sorted || longest > MOST_EFFECT_BYTES {
        return Ok(keys_ascend);
    }
    let sorting = Sorting { memory: file::run_bytes(MEMORY_BYTES, dir), dir: dir.into() };
    let (mut sorter, mut pair) = (Sorter::new(sorting), Vec::new());
    for_each(local, statements, layouts, |group, key, effect, _| {
        pair.clear();
        pair.extend(group.to_be_bytes());
        pair.extend_from_slice(key);
        let split = pair.len();
        put_alone(&mut pair, effect);
        Ok(sorter.push(&pair[..split], &pair[split..])?)
    })?;
    let (mut sorted, mut out) = (sorter.finish()?, Spool::new(dir));
    let mut writer = EffectWriter::default();
    while let Some((_, alone)) = sorted.next()? {
        if let Some((effect, _)) = EffectReader::new(alone).read_with_body()? {
            out.add_effect(&mut writer, effect)?;
        }
        // A value that repeats its neighbour's takes one byte, so another order can be far longer.
        if out.len() > most_bytes {
            return Ok(false);
        }
    }
    local.rows = out.finish()?;
    Ok(false)
}

/// Gives each effect with the number of its group, its encoded key and its length.
fn for_each(
    local: &Local,
    statements: Statements,
    layouts: &[Arc<Layout>],
    mut visit: impl FnMut(u32, &[u8], &Effect, usize) -> Result<()>,
) -> Result<()> {
    let (mut effects, mut key) = (EffectReader::new(&local.rows), Vec::new());
    let (mut group, mut count, mut last) = (0, 0, None);
    let mut layout: Option<&Arc<Layout>> = None;
    for end in &local.ends {
        let first = count;
        while count < *end
            && let Some((effect, body)) = effects.read_with_body()?
        {
            let may_mingle = effect.op == Op::Insert && statements == Statements::Mingled;
            let inserts_into = may_mingle.then_some(effect.table);
            group += u32::from(count == first && (inserts_into.is_none() || inserts_into != last));
            (count, last) = (count + 1, inserts_into);
            let is_its = |it: &&Arc<Layout>| it.id == effect.table;
            layout = layout.filter(is_its).or_else(|| layouts.iter().find(is_its));
            layout.expect("it was captured").encode_key(&effect.key, &mut key);
            visit(group, &key, effect, body.len())?;
        }
    }
    assert_eq!(count, local.row_count, "every effect is some statement's");
    Ok(())
}
