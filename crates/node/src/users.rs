//! The file of access tokens, which has a client's name, role, access token and grants on each line.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use meshrow_store::{Caller, Grants, Role, Tables};
use subtle::ConstantTimeEq;

/// A shorter token could be guessed.
const MIN_TOKEN_BYTES: usize = 16;

/// One line of the tokens file.
pub struct User {
    pub caller: Caller,
    pub access_token: String,
}

impl User {
    /// Whether a reload has removed or changed its line.
    pub fn is_removed(&self) -> bool {
        self.caller.is_removed()
    }

    pub(crate) fn remove(&self) {
        self.caller.remove();
    }

    pub(crate) fn has_access_token(&self, token: &str) -> bool {
        self.access_token.as_bytes().ct_eq(token.as_bytes()).into()
    }

    pub(crate) fn has_same_line(&self, other: &Self) -> bool {
        let [own, its] =
            [self, other].map(|it| (it.caller.name(), it.caller.role(), it.caller.grants()));
        own == its && self.access_token == other.access_token
    }
}

/// No message quotes the file, since any word of a line may be a token.
pub(crate) fn parse(text: &str) -> Result<Vec<Arc<User>>> {
    let mut users = Vec::<Arc<User>>::new();
    for (number, line) in (1..).zip(text.replace("\r\n", "\n").split(['\n', '\r'])) {
        let words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
        let user = match Vec::from_iter(words)[..] {
            [] => continue,
            [name, role, token, ref grants @ ..] => {
                user(name, role, token, grants).with_context(|| format!("line {number}"))?
            }
            _ => bail!("line {number} is not `NAME ROLE TOKEN [GRANT]...`"),
        };
        ensure!(
            users
                .iter()
                .all(|it| it.caller.name() != user.caller.name()
                    && it.access_token != user.access_token),
            "line {number} repeats an earlier name or token"
        );
        users.push(Arc::new(user));
    }
    ensure!(!users.is_empty(), "it has no tokens");
    Ok(users)
}

fn user(name: &str, role: &str, token: &str, words: &[&str]) -> Result<User> {
    let role = Role::ALL.into_iter().find(|known| known.name().eq_ignore_ascii_case(role));
    let role = role.context("the role is not metrics, read, write or admin")?;
    // It would be a token that is easy to guess, and has no limits.
    ensure!(grants(Role::Write, &[token]).is_err(), "the token must come before the grants");
    ensure!(
        token.len() >= MIN_TOKEN_BYTES && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "a token needs at least {MIN_TOKEN_BYTES} printable ASCII characters"
    );
    let caller = Caller::new(name, role, grants(role, words)?);
    Ok(User { caller, access_token: token.into() })
}

fn grants(role: Role, words: &[&str]) -> Result<Grants> {
    let (mut grants, mut read, mut write) = (Grants::default(), None, None);
    for word in words {
        let (key, value) = word.split_once('=').unwrap_or_default();
        let key = key.to_ascii_lowercase();
        let count =
            || value.parse().ok().with_context(|| format!("`{key}` needs a number from 1 up"));
        let (is_repeated, roles): (_, &[_]) = match &*key {
            "read" => (read.replace(tables(value)?).is_some(), &[Role::Read, Role::Write]),
            "write" => (write.replace(tables(value)?).is_some(), &[Role::Write]),
            "max_rows" => (grants.max_rows.replace(count()?).is_some(), &[Role::Write]),
            "rows_per_second" => {
                (grants.rows_per_second.replace(count()?).is_some(), &[Role::Write])
            }
            _ => bail!(
                "only read=TABLES, write=TABLES, max_rows=N and rows_per_second=N may follow the \
                 token, each without spaces"
            ),
        };
        ensure!(!is_repeated, "`{key}` is given twice");
        ensure!(roles.contains(&role), "the role `{}` cannot have `{key}`", role.name());
    }
    // Once a line names any table, it reaches only those that it names.
    (grants.read, grants.write) = match (read, write) {
        (None, None) => (Tables::All, Tables::All),
        (Some(read), None) => (read, Tables::Named(BTreeSet::new())),
        (None, Some(write)) => (write.clone(), write),
        (Some(Tables::All), Some(write)) => (Tables::All, write),
        (Some(Tables::Named(read)), Some(Tables::Named(write))) => {
            (Tables::Named(&read | &write), Tables::Named(write))
        }
        (Some(_), Some(Tables::All)) => bail!("`write=*` reads every table, whatever `read` says"),
    };
    Ok(grants)
}

