//! A map that is read far more often than its keys change.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::ops::{Deref, RangeInclusive};

use foldhash::fast::FixedState;
use indexmap::IndexMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// It iterates and encodes in the order of its keys, as a `BTreeMap` does. But a lookup takes the
/// same time at any size, and a new or removed key takes time in proportion to the size.
#[derive(Clone, Debug)]
pub struct SortedMap<K, V>(IndexMap<K, V, FixedState>);

impl<K: Hash + Ord, V> SortedMap<K, V> {
    pub fn insert(&mut self, key: K, value: V) {
        self.0.insert_sorted(key, value);
    }

    pub fn get_or_insert_with(&mut self, key: K, value: impl FnOnce() -> V) -> &mut V {
        let index = self.0.get_index_of(&key);
        let index = index.unwrap_or_else(|| self.0.insert_sorted(key, value()).0);
        &mut self.0[index]
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.0.get_mut(key)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.0.values_mut()
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.0.shift_remove(key)
    }

    pub fn retain(&mut self, keep: impl FnMut(&K, &mut V) -> bool) {
        self.0.retain(keep);
    }

    pub fn range(&self, keys: RangeInclusive<K>) -> impl Iterator<Item = (&K, &V)> + use<'_, K, V> {
        let first = self.0.partition_point(|key, _| key < keys.start());
        self.0[first..].iter().take_while(move |(key, _)| keys.contains(key))
    }
}

/// Only reading passes through, so nothing can upset the order.
impl<K, V> Deref for SortedMap<K, V> {
    type Target = IndexMap<K, V, FixedState>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<'a, K, V> IntoIterator for &'a SortedMap<K, V> {
    type Item = (&'a K, &'a V);
    type IntoIter = indexmap::map::Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.iter()
    }
}

impl<K: Hash + Ord, V> FromIterator<(K, V)> for SortedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut map = IndexMap::from_iter(entries);
        map.sort_unstable_keys();
        Self(map)
    }
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self(IndexMap::default())
    }
}

impl<K: Eq, V: PartialEq> PartialEq for SortedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_slice() == other.0.as_slice()
    }
}

impl<K: Eq, V: Eq> Eq for SortedMap<K, V> {}

impl<K: Serialize, V: Serialize> Serialize for SortedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(&self.0)
    }
}

impl<'de, K: Deserialize<'de> + Hash + Ord, V: Deserialize<'de>> Deserialize<'de>
    for SortedMap<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        BTreeMap::deserialize(deserializer).map(Self::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_reads_and_encodes_as_a_btree_map_does() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut map, mut model) = (SortedMap::default(), BTreeMap::new());
        for value in 0..2000_u32 {
            let key = rng.u8(..100);
            match rng.u8(..20) {
                0 => {
                    map.retain(|it, _| it % 7 != key % 7);
                    model.retain(|it, _| it % 7 != key % 7);
                }
                1..6 => assert_eq!(map.remove(&key), model.remove(&key)),
                6..12 => {
                    assert_eq!(
                        map.get_or_insert_with(key, || value),
                        model.entry(key).or_insert(value)
                    );
                }
                _ => {
                    map.insert(key, value);
                    model.insert(key, value);
                }
            }
            assert!(map.range(key..=key + 9).eq(model.range(key..=key + 9)));
            let encoded = postcard::to_stdvec(&model).unwrap();
            assert_eq!(postcard::to_stdvec(&map).unwrap(), encoded);
            assert_eq!(postcard::from_bytes::<SortedMap<_, _>>(&encoded).unwrap(), map);
        }
    }
}
