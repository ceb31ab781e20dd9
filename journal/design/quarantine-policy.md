# One policy decides on quarantines

## Problem

The health detectors called `Membership::QuarantineNodes` in ten places, and kept five separate records of how long a fault had lasted: disk tests, undersized
disks, speed tests, pings and packet loss. Each was tied to a coroutine or to the term's clock, so only whole simulated clusters tested the thresholds. Three
of the records were indexed by node name, so a new process inherited its predecessor's failures.

## Options

| Option | Result |
|---|---|
| One threshold for all detectors | Not built. Pings count attempts, since a pause lengthens any duration. Nodes on one file system report its loss of space up to a second apart. One number would change those detection times for no gain |
| A policy that also owns the quarantine records | Not built. `Membership` needs them in every decision on the next placement, and it is the lower layer |
| **One series per detector and process, with a table of thresholds** | Chosen |

The detectors now hold a `const Membership&`, so the compiler keeps them from quarantining. `Membership` still refuses a quarantine that the cluster cannot
afford, and a node that reports a faulty scratch file needs no confirmation. The coordinator's pause keeps its leaky bucket, which measures a duty cycle and no duration.

## Result

Seeds 0 to 299 of the simulation ran 88,205,017 events both before and after the change, and reached the required probes. Eight unit tests cover the thresholds.
The guess that this would remove 250 lines was wrong: the detectors lost about 30 lines, and the policy has 217. The gain is the single place, and its tests.

## Members of old releases

The supervisors' protocol version is now 3, so no member runs beside one of an earlier release, and the cases for their missing fields are gone. Two things stayed:

- The check that a recovery has kept all voters was written for old members, but a test of current ones relies on it to detect a lost voter.
- `obstacle` in `GET /state` is documented. Renaming it would break scripts without a gain for their authors, so only the C++ names became `wait_reason`.
