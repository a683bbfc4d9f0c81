//! A real Varnish or nginx for each edge. It runs for as long as the cluster, and faults strike its agent.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};
use url::Url;

use crate::process;

const GATE_FILE: &str = "gate";
const START_TIME: Duration = Duration::from_secs(90);
const STOP_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Cache {
    Varnish,
    Nginx,
}

/// Small, since a machine holds many.
pub fn agent_settings(publishers: usize) -> larkspur_agent::Settings {
    larkspur_agent::Settings {
        gate: GATE_FILE.into(),
        index_mib: 2 + publishers / 2000,
        checkpoint: "checkpoint".into(),
    }
}

impl Cache {
    fn name(self) -> &'static str {
        match self {
            Self::Varnish => "varnish",
            Self::Nginx => "nginx",
        }
    }

    /// The module lies beside `larkspur`, where `modules/build` puts it.
    pub fn module(self, larkspur: &Path) -> Result<PathBuf> {
        let module = larkspur.with_file_name(match self {
            Self::Varnish => "libvmod_larkspur.so",
            Self::Nginx => "ngx_http_larkspur_module.so",
        });
        ensure!(
            module.exists(),
            "there is no {}: run `modules/build {}`, and copy what it prints there if need be",
            module.display(),
            self.name()
        );
        Ok(module)
    }

    /// Returns once it listens. `folder` holds its agent's config.
    pub async fn start(
        self,
        larkspur: &Path,
        folder: &Path,
        listen: SocketAddr,
        origin: &Url,
    ) -> Result<Child> {
        ensure!(origin.scheme() == "http", "with --cache, the origin must be plain http");
        let (module, origin) = (self.module(larkspur)?, origin.socket_addrs(|| None)?[0]);
        let mut command = match self {
            Self::Varnish => varnish(&module, folder, listen, origin),
            Self::Nginx => nginx(&module, folder, listen, origin),
        }?;
        let log_path = folder.join("cache.log");
        let log = File::create(&log_path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // Debian keeps both programs where only root's PATH looks.
        command.env("PATH", format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default()));
        let mut child = process::spawn(command).await.with_context(|| format!("running {}", self.name()))?;
        let listening = async {
            while TcpStream::connect(listen).await.is_err() {
                sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            Ok(()) = timeout(START_TIME, listening) => Ok(child),
            _ = timeout(START_TIME, child.wait()) => {
                bail!("{} did not start: {}", self.name(), fs::read_to_string(log_path)?.trim())
            }
        }
    }
}

pub async fn stop(mut caches: Vec<Child>) {
    caches.iter().for_each(|cache| process::signal(cache, Signal::TERM));
    // Those that are left are killed as they drop.
    _ = timeout(STOP_TIME, async {
        for cache in &mut caches {
            _ = cache.wait().await;
        }
    })
    .await;
}

fn varnish(module: &Path, folder: &Path, listen: SocketAddr, origin: SocketAddr) -> Result<Command> {
    let vcl = format!(
        r#"vcl 4.1;
{shipped}
backend origin {{ .host = "{host}"; .port = "{port}"; }}
sub vcl_init {{ larkspur.use_gate("{gate}"); }}
"#,
        shipped = include_str!("larkspur.vcl"),
        host = origin.ip(),
        port = origin.port(),
        gate = folder.join(GATE_FILE).display(),
    );
    fs::write(folder.join("varnish.vcl"), vcl)?;
    let mut command = Command::new("varnishd");
    command.args(["-F", "-j", "none", "-T", "none", "-s", "malloc,256m", "-a", &listen.to_string()]);
    command.arg("-n").arg(folder.join("varnish")).arg("-f").arg(folder.join("varnish.vcl"));
    let modules = format!("vmod_path={}", larkspur_service::files::folder_of(module).display());
    for parameter in [&modules, "thread_pools=1", "thread_pool_min=20", "vsl_space=1m", "feature=+http2"] {
        command.args(["-p", parameter]);
    }
    Ok(command)
}

fn nginx(module: &Path, folder: &Path, listen: SocketAddr, origin: SocketAddr) -> Result<Command> {
    // One process, since a killed master would leave its workers behind. It does not revalidate, since it
    // would keep the old headers after a 304, and the checkers date a reply by its headers.
    let config = format!(
        r#"load_module "{module}";
daemon off;
master_process off;
pid nginx.pid;
events {{ worker_connections 8192; }}
http {{
    larkspur_gate {GATE_FILE};
    access_log off;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
    proxy_cache_path cache keys_zone=pages:8m use_temp_path=off;
    upstream origin {{ server {origin} max_fails=0; keepalive 32; }}
    server {{
        listen {listen};
        location / {{
            proxy_pass http://origin;
            proxy_http_version 1.1;
            proxy_set_header Connection "";
            proxy_set_header Host $host;
            proxy_cache pages;
            proxy_cache_key $host$request_uri;
            proxy_cache_lock on;
            add_header Cache-Status $larkspur_cache_status always;
        }}
    }}
}}
"#,
        module = module.display(),
    );
    fs::write(folder.join("nginx.conf"), config)?;
    let mut command = Command::new("nginx");
    command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(folder);
    Ok(command)
}
