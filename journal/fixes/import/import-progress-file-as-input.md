# A progress file in the imported directory blocked the resume

A model tester of `import` kept `--progress-file` beside the data. The second run refused it as a file of an unknown format.

A directory or a glob stood for every file, and the progress file exists only from the second run on. `ListDataFiles` now omits it under any spelling of its directory, and also
the temporary file that a killed run leaves while it replaces it. No attempt failed, and no cost was measured.

The test is `test_progress_file_in_the_imported_directory_is_no_input` in tests/tools/test_transfer_faults.py.
