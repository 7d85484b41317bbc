# The only machines with the second engine were caught, and a wrong seal stood

**Found by** a tester, a model. Release 0.6.0 has it too. wazero miscompiled on eight volunteers, and one office had the only wasmtime. Its machines were caught, and `check-seal` said that the wrong seal stands.

**Cause.** A trial first asks other owners to repeat the dissent on its engine. Nobody could, and that passed for a denial.

**Fix** (`quorum/engines.go`). From version 6 of the rules, such a dissent is tried further unless someone has given the leading answer on that engine. So the interpreter decides.

**Cost.** A liar who claims the pool's only wasmtime costs a quorum on the interpreter for each block that it lies on before it is caught. A trial no longer takes a volunteer's lone vote away, since that would spare it the catch.

**Tests.** The transcripts `engine-of-one-owner.txt` and `engine-of-one-liar.txt`.
