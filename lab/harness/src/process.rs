//! Child processes that cannot outlive this one.

use std::io;
use std::os::unix::process::CommandExt;
use std::sync::{LazyLock, mpsc};

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Signal, getpid, getppid, kill_process, kill_process_group, set_parent_process_death_signal,
};
use tokio::process::{Child, Command};
use tokio::runtime::Handle;
use tokio::signal::unix::SignalKind;
use tokio::sync::oneshot;

type Order = (Command, Handle, oneshot::Sender<io::Result<Child>>);

/// The kernel sends the death signal when the *thread* that forked ends, so one that never ends does it.
static SPAWNER: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
    let (sender, orders) = mpsc::channel::<Order>();
    std::thread::spawn(move || {
        for (mut command, runtime, reply) in orders {
            let _entered = runtime.enter();
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

/// The child is killed when it is dropped, and when this process ends in any way.
pub async fn spawn(mut command: Command) -> Result<Child> {
    die_with_this_thread(command.as_std_mut());
    // In a group of its own, the child is spared the terminal's Ctrl-C, and is stopped in order.
    command.process_group(0).kill_on_drop(true);
    let (reply, child) = oneshot::channel();
    SPAWNER.send((command, Handle::current(), reply)).ok().context("the spawning thread has ended")?;
    Ok(child.await??)
}

/// Has the kernel kill the child when the thread that spawns it ends.
pub fn die_with_this_thread(command: &mut std::process::Command) {
    let parent = getpid();
    let ask_kernel = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
    };
    // SAFETY: the closure only makes system calls, which are safe between fork and exec.
    unsafe { command.pre_exec(ask_kernel) };
}

/// Ends when SIGINT, SIGTERM or SIGHUP has come since this call.
pub fn stop_requested() -> Result<impl Future<Output = ()>> {
    let [interrupt, terminate, hangup] =
        [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()]
            .map(tokio::signal::unix::signal);
    let (mut interrupt, mut terminate, mut hangup) = (interrupt?, terminate?, hangup?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
    })
}

/// Does nothing to a child that has been reaped, whose id may belong to another process by now.
pub fn signal(child: &Child, signal: Signal) {
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        let _ = kill_process(pid, signal);
    }
}

/// The same, for the child and all that it has started.
pub fn signal_group(child: &Child, signal: Signal) {
    if let Some(pid) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        let _ = kill_process_group(pid, signal);
    }
}

/// Lets this process and its children keep as many connections as the system allows.
pub fn raise_open_file_limit() -> Result<()> {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).context("raising the open file limit")
}
