# Debian's `esi.so` crashed Traffic Server

**Found by** the first tests of the plugin.

**Seen.** It crashed with or without the plugin.

**Cause.** Release 9.2.11 stopped zeroing its options, and 9.2.12 gave them defaults. Debian's build says 9.2.9, and has an option that came with 9.2.11.

**Fix.** The plugin refuses to start if such a build is named in `plugin.config` or `remap.config`, unless `malloc` is set to return zeros. The message gives both remedies.

**Cost.** A server that worked by luck needs one of them before it upgrades. Rules that are included or reloaded are not read.

**Test.** `test_debians_esi_is_refused_unless_memory_is_zeroed`.

**Not refused.** A `ts.fetch` inside a Lua transform also aborts Traffic Server. No name in a config shows one, and scripts that use both soundly must go on working.
