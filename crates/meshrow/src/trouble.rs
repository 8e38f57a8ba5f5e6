//! Tells the user of a failure that is being tried again, without repeating itself.

use std::time::{Duration, Instant};

use crate::terminal::remark;

/// A failure that passes sooner, as in a change of leader, is not worth a line.
const LASTING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Trouble {
    since: Option<Instant>,
    told: String,
}

impl Trouble {
    pub fn tell(&mut self, words: String) {
        if words != self.told {
            remark(&words);
            self.told = words;
        }
    }

    pub fn if_lasting(&mut self, words: String) {
        if self.since.get_or_insert_with(Instant::now).elapsed() >= LASTING {
            self.tell(words);
        }
    }

    /// Call it once a try has worked.
    pub fn clear(&mut self) {
        *self = Self::default();
    }
}
