/* The client side: hides from each lookup the objects that its reader may not have. */

#include <math.h>
#include <stdio.h>

#include "module.h"
#include "vsha256.h"
#include "vtim.h"

#define H_FORWARDED_HOST NAME("\021X-Forwarded-Host:")
#define H_CACHE_STATUS NAME("\015Cache-Status:")
#define H_CAPABILITY NAME("\025Surrogate-Capability:")
#define CACHE_LINE_BYTES 64
/* After this, a child gets the body as it arrives, and may not keep it. */
#define BODY_PATIENCE_S 1

/* Varnish exports these, but installs no header for them. */
struct boc *HSH_RefBoc(const struct objcore *object);
void HSH_DerefBoc(struct worker *worker, struct objcore *object);

struct reader {
    struct req *req;
    struct vcf filter;
    /* NULL until a lookup is guarded. */
    const larkspur_gate *gate;
    larkspur_request request;
    larkspur_url urls[SPELLINGS];
    /* The newest object that this lookup has refused. Valid only while the lookup holds its lock. */
    struct objcore *refused;
    /* This lookup has passed over a part of a child's page, which the child might withhold. */
    bool has_met_anothers;
    /* If not, even a hit may begin a fetch. */
    bool has_fresh_object;
    /* Those of the VCL. */
    larkspur_rules rules;
    /* A lookup has allowed an object that the child might withhold. */
    bool has_doubtful_object;
    /* On the object that was served or is being replaced. */
    larkspur_finding finding;
    /* The true req->t_req while that is put forward, and otherwise 0. */
    vtim_real t_req;
    /* If this Varnish is the reader's shield: its demand, and the status with which it is refused or 0. */
    const char *demand;
    int refusal;
    /* No restart has followed a lookup or a reply, so nothing else has had a part in this one. */
    bool is_first_lookup;
    /* Varnish runs vcl_hash even for a restart from vcl_recv, so only a lookup or a reply shows this. */
    bool has_met_object;
};

static void unset_handover(struct http *request) {
    http_Unset(request, H_ASKED);
    http_Unset(request, H_FRONT);
}

static bool hand_over(const struct reader *reader, struct http *request) {
    char *asked = write_urls(reader->urls);
    larkspur_text front = reader->request.front_host;
    bool fits = add_header(request, H_ASKED, text(asked)) && (!front.length || add_header(request, H_FRONT, front));
    free(asked);
    return fits;
}

static void end_read(VRT_CTX, void *state) {
    struct reader *reader = state;
    /* VCL is rolling the request back, and its workspace too. The fetch must still learn what was looked up. */
    if (reader->gate && ctx->method & (VCL_MET_MISS | VCL_MET_HIT)) {
        unset_handover(reader->req->http0);
        if (!hand_over(reader, reader->req->http0))
            VRT_fail(ctx, "larkspur: no room to roll this request back: raise http_max_hdr or workspace_client");
        reader->req->ws_req = WS_Snapshot(reader->req->ws);
    }
    /* A pass never reaches the lookup, which would otherwise clear the filter. */
    if (reader->req->vcf == &reader->filter)
        reader->req->vcf = NULL;
    larkspur_child_free(reader->request.child);
}

static const struct vmod_priv_methods READER = {VMOD_PRIV_METHODS_MAGIC, "larkspur reader", end_read};

static larkspur_text front_hosts(VRT_CTX) {
    const struct req *page = ctx->req->top->topreq;
    const char *forwarded = header(page->http0, H_FORWARDED_HOST);
    larkspur_text first = {forwarded, forwarded ? strcspn(forwarded, ",") : 0};
    if (!ctx->req->esi_level)
        return first;
    larkspur_text sent = url_of(page->http0).host, rewritten = url_of(page->http).host;
    const char *list = WS_Printf(ctx->ws, "%.*s,%.*s,%.*s", PRINTED(first), PRINTED(sent), PRINTED(rewritten));
    if (!list)
        VRT_fail(ctx, "larkspur: out of workspace");
    return text(list);
}

