//! Judges a source by its rate, against that of a *rival*: another node that could give an image.
//!
//! A low rate alone proves nothing, since the thin link may be this node's own, or all donors may be
//! as slow. So the node asks a rival for a sample of filler, while the download goes on. Only a rival
//! that delivers several times as fast, and fast enough to make up for a new start, wins its *trial*.
//! See journal/slow-sources.md.

use super::Candidate;
use crate::ids::{Address, Micros, SECOND};
use crate::transfer::download::Download;
use crate::transfer::{CHUNK_BYTES, FILLER_BYTES, Message, Output, Outputs, Stock};

/// A rate is measured over this long, and a part of the time that a new start would waste.
const WINDOW: Micros = 3 * SECOND;
const WINDOW_SHARE: u64 = 8;
const LONGEST_WINDOW: Micros = 30 * SECOND;
/// A download with less to go is not worth any trouble.
pub const LONG: Micros = 10 * SECOND;
/// How many times as fast a rival must be.
const MARGIN: u64 = 4;
/// What a new image costs before its first chunk.
const NEW_START: Micros = 2 * SECOND;
/// A rival has this long for its first filler, and as long again for the rest.
const TRIAL: Micros = 2 * SECOND;
/// The largest sample. It must take a second at least, so no higher rate is asked of a rival.
const MOST_SAMPLED: u64 = 32 << 20;
/// A sample takes the link from the source if the link is thin, so the rest after each lost trial
/// is `MARGIN` times the last.
const FIRST_REST: Micros = 3 * SECOND;
/// How many rests new donors may cut short.
const RESTS_ENDED: u32 = 8;

struct Trial {
    rival: Candidate,
    until: Micros,
    /// From its first filler.
    lasts: Micros,
    /// Counts of fillers: to win, asked for, and come.
    goal: u64,
    asked: u64,
    got: u64,
}

impl Trial {
    /// The fillers on their way double with each round trip, up to a quarter of the goal. So little
    /// is left to cross a thin link once the trial is lost.
    fn ask(&mut self, out: &mut Outputs) {
        let window = (self.goal / 16 + self.got).clamp(1, self.goal.div_ceil(4));
        let fillers = (self.got + window).min(self.goal).saturating_sub(self.asked);
        self.asked += fillers;
        let sample = Message::Sample { fillers, far: self.rival.far };
        out.extend((fillers > 0).then_some(Output::Send(self.rival.address, sample)));
    }
}

/// What the source has given since `began`.
#[derive(Default)]
struct Window {
    began: Micros,
    bytes: u64,
    /// The time that this node took to store it.
    storing: Micros,
}

#[derive(Default)]
pub struct Judge {
    window: Window,
    /// The source's latest. One that sends none is not judged.
    stock: Option<Stock>,
    trial: Option<Trial>,
    /// How often it has stayed with a source that was slow, and the rate at the last time. It
    /// starts afresh once the rate is far from that.
    stays: u32,
    stayed_at_rate: u64,
    /// A trial was lost with no filler. If one comes late, the rest begins then.
    is_unpaid: bool,
    rest: Micros,
    rests_until: Micros,
    /// Rivals take turns.
    next_rival: usize,
    rests_ended: u32,
}

impl Judge {
    pub fn on_new_source(&mut self, now: Micros) {
        self.stock = None;
        self.begin_at(now);
    }

    /// Forgets what it has measured, and measures again from this time on.
    pub fn begin_at(&mut self, began: Micros) {
        (self.window, self.trial) = (Window { began, ..Window::default() }, None);
    }

    pub fn on_stock(&mut self, stock: Stock) {
        self.stock = Some(stock);
    }

    pub fn on_chunk(&mut self, bytes: usize) {
        self.window.bytes += bytes as u64;
    }

    pub fn on_stored(&mut self, took: Micros) {
        self.window.storing += took;
    }

    /// What to tell a client that has all that this node has. Its turn comes when this node has found
    /// nothing better. Turns halve down a chain, since all of it may be behind one thin link.
    pub fn stock_for_client(&self) -> Stock {
        let Stock { chunks, turns } = self.stock.unwrap_or_default();
        Stock { chunks, turns: Some(if turns.is_some() { self.stays / 2 } else { self.stays }) }
    }

