//! Varnish's inner structs differ by release, so their bindings are made from the installed headers.

fn main() {
    println!(
        "cargo::rustc-check-cfg=cfg(names_successor, fails_at_trailers, reads_ahead, has_two_filter_lists)"
    );
    #[cfg(feature = "module")]
    {
        let varnish = pkg_config::Config::new().cargo_metadata(false).probe("varnishapi").unwrap();
        let version = Vec::from_iter(varnish.version.split('.').flat_map(str::parse::<u32>));
        let reads_ahead = version >= vec![9, 1];
        if reads_ahead {
            println!("cargo::rustc-cfg=reads_ahead");
        }
        if [vec![7]..vec![8, 1], vec![9, 1]..vec![9, 2]].iter().any(|tested| tested.contains(&version)) {
            println!("cargo::rustc-cfg=fails_at_trailers");
        }
        if version >= vec![7, 5] {
            println!("cargo::rustc-cfg=names_successor");
        }
        let headers = [
            if version >= vec![9, 1] { "cache/cache_int.h" } else { "cache/cache_varnishd.h" },
            "cache/cache_backend.h",
            "cache/cache_director.h",
            "cache/cache_filter.h",
            "vcl.h",
            "vrt_obj.h",
            "vsa.h",
            "vsha256.h",
            "vtim.h",
        ];
        let bindings = bindgen::builder()
            .header_contents("all.h", &headers.map(|name| format!("#include <{name}>\n")).concat())
            .clang_args(varnish.include_paths.iter().map(|path| format!("-I{}", path.display())))
            .allowlist_item(
                "(BAN|EXP|H|HTTP|http|OC|OEV|THR|VCF|VCL|VDP|VFP|VMOD|VRT|VSHA256|VTIM|WS|vcl)_.*",
            )
            .allowlist_item("Obj.*|Lck__.*|VSLb.*|VSA_Port|SC_RESP_CLOSE|backend|cache_param|oc_flags")
            .prepend_enum_name(false)
            .derive_default(true)
            .parse_callbacks(Box::new(bindgen::CargoCallbacks::new()))
            .generate()
            .unwrap();
        if bindings.to_string().contains("vdp_filter_list") {
            println!("cargo::rustc-cfg=has_two_filter_lists");
        }
        bindings.write_to_file(std::env::var("OUT_DIR").unwrap() + "/varnish.rs").unwrap();
    }
}