fn tables(list: &str) -> Result<Tables> {
    if list == "*" {
        return Ok(Tables::All);
    }
    let names: BTreeSet<_> = list.split(',').map(str::to_ascii_lowercase).collect();
    ensure!(
        names.iter().all(|name| !name.is_empty() && !name.contains(['*', '"', '\''])),
        "tables are given as `*`, or as whole names with commas between them, and no spaces or quotes"
    );
    Ok(Tables::Named(names))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tokens_file_may_have_comments_blank_lines_and_any_line_ending() {
        let text =
            "# Clients\r\n\r\nproxy\tREAD  0123456789abcdef # edge\r\nops admin 0123456789abcdeg";
        let [proxy, ops] = &parse(text).unwrap()[..] else { panic!("there are two") };
        assert_eq!((proxy.caller.role(), ops.caller.role()), (Role::Read, Role::Admin));
        assert!(
            proxy.has_access_token("0123456789abcdef")
                && !proxy.has_access_token("0123456789abcde")
        );
    }

    #[test]
    fn a_line_that_names_tables_reaches_only_those() {
        for (role, grants, reads, writes) in [
            ("write", "", "abc", "abc"),
            ("write", "max_rows=5", "abc", "abc"),
            ("write", "write=A", "a", "a"),
            ("write", "read=a,b", "ab", ""),
            ("write", "read=*", "abc", ""),
            ("write", "write=a read=b", "ab", "a"),
            ("write", "read=* write=a", "abc", "a"),
            ("read", "read=b", "b", ""),
            ("metrics", "", "", ""),
        ] {
            let users = parse(&format!("it {role} 0123456789abcdef {grants}")).unwrap();
            let those = |may: fn(&Caller, &str) -> bool| {
                String::from_iter(
                    ["a", "b", "c"].into_iter().filter(|it| may(&users[0].caller, it)),
                )
            };
            assert_eq!(
                [those(Caller::may_read), those(Caller::may_write)],
                [reads, writes],
                "{grants}"
            );
        }
    }

    #[test]
    fn a_bad_tokens_file_is_refused_without_showing_a_token() {
        for (text, cause) in [
            ("# nothing", "no tokens"),
            ("read 0123456789abcdef", "line 1 is not"),
            ("a 0123456789abcdef read", "the role"),
            ("a read 0123", "at least 16"),
            ("a read 0123456789abcdef\nb admin 0123456789abcdef", "line 2 repeats"),
            ("a read read=routes,services", "before the grants"),
            ("a read 0123456789abcdef 0123456789abcdeg=", "may follow the token"),
            ("a read 0123456789abcdef read=a, b", "no spaces"),
            ("a read 0123456789abcdef read=cert*", "whole names"),
            ("a read 0123456789abcdef read=a read=b", "twice"),
            ("a read 0123456789abcdef write=a", "cannot have `write`"),
            ("a admin 0123456789abcdef read=a", "cannot have `read`"),
            ("a write 0123456789abcdef read=a write=*", "reads every table"),
            ("a write 0123456789abcdef max_rows=0", "from 1 up"),
        ] {
            let error = format!("{:#}", parse(text).err().unwrap());
            assert!(error.contains(cause) && !error.contains("0123"), "{error}");
        }
    }
}
