//! Takes Traffic Server's calls, and passes each to its transaction's [`Exchange`].
//!
//! At each step it runs the global hooks in the order of `plugin.config`, and then the transaction's in the order of their
//! adding. So the plugin's global hook comes first, and a hook which that one adds comes last. A hook stays for
//! retries, and adding it again does nothing.

use std::ffi::c_int;
use std::ptr::null_mut;
use std::sync::{Arc, OnceLock};
use std::thread;

use larkspur_policy::ATTEND_INTERVAL;

use crate::exchange::{Exchange, NextHook};
use crate::hidden::PAUSE_MS;
use crate::route::RuleShields;
use crate::settings::PluginSettings;
use crate::sys::*;
use crate::transaction::Transaction;
use crate::write_lock;

struct Plugin {
    settings: PluginSettings,
    /// Where each transaction keeps its exchange.
    slot: c_int,
    /// The continuation for hooks that come last.
    last: Handle,
}

// SAFETY: a continuation with no mutex and no data is never changed.
unsafe impl Send for Plugin {}
// SAFETY: as for `Send`.
unsafe impl Sync for Plugin {}

static PLUGIN: OnceLock<Plugin> = OnceLock::new();

fn plugin() -> &'static Plugin {
    PLUGIN.get().expect("hooks are added only afterwards")
}

pub fn install(settings: PluginSettings) -> Result<(), String> {
    let (name, mut slot) = (c"larkspur".as_ptr(), 0);
    // SAFETY: the continuations last as long as the process.
    unsafe {
        if TSUserArgIndexReserve(TS_USER_ARGS_TXN, name, name, &mut slot) != TS_SUCCESS {
            return Err("transactions have no room for another plugin's state".into());
        }
        let [first, last] = [come_first, come_last].map(|handler| TSContCreate(handler, null_mut()));
        PLUGIN.set(Plugin { settings, slot, last }).or(Err("plugin.config names the plugin twice"))?;
        for hook in Exchange::HOOKS {
            TSHttpHookAdd(hook, first);
        }
        TSLifecycleHookAdd(TS_LIFECYCLE_PORTS_READY_HOOK, TSContCreate(attend, null_mut()));
    }
    Ok(())
}

pub fn check_installed() -> Result<(), String> {
    // That command reads the remap rules, but starts no global plugin.
    let is_fine = PLUGIN.get().is_some()
        || std::env::args_os().any(|word| word.as_encoded_bytes().ends_with(b"verify_config"));
    is_fine.then_some(()).ok_or("add larkspur.so to plugin.config, and restart".into())
}

unsafe extern "C" fn attend(_: Handle, _: c_int, _: Handle) -> c_int {
    thread::spawn(|| {
        let (gate, mut told) = (&plugin().settings.gate, None);
        loop {
            gate.attend(None);
            let trouble = gate.trouble();
            if let Some(text) = trouble.as_ref().filter(|_| trouble != told) {
                // SAFETY: the format fits its arguments.
                unsafe { TSError(c"larkspur: %.*s".as_ptr(), text.len() as c_int, text.as_ptr()) };
            }
            told = trouble;
            thread::sleep(ATTEND_INTERVAL);
        }
    });
    0
}

/// Null if the request could not be parsed. A transaction runs one hook at a time, and only that may use it.
unsafe fn exchange_of(transaction: Handle) -> *mut Exchange {
    // SAFETY: the caller's transaction is valid, and the slot was reserved at the start.
    unsafe { TSUserArgGet(transaction, plugin().slot) }.cast()
}

pub unsafe fn offer_shields(transaction: Handle, shields: &Arc<RuleShields>) {
    // SAFETY: remapping is one of the transaction's hooks, so nothing else is using the exchange.
    if let Some(exchange) = unsafe { exchange_of(transaction).as_mut() } {
        exchange.shields = Some(Arc::clone(shields));
    }
}

unsafe extern "C" fn come_first(_: Handle, event: c_int, handle: Handle) -> c_int {
    let hook = event - TS_EVENT_HTTP_READ_REQUEST_HDR;
    // SAFETY: each of these hooks is given its transaction.
    unsafe {
        let (transaction, is_new) = (Transaction::new(handle), hook == TS_HTTP_READ_REQUEST_HDR_HOOK);
        let mut exchange = if is_new { null_mut() } else { exchange_of(handle) };
        if is_new {
            exchange = Box::into_raw(Box::new(Exchange::new(&plugin().settings)));
            TSUserArgSet(handle, plugin().slot, exchange.cast());
        } else if hook == TS_HTTP_TXN_CLOSE_HOOK && !exchange.is_null() {
            Box::from_raw(std::mem::take(&mut exchange)).close(&transaction);
            TSUserArgSet(handle, plugin().slot, null_mut());
        }
        resume(handle, exchange.as_mut().map_or(NextHook::Step, |it| it.come_first(&transaction, hook)))
    }
}

