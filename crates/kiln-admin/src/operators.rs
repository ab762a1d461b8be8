//! Named operators. Each is an immutable document in the archive, named by its token's hash.

use std::collections::BTreeMap;
use std::str::FromStr;

use aws_lc_rs::digest::{SHA256, digest};
use jiff::Timestamp;
use serde::de::IntoDeserializer;
use serde::{Deserialize, Serialize};

use crate::{Admin, Error};

pub(crate) const COLLECTION: &str = "operators";
const MAX_NAME_LENGTH: usize = 254;
/// The identity of `console.token`.
pub(crate) const SHARED_TOKEN_NAME: &str = "console.token";

/// What an operator may do. Each role includes the previous ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Reads the overview, transcripts and actions.
    Viewer,
    /// Listens to calls and exports them.
    Listener,
    /// Resolves parked actions.
    Approver,
    /// Sees card and bank numbers, erases calls and reads the access log.
    Administrator,
}

impl FromStr for Role {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::deserialize(text.into_deserializer())
    }
}

/// A person or a program that uses the console.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operator {
    /// The name in audit records, in lower case.
    pub name: String,
    /// The operator's rights.
    pub role: Role,
    /// When the token was issued.
    pub created_at: Timestamp,
}

/// Operators by the hash of their token.
pub(crate) type OperatorTable = BTreeMap<String, Operator>;

/// Tokens are random, so the hash needs no salt or stretching.
pub(crate) fn hash_token(token: &str) -> String {
    hex::encode(digest(&SHA256, token.as_bytes()))
}

impl Admin {
    /// Adds an operator and returns a new token, which replaces any earlier token and role of `name`.
    pub fn add_operator(&self, name: &str, role: Role) -> Result<String, Error> {
        let name = name.to_ascii_lowercase();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".@_+-'".contains(&byte);
        if !(1..=MAX_NAME_LENGTH).contains(&name.len())
            || !name.bytes().all(is_allowed)
            || name == SHARED_TOKEN_NAME
        {
            return Err(Error::InvalidRequest(format!(
                "invalid operator name {name:?}: expected 1 to {MAX_NAME_LENGTH} ASCII letters, digits \
                 or .@_+-' other than {SHARED_TOKEN_NAME:?}"
            )));
        }
        self.revoke_tokens(&name, 0)?;
        let token = format!("kiln_{}", hex::encode(rand::random::<[u8; 24]>()));
        let operator = Operator {
            name,
            role,
            created_at: Timestamp::now(),
        };
        self.put_json(COLLECTION, &hash_token(&token), &operator)?;
        // Of two concurrent additions, at least one sees the other here.
        self.revoke_tokens(&operator.name, 1)?;
        Ok(token)
    }

    /// Removes an operator. Consoles refuse the token and the name from their next refresh.
    pub fn revoke_operator(&self, name: &str) -> Result<(), Error> {
        match self.revoke_tokens(name, 0)? {
            0 => Err(Error::NotFound(format!("operator {name:?}"))),
            _ => Ok(()),
        }
    }

    /// Returns the operators, ordered by name.
    pub fn list_operators(&self) -> Result<Vec<Operator>, Error> {
        self.reapply_decisions()?;
        let mut operators =
            Vec::from_iter(self.read_operators(&OperatorTable::new())?.into_values());
        operators.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(operators)
    }

    /// Reads only the documents that `known` lacks. An operator whose document is damaged has no rights.
    pub(crate) fn read_operators(&self, known: &OperatorTable) -> Result<OperatorTable, Error> {
        let archive = self.reader.archive();
        let (known_hashes, new_hashes): (Vec<_>, Vec<_>) =
            (archive.list_documents(COLLECTION)?.into_iter())
                .partition(|hash| known.contains_key(hash));
        let mut table: OperatorTable = (known_hashes.iter())
            .map(|hash| (hash.clone(), known[hash].clone()))
            .collect();
        let results =
            archive.map_concurrently(&new_hashes, |hash| self.read_json(COLLECTION, hash));
        for (hash, result) in new_hashes.into_iter().zip(results) {
            let operator = Error::collect_damage(result, &mut Vec::new())?.flatten();
            table.extend(operator.map(|operator| (hash, operator)));
        }
        Ok(table)
    }

    /// Revokes the tokens of `name` except the newest `kept_count`, and returns their number. A damaged
    /// document is revoked too: it may be of `name`, and a console may have read it before the damage.
    fn revoke_tokens(&self, name: &str, kept_count: usize) -> Result<usize, Error> {
        let mut hashes = self.reader.archive().list_documents(COLLECTION)?;
        let table = self.read_operators(&OperatorTable::new())?;
        hashes.retain(|hash| !table.contains_key(hash));
        let mut tokens = Vec::from_iter(table.into_iter().filter_map(|(hash, operator)| {
            (operator.name.eq_ignore_ascii_case(name)).then_some((operator.created_at, hash))
        }));
        tokens.sort();
        hashes.extend(
            tokens
                .into_iter()
                .rev()
                .skip(kept_count)
                .map(|(_, hash)| hash),
        );
        for hash in &hashes {
            self.restore_guard.record_revocation(hash)?;
            self.reader.archive().delete_document(COLLECTION, hash)?;
        }
        Ok(hashes.len())
    }
}
