# A slow cache still held agents on a large input

**Found by** a tester, a model, who tried the fix for a cache that trickles.

**How it showed.** A cache sent 20 KiB/s beside an idle gateway. After 200 s, a job with a 32 MiB input had a fifth of its shards, and no agent had gone round the cache.

**Cause.** The gateway was tried only after a minute on one file. A large input comes in chunks of about 256 KiB, and each was a file of its own.

**Fix.** The agent also adds up its waiting over finished files. After a minute, the gateway must send the last of them in a twelfth of the cache's time, by that file or by the average, whichever is less. If it does, the cache rests for ten minutes. Each loss doubles the minute, up to 64: by estimate, a hundred agents that each tried every minute could fill a thin link.

**Cost.** Each try fetches up to one file that is thrown away, and delays that file by up to 5 s. A cache that takes under 1.2 s a file is never raced, since nginx's lock alone can take a second. One that falls sick after many lost tries is found after up to 64 minutes of waiting.

**Test.** `TestACacheThatIsSlowOverManyChunksIsGoneRoundOnlyIfTheGatewayIsFaster`, in `internal/agent`.
