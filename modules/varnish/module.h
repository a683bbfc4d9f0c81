/* What the module's parts share. */

#include <stdlib.h>
#include <string.h>

#include "cache/cache_varnishd.h"
#include "vcl.h"

#include "larkspur.h"
#include "vcc_if.h"

/* Varnish 7.5 added an argument. */
#if VRT_MAJOR_VERSION < 19
#define EXP_Remove(object, successor) EXP_Remove(object)
#endif

/* Varnish 8 has a type for a header's name. Its bytes are as before: a length, and the name with a colon. */
#define NAME(length_and_name) ((hdr_t)(const void *)(length_and_name))
#define TEXT_OF(name) ((const char *)(name) + 1)

#define H_STAMP NAME("\017Larkspur-Stamp:")
#define H_EDGE NAME("\016Larkspur-Edge:")
#define H_DEMAND NAME("\020Larkspur-Demand:")
#define H_LABEL NAME("\017Larkspur-Label:")
#define H_OVERLOAD NAME("\022Larkspur-Overload:")
#define H_VARNISH NAME("\012X-Varnish:")
#define H_SENDER NAME("\020Larkspur-Sender:")
/*
 * A fetch shares nothing but headers with its request. These have the URLs of the lookup, and the hosts that may stand
 * in. Only a lookup that was guarded sets them.
 */
#define H_ASKED NAME("\017Larkspur-Asked:")
#define H_FRONT NAME("\017Larkspur-Front:")
/* The request wants a newer copy than the cache would otherwise give. */
#define H_FORCED NAME("\020Larkspur-Forced:")

#define HASH_SALT "L"
/* H_STAMP begins with the size that the object's other headers had before any 304, in this many hexadecimal digits. */
#define SIZE_DIGITS 6

/* One for each VCL that imports the module. */
struct config {
    larkspur_gate *gate;
    const struct vcl *vcl;
    larkspur_vcl *reading;
    const VCL_BACKEND *default_backend;
    VCL_BACKEND *intakes;
    unsigned intake_count;
    VTAILQ_ENTRY(config) warm;
};

enum { AS_SENT, AS_REWRITTEN, SPELLINGS };

/* For "%.*s". */
#define PRINTED(text) (int)(text).length, (text).length ? (text).data : ""

static inline larkspur_text text(const char *string) {
    return (larkspur_text){string, string ? strlen(string) : 0};
}

static inline const char *header(const struct http *http, hdr_t name) {
    const char *value;
    return http_GetHdr(http, name, &value) ? value : NULL;
}

static inline larkspur_text field(const struct http *http, unsigned number) {
    return (larkspur_text){http->hd[number].b, Tlen(http->hd[number])};
}

static inline larkspur_text name_in(const struct http *http, unsigned line) {
    return (larkspur_text){http->hd[line].b, strcspn(http->hd[line].b, ":")};
}

static inline larkspur_text value_in(const struct http *http, unsigned line) {
    const char *colon = strchr(http->hd[line].b, ':');
    return text(colon ? colon + 1 : NULL);
}

static inline larkspur_url url_of(const struct http *request) {
    return (larkspur_url){text(header(request, H_Host)), field(request, HTTP_HDR_URL)};
}

static inline bool is_same_text(larkspur_text one, larkspur_text other) {
    return one.length == other.length && (!one.length || !memcmp(one.data, other.data, one.length));
}

static inline bool is_same_url(larkspur_url one, larkspur_url other) {
    return is_same_text(one.host, other.host) && is_same_text(one.path_and_query, other.path_and_query);
}

static inline larkspur_text stamp_of(struct worker *worker, struct objcore *object) {
    const char *value = HTTP_GetHdrPack(worker, object, H_STAMP);
    return text(value && strnlen(value, SIZE_DIGITS) == SIZE_DIGITS ? value + SIZE_DIGITS : NULL);
}

static inline const struct config *config_of(const struct vmod_priv *priv) {
    return priv->priv;
}

/* Varnish exports its own names to modules, and those would take the place of these. */
#pragma GCC visibility push(hidden)

/* Fails the task if it is in none of these subroutines. */
bool is_in(VRT_CTX, unsigned methods, const char *function);

/* This task's zeroed state, made on first use. NULL once the task has been failed for want of workspace. */
void *task_state(VRT_CTX, const struct vmod_priv_methods *kind, unsigned size);

unsigned room_in(struct ws *workspace);

/* Adds a header if it fits, with some lines and half the workspace to spare. Varnish would drop it and fail the task. */
bool add_header(struct http *http, hdr_t name, larkspur_text value);

/* The value of H_ASKED, which the caller frees, and its URLs. */
char *write_urls(const larkspur_url urls[SPELLINGS]);
bool read_urls(const char *value, larkspur_url urls[SPELLINGS]);

/* Whether the reader's request is a purge that must reach an intake or nothing. */
bool is_for_intake(VRT_CTX, const struct config *config);

/* While a VCL is warm, the agent is told whether it guards the cache. */
void watch(struct config *config);
void unwatch(struct config *config);

#pragma GCC visibility pop
