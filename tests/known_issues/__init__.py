"""Expected failures that show the known issues of README.md. `make test-regression` runs them."""
