/* The client side: hides from each lookup the objects that its reader may not have. */

#include <math.h>
#include <stdio.h>

#include "module.h"

#define H_FORWARDED_HOST NAME("\021X-Forwarded-Host:")
#define H_CACHE_STATUS NAME("\015Cache-Status:")
#define H_CAPABILITY NAME("\025Surrogate-Capability:")
#define CACHE_LINE_BYTES 64

struct reader {
    struct req *req;
    struct vcf filter;
    /* NULL until a lookup is guarded. */
    const larkspur_gate *gate;
    larkspur_request request;
    larkspur_url urls[SPELLINGS];
    /* The newest object that this lookup has refused. Valid only while the lookup holds its lock. */
    struct objcore *refused;
    /* If not, even a hit may begin a fetch. */
    bool has_fresh_object;
    /* The request before vcl_miss could change it. NULL until then. */
    struct http *as_looked_up;
    /* On the object that was served or is being replaced. */
    larkspur_finding finding;
    /* The true req->t_req while that is put forward, and otherwise 0. */
    vtim_real t_req;
    /* What the module itself answers, if anything. It is decided once. */
    larkspur_answer answer;
    bool has_decided;
    /* The request was restarted only so that it can pass. */
    bool owes_pass;
};

static void unset_handover(struct http *request) {
    http_Unset(request, H_ASKED);
    http_Unset(request, H_FRONT);
    http_Unset(request, H_FORCED);
}

static bool hand_over(const struct reader *reader, struct http *request) {
    char *asked = write_urls(reader->urls);
    larkspur_text front = reader->request.front_host;
    bool fits = add_header(request, H_ASKED, text(asked)) && (!front.length || add_header(request, H_FRONT, front));
    if (reader->req->hash_always_miss || reader->req->d_ttl >= 0)
        fits &= add_header(request, H_FORCED, text("1"));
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
    larkspur_finding finding = larkspur_check(reader->gate, request_of(reader), stamp_of(reader->req->wrk, object));
    bool is_allowed = finding.verdict == LARKSPUR_SERVE || finding.is_newer;
    /* This one would keep the page out of the cache, long after the reason for it was purged. */
    if (object->flags & OC_F_HFP)
        return is_allowed || !finding.is_confirmed ? VCF_DEFAULT : discard(object);
    /* An error has no validator. The fetch must get the copy that it hides. */
    if (!is_allowed && finding.verdict == LARKSPUR_UNCONFIRMED &&
        larkspur_is_passing_failure(HTTP_GetStatusPack(reader->req->wrk, object)))
        return VCF_CONTINUE;
    /* A forced miss leaves the old object behind the new, and the old may lack the key that was purged. */
    bool is_replaced = reader->refused && !(reader->finding.began && reader->finding.began < finding.began);
    if (finding.is_newer || (is_allowed && !is_replaced)) {
        reader->finding = finding;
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
    return VCF_DEFAULT;
}

VCL_INT vmod_own_status(VRT_CTX, struct vmod_priv *priv) {
    struct reader *reader = reader_of(ctx, VCL_MET_TASK_C, "own_status");
    if (!reader || ctx->req->esi_level)
        return 0;
    if (!reader->has_decided) {
        const struct http *sent = ctx->req->http0;
        reader->answer = larkspur_own_answer(config_of(priv)->gate, field(sent, HTTP_HDR_METHOD), reader->urls[AS_SENT],
                                             reader->request.front_host, header(sent, H_DEMAND));
        reader->has_decided = true;
    }
    return reader->answer.status;
}

VCL_STRING vmod_own_text(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_SYNTH, "own_text");
    return reader && reader->answer.status ? reader->answer.body : "";
}

VCL_VOID vmod_arrive(VRT_CTX) {
    /* A request that is piped after a restart would take these to the origin. */
    if (reader_of(ctx, VCL_MET_RECV, "arrive") && ctx->req->restarts)
        unset_handover(ctx->http_req);
}

VCL_BOOL vmod_owes_pass(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_RECV, "owes_pass");
    if (!reader || !reader->owes_pass)
        return false;
    reader->owes_pass = false;
    return true;
}

VCL_VOID vmod_share_across_publishers(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_RECV, "share_across_publishers");
    if (reader)
        reader->request.is_last_url_canonical = true;
}

/* An origin may answer it with a template, and no Vary. */
static void hash_capabilities(VRT_CTX) {
    const struct http *sent = ctx->req->http0;
    for (unsigned line = HTTP_HDR_FIRST; line < sent->nhd; line++)
        if (http_IsHdr(&sent->hd[line], H_CAPABILITY))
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
    reader->finding = (larkspur_finding){.verdict = LARKSPUR_SERVE};
    reader->filter = (struct vcf){.magic = VCF_MAGIC, .func = filter, .priv = reader};
    ctx->req->vcf = &reader->filter;
    /* So a lookup that skips this call cannot find a stamped object. */
    VRT_hashdata(ctx, TOSTRAND(HASH_SALT));
    hash_capabilities(ctx);
}

