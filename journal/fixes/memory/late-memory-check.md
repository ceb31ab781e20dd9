# A late memory check let a node exceed its limit

**Found by** one failure of `test_text_of_one_digit_per_component` in CI: a node of 200 MB reached 201.4 MB. In 36 runs on a lightly loaded machine, its peak was 177 to 187 MB.

**Cause.** One thread measures the memory, spills rows and purges freed pages, every 4 ms near the limit. It can wait for a core or for the disk, and nothing else bounded the growth meanwhile.
The failed run left no trace of such a wait, so this is the cause by reproduction: with a pause of 100 ms injected into every tenth check, 12 of 12 runs peaked at 200 to 223 MB.

**Fix.** Near the limit, that thread announces when its next check is overdue. After that time, each yield point of a background thread measures the memory itself. Above 94% of the limit it purges, and waits for the check,
for at most a second. With the same pauses, 12 of 12 runs peaked at 188 to 192 MB.

| Rejected option | Why not |
|---|---|
| A larger margin | No margin covers a wait of unknown length, and small nodes lose capacity |
| A second thread for the purges | It can wait for a core too, and it stops no allocation |
| Waiting without a bound | A hung disk would stop the threads that need no disk |

**Cost.** Within 400 MB of the margin, a yield point reads the clock. Elsewhere it loads one more word. The event loop never waits; its buffers have their own admission.

**Test.** `MemoryPressureTest` fails without the wait.
