# A forked worker still hung

A model tester of the clients found two more locks that a child inherited from another thread.

| Lock | How often | Fix |
|---|---|---|
| The import lock of `numpy.ma`, which NumPy 2 loads on first use. The check for masked values had added that use | 3 of 5 runs of the original script | Everything is imported with the package |
| A global lock of OpenSSL, by inference: each child hung in `create_default_context` | About 1 in 300 forks | A fork waits for the creation of a context and for each step of a handshake |

The first fix had covered only the client's own lock, and its test ran in a process that had already imported `numpy.ma`. `test_calls_import_no_module` now uses a new interpreter, and
`test_fork_waits_for_openssl` covers the second. The cost is that the handshakes of one process no longer compute in parallel, which was not timed.
