# Checking the kernel as submitted

## The problem

An export has two kernels. A reviewer reads, or builds again, the one that was submitted. The shards run the admitted one. The seal named both,
but whoever signs it can name any two, so `replay`, `audit` and the Node replayer all passed an export whose submitted kernel had been swapped.

## The options

| Option | Verdict |
|---|---|
| Put the submitted kernel's hash in the contract | Does nothing for existing exports, and a rebuild with other debug paths would change the result hash. Not built. |
| **Admit it again, and compare bytes** | Chosen for Tidepool. It is exact and takes a moment. The price is that admission's output may never change: a later change must keep the old one too. The frozen vectors hold us to that. |
| Write admission again for Node | Over a thousand lines that must agree to the byte, in a program that is meant to be read. Not built. |
| Run the submitted kernel as it is, in Node | Refuses honest exports whose kernels look at a NaN's bits or reach the memory limit. Not built. |
| **Give it admission's meaning in the plainest way, and run every shard with both** | Chosen for Node: about 140 lines that check for NaN after each arithmetic instruction, and cap the memory. |

Node's replay now takes at least twice as long. It accepts a swapped kernel that gives the same value for every shard, which is then a true source
of the result. In return it is an independent check of admission itself, on every export.
