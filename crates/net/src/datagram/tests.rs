//! Both ends of sessions over a modelled link, in simulated time.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tokio::time::Instant;

use super::{
    MAX_DATAGRAM_FRAME,
    packet::{Header, MAX_PACKET},
    receiving::{Opened, Receiving},
    sending::{Fate, Offer, Sending},
};
use crate::Lane;

const MILLI: Duration = Duration::from_millis(1);

fn offer() -> Offer {
    Offer { key: [7; 32], prefix: b"from me: ".to_vec() }
}

fn open(receiving: &mut Receiving, mut packet: Vec<u8>, now: Instant) -> Option<Opened> {
    receiving.open(Header::read(&packet)?, &mut packet, now)
}

fn take_report(sending: &mut Sending, mut report: Vec<u8>, now: Instant) {
    sending.on_report(Header::read(&report).unwrap(), &mut report, now).unwrap();
}

/// What the link does to a datagram of this size at this time: its wait in a queue, or its loss.
type Link = Box<dyn FnMut(Duration, usize) -> Option<Duration>>;

fn lossy(percent: u8) -> Link {
    let mut rng = fastrand::Rng::with_seed(percent.into());
    Box::new(move |_, _| (rng.u8(..100) >= percent).then_some(Duration::ZERO))
}

fn thin(bytes_a_second: f64, queue: Duration) -> Link {
    let mut free = Duration::ZERO;
    Box::new(move |now, bytes| {
        let wait = Some(free.saturating_sub(now)).filter(|wait| *wait <= queue)?;
        free = now + wait + Duration::from_secs_f64((bytes + 28) as f64 / bytes_a_second);
        Some(wait)
    })
}

/// What became of one sender's frames, after the first 10 s.
#[derive(Debug, Default)]
struct Outcome {
    offered: usize,
    diverted: usize,
    /// How long each took that arrived in datagrams, sorted.
    times: Vec<Duration>,
    /// Those that were sent, lost or not.
    datagrams: usize,
    /// The milliseconds in which the path was last said to be clear.
    clear: usize,
}

impl Outcome {
    /// The time within which this share of the offered frames arrived.
    fn within(&self, share: f64) -> Duration {
        let at = (self.offered as f64 * share).ceil() as usize - 1;
        self.times.get(at).copied().unwrap_or(Duration::MAX)
    }
}

struct Flow {
    lane: Lane,
    /// Frames a second, at uneven times, and their size.
    rate: f64,
    size: usize,
}

/// Runs the flows for 40 s, each in a session of its own, and all over one link with this delay.
/// The first second is clear.
fn run(flows: &[Flow], delay: Duration, mut link: Link, mut back: Link) -> Vec<Outcome> {
    let (start, mut rng) = (Instant::now(), fastrand::Rng::with_seed(1));
    let ends = |_| (Sending::new(offer(), 1, 2, true, start), Receiving::new(&offer(), start));
    let mut ends: Vec<_> = flows.iter().map(ends).collect();
    let mut outcomes: Vec<_> = flows.iter().map(|_| Outcome::default()).collect();
    let mut flying = BTreeMap::<Instant, Vec<(usize, bool, Vec<u8>)>>::new();
    for tick in 0..42_000u32 {
        let (time, now, counts) = (tick * MILLI, start + tick * MILLI, 10_000..40_000);
        let mut launched = Vec::new();
        while let Some(first) = flying.first_entry().filter(|it| *it.key() <= now) {
            for (at, is_report, packet) in first.remove() {
                if is_report {
                    take_report(&mut ends[at].0, packet, now);
                } else if let Some(Opened { frame, report, .. }) =
                    open(&mut ends[at].1, packet, now)
                {
                    launched.extend(report.map(|report| (at, true, report)));
                    let sent = frame.map(|it| u32::from_le_bytes(*it.first_chunk().unwrap()));
                    let sent = sent.filter(|sent| counts.contains(sent));
                    outcomes[at].times.extend(sent.map(|sent| (tick - sent) * MILLI));
                }
            }
        }
        for (at, (flow, (sending, _))) in flows.iter().zip(&mut ends).enumerate() {
            let counted = usize::from(counts.contains(&tick));
            if sending.window.probe_at() <= now {
                sending.probe(now);
            }
            if sending.due().is_some_and(|due| due <= now) {
                sending.send_due(now);
            }
            if rng.f64() * 1000.0 < flow.rate {
                let frame = [&tick.to_le_bytes()[..], &vec![0; flow.size - 4]].concat();
                let fate = sending.send(&frame.into(), flow.lane, now);
                outcomes[at].offered += counted;
                outcomes[at].diverted += counted * usize::from(fate == Fate::Diverted);
            }
            outcomes[at].clear += counted * usize::from(sending.is_clear == Some(true));
            outcomes[at].datagrams += counted * sending.out.len();
            launched.extend(sending.out.drain(..).map(|packet| (at, false, packet)));
        }
        for (at, is_report, packet) in launched {
            let way = if is_report { &mut back } else { &mut link };
            let wait = if tick < 1000 { Some(Duration::ZERO) } else { way(time, packet.len()) };
            let Some(wait) = wait else { continue };
            flying.entry(now + delay + wait).or_default().push((at, is_report, packet));
        }
    }
    outcomes.iter_mut().for_each(|it| it.times.sort_unstable());
    outcomes
}

