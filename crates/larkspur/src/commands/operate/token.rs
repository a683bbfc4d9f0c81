//! `token` and `operator`.

use std::io::Write;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use larkspur_client::publishers::ChosenToken;
use larkspur_intake::publishers::messages::{NewToken, ShownToken};
use larkspur_publishers::{
    Operation, OperatorRole, OperatorToken, Publishers, ScopeKind, ScopePrefix, Token, TokenHash,
};
use serde::de::DeserializeOwned;
use serde_json::json;

use super::network::EditOptions;
use super::table::{self, joined, time, word};

#[derive(clap::Subcommand)]
pub enum TokenAction {
    /// Make a token and print it. Only its hash is kept, so it cannot be shown again
    Add {
        publisher: String,
        #[command(flatten)]
        common: TokenArgs,
        /// The only kinds of purge that it may send: urls, tags, prefixes, hosts or all
        #[arg(long, value_name = "KIND", value_delimiter = ',', value_parser = parse::<ScopeKind>)]
        kinds: Option<Vec<ScopeKind>>,
        /// It may purge only under these, such as shop.example/blog. Repeat the option for more
        #[arg(long = "prefix", value_name = "PREFIX", value_parser = parse::<ScopePrefix>)]
        prefixes: Option<Vec<ScopePrefix>>,
    },
    /// Show a publisher's tokens, or everyone's, oldest first
    List { publisher: Option<String> },
    /// Revoke a token for good, with every token that was made from it
    Revoke {
        /// Its ID, or the token itself
        token: String,
    },
}

#[derive(clap::Subcommand)]
pub enum OperatorAction {
    /// Make a token and print it. Make the first on an intake's machine, or in the file before the first start
    Add {
        /// join, autoscaler, read-only, manager or administrator
        #[arg(long, value_parser = parse::<OperatorRole>)]
        role: OperatorRole,
        #[command(flatten)]
        common: TokenArgs,
    },
    /// Show the operators' tokens
    List,
    /// Revoke a token for good. What it has made stays: `larkspur audit` shows that
    Revoke {
        /// Its ID, or the token itself
        token: String,
    },
}

#[derive(clap::Args)]
pub struct TokenArgs {
    /// What it is for, or whose it is
    #[arg(long)]
    label: Option<String>,
    #[arg(long, value_name = "SECONDS")]
    expires_in_s: Option<u32>,
}

pub fn parse<T: DeserializeOwned>(text: &str) -> serde_json::Result<T> {
    serde_json::from_value(text.into())
}

impl TokenAction {
    pub fn run(self, network: &EditOptions) -> Result<ExitCode> {
        match self {
            Self::Add { publisher: id, common, kinds, prefixes } => {
                let wanted =
                    NewToken { kinds: kinds.map(FromIterator::from_iter), prefixes, ..NewToken::default() };
                let list = format!("/v1/publishers/{id}/tokens");
                common.add(network, "token", &list, wanted, |token| Operation::AddToken { id, token })
            }
            Self::Revoke { token } => {
                network.change(Operation::RevokeToken { id: None, token_id: id_of(&token) })
            }
            Self::List { publisher: Some(id) } => {
                let in_file = |table: &Publishers| Ok(ShownToken::all_of(table.require(&id)?).collect());
                list(network, &format!("/v1/publishers/{id}/tokens"), in_file)
            }
            Self::List { publisher: None } => list(network, "/v1/tokens", |table| {
                Ok(table.iter().flat_map(|it| ShownToken::all_of(it)).collect())
            }),
        }
    }
}

impl OperatorAction {
    pub fn run(self, network: &EditOptions) -> Result<ExitCode> {
        match self {
            Self::Add { role, common } => {
                let add = |token| Operation::AddOperator(OperatorToken { token, role });
                common.add(
                    network,
                    "operator",
                    "/v1/operators",
                    NewToken { role: Some(role), ..NewToken::default() },
                    add,
                )
            }
            Self::Revoke { token } => network.change(Operation::RevokeOperator { token_id: id_of(&token) }),
            Self::List => {
                list(network, "/v1/operators", |table| Ok(table.operators().map(ShownToken::from).collect()))
            }
        }
    }
}

impl TokenArgs {
    fn add(
        self,
        network: &EditOptions,
        command: &str,
        list: &str,
        wanted: NewToken,
        operation: impl FnOnce(Token) -> Operation,
    ) -> Result<ExitCode> {
        let wanted = NewToken { label: self.label, expires_in_s: self.expires_in_s, ..wanted };
        let (mut text, mut token) = wanted.clone().make(UNIX_EPOCH.elapsed()?.as_millis() as u64)?;
        // The intakes' clocks will judge the expiry, and this machine's may be wrong.
        if token.expires_at_ms.is_some()
            && let Some(now_ms) = network.intakes_time_ms(list)?
        {
            (text, token) = wanted.clone().make(now_ms)?;
        }
        let operation = operation(token);
        // Sending the hash makes one token however often it is tried. Only an intake knows whether the sender may.
        let (text, made) = match (network.apply(operation.clone()), operation) {
            (Err(error), Operation::AddToken { id, .. }) if error.is::<ChosenToken>() => {
                network.ask_for_token(&id, &wanted)?
            }
            (made, _) => (text, made?),
        };
        let id = id_of(&text);
        eprintln!("The token with ID {id} follows. It cannot be shown again.");
        let shown = if network.operator.json {
            made.json(json!({"id": id, "token": text})).to_string()
        } else {
            text
        };
        writeln!(std::io::stdout(), "{shown}").with_context(|| {
            format!("the token was added, but cannot be shown: run `larkspur {command} revoke {id}`")
        })?;
        Ok(network.report(&made))
    }
}

fn id_of(token: &str) -> String {
    let token = token.trim();
    if TokenHash::parse_id(token).is_some() { token.into() } else { TokenHash::of(token.as_bytes()).id() }
}

fn list(
    network: &EditOptions,
    path: &str,
    in_file: impl FnOnce(&Publishers) -> Result<Vec<ShownToken>>,
) -> Result<ExitCode> {
    let tokens = network.list(path, in_file)?;
    if !network.operator.print_json(&json!({"tokens": tokens}))? {
        let row = |ShownToken { id, publisher, role, label, expires_at_ms, scope, parent }| {
            let kinds = scope.kinds.iter().flatten().filter(|_| !scope.allows_everything()).map(word);
            let prefixes = scope.prefixes.iter().flatten().map(ScopePrefix::as_str);
            // Its maker's limits may have left it nothing.
            let none = |is_empty: bool| is_empty.then_some("none");
            let kinds = kinds.chain(none(scope.effective_kinds().next().is_none()).map(String::from));
            let prefixes = prefixes.chain(none(scope.prefixes.as_ref().is_some_and(Vec::is_empty)));
            let owner = publisher.unwrap_or_else(|| word(role));
            [
                id,
                owner,
                joined(kinds),
                joined(prefixes),
                joined(expires_at_ms.map(time)),
                joined(parent),
                joined(label),
            ]
        };
        table::print(
            ["TOKEN ID", "OF", "KINDS", "PREFIXES", "EXPIRES", "MADE BY", "LABEL"],
            tokens.into_iter().map(row),
        )?;
    }
    Ok(ExitCode::SUCCESS)
}
