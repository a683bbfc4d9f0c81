/* The backend side: dates each fetch, and stamps its object. The stamp is a header. */

#include <stdio.h>

#include "module.h"

#include "cache/cache_filter.h"
#include "vrt_obj.h"

struct fetch {
    /* Together they tell it from every other fetch. */
    const struct busyobj *bo;
    vtim_real t_first;
    /* NULL for a pass, and if the lookup was not guarded. */
    larkspur_fetch *fetch;
    /* The reader's, as it was at the lookup. */
    larkspur_request request;
    larkspur_url urls[SPELLINGS];
    bool refuses_304, is_forced;
    /* The old object may be good: the gate is unconfirmed, or swept. An error has been kept from replacing it. */
    bool is_in_doubt, has_spared_copy;
    enum { NO_SHIELD, AT_SHIELD, SHIELD_ANSWERED, SHIELD_FAILED } route;
    /* As vcl_backend_fetch first found it, as it was at try_shield(), and the one that stands in for that. */
    VCL_BACKEND hinted, origin, shield;
    /* As the shield sent it. */
    const char *vary;
    /* For how long the shield had held its reply, until the object has been backdated by that. */
    double held_s;
};

/* std.rollback(bereq) ends a task's state. A fetch keeps to one thread, so its state waits here for the next call. */
static pthread_key_t rolled_back;

static void free_fetch(void *untyped) {
    struct fetch *state = untyped;
    larkspur_fetch_free(state->fetch);
    free(state);
}

__attribute__((constructor)) static void make_key(void) {
    AZ(pthread_key_create(&rolled_back, free_fetch));
}

/* Has the page live once over both tiers. A ttl that VCL sets counts from now, so this comes after VCL. */
static void backdate(struct fetch *state) {
    if (state->held_s)
        state->bo->fetch_objcore->t_origin -= state->held_s;
    state->held_s = 0;
}

static void end_fetch(VRT_CTX, void *state) {
    if (ctx->method) {
        AZ(pthread_setspecific(rolled_back, state));
        return;
    }
    /* After a 304 nothing runs sooner. */
    backdate(state);
    free_fetch(state);
}

static struct fetch *resume_or_start(const struct busyobj *bo) {
    struct fetch *state = pthread_getspecific(rolled_back);
    AZ(pthread_setspecific(rolled_back, NULL));
    if (state && state->bo == bo && state->t_first == bo->t_first)
        return state;
    if (state)
        free_fetch(state);
    state = malloc(sizeof *state);
    AN(state);
    *state = (struct fetch){.bo = bo, .t_first = bo->t_first, .hinted = bo->director_req};
    return state;
}

static const struct vmod_priv_methods FETCH = {VMOD_PRIV_METHODS_MAGIC, "larkspur fetch", end_fetch};

static struct fetch *fetch_of(VRT_CTX, unsigned methods, const char *function) {
    if (!is_in(ctx, methods, function))
        return NULL;
    struct vmod_priv *priv = VRT_priv_task(ctx, &FETCH);
    if (!priv) {
        VRT_fail(ctx, "larkspur: out of workspace");
        return NULL;
    }
    if (!priv->priv)
        *priv = (struct vmod_priv){.priv = resume_or_start(ctx->bo), .methods = &FETCH};
    return priv->priv;
}

static void begin(VRT_CTX, const larkspur_gate *gate, struct fetch *state) {
    const struct http *bereq = ctx->bo->bereq0;
    const char *asked = header(bereq, H_ASKED);
    if (!asked || !read_urls(asked, state->urls))
        return;
    char trouble[256];
    if (larkspur_trouble(gate, trouble, sizeof trouble))
        VSLb(ctx->vsl, SLT_Error, "larkspur: %s", trouble);
    state->request = (larkspur_request){.urls = state->urls, .url_count = SPELLINGS, .front_host = text(header(bereq, H_FRONT))};
    state->is_forced = header(bereq, H_FORCED);
    state->fetch = larkspur_fetch_begin(gate, &state->request);
    /* vcl_miss has changed it since the lookup. */
    larkspur_url latest = url_of(bereq);
    if (!is_same_url(latest, state->urls[AS_REWRITTEN]))
        larkspur_fetch_url(state->fetch, latest.host, latest.path_and_query);
    if (ctx->bo->stale_oc)
        larkspur_fetch_replaces(state->fetch, stamp_of(ctx->bo->wrk, ctx->bo->stale_oc));
}

/* From bereq0 too, so that no rollback brings it back. */
static void withhold(struct busyobj *bo, hdr_t name) {
    http_Unset(bo->bereq0, name);
    http_Unset(bo->bereq, name);
}

/* Varnish keeps this over a retry, and VCL cannot take it back. */
static void make_cacheable(struct busyobj *bo) {
    bo->uncacheable = 0;
    bo->fetch_objcore->flags &= ~(OC_F_HFM | OC_F_HFP);
}

