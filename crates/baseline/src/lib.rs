//! The round trip of a path when nothing queues on it. Whatever judges a link as full measures from it.
//!
//! That is the least recent round trip, until the route becomes longer. Senders would take the extra for
//! a queue, and slow down for as long as they remember the old route. But a queue grows while it is given
//! too much, drops packets once it is full, and shrinks when its senders give way. So a long extra that
//! stays level and loses nothing belongs to the route.
//!
//! All times are in microseconds.

/// Senders bear a shorter extra at the cost of their spare copies, so it is left to be forgotten.
const DETOUR: u64 = 200_000;
/// An extra is level if the least round trips of two spans in a row differ by no more than this.
const LEVEL: u64 = 15_000;
/// Each of those spans has at least this length, and this many round trips.
const SPAN: (u64, u32) = (1_000_000, 8);

#[derive(Clone, Debug)]
pub struct Baseline {
    /// A round trip is remembered for one or two of these.
    life: u64,
    /// When this life ends, its least round trip, and that of the last one that had any.
    least: Option<(u64, u64, u64)>,
    /// The round trip of a longer route, while the shorter one is still remembered.
    detour: Option<u64>,
    plateau: Option<Plateau>,
}

/// An unbroken run of round trips that are far above the baseline.
#[derive(Clone, Copy, Debug)]
struct Plateau {
    span_began: u64,
    count: u32,
    least: u64,
    least_of_last_span: Option<u64>,
}

impl Baseline {
    pub const fn with_life(life: u64) -> Self {
        Self { life, least: None, detour: None, plateau: None }
    }

    pub fn get(&self) -> Option<u64> {
        self.detour.or(self.least.map(|(_, this, last)| this.min(last)))
    }

    /// Whether it rests on the judgement that the route has become longer.
    pub fn is_raised(&self) -> bool {
        self.detour.is_some()
    }

    /// Notes a round trip, and returns how much of it was spent in queues.
    pub fn add(&mut self, now: u64, round_trip: u64) -> u64 {
        let (ends, this, last) =
            self.least.get_or_insert((now + self.life, round_trip, round_trip));
        if now >= *ends {
            (*ends, *last, *this) = (now + self.life, *this, round_trip);
        }
        *this = round_trip.min(*this);
        let least = (*this).min(*last);
        self.detour = self.detour.map(|it| it.min(round_trip)).filter(|it| *it > least + LEVEL);
        if round_trip < self.detour.unwrap_or(least) + DETOUR {
            self.plateau = None;
        } else if let Some(level) = self.extend_plateau(now, round_trip) {
            (self.detour, self.plateau) = (Some(level), None);
        }
        round_trip - self.detour.unwrap_or(least)
    }

    /// Something else shows that the link is full, or that the sender itself may keep a queue level.
    pub fn suspect_queue(&mut self) {
        self.plateau = None;
    }

    /// The link drops packets as a full one does. So an extra that was put down to the route is a queue.
    pub fn prove_queue(&mut self) {
        (self.detour, self.plateau) = (None, None);
    }

    /// Returns its round trip once it has proved level.
    fn extend_plateau(&mut self, now: u64, round_trip: u64) -> Option<u64> {
        let span = |least_of_last_span| Plateau {
            span_began: now,
            count: 0,
            least: round_trip,
            least_of_last_span,
        };
        let plateau = self.plateau.get_or_insert(span(None));
        (plateau.count, plateau.least) = (plateau.count + 1, plateau.least.min(round_trip));
        if now < plateau.span_began + SPAN.0 || plateau.count < SPAN.1 {
            return None;
        }
        let Plateau { least, least_of_last_span, .. } = *plateau;
        *plateau = span(Some(least));
        least_of_last_span.filter(|it| it.abs_diff(least) <= LEVEL).map(|it| it.min(least))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLI: u64 = 1000;
    const SHORT: u64 = 90 * MILLI;

    /// It has seen the short route, and then a round trip each 20 ms for 5 s, with the extra that
    /// `extra` gives for that millisecond. Also returns the last one's queue.
    fn after(extra: impl Fn(u64) -> u64) -> (Baseline, u64) {
        let mut baseline = Baseline::with_life(30_000 * MILLI);
        baseline.add(0, SHORT);
        let queues = (1..=250).map(|it| baseline.add(it * 20 * MILLI, SHORT + extra(it * 20)));
        let last = queues.fold(0, |_, queue| queue);
        (baseline, last)
    }

    #[test]
    fn a_long_level_extra_is_the_route_until_the_short_one_returns() {
        for detour in [200, 500, 3000].map(|it| it * MILLI) {
            let (mut baseline, queue) = after(|at| detour + at % 60 * MILLI);
            assert_eq!((baseline.get(), queue), (Some(SHORT + detour), 20 * MILLI));
            baseline.add(6000 * MILLI, SHORT);
            assert_eq!((baseline.get(), baseline.is_raised()), (Some(SHORT), false));
        }
    }

    #[test]
    fn an_extra_that_grows_shrinks_breaks_off_or_is_short_is_a_queue() {
        let extras: [fn(u64) -> u64; 4] = [
            |at| 300 * MILLI + at * 20,
            |at| 500 * MILLI - at * 20,
            |at| if at % 1500 == 0 { 0 } else { 500 * MILLI },
            |_| 190 * MILLI,
        ];
        for extra in extras {
            assert_eq!(after(extra).1, extra(5000));
        }
    }

    #[test]
    fn loss_shows_that_a_level_extra_was_a_queue_after_all() {
        let (mut baseline, _) = after(|_| 500 * MILLI);
        baseline.prove_queue();
        assert_eq!(baseline.add(5020 * MILLI, SHORT + 500 * MILLI), 500 * MILLI);
    }

    #[test]
    fn any_old_route_is_forgotten_within_two_lives() {
        for extra in [50, 500].map(|it| it * MILLI) {
            let (mut baseline, _) = after(|_| extra);
            (5..=60).for_each(|second| _ = baseline.add(second * 1000 * MILLI, SHORT + extra));
            assert_eq!((baseline.get(), baseline.is_raised()), (Some(SHORT + extra), false));
        }
    }
}
