"""Prints what depends on the width of numpy's integers, and reads back what it has saved."""
import sys

import numpy as np

losses = np.full(5, 1_500_000_000)
print(losses.dtype, np.dtype(np.uint), np.dtype(np.intp), sys.maxsize, hash(2**40), hash(0.1))
print(losses.sum(), losses.cumsum(), losses * 3, losses << 20, losses[:2] @ losses[:2], np.einsum("i->", losses))
print(losses.astype(np.uint) * 7, np.lcm(100_003, 100_019), np.array([9e9]).astype(int), np.arange(3) ** 40)
print(np.array([2**31 - 1], np.int32) + 1, np.array([250], np.uint8) + 10)

np.random.seed(7)
print(np.random.randint(0, 2**40, 3), np.random.permutation(8), np.random.poisson(5e9, 2), np.random.normal(size=2))
draws = np.random.default_rng(7)
print(draws.integers(0, 2**40, 3), draws.gamma(2, size=2), draws.choice(100, 4, replace=False))
depths = draws.random((300, 40))
print(np.linalg.svd(depths)[1][:2], np.fft.rfft(depths[0])[:2], np.quantile(depths, 0.9), np.argsort(depths[0])[:4])

np.save("depths.npy", depths)
np.savez("both.npz", depths=depths, losses=losses)
depths.tofile("depths.bin")
losses.tofile("losses.txt", sep=",")
np.savetxt("depths.txt", depths)
for again in np.load("depths.npy"), np.load("both.npz")["depths"], np.fromfile("depths.bin"), np.loadtxt("depths.txt"):
    print(np.array_equal(again.ravel(), depths.ravel()))
print(np.fromfile("losses.txt", int, sep=","), np.fromfile("depths.bin", count=2, offset=16))

# Python and numpy take turns at one open file.
with open("mixed", "wb") as file:
    file.write(b"head")
    np.save(file, losses)
    losses.tofile(file)
    file.write(b"tail")
with open("mixed", "ab") as file:
    losses[:1].tofile(file)
with open("mixed", "rb") as file:
    print(file.read(4), np.load(file), np.fromfile(file, int, 5), file.read(4), np.fromfile(file, int), file.tell())
for _ in range(2000):  # which is more than may be open at once
    np.fromfile("depths.bin", count=1)
