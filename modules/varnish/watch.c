/*
 * Tells the agent whether this Varnish consults the gate. VCL that skips the include runs none of the module, so that
 * has to be seen from outside.
 *
 * A guarded lookup salts its hash, and only its fetch is stamped. So any other lookup can find nothing but a stray: an
 * object that entered the cache with no stamp. Varnish reports each object that enters.
 */

#include <math.h>
#include <stdio.h>

#include "module.h"
#include "vtim.h"

#define FAULT "Varnish caches pages without the gate: include larkspur.vcl above all other subroutines of each VCL"

/* Varnish exports it, but installs no header for it. It is NULL until the first VCL is in use. */
extern struct vcl *vcl_active;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static VTAILQ_HEAD(, config) configs = VTAILQ_HEAD_INITIALIZER(configs);
static uintptr_t subscription;
/* When the origin sent the oldest stray. INFINITY if there is none, and 0 if some may have come unseen. */
static vtim_real oldest_stray;
/* A VCL has been made active, or loaded for a label, since the strays were last banned. */
static bool is_vcl_new;
/* The active VCL as it was last seen, and the one before. */
static const struct vcl *active, *former;

/* The one that a request would get: vcl_active may be a label. It is only ever compared. */
static const struct vcl *vcl_in_use(void) {
    if (!__atomic_load_n(&vcl_active, __ATOMIC_RELAXED))
        return NULL;
    struct vcl *held = NULL;
    VCL_Refresh(&held);
    const struct vcl *present = held;
    VCL_Rel(&held);
    return present;
}

/* Varnish has no event for vcl.use or vcl.label. */
static void follow_active(void) {
    const struct vcl *present = vcl_in_use();
    if (present == active)
        return;
    former = active;
    active = present;
    is_vcl_new = true;
}

static void note_object(struct worker *worker, void *unused, struct objcore *object, unsigned event) {
    (void)unused, (void)event;
    if (object->flags & (OC_F_PRIVATE | OC_F_HFM | OC_F_HFP) || stamp_of(worker, object).length)
        return;
    AZ(pthread_mutex_lock(&lock));
    oldest_stray = fmin(oldest_stray, object->t_origin);
    follow_active();
    /* A fetch can outlast its VCL, and then says nothing against the new one. */
    const struct busyobj *fetch = THR_GetBusyobj();
    is_vcl_new |= fetch && fetch->vcl == former;
    AZ(pthread_mutex_unlock(&lock));
}

/* A ban cannot ask for a missing header, so it goes by age. */
static void ban_strays(void) {
    char age[32];
    snprintf(age, sizeof age, "%.0fs", VTIM_real() - oldest_stray + 2);
    struct ban_proto *ban = BAN_Build();
    if (!ban)
        return;
    if (BAN_AddTest(ban, "obj.age", "<", age) || BAN_Commit(ban))
        BAN_Abandon(ban);
    else
        oldest_stray = INFINITY;
}

static void report(void) {
    struct config *config, *in_force = NULL;
    VTAILQ_FOREACH(config, &configs, warm)
        if (config->vcl == active)
            in_force = config;
    larkspur_text fault = text(oldest_stray < INFINITY ? FAULT : NULL);
    /* A new VCL gets a fresh start. If it skips the gate too, its first object will show that. */
    if (in_force && is_vcl_new && oldest_stray < INFINITY)
        ban_strays();
    is_vcl_new = false;
    /* First, so that the agent sees no gap at a reload. */
    if (in_force)
        larkspur_attend(in_force->gate, fault);
    VTAILQ_FOREACH(config, &configs, warm) {
        if (!in_force && fault.length)
            larkspur_attend(config->gate, fault);
        else if (config != in_force)
            larkspur_leave(config->gate);
    }
}

static void *keep_watch(void *unused) {
    for (;; VTIM_sleep(LARKSPUR_ATTEND_MS / 1e3)) {
        AZ(pthread_mutex_lock(&lock));
        follow_active();
        report();
        AZ(pthread_mutex_unlock(&lock));
    }
    return unused;
}

/* Varnish sends events from one thread. The module is never unloaded, so the watch need never end. */
void watch(struct config *config) {
    if (!subscription) {
        pthread_t thread;
        /* A Varnish that is starting has no objects yet. */
        oldest_stray = vcl_active ? 0 : INFINITY;
        subscription = ObjSubscribeEvents(note_object, NULL, OEV_INSERT);
        AZ(pthread_create(&thread, NULL, keep_watch, NULL));
    }
    AZ(pthread_mutex_lock(&lock));
    VTAILQ_INSERT_TAIL(&configs, config, warm);
    is_vcl_new = true;
    AZ(pthread_mutex_unlock(&lock));
}

void unwatch(struct config *config) {
    AZ(pthread_mutex_lock(&lock));
    VTAILQ_REMOVE(&configs, config, warm);
    larkspur_leave(config->gate);
    AZ(pthread_mutex_unlock(&lock));
}
