/* Joins Varnish's lookup and fetch to the gate. The stamp is a header of the object. */

#include <math.h>
#include <stdlib.h>

#include "cache/cache_varnishd.h"
#include "vcl.h"
#include "vrt_obj.h"
#include "vtim.h"

#include "larkspur.h"
#include "vcc_if.h"

#define DEFAULT_GATE "/run/larkspur/gate"

static const char H_STAMP[] = "\017Larkspur-Stamp:";
static const char H_EDGE[] = "\016Larkspur-Edge:";
/* "URL HOST" as the reader sent them, since a fetch shares nothing but headers with its request. */
static const char H_ASKED[] = "\017Larkspur-Asked:";
static const char H_DEMAND[] = "\020Larkspur-Demand:";
static const char H_LABEL[] = "\017Larkspur-Label:";

struct reader {
    struct req *req;
    struct vcf filter;
    const larkspur_gate *gate;
    uint64_t arrived;
    const char *asked_host, *asked_url;
    /* The newest object that this lookup has refused. Valid only while the lookup holds its lock. */
    struct objcore *refused;
    /* On the object that was served or is being replaced. */
    larkspur_finding finding;
    /* The true req->t_req while that is put forward, and otherwise 0. */
    vtim_real t_req;
    /* If this Varnish is the reader's shield: its demand, and the status with which it is refused or 0. */
    const char *demand;
    larkspur_child *child;
    int refusal;
};

struct fetch {
    larkspur_fetch *fetch;
    bool is_stale_object_dead, is_for_child;
    enum { NO_SHIELD_YET, AT_SHIELD, SHIELD_PASSED_OVER } route;
    /* The backend for which the shield stands in. */
    VCL_BACKEND origin;
};

static larkspur_text text(const char *string) {
    return (larkspur_text){string, string ? strlen(string) : 0};
}

static const char *header(const struct http *http, const char *name) {
    const char *value;
    return http_GetHdr(http, name, &value) ? value : NULL;
}

static larkspur_text stamp_of(struct worker *worker, struct objcore *object) {
    return text(HTTP_GetHdrPack(worker, object, H_STAMP));
}

/* As it is to be checked for a reader, or for a child. */
static larkspur_text stamp_for(bool is_child, struct worker *worker, struct objcore *object) {
    larkspur_text stamp = stamp_of(worker, object);
    return is_child && !larkspur_child_may_have(stamp) ? text(NULL) : stamp;
}

static bool is_in(VRT_CTX, unsigned methods, const char *function) {
    if (!(ctx->method & methods))
        VRT_fail(ctx, "larkspur.%s() cannot be called in this subroutine", function);
    return ctx->method & methods;
}

/* This task's zeroed state, made on first use. NULL once the task has been failed for want of workspace. */
static void *task_state(VRT_CTX, const struct vmod_priv_methods *kind, unsigned size) {
    struct vmod_priv *priv = VRT_priv_task(ctx, kind);
    if (priv && !priv->priv && (priv->priv = WS_Alloc(ctx->ws, size))) {
        memset(priv->priv, 0, size);
        priv->methods = kind;
    }
    if (!priv || !priv->priv)
        VRT_fail(ctx, "larkspur: out of workspace");
    return priv ? priv->priv : NULL;
}

/* The gate ---------------------------------------------------------------- */

static void close_gate(VRT_CTX, void *gate) {
    (void)ctx;
    larkspur_close(gate);
}

static const struct vmod_priv_methods GATE = {VMOD_PRIV_METHODS_MAGIC, "larkspur gate", close_gate};

int vmod_event(VRT_CTX, struct vmod_priv *gate, enum vcl_event_e event) {
    (void)ctx;
    if (event == VCL_EVENT_LOAD) {
        gate->priv = larkspur_open(text(DEFAULT_GATE));
        gate->methods = &GATE;
    }
    return 0;
}

VCL_VOID vmod_use_gate(VRT_CTX, struct vmod_priv *gate, VCL_STRING path) {
    if (!is_in(ctx, VCL_MET_INIT, "use_gate"))
        return;
    larkspur_close(gate->priv);
    gate->priv = larkspur_open(text(path));
}

/* Readers ----------------------------------------------------------------- */

/* A pass never reaches the lookup, which would otherwise clear the filter. */
static void end_read(VRT_CTX, void *state) {
    struct reader *reader = state;
    (void)ctx;
    if (reader->req->vcf == &reader->filter)
        reader->req->vcf = NULL;
    larkspur_child_free(reader->child);
}

static const struct vmod_priv_methods READER = {VMOD_PRIV_METHODS_MAGIC, "larkspur reader", end_read};

