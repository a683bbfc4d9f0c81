//! A program of its own, since a fork would hold the locks of other tests' agents for a moment.

use std::fs;
use std::io::Read;
use std::process::{Command, Stdio};
use std::time::Duration;

use larkspur_clock::boot_time;
use larkspur_gate::Quota;
use larkspur_shm::{CacheRequest, GateWriter, Layout, SharedGate};

const LAYOUT: Layout =
    Layout { quota: Quota { index_bytes: 1 << 20, ledger_bytes: 1 << 20 }, network: 1, former_network: 1 };

#[test]
fn a_cache_follows_its_agent_to_a_new_file_system_where_the_gate_has_the_same_inode() {
    let folder = tempfile::tempdir().unwrap();
    let script = "for n in 1 2; do mkdir $n && mount -t tmpfs gate $n || exit; done; echo; cat";
    let mut mounts = Command::new("unshare")
        .args(["--map-root-user", "--mount", "sh", "-c", script])
        .current_dir(&folder)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    mounts.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    let run = folder.path().join("run");
    let cache = SharedGate::new(run.join("gate"));
    for mount in [1, 2] {
        std::os::unix::fs::symlink(format!("/proc/{}/cwd/{mount}", mounts.id()), &run).unwrap();
        let mut agent = GateWriter::open(&run.join("gate"), LAYOUT, None).unwrap().0;
        agent.confirm(boot_time() + Duration::from_secs(3600));
        assert_eq!(cache.trouble(), None);
        assert!(cache.check(&CacheRequest::default(), b"").is_confirmed);
        agent.retire();
        fs::remove_file(&run).unwrap();
    }
    mounts.wait().unwrap();
}
