# A late hard purge left a grace

The outside checker's lane `trust`, at seed 11576, read an old page at six edges a second after a hard purge was done. The publisher served stale for 6 s, and each reply said `soft-purged-stale-while-revalidate`.

**The cause.** A purge has [two dates](../two-dates.md). It is hard for copies from before the first, and a copy from between them is only checked, so the gate records a soft purge at the second.
That was harmless while a soft purge always led to the origin. With [serving stale](../serving-stale.md) it gave the copy a grace, for which a hard purge's receipt does not wait.
In that run the page was fetched about a second before the purge, and two intakes' clocks had just been slewed by 8%. I did not trace the dates themselves, but a test of the gate gave the same grace.

| Option | Verdict |
|---|---|
| Have hard purges' receipts wait like soft ones | Up to a day for each, and a hard purge would still not hold |
| No grace for a key that has ever had a hard purge | It would end the fallback for most pages |
| A third date for each key | Eight more bytes in each slot, and a new format |
| **The arrival counts as a soft purge of unknown date, and those give no grace on a key that has had a hard one** | Chosen. It needs no new state. A copy that was fetched after the arrival is not affected |

A sweep had the same fault, and was mended alone. Both are hard purges that the gate records as soft.