static struct reader *reader_of(VRT_CTX, unsigned methods, const char *function) {
    struct reader *reader = is_in(ctx, methods, function) ? task_state(ctx, &READER, sizeof *reader) : NULL;
    if (reader && !reader->req) {
        reader->req = ctx->req;
        reader->urls[AS_SENT] = url_of(ctx->req->http0);
        reader->request = (larkspur_request){
            .arrived = larkspur_now(),
            .urls = reader->urls,
            .url_count = SPELLINGS,
            .front_host = front_hosts(ctx),
        };
    }
    return reader;
}

/* Any later subroutine may rewrite the URL again. */
static const larkspur_request *request_of(struct reader *reader) {
    reader->urls[AS_REWRITTEN] = url_of(reader->req->http);
    return &reader->request;
}

/* What Varnish does here with a banned object. */
static const struct vcf_return *discard(struct objcore *object) {
    object->flags |= OC_F_DYING;
    EXP_Remove(object, NULL);
    return VCF_CONTINUE;
}

/* Finding the stamp walks the headers, which are seldom in the processor's cache. This has their misses overlap. */
static void prefetch_headers(struct worker *worker, struct objcore *object) {
    ssize_t length;
    const char *headers = ObjGetAttr(worker, object, OA_HEADERS, &length);
    for (ssize_t offset = 0; headers && offset < length; offset += CACHE_LINE_BYTES)
        __builtin_prefetch(headers + offset);
}

static bool is_anothers_part(const struct reader *reader, struct objcore *object) {
    const struct req *req = reader->req;
    const larkspur_child *child = reader->request.child;
    if (!child || object->flags & OC_F_HFP)
        return false;
    /* A child that found fault with this object would ask again, and so repeat the fetch that has led here. */
    if (!req->esi_level)
        return !reader->is_first_lookup && larkspur_child_is_stricter(child, reader->rules);
    return larkspur_child_might_withhold(child, reader->rules, stamp_of(req->wrk, object));
}

/* The object may lead to another reply, which will not have its headers. */
static void note_use(struct reader *reader, struct objcore *object) {
    const larkspur_child *child = reader->request.child;
    reader->has_doubtful_object |=
        child && larkspur_child_might_withhold(child, reader->rules, stamp_of(reader->req->wrk, object));
}

/* A lookup meets only its own reader's variants. The others that a purged object has hidden would come back. */
static void discard_hidden(struct worker *worker, struct objcore *purged) {
    larkspur_text vary = text(HTTP_GetHdrPack(worker, purged, H_Vary));
    for (struct objcore *older = purged; (older = VTAILQ_NEXT(older, hsh_list));)
        if (!older->boc && !(older->flags & (OC_F_DYING | OC_F_FAILED | OC_F_HFM | OC_F_HFP)) &&
            !is_same_text(vary, text(HTTP_GetHdrPack(worker, older, H_Vary))))
            discard(older);
}

static const struct vcf_return *judge_object(struct reader *reader, struct objcore *object) {
    /* This marker holds no content, and the first reply that may be cached replaces it. */
    if ((object->flags & (OC_F_HFM | OC_F_HFP)) == OC_F_HFM)
        return VCF_DEFAULT;
    prefetch_headers(reader->req->wrk, object);
    if (reader->has_met_anothers)
        return discard(object);
    /* It stays until a lookup finds it behind a newer one. With no object to meet, readers would queue for each fetch. */
    if (is_anothers_part(reader, object)) {
        reader->has_met_anothers = true;
        reader->req->hash_ignore_busy = 1;
        return VCF_CONTINUE;
    }
    larkspur_finding finding = larkspur_check(reader->gate, request_of(reader), stamp_of(reader->req->wrk, object));
    bool is_allowed = finding.verdict == LARKSPUR_SERVE || finding.is_newer;
    /* This one would keep the page out of the cache, long after the reason for it was purged. */
    if (object->flags & OC_F_HFP)
        return is_allowed || !finding.is_confirmed ? VCF_DEFAULT : discard(object);
    /* A forced miss leaves the old object behind the new, and the old may lack the key that was purged. */
    bool is_replaced = reader->refused && !(reader->finding.began && reader->finding.began < finding.began);
    if (finding.is_newer || (is_allowed && !is_replaced)) {
        reader->finding = finding;
        note_use(reader, object);
        return VCF_DEFAULT;
    }
    /* Doubt alone is no reason to drop it: the newer object may be an error that lasts a second. */
    if (is_replaced && reader->finding.verdict != LARKSPUR_UNCONFIRMED)
        return discard(object);
    if (reader->refused)
        return finding.verdict == LARKSPUR_PURGED ? discard(object) : VCF_CONTINUE;
    if (finding.verdict != LARKSPUR_UNCONFIRMED)
        discard_hidden(reader->req->wrk, object);
    /* It stays until it is replaced, since readers that waited for it may still have it. */
    reader->refused = object;
    reader->finding = finding;
    return VCF_CONTINUE;
}

