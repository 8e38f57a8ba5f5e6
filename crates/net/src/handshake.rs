//! Opens a connection: a versioned preamble, then a Noise handshake under the fleet secret, in which
//! each side proves its own key.
//!
//! Peers talk over TCP, and send datagrams to the same port number. A connection carries frames one
//! way, in one of two lanes (live or bulk). It is dialled when the first frame waits, or in advance
//! if the broadcast may need it. Lengths marked `u16` are big-endian.
//!
//! The steps, each with its sender, are:
//!
//! - 1, dialler: `MROW`, wire version (6), `u16` length, first Noise message.
//! - 2, listener: `MROW`, its wire version, `u16` length, second Noise message with its name and
//!   region. A length of 0 is a refusal.
//! - 3, dialler: `u16` length, third Noise message with its advertised address, the lane, a stream
//!   id, its name and region, and on the live lane a key and a prefix for datagrams (postcard).
//! - 4, listener: On the live lane only: a `u16` session id for those datagrams.
//! - 5…, dialler: Records.
//!
//! The handshake is `Noise_XXpsk0_25519_AESGCM_SHA256`, with the five opening bytes as its
//! prologue. Each side proves the key in its directory, and any such key is accepted until the
//! fleet has evicted a member. The pre-shared key is PBKDF2-HMAC-SHA256 of the trimmed secret
//! (50,000 rounds, salt `meshrow fleet secret 1`). A node with several secrets accepts any, and
//! dials with each in turn. Another wire version or secret is refused, and both sides log why, at
//! most once in 10 s.
//!
//! The third message goes on with a random challenge of 16 bytes. It and the second end with
//! *credentials*: the node's ticket's Ed25519 signature of its own key, if it has a ticket, and for
//! each ticket that it knows of, 16 bytes of the HMAC-SHA256 of its own key under that ticket's
//! public key. Then come a member's digests of its decrees, and the newest format that the program
//! understands. 0.5.0 and earlier send no format, and are refused. A
//! dialler that does not trust the listener stops after step 2. If the reason is a fork, it stops
//! after step 3, so that the listener can see the fork too. A listener that does not trust the
//! dialler sends in step 4, on either lane, `ff ff`, 16 bytes and its reason (postcard). Those
//! bytes are the challenge if the reason is a retirement or an eviction, its first half if the
//! reason is a fork, and otherwise zeros. A ticket is `ticket-FLEET-DECREE-SEED`, with its private
//! key's seed in hexadecimal.
//!
//! A connection that names the datagram lane is a [trial of its path](crate::narrow).
//!
//! A **record** is a `u16` length and a Noise message (text and a 16-byte tag). The records' text
//! is a run of **frames**, each a LEB128 length and its bytes. A frame's bytes may span records;
//! its length may not. A connection replaces any earlier one with its stream id, which keeps a lane
//! in order.
//!
//! The limits are:
//!
//! - Frame: 12 MiB, or 8 MiB before format 7.
//! - Waiting to be sent, in each lane: 16 MiB for a peer, 64 MiB for all; past that 96 KiB for each
//!   peer. Further frames are dropped.
//! - Received and not yet handled, in each lane: 16 MiB; then reading stops.
//! - Handshake: 5 s; 1,024 incoming at once, the oldest giving way.
//! - Connecting; a peer taking no bytes: 2 s; 4 s. The connection's queue is then discarded.
//! - Wait before dialling again: 0.5 s at most; 2 s if no frame waits.
//! - Unused connection: Closed after 120 s. One that the broadcast or its datagrams need gets an
//!   empty record instead.

use std::io;

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use snow::{Builder, HandshakeState, TransportState};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::{
    Address, Key, Lane, PublicKey, Refusal, Secret, Shared, counters::Tally, datagram::Offer,
    trust::Proof,
};

/// The version of the handshake, the records and the frames of format 2. Nodes that differ in it
/// cannot talk, so later changes come as new formats, which a fleet switches on by decree.
pub const WIRE_VERSION: u8 = 6;
const PREAMBLE: [u8; 5] = [b'M', b'R', b'O', b'W', WIRE_VERSION];
const NOISE: &str = "Noise_XXpsk0_25519_AESGCM_SHA256";
/// The largest message of the handshake.
const MAX_MESSAGE: usize = 1024;

/// How a node is called. Link shaping goes by this, so that a links file needs no addresses.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub name: String,
    pub region: String,
}

impl Identity {
    /// Whether a connection between the two is one that [`crate::far`] reads.
    pub fn is_far(&self, other: &Identity, lane: Lane) -> bool {
        lane == Lane::Live && self.region != other.region
    }
}

/// The text of the handshake's last message. A recording of the first can be replayed and this cannot, so
/// the listener trusts nothing until it arrives.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    pub advertised: Address,
    pub lane: Lane,
    /// The same for a connection and those that replace it.
    pub stream: u64,
    pub identity: Identity,
    /// On the live lane. The listener answers with two bytes: its name for the session.
    pub datagrams: Option<Offer>,
}

/// Random bytes that the dialler sends encrypted. A refusal that repeats them is the listener's own.
pub(crate) type Challenge = [u8; 16];

