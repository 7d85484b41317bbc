# Drill refuses its own gateway

This bug is open, and no fix has been tried here.

**Found by** a tester, a model, on release 0.6.0.

**How it shows.** A trial restore cannot be reached if its gateway has the name of one that the real pool has revoked.

**Cause.** The ledger lists revoked gateways by name alone, and `Coordinator.GatewayRevoked` (`internal/coordinator/revocation.go`) applies that list under any keys. No command lifts a revocation.

**Test.** `scenarios/known-bug-drill-refuses-its-own-gateway.py` is expected to fail.
