//! The config of a real Varnish, nginx or Traffic Server for an edge.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tokio::process::Command;

const GATE_FILE: &str = "gate";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cache {
    Varnish,
    Nginx,
    TrafficServer,
}

/// One edge's cache, and all that it talks to.
pub struct Site {
    pub cache: Cache,
    pub module: PathBuf,
    /// It holds the agent's config too.
    pub folder: PathBuf,
    pub listen: SocketAddr,
    pub origin: SocketAddr,
    pub shields: Vec<SocketAddr>,
    pub intakes: Vec<SocketAddr>,
}

/// Small, since a machine holds many.
pub fn agent_settings(observes: bool) -> larkspur_agent::AgentSettings {
    larkspur_agent::AgentSettings {
        gate: GATE_FILE.into(),
        index_mib: None,
        ledger_mib: Some(4),
        checkpoint: "checkpoint".into(),
        listeners: None,
        observe: if observes { larkspur_agent::Observe::ALL } else { Default::default() },
    }
}

impl Cache {
    pub fn name(self) -> &'static str {
        match self {
            Self::Varnish => "varnish",
            Self::Nginx => "nginx",
            Self::TrafficServer => "trafficserver",
        }
    }

    /// The module lies beside `larkspur`, where `modules/build` puts it.
    pub fn module(self, larkspur: &Path) -> Result<PathBuf> {
        let module = larkspur.with_file_name(match self {
            Self::Varnish => "libvmod_larkspur.so",
            Self::Nginx => "ngx_http_larkspur_module.so",
            Self::TrafficServer => "larkspur.so",
        });
        ensure!(
            module.exists(),
            "there is no {}: run `modules/build {}`, and copy what it prints there if need be",
            module.display(),
            self.name()
        );
        Ok(module)
    }
}

impl Site {
    /// Writes its config.
    pub fn command(&self) -> Result<Command> {
        match self.cache {
            Cache::Varnish => varnish(self),
            Cache::Nginx => nginx(self),
            Cache::TrafficServer => traffic_server(self),
        }
    }
}

fn varnish(Site { module, folder, listen, origin, shields, intakes, .. }: &Site) -> Result<Command> {
    let backend = |(index, address)| {
        format!(
            r#"backend shield{index} {{
    .host = "{address}";
    .probe = {{
        .request = "GET / HTTP/1.1" "Host: shield" "Larkspur-Demand: probe" "Connection: close";
        .expected_response = 403;
        .interval = 500ms; .window = 2; .threshold = 1; .initial = 1;
    }}
}}
"#
        )
    };
    let shield_backends: String = shields.iter().enumerate().map(backend).collect();
    let shield_members: String =
        (0..shields.len()).map(|index| format!("    shields.add_backend(shield{index});\n")).collect();
    let backend = |(index, address)| format!("backend intake{index} {{ .host = \"{address}\"; }}\n");
    let intake_backends: String = intakes.iter().enumerate().map(backend).collect();
    let intake_members: String =
        (0..intakes.len()).map(|index| format!("    larkspur.add_intake(intake{index});\n")).collect();
    let vcl = format!(
        r#"vcl 4.1;
import directors;
{shipped}
backend origin {{ .host = "{origin}"; }}
{intake_backends}{shield_backends}
sub vcl_init {{
    larkspur.use_gate("{gate}");
    new shields = directors.hash();
{shield_members}{intake_members}}}

sub vcl_backend_fetch {{
    larkspur.try_shield(shields.backend(bereq.http.Host + bereq.url));
}}
"#,
        shipped = include_str!("larkspur.vcl")
            .replace("import larkspur;", &format!("import larkspur from \"{}\";", module.display())),
        gate = folder.join(GATE_FILE).display(),
    );
    fs::write(folder.join("varnish.vcl"), vcl)?;
    let mut command = Command::new("varnishd");
    command.args(["-F", "-j", "none", "-T", "127.0.0.1:0", "-s", "malloc,256m", "-a", &listen.to_string()]);
    command.arg("-n").arg(folder.join("varnish")).arg("-f").arg(folder.join("varnish.vcl"));
    let small = ["thread_pools=1", "thread_pool_min=20", "vsl_space=1m"];
    for parameter in small.into_iter().chain(["feature=+http2"]) {
        command.args(["-p", parameter]);
    }
    Ok(command)
}

