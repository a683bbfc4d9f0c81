# Observing

**The problem.** An adopter's trial turned Larkspur down for having no way in. Loading a module emptied a warm cache, and a dead agent then cost every host its hits.
Removing it brought a purged page back, and stalled every receipt.

## What must stay true

1. After `done`, no reader of an enforced host gets the old page.
2. A server that a receipt counted as applied or barred never serves that purge's old page, whatever it is set to later.

| Danger | Rule |
|---|---|
| The stock cache's 304 renews a purged copy whose `ETag` missed the change | The stamp keeps its dates, and gains the 304's tags. It answers no purge, hard or soft |
| The stock cache stores what enforcement would not, such as `CDN-Cache-Control: private` | It is stored with a dead stamp |
| A fetch is in flight at the switch | It reads the mode after it is dated. So only readers who came before the switch can take it for their own |
| An enforcing cache in front stores an observing one's page | Observed replies keep `Larkspur-Tags: hidden`. A front that observes stores them with a dead stamp |
| A shield holds a page that the operator's own system has purged | An observed fetch uses no shield. Shields are built-in edges, which never observe |
| Going back uncovers hidden copies | Copies from before that time obey the gate's purges, and unstamped ones stay refused |
| The gate lacks a purge that was done because the server was barred | Going back waits for a lease dated 3 s after its asks began to say so |
| A reboot forgets that the host was enforced | A file lists the hosts that never were. It is synced before the gate enforces |
| The agent is dead | The mode is in the gate. Intakes count a silent or missing observer until it is retired |
| The agent loses its files | Stamps show whether their host had been enforced, and a first agent refuses those that had |
| The cache loses the gate's file | It enforces |
| A purge is sent to the cache | It goes to an intake, and then through the cache's own rules |
| A receipt says `applied` too early | The gate enforces first, and the asks change afterwards |

`lab/model/src/observing.rs` has ten such rules, and breaks without any one.

## Options

| Option | Why not |
|---|---|
| Change only the verdict, and keep all else that the modules do | It hides tags from a CDN in front, drops `ETag`s, and stores fewer pages. Hashing `Surrogate-Capability` would keep the operator's own `PURGE` from its object |
| Give a purged copy a dead stamp at its 304 | It could no longer be counted as stale, and nginx could not drop the variants that it hides |
| Leave the stamp alone at a 304 | A tag that the 304 brings would be missed |
| A bit or a number in each stamp, for the spell that made it | The date that is already there does that, with no new format |
| Let a cut-off server go back at once | It is the switch that an operator wants most in an outage. But receipts then count it as barred while it serves old pages |
| Count an observer only in its own publishers' receipts | Every intake would need every agent's list |
| Say `observing` in every ask, always | A fleet's pilot would send full asks ten times a second. An intake that hears nothing for the 3 s [calls for a full ask](bugs/an-observer-counted-as-applied.md) instead |
| A directive in the cache's config | The agent would not know, and receipts would be false |

## Varnish's hash

The module salts the hash, so that VCL without it finds no guarded object. A pilot must find the stock objects, and enforcing must find the pilot's, so such a Varnish has no salt until it restarts.
That weakens one guard: a labelled VCL without the include gets hits. So the module follows the active VCL's labels, and reports a fault while any lacks it. A second lookup under the stock hash would have needed a restart of each miss.

## What is left

- With no gate at all, the module cannot know the mode, and enforces.
- A cache in another network namespace goes on observing if the gate's folder is renamed or mounted over, and so is neither deleted nor changed for it.
- An agent of an earlier release does not know the mode. Delete the gate before going back to one.

## Varnish 9.1

The renamed header was the smallest of three faults. The tests found the others, after the module had built:

- Varnish forgets where a reply's head lies before VCL runs. So a tag that VCL removed above the include was lost, **and its purge missed**. The module now finds the head in the workspace.
- Its new reader of chunks leaves a buffer with a start and no end after a failed read, which crashed a debug build of the module. It also leaves a trailer's first byte unread.
