# A replay filled the folder that wazero needs

**Found by** a tester, a model, in attacking the fix that caused it.

**How it shows.** With a small temporary folder, a chain's replay on wazero failed for lack of room.

**Cause.** Files that would never be read again took up to 8 GiB there, and wazero writes each step's code there too.

**Fix.** They leave a quarter of the free room, up to 1 GiB. A lower first bound did not do, since each file that is made again raises it.

**Cost.** None.

**Test.** `TestKeptFilesLeaveTheEnginesRoomInTheTemporaryFolder`, in `replay`.
