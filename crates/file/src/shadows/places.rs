//! Where an overlay keeps each block that has been written.
//!
//! A merge writes most of a file's pages. A hash table of them would miss the processor's cache at
//! each lookup, so neighbouring blocks share an entry.

use foldhash::HashMap;

const GROUP: u64 = 16;

/// Each place counts from one, and zero stands for none.
#[derive(Default)]
pub(crate) struct Places(HashMap<u32, [u32; GROUP as usize]>);

impl Places {
    pub fn get(&self, block: u64) -> Option<u32> {
        self.0.get(&((block / GROUP) as u32))?[(block % GROUP) as usize].checked_sub(1)
    }

    pub fn insert(&mut self, block: u64, place: u32) {
        self.0.entry((block / GROUP) as u32).or_default()[(block % GROUP) as usize] = place + 1;
    }

    pub fn blocks(&self) -> impl Iterator<Item = u64> {
        let all =
            self.0.iter().flat_map(|(group, places)| (u64::from(*group) * GROUP..).zip(places));
        all.filter(|(_, place)| **place > 0).map(|(block, _)| block)
    }
}