static struct reader *reader_of(VRT_CTX, unsigned methods, const char *function) {
    struct reader *reader = is_in(ctx, methods, function) ? task_state(ctx, &READER, sizeof *reader) : NULL;
    if (reader && !reader->req) {
        reader->req = ctx->req;
        reader->arrived = larkspur_now();
        reader->asked_host = header(ctx->http_req, H_Host);
        reader->asked_url = ctx->http_req->hd[HTTP_HDR_URL].b;
    }
    return reader;
}

static const struct vcf_return *judge_object(struct reader *reader, struct objcore *object) {
    struct req *req = reader->req;
    /* These mark a page as uncacheable, and hold no content. */
    if (object->flags & (OC_F_HFM | OC_F_HFP))
        return VCF_DEFAULT;
    larkspur_finding finding = larkspur_check(reader->gate, text(header(req->http, H_Host)),
                                              stamp_for(reader->child, req->wrk, object), reader->arrived);
    if (finding.verdict == LARKSPUR_SERVE || finding.is_newer) {
        reader->finding = finding;
        return VCF_DEFAULT;
    }
    if (!reader->refused) {
        /* It stays until it is replaced, since readers that waited for it may still have it. */
        reader->refused = object;
        reader->finding = finding;
    } else if (finding.verdict == LARKSPUR_PURGED) {
        /* What Varnish does here with a banned object. */
        object->flags |= OC_F_DYING;
        EXP_Remove(object);
    }
    return VCF_CONTINUE;
}

enum { EACH_OBJECT, AFTER_OBJECTS, AFTER_LOOKUP };

/* Varnish calls this inside each lookup, also when a reader comes off the waiting list. */
static const struct vcf_return *filter(struct req *req, struct objcore **object, struct objcore **stale,
                                       int step) {
    struct reader *reader = req->vcf->priv;
    if (reader->t_req) {
        req->t_req = reader->t_req;
        reader->t_req = 0;
    }
    if (step == EACH_OBJECT)
        return judge_object(reader, *object);
    if (step == AFTER_OBJECTS && reader->refused && !*object && !*stale) {
        /* The fetch revalidates or replaces the stale object. To a request from the far future it has no grace. */
        *stale = reader->refused;
        reader->t_req = req->t_req;
        req->t_req = INFINITY;
    }
    reader->refused = NULL;
    return VCF_DEFAULT;
}

VCL_VOID vmod_arrive(VRT_CTX) {
    reader_of(ctx, VCL_MET_RECV, "arrive");
}

VCL_INT vmod_refusal(VRT_CTX, struct vmod_priv *gate) {
    struct reader *reader = reader_of(ctx, VCL_MET_RECV, "refusal");
    if (!reader)
        return 0;
    if (!reader->child && (reader->demand = header(ctx->http_req, H_DEMAND))) {
        reader->child = larkspur_child_admit(gate->priv, text(reader->demand));
        while ((reader->refusal = larkspur_child_standing(gate->priv, reader->child)) < 0)
            VTIM_sleep(-reader->refusal / 1e3);
        double gather_s = reader->refusal ? 0 : larkspur_gather_s(gate->priv, text(reader->asked_host));
        if (gather_s > 0)
            VTIM_sleep(gather_s);
    }
    http_Unset(ctx->http_req, H_DEMAND);
    return reader->refusal;
}

VCL_BOOL vmod_is_child(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_TASK_C, "is_child");
    return reader && reader->child && !reader->refusal;
}

VCL_STRING vmod_sender(VRT_CTX, struct vmod_priv *gate, VCL_IP address) {
    char sender[LARKSPUR_SENDER_SIZE];
    if (!is_in(ctx, VCL_MET_RECV, "sender"))
        return NULL;
    larkspur_sender(gate->priv, text(header(ctx->http_req, H_Host)), text(VRT_IP_string(ctx, address)), sender);
    const char *copy = WS_Copy(ctx->ws, sender, -1);
    if (!copy)
        VRT_fail(ctx, "larkspur: out of workspace");
    return copy;
}

VCL_VOID vmod_guard_lookup(VRT_CTX, struct vmod_priv *gate) {
    struct reader *reader = reader_of(ctx, VCL_MET_HASH, "guard_lookup");
    if (!reader)
        return;
    if (ctx->req->vcf && ctx->req->vcf != &reader->filter) {
        VRT_fail(ctx, "larkspur: another module filters this lookup, and Varnish allows only one");
        return;
    }
    reader->gate = gate->priv;
    reader->finding = (larkspur_finding){.verdict = LARKSPUR_SERVE};
    reader->filter = (struct vcf){.magic = VCF_MAGIC, .func = filter, .priv = reader};
    ctx->req->vcf = &reader->filter;
}

