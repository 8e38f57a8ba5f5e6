//! A set of one transaction's fragments.

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FragmentSet(Vec<u64>);

impl FragmentSet {
    /// Those of the first `count` fragments for which `has` is true.
    pub fn of(count: u32, has: impl Fn(u32) -> bool) -> Self {
        let mut set = Self(vec![0; count.div_ceil(64) as usize]);
        (0..count).filter(|index| has(*index)).for_each(|index| set.put(index, true));
        set
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(|word| word.to_le_bytes()).collect()
    }

    /// Keeps those that a peer lists in `bytes`.
    pub fn among(&self, bytes: &[u8]) -> Self {
        self.and(&Self(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()))
    }

    pub fn put(&mut self, index: u32, is_in: bool) {
        if let Some(word) = self.0.get_mut(index as usize / 64) {
            *word = *word & !(1 << (index % 64)) | u64::from(is_in) << (index % 64);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|word| *word == 0)
    }

    pub fn and(&self, other: &Self) -> Self {
        self.combine(other, |ours, theirs| ours & theirs)
    }

    pub fn without(&self, other: &Self) -> Self {
        self.combine(other, |ours, theirs| ours & !theirs)
    }

    fn combine(&self, other: &Self, join: impl Fn(u64, u64) -> u64) -> Self {
        let theirs = other.0.iter().copied().chain(std::iter::repeat(0));
        Self(self.0.iter().zip(theirs).map(|(ours, theirs)| join(*ours, theirs)).collect())
    }

    /// All of them, from a random place on and round again.
    pub fn iter_from_any(&self, rng: &mut fastrand::Rng) -> impl Iterator<Item = u32> + use<'_> {
        let (first, turn) = (rng.usize(..self.0.len().max(1)), rng.u32(..64));
        (first..self.0.len()).chain(0..first).filter(|at| self.0[*at] != 0).flat_map(move |at| {
            let bits = (turn..64).chain(0..turn).filter(move |bit| self.0[at] >> bit & 1 == 1);
            bits.map(move |bit| at as u32 * 64 + bit)
        })
    }
}
