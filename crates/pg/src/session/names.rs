//! A session's statements or portals, by name.

use std::collections::HashMap;

/// The unnamed one is called "". Most requests use it, so it is found without a hash. Comparing two
/// empty strings is slow as well: their addresses are not mapped, which costs AVX-512 a microcode assist.
pub(super) struct Names<T> {
    unnamed: Option<T>,
    named: HashMap<String, T>,
}

impl<T> Default for Names<T> {
    fn default() -> Self {
        Self { unnamed: None, named: HashMap::new() }
    }
}

impl<T> Names<T> {
    pub fn len(&self) -> usize {
        self.named.len() + usize::from(self.unnamed.is_some())
    }

    pub fn get_mut(&mut self, name: &str) -> Option<&mut T> {
        if name.is_empty() { self.unnamed.as_mut() } else { self.named.get_mut(name) }
    }

    pub fn insert(&mut self, name: String, item: T) {
        if name.is_empty() {
            self.unnamed = Some(item);
        } else {
            self.named.insert(name, item);
        }
    }

    pub fn remove(&mut self, name: &str) -> Option<T> {
        if name.is_empty() { self.unnamed.take() } else { self.named.remove(name) }
    }

    pub fn retain(&mut self, keeps: impl Fn(&T) -> bool) {
        self.unnamed.take_if(|it| !keeps(it));
        self.named.retain(|_, it| keeps(it));
    }

    pub fn clear(&mut self) {
        self.unnamed = None;
        self.named.clear();
    }
}
