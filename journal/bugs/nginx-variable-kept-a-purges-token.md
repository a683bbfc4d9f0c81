# An nginx variable kept a purge's token for the origin

**Found by** a model tester of the pilot's fixes.

**Seen.** An observing nginx had `proxy_set_header Authorization $http_authorization;` both for the intakes and for the origin. The origin got the publisher's token.

**Cause.** The module erased the header before the site's own rules ran, but nginx kept the variable's value from the intake's location.

**Fix.** The own rules begin with the variables as they were when the request came. Clearing them all, as was proposed, would have lost the captures of a `server_name`.

**Cost.** One copy of the variables for each purge at an observer.

**Test.** `test_nginx_keeps_no_variable_with_the_token_but_those_of_its_server_name`.