fn writes(rate: f64, size: usize) -> Flow {
    Flow { lane: Lane::Datagram, rate, size }
}

fn run_one(flow: Flow, delay: Duration, link: Link, back: Link) -> Outcome {
    run(&[flow], delay, link, back).remove(0)
}

#[test]
fn a_clear_path_sends_each_frame_once() {
    let outcome = run_one(writes(1000.0, 1200), 25 * MILLI, lossy(0), lossy(0));
    assert_eq!(outcome.times, vec![25 * MILLI; 30_000]);
    assert!(outcome.datagrams <= 30_002, "{}", outcome.datagrams);
}

#[test]
fn a_path_is_said_to_be_clear_unless_it_queues_loses_much_or_is_cut() {
    let clear = |link| run_one(writes(300.0, 600), 45 * MILLI, link, lossy(0)).clear;
    assert_eq!(clear(lossy(0)), 30_000);
    assert!(clear(lossy(1)) > 27_000);
    assert_eq!([lossy(20), lossy(100), thin(150e3, 100 * MILLI)].map(clear), [0; 3]);
}

#[test]
fn random_loss_does_not_slow_a_stream() {
    let outcome = run_one(writes(1000.0, 1200), 25 * MILLI, lossy(5), lossy(5));
    assert_eq!(outcome.times.len(), 30_000);
}

#[test]
fn datagrams_that_are_overtaken_do_not_make_a_path_lossy() {
    // Twice a second, 8 ms of them are held up for a little longer.
    let link = |now: Duration, _| Some(if now.as_millis() % 500 < 8 { 12 } else { 0 } * MILLI);
    let outcome = run_one(writes(1000.0, 4000), 48 * MILLI, Box::new(link), lossy(0));
    assert_eq!(outcome.times.len() + outcome.diverted, outcome.offered);
    assert_eq!(outcome.times.last(), Some(&(60 * MILLI)), "none waited for the window");
}

#[test]
fn a_busy_stream_does_not_queue_in_its_sender_for_a_short_queue_on_the_path() {
    let link = |now: Duration, _| Some(if now.as_millis() % 2000 < 300 { 15 } else { 0 } * MILLI);
    let outcome = run_one(writes(1000.0, 4000), 48 * MILLI, Box::new(link), lossy(0));
    assert_eq!(outcome.times.len() + outcome.diverted, outcome.offered);
    assert!(outcome.times.last() < Some(&(200 * MILLI)), "{:?}", outcome.times.last());
}

#[test]
fn a_lossy_path_carries_more_than_a_sound_ones_window() {
    let outcome = run_one(writes(1000.0, 3500), 48 * MILLI, lossy(5), lossy(5));
    assert!(outcome.within(0.97) < 100 * MILLI, "{:?}", outcome.within(0.97));
}

#[test]
fn copies_hide_heavy_loss_on_a_long_path_and_light_loss_gets_none() {
    for (percent, most_copies) in [(1, 1.1), (10, 3.1), (20, 4.1), (30, 5.1)] {
        for rate in [5.0, 150.0] {
            let outcome = run_one(writes(rate, 600), 75 * MILLI, lossy(percent), lossy(percent));
            let copies = outcome.datagrams as f64 / outcome.offered as f64;
            let (usual, last) = (outcome.within(0.97), outcome.within(0.999));
            let is_prompt = usual < 100 * MILLI && last < 700 * MILLI;
            assert!(is_prompt, "{percent}%, {rate} a second: {usual:?}, {last:?}");
            assert!(copies < most_copies + 3.0 / rate, "{percent}%, {rate} a second: {copies}");
        }
    }
}