enum { EACH_OBJECT, AFTER_OBJECTS, AFTER_LOOKUP };

/* Varnish calls this inside each lookup, also when a reader comes off the waiting list. */
static const struct vcf_return *filter(struct req *req, struct objcore **object, struct objcore **stale,
                                       int step) {
    struct reader *reader = req->vcf->priv;
    reader->has_met_object = true;
    if (reader->t_req) {
        req->t_req = reader->t_req;
        reader->t_req = 0;
    }
    if (step == EACH_OBJECT)
        return judge_object(reader, *object);
    /* A forced miss has only the last step. */
    if (step == AFTER_LOOKUP)
        reader->urls[AS_REWRITTEN] = url_of(req->http);
    if (step == AFTER_OBJECTS)
        reader->has_fresh_object = *object;
    if (step == AFTER_OBJECTS && reader->refused && !*object && !*stale) {
        /* The fetch revalidates or replaces the stale object. To a request from the far future it has no grace. */
        *stale = reader->refused;
        reader->t_req = req->t_req;
        req->t_req = INFINITY;
    }
    reader->refused = NULL;
    reader->has_met_anothers = false;
    return VCF_DEFAULT;
}

VCL_INT vmod_refusal(VRT_CTX, struct vmod_priv *priv) {
    struct reader *reader = reader_of(ctx, VCL_MET_RECV, "refusal");
    if (!reader)
        return 0;
    const larkspur_gate *gate = config_of(priv)->gate;
    if (!reader->request.child && (reader->demand = header(ctx->http_req, H_DEMAND))) {
        reader->request.child = larkspur_child_admit(gate, text(reader->demand));
        while ((reader->refusal = larkspur_child_standing(gate, reader->request.child)) < 0)
            VTIM_sleep(-reader->refusal / 1e3);
        double gather_s = reader->refusal ? 0 : larkspur_gather_s(gate, reader->urls[AS_SENT].host);
        if (gather_s > 0)
            VTIM_sleep(gather_s);
    }
    http_Unset(ctx->http_req, H_DEMAND);
    return reader->refusal;
}

VCL_VOID vmod_arrive(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_RECV, "arrive");
    if (!reader)
        return;
    reader->is_first_lookup = !ctx->req->restarts || (reader->is_first_lookup && !reader->has_met_object);
    reader->request.hides_copy |= reader->has_doubtful_object;
    /* A request that is piped after a restart would take these to the origin. */
    if (ctx->req->restarts)
        unset_handover(ctx->http_req);
}

VCL_VOID vmod_share_across_publishers(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_RECV, "share_across_publishers");
    if (reader)
        reader->request.is_last_url_canonical = true;
}

VCL_BOOL vmod_is_child(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_TASK_C, "is_child");
    return reader && reader->request.child && !reader->refusal;
}

