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
| **Escape every `#`, and a `?` whose rest has no `=` or `&`, has a space, or ends in an extension or a slash** | Chosen. It misses a file named `a?b=c`, with no extension |
| **Give a copy whose path has `%3F` the key of that URL with a bare `?`** | Added later, and it closes the rest. It costs such a copy one key, and a purge nothing. A token for `/blog` can now have `/blog%3Fa` fetched again |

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

A variable that expanded to nothing cannot be seen.
`/w/${slug}` used to purge its folder as a pattern. That covered the page, but hid the script's bug, so it is refused like the rest.

## Spellings that real names have too

At first `post$id`, `:slug`, `[slug]`, `__SLUG__` and escaped braces were all taken as text, and missed with a 200.

| Way | Verdict |
|---|---|
| Refuse them all | MDN has `/CSS/:hover`, Next.js `/chunks/[slug].js`, and any music site `Ke$ha` |
| **Purge the folder that the placeholder is in, or the page with any query** | Chosen for all but `$`. It covers the real name and every value, and is what the sender of a route means. A real `/CSS/:hover` costs its folder. At the top level and in tags nothing covers it, so it is refused |
| The same for `$` inside a word | `/wiki/Ke$ha` would empty `/wiki`, and `/post$id` the host |
| **Refuse `$` inside a word if a usual variable's name follows** | Chosen: about 90 words and endings, with any suffix in snake or camel case |
| Refuse only if no server ever fetched the URL | The answer would depend on traffic, and cost a round to the servers |

Clients escape braces by themselves, so an escaped sign no longer proves intent. An escaped letter does, since no client makes one, and every refusal now advises it.
Scripts and bundles keep their brackets, GUIDs their braces, and SharePoint its `/:w:/`.

**What stays.** A script with the variable `oft` in single quotes sends `/micro$oft`. So does a site with that page. The bytes, the token and the table are the same, and only one of the two may be refused.

## Tags that Fastly's SDKs alter

A copy tagged `c#1` also carries `c`, and one tagged `App\Post/7` also `app/post/7`. Only the copy does: if a purge had those readings too, `c#1` would reach `c#2`.
The intake still turns slashes into backslashes, for the copies that caches stored earlier.
