//! The upstream's side of a comparison.

use std::sync::{Arc, RwLock};

use bytes::Bytes;
use foldhash::HashMap;

use super::tree::{LEVELS, Table, Tree};
use super::wire::{Answer, Ask, Malformed};
use crate::rows::{EffectWriter, TableId, put_alone};

/// The nodes or rows in one question.
pub(super) const ASKED: usize = 4096;
/// An answer takes no more rows once it is this long.
const ANSWER_BYTES: usize = 2 << 20;
/// About what a remembered part costs besides its bytes.
const PART_OVERHEAD: usize = 80;

/// One of a leaf's rows, or the hashes of them all.
type Part = (TableId, u32, Option<u8>);

/// Answers questions about one moment. Followers that return together lack much the same rows, so it
/// remembers what it has read for them, within a limit.
pub struct Answers(RwLock<(Kept, usize)>);

type Kept = HashMap<Part, Arc<[u8]>>;

fn packed(hashes: &[u128]) -> Bytes {
    Bytes::from_iter(hashes.iter().flat_map(|it| it.to_le_bytes()))
}

impl Answers {
    pub fn new(most_bytes: usize) -> Self {
        Self(RwLock::new((HashMap::default(), most_bytes)))
    }

    /// `tree` must have been made from `table`.
    pub fn answer<T: Table<Error: From<Malformed>>>(
        &self,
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
        let (shape, mut effects, mut count) = (table.shape().clone(), Vec::new(), 0);
        match ask {
            Ask::Top => return Ok(Answer::Hashes(vec![(0, packed(tree.hashes(LEVELS - 1)))])),
            Ask::Children { level: 0, nodes } => {
                check(0, nodes)?;
                let mut buffer = Vec::new();
                let hashes = nodes.iter().map(|&leaf| {
                    let hashes = self.recall((shape.table, leaf, None), |out| {
                        tree.read(table, &[leaf], |_, _, row| {
                            out.extend(shape.hash(row, &mut buffer).0.to_le_bytes());
                            true
                        })
                    });
                    hashes.map(|it| (0, Bytes::from_owner(it)))
                });
                return hashes.collect::<Result<_, _>>().map(Answer::Hashes);
            }
            Ask::Children { level, nodes } => {
                let level = usize::from(*level);
                check(level, nodes)?;
                let children = nodes.iter().map(|node| tree.children(level, *node));
                let hashes =
                    children.map(|it| (it.start as u32, packed(&tree.hashes(level - 1)[it])));
                return Ok(Answer::Hashes(hashes.collect()));
            }
            Ask::Leaves(leaves) => {
                check(0, leaves)?;
                let mut writer = EffectWriter::default();
                tree.read(table, leaves, |index, at, row| {
                    let has_room = at > 0 || effects.len() < ANSWER_BYTES;
                    if has_room {
                        writer.write(shape.insert(row), &mut effects);
                        count = index as u32 + 1;
                    }
                    has_room
                })?;
            }
            Ask::Rows(rows) => {
                for &(leaf, wanted) in rows.iter().take(ASKED) {
                    check(0, &[leaf])?;
                    effects.extend_from_slice(&self.recall(
                        (shape.table, leaf, Some(wanted)),
                        |out| {
                            tree.read(table, &[leaf], |_, at, row| {
                                (at == wanted).then(|| put_alone(out, &shape.insert(row))).is_none()
                            })
                        },
                    )?);
                    count += 1;
                    if effects.len() >= ANSWER_BYTES {
                        break;
                    }
                }
            }
        }
        Ok(Answer::Rows { count, effects: effects.into() })
    }

    fn recall<E>(
        &self,
        part: Part,
        read: impl FnOnce(&mut Vec<u8>) -> Result<(), E>,
    ) -> Result<Arc<[u8]>, E> {
        if let Some(known) = self.0.read().expect("nothing panics under this lock").0.get(&part) {
            return Ok(known.clone());
        }
        let mut bytes = Vec::new();
        let bytes = read(&mut bytes).map(|()| Arc::<[u8]>::from(bytes))?;
        let (parts, room) = &mut *self.0.write().expect("nothing panics under this lock");
        if let Some(left) = room.checked_sub(PART_OVERHEAD + bytes.len()) {
            *room = left;
            parts.insert(part, bytes.clone());
        }
        Ok(bytes)
    }
}