#[test]
fn loss_that_is_no_less_at_a_lower_rate_is_hidden_though_it_comes_with_a_queue() {
    for queue in [15 * MILLI, 80 * MILLI] {
        let mut loss = lossy(30);
        let link = Box::new(move |now, bytes| loss(now, bytes).and(Some(queue)));
        let outcome = run_one(writes(300.0, 600), 45 * MILLI, link, lossy(30));
        assert!(outcome.within(0.97) < 600 * MILLI, "{queue:?}: {:?}", outcome.within(0.97));
    }
}

#[test]
fn small_writes_keep_their_rate_beside_a_flow_that_keeps_a_link_overflowing() {
    let mut loss = lossy(12);
    let link = move |now: Duration, bytes| match now.as_secs() {
        ..15 => Some(Duration::ZERO),
        _ => loss(now, bytes).and(Some(100 * MILLI)),
    };
    let outcome = run_one(writes(300.0, 600), 45 * MILLI, Box::new(link), lossy(0));
    assert!(outcome.within(0.998) < 800 * MILLI, "{:?}", outcome.within(0.998));
    assert!(outcome.within(0.85) < 150 * MILLI, "{:?}", outcome.within(0.85));
}

#[test]
fn a_stream_keeps_its_rate_through_a_short_jam() {
    let mut loss = lossy(35);
    let link = move |now: Duration, bytes| match now.as_millis() {
        15_000..16_700 => loss(now, bytes).and(Some(100 * MILLI)),
        _ => Some(Duration::ZERO),
    };
    let outcome = run_one(writes(300.0, 600), 45 * MILLI, Box::new(link), lossy(0));
    assert!(outcome.within(0.92) < 50 * MILLI, "{:?}", outcome.within(0.92));
    assert!(outcome.within(0.99) < 1200 * MILLI, "{:?}", outcome.within(0.99));
}

#[test]
fn a_stream_a_little_over_a_links_rate_does_not_flood_it_with_repeats() {
    let outcome = run_one(writes(250.0, 1200), 45 * MILLI, thin(250e3, 100 * MILLI), lossy(0));
    let (sent, came) = (outcome.datagrams, outcome.times.len());
    assert!(came > 5000 && sent < came * 5 / 4, "{came} of {sent} came");
}

#[test]
fn a_short_lossy_path_sends_again_only_what_is_lost_even_of_long_frames() {
    for (rate, size, parts) in [(400.0, 900, 1.0), (10.0, 60_000, 50.0)] {
        let outcome = run_one(writes(rate, size), MILLI, lossy(30), lossy(30));
        assert_eq!(outcome.times.len(), outcome.offered);
        assert!(outcome.within(0.99) < 200 * MILLI, "{:?}", outcome.within(0.99));
        assert!((outcome.datagrams as f64) < 1.6 * parts * outcome.offered as f64);
    }
}

#[test]
fn a_stream_of_ten_times_a_links_rate_backs_off_to_about_that_rate() {
    for queue in [0, 20, 100, 2000].map(|it| it * MILLI) {
        let outcome = run_one(writes(1000.0, 1200), 25 * MILLI, thin(125e3, queue), lossy(0));
        let sent = outcome.datagrams / 3;
        assert!((500..1400).contains(&sent), "{sent} in 10 s with a queue of {queue:?}");
    }
}

#[test]
fn spare_copies_give_way_while_another_flow_keeps_a_queue_and_small_writes_do_not() {
    let flows = [Lane::Datagram, Lane::Spare].map(|lane| Flow { lane, rate: 200.0, size: 500 });
    let outcomes = run(&flows, 40 * MILLI, Box::new(|_, _| Some(60 * MILLI)), lossy(0));
    assert_eq!(outcomes[0].times, vec![100 * MILLI; outcomes[0].offered]);
    assert!(outcomes[1].datagrams < outcomes[1].offered / 2, "{}", outcomes[1].datagrams);
}

