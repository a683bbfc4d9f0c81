use larkspur_service::{EdgeSecrets, SecretKey};

use crate::fixture::{Files, Running};

#[tokio::test]
async fn a_running_node_refuses_another_fingerprint_key() {
    let files = Files::new();
    let config = files.config();
    let node = Running::start(&config);
    let secrets = EdgeSecrets::load(&config.secrets).unwrap();
    EdgeSecrets { fingerprint_key: SecretKey::generate(), ..secrets }.write(&config.secrets).unwrap();
    let status = node.status_when(|status| !status.reload_errors.is_empty()).await;
    assert!(status.reload_errors[0].contains("fingerprint key"));
}
