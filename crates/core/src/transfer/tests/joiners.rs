//! Joiners share images, though each takes only one that was begun after its admission.

use super::*;
use crate::control::Control;

impl Net {
    pub(super) fn admit(&mut self, joiner: usize) {
        let (member, name) = (self.nodes[joiner].transfer.me, joiner.to_string());
        let member_info =
            MemberInfo { name, region: "".into(), address: address(joiner), http: "".into() };
        for Node { held, .. } in &mut self.nodes {
            if !held.is_empty() && !held.has_admitted(member) {
                let join = Control::Join { member, member_info: member_info.clone() };
                held.apply(&Author::new(OriginId(1)).control(held, self.now + 2, join).unwrap());
            }
        }
    }
}

#[test]
fn fifty_joiners_share_a_few_images() {
    for (donors, spread, most) in [(1, 0, 1), (3, SECOND, 2), (3, 5 * SECOND, 3)] {
        for seed in 0..5 {
            let mut net = Net::new(&vec![0; donors + 50], donors, spread, seed);
            net.are_joining = true;
            net.finish();
            assert!(net.made <= most, "{} images for {donors} donors and {spread} µs", net.made);
        }
    }
}

#[test]
fn a_joiner_declines_an_image_from_before_its_admission() {
    let mut net = Net::new(&[0, 0], 1, 0, 0);
    net.are_joining = true;
    for (now, is_admitted) in [(0, false), (10 * SECOND, true)] {
        if is_admitted {
            net.admit(1);
        }
        let (donors, site) = net.surroundings(1);
        let offer = Manifest::of_pages(now, net.nodes[0].held.clone(), 1, 1);
        let Node { transfer, held, .. } = &mut net.nodes[1];
        transfer.start(now, donors, site, false, held);
        transfer.tick(now + SECOND);
        transfer.on_message(now + SECOND, address(0), Message::Offer(Box::new(offer)), held);
        let outputs = Vec::from_iter(std::iter::from_fn(|| transfer.poll()));
        assert_eq!(outputs.iter().any(|it| matches!(it, Output::Receive { .. })), is_admitted);
    }
}

#[test]
fn an_ask_of_the_previous_release_is_that_of_no_joiner() {
    let (region, avoid, resume, held, helpers) = Default::default();
    let (far, relay, insist, joiner) = (true, false, false, None);
    let ask =
        Message::Ask(Ask { region, far, relay, insist, avoid, resume, held, helpers, joiner });
    let mut frame = postcard::to_stdvec(&ask).unwrap();
    frame.pop();
    assert_eq!(postcard::from_bytes(&frame), Ok(ask));
}

#[test]
fn a_donor_that_refuses_a_table_drops_its_image_and_makes_no_other() {
    let mut net = Net::new(&[0, 0], 1, 0, 0);
    net.run_until(2 * SECOND);
    assert!(net.nodes[1].stored > 0);
    net.nodes[0].transfer.set_suspect(true);
    net.run_until(60 * SECOND);
    assert_eq!((net.made, net.nodes[1].installed_at), (1, None));
    net.nodes[0].transfer.set_suspect(false);
    net.finish();
}

/// Joiners start evenly over `spread`, and give images once they have one. Gives when each had its first chunk.
fn first_chunks(regions: &[usize], donors: usize, spread: Micros) -> Vec<Micros> {
    let mut net = Net::new(regions, donors, spread, 0);
    (net.are_joining, net.joiners_give) = (true, true);
    net.finish();
    let first = |node| net.sent.iter().find(|(_, to, _)| *to == node).unwrap().2;
    (donors..regions.len()).map(first).collect()
}

#[test]
fn a_joiner_that_is_too_late_for_one_image_does_not_wait_for_its_donor() {
    let last = first_chunks(&[0; 15], 3, 3 * SECOND).into_iter().max().unwrap();
    assert!(last < 5 * SECOND, "{last} µs");
}

#[test]
fn a_node_that_has_just_joined_gives_the_next_joiner_an_image() {
    let mut net = Net::new(&[0, 1, 1], 1, 0, 0).with_joiners(&[0, 16]);
    net.joiners_give = true;
    net.finish();
    assert_eq!(net.copies(|from, _| from == 0), 1.0);
}