fn nginx(Site { module, folder, listen, origin, shields, intakes, .. }: &Site) -> Result<Command> {
    let servers = |addresses: &[SocketAddr]| -> String {
        addresses.iter().map(|address| format!("server {address} fail_timeout=1s; ")).collect()
    };
    let (shields, first_try) = match servers(shields) {
        none if none.is_empty() => (none, ""),
        servers => (
            format!("upstream shields {{ hash $host$request_uri consistent; {servers} keepalive 32; }}"),
            "larkspur_shield http://shields;",
        ),
    };
    // One process, since a killed master would leave its workers behind.
    let config = format!(
        r#"load_module "{module}";
daemon off;
user root;
master_process off;
pid nginx.pid;
events {{ worker_connections 8192; }}
http {{
    larkspur_gate {GATE_FILE};
    access_log off;
    client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
    proxy_cache_path cache keys_zone=pages:8m use_temp_path=off;
    upstream origin {{ server {origin} max_fails=0; keepalive 32; {first_try} }}
    upstream intakes {{ {intakes} }}
    {shields}
    server {{
        listen {listen};
        proxy_http_version 1.1;
        proxy_set_header Connection "";
        proxy_set_header Host $host;
        proxy_cache pages;
        proxy_cache_key $host$request_uri;
        proxy_cache_lock on;
        add_header Cache-Status $larkspur_cache_status always;
        larkspur_purge_location @intakes;
        location / {{ proxy_pass http://origin; }}
        location @intakes {{
            proxy_pass http://intakes;
            proxy_next_upstream error timeout http_503;
            proxy_set_header Host $host;
            proxy_set_header Larkspur-Sender $larkspur_sender;
        }}
    }}
}}
"#,
        module = module.display(),
        intakes = servers(intakes),
    );
    fs::write(folder.join("nginx.conf"), config)?;
    let mut command = Command::new("nginx");
    command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]).arg(folder);
    Ok(command)
}

fn traffic_server(Site { module, folder, listen, origin, shields, intakes, .. }: &Site) -> Result<Command> {
    let urls = |before: &str, addresses: &[SocketAddr]| -> String {
        addresses.iter().map(|address| format!(" {before}http://{address}")).collect()
    };
    let (root, gate, module) = (folder.join("trafficserver"), folder.join(GATE_FILE), module.display());
    let shields = match urls("@pparam=", shields) {
        none if none.is_empty() => none,
        parameters => format!(" @plugin={module}{parameters}"),
    };
    let ip = if listen.is_ipv6() { format!("[{}]", listen.ip()) } else { listen.ip().to_string() };
    let port = format!("CONFIG proxy.config.http.server_ports STRING {}:ip-in={ip}", listen.port());
    // The other caches share no reply that sets a cookie.
    let cookies =
        "cond %{READ_RESPONSE_HDR_HOOK}\ncond %{HEADER:Set-Cookie} /./\nset-http-cntl SERVER_NO_STORE on";
    fs::create_dir_all(&root)?;
    for (name, text) in [
        ("runroot.yaml", include_str!("trafficserver/runroot.yaml").into()),
        ("records.config", format!("{}{port}", include_str!("trafficserver/records.config"))),
        (
            "plugin.config",
            format!(
                "{module} --gate {}{}\nheader_rewrite.so cookies.config",
                gate.display(),
                urls("--intake ", intakes)
            ),
        ),
        ("cookies.config", cookies.into()),
        ("remap.config", format!("map / http://{origin}/{shields}")),
        ("storage.config", include_str!("trafficserver/storage.config").into()),
        ("ip_allow.yaml", include_str!("trafficserver/ip_allow.yaml").into()),
    ] {
        fs::write(root.join(name), text + "\n")?;
    }
    let mut command = Command::new("traffic_server");
    command.env("TS_RUNROOT", root);
    Ok(command)
}
