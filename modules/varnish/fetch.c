/* The backend side: dates each fetch, and stamps its object. The stamp is a header. */

#include <math.h>
#include <stdio.h>

#include "module.h"

#include "cache/cache_filter.h"
#include "vrt_obj.h"
#include "vsha256.h"

#define H_VARNISH NAME("\012X-Varnish:")
#define HIT_FOR_MISS_S 120
/* A cache refuses its own demand with this. */
#define LOOP_DETECTED 508
/* For the readers who wait for a reply that has expired at the shield. */
#define LEAST_TTL_S 0.1

struct fetch {
    /* Together they tell it from every other fetch. */
    const struct busyobj *bo;
    vtim_real t_first;
    /* NULL for a pass, and if the lookup was not guarded. */
    larkspur_fetch *fetch;
    /* The reader's, as it was at the lookup. */
    larkspur_request request;
    larkspur_url urls[SPELLINGS];
    bool refuses_304;
    /* The old object is asked about only because the gate is unconfirmed. An error has been kept from replacing it. */
    bool is_in_doubt, has_spared_copy;
    enum { NO_SHIELD_YET, AT_SHIELD, SHIELD_FAILED, SHIELD_PASSED_OVER } route;
    /* VCL has named one, even if it could not be asked, and it is not known to be this very cache. */
    bool has_shield;
    /* The shield's reply was of no use, but the next try goes there too. */
    bool asks_again;
    /* The backend for which the shield stands in. */
    VCL_BACKEND origin;
    /* As the shield sent it. */
    const char *vary;
    /* For a reply that has expired at the shield: its ttl, and the one that VCL is shown. Otherwise 0. */
    float true_ttl, shown_ttl;
    /* Of the shield's reply, before VCL runs. */
    float age, stated_ttl;
    /* What is to come off a ttl that VCL sets, and the shield's own ttl if it has told that. Otherwise 0. */
    float lived, shields_ttl;
};

/* std.rollback(bereq) ends a task's state. A fetch keeps to one thread, so its state waits here for the next call. */
static pthread_key_t rolled_back;

static void free_fetch(void *untyped) {
    struct fetch *state = untyped;
    larkspur_fetch_free(state->fetch);
    larkspur_child_free(state->request.child);
    free(state);
}

__attribute__((constructor)) static void make_key(void) {
    AZ(pthread_key_create(&rolled_back, free_fetch));
}

/* Has the page live once over both tiers. After a 304 nothing runs sooner. */
static void shorten_life(const struct fetch *state) {
    struct objcore *object = state->bo->fetch_objcore;
    if (!(state->lived || state->shields_ttl) || !object || object->flags & (OC_F_PRIVATE | OC_F_HFM | OC_F_HFP))
        return;
    float due_ttl = object->ttl - (object->ttl == state->stated_ttl ? 0 : state->lived);
    if (state->shields_ttl)
        due_ttl = fmin(due_ttl, state->shields_ttl);
    object->ttl = fmin(object->ttl, fmax(due_ttl, state->age + LEAST_TTL_S));
    /* What the ttl could not give up comes off the grace. */
    object->grace = fmax(0, object->grace - (object->ttl - due_ttl));
}

