# Makes Varnish obey a Larkspur agent. Include it above your own subroutines, so that these run first.
import larkspur;

sub vcl_recv {
    larkspur.arrive();
    if (req.http.Larkspur-Demand && larkspur.refusal() > 0) {
        return (synth(larkspur.refusal()));
    }
}

sub vcl_hash {
    larkspur.guard_lookup();
}

sub vcl_hit {
    if (obj.ttl <= 0s) {
        larkspur.prepare_fetch();
    }
}

sub vcl_miss {
    larkspur.prepare_fetch();
}

sub vcl_backend_fetch {
    larkspur.begin_fetch();
}

sub vcl_backend_response {
    if (larkspur.shield_failed()) {
        return (retry);
    }
    larkspur.stamp();
}

sub vcl_backend_error {
    if (larkspur.shield_failed()) {
        return (retry);
    }
    larkspur.stamp();
}

sub vcl_deliver {
    larkspur.deliver();
}

sub vcl_synth {
    larkspur.synth();
}
