"""Test infrastructure: a local cluster, a client for the public commands and a brute-force oracle."""
