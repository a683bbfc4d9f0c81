# Messages that misled a stranger

**Found by** the model that [tried the manual](../a-strangers-trial-of-the-manual.md).

| Seen | Now |
|---|---|
| An untrusted certificate gave "no intake that can reach a majority has answered", after 10 s | The command says at once that it is not trusted, and names `--ca` |
| A publisher's command with no intake said "cannot read publishers.jsonl" | It asks for `--intake` |
| `LARKSPUR_TOKEN_FILE` silently beat `LARKSPUR_TOKEN` | The command warns if they differ |
| A joined server had one name in `Larkspur-Edge`, and another in `status` | The header has the enrolled name, if that begins with the city |
| `history --tag` printed the tag twice | It prints it once |
| A cache that may not open its gate was "down or frozen" | The message names that cause too, and the cache's log, which has the error |

**Cost.** Most servers' `Larkspur-Edge` changes once. An enrolled name that does not begin with the city is still hidden, since it may be a machine's own.
A cache that cannot open the gate cannot tell its agent so, and the agent still cannot tell it from one that is down.

**Tests.** Those in `crates/larkspur/tests/operate/configs.rs`, and `an_intake_that_is_stopped_for_a_new_disk_leaves_no_gap` for the tag. The last row has none.
