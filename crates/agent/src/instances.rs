//! Which Varnish or nginx a process serves for. The name outlasts restarts and changes of port, and needs no module.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;

/// The processes that take readers in this network namespace, by instance.
pub fn serving() -> io::Result<BTreeMap<String, Vec<u32>>> {
    // Anyone may look at this file, whose inode is the namespace's own.
    let network = |process: &str| fs::metadata(format!("/proc/{process}/net/tcp")).map(|file| file.ino());
    let (own, mut found) = (network("self")?, BTreeMap::<_, Vec<_>>::new());
    for pid in fs::read_dir("/proc")?.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok()) {
        if let Some(instance) = of(pid)
            && network(&pid.to_string()).is_ok_and(|network| network == own)
        {
            found.entry(instance).or_default().push(pid);
        }
    }
    Ok(found)
}

/// The processes that hold a shared lock on this inode. Some file systems give locks another device than files.
pub fn attending(inode: u64) -> io::Result<BTreeSet<u32>> {
    let suffix = format!(":{inode}");
    let holder = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
        [_, "FLOCK", _, "READ", pid, file, ..] if file.ends_with(&suffix) => pid.parse().ok(),
        _ => None,
    };
    Ok(fs::read_to_string("/proc/locks")?.lines().filter_map(holder).collect())
}

/// `None` unless it takes readers. One that is finishing its last, or has ended, has another command line.
pub fn of(pid: u32) -> Option<String> {
    let read = |pid: u32, file| {
        Some(String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{file}")).ok()?).into_owned())
    };
    let command = |pid| Some(read(pid, "cmdline")?.replace(['\0', '\n'], " ").trim().to_owned());
    match read(pid, "comm")?.trim() {
        "cache-main" => Some(name("varnishd", &command(pid).filter(|line| !line.is_empty())?, &["-n"])),
        program if program.starts_with("nginx") && command(pid)? == "nginx: worker process" => {
            let status = read(pid, "status")?;
            let parent = status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse().ok()?;
            Some(name("nginx", command(parent)?.strip_prefix("nginx: master process")?, &["-p", "-c"]))
        }
        _ => None,
    }
}

/// The program, with those of its options that tell it from another on the same machine.
fn name(program: &str, command: &str, options: &[&str]) -> String {
    let value = |option: &str| {
        let mut words = command.split_whitespace().skip_while(|word| !word.starts_with(option));
        let joined = &words.next()?[option.len()..];
        Some(format!(" {option} {}", if joined.is_empty() { words.next()? } else { joined }))
    };
    options.iter().filter_map(|option| value(option)).fold(program.into(), |name, value| name + &value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_instance_keeps_its_name_when_its_ports_and_config_change() {
        let varnish = |command| name("varnishd", command, &["-n"]);
        assert_eq!(varnish("/usr/sbin/varnishd -F -a :6081 -f /etc/a.vcl"), "varnishd");
        assert_eq!(varnish("varnishd -a :80 -n /run/a -f a.vcl"), "varnishd -n /run/a");
        assert_eq!(varnish("varnishd -n/run/a -a :81 -f b.vcl"), "varnishd -n /run/a");
    }
}