/* VCL 4.1 can switch ESI off only in vcl_deliver, which is after the label. */
VCL_VOID vmod_leave_esi_to_child(VRT_CTX) {
    if (is_in(ctx, VCL_MET_RECV, "leave_esi_to_child") && vmod_is_child(ctx))
        ctx->req->disable_esi = 1;
}

/* An origin may answer it with a template, and no Vary. */
static void hash_capabilities(VRT_CTX) {
    const struct http *sent = ctx->req->http0;
    for (unsigned line = HTTP_HDR_FIRST; line < sent->nhd; line++)
        if (http_IsHdr(&sent->hd[line], H_CAPABILITY) &&
            !larkspur_is_own_capability(text(sent->hd[line].b + strlen(TEXT_OF(H_CAPABILITY)))))
            VRT_hashdata(ctx, TOSTRAND(sent->hd[line].b));
}

VCL_VOID vmod_guard_lookup(VRT_CTX, struct vmod_priv *priv) {
    struct reader *reader = reader_of(ctx, VCL_MET_HASH, "guard_lookup");
    if (!reader)
        return;
    if (ctx->req->vcf && ctx->req->vcf != &reader->filter) {
        VRT_fail(ctx, "larkspur: another module filters this lookup, and Varnish allows only one");
        return;
    }
    reader->gate = config_of(priv)->gate;
    reader->rules = larkspur_vcl_rules(config_of(priv)->reading);
    reader->finding = (larkspur_finding){.verdict = LARKSPUR_SERVE};
    reader->filter = (struct vcf){.magic = VCF_MAGIC, .func = filter, .priv = reader};
    ctx->req->vcf = &reader->filter;
    /* So a lookup that skips this call cannot find a stamped object. */
    VRT_hashdata(ctx, TOSTRAND(HASH_SALT));
    hash_capabilities(ctx);
    if (!reader->request.child)
        return;
    ctx->req->hash_ignore_busy |= larkspur_child_refuses_copies(reader->request.child);
    larkspur_text partition = larkspur_child_partition(reader->request.child);
    if (partition.length)
        VSHA256_Update(ctx->specific, partition.data, partition.length);
}

VCL_BOOL vmod_prepare_fetch(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_MISS | VCL_MET_HIT, "prepare_fetch");
    if (!reader)
        return false;
    if (ctx->method == VCL_MET_HIT && reader->has_fresh_object)
        return true;
    struct http *request = ctx->http_req;
    unset_handover(request);
    if (!reader->gate)
        return true;
    /* No lookup has this hash again, so a marker would only fill memory. A pass keeps the reader's range too. */
    if (reader->request.child && larkspur_child_is_uncached(reader->request.child))
        return false;
    bool fits = hand_over(reader, request) && (!reader->request.child || add_header(request, H_DEMAND, text(reader->demand)));
    if (!fits)
        VSLb(ctx->vsl, SLT_Error, "larkspur: no room to cache this request: raise http_max_hdr or workspace_client");
    return fits;
}

static void label(VRT_CTX, const larkspur_gate *gate, struct reader *reader, larkspur_text stamp, bool is_own) {
    reader->request.has_fetched = is_own;
    /* With no label, the child asks the origin. */
    larkspur_text value = larkspur_child_label(gate, request_of(reader), stamp);
    if (value.length)
        add_header(ctx->http_resp, H_LABEL, value);
}

VCL_VOID vmod_synth(VRT_CTX, struct vmod_priv *priv) {
    struct reader *reader = reader_of(ctx, VCL_MET_SYNTH, "synth");
    if (!reader)
        return;
    /* A pass whose fetch was abandoned shows only here. */
    reader->has_met_object = true;
    reader->request.hides_copy |= reader->has_doubtful_object;
    reader->request.is_template = false;
    if (reader->request.child)
        label(ctx, config_of(priv)->gate, reader, text(NULL), true);
}

VCL_BOOL vmod_is_final(VRT_CTX, struct vmod_priv *priv) {
    struct reader *reader = reader_of(ctx, VCL_MET_DELIVER | VCL_MET_SYNTH, "is_final");
    return reader && (reader->refusal || is_for_intake(ctx, config_of(priv)));
}