/// Stands where an accepted dialler gets the name of its session.
const REFUSED: [u8; 2] = [0xff; 2];

#[derive(Debug, thiserror::Error)]
pub(crate) enum HandshakeError {
    #[error("{}", .0.explain("it", "this node"))]
    Distrusted(Refusal),
    #[error("{}", .0.explain("this node", "it"))]
    Refused(Refusal),
    #[error("it has a different fleet secret")]
    WrongSecret,
    #[error(
        "it speaks wire version {0} and this node speaks {WIRE_VERSION}; upgrade the older of the two"
    )]
    Version(u8),
    #[error("it does not speak Meshrow's peer protocol; check that the port is a peer port")]
    NotMeshrow,
    #[error("its handshake is malformed")]
    Malformed,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl HandshakeError {
    /// The heading under which the log limits this error, or `None` for the network's everyday failures.
    pub fn heading(&self) -> Option<&'static str> {
        match self {
            Self::WrongSecret => Some("peer with the wrong secret"),
            Self::Distrusted(Refusal::Outdated | Refusal::LeftBehind) => {
                Some("peer of an earlier release")
            }
            Self::Distrusted(_) => Some("peer that this node does not trust"),
            Self::Refused(_) => Some("peer that does not trust this node"),
            Self::Version(_) => Some("peer with another wire version"),
            Self::NotMeshrow | Self::Malformed => Some("not a Meshrow peer"),
            Self::Io(_) => None,
        }
    }
}

impl From<snow::Error> for HandshakeError {
    fn from(_: snow::Error) -> Self {
        Self::Malformed
    }
}

impl From<postcard::Error> for HandshakeError {
    fn from(_: postcard::Error) -> Self {
        Self::Malformed
    }
}

/// The dialler's side. Returns the cipher for its records and who answered.
pub(crate) async fn initiate(
    stream: &mut TcpStream,
    shared: &Shared,
    secret: &Secret,
    hello: &Hello,
    challenge: Challenge,
) -> Result<(TransportState, Identity, Proof), HandshakeError> {
    let mut wire = Wire { stream, tally: &shared.tally };
    let mut noise = builder(secret, &shared.key)?.build_initiator()?;
    wire.write_opening(&noise_message(&mut noise, &[])?).await?;
    wire.read_preamble().await?;
    let answer = wire.read_message().await?;
    if answer.is_empty() {
        return Err(HandshakeError::WrongSecret);
    }
    let mut payload = vec![0; MAX_MESSAGE];
    let length = noise.read_message(&answer, &mut payload)?;
    let (peer, credentials) = with_rest(&payload[..length])?;
    let proof = Proof { secret: secret.clone(), key: proved_key(&noise)?, credentials };
    let fork = match shared.judge(&proof).map_err(|why| shared.about_peer(why, &proof)) {
        Ok(()) => None,
        Err(fork @ Refusal::Forked(_)) => Some(fork),
        Err(why) => return Err(HandshakeError::Distrusted(why)),
    };
    let datagrams = hello.datagrams.clone().filter(|_| fork.is_none());
    let hello = Hello { datagrams, identity: hello.identity.clone(), ..*hello };
    let last = postcard::to_stdvec(&(hello, challenge, shared.credentials()))?;
    wire.write(&with_length(&noise_message(&mut noise, &last)?)).await?;
    if let Some(fork) = fork {
        return Err(HandshakeError::Distrusted(fork));
    }
    Ok((noise.into_transport_mode()?, peer, proof))
}

/// The listener's side. A dialler without the secret gets the preamble and an empty message, and nothing else.
pub(crate) async fn respond(
    stream: &mut TcpStream,
    shared: &Shared,
) -> Result<(TransportState, Hello, Proof), HandshakeError> {
    let mut wire = Wire { stream, tally: &shared.tally };
    let (mut noise, secret) = match wire.read_opening(shared).await {
        Ok(opened) => opened,
        Err(error @ HandshakeError::Io(_)) => return Err(error),
        Err(refusal) => {
            wire.refuse().await;
            return Err(refusal);
        }
    };
    let answer = postcard::to_stdvec(&(&shared.identity, shared.credentials()))?;
    wire.write_opening(&noise_message(&mut noise, &answer)?).await?;
    let last = wire.read_message().await?;
    let mut payload = vec![0; MAX_MESSAGE];
    let length = noise.read_message(&last, &mut payload)?;
    let (hello, (challenge, credentials)): (Hello, _) = with_rest(&payload[..length])?;
    let proof = Proof { secret, key: proved_key(&noise)?, credentials };
    if let Err(refusal) = shared.judge(&proof) {
        if shared.note_refusal(hello.advertised, shared.about_peer(refusal, &proof)) {
            shared.inbox.report_unreachable(hello.advertised);
        }
        let _ = timeout(shared.timeouts.connect, wire.turn_away(refusal, challenge)).await;
        return Err(HandshakeError::Distrusted(refusal));
    }
    Ok((noise.into_transport_mode()?, hello, proof))
}

