use std::{env, fs};

const HEADER: &str = "include/larkspur.h";
/// The others have types that the calls pass on as they are.
const SOURCES: [&str; 6] = [
    "src/lib.rs",
    "../policy/src/lib.rs",
    "../shm/src/child.rs",
    "../shm/src/gate.rs",
    "../shm/src/slices.rs",
    "../gate/src/validators.rs",
];

#[test]
fn the_header_declares_what_the_library_has() {
    let builder = cbindgen::Builder::new().with_config(cbindgen::Config::from_file("cbindgen.toml").unwrap());
    let mut generated = Vec::new();
    SOURCES.into_iter().fold(builder, cbindgen::Builder::with_src).generate().unwrap().write(&mut generated);
    if env::var_os("UPDATE_HEADER").is_some() {
        fs::write(HEADER, &generated).unwrap();
    }
    assert!(fs::read(HEADER).unwrap() == generated, "run `UPDATE_HEADER=1 cargo test -p larkspur-ffi`");
}
