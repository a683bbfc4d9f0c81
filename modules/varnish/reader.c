/* The client side: hides from each lookup the objects that its reader may not have. */

#include <math.h>

#include "module.h"
#include "vtim.h"

#define H_FORWARDED_HOST NAME("\021X-Forwarded-Host:")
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
    /* On the object that was served or is being replaced. */
    larkspur_finding finding;
    /* The true req->t_req while that is put forward, and otherwise 0. */
    vtim_real t_req;
    /* If this Varnish is the reader's shield: its demand, and the status with which it is refused or 0. */
    const char *demand;
    int refusal;
};

/* A pass never reaches the lookup, which would otherwise clear the filter. */
static void end_read(VRT_CTX, void *state) {
    struct reader *reader = state;
    (void)ctx;
    if (reader->req->vcf == &reader->filter)
        reader->req->vcf = NULL;
    larkspur_child_free(reader->request.child);
}

static const struct vmod_priv_methods READER = {VMOD_PRIV_METHODS_MAGIC, "larkspur reader", end_read};

static larkspur_text front_host(const struct req *req) {
    const struct http *page = req->top->topreq->http0;
    const char *forwarded = header(page, H_FORWARDED_HOST);
    if (forwarded)
        return (larkspur_text){forwarded, strcspn(forwarded, ",")};
    return req->esi_level ? url_of(page).host : text(NULL);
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
            .front_host = front_host(ctx->req),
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
    if (is_allowed) {
        reader->finding = finding;
        return VCF_DEFAULT;
    }
    if (reader->refused)
        return finding.verdict == LARKSPUR_PURGED ? discard(object) : VCF_CONTINUE;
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
    if (step == AFTER_OBJECTS && reader->refused && !*object && !*stale) {
        /* The fetch revalidates or replaces the stale object. To a request from the far future it has no grace. */
        *stale = reader->refused;
        reader->t_req = req->t_req;
        req->t_req = INFINITY;
    }
    reader->refused = NULL;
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
    /* A request that is piped after a restart would take these to the origin. */
    if (reader_of(ctx, VCL_MET_RECV, "arrive") && ctx->req->restarts) {
        http_Unset(ctx->http_req, H_ASKED);
        http_Unset(ctx->http_req, H_FRONT);
    }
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
    VRT_hashdata(ctx, TOSTRAND("L"));
}

VCL_VOID vmod_prepare_fetch(VRT_CTX) {
    struct reader *reader = reader_of(ctx, VCL_MET_MISS | VCL_MET_HIT, "prepare_fetch");
    if (!reader)
        return;
    struct http *request = ctx->http_req;
    http_Unset(request, H_ASKED);
    http_Unset(request, H_FRONT);
    if (!reader->gate)
        return;
    larkspur_text host = reader->urls[AS_SENT].host, url = reader->urls[AS_SENT].path_and_query;
    larkspur_text front = reader->request.front_host;
    http_PrintfHeader(request, "%s %.*s %.*s", TEXT_OF(H_ASKED), PRINTED(url), PRINTED(host));
    if (front.length)
        http_PrintfHeader(request, "%s %.*s", TEXT_OF(H_FRONT), PRINTED(front));
    if (reader->request.child)
        http_PrintfHeader(request, "%s %s", TEXT_OF(H_DEMAND), reader->demand);
}

static void label(VRT_CTX, const larkspur_gate *gate, struct reader *reader, larkspur_text stamp) {
    larkspur_text value =
        larkspur_child_label(gate, request_of(reader), stamp.length < room_in(ctx->ws) ? stamp : text(NULL));
    http_PrintfHeader(ctx->http_resp, "%s %.*s", TEXT_OF(H_LABEL), PRINTED(value));
}

VCL_VOID vmod_synth(VRT_CTX, struct vmod_priv *priv) {
    struct reader *reader = reader_of(ctx, VCL_MET_SYNTH, "synth");
    if (reader && reader->request.child && !reader->refusal)
        label(ctx, config_of(priv)->gate, reader, text(NULL));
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

/* It is the object's last header, and there is only one. http_Unset() compares every line, for over 1% of a hit. */
static void hide_stamp(struct http *reply) {
    size_t length = strlen(TEXT_OF(H_STAMP));
    for (unsigned line = reply->nhd - 1; line >= HTTP_HDR_FIRST; line--) {
        if (strncmp(reply->hd[line].b, TEXT_OF(H_STAMP), length))
            continue;
        VSLbt(reply->vsl, SLT_RespUnset, reply->hd[line]);
        unsigned later = --reply->nhd - line;
        memmove(reply->hd + line, reply->hd + line + 1, later * sizeof *reply->hd);
        memmove(reply->hdf + line, reply->hdf + line + 1, later * sizeof *reply->hdf);
        return;
    }
}

/* Without printf, which took 1% of a hit. */
static void add_header(VRT_CTX, hdr_t name, larkspur_text value) {
    char *line = WS_Alloc(ctx->ws, strlen(TEXT_OF(name)) + value.length + sizeof " ");
    if (!line)
        return;
    char *place = stpcpy(stpcpy(line, TEXT_OF(name)), " ");
    memcpy(place, value.data, value.length);
    place[value.length] = 0;
    http_SetHeader(ctx->http_resp, line);
}

static void add_status(VRT_CTX, const struct reader *reader) {
    const struct req *req = ctx->req;
    if (req->objcore->flags & OC_F_PRIVATE)
        http_SetHeader(ctx->http_resp, "Cache-Status: larkspur; fwd=bypass");
    else if (req->is_hit && !reader->finding.is_newer)
        add_header(ctx, NAME("\015Cache-Status:"), text(larkspur_hit_status(reader->finding)));
    else
        http_PrintfHeader(ctx->http_resp, "Cache-Status: %s%s", larkspur_forward_status(reader->finding),
                          req->is_hit                                   ? "; collapsed"
                          : req->objcore->flags & (OC_F_HFM | OC_F_HFP) ? ""
                                                                        : "; stored");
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
    hide_stamp(ctx->http_resp);
    char name[LARKSPUR_NAME_BYTES];
    size_t length = reader->gate ? larkspur_name(reader->gate, name, sizeof name) : 0;
    if (length)
        add_header(ctx, H_EDGE, (larkspur_text){name, length});
    bool is_assembled = !req->disable_esi && ObjHasAttr(req->wrk, req->objcore, OA_ESIDATA);
    limit_conditions(req, is_assembled);
    /* A page that is assembled here has keys that are not known yet. */
    if (reader->request.child)
        label(ctx, config_of(priv)->gate, reader, is_assembled ? text(NULL) : stamp_of(req->wrk, req->objcore));
    else
        add_status(ctx, reader);
}