static bool is_arriving(struct worker *worker, struct objcore *object) {
    bool has_fetch = HSH_RefBoc(object);
    if (has_fetch)
        HSH_DerefBoc(worker, object);
    return has_fetch;
}

static bool awaits_end(struct worker *worker, struct objcore *object) {
    for (vtim_mono until = VTIM_mono() + BODY_PATIENCE_S; is_arriving(worker, object); VTIM_sleep(1e-3))
        if (VTIM_mono() > until)
            return false;
    return true;
}

/* Varnish rounds a copy's age down, so the page would live up to a second too long over both tiers. */
static void tell_life(VRT_CTX, const larkspur_vcl *reading, struct reader *reader) {
    const struct objcore *object = ctx->req->objcore;
    double age = fmin(fmax(VTIM_real() - object->t_origin, 0), UINT32_MAX);
    if (ctx->req->is_hit && !reader->finding.is_newer) {
        char digits[32];
        bprintf(digits, "%.0f", age = ceil(age));
        http_Unset(ctx->http_resp, H_Age);
        add_header(ctx->http_resp, H_Age, text(digits));
    }
    if (larkspur_vcl_hides_life(reading))
        reader->request.life = (larkspur_life){age, fmin(fmax(round(object->ttl), 1), UINT32_MAX)};
}

static bool may_be_personal(const struct reader *reader) {
    const struct http *reply = reader->req->resp;
    larkspur_sharing sharing = LARKSPUR_SHARING_UNSTATED;
    for (unsigned line = HTTP_HDR_FIRST; line < reply->nhd; line++)
        sharing = larkspur_add_sharing(sharing, name_in(reply, line), value_in(reply, line));
    return larkspur_may_be_personal(sharing, !reader->is_first_lookup, header(reader->req->http, H_Authorization));
}

/* Whether the rest of vcl_deliver may make the reply unfit for the child's other readers. */
static bool will_be_tailored(const struct req *req, const larkspur_vcl *reading) {
    for (unsigned line = HTTP_HDR_FIRST; line < req->http->nhd; line++)
        if (larkspur_vcl_tailors_to(reading, name_in(req->http, line), value_in(req->http, line)))
            return true;
    return larkspur_vcl_tailors(reading, header(req->resp, H_Vary));
}

/*
 * A child may keep a body of unstated length only once it is whole. In HTTP/1.0 a break looks like the end, and Varnish
 * ends even a chunked body in good order if its fetch fails just before delivery begins.
 */
static void label_object(VRT_CTX, const struct config *config, struct reader *reader, bool is_assembled) {
    struct req *req = ctx->req;
    struct objcore *object = req->objcore;
    reader->request.is_composed = is_assembled || !reader->is_first_lookup;
    bool is_own = !req->is_hit && larkspur_is_fetchers_body(stamp_of(req->wrk, object));
    is_own |= reader->request.is_composed && !may_be_personal(reader) &&
              !larkspur_child_is_stricter(reader->request.child, reader->rules);
    /* Only a filter adds that name, and none runs after a 304. This cache unzips for each reader, but a child may not. */
    if (ObjCheckFlag(req->wrk, object, OF_GZIPED))
        RFC2616_Vary_AE(req->resp);
    bool is_stored = !(object->flags & (OC_F_PRIVATE | OC_F_HFM | OC_F_HFP)) && object->ttl > 0;
    bool may_keep = is_stored && !reader->request.is_composed && !will_be_tailored(req, config->reading);
    bool is_unzipped = header(req->resp, H_Content_Encoding) && !header(req->http, H_Accept_Encoding);
    if (!header(req->resp, H_Content_Length) || is_unzipped) {
        bool has_ended = may_keep ? awaits_end(req->wrk, object) : !is_arriving(req->wrk, object);
        if (object->flags & OC_F_FAILED || (!has_ended && req->http0->protover < 11))
            return;
        may_keep &= has_ended;
    }
    if (may_keep)
        tell_life(ctx, config->reading, reader);
    label(ctx, config->gate, reader, may_keep ? stamp_of(req->wrk, object) : text(NULL), is_own);
}