    /// Gives the rival, if it has won.
    pub fn on_filler(
        &mut self,
        now: Micros,
        from: Address,
        out: &mut Outputs,
    ) -> Option<Candidate> {
        if self.is_unpaid {
            self.rest(now);
        }
        let trial = self.trial.as_mut().filter(|it| it.rival.address == from && now < it.until)?;
        if trial.got == 0 {
            trial.until = now + trial.lasts;
        }
        trial.got += 1;
        trial.ask(out);
        let won = self.trial.take_if(|it| it.got >= it.goal)?;
        // It may yet have no image to give.
        self.rest(now);
        Some(won.rival)
    }

    /// Each of the `rivals` comes with whether it could go on with this download. Says whether it
    /// has just found the source slow, and could use a rival.
    pub fn tick(
        &mut self,
        now: Micros,
        download: &Download,
        rivals: &[(Candidate, bool)],
        out: &mut Outputs,
    ) -> bool {
        if let Some(lost) = self.trial.take_if(|trial| now >= trial.until) {
            self.stays += 1;
            // A rival that is dead or busy has cost nothing.
            self.is_unpaid = true;
            if lost.got > 0 {
                self.rest(now);
            }
            // Fillers that only took the place of chunks show that the thin link is this node's own.
            let usual = self.stayed_at_rate * now.saturating_sub(self.window.began) / SECOND;
            let sampled = lost.got * FILLER_BYTES as u64;
            if 4 * sampled > usual && 2 * (sampled + self.window.bytes) < 3 * usual {
                self.rest(now);
            }
            self.begin_at(now);
        }
        let span = now.saturating_sub(self.window.began);
        let window = LONGEST_WINDOW.min(WINDOW + (now - download.began) / WINDOW_SHARE);
        if self.trial.is_some() || span < window {
            return false;
        }
        // One more chunk may have all but come.
        let chunk = download.bytes.checked_div(download.have).unwrap_or(CHUNK_BYTES as u64).max(1);
        let rate = ((self.window.bytes + chunk) * SECOND / span).max(1);
        let is_own_fault = self.window.storing * MARGIN > span;
        self.begin_at(now);
        if rate * MARGIN < self.stayed_at_rate || rate > self.stayed_at_rate * MARGIN {
            (self.stays, self.stayed_at_rate, self.rest, self.rests_until) = Default::default();
        }
        let Some(stock) = self.stock else { return false };
        let chunks = if download.total_bytes == u64::MAX { stock.chunks } else { download.chunks };
        let left = chunks.saturating_sub(download.have).saturating_mul(chunk);
        let left = left.saturating_mul(SECOND) / rate;
        let is_wanted = left >= LONG && stock.turns.is_none_or(|it| it > self.stays);
        if !is_wanted || now < self.rests_until {
            return is_wanted;
        }
        self.stayed_at_rate = rate;
        self.next_rival += 1;
        let Some(&(rival, resumes)) = rivals.get((self.next_rival - 1) % rivals.len().max(1))
        else {
            self.stay(now);
            return true;
        };
        // A new start must halve the time that is left.
        let again = chunks.saturating_mul(chunk).saturating_mul(SECOND) / (left / 2 - NEW_START);
        let bar = (rate * MARGIN).max(if resumes { 0 } else { again });
        if is_own_fault || bar > MOST_SAMPLED {
            self.stay(now);
            return false;
        }
        let goal = MOST_SAMPLED.min(bar * TRIAL / SECOND).div_ceil(FILLER_BYTES as u64);
        self.is_unpaid = false;
        let lasts = TRIAL.min(MOST_SAMPLED * SECOND / bar);
        self.trial
            .insert(Trial { rival, until: now + TRIAL, lasts, goal, asked: 0, got: 0 })
            .ask(out);
        true
    }

    /// Gives the place among so many rivals for a new donor, which is tried next. It may end a rest,
    /// since all earlier rivals may have been behind one full link.
    pub fn on_new_donor(&mut self, now: Micros, count: usize) -> usize {
        if now < self.rests_until && self.rests_ended < RESTS_ENDED {
            (self.rests_until, self.rests_ended) = (now, self.rests_ended + 1);
        }
        self.next_rival %= count.max(1);
        self.next_rival
    }

    fn stay(&mut self, now: Micros) {
        self.stays += 1;
        self.rest(now);
    }

    fn rest(&mut self, now: Micros) {
        self.rest = FIRST_REST.max(self.rest * MARGIN);
        (self.rests_until, self.is_unpaid) = (now + self.rest, false);
    }
}
