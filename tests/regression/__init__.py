"""Real-process tests of fixed bugs, which load the machine. `make test-regression` runs them."""
