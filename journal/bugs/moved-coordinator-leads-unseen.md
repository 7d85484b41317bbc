# A coordinator at a new address led where no gateway could find it

**Found** by the tester of the operator's tools, and by the tester that tried other systems' bug reports.

**How it showed.** A coordinator, or a whole pool, came back at new addresses. `doctor` was content, but uploads failed, and the pool was down whenever that coordinator led.

**Cause.** Raft took a peer's address from its hellos. Objects, keepers and gateways took it from the roster, which never changed.

**Fix.** The address in a coordinator's own settings is the one that counts, and the leader puts it in the roster. A silent peer is sought at every address that is known for it. `add-coordinator` refuses an address that a running coordinator contradicts. If two processes use one name, the one that is being heard keeps it, unless only the other has a seat.

**Cost.** A coordinator that moves is heard up to 2 s after its last hello from the old address.

**Test.** `TestAllLearnACoordinatorsNewAddressFromItsOwnSettings`, in `internal/node`.
