/*
 * Passes a purge that was sent to the site on to an intake. Many origins answer 200 to any method, and the request may
 * carry a token, so larkspur.vcl keeps it from the subroutines that choose origins.
 */

#include "module.h"
#include "vrt_obj.h"

#define H_PURGE_ID NAME("\022Larkspur-Purge-Id:")
/* An intake takes only a blank body, but a retry must be able to send it again. */
#define MAX_BODY_BYTES 4096

struct relay {
    VCL_BACKEND intake;
    /* How many of the VCL's intakes have been asked, or passed over. */
    unsigned tried;
};

static const struct vmod_priv_methods RELAY = {VMOD_PRIV_METHODS_MAGIC, "larkspur relay", NULL};

static bool is_purge(const struct http *request) {
    return larkspur_is_purge(field(request, HTTP_HDR_METHOD));
}

VCL_STRING vmod_sender(VRT_CTX, struct vmod_priv *priv, VCL_IP address) {
    char sender[LARKSPUR_SENDER_SIZE];
    if (!is_in(ctx, VCL_MET_RECV, "sender"))
        return NULL;
    larkspur_sender(config_of(priv)->gate, url_of(ctx->http_req).host, text(VRT_IP_string(ctx, address)), sender);
    const char *copy = WS_Copy(ctx->ws, sender, -1);
    if (!copy)
        VRT_fail(ctx, "larkspur: out of workspace");
    return copy;
}

VCL_BOOL vmod_takes_purge(VRT_CTX, struct vmod_priv *priv) {
    if (!is_in(ctx, VCL_MET_RECV, "takes_purge") || !is_purge(ctx->http_req))
        return false;
    /* Only VCL may say that a request is for an intake. */
    http_Unset(ctx->http_req, H_SENDER);
    if (!config_of(priv)->intake_count)
        return false;
    VRT_CacheReqBody(ctx, MAX_BODY_BYTES);
    return true;
}

VCL_BOOL vmod_is_relay(VRT_CTX) {
    const struct http *request = ctx->bo ? ctx->bo->bereq0 : ctx->http_req;
    return is_in(ctx, VCL_MET_PASS | VCL_MET_TASK_B, "is_relay") && is_purge(request) && header(request, H_SENDER);
}

bool is_for_intake(VRT_CTX, const struct config *config) {
    return is_purge(ctx->req->http0) && (config->intake_count || header(ctx->http_req, H_SENDER));
}

VCL_BOOL vmod_misses_intake(VRT_CTX, struct vmod_priv *priv) {
    return is_in(ctx, VCL_MET_MISS | VCL_MET_PASS | VCL_MET_PIPE, "misses_intake") && is_for_intake(ctx, config_of(priv)) &&
           !(ctx->method == VCL_MET_PASS && vmod_is_relay(ctx));
}

static bool choose_next(VRT_CTX, const struct config *config, struct relay *relay) {
    while (relay->tried < config->intake_count)
        if (VRT_Healthy(ctx, relay->intake = config->intakes[relay->tried++], NULL))
            return true;
    return false;
}

VCL_VOID vmod_aim_at_intake(VRT_CTX, struct vmod_priv *priv) {
    struct relay *relay = is_in(ctx, VCL_MET_BACKEND_FETCH, "aim_at_intake") ? task_state(ctx, &RELAY, sizeof *relay) : NULL;
    if (!relay)
        return;
    if (!relay->intake) {
        /* Without add_intake(), vcl_recv has chosen. */
        relay->intake = VRT_r_bereq_backend(ctx);
        choose_next(ctx, config_of(priv), relay);
    }
    VRT_l_bereq_backend(ctx, relay->intake);
}

VCL_BOOL vmod_tries_next_intake(VRT_CTX, struct vmod_priv *priv) {
    bool is_allowed = is_in(ctx, VCL_MET_BACKEND_RESPONSE | VCL_MET_BACKEND_ERROR, "tries_next_intake");
    struct relay *relay = is_allowed ? task_state(ctx, &RELAY, sizeof *relay) : NULL;
    if (!relay || http_GetStatus(ctx->http_beresp) / 100 == 4 || header(ctx->http_beresp, H_PURGE_ID))
        return false;
    if (ctx->bo->retries < cache_param->max_retries && choose_next(ctx, config_of(priv), relay))
        return true;
    /* A success with no ID comes from something that is not an intake. */
    http_PutResponse(ctx->http_beresp, "HTTP/1.1", 503, "No intake confirmed the purge");
    return false;
}