/// A message's text, and what follows it. 0.3.0 sends nothing there, and the judge is to
/// say that it is too old.
fn with_rest<T: DeserializeOwned, R: DeserializeOwned + Default>(
    bytes: &[u8],
) -> postcard::Result<(T, R)> {
    let (text, rest) = postcard::take_from_bytes(bytes)?;
    Ok((text, if rest.is_empty() { R::default() } else { postcard::from_bytes(rest)? }))
}

/// How many bytes of the challenge prove this refusal. Only one on which a node gives up its member
/// repeats them all, since whoever carries the bytes could turn any other into such a one.
fn proof_length(refusal: Refusal) -> usize {
    match refusal {
        Refusal::Retired(_) | Refusal::Evicted => size_of::<Challenge>(),
        Refusal::Forked(_) => size_of::<Challenge>() / 2,
        Refusal::Unknown | Refusal::SelfEvicted | Refusal::Outdated | Refusal::LeftBehind => 0,
    }
}

/// The refusal in what a listener sent after its first two bytes.
pub(crate) fn refusal_in(bytes: &[u8], challenge: Challenge) -> Option<Refusal> {
    let (repeated, refusal): (Challenge, Refusal) = postcard::from_bytes(bytes).ok()?;
    repeated.starts_with(&challenge[..proof_length(refusal)]).then_some(refusal)
}

fn proved_key(noise: &HandshakeState) -> Result<PublicKey, HandshakeError> {
    let key = noise.get_remote_static().and_then(|key| key.try_into().ok());
    key.map(PublicKey).ok_or(HandshakeError::Malformed)
}

fn with_length(message: &[u8]) -> Vec<u8> {
    [&(message.len() as u16).to_be_bytes(), message].concat()
}

fn builder<'a>(secret: &'a Secret, key: &'a Key) -> Result<Builder<'a>, snow::Error> {
    Builder::new(NOISE.parse()?).prologue(&PREAMBLE)?.local_private_key(&key.0)?.psk(0, &secret.0)
}

fn noise_message(noise: &mut HandshakeState, payload: &[u8]) -> Result<Vec<u8>, snow::Error> {
    let mut message = vec![0; MAX_MESSAGE];
    let length = noise.write_message(payload, &mut message)?;
    message.truncate(length);
    Ok(message)
}

/// A socket whose bytes are counted.
struct Wire<'a> {
    stream: &'a mut TcpStream,
    tally: &'a Tally,
}

impl Wire<'_> {
    /// Reads the dialler's first message and finds the secret it was made with.
    async fn read_opening(
        &mut self,
        shared: &Shared,
    ) -> Result<(HandshakeState, Secret), HandshakeError> {
        self.read_preamble().await?;
        let message = self.read_message().await?;
        for secret in shared.secrets().iter() {
            let mut noise = builder(secret, &shared.key)?.build_responder()?;
            if noise.read_message(&message, &mut []).is_ok() {
                return Ok((noise, secret.clone()));
            }
        }
        Err(HandshakeError::WrongSecret)
    }

    async fn refuse(&mut self) {
        // Closing with unread bytes resets the connection, which could discard the refusal on its way.
        let _ = self.stream.try_read(&mut [0; MAX_MESSAGE]);
        let _ = self.write_opening(&[]).await;
    }

    /// Tells the dialler why, and reads on until it has heard that and closed.
    async fn turn_away(
        &mut self,
        refusal: Refusal,
        mut challenge: Challenge,
    ) -> Result<(), HandshakeError> {
        challenge[proof_length(refusal)..].fill(0);
        self.write(&postcard::to_stdvec(&(REFUSED, challenge, refusal))?).await?;
        self.stream.shutdown().await?;
        Ok(tokio::io::copy(self.stream, &mut tokio::io::sink()).await.map(drop)?)
    }

    async fn read_preamble(&mut self) -> Result<(), HandshakeError> {
        let mut preamble = [0; PREAMBLE.len()];
        self.read(&mut preamble).await?;
        match preamble {
            PREAMBLE => Ok(()),
            [magic @ .., version] if PREAMBLE.starts_with(&magic) => {
                Err(HandshakeError::Version(version))
            }
            _ => Err(HandshakeError::NotMeshrow),
        }
    }

    async fn read_message(&mut self) -> Result<Vec<u8>, HandshakeError> {
        let mut length = [0; 2];
        self.read(&mut length).await?;
        let length = usize::from(u16::from_be_bytes(length));
        if length > MAX_MESSAGE {
            return Err(HandshakeError::Malformed);
        }
        let mut message = vec![0; length];
        self.read(&mut message).await?;
        Ok(message)
    }

    async fn write_opening(&mut self, message: &[u8]) -> io::Result<()> {
        self.write(&[&PREAMBLE[..], &with_length(message)].concat()).await
    }

    async fn read(&mut self, buffer: &mut [u8]) -> io::Result<()> {
        self.stream.read_exact(buffer).await.map(|length| self.tally.bytes_in.add(length))
    }

    async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.write_all(bytes).await.map(|()| self.tally.bytes_out.add(bytes.len()))
    }
}
