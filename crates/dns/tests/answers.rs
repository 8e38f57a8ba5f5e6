//! Rows go in, and replies are read back by the library's parser.

use domain::base::iana::{Opcode, OptRcode};
use domain::base::{Message, MessageBuilder, Name, RecordSection, Rtype};
use domain::rdata::AllRecordData;
use meshrow_dns::{Record, Way, Zone, answer};
use meshrow_model::Value;

fn record(name: &str, kind: &str, value: &str, ttl: i64) -> Result<Record, String> {
    Record::of(&[name.into(), kind.into(), value.into(), Value::Integer(ttl)])
}

fn zone(rows: &[(&str, &str, &str, i64)]) -> Zone {
    let mut zone = Zone::default();
    for (id, &(name, kind, value, ttl)) in (1..).zip(rows) {
        zone.set(id, Some(Ok(record(name, kind, value, ttl).unwrap())));
    }
    zone
}

fn question(name: &str, kind: Rtype, edns: Option<(u16, u8)>) -> Vec<u8> {
    let mut message = MessageBuilder::new_vec().question();
    message.header_mut().set_id(77);
    message.header_mut().set_rd(true);
    message.push((Name::vec_from_str(name).unwrap(), kind)).unwrap();
    let mut message = message.additional();
    if let Some((size, version)) = edns {
        let added = message.opt(|opt| {
            opt.set_udp_payload_size(size);
            opt.set_version(version);
            Ok(())
        });
        added.unwrap();
    }
    message.finish()
}

fn send(zone: Option<&Zone>, request: &[u8], way: Way) -> Message<Vec<u8>> {
    let reply = Message::from_octets(answer(zone, request, way).unwrap()).unwrap();
    assert!(reply.header().qr() && !reply.header().ra() && reply.header().id() == 77);
    reply
}

fn lines(section: RecordSection<Vec<u8>>) -> Vec<String> {
    let records = section.into_records::<AllRecordData<_, _>>().map(Result::unwrap);
    let records = records.filter(|it| it.rtype() != Rtype::OPT);
    let mut lines = Vec::from_iter(
        records.map(|it| format!("{} {} {}", it.owner(), it.ttl().as_secs(), it.data())),
    );
    lines.sort();
    lines
}

fn ask(zone: &Zone, name: &str, kind: Rtype) -> (OptRcode, Vec<String>) {
    let reply = send(Some(zone), &question(name, kind, None), Way::Udp);
    assert!(reply.header().aa() && !reply.header().tc());
    (reply.opt_rcode(), lines(reply.answer().unwrap()))
}

