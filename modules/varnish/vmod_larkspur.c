/* Joins Varnish to the gate. This file has each VCL's settings. */

#define _GNU_SOURCE
#include <dlfcn.h>

#include "module.h"

#define DEFAULT_GATE "/run/larkspur/gate"
/* For the headers that Varnish adds to a message after VCL has run. */
#define SPARE_LINES 3

bool is_in(VRT_CTX, unsigned methods, const char *function) {
    if (!(ctx->method & methods))
        VRT_fail(ctx, "larkspur.%s() cannot be called in this subroutine", function);
    return ctx->method & methods;
}

void *task_state(VRT_CTX, const struct vmod_priv_methods *kind, unsigned size) {
    struct vmod_priv *priv = VRT_priv_task(ctx, kind);
    if (priv && !priv->priv && (priv->priv = WS_Alloc(ctx->ws, size))) {
        memset(priv->priv, 0, size);
        priv->methods = kind;
    }
    if (!priv || !priv->priv)
        VRT_fail(ctx, "larkspur: out of workspace");
    return priv ? priv->priv : NULL;
}

unsigned room_in(struct ws *workspace) {
    unsigned room = WS_ReserveAll(workspace);
    WS_Release(workspace, 0);
    return room;
}

/* Without printf, which took 1% of a hit. */
bool add_header(struct http *http, hdr_t name, larkspur_text value) {
    size_t size = strlen(TEXT_OF(name)) + value.length + sizeof " ";
    if (http->nhd + SPARE_LINES >= http->shd || size > room_in(http->ws) / 2)
        return false;
    char *line = WS_Alloc(http->ws, size), *place = stpcpy(stpcpy(line, TEXT_OF(name)), " ");
    memcpy(place, value.data, value.length);
    place[value.length] = 0;
    http_SetHeader(http, line);
    return true;
}

static void free_config(VRT_CTX, void *untyped) {
    struct config *config = untyped;
    (void)ctx;
    larkspur_close(config->gate);
    larkspur_vcl_free(config->reading);
    free(config->intakes);
    free(config);
}

static const struct vmod_priv_methods CONFIG = {VMOD_PRIV_METHODS_MAGIC, "larkspur config", free_config};

/* A VCL is a shared object, which has its source and the module's private slot. */
static const struct VCL_conf *compiled_vcl(const struct vmod_priv *priv) {
    Dl_info place;
    AN(dladdr(priv, &place));
    void *object = dlopen(place.dli_fname, RTLD_NOW | RTLD_NOLOAD);
    AN(object);
    const struct VCL_conf *compiled = dlsym(object, "VCL_conf");
    CHECK_OBJ_NOTNULL(compiled, VCL_CONF_MAGIC);
    AZ(dlclose(object));
    return compiled;
}

int vmod_event(VRT_CTX, struct vmod_priv *priv, enum vcl_event_e event) {
    if (event == VCL_EVENT_LOAD) {
        struct config *config = priv->priv = malloc(sizeof *config);
        AN(config);
        const struct VCL_conf *compiled = compiled_vcl(priv);
        *config = (struct config){
            .gate = larkspur_open(text(DEFAULT_GATE)),
            .vcl = ctx->vcl,
            .reading = larkspur_vcl_read(compiled->srcbody, compiled->nsrc),
            .default_backend = compiled->default_director,
        };
        priv->methods = &CONFIG;
    } else if (event == VCL_EVENT_WARM)
        watch(priv->priv);
    else if (event == VCL_EVENT_COLD)
        unwatch(priv->priv);
    return 0;
}

VCL_VOID vmod_use_gate(VRT_CTX, struct vmod_priv *priv, VCL_STRING path) {
    struct config *config = priv->priv;
    if (!is_in(ctx, VCL_MET_INIT, "use_gate"))
        return;
    larkspur_close(config->gate);
    config->gate = larkspur_open(text(path));
}

VCL_VOID vmod_add_intake(VRT_CTX, struct vmod_priv *priv, VCL_BACKEND intake) {
    struct config *config = priv->priv;
    if (!is_in(ctx, VCL_MET_INIT, "add_intake"))
        return;
    if (!intake) {
        VRT_fail(ctx, "larkspur.add_intake() needs a backend");
        return;
    }
    config->intakes = realloc(config->intakes, (config->intake_count + 1) * sizeof intake);
    AN(config->intakes);
    config->intakes[config->intake_count++] = intake;
}
