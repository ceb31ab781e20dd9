# Part files that start with an underscore or a period

`import` hid the names that Spark hides, so it skipped `_ben_.jsonl` and exited with 0. It now skips only known marker files, and warns of known
system directories such as `lost+found`.

Reading every other name would also read files that are still being written, such as `.part-0.inprogress`. A hidden file without a format's
extension is therefore refused by name, and so is a staging directory.
