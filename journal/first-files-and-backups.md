# First files and backups

## The problems

1. A first file on new machines revived revoked tokens. An intake guessed whether the file had served before, from a mark
   beside it, the folder's permissions and the keys' age. On the first day, a restore and a first start look alike.
2. A restore inferred revocations from editable text. An edit by hand took an extra token, and a file that had lost
   lines in its middle lost publishers in silence.
3. A backup was only as recent as the last command, and a command kept a newer file only if it was unedited.

## First files

| Option | Outcome |
|---|---|
| Keep the judgment at start-up, and always say "may be a restore" | Rejected on reading. A file that comes after the start, to an empty table, is never judged, and a restart before the approval costs the 80-minute wait |
| Treat each first file as a backup | Rejected. Every new network would need a second command before its first receipt |
| Record it in the table, as `Descent::FirstFile` | Chosen. The marks, the date, and the special approval in the protocol all go |

An edit before the approval, a server of an earlier network, or a plain approval turns it into a backup. At first a plain approval
of an unchanged file meant "new", as it had with the packages. A model reviewer showed that a real restore then claimed a whole
history and waited for no lost lease. So only `approve --new` means that, and a set-up script can repeat it.

The marks did catch one case that is now as it always was with the packages: a start on empty folders from a file with no token,
with no server in reach, passes for a new network and waits for no lost lease.

## Checksums

The revision's checksum covers only publishers and revocations, and a command's edit breaks it too. A checksum of the parsed
table would tie old backups to later releases' parsers. So the last line has a SHA-256 of the other lines, each trimmed.
Only a restore refuses a mismatch, so `pull`, edit and `push` work as before, and `push --force` overrides it after listing
the changes. Earlier releases' manuals allowed edits by hand, so their backups are taken unchecked.

## Numbered backups

A backup is a whole file, since a restore from increments would need a second format. After a write, an intake pauses 100 times as
long as that took, and intakes take turns. A file is named by its revision, so nothing overwrites it, and it is removed
only by a table that descends from it with no loss between.