/* The operator's subroutines are about to run again, and must find all as if the shield had never been asked. */
static void start_over(VRT_CTX, const struct fetch *state) {
    struct busyobj *bo = ctx->bo;
    VRT_l_bereq_backend(ctx, state->hinted);
    bo->retries = 0;
    make_cacheable(bo);
    const char *transaction = header(bo->bereq, H_VARNISH);
    HTTP_Clone(bo->bereq, bo->bereq0);
    if (transaction)
        add_header(bo->bereq, H_VARNISH, text(transaction));
}

static size_t first_size_of(struct busyobj *bo) {
    unsigned size = 0;
    const char *value = HTTP_GetHdrPack(bo->wrk, bo->stale_oc, H_STAMP);
    return value && sscanf(value, "%6x", &size) == 1 ? size : 0;
}

static void limit_validators(struct busyobj *bo, const struct config *config, struct fetch *state) {
    larkspur_text stamp = stamp_of(bo->wrk, bo->stale_oc);
    larkspur_finding finding = larkspur_check(config->gate, &state->request, stamp);
    ssize_t length;
    const char *head = ObjGetAttr(bo->wrk, bo->stale_oc, OA_HEADERS, &length);
    /* vcl_backend_response runs on its own output at each 304, so whatever it appends piles up. */
    ssize_t growth = length - stamp.length - first_size_of(bo);
    larkspur_validators usable = larkspur_validators_to_send(finding, (larkspur_text){head, length}, growth);
    bool is_soft_purged = finding.verdict == LARKSPUR_SOFT_PURGED;
    state->is_in_doubt = finding.verdict == LARKSPUR_UNCONFIRMED || (is_soft_purged && finding.is_swept);
    if ((state->is_in_doubt || is_soft_purged) && larkspur_vcl_remembers_misses(config->reading))
        usable = LARKSPUR_NO_VALIDATOR;
    state->refuses_304 |= usable == LARKSPUR_NO_VALIDATOR;
    if (usable != LARKSPUR_ANY_VALIDATOR)
        withhold(bo, H_If_Modified_Since);
    if (usable == LARKSPUR_NO_VALIDATOR)
        withhold(bo, H_If_None_Match);
}

VCL_VOID vmod_begin_fetch(VRT_CTX, struct vmod_priv *priv) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_FETCH, "begin_fetch");
    if (!state)
        return;
    struct busyobj *bo = ctx->bo;
    /* A retry keeps the first date. */
    if (!state->fetch && !bo->uncacheable)
        begin(ctx, config_of(priv)->gate, state);
    if (state->route == SHIELD_FAILED)
        start_over(ctx, state);
    if (state->route != NO_SHIELD)
        larkspur_fetch_pass_over(state->fetch);
    state->route = NO_SHIELD;
    state->has_spared_copy = false;
    state->held_s = 0;
    withhold(bo, H_ASKED);
    withhold(bo, H_FRONT);
    withhold(bo, H_FORCED);
    if (bo->stale_oc)
        limit_validators(bo, config_of(priv), state);
}

static bool write_demand(VRT_CTX, struct fetch *state) {
    http_Unset(ctx->http_bereq, H_DEMAND);
    return add_header(ctx->http_bereq, H_DEMAND, larkspur_fetch_demand(state->fetch));
}

VCL_VOID vmod_add_url(VRT_CTX, VCL_STRING host, VCL_STRING url) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_FETCH, "add_url");
    if (!state || !state->fetch)
        return;
    larkspur_fetch_url(state->fetch, text(host), text(url));
    if (state->route == AT_SHIELD)
        write_demand(ctx, state);
}

static void read_line(larkspur_fetch *fetch, const char *line, size_t length) {
    const char *colon = length ? memchr(line, ':', length) : NULL;
    if (colon)
        larkspur_fetch_header(fetch, (larkspur_text){line, colon - line}, (larkspur_text){colon + 1, line + length - colon - 1});
}

static void read_headers(const struct http *beresp, larkspur_fetch *fetch) {
    for (unsigned line = HTTP_HDR_FIRST; line < beresp->nhd; line++)
        read_line(fetch, beresp->hd[line].b, beresp->hd[line].e - beresp->hd[line].b);
}

/* A subroutine above the include may have removed tags. Varnish has ended each line in its buffer with a zero. */
static void read_received_headers(const struct http_conn *connection, larkspur_fetch *fetch) {
    for (const char *line = connection->rxbuf_b; line && line < connection->rxbuf_e;) {
        size_t length = (unsigned char)*line <= ' ' ? 0 : strnlen(line, connection->rxbuf_e - line);
        read_line(fetch, line, length);
        line += length + 1;
    }
}

