//! The dates of the certificate that clients are served with.

use std::time::{Duration, SystemTime};

use rustls::pki_types::{CertificateDer, pem::PemObject};
use x509_cert::der::Decode;
use x509_cert::time::Validity;

/// The longest notice of a certificate's end. One that is renewed on time must get no warning, so
/// a short-lived one gets a tenth of its life.
const NOTICE: Duration = Duration::from_hours(30 * 24);
/// How far the issuer's clock may be ahead of this one.
const SKEW: Duration = Duration::from_mins(5);

/// The dates of each certificate in a chain, the node's own first.
pub(crate) struct Dates(Vec<Validity>);

impl Dates {
    pub fn of(chain: &str) -> Self {
        let dates = CertificateDer::pem_slice_iter(chain.as_bytes()).map_while(|der| {
            Some(*x509_cert::Certificate::from_der(&der.ok()?).ok()?.tbs_certificate().validity())
        });
        Self(dates.collect())
    }

    /// Why no client would accept it. Clients may find a way round an issuer that has expired.
    pub fn fault(&self, now: SystemTime) -> Option<String> {
        Some(format!("the certificate {}", complaint(self.0.first()?, now, Duration::ZERO)?))
    }

    pub fn warning(&self, now: SystemTime) -> Option<String> {
        self.0.iter().enumerate().find_map(|(index, dates)| {
            let [begins, ends] =
                [dates.not_before, dates.not_after].map(|it| it.to_unix_duration());
            let complaint = complaint(dates, now, NOTICE.min(ends.saturating_sub(begins) / 10))?;
            let which = if index == 0 { "the" } else { "an issuer's" };
            Some(format!(
                "{which} certificate in `tls-cert` {complaint}; replace that file, and send SIGHUP"
            ))
        })
    }
}

fn complaint(dates: &Validity, now: SystemTime, notice: Duration) -> Option<String> {
    let Validity { not_before: begins, not_after: ends, .. } = dates;
    if now + SKEW < begins.to_system_time() {
        Some(format!("is not valid before {begins}"))
    } else if now > ends.to_system_time() {
        Some(format!("expired at {ends}"))
    } else {
        (now + notice > ends.to_system_time()).then(|| format!("expires at {ends}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_notice_fits_the_life_of_each_certificate_in_the_chain() {
        let day = |it: u64| SystemTime::UNIX_EPOCH + Duration::from_hours(24 * it);
        let lasting =
            |days| Validity::new(day(1).try_into().unwrap(), day(1 + days).try_into().unwrap());
        let warns = |lives: &[u64], today| {
            Dates(lives.iter().copied().map(lasting).collect())
                .warning(day(today))
                .unwrap_or_default()
        };
        assert_eq!([warns(&[3650], 3620), warns(&[90], 81), warns(&[], 1)], ["", "", ""]);
        assert!(
            warns(&[3650], 3622).contains("expires at") && warns(&[90], 83).contains("expires at")
        );
        assert!(warns(&[90], 92).contains("expired at 1970-04-02"));
        assert!(warns(&[90], 0).contains("not valid before"));
        assert!(warns(&[90, 10], 12).starts_with("an issuer's"));
        assert_eq!(Dates(vec![lasting(90), lasting(10)]).fault(day(89)), None);
    }
}
