//! Delays a joiners' image until admissions have paused. Nodes that start together are admitted by
//! several decrees, and an image that followed the first at once would serve only its own.

use crate::ids::{MILLI, Micros, SECOND};

const PAUSE: Micros = 400 * MILLI;
/// A steady flow of admissions delays no image for longer.
const LONGEST: Micros = 3 * SECOND;

#[derive(Default)]
pub struct Gathering {
    began: Micros,
    /// The latest admission's decree, and when this node first saw that.
    latest: Option<(u64, Micros)>,
}

impl Gathering {
    /// Call it whenever an admitted joiner asks, and there is no image for it.
    pub fn is_over(&mut self, now: Micros, last_admission: u64) -> bool {
        // If nobody has asked since the last one could end, this is another.
        self.latest.take_if(|(_, at)| now >= *at + LONGEST);
        if self.latest.is_none() {
            self.began = now;
        }
        self.latest.take_if(|(decree, _)| *decree != last_admission);
        let (_, at) = *self.latest.get_or_insert((last_admission, now));
        let is_over = now >= (at + PAUSE).min(self.began + LONGEST);
        self.latest.take_if(|_| is_over).is_some()
    }
}
