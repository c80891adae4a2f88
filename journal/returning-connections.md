# The filer raises Samba's listen backlog

## Problem

With `failover --smb --head-users 2000`, all 2,000 clients of an office log on again as soon as its primary fails. The median took 24 s and the last 63 s, on an overloaded machine.
I suspected the password file, which has an account for each user. But it is less than a fifth of a logon's CPU time, and 63 is the sum of 1, 2, 4, 8, 16 and 32: TCP's retransmissions.
`smbd` listens with a backlog of 50, which is a constant in its source. In a direct test, 500 simultaneous logons also got resets.

## Decision

The filer duplicates the listening socket with `pidfd_getfd`, and calls `listen` again. Samba stays unchanged. A proxy in front of it would copy every byte and hide the clients' addresses.
On the same machine, 2,000 simultaneous logons then took 12 and 17 s without an error.

## What remains

A logon costs Samba about 12 ms of CPU time, so 2,000 need 3 s of 8 cores. The dynamic loader takes 36% of that, for five modules that each connection's process loads after its fork, and the fork takes 13%.
An idle connection has 0.8 MB of proportional memory.

**The floor is higher than those 3 s,** because one process forks all connections in turn. It spent 3.7 ms of CPU time on each, 95% of it in the kernel's copy of its 775 mappings, so 2,000 need 7.4 s on any number of cores.
The filer used a tenth of a core meanwhile. On a separate machine with 8 slower cores, half had returned after 9.6 s and the last after 19.6 s, as such a queue predicts. Only several listening processes would change that.
