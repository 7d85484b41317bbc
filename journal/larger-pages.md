# Larger pages for small jobs

A job of up to 4,066 shards had a page for each shard, and no block is larger than its page. So each shard cost three votes and a stored value, however busy the servers were.
