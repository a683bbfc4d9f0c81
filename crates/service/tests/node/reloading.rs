use larkspur_service::{Key, Secrets};

use crate::fixture::{Files, Running};

#[tokio::test]
async fn the_packet_key_rotates_without_a_restart_or_a_lost_message() {
    let (first_files, second_files) = (Files::new(), Files::new());
    let configs = [first_files.config(), second_files.config()];
    let mut secrets = Secrets::generate();
    configs.iter().for_each(|config| secrets.write(&config.secrets).unwrap());
    let mut nodes = configs.each_ref().map(Running::start);
    for _step in 0..3 {
        secrets.rotate();
        for (index, config) in configs.iter().enumerate() {
            secrets.write(&config.secrets).unwrap();
            nodes[index].status_when(|status| status.packet_keys == secrets.packet_keys_id()).await;
            for (from, to) in [(0, 1), (1, 0)] {
                nodes[from].say(&nodes[to], b"still here");
                assert_eq!(nodes[to].hear().await, b"still here");
            }
        }
    }
}

#[tokio::test]
async fn a_running_node_refuses_another_fingerprint_key() {
    let files = Files::new();
    let config = files.config();
    let node = Running::start(&config);
    let secrets = Secrets::load(&config.secrets).unwrap();
    Secrets { fingerprint_key: Key::generate(), ..secrets }.write(&config.secrets).unwrap();
    let status = node.status_when(|status| !status.reload_errors.is_empty()).await;
    assert!(status.reload_errors[0].contains("fingerprint key"));
}
