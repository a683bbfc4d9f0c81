# No edge joined a restore on new addresses from a backup older than a `node revoke`

**Found by** a model tester of the operator's tools. The intakes were ready and had the edges as `seeds`. The edges stayed unconfirmed, and a token that they had seen revoked worked on.

**Cause.** The packet key follows from the revoked edges, so the restored intakes had an earlier one. The edges dropped their datagrams unread, and asked for the key only at the old addresses.

**Fix.** An intake that is confirmed shows its `seeds` its signed roster, with no packet key, as edges already did the other way. An unconfirmed edge that is shown a later network's roster asks those intakes too. The other edges ask through it.

**Cost.** Two small datagrams a second from each intake that has `seeds`.

**Test.** `an_edge_joins_a_restore_on_new_addresses_from_a_backup_with_an_earlier_packet_key`.
