# The stall timer closed a connection whose reply had just completed

**Found by** CI: `ClosesAStalledRequestButNotAWaitingOne` failed once under the thread sanitizer.

**Symptom.** A client that had waited for a reply for a whole stall timeout (60 s) could get a closed connection instead of it.

**Cause.** The timer called a connection stalled if it had buffered output and no byte had moved since the last check. A completed reply is sent in a posted
turn, so a timer that fired between the two saw both conditions. The first guess, that only the test's timeout of 20 ms was too short, was wrong.

**Fix.** A connection is stalled only if it waited for the client at both checks. A stalled client is closed as soon as before, because the period in which its last byte moves never counted.

**Test.** The same test now completes the reply in the loop iteration of the timer, and fails without the fix.

**Cost.** None is known.

**Other tests on the real clock.** All 191 C++ tests in files that use the real clock, threads or disk ran 40 times each with random pauses of up to 0.9 s around clock reads, socket calls and
unlocks. Three more failed, all through their own assumptions. Two tests of coroutines expected `SleepFor(1ms)` to suspend, which it does not after a longer preemption. They now wait for a timer's callback.
`AdmitsALoneRequestOfUpToTwiceTheLimit` modelled a node without any spare memory and passed only if it ended before the first inspection of the kernel's buffers.
