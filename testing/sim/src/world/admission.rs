//! Checks on how nodes become members.

use meshrow_core::consensus::majority;
use meshrow_core::control::Decree;
use meshrow_core::engine::State;
use meshrow_core::ids::MemberId;

use super::host::Run;
use super::{World, address};
use crate::disk::Disk;
use crate::history::{Passed, lacking};
use crate::network::Host;
use crate::verdict::Check;

impl World {
    pub(super) fn note_admissions(&mut self, number: u64, decree: &Decree) {
        let admitted = match decree {
            Decree::Admit(batch) => batch.iter().map(|it| it.candidate.member).collect(),
            Decree::Move(batch) => batch.iter().map(|it| it.member).collect(),
            _ => Vec::new(),
        };
        for member in admitted {
            let members = self.living().into_iter().filter(|host| self.disk(*host).past.served);
            let held =
                members.map(|host| (self.disk(host).past.lineage, self.held(host))).collect();
            self.history.admissions.insert((member, number), held);
        }
    }

    /// A node answers. If it is new, it must hold what its witnesses did when it was admitted.
    pub(super) fn check_admitted(&mut self, host: Host) {
        let Run { startup, .. } = &*self.run_mut(host);
        // A stale request can displace its admission between its start and its first answer.
        let number = startup.admitted_by;
        let (returning, undisturbed) = (startup.returning, startup.undisturbed);
        let Disk { member, fleet_state, past, .. } = self.disk(host);
        if returning || past.tampered {
            return;
        }
        let Some(then) = self.history.admissions.get(&(*member, number)) else {
            return self.violate(
                Check::NoStaleAnswers,
                format!("n{host} answers, and was never admitted"),
            );
        };
        let held = self.held(host);
        let lacked = |peer: &Host| {
            let theirs = self.disk(*peer);
            // What the other side of a fork holds must not reach it.
            if !self.history.forks.is_empty() && fleet_state.has_forked(&theirs.fleet_state) {
                return None;
            }
            let mut floor = then.get(&theirs.past.lineage)?.clone();
            self.history.drop_sealed_off(&mut floor, fleet_state.latest_digest());
            // A disk that is starting may be an image, so nobody takes the rest of an ended origin on
            // its word. Whatever a node that answers holds of that is still owed.
            let is_starting = self.state(*peer).is_some_and(|it| it != State::Ready);
            let ended = floor.iter_mut().filter(|it| is_starting && fleet_state.is_ended(*it.0));
            for (origin, count) in ended {
                let answering = self.living().into_iter().filter(|it| self.answers(*it));
                let shown = answering.filter_map(|it| self.held(it).get(origin).copied()).max();
                *count = shown.unwrap_or(0).min(*count);
            }
            Some(format!("against n{peer} {}", lacking(&held, &floor)?))
        };
        let voters =
            fleet_state.voters().iter().filter(|id| *id != member && fleet_state.has_history(**id));
        let voters: Vec<_> = voters.collect();
        // A successor must hear enough of the others to meet every majority, which is half of an even number.
        let (seats, most) = (fleet_state.voters().len(), majority(fleet_state.voters().len()));
        let needed = if fleet_state.voters().contains(member) { seats + 1 - most } else { most };
        let spare = voters.len().saturating_sub(needed);
        let living = self.living();
        // A clone may have answered in its original's name.
        let is_sound =
            |disk: &Disk| !disk.past.tampered && !self.history.usurped.contains(&disk.member);
        let sound = living.iter().filter(|peer| is_sound(self.disk(**peer)));
        let of_voters = sound.clone().filter(|peer| voters.contains(&&self.disk(**peer).member));
        let of_region = sound.filter(|peer| {
            undisturbed && self.member_info(**peer).region == self.member_info(host).region
        });
        let stale = of_voters.filter_map(lacked).nth(spare).or(of_region.filter_map(lacked).next());
        if let Some(detail) = stale {
            self.violate(Check::NoStaleAnswers, format!("n{host} is new, and {detail}"));
        }
    }

