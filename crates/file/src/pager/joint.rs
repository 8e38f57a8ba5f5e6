//! A value that several parts of one database use.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;

/// A mutex would wait at each use until the last page's copy had reached the cache.
pub struct Joint<T>(Rc<RefCell<T>>);

// SAFETY: every copy is private to one `Database` or to its connection, so all move between threads
// together.
unsafe impl<T: Send> Send for Joint<T> {}

impl<T> Clone for Joint<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Joint<T> {
    pub fn new(value: T) -> Self {
        Self(Rc::new(RefCell::new(value)))
    }

    pub fn lock(&self) -> RefMut<'_, T> {
        self.0.borrow_mut()
    }
}
