# A stranger's trial of the manual

On 8 January 2027 a model tester, playing an experienced CDN operator, followed the rewritten manual with a development
build of 0.5.0. It read only the README, the manual, `deploy/` and the commands' output. This was not a trial by a person.

Its first purge worked on the first try, after two pages: the README and [Running Larkspur](../docs/operators/README.md).
It had opened other pages by then, but needed none of them.

## What it tried

- The one-machine trial.
- A TLS network in network namespaces: three intakes, a built-in edge from `init`, and a second built-in edge and a
  Varnish with its agent, both joined by token. Nodes ran as the user `larkspur`.
- A publisher added by command and another by API. The second made narrow tokens, purged a tagged page, got the
  receipt, and used `history` and `explain`.
- The runbooks: a majority of intakes killed and restarted; all rebooted with one disk lost, and with two; a split;
  drains; an origin that answered only 503; and two rolling changes of the intake key.

Every task succeeded in the end, and no read that it made after a receipt gave the old page.

It did not try the builds, packages, systemd, containers, nginx, Traffic Server, shields or a restore. A "reboot" was
a kill, a new boot ID and an empty `/dev/shm`.

## Where it stumbled

Each command that was added or changed was run afterwards.

| Stumble | Mended in |
|---|---|
| Without the package, Varnish could not open the gate, and gave no hits. This was the worst. | [The agent](../docs/operators/agent.md#set-it-up), and the symptoms |
| Only `deploy/` named the user and folders that a node needs without systemd. | Running Larkspur |
| `curl` ignored `SSL_CERT_FILE`, because the machine set other certificate variables. | Running Larkspur |
| "A full build" was not defined. | Running Larkspur |
| `--ca` was explained after the `node join` that failed without it. | [Servers](../docs/operators/servers.md#join-with-a-token) |
| A joined edge could not pass `PURGE` on without `origin_ca`. | Servers |
| The publishers' pages did not show how to make a token, or mention the publisher's ID. `token list` needs that ID. | [For publishers](../docs/publishers/README.md#4-make-a-narrow-token) |
| The operator's `LARKSPUR_TOKEN_FILE` silently beat the publisher's `LARKSPUR_TOKEN`. | For publishers |
| Intakes said both `ready` and `publishers_frozen`, which fitted two rows of a table. "Give up" was not defined. | [Runbooks](../docs/operators/runbooks.md#intakes-are-down) |
| In a rotation, `enrol` refused the old file's name, and the server could not read the new file. | [Keys](../docs/operators/keys.md#replace-the-intake-key) |

## What it reported in the product

These were true of that build.

- `larkspur_origin_failures_total` stayed at 0 through 189 replies of 503, though the runbook says that it rises.
- A cache that may not open the gate was reported as "down or frozen".
- `node join --ca` wrote `purge_intakes` but no `origin_ca`.
- One server was `paris-0ec9cd` in `Larkspur-Edge`, and `paris-1` to `status` and `node drain`.
- In the one-machine trial, `status` briefly said `NOT RELOADED` of a `publishers.jsonl` that nobody had edited.
- For about two seconds after a receipt counted a server as barred, `status` still counted it as confirmed.
- Two errors misled. An untrusted certificate began "no intake that can reach a majority", and a publisher's command
  with no intake said "cannot read publishers.jsonl".
- `history --tag` printed the tag twice.
