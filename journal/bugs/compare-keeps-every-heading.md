# `compare` kept every heading, and refused R's tables

**Found by.** A model that tested the tools for results.

**How it showed.** 30 MB of headings ended it with `std::bad_alloc` under a limit of 2 GB. A table from `write.table` was
said to lack a heading.

**Cause.** Every line that might be a heading was kept until the first row. R's rows begin with a name that the heading
lacks.

**Fix.** Only the latest 128 to 256 candidates are kept, of up to 64 kB each. A row with one more field than its heading
loses the first, if that is in quotes.

**Test.** `test_a_table_of_nothing_but_headings_is_refused_in_little_memory`.

**Cost.** None.
