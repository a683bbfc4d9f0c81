/* What the module answers itself, before any rule of the config: a health check, or another cache's demand. */

#include "headers.h"
#include "hooks.h"

bool ngx_larkspur_answer(ngx_http_request_t *r) {
    const ngx_list_t *lines = &r->headers_in.headers;
    larkspur_url url = {text(r->headers_in.server), text(r->unparsed_uri)};
    larkspur_request request = {&url, 1, .front_host = value_of(first_line(lines, "X-Forwarded-Host"))};
    ngx_table_elt_t *demand = first_line(lines, DEMAND_HEADER);
    larkspur_answer answer = larkspur_own_answer(gate_of(r), text(r->method_name), &request, demand);
    if (!answer.status)
        return false;
    ngx_http_complex_value_t body = {.value = string(answer.body)};
    /* No filter is to make a 304 or a part of it. */
    r->disable_not_modified = 1;
    bool has_line = add_reply_line(r, "Cache-Control", text((ngx_str_t)ngx_string("no-store")));
    larkspur_text label = larkspur_label_refusal(gate_of(r), value_of(demand), r->connection->fd, pool_of(r));
    if (string(label).len)
        has_line = has_line && add_reply_line(r, "Larkspur-Label", label) &&
                   add_reply_line(r, "Larkspur-Overload", text((ngx_str_t)ngx_string("1")));
    ngx_http_finalize_request(r, has_line ? ngx_http_send_response(r, answer.status, &(ngx_str_t)ngx_string("text/plain"), &body) : NGX_ERROR);
    return true;
}
