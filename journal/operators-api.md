# The operators' API

**Problem.** A customer portal had to run a command that held the intake key, through a tunnel to an admin port, and onboarded 1.2 customers a second. Any token could purge a whole site.
Nothing said who had changed what. [The speed](a-thousand-publishers-a-second.md) has an entry of its own. All below was decided by argument, and only the last row of each table was built.

## The first credential

Operators' tokens live in the table, so something else must make the first. It must also work when the table cannot be trusted: with no majority, and after a restore, which may have brought a revoked token back.

| Option | Against |
|---|---|
| Keep the signed requests for those cases | Two ways in, each with its own client, paths and tests |
| A bearer token derived from the intake key | It can never be revoked. Any user who takes the port while the intake is down is sent it |
| The same with an expiry | Recovery would depend on two wall clocks. The key would still have to be wherever the command runs |
| **A random token that each process writes to its data folder** | A command must be able to read that folder |

The last also settles TLS. The certificate is for a public name, which a command on the machine does not know. It need not check it, since the token is good only for the process that holds the port.
The token is taken only from the intake's own machine, so a copy of the data folder gives nothing.

## Where rights are checked

Checking at the door alone leaves a race: a thief's request to make a token waits, the stolen token is revoked, and the request is then saved. So a request carries its author,
and the author's rights are read from the version that the change follows, earlier requests of the same version included. The time is in the request too, so that any intake plans it alike.

A property test found a hole in my first planner. A batch could give a publisher somebody else's hash and then remove that publisher. The claim was never checked, since it was gone by the end, and the removal revoked the hash.
A manager could so have revoked an administrator. A removal now revokes only what the publisher had before the request.

## Revoking a token that has made others

| Option | Against |
|---|---|
| They stay | A thief makes a second token at once, and revoking the first does nothing |
| **They all go, and none can revoke its maker** | A publisher cannot replace its main token without an operator. It can keep that in a safe, and replace the ones that it makes from it |
| They all go, but for the one that asks | Built first, so that a main token could be replaced. But a thief can replace a stolen token in the same way. On real processes the owner and an operator then both revoked the stolen one, were told that it was in force, and the thief still purged everything |

A token manages only its own line, unless it is a main one. "Any token within my scope" was the other choice, but then one site's deploy job could revoke another's.

At first all of a publisher's tokens shared one rate, one queue and one hourly count of new tokens. A narrow token that purged past the rate made ten of ten requests to revoke it get 429,
and a few refused batches left the main token unable to make another for an hour. So a main token's requests about tokens have an account of their own, as an operator's purges do.

## Which clock an expiry trusts

The protocol trusts no wall clock, but a token must expire after months and across restarts, and nothing else lasts that long. Having intakes revoke tokens as they expire would make it final, but then one clock that
jumps ahead would revoke every token for good. So each intake compares with its own clock, and a wrong one does harm only while it is wrong. Expired tokens are revoked only when their publisher needs the room.

## What a PUT does to tokens

Replacing the list would make a portal that repeats its record revoke what the customer has made since. Refusing a list that lacks a token would make the same PUT fail the second time. So a PUT only adds,
and the ETag leaves tokens out, so that a customer's new token does not fail an operator's `If-Match`.

## The record

| Option | Against |
|---|---|
| A line in each intake's log | It is lost with the intake, and cannot be read through the API |
| Rows in the history of purges | They are written after the save and copied later, so a crash can leave a change with no entry |
| **Entries in the secret part of the change** | The size must be small, since each intake holds it in memory |

It needed no new copying, recovery or file. Publishers' entries have room of their own, or one of them could push the operators' out by making tokens.
A request at first left 2,000 entries at most, as a file does. A manager could then hide a new token for one publisher behind 2,000 for another, so its limit is now more than a body can name.
Roster changes are not made by the host, so a note is saved just before each. A note outdates no pulled file.

## What a success means

A 202 for "saved, but not yet everywhere" would pass for success in most clients, and a portal would tell a customer that a leaked token is dead. So that is a 504, with the version and any new token.
