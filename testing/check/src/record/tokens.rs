//! The tokens that clients pass to one another, and a client that asks how far each has spread.

use std::sync::{Arc, Mutex};

use serde::Deserialize;

use super::Recorder;
use crate::{
    history::{Event, Wait},
    workload::Token,
};

const WAITS_A_SECOND: f64 = 10.0;
/// How many of the streams that ended last keep their last token.
const LAST_WORDS: usize = 12;

#[derive(Clone, Copy)]
pub enum Source {
    Write,
    WriteOfNothing,
    Query,
    /// What a PostgreSQL session shows after a query.
    Session,
    Boundary,
}

#[derive(Default)]
pub struct Tokens {
    /// By [`Source`].
    latest: [Mutex<Option<Token>>; 5],
    /// Of streams whose origin is gone. These are the writes that get lost.
    last_words: Mutex<Vec<Token>>,
}

impl Tokens {
    pub fn offer(&self, source: Source, token: Token) {
        *self.latest[source as usize].lock().unwrap() = Some(token);
    }

    pub fn offer_last_word(&self, token: Token) {
        let mut last_words = self.last_words.lock().unwrap();
        last_words.insert(0, token);
        last_words.truncate(LAST_WORDS);
    }

    /// A new token of any kind, from any node.
    pub fn latest(&self, rng: &mut fastrand::Rng) -> Option<Token> {
        self.latest[rng.usize(..self.latest.len())].lock().unwrap().clone()
    }

    /// Now and then an old one, whose write may be lost.
    pub fn any(&self, rng: &mut fastrand::Rng) -> Option<Token> {
        let old = rng.choice(&*self.last_words.lock().unwrap()).cloned();
        old.filter(|_| rng.u8(..5) == 0).or_else(|| self.latest(rng))
    }
}

pub async fn wait_for_them(recorder: Arc<Recorder>, client: usize) {
    let mut rng = recorder.rng(("waiter", client));
    while recorder.pace(WAITS_A_SECOND, &mut rng).await {
        let nodes = recorder.nodes();
        let (node, percent) = (&nodes[rng.usize(..nodes.len())], [50, 90, 100][rng.usize(..3)]);
        let Some((token, text)) = recorder.tokens.any(&mut rng) else { continue };
        let path = format!("/v1/wait?token={text}&share={percent}%25&timeout=0.9");
        let sent = recorder.log.now();
        let Ok(reply) = recorder.http.get_any(&node.target.url, &path).await else { continue };
        let (members, missing) = (reply["members"].as_u64(), Vec::deserialize(&reply["missing"]));
        if let (Some(members), Ok(missing)) = (members, missing) {
            let (node, members, done) = (node.id, members as usize, recorder.log.now());
            let is_enough = reply["code"].is_null();
            let wait = Wait { node, token, percent, sent, done, is_enough, members, missing };
            recorder.log.add(Event::Wait(wait));
        }
    }
}
