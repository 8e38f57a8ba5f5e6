//! Asks a node whether it answers.

use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(2);

pub struct Probe(ureq::Agent);

impl Default for Probe {
    fn default() -> Self {
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .http_status_as_error(false)
            .max_idle_connections(0);
        Probe(config.timeout_global(Some(TIMEOUT)).build().into())
    }
}

impl Probe {
    /// The state of the node at this URL if it answers, and otherwise the reason why it does not.
    pub fn health(&self, http: &str) -> Result<String, String> {
        let mut reply =
            self.0.get(format!("{http}/v1/health")).call().map_err(|error| match error {
                ureq::Error::Io(error) if error.kind() == std::io::ErrorKind::ConnectionRefused => {
                    "not listening yet".into()
                }
                error => format!("no reply ({error})"),
            })?;
        let body: serde_json::Value =
            serde_json::from_reader(reply.body_mut().as_reader()).unwrap_or_default();
        let text = |key: &str| body[key].as_str().map(String::from);
        if reply.status().is_success() {
            Ok(text("state").unwrap_or_default())
        } else {
            Err(text("reason").or(text("error")).unwrap_or_else(|| reply.status().to_string()))
        }
    }
}