/* Whether the shield can stand in. It is asked once at most, and only for what it would send to the same origin. */
static bool is_for_shield(VRT_CTX, const struct config *config, const struct fetch *state, VCL_BACKEND origin) {
    const struct http *bereq = ctx->http_bereq;
    const struct busyobj *bo = ctx->bo;
    /* The origin is reached by a retry, which must neither repeat a POST that VCL caches nor need a body. */
    bool can_retry = !bo->retries && cache_param->max_retries && !strcmp(field(bereq, HTTP_HDR_METHOD).data, "GET") &&
                     !bo->req && !bo->bereq_body;
    /* With no Host, the shield's backend would supply its own. */
    return state->fetch && !state->shield && can_retry && VRT_r_bereq_backend(ctx) == origin && header(bereq, H_Host) &&
           !larkspur_vcl_goes_by_reader(config->reading) && !larkspur_vcl_remembers_misses(config->reading);
}

VCL_VOID vmod_try_shield(VRT_CTX, struct vmod_priv *priv, VCL_BACKEND shield, VCL_BACKEND origin) {
    const struct config *config = config_of(priv);
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_FETCH, "try_shield");
    origin = origin ? origin : *config->default_backend;
    if (!state || !is_for_shield(ctx, config, state, origin))
        return;
    larkspur_fetch_keep_apart(state->fetch, (larkspur_text){(const char *)ctx->bo->digest, sizeof ctx->bo->digest});
    larkspur_fetch_limit_304(state->fetch);
    /* vcl_backend_response may withhold the reply because of such a line, and by then the shield has stored it. */
    for (unsigned line = HTTP_HDR_FIRST; line < ctx->http_bereq->nhd; line++)
        if (larkspur_vcl_goes_by(config->reading, name_in(ctx->http_bereq, line)))
            larkspur_fetch_keep_apart(state->fetch, field(ctx->http_bereq, line));
    if (state->is_forced || !shield || !VRT_Healthy(ctx, shield, NULL) || !write_demand(ctx, state)) {
        larkspur_fetch_pass_over(state->fetch);
        return;
    }
    state->route = AT_SHIELD;
    state->origin = origin;
    VRT_l_bereq_backend(ctx, state->shield = shield);
}

static bool has_outlived(VRT_CTX, float ttl, double held_s) {
    return ctx->bo->fetch_objcore->t_origin - held_s + ttl <= ctx->now;
}

static bool takes_reply(VRT_CTX, struct fetch *state) {
    struct busyobj *bo = ctx->bo;
    if (!larkspur_fetch_label(state->fetch, text(header(bo->beresp, H_LABEL))))
        return false;
    /* A retry would go round a shield that is sparing the origin. */
    if (header(bo->beresp, H_OVERLOAD))
        bo->retries = cache_param->max_retries;
    state->vary = header(bo->beresp, H_Vary);
    double held_s = larkspur_fetch_held_s(state->fetch);
    /* No hook follows VCL's verdict on a 304. A copy's has the headers of the old object, whose ttl so stands for that. */
    if (bo->was_304) {
        read_headers(bo->beresp, state->fetch);
        if (larkspur_fetch_may_be_anothers(state->fetch, has_outlived(ctx, bo->stale_oc->ttl, held_s)))
            return false;
    }
    state->held_s = held_s;
    return true;
}

VCL_BOOL vmod_shield_failed(VRT_CTX) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_RESPONSE | VCL_MET_BACKEND_ERROR, "shield_failed");
    if (!state)
        return false;
    /* VCL has chosen another backend since. */
    if (state->route == AT_SHIELD && VRT_r_bereq_backend(ctx) != state->shield)
        state->route = NO_SHIELD;
    if (state->route == AT_SHIELD) {
        /* The operator's subroutines see the request that the origin would have got. */
        VRT_l_bereq_backend(ctx, state->origin);
        http_Unset(ctx->http_bereq, H_DEMAND);
        state->route = takes_reply(ctx, state) ? SHIELD_ANSWERED : SHIELD_FAILED;
    } else if (state->route == SHIELD_ANSWERED && ctx->bo->vfc->failed && !state->has_spared_copy)
        state->route = SHIELD_FAILED;
    return state->route == SHIELD_FAILED;
}

/* The shield has shared its reply more widely than this VCL would, or for longer. */
static bool may_be_anothers(VRT_CTX, const struct fetch *state) {
    const struct busyobj *bo = ctx->bo;
    bool is_withheld = bo->uncacheable || has_outlived(ctx, bo->fetch_objcore->ttl, state->held_s) ||
                       larkspur_vary_adds(text(header(bo->beresp, H_Vary)), text(state->vary));
    return larkspur_fetch_may_be_anothers(state->fetch, is_withheld);
}

