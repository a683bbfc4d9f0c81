# Sourced by this suite and by the benchmark of hits, from the repository's root.
# shellcheck shell=bash

# Runs the calling script again in namespaces of its own. It then has only loopback, every port is
# free, and whatever it starts ends with it.
isolate() {
  if (($$ != 1)); then
    exec unshare --map-root-user --net --pid --fork --kill-child --mount-proc "$@"
  fi
  ip link set lo up
}

wait_for() {
  curl --noproxy '*' --silent --fail --output /dev/null --retry 120 --retry-delay 1 --retry-all-errors "$1" ||
    { echo "$1 never answered" >&2; return 1; }
}

# Writes edge.toml, intake.toml and a token into a folder. The edge is on port 8080 with its admin
# port on 7401, and the intake on 7402. The host 127.0.0.1 has its origin on port 8000.
write_configs() {
  local larkspur=$1 folder=$2 shared
  random_key() { od -An -vtx1 -N32 /dev/urandom | tr -d ' \n'; }
  printf 'fingerprint_key = "%s"\nintake_key = "%s"\n' "$(random_key)" "$(random_key)" >"$folder/secrets.toml"
  "$larkspur" node enrol edge --secrets "$folder/secrets.toml" >/dev/null
  random_key >"$folder/token"
  printf '{"id": "p0", "hosts": ["127.0.0.1"], "origin": "http://127.0.0.1:8000", "tokens": ["%s"]}\n' \
    "$(sha256sum <"$folder/token" | cut -d' ' -f1)" >"$folder/publishers.jsonl"
  shared='city = "here"
intakes = [{ city = "here", address = "127.0.0.1:7500" }]'
  printf '%s\naddress = "127.0.0.1:7500"\nadmin = "127.0.0.1:7501"\n%s\n' "$shared" \
    $'[intake]\none_disk_trial = true\nlisten = "127.0.0.1:7402"' >"$folder/intake.toml"
  printf '%s\naddress = "127.0.0.1:7400"\nadmin = "127.0.0.1:7401"\n%s\n' "$shared" \
    $'secrets = "edge.secrets.toml"\n[edge]\nlisten = "127.0.0.1:8080"' >"$folder/edge.toml"
  # The caller starts the intake later. This loop ends with the namespace, if it never does.
  (until "$larkspur" publisher approve --new --no-wait --file "$folder/publishers.jsonl"; do sleep 0.5; done &>/dev/null &)
}