static void end_fetch(VRT_CTX, void *state) {
    if (ctx->method) {
        AZ(pthread_setspecific(rolled_back, state));
        return;
    }
    shorten_life(state);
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
    *state = (struct fetch){.bo = bo, .t_first = bo->t_first};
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
    const char *asked = header(bereq, H_ASKED), *demand = header(bereq, H_DEMAND);
    if (!asked || !read_urls(asked, state->urls))
        return;
    char trouble[256];
    if (larkspur_trouble(gate, trouble, sizeof trouble))
        VSLb(ctx->vsl, SLT_Error, "larkspur: %s", trouble);
    state->request = (larkspur_request){
        .urls = state->urls,
        .url_count = SPELLINGS,
        .front_host = text(header(bereq, H_FRONT)),
        .child = demand ? larkspur_child_admit(gate, text(demand)) : NULL,
    };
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
static void start_over(struct busyobj *bo) {
    bo->retries = 0;
    make_cacheable(bo);
    const char *transaction = header(bo->bereq, H_VARNISH);
    HTTP_Clone(bo->bereq, bo->bereq0);
    if (transaction)
        add_header(bo->bereq, H_VARNISH, text(transaction));
}

static void limit_validators(struct busyobj *bo, const larkspur_gate *gate, struct fetch *state) {
    larkspur_finding finding = larkspur_check(gate, &state->request, stamp_of(bo->wrk, bo->stale_oc));
    ssize_t length;
    const char *head = ObjGetAttr(bo->wrk, bo->stale_oc, OA_HEADERS, &length);
    larkspur_validators usable = larkspur_validators_to_send(finding, (larkspur_text){head, length});
    state->is_in_doubt = finding.verdict == LARKSPUR_UNCONFIRMED;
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
    if (state->route == SHIELD_FAILED && bo->retries == 1)
        start_over(bo);
    if (state->route == AT_SHIELD || state->route == SHIELD_FAILED) {
        state->route = state->asks_again ? NO_SHIELD_YET : SHIELD_PASSED_OVER;
        VRT_l_bereq_backend(ctx, state->origin);
    }
    state->has_spared_copy = state->asks_again = false;
    state->shown_ttl = state->lived = state->shields_ttl = 0;
    withhold(bo, H_ASKED);
    withhold(bo, H_FRONT);
    withhold(bo, H_DEMAND);
    if (bo->stale_oc)
        limit_validators(bo, config_of(priv)->gate, state);
}

static bool write_demand(VRT_CTX, const larkspur_gate *gate, struct fetch *state) {
    http_Unset(ctx->http_bereq, H_DEMAND);
    return add_header(ctx->http_bereq, H_DEMAND, larkspur_fetch_demand(gate, state->fetch));
}

VCL_VOID vmod_add_url(VRT_CTX, struct vmod_priv *priv, VCL_STRING host, VCL_STRING url) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_FETCH, "add_url");
    if (!state || !state->fetch)
        return;
    larkspur_fetch_url(state->fetch, text(host), text(url));
    if (state->route == AT_SHIELD)
        write_demand(ctx, config_of(priv)->gate, state);
}

/*
 * A hash does not show its parts. So it goes to the shield whole, unless it is the built-in VCL's, and all that went
 * into it is sent.
 */
static void name_cache_key(const struct busyobj *bo, larkspur_fetch *fetch) {
    larkspur_text hashed = url_of(bo->bereq0).path_and_query;
    larkspur_url sent = url_of(bo->bereq);
    larkspur_text parts[] = {text(HASH_SALT), hashed, sent.host};
    VSHA256_CTX hash;
    VSHA256_Init(&hash);
    for (size_t part = 0; part < sizeof parts / sizeof *parts; part++) {
        VSHA256_Update(&hash, parts[part].data, parts[part].length);
        VSHA256_Update(&hash, "", 1);
    }
    unsigned char plain[VSHA256_LEN];
    VSHA256_Final(plain, &hash);
    if (memcmp(plain, bo->digest, sizeof plain) || !strstr(sent.path_and_query.data, hashed.data))
        larkspur_fetch_cache_key(fetch, (larkspur_text){(const char *)bo->digest, sizeof plain}, NULL, 0);
}

/* vcl_backend_response may keep the reply out of this cache because of these, and by then the shield has stored it. */
static void name_rules(const struct http *bereq, const larkspur_vcl *reading, larkspur_fetch *fetch) {
    larkspur_fetch_rules(fetch, larkspur_vcl_rules(reading), false);
    if (larkspur_vcl_goes_by_reader(reading))
        larkspur_fetch_keep_alone(fetch);
    for (unsigned line = HTTP_HDR_FIRST; line < bereq->nhd; line++)
        if (larkspur_vcl_goes_by(reading, name_in(bereq, line)))
            larkspur_fetch_keep_apart(fetch, field(bereq, line));
}

