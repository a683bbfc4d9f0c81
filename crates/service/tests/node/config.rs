use std::path::Path;

use larkspur_service::NodeConfig;

use crate::fixture::Settings;

const CLEAN: &str = r#"address = "192.0.2.9:7400"
city = "lima"
secrets = "keys/secrets.toml"

[[intakes]]
city = "oslo"
address = "192.0.2.1:7400"

[[intakes]]
city = "pune"
address = "192.0.2.2:7400"

[edge]
"#;

fn parse(text: &str) -> Result<NodeConfig<Settings>, String> {
    NodeConfig::parse(text, Path::new("/etc/larkspur")).map_err(|error| format!("{error:#}"))
}

#[test]
fn paths_are_relative_to_the_file_and_the_admin_port_is_on_loopback() {
    let config = parse(&format!("\u{feff}{}", CLEAN.replace('\n', "\r\n"))).unwrap();
    assert_eq!(config.secrets, Path::new("/etc/larkspur/keys/secrets.toml"));
    assert!(config.admin.ip().is_loopback() && config.lab.is_none());
    assert_eq!(parse(&config.to_toml().unwrap()).unwrap().intakes, config.intakes);
}

#[test]
fn each_mistake_is_named() {
    for (right, wrong, cause) in [
        ("secrets =", "secret =", "unknown field `secret`"),
        ("[edge]", "[edge]\nport = 1", "unknown field `port`"),
        ("[edge]", "[protocol]\npsh = true\n[edge]", "unknown field `psh`"),
        ("[edge]", "[intake]", "no [edge] section"),
        ("192.0.2.9:7400", "192.0.2.9", "socket address"),
        ("192.0.2.9", "0.0.0.0", "cannot send to 0.0.0.0"),
        ("192.0.2.9", "192.0.2.1", "belongs to the intake"),
        ("192.0.2.2", "192.0.2.1", "two intakes have the address"),
        ("192.0.2.2", "[2001:db8::1]", "all IPv4 or all IPv6"),
        ("pune", "Oslo", "a city of its own"),
        ("lima", "", "1 to 48 bytes"),
        ("secrets = \"keys/secrets.toml\"", "location = [nan, 0]", "latitude"),
        ("secrets = \"keys/secrets.toml\"", "threads = 0", "`threads`"),
    ] {
        let error = parse(&CLEAN.replace(right, wrong)).unwrap_err();
        assert!(error.contains(cause), "{wrong}: {error}");
    }
}

#[test]
fn an_intake_can_be_given_by_name() {
    let config = parse(&CLEAN.replace("192.0.2.1:", "localhost:")).unwrap();
    assert_eq!(config.intakes[0].address.to_string(), "127.0.0.1:7400");
    assert!(config.to_toml().unwrap().contains("localhost:7400") && config.warnings.is_empty());
    for wrong in ["localhost", "localhost:0", "192.0.2.256:7400", "http://localhost:7400"] {
        assert!(
            parse(&CLEAN.replace("192.0.2.1:7400", wrong)).unwrap_err().contains("socket address"),
            "{wrong}"
        );
    }
}

#[test]
fn a_name_with_no_address_stops_a_node_only_if_it_leaves_no_way_in() {
    // No label may be this long, so the resolver fails without sending a query.
    let unknown = format!("{}.invalid:", "x".repeat(64));
    let one_lost = CLEAN.replace("192.0.2.1:", &unknown);
    assert!(parse(&one_lost).unwrap().warnings[0].contains("cannot look up xxx"));
    assert!(parse(&one_lost.replace("192.0.2.2:", &unknown)).unwrap_err().contains("too few"));
}
