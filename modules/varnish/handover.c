/* The URLs of a lookup, as one header for its fetch. VCL may put any text in them, so each part has its length. */

#include <stdio.h>

#include "module.h"

#define LENGTH_DIGITS 20

static char *write_part(char *place, larkspur_text part) {
    return place + sprintf(place, "%zu:%.*s", part.length, PRINTED(part));
}

static bool read_part(const char **rest, larkspur_text *part) {
    char *colon;
    size_t length = strtoul(*rest, &colon, 10);
    if (*colon != ':' || strnlen(colon + 1, length) < length)
        return false;
    *part = (larkspur_text){colon + 1, length};
    *rest = colon + 1 + length;
    return true;
}

char *write_urls(const larkspur_url urls[SPELLINGS]) {
    size_t count = is_same_url(urls[AS_SENT], urls[AS_REWRITTEN]) ? 1 : SPELLINGS, size = 1;
    for (size_t index = 0; index < count; index++)
        size += urls[index].host.length + urls[index].path_and_query.length + 2 * (LENGTH_DIGITS + 1);
    char *value = malloc(size), *place = value;
    AN(value);
    for (size_t index = 0; index < count; index++)
        place = write_part(write_part(place, urls[index].host), urls[index].path_and_query);
    return value;
}

bool read_urls(const char *value, larkspur_url urls[SPELLINGS]) {
    for (size_t index = 0; index < SPELLINGS; index++)
        if (index && !*value)
            urls[index] = urls[AS_SENT];
        else if (!read_part(&value, &urls[index].host) || !read_part(&value, &urls[index].path_and_query))
            return false;
    return true;
}
