//! DDL on the node, alone or as part of a transaction.

use std::sync::Arc;

use meshrow_api::Statement;
use meshrow_node::Role;
use meshrow_schema::lexer::{Token, starts_with, tokenize};
use meshrow_schema::{Catalog, Index};
use meshrow_store::{Line, SCHEMA_CHANGED};

use super::Session;
use crate::error::{Error, Result, fail};
use crate::prepared::Prepared;
use crate::settings::Dialect;
use crate::translate::index_trial;

impl Session {
    pub(super) async fn change_schema(&mut self, prepared: &Prepared, last: bool) -> Result<()> {
        self.check_may(Role::Admin)?;
        if prepared.stands_alone && !self.commits(last) {
            fail!(ACTIVE_TRANSACTION, "CONCURRENTLY cannot run inside a transaction block");
        }
        let sql = &prepared.sql;
        let has_read = !self.begin().sources.is_empty();
        let is_alone = self.commits(last) && self.begin().is_empty() && !has_read;
        if prepared.reading.dialect == Dialect::Postgres {
            self.check_meaning(prepared, is_alone).await?;
            prepared.refusal.clone().map_or(Ok(()), Err)?;
            Box::pin(self.try_index(prepared)).await?;
        }
        if is_alone {
            // No statement needs the new schema, so only the voters' schema judges the change.
            self.begin().ddl.push(sql.to_owned());
            return self.commit(Vec::new()).await.map(drop);
        }
        let live = self.live_schema().await?.clone();
        self.begin().has_answered_ddl |= has_read || !self.commit_follows;
        self.begin().add_ddl(&live, sql)
    }

    /// PostgreSQL makes no index if a row's entry cannot be computed.
    async fn try_index(&mut self, prepared: &Prepared) -> Result<()> {
        let schema = self.schema().await?.clone();
        let Some(sql) = index_trial(&prepared.sql, &schema, &prepared.reading) else {
            return Ok(());
        };
        let line = Line {
            statement: Statement::new(sql, []),
            made_for: Some(schema.stored.clone()),
            ..self.line(prepared, Vec::new())?
        };
        self.rehearse(Some(&Arc::new(line))).await??;
        Ok(())
    }

    /// Whether a view or an added column means what it does in PostgreSQL depends on the schema. So a
    /// transaction's DDL starts from the agreed one, which has every change that any node has confirmed.
    async fn check_meaning(&mut self, prepared: &Prepared, is_alone: bool) -> Result<()> {
        let tokens = tokenize(&prepared.sql);
        let depends =
            !starts_with(&tokens, &["CREATE", "TABLE"]) || starts_with(&tokens[2..], &["IF"]);
        if self.begin().ddl.is_empty() && (depends || !is_alone) {
            let agreed = self.server.node.agreed_catalog(self.settings.timeout);
            self.link.attend(async { agreed.await.map_err(Error::of_ddl) }).await?;
        }
        if !depends {
            return Ok(());
        }
        let catalog = self.schema().await?.catalog.clone();
        let old = prepared.made_for.catalog();
        // Dropping a column drops its indexes.
        let drops = tokens.iter().any(|it| it.is("DROP"));
        if catalog.named_in(&tokens) != old.named_in(&tokens)
            || drops && indexes_of(&catalog, &tokens) != indexes_of(old, &tokens)
        {
            fail!(SERIALIZATION, "{SCHEMA_CHANGED}");
        }
        Ok(())
    }
}

/// The indexes of the tables that a statement names.
fn indexes_of<'c>(catalog: &'c Catalog, tokens: &[Token]) -> Vec<&'c Index> {
    let (tables, _) = catalog.named_in(tokens);
    catalog.indexes.iter().filter(|it| tables.iter().any(|table| table.name == it.table)).collect()
}
