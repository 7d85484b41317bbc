# A pool on earlier copies of its disks emptied its bucket

**Found by** the tester `operator`, a model, on 0.4.0 (F17).

**How it showed.** All coordinators were started on earlier copies of their folders, and somebody submitted a job. The objects of later jobs left the bucket within seconds, so the newer disks no longer helped.

**Cause.** An object is dead once it is unwanted and under the ledger's floor. That holds within one history. The copy kept its epoch, and so its folder, and raised its own floor past the stamps of a history that it never had.

**Fix.** The leader leaves its floor in the folder, as the name of an empty file. A coordinator lists the folder before it first raises the floor or deletes. A mark above its own floor proves a later state. It then leaves the file `used-by-two-states`, and neither state deletes from that folder again. `doctor` says so, and `pool new-epoch` moves the state that is kept to a new folder.

Two other ways lost. A new folder whenever copies are noticed misses a device's snapshot, and copies the whole bucket after every honest move. Deleting only what the ledger once named still loses a file that the copy drops and the later state shares.

The mark follows a put by under a second. If the later state's only puts since the copy came in its last second, and it was not restarted in between, no mark shows them.

**Cost.** One small write and one deletion in the bucket each time that the floor rises, at most twice a second. After a rollback the bucket keeps dead objects until `pool new-epoch`. While a new leader cannot list the bucket, nothing is deleted and no coordinator can be removed. 0.4.0 ignores the marks.

**Test.** `TestAnEarlierStateDeletesNothingFromTheBucket`.
