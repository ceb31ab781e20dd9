# The quick start could install a pyarrow that does not load

**Found by** a model tester of the manual, as a lead.

**Cause.** The quick start keeps Debian 12's NumPy 1.24. Public logs show that pip installs the newest pyarrow beside it, and that its import then fails. The tester traced that to version 26.

**Fix.** The quick start and the extra `parquet` ask for `pyarrow<26`, and the tools advise that after this error. Dropping Debian's packages was rejected, because it would select an untested redis-py.

**Test.** `test_pyarrow_that_needs_a_newer_numpy_gets_its_own_remedy` failed before. It uses a stub: pyarrow 26 was not available, so the real failure and the pip command were not run.

**Cost.** The extra conflicts with a requirement for a later pyarrow, which must then be installed by itself.
