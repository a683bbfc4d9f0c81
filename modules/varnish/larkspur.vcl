# Makes Varnish obey a Larkspur agent. Include it above your own subroutines, so that these run first.
import larkspur;

sub vcl_recv {
    larkspur.arrive();
    if (req.http.Larkspur-Demand && larkspur.refusal() > 0) {
        return (synth(larkspur.refusal()));
    }
    if (larkspur.takes_purge()) {
        set req.http.Larkspur-Sender = larkspur.sender(client.ip);
        return (pass);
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

sub larkspur_hold_purge {
    if (larkspur.misses_intake()) {
        return (synth(503, "Include larkspur.vcl above vcl_recv"));
    }
}

sub vcl_miss {
    call larkspur_hold_purge;
    if (!larkspur.prepare_fetch()) {
        return (pass);
    }
}

sub vcl_pipe {
    call larkspur_hold_purge;
}

sub vcl_pass {
    call larkspur_hold_purge;
    if (larkspur.is_relay()) {
        return (fetch);
    }
}

sub vcl_backend_fetch {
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
}

sub vcl_deliver {
    larkspur.deliver();
    if (larkspur.is_final()) {
        return (deliver);
    }
}

sub vcl_synth {
    larkspur.synth();
    if (larkspur.is_final()) {
        return (deliver);
    }
}
