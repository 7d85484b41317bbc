# Files are kept in crates

A voter sends a block's files as it would a large value, and a keeper puts those of many blocks in one object. [The manual](../docs/bulk-data.md#kept-files) gives the steps.
