//! Reads over the PostgreSQL wire, on a connection that is kept for as long as it lasts.

use tokio_postgres::{Client, NoTls, SimpleQueryMessage, error::SqlState};

use super::PATIENCE;
use crate::{history::Failure, http::malformed};

#[derive(Default)]
pub struct Postgres {
    client: Option<Client>,
}

impl Postgres {
    /// The first cell of a query's first row.
    pub async fn cell(&mut self, url: &str, sql: &str) -> Result<String, Failure> {
        let reply = tokio::time::timeout(PATIENCE, self.query(url, sql)).await;
        let messages =
            reply.map_err(|_| Failure::NoReply("the client gave up".into()))?.map_err(failure)?;
        let cell = messages.iter().find_map(|message| match message {
            SimpleQueryMessage::Row(row) => row.get(0),
            _ => None,
        });
        cell.map(String::from).ok_or_else(|| malformed("a result has no row"))
    }

    async fn query(
        &mut self,
        url: &str,
        sql: &str,
    ) -> Result<Vec<SimpleQueryMessage>, tokio_postgres::Error> {
        let client = match self.client.take().filter(|client| !client.is_closed()) {
            Some(client) => client,
            None => {
                let (client, connection) = tokio_postgres::connect(url, NoTls).await?;
                tokio::spawn(connection);
                client
            }
        };
        let messages = client.simple_query(sql).await?;
        self.client = Some(client);
        Ok(messages)
    }
}

/// Gives an error the code that HTTP has for it.
fn failure(error: tokio_postgres::Error) -> Failure {
    let Some(error) = error.as_db_error() else { return Failure::NoReply(error.to_string()) };
    let code = match error.code() {
        &SqlState::CANNOT_CONNECT_NOW => "not_ready",
        &SqlState::UNDEFINED_TABLE => "bad_sql",
        other => other.code(),
    };
    Failure::Error { code: code.into(), message: error.message().into(), token: None }
}
