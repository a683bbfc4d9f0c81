//! The options by which a command reaches the intakes.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use larkspur_service::{files, tls};
use reqwest::blocking::ClientBuilder;
use url::Url;

use crate::publishers::Intakes;
use crate::sender::ApiClient;

const INTAKES_VARIABLE: &str = "LARKSPUR_INTAKES";
const TOKEN_VARIABLE: &str = "LARKSPUR_TOKEN";
const TOKEN_FILE_VARIABLE: &str = "LARKSPUR_TOKEN_FILE";

#[derive(clap::Args)]
pub struct Access {
    /// An intake's base URL. Give several, nearest first, to fail over
    #[arg(long = "intake", value_name = "URL", global = true, env = INTAKES_VARIABLE, hide_env_values = true, value_delimiter = ',', value_parser = web_url)]
    pub intakes: Vec<Url>,
    /// A file that holds the token. Without it, that is read from LARKSPUR_TOKEN
    #[arg(long, global = true, value_name = "FILE", env = TOKEN_FILE_VARIABLE)]
    token_file: Option<PathBuf>,
    /// Also trust the certificate authorities in this PEM file
    #[arg(long, global = true, value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct ConnectionArgs {
    #[command(flatten)]
    access: Access,
    /// How long to keep trying each request, and how long to wait
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

impl ConnectionArgs {
    pub fn open(&self) -> Result<ApiClient> {
        self.access.sender(self.timeout)
    }
}

impl Access {
    pub fn is_given(&self) -> bool {
        !self.intakes.is_empty()
    }

    pub fn is_on_command_line(&self) -> bool {
        let set = std::env::var(INTAKES_VARIABLE).unwrap_or_default();
        self.is_given() && !set.split(',').flat_map(web_url).eq(self.intakes.iter().cloned())
    }

    pub fn sender(&self, timeout_s: u32) -> Result<ApiClient> {
        ApiClient::new(
            self.client()?,
            self.intakes.clone(),
            &self.token()?,
            Duration::from_secs(timeout_s.into()),
        )
    }

    pub fn intakes(&self) -> Result<Intakes> {
        Intakes::at(self.client()?, self.intakes.iter().map(Url::to_string), &self.token()?)
    }

    pub(crate) fn client(&self) -> Result<ClientBuilder> {
        ensure!(self.is_given(), "there is no intake: give --intake, or set {INTAKES_VARIABLE}");
        Ok(ClientBuilder::new().tls_backend_preconfigured(tls::client_config(self.ca.as_deref())?))
    }

    /// There is no option for the token itself, since other users can read a command line.
    pub(crate) fn token(&self) -> Result<String> {
        let text = match &self.token_file {
            Some(path) => files::read_text(path)?,
            None => std::env::var(TOKEN_VARIABLE).unwrap_or_default(),
        };
        let token = text.trim_start_matches('\u{feff}').trim();
        ensure!(!token.is_empty(), "there is no token: set {TOKEN_VARIABLE}, or give --token-file");
        ensure!(
            token.bytes().all(|byte| byte.is_ascii_graphic()),
            "the token must be one word, with nothing else beside it"
        );
        let is_from_variable = self.token_file == std::env::var_os(TOKEN_FILE_VARIABLE).map(PathBuf::from);
        let is_other = |other: String| !other.trim().is_empty() && !other.contains(token);
        if is_from_variable && std::env::var(TOKEN_VARIABLE).is_ok_and(is_other) {
            eprintln!("warning: {TOKEN_VARIABLE} is ignored, since {TOKEN_FILE_VARIABLE} is set too");
        }
        Ok(token.to_owned())
    }
}

pub(crate) fn web_url(text: &str) -> Result<Url, &'static str> {
    let url = Url::parse(text.trim()).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or("write it as https://host:port or http://host:port")
}
