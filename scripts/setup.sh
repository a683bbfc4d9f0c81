# Sourced by the other scripts, from the repository's root. Each function installs only what is missing.
# shellcheck shell=bash

# Put before a command, it gives that a loopback network of its own. Suites that shared one would use up its ports, and
# take those of each other's stopped processes.
own_network=(unshare --net)
((EUID == 0)) || own_network+=(--map-root-user)
own_network+=(env no_proxy='*' sh -c 'PATH=$PATH:/usr/sbin ip link set lo up && exec "$@"' -)

# Put after that, it keeps the command's temporary files in memory. The builds that run beside the tests can stall every
# sync on the disk for longer than an intake waits to save a purge. Nodes name files in /dev/shm by their folders' inodes.
own_folders=(unshare --mount env TMPDIR=/var/tmp)
own_folders+=(sh -c 'mount -t tmpfs tests /var/tmp && mount -t tmpfs tests /dev/shm && exec "$@"' -)

# Checks run side by side, so their installations wait for each other.
in_turn() {
  { flock 9 && "$@"; } 9<scripts/setup.sh
}

# Installs Debian packages, and leaves none of their services running.
need_packages() {
  local package missing=() as_root=()
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian, so these must be installed already: $*" >&2
    return
  fi
  for package in "$@"; do
    [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done
  ((${#missing[@]})) || return 0
  ((EUID == 0)) || as_root=(sudo)
  echo "Installing ${missing[*]}" >&2
  in_turn "${as_root[@]}" apt-get update -qq
  in_turn "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing[@]}" >/dev/null
  for package in "${missing[@]}"; do
    [[ -x /etc/init.d/$package ]] || continue
    "${as_root[@]}" invoke-rc.d --quiet "$package" stop >&2
    "${as_root[@]}" update-rc.d "$package" disable >&2
  done
}

# Provides a C compiler, and a Rust as new as Cargo.toml asks for.
need_rust() {
  local wanted found
  command -v cc >/dev/null || need_packages build-essential
  wanted=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
  PATH=${CARGO_HOME:-$HOME/.cargo}/bin:$PATH
  found=$(rustc --version 2>/dev/null | cut -d' ' -f2) || true
  printf '%s\n' "$wanted" "${found:-0}" | sort --version-sort --check=quiet && return
  if ! command -v rustup >/dev/null; then
    need_packages ca-certificates curl
    curl --proto '=https' --fail --silent --show-error https://sh.rustup.rs |
      sh -s -- -y --no-modify-path --default-toolchain none
  fi
  rustup toolchain install "$wanted" --profile minimal --component clippy,rustfmt
  export RUSTUP_TOOLCHAIN=$wanted
}

# Provides nextest. It only starts tests here, so it is not worth optimising.
need_nextest() {
  command -v cargo-nextest >/dev/null || cargo install --quiet --locked --debug cargo-nextest --version 0.9.143
}

# Puts the Python tools on the PATH, in an environment under target/.
need_python_tools() {
  python3 -c 'import ensurepip' 2>/dev/null || need_packages python3-venv
  in_turn install_python_tools "$PWD/target/python"
  PATH=$PWD/target/python/bin:$PATH
}

install_python_tools() {
  cmp --silent scripts/requirements.txt "$1/requirements.txt" && return
  python3 -m venv --clear "$1"
  "$1/bin/pip" install --quiet --disable-pip-version-check --requirement scripts/requirements.txt
  cp scripts/requirements.txt "$1"
}