    /// Only lost disks may make force necessary, and no decree: most of the voters that it leaves
    /// must have started, or have the disk of a member that has.
    pub(super) fn check_seats(&mut self, Passed { voters, number, decree, .. }: &Passed) {
        let moves = if let Decree::Move(batch) = decree { &batch[..] } else { &[] };
        let has_started = |id: &&MemberId| {
            self.history.starts.values().any(|it| it.0 == **id)
                || self.history.moves().chain(moves).any(|it| it.member == **id)
        };
        if voters.iter().filter(has_started).count() < majority(voters.len()) {
            let detail = format!("decree {number} leaves voters that need newcomers to decide");
            self.violate(Check::Decrees, detail);
        }
    }

    /// The hosts that must answer once all is healed. Newcomers need not, if it takes force to
    /// admit them.
    pub fn must_answer(&self) -> Vec<Host> {
        let mut living = self.living();
        if !self.can_decide() {
            living.retain(|host| self.disk(*host).fleet_state.has_started(self.disk(*host).member));
            living.retain(|host| !self.is_misplaced(*host));
            // An expelled node is about to be a newcomer. It takes no snapshot from before its last
            // seal.
            let sealed = |host: &Host| self.disk(*host).fleet_state.prune_point();
            let is_expelled = |host: &Host| self.state(*host) == Some(State::Expelled);
            let donors = living.iter().filter(|host| !is_expelled(host)).map(sealed).max();
            living.retain(|host| !is_expelled(host) || Some(sealed(host)) <= donors);
        }
        living
    }

    /// Whether enough voters are left to pass a decree, even if any one of them has restarted.
    /// [`Self::check_recovers`] holds each voter to account for what it says of its own votes.
    pub(crate) fn can_decide(&self) -> bool {
        let living = self.living();
        let insiders = living.iter().filter(|host| self.state(**host) != Some(State::Expelled));
        let fleet_states = insiders.map(|host| &self.disk(*host).fleet_state);
        let Some(fleet_state) = fleet_states.max_by_key(|fleet_state| fleet_state.decree_number())
        else {
            return false;
        };
        if self.is_full_house(fleet_state) {
            return true;
        }
        let is_present = |id: &MemberId| {
            living.iter().any(|host| {
                let disk = self.disk(*host);
                disk.member == *id
                    && disk.fleet_state.has_started(*id)
                    && !self.is_misplaced(*host)
                    && self.state(*host) != Some(State::Expelled)
            })
        };
        let is_vacant = |id: &MemberId| {
            let home = fleet_state.member(*id).map(|member| &member.member_info);
            let is_in_place = |host: &Host| {
                home.is_some_and(|it| {
                    it.address == address(*host) && it.name == self.member_info(*host).name
                })
            };
            !is_present(id) && living.iter().any(is_in_place)
        };
        let voters = fleet_state.voters();
        let asked: Vec<_> = match voters {
            [_] => fleet_state.members().map(|(id, _)| id).collect(),
            _ => voters.to_vec(),
        };
        let overlap = voters.len() - majority(voters.len()) + 1;
        let is_complete = asked.iter().all(|id| is_present(id) || is_vacant(id));
        let is_recovered = |id: &MemberId| {
            let own = living.iter().filter(|host| self.disk(**host).member == *id);
            let mut runs = own.filter_map(|host| self.machines[*host].run.as_ref());
            !voters.contains(id) || runs.any(|run| run.engine.has_recovered_votes())
        };
        let recovers = |id: &MemberId| {
            let others = asked.iter().filter(|other| *other != id && is_present(other));
            // A sole voter whose disk was in doubt hears from all.
            let needs_all = voters.len() == 1 && !is_recovered(id) && self.was_in_doubt(*id);
            !needs_all && others.filter(|other| is_recovered(id) || is_recovered(other)).count() >= overlap
                || asked.iter().all(is_present)
                // A voter that has moved may be a clone, so it relies on no vacancy.
                || is_complete && !fleet_state.has_moved(*id)
        };
        let is_held = |id: &MemberId| {
            living.iter().any(|it| self.disk(*it).member == *id && self.needs_operator(*it))
        };
        voters.iter().filter(|id| is_present(id) && recovers(id) && !is_held(id)).count()
            >= majority(voters.len())
    }
}
