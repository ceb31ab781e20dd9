"""Fault injection and the history checker. docs/verification.md describes how to run them."""