VCL_VOID vmod_prepare_fetch(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_MISS | VCL_MET_HIT, "prepare_fetch");
    if (!reader)
        return;
    http_Unset(ctx->http_req, H_ASKED);
    if (reader->asked_host)
        http_PrintfHeader(ctx->http_req, "%s %s %s", H_ASKED + 1, reader->asked_url, reader->asked_host);
    if (reader->child)
        http_PrintfHeader(ctx->http_req, "%s %s", H_DEMAND + 1, reader->demand);
}

static void label(VRT_CTX, const struct reader *reader, larkspur_text stamp) {
    unsigned room = WS_ReserveAll(ctx->ws);
    WS_Release(ctx->ws, 0);
    larkspur_text value = larkspur_child_label(reader->child, stamp.length < room ? stamp : text(NULL));
    http_PrintfHeader(ctx->http_resp, "%s %.*s", H_LABEL + 1, (int)value.length, value.data);
}

VCL_VOID vmod_synth(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_SYNTH, "synth");
    if (reader && reader->child && !reader->refusal)
        label(ctx, reader, text(NULL));
}

VCL_VOID vmod_deliver(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_DELIVER, "deliver");
    if (!reader)
        return;
    struct req *req = ctx->req;
    if (req->is_hit && !reader->gate) {
        VRT_fail(ctx, "larkspur: this hit was not checked: include larkspur.vcl above your own vcl_hash");
        return;
    }
    http_Unset(ctx->http_resp, H_STAMP);
    http_Unset(ctx->http_resp, H_EDGE);
    /* Without printf, which took 1% of a hit. */
    char line[sizeof H_EDGE + LARKSPUR_NAME_BYTES], *name = stpcpy(stpcpy(line, H_EDGE + 1), " ");
    size_t length = reader->gate ? larkspur_name(reader->gate, name, LARKSPUR_NAME_BYTES) : 0;
    name[length] = 0;
    const char *edge = length ? WS_Copy(ctx->ws, line, -1) : NULL;
    if (edge)
        http_SetHeader(ctx->http_resp, edge);
    if (reader->child) {
        /* A page that is assembled here has keys that are not known yet. */
        bool is_assembled = !req->disable_esi && ObjHasAttr(req->wrk, req->objcore, OA_ESIDATA);
        label(ctx, reader, is_assembled ? text(NULL) : stamp_of(req->wrk, req->objcore));
    } else if (req->objcore->flags & OC_F_PRIVATE)
        http_SetHeader(ctx->http_resp, "Cache-Status: larkspur; fwd=bypass");
    else if (req->is_hit && !reader->finding.is_newer)
        http_SetHeader(ctx->http_resp, "Cache-Status: larkspur; hit");
    else
        http_PrintfHeader(ctx->http_resp, "Cache-Status: %s%s", larkspur_forward_status(reader->finding),
                          req->is_hit                                   ? "; collapsed"
                          : req->objcore->flags & (OC_F_HFM | OC_F_HFP) ? ""
                                                                        : "; stored");
}

/* Fetches ----------------------------------------------------------------- */

static void end_fetch(VRT_CTX, void *state) {
    (void)ctx;
    larkspur_fetch_free(((struct fetch *)state)->fetch);
}

static const struct vmod_priv_methods FETCH = {VMOD_PRIV_METHODS_MAGIC, "larkspur fetch", end_fetch};

static struct fetch *fetch_of(VRT_CTX, unsigned methods, const char *function) {
    return is_in(ctx, methods, function) ? task_state(ctx, &FETCH, sizeof(struct fetch)) : NULL;
}

static larkspur_fetch *begin(VRT_CTX, const larkspur_gate *gate) {
    char trouble[256];
    if (larkspur_trouble(gate, trouble, sizeof trouble))
        VSLb(ctx->vsl, SLT_Error, "larkspur: %s", trouble);
    larkspur_fetch *fetch = larkspur_fetch_begin(gate);
    const struct http *bereq = ctx->http_bereq;
    larkspur_fetch_url(fetch, text(header(bereq, H_Host)), text(bereq->hd[HTTP_HDR_URL].b));
    const char *asked = header(bereq, H_ASKED), *space = asked ? strrchr(asked, ' ') : NULL;
    if (space)
        larkspur_fetch_url(fetch, text(space + 1), (larkspur_text){asked, space - asked});
    return fetch;
}

