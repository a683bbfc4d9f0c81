# Makes Varnish obey a Larkspur agent. Include it above your own subroutines, so that these run first.
import larkspur;

sub larkspur_answer {
    if (larkspur.own_status() > 0) {
        return (synth(larkspur.own_status()));
    }
}

sub vcl_recv {
    if (larkspur.arrive()) {
        if (larkspur.owes_pass()) {
            return (pass);
        }
        if (larkspur.owes_lookup()) {
            return (hash);
        }
        call larkspur_answer;
        if (larkspur.takes_purge()) {
            set req.http.Larkspur-Sender = larkspur.sender(client.ip);
            return (pass);
        }
    }
}

sub vcl_hash {
    larkspur.guard_lookup();
}

sub vcl_hit {
    if (!larkspur.prepare_fetch()) {
        return (pass);
    }
}

# A vcl_recv above the include may have returned.
sub larkspur_keep_from_origin {
    call larkspur_answer;
    if (larkspur.misses_intake()) {
        return (synth(503, "Include larkspur.vcl above vcl_recv"));
    }
}

sub vcl_miss {
    call larkspur_keep_from_origin;
    if (!larkspur.prepare_fetch()) {
        return (pass);
    }
}

sub vcl_pipe {
    call larkspur_keep_from_origin;
    larkspur.begin_pipe();
}

sub vcl_pass {
    larkspur.begin_pass();
    call larkspur_keep_from_origin;
    if (larkspur.is_relay()) {
        return (fetch);
    }
}

sub vcl_backend_fetch {
    if (larkspur.owes_error()) {
        return (error);
    }
    larkspur.begin_fetch();
    if (larkspur.is_relay()) {
        larkspur.aim_at_intake();
        return (fetch);
    }
}

sub larkspur_backend_reply {
    if (larkspur.is_relay()) {
        if (larkspur.tries_next_intake()) {
            return (retry);
        }
        return (deliver);
    }
    if (larkspur.shield_failed()) {
        return (retry);
    }
    larkspur.stamp();
}

sub vcl_backend_response {
    call larkspur_backend_reply;
}

sub vcl_backend_error {
    call larkspur_backend_reply;
    if (larkspur.spares_copy()) {
        return (retry);
    }
}

sub vcl_deliver {
    if (larkspur.deliver()) {
        return (deliver);
    }
}

sub vcl_synth {
    larkspur.fall_back();
    if (larkspur.is_final()) {
        if (!resp.http.Content-Type) {
            set resp.http.Content-Type = "text/plain";
        }
        set resp.http.Cache-Control = "no-store";
        set resp.body = larkspur.own_text();
        return (deliver);
    }
}
