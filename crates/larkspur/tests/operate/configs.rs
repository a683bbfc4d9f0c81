//! Configs that commands write or check.

use std::fs;

use crate::common::{client, eventually};
use crate::machines::Machines;
use crate::site::Site;

#[test]
fn check_refuses_a_missing_file_of_authorities() {
    for key in ["origin_ca", "intake_ca"] {
        let site = Site::init();
        site.edit("edge-lima-1.toml", "[edge]\n", &format!("[edge]\n{key} = \"missing.pem\"\n"));
        assert!(site.refused("edge --config edge-lima-1.toml").contains("missing.pem"));
        let said = site.run("check --config edge-lima-1.toml");
        assert!(!said.status.success(), "check passes it: {said:?}");
        assert!(String::from_utf8_lossy(&said.stderr).contains("missing.pem"), "{said:?}");
    }
}

#[test]
fn an_edge_that_joined_with_a_private_authority_passes_purges_on() {
    let mut machines = Machines::prepare();
    let (root, london) = (machines.site.path().to_owned(), machines.site.ip(0));
    let issued = rcgen::generate_simple_self_signed([london.clone()]).unwrap();
    fs::write(root.join("intake-london/certificate.pem"), issued.cert.pem()).unwrap();
    fs::write(root.join("intake-london/key.pem"), issued.signing_key.serialize_pem()).unwrap();
    let path = root.join("intake-london/intake-london.toml");
    let tls = "\n[intake.tls]\ncertificate = 'certificate.pem'\nkey = 'key.pem'\n";
    fs::write(&path, fs::read_to_string(&path).unwrap() + tls).unwrap();
    machines.restart(&[0, 1, 2]);

    let site = &machines.site;
    fs::write(root.join("token"), machines.run(1, "operator add --role join")).unwrap();
    let access =
        format!("--intake https://{london}:7402 --ca intake-london/certificate.pem --token-file token");
    let distrustful =
        format!("node join --intake https://{london}:7402 --token-file token --city oslo --dir x");
    fs::write(
        root.join("other.pem"),
        rcgen::generate_simple_self_signed([london.clone()]).unwrap().cert.pem(),
    )
    .unwrap();
    let said = site.refused(&format!("{distrustful} --ca other.pem"));
    assert!(said.contains("certificate is not trusted") && !said.contains("majority"), "{said}");
    let joined = site.ok(&format!("node join {access} --city oslo --dir edge-oslo"));
    // The config is for a machine of its own.
    let path = root.join("edge-oslo/edge.toml");
    let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    let listen = format!("{}:8080", site.ip(4));
    config.insert("address".into(), format!("{}:7410", site.ip(4)).into());
    config.insert("admin".into(), site.admin(4).into());
    let role = config["edge"].as_table_mut().unwrap();
    assert!(!role.contains_key("origin_ca"));
    role.insert("listen".into(), listen.as_str().into());
    role.insert("data".into(), "data".into());
    fs::write(path, config.to_string()).unwrap();
    let _edge = site.start("edge-oslo/edge");
    site.await_status(4, |status| status["ready"] == true);

    let reply = client().get(format!("http://{listen}/")).header("host", "a.example").send().unwrap();
    assert!(joined.contains(reply.headers()["larkspur-edge"].to_str().unwrap()), "{joined}: {reply:?}");
    eventually("a purge is passed on", || {
        let purge = client().request("PURGE".parse().unwrap(), format!("http://{listen}/"));
        purge.header("host", "a.example").bearer_auth(&machines.tokens[0]).send().unwrap().status() == 200
    });
}

#[test]
fn a_command_with_no_intake_or_file_asks_for_an_intake_and_one_with_two_tokens_says_which_it_took() {
    let site = Site::empty();
    for line in ["token list shop", "token add shop"] {
        let said = site.refused(line);
        assert!(said.contains("give --intake") && !said.contains("cannot read"), "{said}");
    }
    fs::write(site.path().join("token"), "one").unwrap();
    let mut purge = site.command("purge --all --intake http://127.0.0.1:9 --timeout 1");
    let said = purge.envs([("LARKSPUR_TOKEN_FILE", "token"), ("LARKSPUR_TOKEN", "other")]).output().unwrap();
    assert!(String::from_utf8_lossy(&said.stderr).contains("LARKSPUR_TOKEN is ignored"), "{said:?}");
}