#[test]
fn reports_that_wait_in_a_queue_draw_no_repeats_and_no_probes() {
    let queue = |millis: u32| -> Link { Box::new(move |_, _| Some(millis * MILLI)) };
    for (out, back) in [(0, 180), (180, 0), (20, 160)] {
        let outcome = run_one(writes(3.0, 100), 20 * MILLI, queue(out), queue(back));
        let Outcome { offered, datagrams, .. } = outcome;
        assert!(
            datagrams < offered * 6 / 5,
            "{out} and {back} ms: {datagrams} for {offered} frames"
        );
    }
}

#[test]
fn a_route_that_becomes_longer_is_no_full_link() {
    for (detour, rate) in [(150, 100.0), (250, 100.0), (250, 300.0), (600, 40.0)] {
        let longer = |percent| -> Link {
            let mut loss = lossy(percent);
            Box::new(move |now, bytes| loss(now, bytes).and(Some(detour * MILLI)))
        };
        for percent in [0, 1] {
            let outcome = run_one(writes(rate, 600), 45 * MILLI, longer(percent), longer(0));
            let (case, usual) = (format!("{detour} ms, {rate}, {percent}%"), outcome.within(0.9));
            assert_eq!(usual, (45 + detour) * MILLI, "{case}");
            assert!(outcome.clear > 20_000, "{case}: clear for {} ms", outcome.clear);
        }
    }
}

#[test]
fn a_blocked_path_shuts_and_opens_again_when_it_heals() {
    let diverted = |from, to| {
        let link = move |now: Duration, _| (!(from..to).contains(&now.as_secs())).then_some(MILLI);
        run_one(writes(1000.0, 1200), 25 * MILLI, Box::new(link), lossy(0)).diverted
    };
    assert_eq!([diverted(0, 99), diverted(9, 99), diverted(2, 5)], [30_000, 30_000, 0]);
}

#[test]
fn outages_are_not_taken_for_loss() {
    let link = |now: Duration, _| (now.as_millis() % 2000 >= 200).then_some(MILLI);
    let outcome = run_one(writes(200.0, 500), 40 * MILLI, Box::new(link), lossy(0));
    assert_eq!(outcome.times.len(), outcome.offered);
    assert!((outcome.datagrams as f64) < 1.15 * outcome.offered as f64, "{}", outcome.datagrams);
}

#[test]
fn frames_pass_once_each_after_a_probe_is_answered() {
    let now = Instant::now();
    let mut receiving = Receiving::new(&offer(), now);
    let mut sending = Sending::new(offer(), 1, 2, false, now);
    assert_eq!(sending.send(&"early".into(), Lane::Datagram, now), Fate::Diverted);
    sending.probe(now);
    let probe = sending.out.remove(0);
    assert_eq!(probe.len(), MAX_PACKET);
    let report = open(&mut receiving, probe.clone(), now).unwrap().report.unwrap();
    assert!(open(&mut receiving, probe, now).is_none(), "a second answer would repeat a nonce");
    take_report(&mut sending, report, now);

    let large: Vec<_> = (0..MAX_DATAGRAM_FRAME).map(|it| (it % 251) as u8).collect();
    let frames = [&b"from me: hello"[..], b"from another", b""].into_iter();
    let frames: Vec<_> = frames
        .chain([1200, 1201, 2400, 4799, 4800].repeat(5).into_iter().map(|it| &large[..it]))
        .collect();
    let encrypt = |frame: &&[u8]| {
        assert_eq!(sending.send(&Bytes::copy_from_slice(frame), Lane::Datagram, now), Fate::Taken);
        std::mem::take(&mut sending.out)
    };
    let packets: Vec<_> = frames.iter().map(encrypt).collect();
    assert_eq!(packets[0][0].len(), "hello".len() + 23);
    for (frame, mut packets) in frames.iter().zip(packets).rev() {
        fastrand::shuffle(&mut packets);
        while let Some(packet) = packets.pop() {
            assert!(packet.len() <= MAX_PACKET);
            let opened = open(&mut receiving, packet.clone(), now).unwrap().frame;
            assert_eq!(opened.as_deref(), packets.is_empty().then_some(*frame));
            assert!(open(&mut receiving, packet, now).is_none());
        }
    }
}
