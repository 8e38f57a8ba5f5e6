//! Tokens that outlive the ledger's memory of their origins.

use super::*;
use crate::token::Token;

#[test]
fn the_token_of_a_lost_write_never_passes_however_many_origins_close_after_it() {
    let [mut a, mut gone] = fleet();
    let kept = a.write(&[]).stamp();
    a.restart(1000);
    let lost = gone.write(&[]).stamp();
    let lost = [Token::from(lost), gone.ledger.position().into()];
    let mut nodes = [a];
    retire(&mut nodes, gone.id);
    seal(&mut nodes);
    assert!(nodes[0].ledger.covers(&kept.into()) && !nodes[0].ledger.has_forgotten(&kept.into()));

    let mut origins = 1001..;
    while nodes[0].ledger.decreed.forgotten < gone.ledger.clock() {
        origins.by_ref().take(32).for_each(|origin| nodes[0].restart(origin));
        nodes[0].log.clear();
        seal(&mut nodes);
    }
    let recent = Token::from(nodes[0].write(&[]).stamp());
    let ledger = &nodes[0].ledger;
    for token in lost {
        assert!(!ledger.covers(&token) && !Awaited::new(token.clone()).is_held_by(ledger));
        assert_eq!(ledger.causes(&token, |_| false), None);
        assert!(ledger.has_forgotten(&token));
    }
    for token in [recent, ledger.position().into()] {
        assert!(ledger.covers(&token) && !ledger.has_forgotten(&token));
    }
}