/* Varnish answers 304 after vcl_deliver, by rules under which a reader could keep a version that was purged. */
static void limit_conditions(struct req *req, bool is_assembled) {
    struct http *reply = req->resp;
    if (is_assembled) {
        /* They are those of the template, and stay the same when a fragment changes. */
        http_Unset(reply, H_ETag);
        http_Unset(reply, H_Last_Modified);
        http_Unset(req->http, H_If_None_Match);
    }
    const char *since = header(req->http, H_If_Modified_Since);
    if (since &&
        !larkspur_reader_has_date(text(since), text(header(reply, H_Last_Modified)), text(header(reply, H_Date))))
        http_Unset(req->http, H_If_Modified_Since);
}

/* In one pass, since each http_Unset() compares every line, for over 1% of a hit. */
static void hide_lines(struct http *reply, bool keeps_tags) {
    unsigned kept = HTTP_HDR_FIRST;
    bool has_hidden_tags = false;
    for (unsigned line = HTTP_HDR_FIRST; line < reply->nhd; line++) {
        larkspur_text name = name_in(reply, line);
        bool hides_tags = !keeps_tags && larkspur_is_tag_header(name);
        has_hidden_tags |= hides_tags;
        if (hides_tags || !strncmp(name.data, TEXT_OF(H_STAMP), name.length + 1)) {
            VSLbt(reply->vsl, SLT_RespUnset, reply->hd[line]);
            continue;
        }
        reply->hd[kept] = reply->hd[line];
        reply->hdf[kept++] = reply->hdf[line];
    }
    reply->nhd = kept;
    if (has_hidden_tags)
        http_SetHeader(reply, "Larkspur-Tags: hidden");
}

static void add_status(VRT_CTX, const struct reader *reader) {
    const struct req *req = ctx->req;
    char forwarded[128];
    const char *status = forwarded;
    if (req->objcore->flags & OC_F_PRIVATE)
        status = "larkspur; fwd=bypass";
    else if (req->is_hit && !reader->finding.is_newer)
        status = larkspur_hit_status(reader->finding);
    else
        bprintf(forwarded, "%s%s", larkspur_forward_status(reader->finding),
                req->is_hit ? "; collapsed" : req->objcore->flags & (OC_F_HFM | OC_F_HFP) ? "" : "; stored");
    add_header(ctx->http_resp, H_CACHE_STATUS, text(status));
}

VCL_VOID vmod_deliver(VRT_CTX, struct vmod_priv *priv) {
    struct reader *reader = reader_of(ctx, VCL_MET_DELIVER, "deliver");
    if (!reader)
        return;
    struct req *req = ctx->req;
    if (req->is_hit && !reader->gate) {
        VRT_fail(ctx, "larkspur: this hit was not checked: include larkspur.vcl above your own vcl_hash");
        return;
    }
    reader->has_met_object = true;
    hide_lines(ctx->http_resp, reader->request.child);
    if (reader->request.child && !larkspur_child_takes_esi(reader->request.child))
        req->disable_esi = 0;
    if (reader->request.child && larkspur_child_wants_esi(reader->request.child, config_of(priv)->reading))
        req->disable_esi = 1;
    bool has_esi = ObjHasAttr(req->wrk, req->objcore, OA_ESIDATA), is_assembled = has_esi && !req->disable_esi;
    reader->request.is_template = has_esi && !is_assembled;
    limit_conditions(req, is_assembled);
    if (reader->request.child)
        label_object(ctx, config_of(priv), reader, is_assembled);
    else
        add_status(ctx, reader);
    char name[LARKSPUR_NAME_BYTES];
    size_t length = reader->gate ? larkspur_name(reader->gate, name, sizeof name) : 0;
    if (length)
        add_header(ctx->http_resp, H_EDGE, (larkspur_text){name, length});
}