/* Only a fragment has a list of hosts that may stand in for its own. */
static bool is_fragment(const larkspur_request *request) {
    return request->front_host.length && memchr(request->front_host.data, ',', request->front_host.length);
}

VCL_VOID vmod_try_shield(VRT_CTX, struct vmod_priv *priv, VCL_BACKEND shield) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_FETCH, "try_shield");
    if (!state || !state->fetch || state->route != NO_SHIELD_YET)
        return;
    /* VCL may cache a POST, which a retry would send to the origin twice. */
    if (strcmp(field(ctx->http_bereq, HTTP_HDR_METHOD).data, "GET"))
        return;
    state->has_shield = !(state->request.child && config_of(priv)->is_own_shield);
    if (state->request.child || !shield || !VRT_Healthy(ctx, shield, NULL))
        return;
    larkspur_assembler assembler = larkspur_vcl_assembler(config_of(priv)->reading);
    if (assembler == LARKSPUR_THE_CHILD_ALONE && is_fragment(&state->request))
        return;
    larkspur_fetch_take_esi(state->fetch, assembler);
    name_cache_key(ctx->bo, state->fetch);
    name_rules(ctx->http_bereq, config_of(priv)->reading, state->fetch);
    if (!write_demand(ctx, config_of(priv)->gate, state))
        return;
    state->route = AT_SHIELD;
    state->origin = VRT_r_bereq_backend(ctx);
    VRT_l_bereq_backend(ctx, shield);
}

/* VCL would call an expired reply uncacheable, and could then not be told from VCL that takes it for one reader's. */
static void show_as_fresh(VRT_CTX, struct fetch *state) {
    struct objcore *object = ctx->bo->fetch_objcore;
    vtim_dur age = ctx->now - object->t_origin;
    if (ctx->bo->was_304 || object->ttl <= 0 || object->ttl > age)
        return;
    state->true_ttl = object->ttl;
    state->shown_ttl = object->ttl = nextafterf(age + LEAST_TTL_S, INFINITY);
}

static void note_life(VRT_CTX, const larkspur_vcl *reading, struct fetch *state) {
    struct objcore *object = ctx->bo->fetch_objcore;
    larkspur_life life = larkspur_fetch_life(state->fetch);
    /* A lifetime that the shield states for browsers counts from the age that it states. */
    float stated_age = ctx->now - object->t_origin, hidden_age = fmax(life.age_s - stated_age, 0);
    object->t_origin -= hidden_age;
    object->ttl += object->ttl > 0 ? hidden_age : 0;
    state->age = stated_age + hidden_age;
    state->stated_ttl = object->ttl;
    state->shields_ttl = life.lifetime_s;
    show_as_fresh(ctx, state);
    /* A ttl that VCL sets counts from now, unless it is made of the one that is left. */
    if (larkspur_fetch_is_shared(state->fetch) && (state->shown_ttl || !larkspur_vcl_counts_age(reading)))
        state->lived = stated_age;
}

static void restore_ttl(VRT_CTX, const struct fetch *state) {
    struct objcore *object = ctx->bo->fetch_objcore;
    if (!state->shown_ttl || object->ttl != state->shown_ttl || ctx->bo->uncacheable)
        return;
    if (object->t_origin + state->true_ttl + object->grace > ctx->now) {
        object->ttl = state->true_ttl;
        return;
    }
    /* As the built-in VCL does, so that readers do not queue for an object that none may have. */
    ctx->bo->uncacheable = 1;
    object->ttl += HIT_FOR_MISS_S;
}

/* No filter runs after a 304, so what VCL makes of one cannot be seen. Its headers may still be another reader's. */
static bool is_personal_304(const struct busyobj *bo) {
    return bo->was_304 && (header(bo->beresp, H_Set_Cookie) || http_GetHdrField(bo->beresp, H_Cache_Control, "private", NULL) ||
                           http_GetHdrField(bo->beresp, H_Cache_Control, "no-store", NULL));
}