unsafe extern "C" fn come_last(_: Handle, event: c_int, handle: Handle) -> c_int {
    let hook = event - TS_EVENT_HTTP_READ_REQUEST_HDR;
    // SAFETY: only a transaction with an exchange gets such a hook, and it is not freed while it calls one.
    unsafe {
        let transaction = Transaction::new(handle);
        resume(handle, (*exchange_of(handle)).come_last(&transaction, hook));
        if let Some(exchange) = exchange_of(handle).as_mut() {
            exchange.tap().and_then(|tap| tap.attach(&transaction, come_with_bytes));
            // The whole body may have come with its head.
            exchange.judge_body(&transaction);
        }
    }
    0
}

unsafe extern "C" fn come_with_bytes(tap: Handle, event: c_int, transfer: Handle) -> c_int {
    // SAFETY: the exchange owns the tap. The tunnel may end the transaction, and the body goes with that.
    unsafe {
        let handle = TSContDataGet(tap);
        let (transaction, exchange) = (Transaction::new(handle), &mut *exchange_of(handle));
        let tunnel = exchange.tap().expect("it is being called").take_event(&transaction, event);
        exchange.judge_body(&transaction);
        let body = exchange.watch_body();
        let outcome = TSContCall(tunnel, event, transfer);
        if body.upgrade().is_some() {
            (*exchange_of(handle)).judge_body(&transaction);
        }
        outcome
    }
}

/// The timer ends with its transaction, and Traffic Server calls none that has ended. `handler` must use [`on_timer`].
unsafe fn start_timer(transaction: Handle, handler: EventHandler, delay_ms: i64) {
    // SAFETY: the caller is in one of the transaction's hooks, on an event thread.
    unsafe {
        let timer = Transaction::new(transaction).continuation(handler);
        TSHttpTxnHookAdd(transaction, TS_HTTP_TXN_CLOSE_HOOK, timer);
        TSContScheduleOnThread(timer, delay_ms, TSEventThreadSelf());
    }
}

unsafe fn on_timer(timer: Handle, event: c_int, act: impl FnOnce(&Exchange, &Transaction)) -> c_int {
    // SAFETY: the timer's transaction has not ended.
    unsafe {
        let handle = TSContDataGet(timer);
        if event - TS_EVENT_HTTP_READ_REQUEST_HDR == TS_HTTP_TXN_CLOSE_HOOK {
            TSContDestroy(timer);
            return resume(handle, NextHook::Step);
        }
        if let Some(exchange) = exchange_of(handle).as_ref() {
            act(exchange, &Transaction::new(handle));
        }
    }
    0
}

unsafe extern "C" fn come_once_sent(timer: Handle, event: c_int, _: Handle) -> c_int {
    // SAFETY: `start_timer` made this timer.
    unsafe { on_timer(timer, event, Exchange::come_once_sent) }
}

unsafe extern "C" fn watch_lock(timer: Handle, event: c_int, _: Handle) -> c_int {
    // SAFETY: `start_timer` made this timer, and it runs on an event thread.
    unsafe {
        on_timer(timer, event, |_, transaction| {
            if write_lock::check(transaction) {
                TSContScheduleOnThread(timer, write_lock::CHECK_MS, TSEventThreadSelf());
            }
        })
    }
}

unsafe extern "C" fn come_after_pause(timer: Handle, _: c_int, _: Handle) -> c_int {
    // SAFETY: no transaction ends while it is held at a hook.
    unsafe {
        let handle = TSContDataGet(timer);
        TSContDestroy(timer);
        resume(
            handle,
            (*exchange_of(handle)).come_after_pause(&Transaction::new(handle)).unwrap_or(NextHook::Step),
        )
    }
}

/// The next hooks run inside this call, and may end the transaction. So nothing of that may be borrowed any more.
unsafe fn resume(transaction: Handle, next: NextHook) -> c_int {
    // SAFETY: the caller is ending one of the transaction's hooks, and borrows nothing of it.
    unsafe {
        match next {
            NextHook::ComeLast(hook) => TSHttpTxnHookAdd(transaction, hook, plugin().last),
            NextHook::ComeOnceSent => start_timer(transaction, come_once_sent, 0),
            NextHook::WatchLock => start_timer(transaction, watch_lock, write_lock::CHECK_MS),
            NextHook::Pause => {
                let timer = Transaction::new(transaction).continuation(come_after_pause);
                TSContScheduleOnThread(timer, PAUSE_MS, TSEventThreadSelf());
                return 0;
            }
            NextHook::Step | NextHook::Error => {}
        }
        let event = if next == NextHook::Error { TS_EVENT_HTTP_ERROR } else { TS_EVENT_HTTP_CONTINUE };
        TSHttpTxnReenable(transaction, event);
    }
    0
}
