"""Expected failures for docs/manual/known-issues.md. `make test-regression` runs them."""