VCL_BOOL vmod_shield_failed(VRT_CTX, struct vmod_priv *priv) {
    struct fetch *state = fetch_of(ctx, VCL_MET_BACKEND_RESPONSE | VCL_MET_BACKEND_ERROR, "shield_failed");
    if (!state || state->route != AT_SHIELD || state->has_spared_copy)
        return false;
    state->vary = header(ctx->http_beresp, H_Vary);
    if (!larkspur_fetch_label(state->fetch, text(header(ctx->http_beresp, H_LABEL)))) {
        state->route = SHIELD_FAILED;
        if (ctx->method == VCL_MET_BACKEND_RESPONSE && http_IsStatus(ctx->http_beresp, LOOP_DETECTED)) {
            ((struct config *)priv->priv)->is_own_shield = true;
            state->has_shield = false;
        }
    } else if (larkspur_fetch_may_be_anothers(state->fetch, is_personal_304(ctx->bo))) {
        state->route = SHIELD_FAILED;
        state->asks_again = larkspur_fetch_ask_again(state->fetch);
    } else {
        note_life(ctx, config_of(priv)->reading, state);
        ctx->bo->do_esi |= !ctx->bo->was_304 && larkspur_fetch_is_template(state->fetch);
    }
    return state->route == SHIELD_FAILED;
}

/* Moves to the next name in a list of header names, and returns its length. */
static size_t next_name(const char **list) {
    return *list ? strcspn(*list += strspn(*list, ", \t"), ", \t") : 0;
}

static bool has_name(const char *list, const char *name, size_t length) {
    for (size_t size; (size = next_name(&list)); list += size)
        if (size == length && !strncasecmp(name, list, length))
            return true;
    return false;
}

/* Whether a list has a name that the other lacks. */
static bool names_more(const char *list, const char *other) {
    for (size_t length; (length = next_name(&list)); list += length)
        if (!has_name(other, list, length))
            return true;
    return false;
}

