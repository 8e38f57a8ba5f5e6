//! The reply to one message.

use domain::base::iana::{Class, Opcode, OptRcode, Rcode};
use domain::base::message_builder::{AdditionalBuilder, AnswerBuilder, StaticCompressor};
use domain::base::{Message, MessageBuilder, Name, Rtype, ToName, UnknownRecordData};

use crate::Zone;

/// What a client without EDNS takes.
const PLAIN_BYTES: u16 = 512;
/// This crosses any path in one packet.
const FAR_BYTES: u16 = 1232;
const LOOPBACK_BYTES: u16 = 65_000;
const OPT_BYTES: usize = 11;
/// No record in a reply is shorter.
const LEAST_RECORD_BYTES: usize = 12;

/// How a message came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Udp,
    /// From this machine, so a large reply is neither split nor a means to flood others.
    LoopbackUdp,
    Tcp,
}

type Target = StaticCompressor<Vec<u8>>;

/// Gives nothing for what is no request. Without a zone, the reply is a server's failure.
pub fn answer(zone: Option<&Zone>, request: &[u8], way: Way) -> Option<Vec<u8>> {
    let request = Message::from_octets(request).ok().filter(|it| !it.header().qr())?;
    let opt = request.opt();
    let most = if way == Way::Udp { FAR_BYTES } else { LOOPBACK_BYTES };
    let room = match (way, &opt) {
        (Way::Tcp, _) => u16::MAX,
        (_, Some(opt)) => opt.udp_payload_size().clamp(PLAIN_BYTES, most),
        (_, None) => PLAIN_BYTES,
    };
    let Ok(mut reply) = MessageBuilder::from_target(Target::new(Vec::with_capacity(512)));
    reply.set_push_limit(usize::from(room) + 1 - if opt.is_some() { OPT_BYTES } else { 0 });
    let mut reply = reply.start_answer(&request, Rcode::NOERROR).ok()?;
    let is_known = opt.as_ref().is_none_or(|it| it.version() == 0);
    let (code, mut reply) = match (request.sole_question(), zone) {
        _ if !is_known => (OptRcode::BADVERS, reply.additional()),
        _ if request.header().opcode() != Opcode::QUERY => (OptRcode::NOTIMP, reply.additional()),
        (Err(_), _) => (OptRcode::FORMERR, reply.additional()),
        (Ok(it), _)
            if it.qclass() != Class::IN || matches!(it.qtype(), Rtype::AXFR | Rtype::IXFR) =>
        {
            (OptRcode::REFUSED, reply.additional())
        }
        (_, None) => (OptRcode::SERVFAIL, reply.additional()),
        (Ok(question), Some(zone)) => {
            reply.header_mut().set_aa(true);
            look_up(zone, question.qname(), question.qtype(), room.into(), reply)
        }
    };
    reply.header_mut().set_rcode(code.rcode());
    if opt.is_some() {
        reply.clear_push_limit();
        let added = reply.opt(|opt| {
            opt.set_udp_payload_size(FAR_BYTES);
            opt.set_rcode(code);
            Ok(())
        });
        added.ok()?;
    }
    Some(reply.finish().into_target())
}

fn look_up(
    zone: &Zone,
    name: &impl ToName,
    kind: Rtype,
    room: usize,
    mut reply: AnswerBuilder<Target>,
) -> (OptRcode, AdditionalBuilder<Target>) {
    let Some(path) = zone.find(name) else { return (OptRcode::NXDOMAIN, reply.additional()) };
    let mut found = Vec::from_iter(zone.at(&path, kind).take(room / LEAST_RECORD_BYTES + 1));
    // Many clients use only the first.
    fastrand::shuffle(&mut found);
    // Resolvers keep a set of records together, so they share one TTL.
    let ttl = found.iter().map(|it| it.2).min().unwrap_or(0);
    let is_whole =
        found.iter().all(|&(kind, data, _)| reply.push((name, ttl, raw(kind, data))).is_ok());
    reply.header_mut().set_tc(!is_whole);
    let mut reply = reply.additional();
    let services = found.iter().filter(|it| is_whole && it.0 == Rtype::SRV);
    let mut targets = Vec::from_iter(services.filter_map(|it| Name::from_slice(&it.1[6..]).ok()));
    targets.sort_unstable();
    targets.dedup();
    // A client would take a part of a target's addresses for all of them.
    if !targets.into_iter().all(|target| add_addresses(zone, target, room, &mut reply)) {
        reply.rewind();
    }
    (OptRcode::NOERROR, reply)
}

/// Says whether they fit.
fn add_addresses(
    zone: &Zone,
    target: &Name<[u8]>,
    room: usize,
    reply: &mut AdditionalBuilder<Target>,
) -> bool {
    let Some(path) = zone.find(&target) else { return true };
    [Rtype::A, Rtype::AAAA].into_iter().all(|kind| {
        let found = || zone.at(&path, kind).take(room / LEAST_RECORD_BYTES + 1);
        let ttl = found().map(|it| it.2).min().unwrap_or(0);
        found().all(|(kind, data, _)| reply.push((target, ttl, raw(kind, data))).is_ok())
    })
}

fn raw(kind: Rtype, data: &[u8]) -> UnknownRecordData<&[u8]> {
    UnknownRecordData::from_octets(kind, data).expect("a record's length was checked")
}