#[test]
fn each_type_is_answered_whatever_the_case_or_the_final_dot() {
    let zone = zone(&[
        ("Web.Example.", "a", " 10.0.0.1 ", 30),
        ("web.example", "A", "10.0.0.1", 5),
        ("web.example", "A", "10.0.0.2", 60),
        ("web.example", "AAAA", "fd00::1", 7),
        ("web.example", "TXT", r#""v=1; a \"b\"" "\065é" word"#, 8),
        ("_http._tcp.example", "SRV", "1 2 8080 web.example", 9),
        ("_http._tcp.example", "SRV", "1 2 8081 web.example.", 9),
    ]);
    assert_eq!(
        ask(&zone, "wEB.example", Rtype::A).1,
        ["wEB.example 5 10.0.0.1", "wEB.example 5 10.0.0.2"]
    );
    assert_eq!(ask(&zone, "web.example", Rtype::AAAA).1, ["web.example 7 fd00::1"]);
    assert_eq!(
        ask(&zone, "web.example", Rtype::TXT).1,
        [r#"web.example 8 "v=1; a \"b\"" "A\195\169" "word""#]
    );
    assert_eq!(ask(&zone, "web.example", Rtype::ANY).1.len(), 4);
    let reply = send(Some(&zone), &question("_http._tcp.example", Rtype::SRV, None), Way::Udp);
    let services = [8080, 8081].map(|port| format!("_http._tcp.example 9 1 2 {port} web.example"));
    assert_eq!(lines(reply.answer().unwrap()), services);
    let addresses = ["web.example 5 10.0.0.1", "web.example 5 10.0.0.2", "web.example 7 fd00::1"];
    assert_eq!(lines(reply.additional().unwrap()), addresses);
}

#[test]
fn a_name_exists_if_it_or_one_below_it_has_records_or_a_wildcard_covers_it() {
    let zone = zone(&[("a.b.example", "A", "10.0.0.1", 1), ("*.example", "A", "10.0.0.9", 1)]);
    for (name, kind, code, count) in [
        ("a.b.example", Rtype::TXT, OptRcode::NOERROR, 0),
        ("b.example", Rtype::A, OptRcode::NOERROR, 0),
        ("c.b.example", Rtype::A, OptRcode::NXDOMAIN, 0),
        ("x.a.b.example", Rtype::A, OptRcode::NXDOMAIN, 0),
        ("x.y.example", Rtype::A, OptRcode::NOERROR, 1),
        ("bb.example", Rtype::A, OptRcode::NOERROR, 1),
        ("exampl", Rtype::A, OptRcode::NXDOMAIN, 0),
    ] {
        let (given, records) = ask(&zone, name, kind);
        assert_eq!((given, records.len()), (code, count), "{name}");
    }
}

#[test]
fn a_record_stays_until_the_last_row_that_gives_it_goes() {
    let mut zone = zone(&[("a", "A", "10.0.0.1", 1), ("a", "A", "10.0.0.1", 1)]);
    zone.set(1, Some(record("a", "A", "10.0.0.256", 1)));
    assert_eq!((ask(&zone, "a", Rtype::A).1.len(), zone.skipped().unwrap().0), (1, 1));
    zone.set(2, None);
    assert_eq!(ask(&zone, "a", Rtype::A).0, OptRcode::NXDOMAIN);
    zone.set(1, Some(record("b", "A", "10.0.0.1", 1)));
    assert_eq!((ask(&zone, "b", Rtype::A).1.len(), zone.skipped()), (1, None));
}

#[test]
fn a_ttl_may_be_a_number_in_a_text_column() {
    let of = |ttl: Value| Record::of(&["a".into(), "A".into(), "10.0.0.1".into(), ttl]);
    assert!(of("5\r".into()).unwrap() == of(5.into()).unwrap());
    assert!(of("5m".into()).is_err() && of("-1".into()).is_err());
}

#[test]
fn a_bad_row_says_what_is_wrong() {
    let (label, text) = ("x".repeat(64), format!("\"{}\"", "x".repeat(256)));
    let huge = format!("\"{}\" ", "x".repeat(255)).repeat(300);
    for (name, kind, value, ttl, words) in [
        (&*label, "A", "10.0.0.1", 1, "is no name"),
        ("a..b", "A", "10.0.0.1", 1, "is no name"),
        ("", "A", "10.0.0.1", 1, "is no name"),
        ("a", "CNAME", "b", 1, "a type other than"),
        ("a", "A", "10.0.0.1", -1, "needs a ttl"),
        ("a", "A", "fd00::1", 1, "bad value for A"),
        ("a", "A", "", 1, "bad value for A"),
        ("a", "A", "10.0.0.1 10.0.0.2", 1, "bad value for A"),
        ("a", "A", r"\# 3 010203", 1, "bad value for A"),
        ("a", "A", "10.0.0.1\nb 1 IN A 10.0.0.2", 1, "bad value for A"),
        ("a", "SRV", "1 2 70000 b", 1, "bad value for SRV"),
        ("a", "SRV", "1 2 80", 1, "bad value for SRV"),
        ("a", "TXT", "v=1; k=2", 1, "semicolon"),
        ("a", "TXT", "\"open", 1, "bad value for TXT"),
        ("a", "TXT", "", 1, "bad value for TXT"),
        ("a", "TXT", &text, 1, "bad value for TXT"),
        ("a", "TXT", &huge, 1, "bad value for TXT"),
    ] {
        let error = record(name, kind, value, ttl).expect_err(value);
        assert!(error.contains(words), "{error}");
    }
}

#[test]
fn a_large_answer_is_cut_to_what_its_way_carries_and_says_so() {
    let mut zone = Zone::default();
    for id in 0..300 {
        zone.set(id, Some(record("big", "A", &format!("10.0.{}.{}", id / 256, id % 256), 1)));
    }
    zone.set(300, Some(record("s", "SRV", "1 1 1 big", 1)));
    for (way, edns, room, is_cut) in [
        (Way::Udp, None, 512, true),
        (Way::Udp, Some((8192, 0)), 1232, true),
        (Way::LoopbackUdp, Some((2000, 0)), 2000, true),
        (Way::LoopbackUdp, Some((8192, 0)), 8192, false),
        (Way::Tcp, None, 65_535, false),
    ] {
        let reply = send(Some(&zone), &question("big", Rtype::A, edns), way);
        let (bytes, count) = (reply.as_slice().len(), lines(reply.answer().unwrap()).len());
        assert!(bytes <= room && (count == 300 || bytes + 16 > room), "{bytes} of {room}");
        assert_eq!(
            (reply.header().tc(), count < 300, reply.opt().is_some()),
            (is_cut, is_cut, edns.is_some())
        );
        let service = send(Some(&zone), &question("s", Rtype::SRV, edns), way);
        let addresses = lines(service.additional().unwrap()).len();
        assert_eq!((service.header().tc(), addresses), (false, if is_cut { 0 } else { 300 }));
    }
}

#[test]
fn what_it_cannot_answer_gets_the_fitting_code() {
    let (zone, plain) = (Zone::default(), question("a", Rtype::A, None));
    let code = |zone, request: &[u8]| send(zone, request, Way::Udp).opt_rcode();
    assert_eq!(code(None, &plain), OptRcode::SERVFAIL);
    assert_eq!(code(Some(&zone), &question("a", Rtype::AXFR, None)), OptRcode::REFUSED);
    assert_eq!(code(Some(&zone), &question("a", Rtype::A, Some((512, 1)))), OptRcode::BADVERS);
    assert_eq!(code(Some(&zone), &plain[..plain.len() - 1]), OptRcode::FORMERR);
    let mut update = Message::from_octets(plain.clone()).unwrap();
    update.header_mut().set_opcode(Opcode::UPDATE);
    assert_eq!(code(Some(&zone), update.as_slice()), OptRcode::NOTIMP);
    let reply = answer(Some(&zone), &plain, Way::Udp).unwrap();
    assert_eq!(answer(Some(&zone), &reply, Way::Udp), None);
}

#[test]
fn no_damaged_message_or_odd_value_panics() {
    let zone = zone(&[("a.b", "SRV", "1 1 1 a.b", 1), ("a.b", "A", "10.0.0.1", 1)]);
    let mut rng = fastrand::Rng::with_seed(1);
    let pieces = ["\"", "\\", "\\#", "(", ")", " ", "1", "999", ".", "@", "$", "é", "\0", "a"];
    for _ in 0..50_000 {
        let mut request = question("a.b", Rtype::SRV, Some((1232, 0)));
        for _ in 0..rng.usize(1..4) {
            let at = rng.usize(..request.len());
            request[at] = rng.choice([0, 1, 12, 0xc0, 0xff, rng.clone().u8(..)]).unwrap();
        }
        request.truncate(rng.usize(..2 * request.len()));
        assert!(answer(Some(&zone), &request, Way::Udp).is_none_or(|it| it.len() <= 1232));
        let text = String::from_iter((0..rng.usize(..9)).map(|_| rng.choice(pieces).unwrap()));
        let _ = record(&text, "A", "10.0.0.1", 1);
        let _ = record("a", rng.choice(["A", "AAAA", "TXT"]).unwrap(), &text, 1);
        let _ = record("a", "SRV", &format!("1 1 1 {text}"), 1);
    }
}