static size_t size_of(const struct http *reply) {
    size_t size = 0;
    for (unsigned line = HTTP_HDR_FIRST; line < reply->nhd; line++)
        size += Tlen(reply->hd[line]) + 1;
    return size;
}

/* An object that can be no hit becomes a hit-for-miss marker, so that its readers neither share it nor queue. */
static void write_stamp(struct busyobj *bo, larkspur_fetch *fetch, const larkspur_text *renewed) {
    larkspur_text stamp = larkspur_fetch_stamp(fetch, renewed, header(bo->bereq, H_If_None_Match));
    http_Unset(bo->beresp, H_STAMP);
    char *value = malloc(SIZE_DIGITS + stamp.length + 1);
    AN(value);
    sprintf(value, "%0*zx%.*s", SIZE_DIGITS, (renewed ? first_size_of(bo) : size_of(bo->beresp)) & 0xffffff, PRINTED(stamp));
    bool fits = add_header(bo->beresp, H_STAMP, text(value));
    free(value);
    if (!fits)
        VSLb(bo->vsl, SLT_Error, "larkspur: no room to cache this object: raise workspace_backend or http_max_hdr");
    bo->uncacheable |= !fits || !larkspur_fetch_may_store(fetch);
}

/* Any reply replaces the old object, but an error of Varnish's own does not. It must leave no marker in front either. */
static enum vfp_status spare_copy(struct busyobj *bo, struct fetch *state) {
    state->has_spared_copy = true;
    bo->err_code = http_GetStatus(bo->beresp);
    make_cacheable(bo);
    return VFP_Error(bo->vfc, "larkspur: keeping the old object in spite of status %u", bo->err_code);
}

/* Varnish opens the filters after all of vcl_backend_response, which may have added tags, and before it stores. */
static enum vfp_status stamp_last(VRT_CTX, struct vfp_ctx *filters, struct vfp_entry *entry) {
    struct fetch *state = entry->priv1;
    read_headers(filters->resp, state->fetch);
    /* vcl_backend_error follows, and retries. */
    if (state->route == SHIELD_ANSWERED && may_be_anothers(ctx, state))
        return VFP_Error(filters, "larkspur: the shield's copy may be another reader's page");
    if (state->is_in_doubt && larkspur_is_passing_failure(http_GetStatus(filters->resp)))
        return spare_copy(ctx->bo, state);
    backdate(state);
    write_stamp(ctx->bo, state->fetch, NULL);
    return VFP_NULL;
}

/* It takes itself out of the chain when it is opened, and so sees no body. */
static const struct vfp STAMPER = {.name = "larkspur", .init = stamp_last};

/* A 304 may come before the origin's code that adds to Vary has run. Varnish would give the old body to more readers. */
static void keep_vary(struct busyobj *bo) {
    larkspur_text old = text(HTTP_GetHdrPack(bo->wrk, bo->stale_oc, H_Vary)), new = text(header(bo->beresp, H_Vary));
    if (!old.length)
        return;
    char *both = malloc(LARKSPUR_VARY_ROOM(old.length + new.length));
    AN(both);
    larkspur_text joined = {both, larkspur_join_vary(old, new, both)};
    http_Unset(bo->beresp, H_Vary);
    bo->uncacheable |= !add_header(bo->beresp, H_Vary, joined);
    free(both);
}

VCL_VOID vmod_stamp(VRT_CTX) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_RESPONSE | VCL_MET_BACKEND_ERROR, "stamp");
    if (!state)
        return;
    struct busyobj *bo = ctx->bo;
    http_Unset(bo->beresp, H_STAMP);
    http_Unset(bo->beresp, H_LABEL);
    http_Unset(bo->beresp, H_EDGE);
    if (!state->fetch)
        return;
    if (ctx->method == VCL_MET_BACKEND_RESPONSE && bo->htc)
        read_received_headers(bo->htc, state->fetch);
    /* Now as well, since VCL may remove tags. */
    read_headers(bo->beresp, state->fetch);
    if (ctx->method == VCL_MET_BACKEND_ERROR)
        write_stamp(bo, state->fetch, NULL);
    else if (bo->was_304 && state->refuses_304)
        VRT_fail(ctx, "larkspur: the backend said 304 to a request with no validator");
    else if (bo->was_304) {
        keep_vary(bo);
        larkspur_text old = stamp_of(bo->wrk, bo->stale_oc);
        write_stamp(bo, state->fetch, &old);
    } else if (VTAILQ_EMPTY(&bo->vfc->vfp) || VTAILQ_FIRST(&bo->vfc->vfp)->vfp != &STAMPER) {
        struct vfp_entry *entry = VFP_Push(bo->vfc, &STAMPER);
        if (entry)
            entry->priv1 = state;
        else
            VRT_fail(ctx, "larkspur: out of workspace");
    }
}
