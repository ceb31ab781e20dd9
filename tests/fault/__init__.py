"""Fault injection and the history checker. docs/internals/verification.md describes how to run them."""
