# The filer raises Samba's listen backlog

## Problem

With `failover --smb --head-users 2000`, all 2,000 clients of an office log on again as soon as its primary fails. The median took 24 s and the last 63 s, on an overloaded machine.
I suspected the password file, which has an account for each user. But it is less than a fifth of a logon's CPU time, and 63 is the sum of 1, 2, 4, 8, 16 and 32: TCP's retransmissions.
`smbd` listens with a backlog of 50, which is a constant in its source. In a direct test, 500 simultaneous logons also got resets.

## Decision

The filer duplicates the listening socket with `pidfd_getfd`, and calls `listen` again. Samba stays unchanged. A proxy in front of it would copy every byte and hide the clients' addresses.
On the same machine, 2,000 simultaneous logons then took 12 and 17 s without an error.

## What remains

Before the next section, a logon cost Samba about 12 ms of CPU time, so 2,000 needed 3 s of 8 cores. The dynamic loader took 36% of that, for five modules that each connection's process loaded after its fork, and the fork 13%.
An idle connection has 0.8 MB of proportional memory.

**The floor is higher than those 3 s,** because one process forks all connections in turn. It spent 3.7 ms of CPU time on each, 95% of it in the kernel's copy of its 775 mappings, so 2,000 need 7.4 s on any number of cores.
The filer used a tenth of a core meanwhile. On a separate machine with 8 slower cores, half had returned after 9.6 s and the last after 19.6 s, as such a queue predicts. Only several listening processes would change that.

## The parent loads the modules

`BenchmarkSimultaneousLogons` connects 2,000 users to Samba on a plain directory, so the filer's calls are not the cause. `perf` showed, of all CPU time:

| Part | Share | Why |
|---|---|---|
| The parent's fork | 19%, but in turn | It inserts 773 mappings into the kernel's reverse maps, whose trees have a node for each process. It costs 2 to 6 ms, depending on the host's load. |
| The dynamic loader | 22%, and its page faults | For each of five modules it compares every dependency of 150 libraries with the list of those libraries. |
| The password files | About 15% | Seven scans, which a domain's users do not need. |

Eight cores of a busy host, the second of two rounds; the first was disturbed at its start. The clients share those cores.

| Option | All have returned, s | CPU time of a connection's process, ms | Kept |
|---|---|---|---|
| Before | 13.4 | 25 | |
| `preload modules` | Not run: Samba reads it after the fork | | No |
| `LD_PRELOAD` | Not run | 10% less, with 100 connections | No. The first `dlopen` still resolves the dependencies. |
| **The modules are services in `nsswitch.conf`,** which the parent loads with `dlopen` | 10.0 | 15; a third less with Samba 4.22 too | Yes |
| The parent has nice -20, and its children 0 | 13.3; 9.1 with the modules | | No. On few cores it would make hundreds of processes runnable beside the filer's heartbeats. |
| Four parents, which share the port by Samba's own `SO_REUSEPORT` | 8.2; 5.7 with the modules | | No; see below |

**The limit** is 2,000 forks in turn, 9.3 s there, and the result is 1.07 times that. With several parents it would be the CPU time, about 5.5 s of eight cores.
So the target of 5 s is missed wherever a fork takes over 2.5 ms. On a less busy host three runs took 5.8, 7.0 and 5.8 s before, and 7.1, 6.9 and 4.7 s after; the parent's CPU time varied by 80% between them.

**On eight cores of an idle machine,** three alternating runs took 5.1, 5.3 and 4.5 s before, and **4.0, 4.0 and 3.3 s** after. The forks alone took 3.4, 3.4 and 2.7 s. The failover at full size, which took 22 s, was not repeated for this entry.

**Several parents** are no configuration that Samba supports. Each starts a `notifyd`, and only one can have the name. By the source, the others restart theirs every second, which makes all their children register their watches again.
If they start together, none may get the name, and no share can be opened. If they start in turn, every failover takes longer, and clients that come before the last one queue at the first.

The queue also made [the health check fail](bugs/returning-office-loses-virtual-ip.md).
