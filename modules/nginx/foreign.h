/*
 * Keeps other modules' code out of a replay or a trial. Such code may change the real request, its own context or shared
 * memory, so it must run only when nginx alone would run it.
 */
#ifndef LARKSPUR_FOREIGN_H
#define LARKSPUR_FOREIGN_H

#include "module.h"

/* Call it once nginx has given each variable its handler. */
ngx_int_t ngx_larkspur_find_foreign_variables(ngx_cycle_t *cycle);

/* Until the second call, other modules' variables have no value. That returns whether any such code was wanted. */
void ngx_larkspur_bar_foreign_code(ngx_http_request_t *r);
bool ngx_larkspur_admit_foreign_code(ngx_http_request_t *r);

/* Whether a script's next step is another module's, and so must not be run. If so, it counts as wanted. */
bool ngx_larkspur_bars_step(const void *step);

#endif
