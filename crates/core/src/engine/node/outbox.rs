//! The actions that wait for the host.

use std::collections::VecDeque;

use crate::engine::{Action, Lane};
use crate::ids::{Address, FleetId, MemberId};
use crate::wire::{Envelope, Message};

#[derive(Debug)]
pub struct Outbox {
    pub fleet: FleetId,
    member: MemberId,
    actions: VecDeque<Action>,
}

impl Outbox {
    pub fn new(fleet: FleetId, member: MemberId) -> Self {
        Self { fleet, member, actions: VecDeque::new() }
    }

    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn send(&mut self, to: Address, message: Message) {
        self.send_on(Lane::Live, to, message);
    }

    pub fn send_on(&mut self, lane: Lane, to: Address, message: Message) {
        let frame = Envelope { fleet: self.fleet, member: self.member, message }.encode();
        self.act(Action::Send { to, lane, frame });
    }

    pub fn poll(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