/* The shield has shared its reply more widely than this VCL would. */
static bool may_be_anothers(const struct busyobj *bo, const struct fetch *state) {
    bool is_withheld = bo->uncacheable || bo->fetch_objcore->ttl <= 0 || names_more(header(bo->beresp, H_Vary), state->vary);
    return state->route == AT_SHIELD && larkspur_fetch_may_be_anothers(state->fetch, is_withheld);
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

/* An object that can be no hit becomes a hit-for-miss marker, so that its readers neither share it nor queue. */
static void write_stamp(struct busyobj *bo, larkspur_fetch *fetch, const larkspur_text *renewed) {
    larkspur_text stamp = larkspur_fetch_stamp(fetch, renewed, header(bo->bereq, H_If_None_Match));
    http_Unset(bo->beresp, H_STAMP);
    bool fits = add_header(bo->beresp, H_STAMP, stamp);
    if (!fits)
        VSLb(bo->vsl, SLT_Error, "larkspur: no room to cache this object: raise workspace_backend or http_max_hdr");
    bo->uncacheable |= !fits || !larkspur_fetch_may_store(fetch);
}

static bool is_failure(unsigned status) {
    return status == 408 || status == 429 || status >= 500;
}

/* A shield turns a dead origin into a reply, which must not end the old object's grace. */
static bool may_be_outage(const struct busyobj *bo, const struct fetch *state) {
    unsigned status = http_GetStatus(bo->beresp);
    return state->route == AT_SHIELD && bo->is_bgfetch && status >= 502 && status <= 504;
}

/* Any reply replaces the old object, but an error of Varnish's own does not. It must leave no marker in front either. */
static enum vfp_status spare_copy(struct busyobj *bo, struct fetch *state) {
    state->has_spared_copy = true;
    bo->err_code = http_GetStatus(bo->beresp);
    make_cacheable(bo);
    return VFP_Error(bo->vfc, "larkspur: keeping the old object in spite of status %u", bo->err_code);
}

static const struct vfp STAMPER;

/* The shield has left it to this cache, whose VCL may have switched ESI off. The later filters are not open yet. */
static bool assemble_template(struct busyobj *bo) {
    if (strstr(bo->vfp_filter_list, "esi"))
        return true;
    for (struct vfp_entry *later; (later = VTAILQ_FIRST(&bo->vfc->vfp))->vfp != &STAMPER;)
        VTAILQ_REMOVE(&bo->vfc->vfp, later, list);
    bo->vfc->vfp_nxt = VTAILQ_FIRST(&bo->vfc->vfp);
    bo->do_esi = 1;
    bo->do_stream = 0;
    return !VCL_StackVFP(bo->vfc, bo->vcl, VBF_Get_Filter_List(bo));
}

/* Varnish opens the filters after all of vcl_backend_response, which may have added tags, and before it stores. */
static enum vfp_status stamp_last(VRT_CTX, struct vfp_ctx *filters, struct vfp_entry *entry) {
    struct fetch *state = entry->priv1;
    if ((state->is_in_doubt && is_failure(http_GetStatus(filters->resp))) || may_be_outage(ctx->bo, state))
        return spare_copy(ctx->bo, state);
    /* vcl_backend_error follows, and retries. */
    if (may_be_anothers(ctx->bo, state)) {
        state->asks_again = larkspur_fetch_ask_again(state->fetch);
        return VFP_Error(filters, "larkspur: the shield's copy may be another reader's page");
    }
    if (state->route == AT_SHIELD && larkspur_fetch_is_template(state->fetch) && !assemble_template(ctx->bo))
        return VFP_ERROR;
    restore_ttl(ctx, state);
    bool has_passed_shield = state->has_shield && state->route != AT_SHIELD;
    if (has_passed_shield)
        larkspur_fetch_pass_over(state->fetch);
    read_headers(filters->resp, state->fetch);
    write_stamp(ctx->bo, state->fetch, NULL);
    return has_passed_shield && !ctx->bo->uncacheable ? VFP_OK : VFP_NULL;
}

/* It comes before the filters that VCL has chosen, and so sees the origin's own bytes. */
static enum vfp_status look_for_markup(struct vfp_ctx *filters, struct vfp_entry *entry, void *bytes, ssize_t *length) {
    const struct fetch *state = entry->priv1;
    enum vfp_status status = VFP_Suck(filters, bytes, length);
    if (status != VFP_ERROR)
        larkspur_fetch_body(state->fetch, (larkspur_text){bytes, *length});
    if (status == VFP_END)
        larkspur_fetch_end_body(state->fetch, state->bo->do_esi ? LARKSPUR_ESI : LARKSPUR_NO_MARKUP);
    return status;
}

static const struct vfp STAMPER = {.name = "larkspur", .init = stamp_last, .pull = look_for_markup};

/* A 304 may come before the origin's code that adds to Vary has run. Varnish would give the old body to more readers. */
static void keep_vary(struct busyobj *bo) {
    const char *lists[] = {HTTP_GetHdrPack(bo->wrk, bo->stale_oc, H_Vary), header(bo->beresp, H_Vary)};
    if (!names_more(lists[0], lists[1]))
        return;
    /* Each name comes once, since VCL may add its own again at every 304. */
    char *both = calloc(3, strlen(lists[0]) + text(lists[1]).length + 1), *end = both;
    AN(both);
    for (size_t index = 0, length; index < sizeof lists / sizeof *lists; index++)
        for (const char *list = lists[index]; (length = next_name(&list)); list += length)
            if (!has_name(both, list, length))
                end += sprintf(end, "%s%.*s", end == both ? "" : ", ", (int)length, list);
    http_Unset(bo->beresp, H_Vary);
    bo->uncacheable |= !add_header(bo->beresp, H_Vary, text(both));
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