VCL_VOID vmod_begin_fetch(VRT_CTX, struct vmod_priv *gate) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_FETCH, "begin_fetch");
    if (!state)
        return;
    struct busyobj *bo = ctx->bo;
    /* A retry keeps the first date and URLs: by then the operator's VCL may have rewritten bereq. */
    if (!state->fetch && !bo->uncacheable) {
        state->fetch = begin(ctx, gate->priv);
        if ((state->is_for_child = header(bo->bereq, H_DEMAND))) {
            larkspur_child *child = larkspur_child_admit(gate->priv, text(header(bo->bereq, H_DEMAND)));
            larkspur_fetch_for_child(state->fetch, child);
            larkspur_child_free(child);
        }
    }
    if (state->route == AT_SHIELD) {
        state->route = SHIELD_PASSED_OVER;
        VRT_l_bereq_backend(ctx, state->origin);
    }
    http_Unset(bo->bereq, H_ASKED);
    http_Unset(bo->bereq, H_DEMAND);
    if (!bo->stale_oc || state->is_stale_object_dead)
        return;
    larkspur_text stamp = stamp_for(state->is_for_child, bo->wrk, bo->stale_oc);
    larkspur_verdict verdict = larkspur_check(gate->priv, text(header(bo->bereq0, H_Host)), stamp, 0).verdict;
    state->is_stale_object_dead = verdict == LARKSPUR_PURGED;
    if (verdict != LARKSPUR_SERVE)
        http_Unset(bo->bereq, H_If_Modified_Since);
    if (verdict == LARKSPUR_PURGED)
        http_Unset(bo->bereq, H_If_None_Match);
}

VCL_VOID vmod_add_url(VRT_CTX, VCL_STRING host, VCL_STRING url) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_FETCH, "add_url");
    if (state && state->fetch)
        larkspur_fetch_url(state->fetch, text(host), text(url));
}

VCL_VOID vmod_try_shield(VRT_CTX, struct vmod_priv *gate, VCL_BACKEND shield) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_FETCH, "try_shield");
    if (!state || !state->fetch || state->is_for_child || state->route != NO_SHIELD_YET)
        return;
    if (!shield || !VRT_Healthy(ctx, shield, NULL))
        return;
    larkspur_text demand = larkspur_fetch_demand(gate->priv, state->fetch);
    http_PrintfHeader(ctx->http_bereq, "%s %.*s", H_DEMAND + 1, (int)demand.length, demand.data);
    state->route = AT_SHIELD;
    state->origin = VRT_r_bereq_backend(ctx);
    VRT_l_bereq_backend(ctx, shield);
}

VCL_BOOL vmod_shield_failed(VRT_CTX) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_RESPONSE | VCL_MET_BACKEND_ERROR, "shield_failed");
    return state && state->route == AT_SHIELD &&
           !larkspur_fetch_label(state->fetch, text(header(ctx->http_beresp, H_LABEL)));
}

VCL_VOID vmod_stamp(VRT_CTX) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_RESPONSE | VCL_MET_BACKEND_ERROR, "stamp");
    if (!state)
        return;
    struct busyobj *bo = ctx->bo;
    struct http *beresp = bo->beresp;
    http_Unset(beresp, H_STAMP);
    http_Unset(beresp, H_LABEL);
    if (!state->fetch)
        return;
    bool is_renewal = bo->was_304 && ctx->method == VCL_MET_BACKEND_RESPONSE;
    if (is_renewal && state->is_stale_object_dead) {
        VRT_fail(ctx, "larkspur: the backend said 304 to a request for a purged object");
        return;
    }
    for (unsigned line = HTTP_HDR_FIRST; line < beresp->nhd; line++) {
        const char *name = beresp->hd[line].b, *colon = name ? strchr(name, ':') : NULL;
        if (colon)
            larkspur_fetch_header(state->fetch, (larkspur_text){name, colon - name}, text(colon + 1));
    }
    larkspur_text old = is_renewal ? stamp_of(bo->wrk, bo->stale_oc) : text(NULL);
    bool by_etag = header(bo->bereq, H_If_None_Match);
    larkspur_text stamp = larkspur_fetch_stamp(state->fetch, is_renewal ? &old : NULL, by_etag);
    /* An object with no stamp is never a hit, which is better than a reply that fails for want of workspace. */
    unsigned room = WS_ReserveAll(ctx->ws);
    WS_Release(ctx->ws, 0);
    if (stamp.length < room / 2)
        http_PrintfHeader(beresp, "%s %.*s", H_STAMP + 1, (int)stamp.length, stamp.data);
    else
        VSLb(ctx->vsl, SLT_Error, "larkspur: too many tags to cache this object: raise workspace_backend");
}
