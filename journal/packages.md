# Packages, and who may open the gate

**Problem.** The agent could not be installed as documented. Its unit set `Group=varnish` so that the cache could map the gate, which took away the group that may read its keys.

| Way | Why not |
|---|---|
| `Group=varnish` with `SupplementaryGroups=larkspur` | It serves one kind of cache, so two modules' packages would conflict |
| Put the cache's user in the group `larkspur` | It could then read the keys. And Varnish's workers drop extra groups |
| **An ACL on `/run/larkspur`, from each module's `tmpfiles.d`** | Chosen. The agent keeps its own user and group, and both caches can share it |

`scripts/package` calls `dpkg-deb` itself. Debhelper would want a source package and a toolchain from Debian, which is too old for this code.

## What booting a real system found

`tests/install/packages` boots a fresh Debian under `systemd-nspawn`, and follows the guide. Neither of these showed in a reading of the unit.

- `ProtectKernelTunables` mounts `/proc` afresh. In a container that gave the agent another boot ID than its caches, which then refused the gate and cached nothing.
  It is gone, with `ProtectControlGroups`: the user could write to neither.
- An intake and an agent on one machine both kept a file named `checkpoint` in `/var/lib/larkspur`. `init` now gives the intake a folder below that.

A third showed only now and then, on 32 cores. A Varnish that had started without the module counted as down, and so held up no receipt. The gate keeps 16 of the caches' sockets, and each of nginx's workers
named its own again. A unit test shows that this pushes another cache's out. A socket is now named once.
