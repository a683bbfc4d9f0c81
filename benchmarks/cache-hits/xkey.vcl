vcl 4.1;
import xkey;

backend origin { .host = "127.0.0.1"; .port = "8000"; }

sub vcl_recv {
    if (req.method == "PURGE") {
        set req.http.purged = xkey.purge(req.http.xkey);
        return (synth(200));
    }
}

sub vcl_backend_response {
    set beresp.http.xkey = beresp.http.Surrogate-Key;
    unset beresp.http.Surrogate-Key;
}

sub vcl_deliver {
    unset resp.http.xkey;
}
