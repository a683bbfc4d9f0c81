# Keys from faulty scripts

**Problem.** Model testers sent four kinds of key that got a 200 and could match nothing: a file's name with `#` or `?`, Plone's inner path,
a name as git quotes it, and `release-${BUILD_NUMBER}`. Each is a kind with many spellings. The options were weighed, not measured.

**The rule.** If the key still says which page is meant, that page is purged too. If a script has lost it, the key is refused, and the error gives a spelling that is taken.
All of it is in `crates/intake/src/meaning`, through which every API and the command go.

## `#` and `?` in a name

| Way | Why not |
|---|---|
| Refuse them | Fragments and queries are ordinary |
| Escape them in every URL, as a further reading | Every URL with a query would cost twice its rate, and a full batch of `?a&b` would pass the limit on readings |
| **Escape every `#`, and a `?` whose rest has no `=` or `&`, has a space, or ends in an extension or a slash** | Chosen. A file named `a?b=c`, with no extension, is still missed |

The first draft gave a token for `/blog` a 403 for `/blog#top`, since `/blog%23top` lies outside its scope. Such a reading is now a kind of its own, and is dropped there.
A client that cuts a request's target at `#` leaves nothing to see.

## Zope

Plone's `DefaultRewriter` and Zope's `VirtualHostMonster` give the grammar: a base with the host, a root, and `_vh_` folders, any of which may be absent. Zope 3 has `++vh++`.
The reader's URL is the first reading and not a guess. Plone addresses the request to its proxy, so `Host` says little, and a guess on another's host would be dropped in silence.
A folder that ends before the root is refused, since nothing shows where the site begins.

## Quoted names

I first designed a decoder for git's, the shells' and Python's quoting. But a script edits names before it purges them, as in `sed 's/.md$/.html/'`, and a closing quote defeats that edit.
The decoded name would then be a page that nobody has, with a 200. So these are refused, which is also less code.
A real path with a double quote at the start of a segment must now escape it, as browsers do. An apostrophe counts only if another closes the name.

## Variables

One regular expression lists the syntaxes. The hard part is what real keys have too.

| Sign | Taken as text | Refused though it may be real |
|---|---|---|
| `$` | `Ke$ha`, `Map$Entry`, `user$1`, `$10`, OData's `?$filter` and `/$value` | Remix's `/routes/$slug.js` |
| `%NAME%` | Anything whose signs begin escapes, as in `%C3%A9` | An unescaped `?q=%word%` |
| `{name}` | JSON. In a path it stays a pattern, so `/tiles/{z}/{x}.png` purges its folder | The tag `{user}:17` |
| `__NAME__`, `[name]`, `:name` | Always, since Next.js has such files | |

`post$id` is taken as text, since it looks like `Ke$ha`. A variable that expanded to nothing cannot be seen. Nor can `{{id}}` once a client has escaped its braces, since an escape is how to send them literally.
`/w/${slug}` used to purge its folder as a pattern. That covered the page, but hid the script's bug, so it is refused like the rest.

## Tags that Fastly's SDKs alter

A copy tagged `c#1` also carries `c`, and one tagged `App\Post/7` also `app/post/7`. Only the copy does: if a purge had those readings too, `c#1` would reach `c#2`.
The intake still turns slashes into backslashes, for the copies that caches stored earlier.