static struct http *copy_of(const struct http *request) {
    unsigned size = HTTP_estimate(request->nhd);
    if (size > room_in(request->ws) / 2)
        return NULL;
    struct http *copy = HTTP_create(WS_Alloc(request->ws, size), request->nhd, size);
    HTTP_Dup(copy, request);
    return copy;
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
    reader->as_looked_up = copy_of(request);
    bool fits = reader->as_looked_up && hand_over(reader, request);
    if (!fits)
        VSLb(ctx->vsl, SLT_Error, "larkspur: no room to cache this request: raise http_max_hdr or workspace_client");
    return fits;
}

VCL_BOOL vmod_is_final(VRT_CTX, struct vmod_priv *priv) {
    struct reader *reader = reader_of(ctx, VCL_MET_DELIVER | VCL_MET_SYNTH, "is_final");
    return reader && (reader->answer.status || is_for_intake(ctx, config_of(priv)));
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

/* Returns whether there were tags. It takes one pass, since each http_Unset() compares every line, for over 1% of a hit. */
static bool hide_lines(struct http *reply) {
    unsigned kept = HTTP_HDR_FIRST;
    bool has_hidden_tags = false;
    for (unsigned line = HTTP_HDR_FIRST; line < reply->nhd; line++) {
        larkspur_text name = name_in(reply, line);
        bool hides_tags = larkspur_is_tag_header(name);
        has_hidden_tags |= hides_tags;
        if (hides_tags || !strncmp(name.data, TEXT_OF(H_STAMP), name.length + 1)) {
            VSLbt(reply->vsl, SLT_RespUnset, reply->hd[line]);
            continue;
        }
        reply->hd[kept] = reply->hd[line];
        reply->hdf[kept++] = reply->hdf[line];
    }
    reply->nhd = kept;
    return has_hidden_tags;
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

/* Whether a miss has headers from another reader's fetch: a shield's copy answered it, or only the module revalidated. */
static bool is_reuse(const larkspur_gate *gate, const struct reader *reader) {
    const struct req *req = reader->req;
    if (req->is_hit || req->objcore->flags & OC_F_PRIVATE)
        return false;
    /* A rollback forgets the gate, and what the lookup found. */
    bool is_in_doubt = !reader->gate || reader->finding.verdict == LARKSPUR_SOFT_PURGED ||
                       reader->finding.verdict == LARKSPUR_UNCONFIRMED;
    larkspur_finding fetched = larkspur_check(gate, &reader->request, stamp_of(req->wrk, req->objcore));
    return fetched.is_shared || (is_in_doubt && fetched.is_second_hand);
}

/* VCL may give a header only to the reader who fetched it, so nothing that it can see may tell this read from a hit. */
static void turn_into_hit(VRT_CTX, struct reader *reader) {
    struct req *req = reader->req;
    req->is_hit = 1;
    req->is_hitmiss = 0;
    __atomic_add_fetch(&req->objcore->hits, 1, __ATOMIC_RELAXED);
    /* A hit names the transaction that fetched as well. With an origin's line in front, VCL cannot read this one. */
    if (http_CountHdr(req->resp, H_VARNISH) == 1) {
        const char *transaction = header(req->resp, H_VARNISH);
        http_Unset(req->resp, H_VARNISH);
        http_PrintfHeader(req->resp, "X-Varnish: %s %s", transaction, transaction);
    }

    HTTP_Dup(req->http, reader->as_looked_up ? reader->as_looked_up : req->http0);
    reader->has_fresh_object = true;
    /* The reply is in the workspace already, and a rollback in vcl_hit must not free it. */
    req->ws_req = WS_Snapshot(req->ws);
    VCL_hit_method(req->vcl, req->wrk, req, NULL, NULL);
    if (VRT_handled(ctx) != VCL_RET_DELIVER && VRT_handled(ctx) != VCL_RET_PASS)
        return;
    reader->owes_pass = VRT_handled(ctx) == VCL_RET_PASS;
    /* Only this takes a return back, so that vcl_deliver goes on. */
    VCL_Req2Ctx(&(struct vrt_ctx){.magic = VRT_CTX_MAGIC}, req);
    /* vcl_deliver cannot pass. The start of vcl_recv can, before the operator's has rewritten the request again. */
    if (reader->owes_pass)
        VRT_handling(ctx, VCL_RET_RESTART);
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
    bool is_assembled = ObjHasAttr(req->wrk, req->objcore, OA_ESIDATA) && !req->disable_esi;
    /* A Larkspur cache in front must keep no reply that lacks its tags, or that a copy may have had a part in. */
    if (hide_lines(ctx->http_resp) || !(req->objcore->flags & OC_F_PRIVATE) || is_assembled || req->restarts)
        http_SetHeader(ctx->http_resp, "Larkspur-Tags: hidden");
    add_status(ctx, reader);
    if (is_reuse(config_of(priv)->gate, reader))
        turn_into_hit(ctx, reader);
    limit_conditions(req, is_assembled);
    char name[LARKSPUR_NAME_BYTES];
    size_t length = reader->gate ? larkspur_name(reader->gate, name, sizeof name) : 0;
    if (length)
        add_header(ctx->http_resp, H_EDGE, (larkspur_text){name, length});
}
