//! The server behind one of Varnish's backends.

use std::ptr::null;

use crate::sys::*;
use crate::task::{Ctx, Ptr, some, text};

/// The backend that a director has picked. This holds a reference, since a module may delete a backend at any time.
pub struct PickedBackend(VCL_BACKEND);

impl PickedBackend {
    /// It uses up a turn of a round robin, so the fetch must go there if the shield fails.
    pub fn of(ctx: Ctx, origin: VCL_BACKEND) -> Self {
        let mut picked = Self(null());
        if !origin.is_null() {
            unsafe { VRT_Assign_Backend(&mut picked.0, VRT_DirectorResolve(ctx.0, origin)) };
        }
        picked
    }

    pub fn get(&self) -> Option<VCL_BACKEND> {
        Some(self.0).filter(|it| !it.is_null())
    }
}

impl Drop for PickedBackend {
    fn drop(&mut self) {
        unsafe { VRT_Assign_Backend(&mut self.0, null()) };
    }
}

/// What a VCL gives as `.host_header`. Varnish keeps that in place of `.host`, and it says nothing of the server.
pub struct HostHeaders(String);

impl HostHeaders {
    pub fn of(sources: &[&[u8]]) -> Self {
        let source = String::from_utf8_lossy(&sources.concat()).into_owned();
        Self(source.split("host_header").skip(1).filter_map(|rest| rest.split(';').next()).collect())
    }

    fn has(&self, host: &str) -> bool {
        self.0.split('"').any(|value| value == host)
    }
}

/// Its addresses and its `.host`, each with the port. The list is empty for a backend that another module implements.
pub fn server_names(ctx: Ctx, picked: &PickedBackend, host_headers: &HostHeaders) -> Vec<String> {
    let resolved = some(picked.0.cast_mut());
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
        if !host_headers.has(&host) {
            names.push(format!("{}:{port}", host.split([':', ' ']).next().unwrap_or_default()));
        }
    }
    names
}
