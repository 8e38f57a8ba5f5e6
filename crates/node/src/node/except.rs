//! The members that a request leaves out.

use std::collections::BTreeSet;

use meshrow_api::{ApiError, Code};
use meshrow_core::ids::MemberId;

use super::Node;

#[derive(Clone, Debug, Default)]
pub struct Except {
    /// Names or ids.
    pub members: BTreeSet<String>,
    pub regions: BTreeSet<String>,
}

impl Node {
    /// A misspelt name must not pass for one that was left out.
    pub(super) fn left_out(&self, except: &Except) -> Result<BTreeSet<MemberId>, ApiError> {
        let mistake = |words: String| Err(ApiError::new(Code::BadRequest, words));
        self.0.disk.with_fleet_state(|fleet_state| {
            let mut left_out = BTreeSet::new();
            let members = except.members.iter().map(|it| (it, "except", "a member"));
            let regions =
                except.regions.iter().map(|it| (it, "except_region", "a member's region"));
            for (word, parameter, what) in members.chain(regions) {
                let found = fleet_state.unretired().filter(|(id, it)| match parameter {
                    "except" => it.member_info.name == *word || id.to_string() == *word,
                    _ => it.member_info.region == *word,
                });
                let found = Vec::from_iter(found.map(|(id, _)| id));
                if found.is_empty() {
                    return mistake(format!("`{parameter}` names {word:?}, which is not {what}"));
                }
                left_out.extend(found);
            }
            match fleet_state.members().all(|(id, _)| left_out.contains(&id)) {
                true => mistake("`except` leaves out every member".into()),
                false => Ok(left_out),
            }
        })
    }
}
