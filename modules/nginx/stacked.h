/* Refuses the reply of a Larkspur cache behind this one, if the reader's purges would not reach that cache's copy. */
#ifndef LARKSPUR_STACKED_H
#define LARKSPUR_STACKED_H

#include "reader.h"

/* Has the head of every upstream's reply judged as it comes. Call it once the config has been read. */
ngx_int_t ngx_larkspur_judge_replies(ngx_conf_t *cf);

/* For a header filter. NGX_DECLINED lets the reply pass, and anything else is the filter's result. */
ngx_int_t ngx_larkspur_check_passed_reply(ngx_http_request_t *r);

/* The same for a rewrite phase, before the step is noted. No filter sees a reply that X-Accel-Redirect or error_page consumes. */
ngx_int_t ngx_larkspur_check_consumed_reply(ngx_http_request_t *r);

#endif
