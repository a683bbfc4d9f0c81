/*
 * Tells the agent that this nginx consults the gate. Without that, its server counts in no receipt. A worker speaks for
 * the whole cache, so it reports a fault instead while any other worker lacks the module.
 */

#include "hooks.h"

#define IDLE_MS 50

/* By their places in ngx_processes, the workers from before a reload brought the module in. It outlasts later reloads. */
static ngx_pid_t former_workers[NGX_MAX_PROCESSES];
/* In a worker: some of those have run since it last reported. */
static bool has_former_workers;
/* NULL with `master_process off`. */
static larkspur_other_masters *other_masters;

static bool has_module(const ngx_cycle_t *cycle) {
    for (ngx_uint_t index = 0; index < cycle->modules_n; index++)
        if (!ngx_strcmp(cycle->modules[index]->name, ngx_http_larkspur_module.name))
            return true;
    return false;
}

void ngx_larkspur_note_former_config(ngx_cycle_t *cycle) {
    if (has_module(cycle->old_cycle))
        return;
    ngx_larkspur_forget_errors(cycle);
    for (ngx_int_t place = 0; place < ngx_last_process; place++) {
        const ngx_process_t *process = &ngx_processes[place];
        former_workers[place] = process->pid > 0 && !ngx_strcmp(process->name, "worker process") ? process->pid : 0;
    }
}

/* A new worker has the master's list as it was at the fork. */
static void keep_former_workers_that_run(void) {
    for (ngx_int_t place = 0; place < NGX_MAX_PROCESSES; place++) {
        const ngx_process_t *process = &ngx_processes[place];
        if (place >= ngx_last_process || place == ngx_process_slot || process->exited || process->pid != former_workers[place])
            former_workers[place] = 0;
        has_former_workers |= former_workers[place] != 0;
    }
}

/* It names the last one once more after that has ended, since each stores errors to the end. */
static ngx_pid_t find_former_worker(void) {
    ngx_pid_t last = 0;
    for (ngx_pid_t *worker = former_workers; has_former_workers && worker < former_workers + NGX_MAX_PROCESSES; worker++) {
        if (*worker && (kill(last = *worker, 0) == 0 || ngx_errno != NGX_ESRCH))
            return last;
        *worker = 0;
    }
    if (has_former_workers)
        ngx_larkspur_forget_errors((ngx_cycle_t *)ngx_cycle);
    has_former_workers = false;
    return last;
}

static ngx_msec_t report(const larkspur_gate *gate) {
    ngx_pid_t worker = find_former_worker();
    if (!worker && other_masters)
        worker = larkspur_find_unguarded_worker(other_masters);
    if (!worker)
        return larkspur_attend(gate);
    u_char reason[128];
    u_char *end = ngx_snprintf(reason, sizeof reason, "nginx's worker %P lacks the module and may have readers: let it end, or end it", worker);
    return larkspur_report_fault(gate, text((ngx_str_t){end - reason, reason}));
}

static void attend(ngx_event_t *timer) {
    /* With `master_process off`, a reload replaces the config under the same timer. */
    const main_conf_t *conf = ngx_http_cycle_get_module_main_conf(ngx_cycle, ngx_http_larkspur_module);
    timer->log = ngx_cycle->log;
    if (conf && ngx_exiting)
        larkspur_leave(conf->gate);
    else
        ngx_add_timer(timer, conf ? report(conf->gate) : IDLE_MS);
}

ngx_int_t ngx_larkspur_attend(ngx_cycle_t *cycle) {
    static ngx_event_t timer = {.handler = attend, .cancelable = 1};
    const main_conf_t *conf = ngx_http_cycle_get_module_main_conf(cycle, ngx_http_larkspur_module);
    if (ngx_process == NGX_PROCESS_WORKER && conf) {
        keep_former_workers_that_run();
        other_masters = larkspur_watch_other_masters(text(conf->path), ngx_parent);
    }
    /* The cache's manager and loader take no readers. */
    if (ngx_process == NGX_PROCESS_WORKER || ngx_process == NGX_PROCESS_SINGLE) {
        static ngx_connection_t for_debug_log = {.fd = (ngx_socket_t)-1};
        timer.data = &for_debug_log;
        attend(&timer);
    }
    return NGX_OK;
}
