//! The server behind one of Varnish's backends.

use crate::sys::*;
use crate::task::{Ctx, Ptr, some, text};

/// Its addresses and its name, each with the port. A director stands for the backend that it now picks. The list is
/// empty for a backend that another module implements.
pub fn server_names(ctx: Ctx, origin: VCL_BACKEND) -> Vec<String> {
    let resolved =
        some(origin.cast_mut()).and_then(|_| some(unsafe { VRT_DirectorResolve(ctx.0, origin) }.cast_mut()));
    let is_plain = |it: &Ptr<director>| text(Ptr(Ptr(it.vdir).methods.cast_mut()).type_) == b"backend";
    let Some(server) = resolved.filter(is_plain).and_then(|it| some(it.priv_.cast::<backend>())) else {
        return Vec::new();
    };
    let (endpoint, host) = (Ptr(server.endpoint), String::from_utf8_lossy(text(server.hosthdr)));
    let mut names = Vec::new();
    for address in [endpoint.ipv4, endpoint.ipv6].into_iter().filter(|address| !address.is_null()) {
        let (ip, port) =
            unsafe { (String::from_utf8_lossy(text(VRT_IP_string(ctx.0, address))), VSA_Port(address)) };
        names.push(if ip.contains(':') { format!("[{ip}]:{port}") } else { format!("{ip}:{port}") });
        names.push(format!("{}:{port}", host.split([':', ' ']).next().unwrap_or_default()));
    }
    names
}
